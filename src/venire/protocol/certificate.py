"""A gateway's reply to a request, and the proofs that it carries."""

from typing import Annotated, Final, Literal, TypeAlias

import msgspec
from msgspec import Meta

from venire.protocol.encoding import Hash, Record, Uint
from venire.protocol.errors import VerificationError
from venire.protocol.evidence import Evidence
from venire.protocol.header import SignedHeader
from venire.protocol.limits import RULES_VERSION
from venire.protocol.merkle import MerklePath
from venire.protocol.output import Output as Output
from venire.protocol.requests import TENANT_ID_SIZE_BYTES
from venire.protocol.strict_json import decode_strict_json

REFUSAL_REASON: Final = "deadline_exceeded"

TenantId: TypeAlias = Annotated[
    bytes, Meta(min_length=TENANT_ID_SIZE_BYTES, max_length=TENANT_ID_SIZE_BYTES)
]


class Inclusion(SignedHeader, frozen=True):
    """A signed header, and the path of one leaf to one of its roots."""

    index: Uint
    path: MerklePath


class _OutcomeProof(Record, frozen=True, kw_only=True):
    version: Annotated[int, Meta(ge=1, le=RULES_VERSION)]  # The outcome header's `rules_version`.
    tenant_id: TenantId
    salt: Hash
    outcome: Inclusion


class RefusalReceipt(_OutcomeProof, frozen=True, kw_only=True, tag="refusal"):
    pass


class Certificate(_OutcomeProof, frozen=True, kw_only=True, tag="answer"):
    draw: Inclusion
    evidence: Evidence
    leaf_index: Uint
    input_path: MerklePath
    output_path: MerklePath


class Reply(Record, frozen=True, kw_only=True, omit_defaults=True):
    request_id: str
    status: Literal["pending", "certified", "refused"]
    text: str
    output: Output | None = None
    certificate: Certificate | RefusalReceipt | None = None
    reason: str | None = None


def decode_reply(data: bytes | str) -> Reply:
    try:
        return decode_strict_json(data, type=Reply)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise VerificationError(f"malformed reply: {error}") from error

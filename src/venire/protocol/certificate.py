"""A gateway's reply to a request, and the proofs that it carries."""

from typing import Annotated, Final, Literal, TypeAlias

import msgspec
from msgspec import Meta

from venire.protocol.encoding import Hash, Record, Uint
from venire.protocol.errors import VerificationError
from venire.protocol.evidence import Evidence
from venire.protocol.header import SignedHeader
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import MAX_CERTIFIED_BATCH_SIZE, MAX_QUERY_SIZE_BYTES, RULES_VERSION
from venire.protocol.merkle import MerklePath
from venire.protocol.output import Output as Output
from venire.protocol.requests import TENANT_ID_SIZE_BYTES
from venire.protocol.strict_json import decode_strict_json

REFUSAL_REASON: Final = "deadline_exceeded"

TenantId: TypeAlias = Annotated[
    bytes, Meta(min_length=TENANT_ID_SIZE_BYTES, max_length=TENANT_ID_SIZE_BYTES)
]
# The leaves of a batch that its settlement has certified, little-endian.
LeafBitmap: TypeAlias = Annotated[bytes, Meta(max_length=MAX_CERTIFIED_BATCH_SIZE // 8)]


class Inclusion(SignedHeader, frozen=True):
    """A signed header, and the path of one leaf to one of its roots."""

    index: Uint
    path: MerklePath


class _OutcomeProof(Record, frozen=True, kw_only=True):
    # The outcome header's `rules_version`.
    version: Annotated[int, Meta(ge=1, le=RULES_VERSION)]
    tenant_id: TenantId
    salt: Hash
    outcome: Inclusion


class RefusalReceipt(_OutcomeProof, frozen=True, kw_only=True, tag="refusal"):
    pass


class Certificate(_OutcomeProof, frozen=True, kw_only=True, omit_defaults=True, tag="answer"):
    draw: Inclusion
    evidence: Evidence
    leaf_index: Uint
    input_path: MerklePath
    output_path: MerklePath
    certified: LeafBitmap = b""  # From version 4.


class Reply(Record, frozen=True, kw_only=True, omit_defaults=True):
    request_id: str
    status: Literal["pending", "certified", "refused"]
    text: str
    query: Annotated[str, Meta(max_length=MAX_QUERY_SIZE_BYTES)] | None = None
    truncate: bool = False
    output: Output | None = None
    certificate: Certificate | RefusalReceipt | None = None
    reason: str | None = None

    def get_input(self) -> ModelInput:
        return ModelInput(self.text, self.query, self.truncate)


def decode_reply(data: bytes | str) -> Reply:
    try:
        return decode_strict_json(data, type=Reply)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise VerificationError(f"malformed reply: {error}") from error

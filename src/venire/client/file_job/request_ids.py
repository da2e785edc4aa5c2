"""The request IDs of a job's records. Each is deterministic, so a repeated job is billed once."""

import re
import secrets
from collections.abc import Iterator
from typing import Final

from venire.client.bulk import derive_request_id, find_refused_id
from venire.protocol.encoding import hash_fields

_GENERATED_ID_PREFIX: Final = "file-"
# A longer ID is not extended, because a hash of it would not identify its record.
_MAX_EXTENSIBLE_ID_SIZE_BYTES: Final = 200
# The ID that replaces one that is erased or too long: the record's stem, and a tag.
_RENEWED_ID: Final = re.compile(r"(.*)~[0-9a-f]{16}", re.DOTALL)
# One run resubmits a refused request twice.
_RESUBMISSION_COUNT: Final = 2


def create_prefix() -> str:
    """It is random, so that an ID confirms no guess of its text."""
    return _GENERATED_ID_PREFIX + secrets.token_hex(8)


def generate_request_id(prefix: str, model_input: bytes) -> str:
    return f"{prefix}/{hash_fields('file record', prefix, model_input)[:16].hex()}"


def find_prefix(request_id: str, model_input: bytes | None) -> str | None:
    """Return the prefix of a generated ID. `model_input` is None if it is unknown."""
    if not request_id.startswith(_GENERATED_ID_PREFIX):
        return None
    prefix = request_id.partition("/")[0]
    if model_input is None or request_id.startswith(generate_request_id(prefix, model_input)):
        return prefix
    return None


def choose_retry_id(record_id: str, refused_id: str) -> str:
    """Return an ID from which a later run can still identify the record."""
    if refused_id.startswith(_compute_stem(record_id)) and _is_extensible(refused_id):
        return derive_request_id(refused_id)
    return renew_request_id(record_id, refused_id)


def renew_request_id(record_id: str, previous_id: str) -> str:
    return f"{_compute_stem(record_id)}~{hash_fields('file retry', previous_id)[:8].hex()}"


def list_aliases(record_id: str) -> list[str]:
    """Return the hashes that stand for a long `record_id` in the IDs of its retries."""
    if _is_extensible(record_id):
        return []
    aliases = [_compute_stem(record_id)]
    for _ in range(_RESUBMISSION_COUNT):
        aliases.append(record_id := derive_request_id(record_id))
    return aliases


def iterate_origins(request_id: str) -> Iterator[str]:
    """Yield the record IDs and aliases from which `request_id` can derive, the closest first."""
    yield request_id
    while refused_id := find_refused_id(request_id):
        yield (request_id := refused_id)
    if match := _RENEWED_ID.fullmatch(request_id):
        yield match[1]


def _is_extensible(request_id: str) -> bool:
    return len(request_id.encode()) <= _MAX_EXTENSIBLE_ID_SIZE_BYTES


def _compute_stem(record_id: str) -> str:
    return record_id if _is_extensible(record_id) else hash_fields("file stem", record_id).hex()

"""Turns a submitted or stored text into a request for the executor."""

from typing import Final

from venire.gateway.executor.request import Request
from venire.tenancy.inputs import Input

# A request with more time than this is bulk work, which yields to interactive requests.
BULK_DEADLINE_MS: Final = 30_000


def build_request(
    key: bytes, stored: Input, *, tenant_id: bytes, model_id: bytes, deadline_ms: int, is_bulk: bool
) -> Request:
    return Request(
        key=key,
        salt=stored.salt,
        input_commitment=stored.commitment,
        text=stored.text,
        model_id=model_id,
        deadline_ms=deadline_ms,
        tenant_id=tenant_id,
        is_bulk=is_bulk,
    )

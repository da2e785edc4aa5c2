"""Turns a submitted or stored text into a request for the executor."""

from typing import Final, NamedTuple

from venire.gateway.executor.request import Request
from venire.protocol.requests import compute_input_commitment
from venire.tenancy.keyring import Keyring

# A request with more time than this is bulk work, which yields to interactive requests.
BULK_DEADLINE_MS: Final = 30_000


class Input(NamedTuple):
    text: bytes
    salt: bytes
    commitment: bytes


def commit_input(keyring: Keyring, request_key: bytes, text: bytes) -> Input:
    salt = keyring.derive_salt(request_key=request_key, text=text)
    return Input(text, salt, compute_input_commitment(salt=salt, text=text))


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

"""A request's text, with the salt and the commitment that the gateways' secret gives it."""

from typing import NamedTuple

from venire.protocol.requests import compute_input_commitment
from venire.tenancy.keyring import Keyring


class Input(NamedTuple):
    text: bytes
    salt: bytes
    commitment: bytes


def commit_input(keyring: Keyring, request_key: bytes, text: bytes) -> Input:
    salt = keyring.derive_salt(request_key=request_key, text=text)
    return Input(text, salt, compute_input_commitment(salt=salt, text=text))

"""Nodes sign with Ed25519, and an aggregate is the concatenation of its votes.

It needs PyNaCl (libsodium), which verifies faster than OpenSSL. The beacon stays BLS, and a key's
length tells the two schemes apart.
"""

import sys
from functools import cache
from typing import Annotated

from msgspec import Meta
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from experiments.alternatives.designs import is_node_parent, replace_attribute
from venire.protocol.bls import SIGNATURE_DOMAIN
from venire.protocol.bls import verify_statements as verify_bls_statements
from venire.protocol.limits import MAX_COMMITTEE_SIZE

KEY_SIZE_BYTES, SIGNATURE_SIZE_BYTES = 32, 64


@cache
def load_signing_key(secret_key):
    return SigningKey(secret_key.to_bytes(KEY_SIZE_BYTES))


def derive_public_key(secret_key):
    return bytes(load_signing_key(secret_key).verify_key)


def sign_message(secret_key, message, domain=SIGNATURE_DOMAIN):
    return load_signing_key(secret_key).sign(domain + message).signature


def verify_statements(statements, domain=SIGNATURE_DOMAIN):
    if any(len(key) != KEY_SIZE_BYTES for keys, _, _ in statements for key in keys):
        return verify_bls_statements(statements, domain)
    for keys, message, signatures in statements:
        if not keys or len(signatures) != len(keys) * SIGNATURE_SIZE_BYTES:
            return False
        for key, offset in zip(keys, range(0, len(signatures), SIGNATURE_SIZE_BYTES), strict=True):
            signature = signatures[offset : offset + SIGNATURE_SIZE_BYTES]
            try:
                VerifyKey(key).verify(domain + message, signature)
            except BadSignatureError:
                return False
    return True


def split_committee_checks():
    """Let a signer's verifier processes share the six committees of one settlement."""
    from venire.ledger.validation import SignatureCheck, _list_settle_checks

    def list_settle_checks(ledger, entry):
        if checks := _list_settle_checks(ledger, entry):
            function, (committees,) = checks.pop(0)
            checks += [SignatureCheck(function, ((statement,),)) for statement in committees]
        return checks

    replace_attribute("venire.ledger.validation", "_list_settle_checks", list_settle_checks)


def install_patches():
    max_size_bytes = MAX_COMMITTEE_SIZE * SIGNATURE_SIZE_BYTES
    replacements = {
        "PublicKey": Annotated[bytes, Meta(min_length=KEY_SIZE_BYTES, max_length=96)],
        "Signature": Annotated[bytes, Meta(min_length=48, max_length=max_size_bytes)],
        "UncompressedSignature": Annotated[
            bytes, Meta(min_length=SIGNATURE_SIZE_BYTES, max_length=SIGNATURE_SIZE_BYTES)
        ],
        "verify_statements": verify_statements,
        "verify_aggregated_statements": lambda statements, **_: verify_statements(statements),
        "uncompress_signature": bytes,
        "aggregate_signatures": b"".join,
        "preload_keys": skip_preloading,
    }
    if is_node_parent():
        replacements |= {"derive_public_key": derive_public_key, "sign_message": sign_message}
    for name, value in replacements.items():
        replace_attribute("venire.protocol.bls", name, value)
    if "signer" in sys.orig_argv:
        split_committee_checks()


def skip_preloading(public_keys):
    """libsodium decompresses a key at each verification, so there is no cache to fill."""

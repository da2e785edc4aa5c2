"""Feldman verifiable secret sharing, with encrypted shares and a proof of knowledge."""

from collections.abc import Sequence
from typing import Final

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from venire.protocol import bls
from venire.protocol.encoding import Hash, Record, hash_fields
from venire.protocol.errors import InvalidPointError

# Each key encrypts one share, so a constant nonce is safe.
_NONCE: Final = bytes(12)


class Sharing(Record, frozen=True, kw_only=True):
    # The public key of each coefficient, starting with the secret's.
    commitments: tuple[bls.PublicKey, ...]
    # A Schnorr proof of the secret. Without it, a last dealer could cancel the others' secrets.
    proof_commitment: bls.PublicKey
    proof_response: Hash
    ephemeral_key: Hash  # X25519
    encrypted_shares: tuple[bytes, ...]


def generate_decryption_key() -> bytes:
    return X25519PrivateKey.generate().private_bytes_raw()


def derive_encryption_key(decryption_key: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(decryption_key).public_key().public_bytes_raw()


def is_valid_encryption_key(encryption_key: bytes) -> bool:
    try:
        _create_cipher(generate_decryption_key(), encryption_key, b"", 0)
    except ValueError:
        return False
    return True


def share_secret(
    secret: int, encryption_keys: Sequence[bytes], *, threshold: int, context: bytes
) -> Sharing:
    """Split `secret` among the holders of `encryption_keys`. It is valid only under `context`."""
    coefficients = [secret, *(bls.generate_secret_key() for _ in range(threshold - 1))]
    commitments = tuple(map(bls.derive_public_key, coefficients))
    nonce, ephemeral_secret = bls.generate_secret_key(), generate_decryption_key()
    proof_commitment = bls.derive_public_key(nonce)
    challenge = _compute_challenge(context, commitments, proof_commitment)
    encrypted_shares = []
    for index, encryption_key in enumerate(encryption_keys):
        terms = (value * (index + 1) ** degree for degree, value in enumerate(coefficients))
        share = sum(terms) % bls.GROUP_ORDER
        cipher = _create_cipher(ephemeral_secret, encryption_key, context, index)
        encrypted_shares.append(cipher.encrypt(_NONCE, share.to_bytes(32), None))
    return Sharing(
        commitments=commitments,
        proof_commitment=proof_commitment,
        proof_response=((nonce + challenge * secret) % bls.GROUP_ORDER).to_bytes(32),
        ephemeral_key=derive_encryption_key(ephemeral_secret),
        encrypted_shares=tuple(encrypted_shares),
    )


def verify_proof(sharing: Sharing, context: bytes) -> bool:
    """Return whether every commitment is a valid point and the dealer knows the secret."""
    challenge = _compute_challenge(context, sharing.commitments, sharing.proof_commitment)
    try:
        bls.preload_keys(sharing.commitments)
        expected = bls.combine_keys(
            [(sharing.proof_commitment, 1), (sharing.commitments[0], challenge)]
        )
    except InvalidPointError:
        return False
    return bls.derive_public_key(int.from_bytes(sharing.proof_response)) == expected


def derive_share_key(commitments: Sequence[bytes], recipient_index: int) -> bytes:
    return bls.combine_keys(
        (commitment, (recipient_index + 1) ** degree)
        for degree, commitment in enumerate(commitments)
    )


def decrypt_share(
    sharing: Sharing, recipient_index: int, *, decryption_key: bytes, context: bytes
) -> int | None:
    """Return the share, or None if it does not decrypt or contradicts the commitments."""
    try:
        cipher = _create_cipher(decryption_key, sharing.ephemeral_key, context, recipient_index)
        plaintext = cipher.decrypt(_NONCE, sharing.encrypted_shares[recipient_index], None)
    except (InvalidTag, ValueError):
        return None
    share = int.from_bytes(plaintext) % bls.GROUP_ORDER
    expected_key = derive_share_key(sharing.commitments, recipient_index)
    return share if bls.derive_public_key(share) == expected_key else None


def _compute_challenge(
    context: bytes, commitments: tuple[bytes, ...], proof_commitment: bytes
) -> int:
    digest = hash_fields("dkg-proof", context, commitments, proof_commitment)
    return int.from_bytes(digest) % bls.GROUP_ORDER


def _create_cipher(
    private_key: bytes, public_key: bytes, context: bytes, recipient_index: int
) -> AESGCM:
    peer = X25519PublicKey.from_public_bytes(public_key)
    shared_secret = X25519PrivateKey.from_private_bytes(private_key).exchange(peer)
    return AESGCM(hash_fields("dkg-share", shared_secret, context, recipient_index))

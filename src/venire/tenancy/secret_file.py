"""The generations of the gateway secret: their file, and their delivery in the signed policy.

The file is a header line and the generations, oldest first; version 1 has no header. To deliver
them, a fresh key encrypts them, and HPKE (RFC 9180) encrypts that key to each gateway's TLS key.
The delivery also lists each generation's fingerprint, against which every holder checks its file.
"""

import logging
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final, Literal

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from venire.config import ConfigError
from venire.files import write_file_atomically
from venire.protocol.encoding import encode_tag
from venire.protocol.policy import Policy
from venire.runtime import split_chunks
from venire.tenancy.keyring import SECRET_SIZE_BYTES, Keyring, compute_fingerprint

logger = logging.getLogger(__name__)

_MAGIC: Final = b"venire gateway secret "
_HEADER: Final = _MAGIC + b"2\n"
_SUITE: Final = hpke.Suite(hpke.KEM.P256, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_CONTEXT: Final = encode_tag("sealed-secrets")
# Each key encrypts one message, so a constant nonce is safe.
_NONCE: Final = bytes(12)


class _Envelope(msgspec.Struct, array_like=True):
    version: Literal[1]
    wrapped_keys: list[bytes]
    ciphertext: bytes
    # A stored policy of release 0.3.0 or earlier has none.
    fingerprints: list[bytes] = []


def read_secrets(path: Path) -> list[bytes]:
    content = path.read_bytes().removeprefix(_HEADER)
    if content.startswith(_MAGIC):
        raise ConfigError(f"{path} has an unknown format version; upgrade venire")
    if not content or len(content) % SECRET_SIZE_BYTES:
        raise ConfigError(f"{path} must hold exactly {SECRET_SIZE_BYTES} bytes per generation")
    return _split_secrets(content)


def write_secrets(path: Path, secrets: Sequence[bytes]) -> None:
    """Add the generations that `path` lacks. A stored generation is never replaced."""
    stored = read_secrets(path) if path.exists() else []
    if any(old != new for old, new in zip(stored, secrets, strict=False)):
        raise ConfigError(f"{path} holds other secrets than the operator's gateway.secret")
    if len(secrets) > len(stored):
        write_file_atomically(path, _HEADER + b"".join(secrets))


def seal_secrets(secrets: Sequence[bytes], certificates: Iterable[x509.Certificate]) -> bytes:
    key = AESGCM.generate_key(256)
    ciphertext = AESGCM(key).encrypt(_NONCE, b"".join(secrets), None)
    envelope = _Envelope(1, [], ciphertext, list(map(compute_fingerprint, secrets)))
    for certificate in certificates:
        public_key = certificate.public_key()
        assert isinstance(public_key, ec.EllipticCurvePublicKey)
        envelope.wrapped_keys.append(_SUITE.encrypt(key, public_key, _CONTEXT))
    return msgspec.msgpack.encode(envelope)


def unseal_secrets(sealed: bytes, key_path: Path) -> list[bytes]:
    """Return no secret unless `sealed` is for the TLS key in `key_path`."""
    private_key = serialization.load_pem_private_key(key_path.read_bytes(), password=None)
    assert isinstance(private_key, ec.EllipticCurvePrivateKey)
    with suppress(msgspec.DecodeError):
        envelope = msgspec.msgpack.decode(sealed, type=_Envelope)
        for wrapped_key in envelope.wrapped_keys:
            with suppress(InvalidTag, ValueError):
                cipher = AESGCM(_SUITE.decrypt(wrapped_key, private_key, _CONTEXT))
                return _split_secrets(cipher.decrypt(_NONCE, envelope.ciphertext, None))
    return []


def read_fingerprints(sealed: bytes) -> list[bytes]:
    try:
        return msgspec.msgpack.decode(sealed, type=_Envelope).fingerprints
    except msgspec.DecodeError:
        return []


def check_fingerprints(path: Path, keyring: Keyring, expected: Sequence[bytes]) -> None:
    """Raise ConfigError if a generation of `keyring`, which was read from `path`, differs."""
    for generation, fingerprint in enumerate(expected):
        if keyring.fingerprints.get(generation, fingerprint) != fingerprint:
            raise ConfigError(
                f"{path} holds a wrong generation {generation}; move it aside and keep it, and "
                "copy gateway.secret from a gateway that serves"
            )


class SecretFile:
    """Keeps a gateway's file and `keyring` at the generation that the policy names."""

    def __init__(self, path: Path, tls_key_path: Path) -> None:
        self._path = path
        self._tls_key_path = tls_key_path
        self._delivery = b"", 0
        secrets = read_secrets(path)
        self.keyring = Keyring(secrets[0])
        self.generation_count = 1
        self._add_secrets(secrets)

    def apply_policy(self, policy: Policy) -> None:
        """Raise ConfigError if the gateway would have to use a replaced or wrong secret."""
        if (delivery := (policy.sealed_secrets, policy.secret_generation)) != self._delivery:
            secrets = unseal_secrets(policy.sealed_secrets, self._tls_key_path)
            fingerprints = read_fingerprints(policy.sealed_secrets)
            active_count = policy.secret_generation + 1
            # A delivery without fingerprints is known to be right only once it has been activated.
            if not fingerprints and len(secrets) == active_count:
                fingerprints = list(map(compute_fingerprint, secrets))
            try:
                write_secrets(self._path, secrets)
                self._add_secrets(read_secrets(self._path))
            except (OSError, ConfigError) as error:
                logger.error("cannot store the new gateway secret", extra={"error": error})
            check_fingerprints(self._path, self.keyring, fingerprints[:active_count])
            self._delivery = delivery
        if policy.secret_generation >= self.generation_count:
            raise ConfigError(
                f"{self._path} lacks generation {policy.secret_generation}, which the policy "
                "names; replace it with the operator's gateway.secret"
            )
        self.keyring.activate_generation(policy.secret_generation)

    def _add_secrets(self, secrets: Sequence[bytes]) -> None:
        for secret in secrets[self.generation_count :]:
            self.keyring.add_secret(self.generation_count, secret)
            self.generation_count += 1


def _split_secrets(content: bytes) -> list[bytes]:
    return list(map(bytes, split_chunks(content, SECRET_SIZE_BYTES)))

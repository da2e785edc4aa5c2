from types import SimpleNamespace

import msgspec
import pytest
from cryptography import x509

from venire.config import ConfigError
from venire.tenancy.secret_file import SecretFile, read_secrets, seal_secrets, write_secrets
from venire.transport.authority import create_authority, issue_tls_files

SECRETS = [bytes([index]) * 32 for index in range(3)]
WRONG_SECRET = b"\xff" * 32


def open_secret_file(directory, stored_secrets, *, is_recipient=True, has_fingerprints=True):
    """Return a gateway's file, and `SECRETS` as a policy delivers them."""
    files = issue_tls_files(create_authority(), directory, role="gateway", name="gateway-0")
    certificate = x509.load_pem_x509_certificate(files.certificate_path.read_bytes())
    sealed = seal_secrets(SECRETS, [certificate] * is_recipient)
    if not has_fingerprints:
        sealed = msgspec.msgpack.encode(msgspec.msgpack.decode(sealed)[:3])
    write_secrets(directory / "gateway.secret", stored_secrets)
    return SecretFile(directory / "gateway.secret", files.key_path), sealed


@pytest.mark.parametrize("generation", range(3))
@pytest.mark.parametrize("options", [{}, {"is_recipient": False}, {"has_fingerprints": False}])
def test_gateway_stops_if_a_generation_differs_from_the_policy(tmp_path, generation, options):
    secrets = [*SECRETS[:generation], WRONG_SECRET, *SECRETS[generation + 1 :]]
    secret_file, sealed = open_secret_file(tmp_path, secrets, **options)
    with pytest.raises(ConfigError, match=f"holds a wrong generation {generation}"):
        secret_file.apply_policy(SimpleNamespace(sealed_secrets=sealed, secret_generation=2))
    assert read_secrets(tmp_path / "gateway.secret") == secrets


def test_wrong_generation_stops_a_gateway_only_once_it_is_active(tmp_path):
    secret_file, sealed = open_secret_file(tmp_path, [*SECRETS[:2], WRONG_SECRET])
    secret_file.apply_policy(SimpleNamespace(sealed_secrets=sealed, secret_generation=1))
    assert secret_file.keyring.active_generation == 1
    with pytest.raises(ConfigError, match="holds a wrong generation 2"):
        secret_file.apply_policy(SimpleNamespace(sealed_secrets=sealed, secret_generation=2))


def test_unchecked_delivery_that_was_never_activated_stops_no_gateway(tmp_path):
    secrets = [SECRETS[0], WRONG_SECRET]
    secret_file, sealed = open_secret_file(tmp_path, secrets, has_fingerprints=False)
    secret_file.apply_policy(SimpleNamespace(sealed_secrets=sealed, secret_generation=1))
    assert (secret_file.keyring.active_generation, secret_file.generation_count) == (1, 2)

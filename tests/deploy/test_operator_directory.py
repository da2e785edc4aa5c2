from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import MagicMock, patch

import pytest
from cryptography import x509

from venire import files
from venire.deploy import rotation
from venire.deploy.operator import OperatorDirectory
from venire.tenancy.secret_file import unseal_secrets
from venire.transport.authority import generate_key_and_request


def test_new_directory_survives_a_power_cut(tmp_path, monkeypatch):
    synced_directories = []
    monkeypatch.setattr(files, "sync_directory", synced_directories.append)
    OperatorDirectory(tmp_path / "first/second").create_keys()
    assert {tmp_path, tmp_path / "first"} <= set(synced_directories)


def test_new_secret_is_sealed_to_each_unrevoked_key(tmp_path, monkeypatch):
    administrator = MagicMock(operator=OperatorDirectory(tmp_path))
    administrator.operator.create_keys()
    key_paths, chains = [tmp_path / name for name in ("revoked", "installed", "uninstalled")], []
    for path in key_paths:
        key_pem, request_pem = generate_key_and_request()
        path.write_text(key_pem)
        chains.append(administrator.operator.issue_chain(request_pem, role="gateway", name="first"))
    revoked = x509.load_pem_x509_certificate(chains[0].encode())
    administrator.network.fetch_revoked_serial_numbers.return_value = [revoked.serial_number]
    administrator.network.fetch_statuses.return_value = []
    administrator.fetch_upgraded_policy.return_value = SimpleNamespace(
        rules_version=3, secret_generation=0, gateways=[SimpleNamespace(name="first")]
    )
    monkeypatch.setattr(rotation, "load_checked_keyring", MagicMock())
    rotation.rotate_gateway_secret(administrator)
    sealed = administrator.change_policy.call_args_list[0].kwargs["sealed_secrets"]
    assert [len(unseal_secrets(sealed, path)) for path in key_paths] == [0, 2, 2]


RELEASED_PATH_LENGTH = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Go counts a self-issued certificate; OpenSSL not"
)


@pytest.mark.parametrize("is_released_ca", [False, pytest.param(True, marks=RELEASED_PATH_LENGTH)])
def test_chain_of_a_new_authority_fits_the_path_length_of_the_previous_one(
    tmp_path, is_released_ca
):
    operator = OperatorDirectory(tmp_path)
    constraints = x509.BasicConstraints(ca=True, path_length=0)
    with (
        patch.object(x509, "BasicConstraints", lambda **_: constraints)
        if is_released_ca
        else nullcontext()
    ):
        operator.create_keys()
    previous = x509.load_pem_x509_certificate(operator.ca_path.read_bytes())
    operator.replace_authority()
    chain_pem = operator.issue_chain(generate_key_and_request()[1], role="gateway", name="first")
    _, _, *intermediates = x509.load_pem_x509_certificates(chain_pem.encode())
    limit = previous.extensions.get_extension_for_class(x509.BasicConstraints).value.path_length
    assert limit is None or len(intermediates) <= limit

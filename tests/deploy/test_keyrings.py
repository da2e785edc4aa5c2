"""The check of the operator's gateway secret against gateways of release 0.3.0."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from venire.deploy.errors import DeploymentError
from venire.deploy.keyrings import _fetch_fingerprints, load_keyring
from venire.gateway.secret_file import write_secrets


@pytest.mark.parametrize(
    "generation",
    [
        0,
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True, raises=DeploymentError, reason="Decryption proves only one generation"
            ),
        ),
    ],
)
def test_correct_secret_is_accepted_before_any_gateway_is_upgraded(tmp_path, generation):
    path = tmp_path / "gateway.secret"
    write_secrets(path, [bytes([index]) * 32 for index in range(generation + 1)])
    keyring, network = load_keyring(path, generation), Mock()
    entry = SimpleNamespace(value=keyring.encrypt_record(b"tenants"))
    network.fetch_stored_tenants.return_value = [
        SimpleNamespace(round=1, entry=entry, secret_fingerprints=())
    ]
    assert len(_fetch_fingerprints(network, keyring)) == generation + 1

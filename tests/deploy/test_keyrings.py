"""The check of the operator's gateway secret, for a policy that lists no fingerprints."""

from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from venire.config import ConfigError
from venire.deploy.errors import DeploymentError
from venire.deploy.keyrings import load_checked_keyring, load_keyring
from venire.tenancy.keyring import compute_fingerprint
from venire.tenancy.secret_file import write_secrets

FIRST, SECOND, WRONG = (bytes([index]) * 32 for index in range(3))


@pytest.mark.parametrize(
    ("operator_secrets", "reported_secrets", "error_type"),
    [
        ([FIRST, SECOND], [[FIRST, SECOND], [FIRST, SECOND], [FIRST, WRONG]], None),
        ([WRONG, SECOND], [[FIRST, SECOND], [FIRST, SECOND], [WRONG, SECOND]], ConfigError),
        ([FIRST, WRONG], [[FIRST, SECOND], [FIRST, WRONG]], DeploymentError),
        pytest.param([FIRST], [[FIRST], [WRONG]], None, id="tie_decided_by_the_tenants"),
        ([WRONG], [[FIRST], [WRONG]], DeploymentError),
    ],
)
def test_secret_needs_a_majority_or_must_decrypt_the_tenants(
    tmp_path, operator_secrets, reported_secrets, error_type
):
    write_secrets(gateway_path := tmp_path / "gateway.secret", [FIRST])
    write_secrets(operator_path := tmp_path / "operator.secret", operator_secrets)
    entry, network = SimpleNamespace(value=load_keyring(gateway_path).encrypt_record(b"")), Mock()
    network.fetch_stored_tenants.return_value = [
        SimpleNamespace(
            round=1, entry=entry, secret_fingerprints=[*map(compute_fingerprint, items)]
        )
        for items in reported_secrets
    ]
    policy = SimpleNamespace(secret_generation=len(operator_secrets) - 1, sealed_secrets=b"")
    with pytest.raises(error_type) if error_type else nullcontext():
        keyring = load_checked_keyring(operator_path, network, policy)
        assert keyring.active_generation == policy.secret_generation

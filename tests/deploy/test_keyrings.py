"""The check of the operator's gateway secret against gateways of release 0.3.0."""

from datetime import UTC, datetime
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from venire.deploy.errors import DeploymentError
from venire.deploy.keyrings import _fetch_fingerprints, load_checked_keyring, load_keyring
from venire.deploy.tenants import TenantAdministrator
from venire.tenancy.keyring import read_record_generation
from venire.tenancy.secret_file import write_secrets
from venire.tenancy.tenants import ApiKeyRecord, Tenant, decrypt_tenants, encrypt_tenants

SECRETS = [bytes([index]) * 32 for index in range(2)]
CREATION_TIME = datetime(2026, 1, 1, tzinfo=UTC)


@pytest.mark.parametrize("generation", [0, 1])
def test_correct_secret_is_accepted_before_any_gateway_is_upgraded(tmp_path, generation):
    path = tmp_path / "gateway.secret"
    write_secrets(path, [bytes([index]) * 32 for index in range(generation + 1)])
    keyring, network = load_keyring(path, generation), Mock()
    entry = SimpleNamespace(value=keyring.encrypt_record(b"tenants"))
    network.fetch_stored_tenants.return_value = [
        SimpleNamespace(round=1, entry=entry, secret_fingerprints=())
    ]
    assert len(_fetch_fingerprints(network, keyring)) == generation + 1


def create_administrator(directory, *, tenants_generation, wrong_generation=None):
    """Generation 1 is active. Return the administrator and the gateways' keyring."""
    write_secrets(gateway_path := directory / "gateway.secret", SECRETS)
    secrets = [b"w" * 32 if item[0] == wrong_generation else item for item in SECRETS]
    write_secrets(operator_path := directory / "operator.secret", secrets)
    keyring, network = load_keyring(gateway_path, tenants_generation), Mock()
    tenant = Tenant("acme", bytes(16), [ApiKeyRecord("leaked", bytes(32), CREATION_TIME)])
    entry = SimpleNamespace(value=encrypt_tenants([tenant], keyring), encode=bytes)
    network.genesis.policy.rules_version, network.network_id = 3, bytes(32)
    network.fetch_policy.return_value = SimpleNamespace(secret_generation=1, sealed_secrets=b"")
    network.fetch_latest_header.return_value.time_ms = 0
    network.fetch_tenants.return_value = entry
    network.fetch_stored_tenants.return_value = [
        SimpleNamespace(round=1, entry=entry, secret_fingerprints=())
    ]
    operator = Mock(gateway_secret_path=operator_path)
    operator.read_keys.return_value.operator_secret = bytes(32)
    return TenantAdministrator(operator, network), keyring


@pytest.mark.parametrize("tenants_generation", [0, 1])
@pytest.mark.parametrize("wrong_generation", [None, 0, 1])
def test_revocation_is_encrypted_only_with_a_proven_generation(
    tmp_path, tenants_generation, wrong_generation
):
    administrator, gateway_keyring = create_administrator(
        tmp_path, tenants_generation=tenants_generation, wrong_generation=wrong_generation
    )
    submit_tenants = administrator._network.submit_tenants
    if wrong_generation == tenants_generation:
        with pytest.raises(DeploymentError, match="cannot check"):
            administrator.revoke_api_key("leaked")
        submit_tenants.assert_not_called()
    else:
        administrator.revoke_api_key("leaked")
        value = submit_tenants.call_args.args[0].value
        assert read_record_generation(value) == tenants_generation
        assert [tenant.keys for tenant in decrypt_tenants(value, gateway_keyring)] == [[]]


def test_new_tenant_is_not_encrypted_with_a_replaced_secret(tmp_path):
    administrator, _ = create_administrator(tmp_path, tenants_generation=0)
    with pytest.raises(DeploymentError, match="Upgrade the gateways"):
        administrator.create_api_key("other")
    administrator._network.submit_tenants.assert_not_called()


def test_secrets_are_not_delivered_while_a_generation_is_unproven(tmp_path):
    administrator, _ = create_administrator(tmp_path, tenants_generation=1, wrong_generation=0)
    network = administrator._network
    with pytest.raises(DeploymentError, match="cannot check"):
        load_checked_keyring(tmp_path / "operator.secret", network, network.fetch_policy())

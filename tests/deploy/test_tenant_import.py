from types import SimpleNamespace
from unittest.mock import MagicMock

import msgspec
import pytest

from venire.deploy.errors import DeploymentError
from venire.deploy.operator import OperatorDirectory
from venire.deploy.tenants import TenantAdministrator
from venire.protocol.api import StoredTenants
from venire.tenancy.keyring import Keyring
from venire.tenancy.secret_file import read_secrets
from venire.tenancy.tenants import Tenant, decrypt_tenants
from venire.tenancy.tenants_file import FileTenant, TenantsRecord


def test_import_needs_every_gateway_and_erases_no_future_request(tmp_path):
    def build_reply(name, tenant):
        record = keyring.encrypt_record(msgspec.msgpack.encode(TenantsRecord(name, [tenant])))
        return StoredTenants(name, 0, None, record)

    operator, network = OperatorDirectory(tmp_path), MagicMock(network_id=bytes(32))
    operator.create_keys()
    keyring = Keyring(read_secrets(operator.gateway_secret_path)[0])
    network.genesis.policy.rules_version = 2
    network.fetch_tenants.return_value = None
    network.fetch_latest_header.return_value.time_ms = 1_000
    network.fetch_policy.return_value = SimpleNamespace(
        gateways=[SimpleNamespace(name="a"), SimpleNamespace(name="b")], secret_generation=0
    )
    replies = network.fetch_stored_tenants.return_value = [
        build_reply("a", FileTenant("first", b"\1" * 16, [], erased_before_ms=2**52))
    ]
    with pytest.raises(DeploymentError, match="no tenants from b"):
        TenantAdministrator(operator, network).import_files()
    network.submit_tenants.assert_not_called()
    replies.append(build_reply("b", FileTenant("second", b"\2" * 16, [], erased_before_ms=5)))
    TenantAdministrator(operator, network).import_files()
    assert decrypt_tenants(network.submit_tenants.call_args.args[0].value, keyring) == [
        Tenant("first", b"\1" * 16, [], erased_before_ms=1_001),
        Tenant("second", b"\2" * 16, [], erased_before_ms=5),
    ]

"""Which tenants a light gateway accepts from its source, in the simulator."""

import pytest
from msgspec.structs import replace

from tests.gateway.test_light import alter_rounds
from tests.gateway.test_tenant_directory import (
    FIRST,
    PLANTED,
    change_policy,
    list_accepted_keys,
    start_network,
    store_tenant,
)
from tests.simulation.clients import TENANT
from venire.gateway.keyring import Keyring
from venire.gateway.tenants import encrypt_tenants
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord
from venire.protocol import ed25519
from venire.protocol.authorization import sign_tenants

UNVERIFIED_AFTER_ROTATION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="No policy lists the earlier operator keys"
)


@pytest.mark.parametrize("is_rotated", [False, pytest.param(True, marks=UNVERIFIED_AFTER_ROTATION)])
def test_light_gateway_rejects_tenants_that_the_operator_has_not_signed(monkeypatch, is_rotated):
    with start_network(3) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        if is_rotated:
            change_policy(cluster, operator_key=ed25519.derive_public_key(b"\1" * 32))
        keys = cluster.keys
        value = encrypt_tenants(
            [replace(TENANT, keys=[PLANTED])], Keyring(keys.gateway_secret, bytes)
        )
        entry = sign_tenants(value, None, network_id=keys.network_id, operator_secret=b"\2" * 32)
        records = {TENANTS_RECORD_KEY: SharedRecord(1, entry.encode(), "")}
        alter_rounds(monkeypatch, lambda message: replace(message, records=records))
        cluster.loop.run_for(2)
        assert "planted" not in list_accepted_keys(cluster, "gateway-2")


def test_light_gateway_keeps_the_tenants_that_an_earlier_operator_key_signed():
    with start_network(3) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        change_policy(cluster, operator_key=ed25519.derive_public_key(b"\1" * 32))
        (light := cluster.machines["gateway-2"]).process.crash()
        cluster.loop.run_for(0.1)
        cluster.start_machine(light)
        cluster.loop.run_for(3)
        assert list_accepted_keys(cluster, "gateway-2") == ["first"]

"""Which tenants a light gateway accepts from its source, in the simulator."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.gateway.test_light import alter_rounds
from tests.gateway.test_tenant_directory import (
    FIRST,
    PLANTED,
    append_entry,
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
from venire.protocol.entries import ChangeTenants


@pytest.mark.parametrize("is_rotated", [False, True])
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


def test_light_gateway_rejects_tenants_that_a_replaced_operator_key_signs(monkeypatch):
    with start_network(3) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        change_policy(cluster, operator_key=ed25519.derive_public_key(b"\1" * 32))
        cluster.loop.run_for(3)
        keys, row = cluster.keys, get_tenants_row(cluster)
        value = encrypt_tenants(
            [replace(TENANT, keys=[PLANTED])], Keyring(keys.gateway_secret, bytes)
        )
        entry = sign_tenants(
            value, None, network_id=keys.network_id, operator_secret=keys.operator_secret
        )
        records = {TENANTS_RECORD_KEY: replace(row, value=entry.encode())}
        alter_rounds(monkeypatch, lambda message: replace(message, records=records))
        cluster.loop.run_for(2)
        assert "planted" not in list_accepted_keys(cluster, "gateway-2")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No header names the latest tenants")
def test_light_gateway_rejects_earlier_tenants(monkeypatch):
    with start_network(3) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        keys, row = cluster.keys, get_tenants_row(cluster)
        value = encrypt_tenants([replace(TENANT, keys=[])], Keyring(keys.gateway_secret, bytes))
        previous = msgspec.msgpack.decode(row.value, type=ChangeTenants)
        signer = {"network_id": keys.network_id, "operator_secret": keys.operator_secret}
        append_entry(cluster, sign_tenants(value, previous, **signer))
        if list_accepted_keys(cluster, "gateway-2"):
            pytest.fail("the revocation did not take effect")
        records = {TENANTS_RECORD_KEY: row}
        alter_rounds(monkeypatch, lambda message: replace(message, records=records))
        cluster.loop.run_for(2)
        assert list_accepted_keys(cluster, "gateway-2") == []


def get_tenants_row(cluster):
    gateway = cluster.gateways[cluster.machines["gateway-0"].process]
    return gateway.follower.get_records()[TENANTS_RECORD_KEY]


def test_light_gateway_keeps_the_tenants_that_an_earlier_operator_key_signed():
    with start_network(3) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        change_policy(cluster, operator_key=ed25519.derive_public_key(b"\1" * 32))
        (light := cluster.machines["gateway-2"]).process.crash()
        cluster.loop.run_for(0.1)
        cluster.start_machine(light)
        cluster.loop.run_for(3)
        assert list_accepted_keys(cluster, "gateway-2") == ["first"]

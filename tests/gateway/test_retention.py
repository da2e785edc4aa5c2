"""Retention keeps up with many tenants, and behind a gateway that cannot erase."""

from unittest.mock import patch

import pytest

from tests.simulation.storage import LOG_NAME
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import Accept, encode_record, hash_payload
from venire.protocol.payloads import hash_items
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import Tenant, encrypt_tenants


def create_tenants(retentions_ms):
    return [
        Tenant(f"tenant-{index}", index.to_bytes(16), [], retention_ms=retention_ms)
        for index, retention_ms in enumerate(retentions_ms)
    ]


def store_tenants(cluster, tenants):
    keys = cluster.keys
    value = encrypt_tenants(tenants, Keyring(keys.gateway_secret, bytes))
    entry = sign_tenants(
        value, None, network_id=keys.network_id, operator_secret=keys.operator_secret
    )
    cluster.log.append_record(encode_record(entry))


def bind_requests(cluster, tenants):
    """Append one `Accept` with a request of each of `tenants`, and return its position."""
    count, prefix = len(tenants), cluster.log.get_end_position().to_bytes(16)
    payload = Keyring(cluster.keys.gateway_secret, bytes).encrypt_inputs(
        [tenant.tenant_id for tenant in tenants], [b"text"] * count
    )
    entry = Accept(
        gateway="gateway-1",
        model_id=cluster.keys.model_id,
        request_keys=tuple(prefix + tenant.tenant_id for tenant in tenants),
        input_commitments=(bytes(32),) * count,
        deadlines_ms=(0,) * count,
        payload_hash=hash_payload(payload),
        items_hash=hash_items(payload),
    )
    cluster.log.append_record(encode_record(entry, payload))
    return cluster.log.get_end_position()


def read_erased_mask(cluster, position):
    archive = cluster.archives[cluster.machines["gateway-1"].process]
    return archive.follower.ledger.get_erased_mask(position)


def test_gateway_without_the_log_delays_a_sweep_only_once(cluster):
    tenants = create_tenants([1_000] * 12)
    cluster.loop.block_links([("gateway-0", LOG_NAME)])
    cluster.loop.run_for(8)
    positions = [bind_requests(cluster, [tenant]) for tenant in tenants * 25]
    store_tenants(cluster, tenants)
    assert cluster.loop.run_until(
        lambda: all(read_erased_mask(cluster, position) for position in positions), timeout_s=10
    )


def test_sweep_opens_a_payload_once_for_all_tenants(cluster):
    tenants = create_tenants(range(3_000, 3_100))
    store_tenants(cluster, tenants)
    position = bind_requests(cluster, create_tenants([None] * 101)[-2:])
    with patch.object(
        Keyring, "open_inputs", autospec=True, side_effect=Keyring.open_inputs
    ) as open_inputs:
        cluster.loop.run_for(10)
    assert read_erased_mask(cluster, position) == 0b01
    assert open_inputs.call_count <= 2 * len(cluster.list_machines("gateway"))


@pytest.mark.parametrize(("age_s", "expected_mask"), [(4.5, 0b000), (11.5, 0b001), (18, 0b011)])
def test_each_request_of_an_entry_follows_its_own_period(cluster, age_s, expected_mask):
    tenants = create_tenants([5_000, 12_000, None])
    store_tenants(cluster, tenants)
    position = bind_requests(cluster, tenants)
    cluster.loop.run_for(age_s)
    assert read_erased_mask(cluster, position) == expected_mask


def test_last_request_before_an_outage_is_erased_once_it_ends(cluster):
    tenants, signers = create_tenants([30_000]), cluster.list_machines("signer")
    store_tenants(cluster, tenants)
    cluster.loop.run_for(1)
    position = bind_requests(cluster, tenants)
    cluster.loop.run_for(0.05)
    for machine in signers:
        machine.process.crash()
    cluster.loop.run_for(60)
    for machine in signers:
        cluster.start_machine(machine)
    assert cluster.loop.run_until(lambda: read_erased_mask(cluster, position), timeout_s=15)

"""Retention keeps up with many tenants, and behind a gateway that cannot erase."""

from hashlib import sha256
from unittest.mock import patch

import pytest

from tests.simulation.storage import LOG_NAME
from tests.support.entries import build_binding
from venire.archive.erasure import tenant_index, tenant_sweep
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import Erase, ErasureTarget, decode_record, encode_record
from venire.protocol.payloads import encode_mask
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import Tenant, encrypt_tenants


def create_tenants(retentions_ms):
    return [
        Tenant(f"tenant-{index}", index.to_bytes(16), [], retention_ms=retention_ms)
        for index, retention_ms in enumerate(retentions_ms)
    ]


def store_tenants(cluster, tenants, previous=None):
    keys = cluster.keys
    value = encrypt_tenants(tenants, Keyring(keys.gateway_secret, bytes))
    entry = sign_tenants(
        value, previous, network_id=keys.network_id, operator_secret=keys.operator_secret
    )
    cluster.log.append_record(encode_record(entry))
    return entry


def bind_requests(cluster, tenants):
    """Append one `Accept` with a request of each of `tenants`, and return its position."""
    count, prefix = len(tenants), cluster.log.get_end_position().to_bytes(16)
    payload = Keyring(cluster.keys.gateway_secret, bytes).encrypt_inputs(
        [tenant.tenant_id for tenant in tenants], [b"text"] * count
    )
    entry = build_binding(
        cluster.read_header(),
        payload,
        gateway="gateway-1",
        model_id=cluster.keys.model_id,
        request_keys=tuple(sha256(prefix + tenant.tenant_id).digest() for tenant in tenants),
        input_commitments=(bytes(32),) * count,
        deadlines_ms=(0,) * count,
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


def erase_tenant(cluster, tenants, index, previous=None):
    """Return a function that tells whether gateway-1 reports the erasure as complete."""
    archive = cluster.archives[cluster.machines["gateway-1"].process]
    ledger = archive.follower.ledger
    tenants[index].erased_before_ms, round_number = ledger.time_ms + 1, ledger.header.round
    store_tenants(cluster, tenants, previous)
    cutoff_ms = tenants[index].erased_before_ms
    return lambda: archive._eraser.progress.covers_erasure(round_number + 1, cutoff_ms)


@pytest.fixture
def use_small_chunks(monkeypatch):
    monkeypatch.setattr(tenant_index, "_PAYLOADS_PER_CHUNK", 8)
    monkeypatch.setattr(tenant_index, "_ITEMS_PER_STEP", 1)
    monkeypatch.setattr(tenant_index, "_BUILD_INTERVAL_S", 1.0)
    monkeypatch.setattr(tenant_sweep, "_MAX_SHARED_RANGE_MS", 3_000)


def bind_history(cluster, tenants, *, payload_count):
    """Return the positions. Every tenth `Accept` also has a request of the last tenant."""
    positions = []
    for index in range(payload_count):
        positions.append(bind_requests(cluster, tenants[: 1 if index % 10 else 2]))
        cluster.loop.run_for(0.05)
    return positions


def test_erasure_of_one_tenant_opens_only_the_unindexed_payloads(use_small_chunks, cluster):
    tenants = create_tenants([None, None])
    positions = bind_history(cluster, tenants, payload_count=61)
    cluster.loop.run_for(2)
    ledgers = [archive.follower.ledger for archive in cluster.archives.values()]
    row_counts = [len(list(ledger.tables.tenant_masks.scan())) for ledger in ledgers]
    with patch.object(
        Keyring, "open_inputs", autospec=True, side_effect=Keyring.open_inputs
    ) as open_inputs:
        assert cluster.loop.run_until(erase_tenant(cluster, tenants, 1), timeout_s=10)
    masks = [read_erased_mask(cluster, position) for position in positions]
    assert masks == [0 if index % 10 else 0b10 for index in range(61)]
    assert open_inputs.call_count <= 16 * len(ledgers)
    cluster.loop.run_for(8)
    # Seven chunks are complete, and six of them held the erased tenant.
    assert set(row_counts) == {13}
    assert {len(list(ledger.tables.tenant_masks.scan())) for ledger in ledgers} == {7}


def test_index_is_at_no_signer_and_names_no_tenant(use_small_chunks, cluster):
    tenants = [Tenant("tenant", tenant_id := bytes(range(100, 116)), [])]
    bind_history(cluster, tenants, payload_count=16)
    cluster.loop.run_for(2)
    for name, expected_count in (("gateway-0", 2), ("signer-0", 0)):
        rows = list(cluster.machines[name].store.scan(b"T", b"U"))
        assert len({key[9:] for key, _ in rows}) == expected_count
        assert not any(tenant_id in key + value for key, value in rows)


@pytest.mark.parametrize("build_interval_s", [1.0, 1000.0], ids=["indexed", "unindexed"])
def test_long_erasure_delays_no_retention(use_small_chunks, monkeypatch, request, build_interval_s):
    """Each step of the backlog takes half a second, so all of them take over 15 s."""
    monkeypatch.setattr(tenant_index, "_BUILD_INTERVAL_S", build_interval_s)
    monkeypatch.setattr(tenant_index, "_PAYLOADS_PER_CHUNK", 4)
    monkeypatch.setattr(tenant_sweep, "PAYLOADS_PER_STEP", 4)
    monkeypatch.setattr(tenant_sweep, "_MAX_SHARED_RANGE_MS", 6_000)
    cluster, tenants = request.getfixturevalue("cluster"), create_tenants([None, None, 1_000])
    entry = store_tenants(cluster, tenants)
    positions = bind_history(cluster, tenants, payload_count=124)
    cluster.loop.run_for(4)
    monkeypatch.setattr(tenant_sweep, "_STEP_INTERVAL_S", 0.5)
    is_erased = erase_tenant(cluster, tenants, 0, entry)
    assert cluster.loop.run_until(lambda: read_erased_mask(cluster, positions[0]), timeout_s=10)
    position = bind_requests(cluster, tenants[2:])
    assert cluster.loop.run_until(lambda: read_erased_mask(cluster, position), timeout_s=7)
    assert not is_erased() and not read_erased_mask(cluster, positions[-1])
    assert cluster.loop.run_until(is_erased, timeout_s=60)
    assert {read_erased_mask(cluster, position) for position in positions} == {0b01}


def test_erasure_does_not_wait_for_an_earlier_one(use_small_chunks, monkeypatch, cluster):
    tenants = create_tenants([None, None, None])
    positions = bind_history(cluster, tenants, payload_count=248)
    position = bind_requests(cluster, tenants[2:])
    cluster.loop.run_for(4)
    monkeypatch.setattr(tenant_sweep, "_STEP_INTERVAL_S", 0.5)
    is_first_erased = erase_tenant(cluster, tenants, 0)
    entry = decode_record(cluster.log.records[-1].data)[0]
    cluster.loop.run_for(1)
    assert cluster.loop.run_until(erase_tenant(cluster, tenants, 2, entry), timeout_s=12)
    assert read_erased_mask(cluster, position)
    assert not is_first_erased() and not read_erased_mask(cluster, positions[-1])


def test_index_forgets_a_batch_that_is_erased_after_its_chunk_has_ended(use_small_chunks, cluster):
    tenants = create_tenants([None, None])
    first, second = bind_requests(cluster, tenants), bind_requests(cluster, tenants[:1])
    bind_history(cluster, tenants[:1], payload_count=8)
    cluster.loop.run_for(2)
    ledger = cluster.archives[cluster.machines["gateway-1"].process].follower.ledger
    index = tenant_index.TenantIndex(ledger, Keyring(cluster.keys.gateway_secret, bytes))
    chunk_end = index.find_chunk_end(first)
    assert index.read_masks(chunk_end, tenants[1].tenant_id) == [(first, 0b10)]
    targets = (ErasureTarget(first, encode_mask(0b11)),)
    erasure = Erase(gateway="gateway-1", nonce=bytes(32), targets=targets)
    cluster.log.append_record(encode_record(erasure))
    cluster.loop.run_for(3)
    assert index.read_masks(chunk_end, tenants[1].tenant_id) == []
    assert index.read_masks(chunk_end, tenants[0].tenant_id)[0] == (second, 0b1)
    assert ledger.tables.erased_accepts.list_keys() == []


def test_index_names_no_tenant_of_a_wholly_erased_batch(use_small_chunks, cluster):
    tenants = create_tenants([None, None])
    position = bind_requests(cluster, tenants[1:])
    cluster.loop.run_for(2)
    assert cluster.loop.run_until(erase_tenant(cluster, tenants, 1), timeout_s=10)
    bind_history(cluster, tenants[:1], payload_count=8)
    cluster.loop.run_for(60)
    ledger = cluster.archives[cluster.machines["gateway-1"].process].follower.ledger
    index = tenant_index.TenantIndex(ledger, Keyring(cluster.keys.gateway_secret, bytes))
    assert ledger.tables.payloads.get(position) is None
    assert index.read_masks(index.find_chunk_end(position), tenants[1].tenant_id) == []

"""Pruning deletes whole rounds at every replica, and leaves the keys and the epoch records."""

from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from tests.gateway.test_tenant_directory import FIRST, store_tenant
from tests.gateway.test_usage import read_totals
from tests.keys.networks import start_network
from tests.keys.test_binding import get_follower
from tests.keys.test_checkpoints import block_backfill, block_fallback
from tests.simulation.clients import TENANT_ID
from tests.simulation.keys import KeyDisk
from tests.simulation.sockets import read_message_type
from tests.support.batches import ManualBatch
from tests.support.signed_log import create_log
from venire.feed.errors import PrunedError, UnknownRequestError
from venire.ledger.keys import read_key_batches
from venire.ledger.ledger import Ledger
from venire.ledger.pruning import delete_outcome_rows, list_deleted_ranges
from venire.ledger.rocks import RocksStore
from venire.ledger.schema import TENANTS_RECORD_KEY
from venire.protocol.entries import Erase, ErasureTarget, encode_record
from venire.protocol.requests import compute_request_key
from venire.protocol.verifier import Verifier
from venire.replica.checkpoints import backfill, pruned_start
from venire.replica.messages import FetchRounds, Pages, Response
from venire.transport.messaging import encode_message

pytestmark = pytest.mark.usefixtures("short_intervals")

OLD_IDS = [f"old-{index}" for index in range(12)]
ARCHIVES = ("gateway-0", "gateway-1", "gateway-2")


def change_policy(network, **fields):
    cluster, latest = network.cluster, get_follower(network, "gateway-1").get_epoch().policy
    policy = replace(latest, sequence=latest.sequence + 1, **fields)
    cluster.log.append_record(encode_record(cluster.keys.sign_policy(policy)))
    network.wait_until(
        lambda: cluster.read_header("gateway-1").policy_hash == policy.compute_hash()
    )


def prune_history(network, names=ARCHIVES):
    """Certify OLD_IDS and "kept", and prune the former. Return the reply of one of them."""
    network.certify_requests(OLD_IDS)
    reply = network.call_gateway("gateway-1", OLD_IDS[0]).reply
    ledger = get_follower(network, "gateway-1").ledger
    state = ledger.requests.get_state(compute_request_key(TENANT_ID, OLD_IDS[-1]))
    old_position = ledger.get_header(state.round).log_position
    network.append_rounds(250)
    pruned = network.cluster.read_header("gateway-1")
    network.certify_requests(["kept"])
    change_policy(network, pruned_round=pruned.round, pruned_position=pruned.log_position)
    network.append_rounds(150)
    network.wait_until(
        lambda: all(network.read_history_start(name).log_position > old_position for name in names),
        timeout_s=60,
    )
    network.loop.run_for(1)
    return reply


def assert_pruned_history(network, name, reply):
    tables, start = network.cluster.read_tables(name), network.read_history_start(name)
    assert start.is_replicated and tables.rounds.get(1) is None
    assert int.from_bytes(tables.entries.list_keys()[0]) >= start.first_entry_position > 1
    assert all(number > start.round for _, number in tables.outcomes.scan())
    for text in (None, "text", "other"):
        assert network.call_gateway(name, OLD_IDS[0], text).error is PrunedError
    assert network.call_gateway(name, "never").error is UnknownRequestError
    assert network.call_gateway(name, "kept").get_status() == "certified"
    verifier = Verifier(network.cluster.keys.genesis, tables.epochs.get)
    verifier.verify_reply(reply, tenant_id=TENANT_ID)
    network.certify_requests([f"new-{name}"], name)
    assert network.loop.errors == []


def wait_for_backfill(network, name):
    network.wait_until(lambda: not network.read_history_start(name).is_replicated, timeout_s=20)
    network.wait_until(lambda: network.read_history_start(name).is_replicated, timeout_s=60)
    assert network.clients.wait_for_service(timeout_s=20)
    network.loop.run_for(2)


def test_pruned_id_is_gone_and_stays_bound_after_a_restart(network):
    reply = prune_history(network)
    counters = network.cluster.read_tables("gateway-1").counters[0]
    assert_pruned_history(network, "gateway-1", reply)
    assert network.cluster.read_tables("gateway-1").counters[0].certified_count == (
        counters.certified_count + 1
    )
    network.restart_machine("gateway-0", loses_power=True)
    assert network.clients.wait_for_service(timeout_s=20)
    network.loop.run_for(2)
    assert_pruned_history(network, "gateway-0", reply)


@pytest.mark.parametrize("rules_version", [2, 3])
def test_rounds_of_an_earlier_version_become_prunable_after_the_upgrade(rules_version):
    with start_network(rules_version=rules_version) as network:
        network.certify_requests(OLD_IDS)
        change_policy(network, rules_version=4)
        assert_pruned_history(network, "gateway-0", prune_history(network))


def test_round_that_proves_the_tenants_outlasts_pruning_and_a_backfill(network):
    store_tenant(network.cluster, keys=[FIRST])
    tables = network.cluster.read_tables("gateway-1")
    number = tables.records.rows[TENANTS_RECORD_KEY].version
    expected = tables.read_public_round(number), tables.rounds[number - 1]
    prune_history(network)
    network.replace_disk("gateway-0")
    wait_for_backfill(network, "gateway-0")
    for name in ARCHIVES:
        tables = network.cluster.read_tables(name)
        assert (tables.read_public_round(number), tables.rounds[number - 1]) == expected
        assert tables.rounds.get(number + 1) is None


def test_signers_prune_too_with_two_archives():
    with start_network(gateway_count=2) as network:
        reply = prune_history(network, ["gateway-0", "gateway-1", "signer-0", "signer-4"])
        assert_pruned_history(network, "gateway-0", reply)
        assert network.cluster.read_tables("signer-0").payloads.list_keys()


def test_empty_archive_backfills_from_one_honest_peer_after_pruning(network, monkeypatch):
    """The others alter the epoch records, which no remaining header covers."""

    def filter_frame(source, destination, frame):
        if source.name != "gateway-2" and read_message_type(frame) == "Pages":
            pages = msgspec.msgpack.decode(frame[4:], type=Response).pages
            if len(pages) > 1 and pages[0] == first_record:
                liar_names.add(source.name)
                frame = encode_message(Pages([pages[0], pages[0], *pages[2:]]))
        return [(frame, 0.0)]

    reply, liar_names = prune_history(network), set()
    tables = network.cluster.read_tables("gateway-1")
    first_record = msgspec.msgpack.encode(tables.epochs[0])
    order = SimpleNamespace(shuffle=lambda items: items.sort(key=get_peer_rank))
    monkeypatch.setattr(pruned_start, "random", order)

    def get_peer_rank(item):
        peers = get_follower(network).peers.get_live_peers()
        return "gateway-2" in peers and item is peers["gateway-2"][0]

    network.loop.frame_filters.append(filter_frame)
    block_fallback(network, "gateway-0")
    network.replace_disk("gateway-0")
    wait_for_backfill(network, "gateway-0")
    assert len(liar_names) >= 5
    assert dict(network.cluster.read_tables("gateway-0").epochs.scan(range(2))) == dict(
        tables.epochs.scan(range(2))
    )
    assert_pruned_history(network, "gateway-0", reply)


@pytest.mark.parametrize("name", ["gateway-0", "signer-0"])
def test_replica_whose_next_round_is_pruned_starts_from_a_checkpoint(name):
    with start_network(min_skipped_round_count=10**6) as network:
        network.certify_requests(OLD_IDS)
        (machine := network.machines[name]).process.crash()
        old_disks = machine.store.copy(), KeyDisk(machine.key_disk.rows)
        network.cluster.start_machine(machine)
        reply = prune_history(network)
        machine.process.crash()
        machine.store, machine.key_disk = old_disks
        network.cluster.log.trimmed_position = network.cluster.log.get_end_position() - 1
        network.cluster.start_machine(machine)
        wait_for_backfill(network, name)
        assert network.cluster.read_tables(name).rounds.get(1) is None
        assert_pruned_history(network, "gateway-0", reply)


def test_backfill_continues_after_the_peers_prune_its_next_round(network):
    network.certify_requests(OLD_IDS)
    network.append_rounds(160)
    tables = network.cluster.read_tables("gateway-1")
    network.wait_until(lambda: not tables.unpublished_usage.list_keys(), timeout_s=30)
    unblock_backfill = block_backfill(network, "gateway-0")
    network.replace_disk("gateway-0")
    assert network.clients.wait_for_service(timeout_s=10)
    reply = prune_history(network, ARCHIVES[1:])
    unblock_backfill()
    network.wait_until(lambda: network.read_history_start("gateway-0").is_replicated, timeout_s=60)
    assert network.clients.wait_for_service(timeout_s=20)
    network.loop.run_for(2)
    assert_pruned_history(network, "gateway-0", reply)


def test_signer_with_a_long_history_skips_the_rounds_that_it_has_missed(network):
    network.certify_requests(OLD_IDS)
    network.append_rounds(100)
    (machine := network.machines["signer-0"]).process.crash()
    last_round = network.cluster.read_signed_round("signer-0")
    network.append_rounds(330)
    network.cluster.log.trimmed_position = network.cluster.log.get_end_position() - 1
    first_rounds = []

    def record_fetch(source, destination, frame):
        if source.name == "signer-0" and read_message_type(frame) == "FetchRounds":
            first_rounds.append(msgspec.msgpack.decode(frame[4:], type=FetchRounds).first_round)
        return [(frame, 0.0)]

    network.loop.frame_filters.append(record_fetch)
    network.cluster.start_machine(machine)
    network.assert_guarantees()
    assert min(first_rounds) > last_round + 160


def test_text_that_is_erased_during_a_backfill_leaves_its_store(network, monkeypatch):
    def hold_back_later_rounds(source, destination, frame):
        if source.name == "gateway-0" and read_message_type(frame) == "FetchRounds":
            first_round = msgspec.msgpack.decode(frame[4:], type=FetchRounds).first_round
            if 160 < first_round <= network.read_history_start("gateway-0").round:
                frame = encode_message(FetchRounds(1, 0))
        return [(frame, 0.0)]

    monkeypatch.setattr(backfill, "_PURGE_INTERVAL_S", 0.5)
    network.certify_requests(["erased"])
    tables, machine = network.cluster.read_tables("gateway-1"), network.machines["gateway-0"]
    positions = list(map(int.from_bytes, tables.payloads.list_keys()))[-2:]
    assert network.cluster.read_signed_round("gateway-1") < 160
    assert list(read_key_batches(tables, range(positions[0], positions[0] + 1)))
    network.append_rounds(330)
    network.loop.frame_filters.append(hold_back_later_rounds)
    network.replace_disk("gateway-0")

    def count_payloads():
        keys = map(tables.payloads.encode_key, positions)
        return sum(key in machine.backfill_store.items for key in keys)

    network.wait_until(lambda: count_payloads() == 2)
    targets = (ErasureTarget(positions[0], b"\xff" * 32),)
    erasure = Erase(gateway="gateway-1", nonce=bytes(32), targets=targets)
    network.cluster.log.append_record(encode_record(erasure))
    network.wait_until(lambda: count_payloads() == 0, timeout_s=3)
    assert get_follower(network).is_backfilling() and not machine.is_backfill_committed


def test_store_of_version_1_keeps_no_row_of_its_pruned_rounds(tmp_path):
    with closing(RocksStore(tmp_path)) as store:
        log = create_log(rules_version=1, store=store)
        (batch := ManualBatch(log, OLD_IDS)).accept()
        batch.commit()
        assert batch.settle() and log.change_policy(rules_version=4)
        log.advance_epoch()
        while log.cut_round().round < 90:
            log.advance_time(2)
        tables = log.ledger.tables
        assert len(tables.outcomes.list_keys()) == len(OLD_IDS)
        start = log.ledger.checkpoints.build_history_start(80, is_replicated=True)
        log.ledger.set_history_start(start)
        assert sum(count for _, count in delete_outcome_rows(tables, start)) == len(OLD_IDS)
        for key_range in list_deleted_ranges(tables, start):
            store.delete_range(*key_range)
        ledger = Ledger(log.keys.genesis, store)
        assert ledger.header == log.ledger.header and ledger.tables.outcomes.list_keys() == []
        assert list(map(int.from_bytes, tables.rounds.list_keys())) == [0, *range(80, 91)]
        assert tables.payloads.list_keys() == tables.settled_commits.list_keys() == []


def test_usage_of_a_retired_gateway_outlasts_its_pruned_rounds():
    with start_network(gateway_count=4) as network:
        network.loop.run_for(11)
        first_count, _ = read_totals(network.cluster, "gateway-1")
        network.certify_requests([f"unpublished-{index}" for index in range(5)], "gateway-3")
        network.machines["gateway-3"].process.crash()
        change_policy(network, gateways=network.cluster.keys.genesis.policy.gateways[:3])
        prune_history(network)
        network.loop.run_for(11)
        network.replace_disk("gateway-0")
        network.loop.run_for(15)
        assert network.read_history_start("gateway-0").is_replicated
        for name in ARCHIVES:
            assert read_totals(network.cluster, name)[0] == first_count + 5 + len(OLD_IDS) + 1

"""An empty replica starts from a checkpoint, an archive backfills, and signers drop rounds."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.gateway.test_tenant_directory import FIRST, list_accepted_keys, store_tenant
from tests.keys.networks import start_network
from tests.keys.test_binding import get_follower, repeat_bindings
from tests.simulation.sockets import read_message_type
from tests.simulation.storage import DiskStore
from venire.archive.feed_connection import FeedConnection
from venire.feed.errors import ConflictError, PrunedError, UnavailableError, UnknownRequestError
from venire.ledger.checkpoints import list_signed_rounds
from venire.ledger.key_shards import RECORD_SIZE_BYTES
from venire.ledger.keys import read_key_batches
from venire.ledger.schema import TENANTS_RECORD_KEY
from venire.protocol import bls
from venire.protocol.entries import Erase, ErasureTarget, encode_record
from venire.replica.checkpoints import download, serving
from venire.replica.messages import FetchRounds, Response
from venire.replica.replica import Replica
from venire.transport.messaging import encode_message

pytestmark = pytest.mark.usefixtures("short_intervals")

OLD_IDS = [f"old-{index}" for index in range(30)]


def _move_first_record(message):
    records = bytearray(message.records)
    records[RECORD_SIZE_BYTES - 1 : RECORD_SIZE_BYTES] = b"\xff"
    return replace(message, records=bytes(records))


# By the type of the message that it alters. None withholds the message.
LIES = {
    "other_signature": (
        "CheckpointOffer",
        lambda offer: replace(
            offer, signed=replace(offer.signed, signature=bls.sign_message(1, b""))
        ),
    ),
    "other_manifest": ("CheckpointOffer", lambda offer: replace(offer, manifest=b"\x80")),
    "no_keys": (
        "CheckpointOffer",
        lambda offer: replace(offer, digest=replace(offer.digest, record_counts=(0,) * 4096)),
    ),
    "other_old_signature": (
        "CheckpointOffer",
        lambda offer: replace(offer, signatures=(offer.signatures[1], *offer.signatures[1:])),
    ),
    "empty_pages": ("Pages", lambda item: replace(item, pages=[b"\x80"] * len(item.pages))),
    "missing_key": (
        "KeyRecords",
        lambda item: replace(item, records=item.records[RECORD_SIZE_BYTES:]),
    ),
    "other_position": ("KeyRecords", _move_first_record),
    "endless_keys": ("KeyRecords", lambda item: replace(item, records=b"", next_start=b"")),
    "silence": ("KeyRecords", lambda item: None),
}


@pytest.fixture
def history(network, monkeypatch):
    """Has requests before a sealed checkpoint. Its key set needs several parts and pages."""
    monkeypatch.setattr(download, "_PART_RECORD_COUNT", 4)
    monkeypatch.setattr(serving, "_PAGE_RECORD_COUNT", 3)
    network.certify_requests(OLD_IDS)
    network.append_rounds(160)
    return network


def block_backfill(network, name):
    """Peers send no round before the checkpoint until the returned function is called."""

    def filter_frame(source, destination, frame):
        if source.name == name and read_message_type(frame) == "FetchRounds":
            query = msgspec.msgpack.decode(frame[4:], type=FetchRounds)
            if query.first_round <= network.read_history_start(name).round:
                frame = encode_message(FetchRounds(1, 0))
        return [(frame, 0.0)]

    network.loop.frame_filters.append(filter_frame)
    return lambda: network.loop.frame_filters.remove(filter_frame)


def block_fallback(network, name):
    """The gateway then has no other source than its own archive."""

    def filter_frame(source, destination, frame):
        is_blocked = source.name == name and read_message_type(frame) == "OpenFeed"
        return [] if is_blocked else [(frame, 0.0)]

    network.loop.frame_filters.append(filter_frame)


def test_gateway_reads_old_ids_from_another_archive_while_its_own_backfills(history):
    block_backfill(history, "gateway-0")
    history.replace_disk("gateway-0")
    history.loop.run_for(3)
    assert get_follower(history).is_backfilling()
    context = history.machines["gateway-0"].process.context
    assert context.run(get_follower(history).is_current)
    assert history.call_gateway("gateway-0", "old-0").get_status() == "certified"
    assert history.call_gateway("gateway-0", "old-0", "other").error is ConflictError
    assert history.call_gateway("gateway-0", "never").error is UnknownRequestError
    history.certify_requests(["new"], "gateway-0")


def test_empty_signer_signs_from_a_checkpoint(history):
    history.replace_disk("signer-0")
    history.wait_until(lambda: history.read_history_start("signer-0").round > 0)
    assert history.cluster.read_tables("signer-0").rounds.get(1) is None
    history.loop.run_for(2)
    for name in ("signer-1", "signer-2"):  # Every round now needs its share.
        history.machines[name].process.is_paused = True
    repeat_bindings(history)
    history.certify_requests(["new"])
    history.append_rounds(150)
    for name in ("signer-1", "signer-2"):
        history.machines[name].process.resume()
    history.assert_guarantees()


def test_empty_archive_serves_new_ids_and_defers_old_ones_until_its_backfill_ends(history):
    block_fallback(history, "gateway-0")
    unblock_backfill = block_backfill(history, "gateway-0")
    history.replace_disk("gateway-0")
    assert history.clients.wait_for_service(timeout_s=10)
    assert history.read_history_start("gateway-0").round > 0
    for text in (None, "text", "other"):
        assert history.call_gateway("gateway-0", "old-0", text).error is UnavailableError
    assert history.call_gateway("gateway-0", "never").error is UnavailableError
    history.append_rounds(250)
    history.loop.run_for(3)
    assert history.read_history_start("signer-0").round == 0  # It blocks every drop.
    unblock_backfill()
    history.wait_until(lambda: history.read_history_start("gateway-0").round == 0, timeout_s=40)
    history.assert_guarantees()
    assert history.call_gateway("gateway-0", "old-0", "other").error is ConflictError
    assert history.call_gateway("gateway-0", "never").error is UnknownRequestError
    history.wait_until(lambda: history.read_history_start("signer-0").round > 0)


@pytest.mark.parametrize("name", ["signer-0", "gateway-0"])
def test_request_that_is_pending_at_the_checkpoint_gets_one_outcome(network, name):
    nodes = network.cluster.list_machines("node")
    for node in nodes:
        node.process.is_paused = True
    for request_id, deadline_ms in (("certified", 60_000), ("refused", 3_000)):
        operation = network.call_gateway(
            "gateway-1", request_id, "text", deadline_ms=deadline_ms, wait_ms=0
        )
        assert operation.get_status() == "pending"
    network.append_rounds(160)
    network.replace_disk(name)
    network.wait_until(lambda: network.read_history_start(name).round > 0)
    assert len(network.cluster.read_tables(name).open_accepts.list_keys()) == 2
    network.loop.run_for(3)
    for node in nodes:
        node.process.resume()
    network.assert_guarantees()
    for request_id in ("certified", "refused"):
        assert network.call_gateway("gateway-0", request_id).get_status() == request_id


@pytest.mark.parametrize("lie", LIES)
def test_one_honest_peer_suffices(history, lie):
    def filter_frame(source, destination, frame):
        if read_message_type(frame) != message_type:
            return [(frame, 0.0)]
        if source.name == "gateway-2":
            return [(frame, 0.05)]  # Every lie arrives first.
        lie_counts[0] += 1
        altered = alter_message(msgspec.msgpack.decode(frame[4:], type=Response))
        return [(encode_message(altered), 0.0)] if altered else []

    (message_type, alter_message), lie_counts = LIES[lie], [0]
    history.loop.frame_filters.append(filter_frame)
    history.replace_disk("signer-0")
    history.wait_until(lambda: history.read_history_start("signer-0").round > 0)
    assert lie_counts[0] >= 6
    repeat_bindings(history)
    history.assert_guarantees()


@pytest.mark.parametrize("name", ["signer-0", "gateway-0"])
def test_power_loss_at_each_write_of_a_catch_up_loses_nothing(history, name):
    """Each attempt starts from an empty disk, and continues from what the power loss leaves."""

    def begin_write():
        remaining_counts[0] -= 1
        if remaining_counts[0] == 0:
            machine.process.crash()
        return machine.process.is_alive

    def has_recovered():
        is_complete = name == "signer-0" or not history.read_history_start(name).round
        return is_complete and history.cluster.read_signed_round(name) > last_round

    machine = history.machines[name]
    for write_count in range(1, 15):
        remaining_counts, last_round = [write_count], history.cluster.read_signed_round("gateway-1")
        history.replace_disk(name)
        process = machine.process
        while process.is_alive:
            for disk in (machine.store, machine.backfill_store, machine.key_disk):
                disk.begin_operation = begin_write
            history.loop.run_for(0.002)
        history.restart_machine(name, loses_power=True)
        history.wait_until(has_recovered, timeout_s=20)
    repeat_bindings(history)
    history.assert_guarantees()


def test_two_archives_lose_their_disks_in_turn_after_the_signers_dropped_the_rounds(history):
    history.append_rounds(160)
    signer_names = [machine.name for machine in history.cluster.list_machines("signer")]
    history.wait_until(lambda: all(history.read_history_start(name).round for name in signer_names))
    for name in signer_names:
        assert not list(history.cluster.read_tables(name).payloads.scan())
    for name in ("gateway-0", "gateway-2"):
        history.replace_disk(name)
        history.wait_until(lambda name=name: history.read_history_start(name).round > 0)
    history.assert_guarantees()


def test_backfilling_archive_is_no_copy_of_the_dropped_rounds(history):
    def list_complete_archives():
        context = history.machines["gateway-1"].process.context
        return context.run(get_follower(history, "gateway-1").list_complete_archives)

    history.append_rounds(160)
    history.wait_until(lambda: list_complete_archives() == ["gateway-0", "gateway-1", "gateway-2"])
    block_backfill(history, "gateway-0")
    history.replace_disk("gateway-0")
    assert history.clients.wait_for_service(timeout_s=10)
    history.loop.run_for(3)
    assert list_complete_archives() == ["gateway-1", "gateway-2"]


def test_signers_keep_and_fetch_every_round_with_two_archives():
    with start_network(gateway_count=2) as network:
        network.append_rounds(330)
        network.replace_disk("signer-0")
        network.assert_guarantees()
        for machine in network.cluster.list_machines("signer"):
            assert network.read_history_start(machine.name).round == 0


def test_checkpoint_does_not_bypass_a_signers_admission(history):
    def record_shares(source, destination, frame):
        if source.name == "signer-0" and read_message_type(frame) == "Share":
            shares.append(frame)
        return [(frame, 0.0)]

    shares, paused = [], [history.machines[f"signer-{index}"].process for index in (1, 2)]
    for process in paused:
        process.is_paused = True
    history.replace_disk("signer-0")
    history.loop.frame_filters.append(record_shares)
    history.wait_until(lambda: history.read_history_start("signer-0").round > 0)
    history.loop.run_for(5)
    assert shares == []
    for process in paused:
        process.resume()
    history.wait_until(lambda: shares)
    history.assert_guarantees()


def test_archive_reads_no_message_of_its_gateway_once_its_store_is_closed(history, monkeypatch):
    """The error would close the connection, and the gateway would exit instead of restarting."""

    def close_store(store):
        if store is machine.store:
            connection = history.cluster.archives[machine.process]._local
            is_reading.append(connection.transport.protocol is connection)

    machine, is_reading = history.machines["gateway-0"], []
    history.replace_disk("gateway-0")
    monkeypatch.setattr(DiskStore, "close", close_store)
    history.wait_until(lambda: is_reading)
    assert is_reading == [False]


@pytest.mark.parametrize("round_count", [0, 170], ids=["among_the_signatures", "older"])
def test_archive_that_starts_from_a_checkpoint_proves_the_tenants(round_count):
    with start_network() as network:
        cluster = network.cluster
        network.append_rounds(100 - cluster.read_signed_round("gateway-1"))
        store_tenant(cluster, keys=[FIRST])
        network.append_rounds(225 + round_count - cluster.read_signed_round("gateway-1"))
        block_backfill(network, "gateway-0")
        block_fallback(network, "gateway-0")
        network.replace_disk("gateway-0")
        assert network.clients.wait_for_service(timeout_s=10)
        tables, start = cluster.read_tables("gateway-0"), network.read_history_start("gateway-0")
        number = tables.records.rows[TENANTS_RECORD_KEY].version
        assert (number in list_signed_rounds(start.round)) == (round_count == 0)
        assert tables.read_public_round(number) == cluster.read_tables(
            "gateway-1"
        ).read_public_round(number)
        assert (
            list_accepted_keys(cluster, "gateway-0")
            == list_accepted_keys(cluster, "gateway-1")
            != []
        )


def test_erasure_and_pruning_of_omitted_rounds_reach_every_replica(history):
    cluster, tables = history.cluster, history.cluster.read_tables("gateway-1")
    first, last = [batch.position for batch in read_key_batches(tables, range(10**4))][-2:]
    pruned = tables.rounds[1].header
    history.append_rounds(160)
    history.wait_until(lambda: history.read_history_start("signer-1").round > 0)
    unblock_backfill = block_backfill(history, "gateway-0")
    for name in ("gateway-0", "signer-0"):
        history.replace_disk(name)
    assert history.clients.wait_for_service(timeout_s=10)
    targets = tuple(ErasureTarget(position, b"\xff" * 32) for position in (first, last))
    policy = replace(
        cluster.keys.genesis.policy, sequence=1, pruned_round=1, pruned_position=pruned.log_position
    )
    for entry in (
        Erase(gateway="gateway-1", nonce=bytes(32), targets=targets),
        cluster.keys.sign_policy(policy),
    ):
        cluster.log.append_record(encode_record(entry))
    history.loop.run_for(3)
    assert cluster.read_header("gateway-0").policy_hash == policy.compute_hash()
    unblock_backfill()
    history.wait_until(lambda: history.read_history_start("gateway-0").round == 0, timeout_s=40)
    assert history.clients.wait_for_service(timeout_s=10)
    assert history.call_gateway("gateway-0", OLD_IDS[-1]).error is PrunedError
    assert history.loop.errors == []
    for machine in cluster.list_machines("gateway", "signer"):
        assert cluster.read_tables(machine.name).payloads.get(last) is None


def test_archive_restarts_at_the_round_of_its_checkpoint(history, monkeypatch):
    def install_and_crash(replica, *arguments):
        install_checkpoint(replica, *arguments)
        connection = history.cluster.archives[history.machines["gateway-0"].process]._local
        assert FeedConnection._read_effects(connection, replica.signed_header) == (b"", b"")
        history.machines["gateway-0"].process.crash()

    install_checkpoint = Replica.install_checkpoint
    monkeypatch.setattr(Replica, "install_checkpoint", install_and_crash)
    history.replace_disk("gateway-0")
    history.wait_until(lambda: not history.machines["gateway-0"].process.is_alive)
    assert (
        history.cluster.read_signed_round("gateway-0")
        == history.read_history_start("gateway-0").round
    )
    history.restart_machine("gateway-0")
    history.assert_guarantees()


def test_signer_counts_toward_trimming_once_every_remaining_archive_holds_its_omitted_rounds(
    history,
):
    cluster, policy = history.cluster, history.cluster.keys.genesis.policy
    history.machines["gateway-2"].process.crash()
    history.replace_disk("signer-0")
    history.loop.run_for(5)
    assert not history.read_history_start("signer-0").is_replicated
    policy = replace(policy, sequence=1, gateways=policy.gateways[:2])
    cluster.log.append_record(encode_record(cluster.keys.sign_policy(policy)))
    history.wait_until(lambda: history.read_history_start("signer-0").is_replicated)
    history.append_rounds(160)
    history.loop.run_for(3)
    assert history.read_history_start("signer-1").round == 0

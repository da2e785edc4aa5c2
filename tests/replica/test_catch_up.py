from unittest.mock import patch

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from tests.simulation import environment
from tests.simulation.checks import check_agreement, check_answers, check_termination
from tests.simulation.sockets import read_message_type
from tests.simulation.storage import LOG_NAME, DiskStore
from tests.support.entries import build_pruning_fields
from venire.ledger.ledger import Ledger
from venire.protocol import bls
from venire.protocol.entries import Sync, encode_record
from venire.replica import catch_up
from venire.replica.messages import Response, Share, Status, TakeSnapshot, Transfer

CORRUPT_NAMES = ("signer-0", "signer-1")
LIES = {
    "silence": lambda rounds: None,
    "gap": lambda rounds: rounds[1:],
    "payloads": lambda rounds: [
        replace(stored, entries=[replace(entry, payload=b"other") for entry in stored.entries])
        for stored in rounds
    ],
    "entries": lambda rounds: [replace(stored, entries=[]) for stored in rounds],
    "state": lambda rounds: [replace(stored, state_changes=encode({})) for stored in rounds],
    "signatures": lambda rounds: [
        replace(stored, signature=bls.sign_message(1, b"")) for stored in rounds
    ],
}


def restart_without_disk(cluster, name):
    machine = cluster.machines[name]
    machine.process.crash()
    machine.store = DiskStore()
    cluster.log.trimmed_position = cluster.read_header("gateway-1").log_position - 1
    cluster.start_machine(machine)


def append_rounds(cluster, round_count):
    for _ in range(round_count):
        cluster.log.append_record(encode_record(Sync(bytes(32))))
    cluster.loop.run_for(1)


def assert_recovered(cluster, clients):
    assert clients.wait_for_service(timeout_s=30)
    clients.read_outcomes(timeout_s=10)
    for check in (check_agreement, check_answers, check_termination):
        assert list(check(cluster, clients.history)) == []


@pytest.fixture
def install_rounds(monkeypatch):
    """Records the calls of `Ledger.install_rounds`, with fetches small enough to need several."""
    monkeypatch.setattr(catch_up, "_FIRST_FETCH_ROUND_COUNT", 20)
    monkeypatch.setattr(catch_up, "_MAX_FETCH_ROUND_COUNT", 20)
    with patch.object(
        Ledger, "install_rounds", autospec=True, side_effect=Ledger.install_rounds
    ) as mock:
        yield mock


@pytest.mark.parametrize("name", ["gateway-0", "signer-4"])
def test_catch_up_resumes_after_power_losses(cluster, clients, install_rounds, name):
    def cut_power_after_write(ledger, rounds):
        completed = install(ledger, rounds)
        machine.process.crash()
        return completed

    machine, install = cluster.machines[name], install_rounds.side_effect
    append_rounds(cluster, 100)
    install_rounds.side_effect = cut_power_after_write
    restart_without_disk(cluster, name)
    for lost_write_count in (0, 1, 0, 1, 0):
        assert cluster.loop.run_until(lambda: not machine.process.is_alive, timeout_s=5)
        machine.store = machine.store.copy(lost_write_count=lost_write_count)
        cluster.start_machine(machine)
    assert cluster.read_signed_round(name) == 60
    install_rounds.side_effect = install
    assert_recovered(cluster, clients)
    assert cluster.read_signed_round(name) > 100


@pytest.mark.parametrize("name", ["gateway-0", "signer-4"])
def test_staged_catch_up_resumes_after_losing_every_unsynced_write(
    cluster, clients, monkeypatch, name
):
    def cut_power(ledger, round_range):
        if ledger.header.round >= 40:
            machine.process.crash()
        return install(ledger, round_range)

    monkeypatch.setattr(catch_up, "_FIRST_FETCH_ROUND_COUNT", 20)
    monkeypatch.setattr(catch_up, "_MIN_STAGED_SIZE_BYTES", 0)
    machine, install = cluster.machines[name], Ledger.install_range
    append_rounds(cluster, 100)
    with patch.object(Ledger, "install_range", cut_power):
        restart_without_disk(cluster, name)
        assert cluster.loop.run_until(lambda: not machine.process.is_alive, timeout_s=5)
    machine.store = machine.store.copy(lost_write_count=len(machine.store.undo_batches))
    cluster.start_machine(machine)
    assert cluster.loop.run_until(lambda: cluster.read_signed_round(name) > 100, timeout_s=5)
    assert_recovered(cluster, clients)


def test_slow_peers_delay_catch_up_only_once(cluster, install_rounds):
    def delay_transfer(source, destination, frame):
        is_slow = source.name != "signer-4" and read_message_type(frame) == "Transfer"
        return [(frame, 4.0 * is_slow)]

    append_rounds(cluster, 200)
    target_round = cluster.read_signed_round("signer-4")
    cluster.loop.frame_filters.append(delay_transfer)
    restart_without_disk(cluster, "gateway-0")
    assert cluster.loop.run_until(
        lambda: cluster.read_signed_round("gateway-0") > target_round, timeout_s=3.9
    )


def test_paused_gateway_installs_rounds_and_answers_its_clients(cluster, clients, install_rounds):
    machine = cluster.machines["gateway-0"]
    clients.start_operation(machine, "paused", "text", wait_ms=0)
    # Without a worker's reply, the request stays pending until the gateway is paused.
    cluster.loop.block_links(
        links := [(name, machine.name) for name in cluster.machines if "node" in name]
    )
    operation = clients.start_operation(machine, "paused", "text")
    ledger = cluster.archives[cluster.machines["gateway-1"].process].follower.ledger
    assert cluster.loop.run_until(lambda: ledger.requests.pending, timeout_s=5)
    machine.process.is_paused = True
    cluster.loop.unblock_links(links)
    cluster.loop.run_for(4)
    append_rounds(cluster, 100)
    assert not ledger.requests.pending and not operation.has_outcome()
    cluster.log.trimmed_position = ledger.position - 1
    machine.process.resume()
    assert_recovered(cluster, clients)
    assert install_rounds.called and operation.get_status() == "certified"
    assert not cluster.gateways[machine.process].driver.requests


@pytest.mark.parametrize("lie_name", LIES)
@pytest.mark.parametrize("name", ["gateway-0", "signer-4"])
def test_empty_replica_stores_nothing_false_from_lying_peers(cluster, clients, name, lie_name):
    def alter_transfer(source, destination, transfer):
        rounds = LIES[lie_name](transfer.rounds) if source.name in faulty_names else transfer.rounds
        return [] if rounds is None else [replace(transfer, rounds=rounds)]

    faulty_names, target_round = list(cluster.machines), cluster.read_signed_round(name)
    cluster.loop.intercept_messages(Transfer, alter_transfer)
    restart_without_disk(cluster, name)
    cluster.loop.run_for(1.5)
    assert cluster.read_signed_round(name) == 0
    faulty_names = CORRUPT_NAMES
    assert cluster.loop.run_until(
        lambda: cluster.read_signed_round(name) > target_round, timeout_s=30
    )
    assert_recovered(cluster, clients)


@pytest.mark.parametrize("name", ["gateway-0", "signer-4"])
def test_payloads_that_peers_withhold_are_fetched_from_another(cluster, clients, name):
    def omit_payloads(source, destination, transfer):
        if source.name == "signer-2" and cluster.read_signed_round(name) >= target_round:
            return [transfer]
        rounds = [
            replace(stored, entries=[replace(entry, payload=b"") for entry in stored.entries])
            for stored in transfer.rounds
        ]
        return [replace(transfer, rounds=rounds)]

    cluster.loop.run_for(1)
    target_round = cluster.read_signed_round(name)
    expected = dict(cluster.read_tables(name).payloads.scan())
    cluster.loop.intercept_messages(Transfer, omit_payloads)
    restart_without_disk(cluster, name)
    cluster.loop.run_for(5)
    assert dict(cluster.read_tables(name).payloads.scan()) == expected != {}
    assert_recovered(cluster, clients)


def test_peers_that_overstate_their_round_do_not_prevent_catch_up(cluster, clients):
    cluster.loop.intercept_messages(
        Status,
        lambda source, _, status: [
            replace(status, signed_round=2**50) if source.name in CORRUPT_NAMES else status
        ],
    )
    cluster.loop.intercept_messages(
        Transfer, lambda source, _, transfer: [transfer] * (source.name not in CORRUPT_NAMES)
    )
    restart_without_disk(cluster, "gateway-0")
    assert clients.wait_for_service(timeout_s=30)


@pytest.mark.parametrize(
    "alter_share",
    [
        lambda share: [],
        lambda share: [replace(share, signature=bls.sign_message(1, b""))],
        lambda share: [replace(share, signature=b"\xff" * 48)],
        lambda share: [
            replace(
                share,
                proposal=replace(
                    share.proposal, invalid_positions=(share.proposal.header.log_position,)
                ),
            )
        ],
    ],
    ids=["withheld", "wrong", "malformed", "false_verdict"],
)
def test_two_corrupt_signers_neither_stop_nor_change_the_beacon(cluster, clients, alter_share):
    cluster.loop.intercept_messages(
        Share,
        lambda source, _, share: alter_share(share) if source.name in CORRUPT_NAMES else [share],
    )
    assert clients.wait_for_service(timeout_s=1)
    header = cluster.read_header()
    expected = bls.sign_message(cluster.keys.beacon_secret, header.compute_hash())
    assert cluster.read_tables("gateway-0").signatures[header.round] == expected
    assert list(check_agreement(cluster, clients.history)) == []


def test_empty_gateway_catches_up_after_pruning_and_keeps_bindings(cluster, clients):
    cluster.loop.run_for(0.5)
    request_id, policy = clients.history[-1].request_id, cluster.keys.genesis.policy
    change = replace(policy, sequence=1, **build_pruning_fields(cluster.read_header()))
    cluster.log.append_record(encode_record(cluster.keys.sign_policy(change)))
    cluster.loop.run_for(5)
    for machine in cluster.list_machines("gateway", "signer"):
        assert list(cluster.read_tables(machine.name).payloads.scan()) == []
    restart_without_disk(cluster, "gateway-0")
    assert clients.wait_for_service(timeout_s=10)
    operations = [
        clients.start_operation(cluster.machines["gateway-0"], request_id, text, wait_ms=0)
        for text in (None, "other text")
    ]
    clients.wait_for_results(operations)
    assert [item.get_status() for item in operations] == ["PrunedError"] * 2


def test_gateway_with_an_old_disk_serves_no_pruned_request_while_it_is_isolated(cluster, clients):
    def read_status():
        operation = clients.start_operation(machine, request_id, wait_ms=0)
        clients.wait_for_results([operation])
        return operation.get_status()

    cluster.loop.run_for(0.5)
    machine, request_id = cluster.machines["gateway-0"], clients.history[-1].request_id
    machine.process.crash()
    change = replace(
        cluster.keys.genesis.policy, sequence=1, **build_pruning_fields(cluster.read_header())
    )
    cluster.log.append_record(encode_record(cluster.keys.sign_policy(change)))
    links = [(name, machine.name) for name in (*cluster.machines, LOG_NAME) if name != machine.name]
    cluster.loop.block_links(links)
    cluster.start_machine(machine)
    cluster.loop.run_for(2)
    assert read_status() == "UnavailableError"
    cluster.loop.unblock_links(links)
    assert clients.wait_for_service(timeout_s=30)
    assert read_status() == "PrunedError"


def test_another_replica_cannot_request_a_snapshot(cluster):
    address = cluster.keys.genesis.policy.gateways[0].peer_address
    connection = cluster.connect(cluster.create_process("signer-9", "signer"), address, Response)
    connection.send_message(TakeSnapshot())
    cluster.loop.run_for(0.1)
    assert (connection.is_open, connection.messages) == (False, [])


def test_staged_rows_of_a_repeated_job_are_discarded(cluster, monkeypatch):
    def repeat_job(
        pool, function, *arguments, discard_result=None, submit=environment._Pool.submit
    ):
        if function is catch_up.verify_later_rounds:
            result = function(*arguments)
            if isinstance(result, catch_up.StagedRange):
                surplus_rows.append(result.staged_rows)
            if discard_result:
                discard_result(result)
        return submit(pool, function, *arguments)

    surplus_rows, discarded_rows = [], []
    monkeypatch.setattr(catch_up, "_MIN_STAGED_SIZE_BYTES", 0)
    monkeypatch.setattr(environment._Pool, "submit", repeat_job)
    monkeypatch.setattr(DiskStore, "discard_rows", lambda _, rows: discarded_rows.append(rows))
    append_rounds(cluster, 100)
    restart_without_disk(cluster, "signer-4")
    assert cluster.loop.run_until(lambda: surplus_rows, timeout_s=10)
    assert set(map(id, surplus_rows)) <= set(map(id, discarded_rows))

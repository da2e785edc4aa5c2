"""A gateway answers the submissions that it has executed from its own batch, in the simulator."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.gateway.test_admission import block_tasks, count_statuses, start_bulk_call, start_call
from tests.gateway.test_light import alter_rounds, call_gateway
from tests.gateway.test_tenant_directory import start_network
from tests.simulation.clients import TENANT
from venire.archive.reads.answers import AnswerReader
from venire.feed.calls import Answer, BatchProof, CertifiedOutput, OutcomeProof
from venire.feed.messages import FeedRound
from venire.feed.proofs import RepeatedProofs
from venire.protocol.certificate import Reply
from venire.protocol.entries import Settle

BOTH_GATEWAYS = pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])


@pytest.fixture
def network():
    """gateway-2 is a light gateway, whose source is gateway-0."""
    with start_network() as network:
        yield network


@pytest.fixture
def stored_reads(monkeypatch):
    def record_read(reader, read, state):
        reads.append(read)
        return build_answer(reader, read, state)

    reads, build_answer = [], AnswerReader.build_answer
    monkeypatch.setattr(AnswerReader, "build_answer", record_read)
    return reads


def erase_request(cluster, request_id):
    process = cluster.machines["gateway-1"].process
    erasure = process.start_task(cluster.frontends[process].erase_request(TENANT, request_id))
    assert cluster.loop.run_until(erasure.done, timeout_s=20)
    erasure.result()


@BOTH_GATEWAYS
@pytest.mark.parametrize("start", [start_call, start_bulk_call])
def test_own_answers_equal_the_stored_ones(network, stored_reads, gateway, start):
    cluster, clients = network
    call = start(cluster, range(21), gateway=gateway)
    assert count_statuses(cluster, call) == {"certified": 21}
    assert stored_reads == []
    for reply in msgspec.json.decode(msgspec.json.encode(call.result()), type=list[Reply]):
        assert call_gateway(clients, cluster.machines["gateway-1"], reply.request_id).reply == reply
    assert cluster.gateways[cluster.machines[gateway].process]._own_answers._submissions == {}


@BOTH_GATEWAYS
def test_request_that_is_erased_before_its_settlement_gets_410(network, gateway):
    cluster, _ = network
    unblock_tasks = block_tasks(cluster)
    call = start_bulk_call(cluster, range(5), gateway=gateway)
    cluster.loop.run_for(0.1)
    erase_request(cluster, "3")
    unblock_tasks()
    assert count_statuses(cluster, call) == {"certified": 4, 410: 1}


def test_retry_after_an_erasure_gets_no_answer_from_a_delayed_round(network):
    def hold_settlement(source, destination, message):
        if held_rounds or not any(isinstance(item.entry, Settle) for item in message.entries):
            return [message]
        held_rounds.append(message)
        return []

    (cluster, _), held_rounds = network, []
    process = cluster.machines["gateway-2"].process
    cluster.loop.intercept_messages(FeedRound, hold_settlement)
    first_call = start_bulk_call(cluster, ["id"], gateway="gateway-2")
    assert cluster.loop.run_until(lambda: held_rounds, timeout_s=1)
    erase_request(cluster, "id")
    retry = start_bulk_call(cluster, ["id"], gateway="gateway-2")
    cluster.loop.run_for(0.001)
    process.call_soon(cluster.gateways[process]._sources.selected.handle_message, held_rounds[0])
    assert count_statuses(cluster, retry) == {410: 1}
    assert count_statuses(cluster, first_call).total() == 1


@pytest.mark.parametrize("leaves", [(), (bytes(32),)], ids=["release_0.4.0", "forged"])
def test_source_answers_unless_it_sends_the_outcome_leaves(
    network, stored_reads, monkeypatch, leaves
):
    cluster, _ = network
    alter_rounds(monkeypatch, lambda message: replace(message, outcome_leaves=leaves))
    call = start_call(cluster, range(3), gateway="gateway-2")
    assert count_statuses(cluster, call) == {"certified": 3}
    assert len(stored_reads) == 3


@BOTH_GATEWAYS
def test_submission_gets_the_outcome_of_a_takeover(network, gateway):
    cluster, _ = network
    nodes = [machine.name for machine in cluster.list_machines("node")]
    cluster.loop.block_links([(gateway, name) for name in nodes])
    call = start_bulk_call(cluster, range(3), gateway=gateway, deadline_ms=20_000)
    start_s = cluster.loop.now_s
    assert count_statuses(cluster, call) == {"certified": 3}
    assert cluster.loop.now_s - start_s < 10


def test_shared_parts_of_answers_cross_a_connection_once():
    def build_answer(header_json, batch):
        output = CertifiedOutput(b"data", batch, 0, (), ())
        return Answer(0, None, OutcomeProof(3, b"salt", header_json, b"signature", 0, (), output))

    first, second = BatchProof(b"1", b"2", b"3"), BatchProof(b"4", b"5", b"6")
    answers = [build_answer(b"header", batch) for batch in (first, first, second, second, first)]
    answers.insert(1, Answer(0, None, None))
    sender, receiver = RepeatedProofs(), RepeatedProofs()
    sent = list(map(sender.omit_parts, answers))
    assert [item == answer for item, answer in zip(sent, answers, strict=True)] == [
        1,
        1,
        0,
        1,
        0,
        1,
    ]
    assert list(map(receiver.restore_parts, sent)) == answers
    sender.reset()
    assert sender.omit_parts(answers[0]) == answers[0]


def test_bulk_call_has_one_run_of_outcomes_per_batch_and_entry(cluster, clients):
    cluster.loop.run_for(1)
    first_round = cluster.read_signed_round("gateway-0")
    call = start_bulk_call(cluster, [str(index) for index in range(100)], gateway="gateway-0")
    assert cluster.loop.run_until(call.done, timeout_s=10)
    outcomes = cluster.archives[cluster.machines["gateway-0"].process].follower.ledger.outcomes
    numbers = range(first_round, cluster.read_signed_round("gateway-0") + 1)
    runs = [run for number in numbers for run in outcomes.list_round_runs(number)]
    assert sum(run.request_count for run in runs) >= 100
    assert len(runs) == len({(run.accept_position, run.settle_position) for run in runs})

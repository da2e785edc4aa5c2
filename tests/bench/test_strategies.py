"""What each dishonest node sends for a task."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from tests.support.keys import NetworkKeys
from venire.cluster.dishonest import STRATEGY_NAMES, create_dishonest_node
from venire.cluster.dishonest.forgeries import read_forgeries
from venire.deploy.operator import OperatorDirectory
from venire.gateway.executor.failure_detector import VOTES_PER_PENALTY
from venire.gateway.executor.latency import compute_timeout_ms
from venire.node.config import Identity, NodeConfig, save_identity
from venire.node.engines import load_shipped_engine
from venire.node.execution import run_task
from venire.protocol import bls
from venire.protocol.errors import InvalidPointError
from venire.protocol.evidence import Draw, build_execution
from venire.protocol.messages import MAX_ACKNOWLEDGEMENT_COUNT, Acknowledgement, Decline, Echo, Task


class RecordingSession:
    gateway_name = "gateway-0"
    round_trip_ms = 0.0

    def __init__(self):
        self.messages = []
        self.send_message = self.messages.append

    def record_send_time(self, sent_ms):
        pass

    def compute_remaining_ms(self, task):
        return task.ttl_ms - 5


@pytest.fixture
def create_node(tmp_path):
    keys = NetworkKeys(load_shipped_engine()[1].model.manifest, planned_size=10)
    operator = OperatorDirectory(tmp_path / "operator")
    operator.create_keys()
    (tmp_path / "switch").touch()

    def create(strategy):
        node_keys = keys.create_node()
        identity = Identity(
            version=1,
            network_id=keys.network_id,
            ca_pem=operator.read_keys().authority.certificate_pem,
            secret_key=node_keys.secret_key.to_bytes(32),
            join=node_keys.join,
            gateways={},
        )
        config = NodeConfig(identity_path=tmp_path / "identity.json", data_directory=tmp_path)
        save_identity(config.identity_path, identity)
        return create_dishonest_node(config, strategy, switch_path=tmp_path / "switch")

    return create


@pytest.fixture(params=[1, 6], ids="span_{}".format)
def task(request):
    return Task(
        task_id=2,
        segment_count=request.param,
        sent_ms=0.0,
        ttl_ms=3000,
        model_id=load_shipped_engine()[0],
        segment_index=0,
        draw=Draw(bytes(32), bytes(48)),
        keyed_salts=(bytes(64),),
        inputs=(b"The Supplier shall maintain insurance.",),
    )


async def collect_replies(node, task):
    """Return what the node sends, without its measured times."""
    session = RecordingSession()
    node.handle_task(session, task)
    while node._backlog.has_jobs():
        await asyncio.sleep(0)
    return list(map(clear_times, session.messages))


def clear_times(reply):
    return replace(reply, duration_ms=0.0, backlog_ms=0.0)


def compute_honest_reply(node, task):
    return node.sign_result(task, run_task(load_shipped_engine()[1], task))


def is_valid_vote(node, task, vote):
    roots = [run_task(load_shipped_engine()[1], task).roots[0], *vote.inner_roots, vote.output_root]
    execution = build_execution(task.model_id, roots, range(task.segment_count))
    message = execution.compute_message(node.identity.network_id, task.draw)
    return vote.signature == bls.uncompress_signature(bls.sign_message(node.secret_key, message))


@pytest.mark.parametrize("strategy", STRATEGY_NAMES)
async def test_node_is_honest_without_the_switch(create_node, task, tmp_path, strategy):
    node = create_node(strategy)
    (tmp_path / "switch").unlink()
    assert await collect_replies(node, task) == [compute_honest_reply(node, task)]


async def test_withholding_node_sends_nothing(create_node, task):
    assert await collect_replies(create_node("withhold"), task) == []


async def test_workers_forge_one_common_output(create_node, task, tmp_path):
    task = replace(task, draw=None)
    nodes = [create_node(strategy) for strategy in ("forge", "forge-worker", "equivocate")]
    (forged_outputs,) = {(await collect_replies(node, task))[0].outputs for node in nodes}
    result = run_task(load_shipped_engine()[1], task)
    assert forged_outputs != result.outputs[-1][0]
    assert len(forged_outputs) == len(result.outputs[-1][0])
    assert read_forgeries(tmp_path) == {(task.segment_count - 1, result.roots[-2])}


@pytest.mark.parametrize(
    ("strategy", "expected_replies"), [("answer-probes-only", [Echo()]), ("withhold", [])]
)
async def test_silent_strategies_differ_in_their_replies_to_pings(
    create_node, task, strategy, expected_replies
):
    node, session = create_node(strategy), RecordingSession()
    assert (
        await collect_replies(node, task) + await collect_replies(node, replace(task, draw=None))
        == []
    )
    node.handle_message(session, Echo())
    assert session.messages == expected_replies


async def test_intermittent_nodes_are_silent_at_the_same_times(create_node, task):
    tasks = [replace(task, sent_ms=sent_ms) for sent_ms in (500, 1_500, 9_500, 10_500)]
    for node in (create_node("intermittent"), create_node("intermittent")):
        assert [len(await collect_replies(node, task)) for task in tasks] == [0, 1, 1, 0]


@pytest.mark.parametrize(
    ("strategy", "task_id", "expected_correctness"),
    [
        ("forge", 0, [False]),
        ("forge-worker", 0, [True]),
        ("equivocate", 0, [False, True]),
        ("equivocate", 1, [True, False]),
    ],
)
async def test_votes_are_validly_signed(create_node, task, strategy, task_id, expected_correctness):
    node, task = create_node(strategy), replace(task, task_id=task_id)
    votes = await collect_replies(node, task)
    assert [vote == compute_honest_reply(node, task) for vote in votes] == expected_correctness
    assert all(is_valid_vote(node, task, vote) for vote in votes)


async def test_bad_signatures_are_mostly_well_formed(create_node, task):
    node, malformed_count = create_node("bad-signature"), 0
    for task_id in range(8):
        (vote,) = await collect_replies(node, replace(task, task_id=task_id))
        assert vote.output_root == compute_honest_reply(node, task).output_root
        assert not is_valid_vote(node, task, vote)
        try:
            bls.aggregate_signatures([vote.signature])
        except InvalidPointError:
            malformed_count += 1
    assert malformed_count == 1


async def test_delaying_node_is_late_only_while_it_stays_reliable(create_node, task, monkeypatch):
    node, timers = create_node("delay"), []
    with monkeypatch.context() as patch:
        patch.setattr(asyncio.get_running_loop(), "call_later", lambda *timer: timers.append(timer))
        assert [(await collect_replies(node, task)) for _ in range(VOTES_PER_PENALTY + 2)] == [
            []
        ] * len(timers)
    reply_times_ms = [5 + 1000 * delay_s for delay_s, _, _ in timers]
    timeout_ms = compute_timeout_ms(5)
    assert min(reply_times_ms[0], reply_times_ms[-1]) > 2 * timeout_ms
    assert all(timeout_ms - 3 < time_ms < timeout_ms for time_ms in reply_times_ms[1:-1])
    assert {clear_times(reply) for _, _, reply in timers} == {compute_honest_reply(node, task)}


async def test_mixed_nodes_follow_different_strategies(create_node, task):
    nodes = (create_node("mixed-replies") for _ in range(30))
    assert {len(await collect_replies(node, task)) for node in nodes} == {0, 1, 2}


async def test_acknowledging_node_states_times_up_to_the_deadline_and_never_replies(
    create_node, task
):
    node, finish_times_ms = create_node("acknowledge-only"), []
    assert await collect_replies(node, task) == []
    for task_id in range(8):
        (message,) = await collect_replies(node, replace(task, task_id=task_id, deadline_ms=1_005))
        finish_times_ms.append(message.finish_ms)
    assert min(finish_times_ms) < 20
    assert max(finish_times_ms) == pytest.approx(1_000)


async def test_postponing_node_keeps_its_word_until_the_deadline(create_node, task, monkeypatch):
    node, timers, session = create_node("postpone"), [], RecordingSession()
    with monkeypatch.context() as patch:
        patch.setattr(asyncio.get_running_loop(), "call_later", lambda *timer: timers.append(timer))
        node.handle_task(session, replace(task, deadline_ms=10_005))
        while node._backlog.has_jobs():
            await asyncio.sleep(0)
    promise_time_ms = 1.0
    for delay_s, send_message, *arguments in timers:
        assert 1000 * delay_s < promise_time_ms
        send_message(*arguments)
        promise_time_ms = 1000 * delay_s + getattr(session.messages[-1], "promise_ms", 0)
    *acknowledgements, reply = session.messages
    assert list(map(type, acknowledgements)) == [Acknowledgement] * MAX_ACKNOWLEDGEMENT_COUNT
    assert clear_times(reply) == compute_honest_reply(node, task)
    assert promise_time_ms > 9_990


async def test_node_with_a_feigned_queue_keeps_its_promise(create_node, task, monkeypatch):
    node, timers, session = create_node("feign-queue"), [], RecordingSession()
    with monkeypatch.context() as patch:
        patch.setattr(asyncio.get_running_loop(), "call_later", lambda *timer: timers.append(timer))
        node.handle_task(session, replace(task, deadline_ms=9_000, acknowledgement_threshold_ms=50))
        while node._backlog.has_jobs():
            await asyncio.sleep(0)
    (acknowledgement,), ((delay_s, _, reply),) = session.messages, timers
    assert 50 <= acknowledgement.promise_ms <= 400
    assert 1000 * delay_s == pytest.approx(acknowledgement.promise_ms - 8)
    assert (acknowledgement.backlog_ms, reply.backlog_ms) == (0, 0)
    assert clear_times(reply) == compute_honest_reply(node, task)


async def test_fastest_node_understates_its_times_and_replies_correctly(create_node, task):
    node, session = create_node("claim-fastest"), RecordingSession()
    node.handle_task(session, replace(task, deadline_ms=60_000))
    while node._backlog.has_jobs():
        await asyncio.sleep(0)
    assert session.messages[0].duration_ms < 0.1
    assert clear_times(session.messages[-1]) == compute_honest_reply(node, task)


@pytest.mark.parametrize(
    ("strategy", "time_s", "is_declined"),
    [("decline", 1_005, True), ("decline-waves", 1_001, True), ("decline-waves", 1_005, False)],
)
async def test_waves_follow_the_wall_clock(
    create_node, task, monkeypatch, strategy, time_s, is_declined
):
    node = create_node(strategy)
    monkeypatch.setattr(time, "time", lambda: time_s)
    expected = Decline(task.task_id) if is_declined else compute_honest_reply(node, task)
    assert await collect_replies(node, task) == [expected]

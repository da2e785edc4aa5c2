from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.fakes import FAKE_MANIFEST
from venire.node.backlog import MAX_JOB_COUNT, MAX_QUEUED_SIZE_BYTES, STEP_MS, Backlog
from venire.protocol.manifest import MIXER_SEGMENT_MACS
from venire.protocol.messages import MAX_ACKNOWLEDGEMENT_COUNT, Acknowledgement, Decline, Task
from venire.protocol.task_cost import TASK_OVERHEAD_MS

MODEL_ID, OTHER_MODEL_ID = bytes(32), bytes([1]) * 32


class VirtualNode:
    """Runs a backlog in virtual time. Its first estimate is 1 ms per execution."""

    def __init__(self):
        self.now_ms, self.execution_ms, self.execution_count = 0.0, 1.0, 0
        self.backlog = Backlog(lambda: self.now_ms, self._record_message)
        for model_id in (MODEL_ID, OTHER_MODEL_ID):
            self.backlog.add_model(model_id, FAKE_MANIFEST, MIXER_SEGMENT_MACS)
        self.peers = [SimpleNamespace(gateway_name=f"gateway-{index}") for index in range(10)]
        self.messages, self.promise_times_ms, self.finish_times_ms = [], {}, {}
        self.latest_promise_times_ms = {}
        self._task_count, self._step_end_ms = 0, None

    def add_task(self, request_count, gateway_index=0, age_ms=0.0, **fields):
        task = Task(
            task_id=self._task_count,
            sent_ms=0.0,
            ttl_ms=100_000,
            model_id=MODEL_ID,
            segment_index=1,
            input_segment_index=1,
            draw=None,
            keyed_salts=(bytes(64),) * request_count,
            inputs=(b"",) * request_count,
            deadline_ms=1_000,
            acknowledgement_threshold_ms=10,
        )
        self._task_count += 1
        self.backlog.add_task(self.peers[gateway_index], replace(task, **fields), age_ms)
        return task.task_id

    def run_for(self, duration_ms):
        end_ms = self.now_ms + duration_ms
        while True:
            if step := self.backlog.start_step():
                self.execution_count += step.execution_count
                self._step_end_ms = self.now_ms + step.execution_count * self.execution_ms
            if self._step_end_ms is None or self._step_end_ms > end_ms:
                break
            self.now_ms, self._step_end_ms = self._step_end_ms, None
            if job := self.backlog.finish_step():
                self.finish_times_ms[job.task.task_id] = self.now_ms
        self.now_ms = end_ms

    def list_messages(self, message_type):
        return [message for message in self.messages if type(message) is message_type]

    def _record_message(self, peer, message):
        self.messages.append(
            msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))
        )
        if isinstance(message, Acknowledgement):
            time_ms = self.latest_promise_times_ms[message.task_id] = (
                self.now_ms + message.promise_ms
            )
            self.promise_times_ms.setdefault(message.task_id, time_ms)


@pytest.fixture
def node():
    return VirtualNode()


def test_cheap_task_on_an_idle_node_costs_no_message(node):
    node.add_task(9)
    node.run_for(100)
    assert (node.messages, node.finish_times_ms) == ([], {0: 9})


def test_task_without_a_deadline_is_never_acknowledged(node):
    node.add_task(200, deadline_ms=0)
    node.add_task(200, deadline_ms=0)
    node.execution_ms = 10
    node.run_for(5_000)
    assert (node.messages, node.finish_times_ms) == ([], {0: 2_000, 1: 4_000})


def test_acknowledgement_states_the_finish_time_the_speed_and_the_backlog(node):
    node.add_task(100)
    node.add_task(50)
    first_ms, second_ms = 100 + TASK_OVERHEAD_MS, 50 + TASK_OVERHEAD_MS
    total_ms = first_ms + second_ms
    assert [msgspec.structs.astuple(message) for message in node.messages] == [
        pytest.approx((0, first_ms, 2 * first_ms, first_ms, first_ms)),
        pytest.approx((1, total_ms, 2 * total_ms, second_ms, total_ms)),
    ]


@pytest.mark.parametrize(("age_ms", "is_declined"), [(0, False), (20, True)])
def test_task_that_would_miss_its_deadline_is_declined_without_work(node, age_ms, is_declined):
    node.add_task(100)
    node.add_task(50, age_ms=age_ms, deadline_ms=160)
    node.run_for(1_000)
    assert [item.task_id for item in node.list_messages(Decline)] == [1] * is_declined
    assert node.execution_count == (100 if is_declined else 150)


def test_task_that_does_not_start_within_its_ttl_is_declined(node):
    node.add_task(100, deadline_ms=0, ttl_ms=50)
    node.add_task(1, deadline_ms=0, ttl_ms=50)
    node.run_for(1_000)
    assert ([item.task_id for item in node.messages], node.finish_times_ms) == ([1], {0: 100})


def test_cancellation_drops_a_queued_task_and_stops_a_running_one(node):
    for gateway_index in (0, 0, 1):
        node.add_task(100, gateway_index)
    node.run_for(1)
    for task_id in range(3):  # The last one belongs to another gateway.
        node.backlog.cancel_task(node.peers[0], task_id)
    node.run_for(1_000)
    assert list(node.finish_times_ms) == [2]
    assert node.execution_count <= 100 + STEP_MS
    assert node.list_messages(Decline) == []


@pytest.mark.parametrize(
    ("long_fields", "request_count", "gateway_index"),
    [({"is_background": True}, 200, 0), ({"model_id": OTHER_MODEL_ID}, 20, 0), ({}, 60, 1)],
)
def test_task_overtakes_a_long_one_of_another_flow(node, long_fields, request_count, gateway_index):
    node.add_task(200, **long_fields)
    node.run_for(12)
    node.add_task(request_count, gateway_index)
    node.run_for(1_000)
    assert node.finish_times_ms[1] <= 12 + STEP_MS + request_count
    assert node.finish_times_ms[0] == 200 + request_count < node.promise_times_ms[0]


@pytest.mark.parametrize("flooding_count", [1, 3])
@pytest.mark.parametrize("seed", range(3))
def test_flooding_gateways_break_no_promise_and_leave_a_share(node, flooding_count, seed):
    random, task_ids = Random(seed), {}
    for index in range(1_000):
        node.add_task(
            random.choice((1, 20, 256)),
            1 + index % flooding_count,
            model_id=random.choice((MODEL_ID, OTHER_MODEL_ID)),
            is_background=random.random() < 0.5,
            deadline_ms=random.choice((50, 1_000, 10**9)),
        )
        if index % 40 == 20:
            task_ids[node.add_task(20, deadline_ms=300)] = node.now_ms
        node.run_for(5)
    assert node.execution_count >= 0.99 * node.now_ms
    node.run_for(10**6)
    assert all(node.finish_times_ms[key] < time_ms + 300 for key, time_ms in task_ids.items())
    assert all(
        node.finish_times_ms[task_id] <= time_ms
        for task_id, time_ms in node.promise_times_ms.items()
        if task_id in node.finish_times_ms
    )
    assert not node.promise_times_ms.keys() & {item.task_id for item in node.list_messages(Decline)}


def test_one_gateway_can_use_the_whole_node(node):
    for _ in range(9):
        node.add_task(110)
    node.run_for(990)
    assert len(node.finish_times_ms) == 9


def test_slower_machine_postpones_a_bounded_number_of_times_and_learns(node):
    node.execution_ms = 50
    node.add_task(200)
    node.add_task(200)
    node.run_for(10_000)
    task_ids = [item.task_id for item in node.list_messages(Acknowledgement)]
    assert task_ids.count(0) == MAX_ACKNOWLEDGEMENT_COUNT
    assert [item.task_id for item in node.list_messages(Decline)] == [1]
    assert node.backlog.estimate_speed(MODEL_ID) == pytest.approx(MIXER_SEGMENT_MACS / 50, rel=0.05)
    assert node.backlog.estimate_speed(OTHER_MODEL_ID) == pytest.approx(MIXER_SEGMENT_MACS)


@pytest.mark.parametrize("request_count", [1, 20])
def test_step_that_waits_for_the_disk_postpones_every_task_in_time(node, request_count):
    node.execution_ms = 300 / min(request_count, STEP_MS)
    task_ids = node.add_task(request_count), node.add_task(1)
    node.run_for(0)
    node.execution_ms = 1
    while len(node.finish_times_ms) < 2:
        node.backlog.check_step()
        node.run_for(STEP_MS)
        for task_id in set(task_ids) - node.finish_times_ms.keys():
            assert node.now_ms <= node.latest_promise_times_ms.get(task_id, 10)
    assert node.now_ms >= 300


def test_pause_during_a_step_changes_the_estimate_little_and_not_for_long(node):
    node.execution_ms = 10_000
    node.add_task(4)
    node.run_for(40_000)
    assert node.backlog.estimate_speed(MODEL_ID) > MIXER_SEGMENT_MACS / 2
    node.run_for(300_000)
    assert node.backlog.estimate_speed(MODEL_ID) == pytest.approx(MIXER_SEGMENT_MACS, rel=0.01)


@pytest.mark.parametrize(
    ("size_bytes", "expected_count"), [(1, MAX_JOB_COUNT), (MAX_QUEUED_SIZE_BYTES // 4, 4)]
)
def test_queue_is_bounded_for_each_gateway(node, size_bytes, expected_count):
    for gateway_index in [0] * (expected_count + 1) + [1]:
        node.add_task(1, gateway_index, inputs=(bytes(size_bytes),), deadline_ms=0)
    assert [item.task_id for item in node.messages] == [expected_count]


@pytest.mark.parametrize("value", [float("nan"), float("inf"), -1.0])
def test_stated_time_must_be_a_duration(value):
    data = msgspec.msgpack.encode(Acknowledgement(1, value, 1.0, 1.0, 1.0))
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(data, type=Acknowledgement)

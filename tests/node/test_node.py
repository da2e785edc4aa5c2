from collections import defaultdict

import pytest
from msgspec.structs import replace

from tests.simulation.sockets import read_message_type
from venire.model.architecture import ACTIVATION_SIZE_BYTES
from venire.node.node import MembershipEndedError
from venire.node.signals import LEAVE_SIGNAL, STATUS_SIGNAL
from venire.node.status import read_status
from venire.protocol.entries import encode_record
from venire.protocol.messages import Claim, Decline, Ready, Task, Vote


@pytest.mark.parametrize("is_expired", [False, True])
def test_resumed_node_declines_tasks_past_their_ttl(cluster, clients, is_expired):
    loop, process = cluster.loop, cluster.machines["node-0"].process
    loop.intercept_messages(Task, lambda source, _, task: [replace(task, ttl_ms=3_000)])
    votes, declines = (loop.record_messages(item, "node-0") for item in (Vote, Decline))
    claims = loop.record_messages(Claim, "node-0")
    process.is_paused = True
    assert clients.wait_for_service(timeout_s=1)
    loop.run_for(3.1 * is_expired)
    process.resume()
    loop.run_for(0.1)
    assert (bool(declines), bool(votes + claims)) == (is_expired, not is_expired)


def test_cpu_limit_bounds_the_share_of_time_spent_on_tasks(cluster, clients):
    def charge_cpu_time(source, destination, reply):
        cluster.cpu_time_s += 0.1 * (source.name == machine.name)
        return [reply]

    loop, machine = cluster.loop, cluster.add_node(cpu_limit=0.1)
    assert loop.run_until(lambda: cluster.read_header().roster_size == 11, timeout_s=10)
    for message_type in (Claim, Vote):
        loop.intercept_messages(message_type, charge_cpu_time)
    declines, end_s = loop.record_messages(Decline, machine.name), loop.now_s + 40
    announcements = loop.record_messages(Ready, machine.name)
    while loop.now_s < end_s:
        assert clients.wait_for_service(timeout_s=1)
        loop.run_for(0.4)
    assert declines == []
    assert {len(ready.model_ids) for ready in announcements} == {0, 1}
    assert 3 <= cluster.cpu_time_s <= 5


def test_bandwidth_limit_bounds_the_traffic_that_the_status_reports(cluster, clients):
    loop, machine = cluster.loop, cluster.add_node(bandwidth_limit_mbit_s=0.008)
    assert loop.run_until(lambda: cluster.read_header().roster_size == 11, timeout_s=10)
    declines, end_s = loop.record_messages(Decline, machine.name), loop.now_s + 30
    while loop.now_s < end_s:
        assert clients.wait_for_service(timeout_s=1)
        loop.run_for(0.4)
    sizes_bytes = []
    for name in (machine.name, "node-0"):
        process = cluster.machines[name].process
        process.call_soon(process.signal_handlers[STATUS_SIGNAL])
        loop.run_for(0)
        report = read_status(cluster.directory / name)
        sizes_bytes.append(report.received_bytes + report.sent_bytes)
    assert declines == []
    assert 20_000 < sizes_bytes[0] < 40_000 < sizes_bytes[1]


def test_node_signs_nothing_for_an_invalid_task_and_keeps_serving(cluster, clients):
    loop = cluster.loop
    votes, claims = (loop.record_messages(item, "node-0") for item in (Vote, Claim))
    loop.intercept_messages(
        Task,
        lambda _, node, task: [replace(task, inputs=()) if node.name == "node-0" else task],
    )
    assert clients.wait_for_service(timeout_s=1)
    assert votes + claims == []
    loop.frame_filters.pop()
    loop.run_for(5)
    assert clients.wait_for_service(timeout_s=1)
    assert votes


def test_node_killed_at_each_step_of_joining_can_retry(cluster):
    machines = [cluster.add_node() for _ in range(7)]
    for operation_count, machine in enumerate(machines):
        machine.process.remaining_operation_count = operation_count
    cluster.loop.run_for(1)
    for machine in machines:
        machine.process.crash()
        cluster.start_machine(machine)
    assert cluster.loop.run_until(lambda: cluster.read_header().roster_size == 17, timeout_s=10)


def test_leaving_node_exits_cleanly_once_it_is_out_of_the_roster(cluster):
    process = cluster.machines["node-0"].process
    process.call_soon(process.signal_handlers[LEAVE_SIGNAL])
    assert cluster.loop.run_until(lambda: not process.is_alive, timeout_s=10)
    cluster.loop.run_for(0.1)
    assert (process.exit_error, cluster.read_header().roster_size) == (None, 9)
    assert read_status(cluster.directory / "node-0").status == "left"


def test_revoked_node_exits_with_the_reason(cluster):
    machine = cluster.machines["node-0"]
    cluster.log.append_record(encode_record(cluster.keys.sign_revocation(machine.node_keys)))
    assert cluster.loop.run_until(lambda: not machine.process.is_alive, timeout_s=10)
    assert isinstance(machine.process.exit_error, MembershipEndedError)
    assert "revoked" in str(machine.process.exit_error)


def test_tasks_and_claims_are_compressed(cluster, clients):
    def record_frame(source, destination, frame):
        sizes[read_message_type(frame)].append(len(frame))
        return [(frame, 0.0)]

    sizes = defaultdict(list)
    cluster.loop.frame_filters.append(record_frame)
    assert clients.wait_for_service(timeout_s=1)
    assert max(max(sizes["Task"]), max(sizes["Claim"])) < ACTIVATION_SIZE_BYTES

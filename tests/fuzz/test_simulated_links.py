"""Mutates the traffic of a simulated cluster, so that mutants reach handlers in valid states."""

from collections import Counter
from random import Random

import msgspec
import pytest

from tests.fuzz.mutation import SEEDS, mutate_bytes, mutate_message, mutate_record
from tests.gateway.test_tenant_directory import start_network
from tests.simulation.checks import check_agreement, check_answers, check_sanctions
from tests.simulation.sockets import read_message_type
from venire.protocol.entries import Certify
from venire.protocol.messages import CancelTask
from venire.transport.framing import encode_frame

pytestmark = pytest.mark.parametrize("seed", SEEDS)


def mutate_traffic(cluster, seed, is_hostile_link):
    """Return the list of mutants sent so far."""
    random, frames, mutants = Random(seed), [], []

    def filter_frame(source, destination, frame):
        if not is_hostile_link(source, destination):
            return [(frame, 0.0)]
        frames.append(frame)
        if random.random() < 0.7:
            return [(frame, 0.0)]
        mutant = encode_frame(mutate_message(frame[4:], random))
        mutants.append(
            random.choice([mutant] * 6 + [random.choice(frames), mutate_bytes(frame, random)])
        )
        return [(item, 0.0) for item in random.sample([mutants[-1], frame], random.randint(1, 2))]

    cluster.loop.frame_filters.append(filter_frame)
    return mutants


def assert_continuous_service(cluster, clients, prepare_step=lambda: None):
    for _ in range(15):
        prepare_step()
        cluster.loop.run_for(0.3)
        assert clients.wait_for_service(timeout_s=10)
    for check in (check_agreement, check_answers):
        assert list(check(cluster, clients.history)) == []


def test_messages_of_hostile_nodes_disturb_no_gateway(cluster, clients, seed):
    def restart_nodes():
        for machine in machines.values():
            machine.strategy = "fuzz"
            machine.process.crash()
            cluster.start_machine(machine)

    machines = {name: cluster.machines[name] for name in ("node-0", "node-1")}
    mutants = mutate_traffic(cluster, seed, lambda source, _: source.name in machines)
    assert_continuous_service(cluster, clients, restart_nodes)
    assert list(check_sanctions(cluster, clients.history)) == []
    assert len(mutants) > 20


def test_messages_of_two_hostile_signers_disturb_no_replica(cluster, clients, seed):
    names = ("signer-0", "signer-1")
    mutants = mutate_traffic(cluster, seed, lambda source, _: source.name in names)
    assert_continuous_service(cluster, clients)
    assert len(mutants) > 20


@pytest.mark.parametrize("is_source_hostile", [False, True])
def test_mutated_feed_messages_stop_no_gateway(seed, is_source_hostile):
    """Between the light gateway-2 and gateway-0. Each mutant ends at most their connection."""
    link = ("gateway-0", "gateway-2") if is_source_hostile else ("gateway-2", "gateway-0")
    with start_network() as (cluster, clients):
        mutants = mutate_traffic(
            cluster, seed, lambda *ends: tuple(end.name for end in ends) == link
        )
        for step in range(60):
            clients.start_operation(cluster.machines["gateway-2"], str(step), "text")
            cluster.loop.run_for(0.2)
        cluster.loop.frame_filters.clear()
        assert clients.wait_for_service(timeout_s=15)
        assert all(machine.process.is_alive for machine in cluster.machines.values())
        assert list(check_agreement(cluster, clients.history)) == []
    assert len(mutants) > 20


def test_mutated_announcements_change_no_verdict(cluster, clients, seed):
    def mutate_announcement(source, destination, frame):
        if read_message_type(frame) != "Announcement":
            return [(frame, 0.0)]
        mutants.append(encode_frame(mutate_message(frame[4:], random)))
        return [(mutants[-1], 0.0), (frame, 0.0)]

    random, mutants = Random(seed), []
    cluster.loop.frame_filters.append(mutate_announcement)
    assert_continuous_service(cluster, clients)
    rows = [row for _, row in cluster.read_tables("gateway-0").entries.scan()]
    assert {row.is_valid for row in rows if isinstance(row.entry, Certify)} == {True}
    assert len(mutants) > 20


def test_messages_of_a_defective_gateway_stop_no_node(cluster, clients, seed):
    links = [("gateway-0", "node-0"), ("gateway-1", "node-1"), ("gateway-2", "node-2")]
    mutants = mutate_traffic(cluster, seed, lambda source, node: (source.name, node.name) in links)
    assert_continuous_service(cluster, clients)
    assert all(machine.process.is_alive for machine in cluster.list_machines("node"))
    assert mutants


def test_mutated_acknowledgements_and_cancellations_stop_no_process(cluster, clients, seed):
    def send_mutants(source, destination, frame):
        """Follow each acknowledgement and each task with mutants that name its task."""
        if read_message_type(frame) == "Task" and destination is node.process:
            task_id = msgspec.msgpack.decode(frame[4:])[1]
            message = msgspec.msgpack.encode(CancelTask(task_id))
        elif read_message_type(frame) == "Acknowledgement" and source is node.process:
            message = frame[4:]
        else:
            return [(frame, 0.0)]
        counts[source.role] += 1
        mutant = random.choice([message, mutate_message(message, random)])
        return [(frame, 0.0), (encode_frame(mutant), random.expovariate(50))]

    random, counts, node = Random(seed), Counter(), cluster.add_node(segment_ms=60)
    cluster.loop.frame_filters.append(send_mutants)
    assert_continuous_service(cluster, clients)
    assert all(machine.process.is_alive for machine in cluster.machines.values())
    assert counts["gateway"] and counts["node"]


def test_hostile_log_records_disturb_no_replica(cluster, clients, seed):
    def append_mutants():
        for record in random.choices(records, k=40):
            cluster.log.append_record(mutate_record(record.data, random))

    random, records = Random(seed), list(cluster.log.records)
    assert_continuous_service(cluster, clients, append_mutants)

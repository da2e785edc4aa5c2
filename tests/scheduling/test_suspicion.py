"""Gateways tell each other which nodes have just gone silent."""

from venire.gateway.scheduling.effects import AppendEntry, BatchReport
from venire.gateway.scheduling.scheduler import Scheduler
from venire.protocol.entries import Commit, Settle
from venire.replica.messages import MAX_SILENT_KEY_COUNT, MAX_UNSOLICITED_SIZE_BYTES, Status
from venire.transport.messaging import encode_message


def list_keys(nodes):
    return [node.public_key for node in nodes]


def test_peer_avoids_the_timeout_that_another_gateway_met(create_network):
    first, informed, uninformed = networks = [create_network(100) for _ in range(3)]
    for network in networks:
        network.set_behavior(network.nodes[:10], network.withhold_reply)
        network.run_for(500)
    shared_keys = set()
    for _ in range(20):
        first.submit("text")
        first.run_for(100)
        shared_keys.update(first.scheduler.list_newly_silent_keys(now_ms=first.now_ms))
    assert shared_keys == set(list_keys(first.nodes[:10]))
    assert first.scheduler.list_newly_silent_keys(now_ms=first.now_ms + 500) == ()

    informed.scheduler.suspect_nodes(shared_keys, now_ms=informed.now_ms)
    for network, expected_status in ((informed, "certified"), (uninformed, "pending")):
        request_id = network.submit("text")
        network.run_for(1)
        assert network.get_reply(request_id).status == expected_status


def test_false_suspicion_of_every_node_causes_no_delay_or_sanction(create_network):
    network = create_network(100)
    network.run_for(500)
    network.scheduler.suspect_nodes([bytes(96), *list_keys(network.nodes)], now_ms=network.now_ms)
    network.run_for(15_000)
    for _ in range(3):
        request_id = network.submit("text")
        network.run_for(1)
        assert network.get_reply(request_id).status == "certified"
    assert {type(effect.entry) for effect in network.list_effects(AppendEntry)} == {Commit, Settle}
    baseline = create_network(100)
    baseline.infer("text")
    [expected_report] = baseline.list_effects(BatchReport)
    assert network.list_effects(BatchReport)[-1].signer_counts == expected_report.signer_counts


def test_reply_ends_a_suspicion(create_network):
    network = create_network(100)
    network.run_for(500)
    network.scheduler.suspect_nodes(list_keys(network.nodes[:10]), now_ms=network.now_ms)
    for _ in range(10):
        network.infer("text")
    reports = network.list_effects(BatchReport)
    assert max(reports[0].asked_counts) > max(reports[-1].asked_counts)
    assert len(set(reports[-1].asked_counts)) == 1


def test_silence_reaches_the_other_gateways(cluster, clients, monkeypatch):
    receivers = set()

    def record_keys(scheduler, public_keys, *, now_ms):
        receivers.update((scheduler, public_key) for public_key in public_keys)

    monkeypatch.setattr(Scheduler, "suspect_nodes", record_keys)
    cluster.list_machines("node")[0].process.is_paused = True
    for index in range(10):
        clients.start_operation(cluster.machines["gateway-0"], str(index), "text")
        cluster.loop.run_for(0.2)
    schedulers, public_keys = map(set, zip(*receivers, strict=True))
    assert (len(schedulers), len(public_keys)) == (2, 1)


def test_largest_status_fits_its_frame():
    status = Status(
        signed_round=2**53,
        durable_position=2**53,
        is_serving=True,
        node_count=2**53,
        silent_keys=(bytes(96),) * MAX_SILENT_KEY_COUNT,
    )
    assert len(encode_message(status)) <= MAX_UNSOLICITED_SIZE_BYTES

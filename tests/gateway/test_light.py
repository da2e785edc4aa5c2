"""A light gateway beside two ledger gateways, of which gateway-0 is its preferred source."""

import pytest
from msgspec.structs import replace

from tests.simulation.cluster import SimulatedCluster
from venire.gateway.light.store import RemoteStore
from venire.gateway.store.feed import _FeedConnection
from venire.gateway.store.feed_messages import FeedRound
from venire.protocol.entries import Accept
from venire.protocol.messages import Task


@pytest.fixture
def cluster():
    with SimulatedCluster(gateway_count=2, light_gateway_count=1) as cluster:
        for _ in range(10):
            cluster.add_node()
        yield cluster
        assert cluster.loop.errors == []


def call_gateway(clients, machine, *arguments, **options):
    operation = clients.start_operation(machine, *arguments, **options)
    assert clients.wait_for_calls(timeout_s=20)
    return operation


def alter_rounds(monkeypatch, alter_round):
    """Pass each round that gateway-0 sends through `alter_round`, which may return None."""
    send_message = _FeedConnection.send_message

    def send_altered(connection, message):
        if isinstance(message, FeedRound) and connection.transport.process.name == "gateway-0":
            message = alter_round(message)
        return message is None or send_message(connection, message)

    monkeypatch.setattr(_FeedConnection, "send_message", send_altered)


def test_light_gateway_reads_foreign_requests_without_receiving_them(cluster, clients, monkeypatch):
    (source, _, light), entries = cluster.list_machines("gateway"), []
    alter_rounds(monkeypatch, lambda message: entries.extend(message.entries) or message)
    reply = call_gateway(clients, source, "id", "text").reply
    assert call_gateway(clients, light, "id", wait_ms=0).reply == reply
    assert (entries, light.store.items) == ([], {})
    assert call_gateway(clients, light, "id", "text").reply == reply
    assert call_gateway(clients, light, "id", "other").get_status() == "ConflictError"
    assert call_gateway(clients, light, "none", wait_ms=0).get_status() == "UnknownRequestError"


def test_unreachable_ledgers_make_a_read_unavailable(cluster, clients):
    *sources, light = cluster.list_machines("gateway")
    assert call_gateway(clients, light, "id", "text").get_status() == "certified"
    cluster.loop.block_links([(source.name, light.name) for source in sources])
    for request_id in ("id", "none"):
        assert (
            call_gateway(clients, light, request_id, wait_ms=0).get_status() == "UnavailableError"
        )


def test_request_in_progress_needs_no_second_commit_when_the_source_fails(cluster, clients):
    source, _, light = cluster.list_machines("gateway")
    commit_count = cluster.read_tables("gateway-1").counters[0].commit_count
    source.process.is_paused = True
    assert call_gateway(clients, light, "id", "text").get_status() == "certified"
    assert cluster.read_tables("gateway-1").counters[0].commit_count == commit_count + 1


def advance_time(message):
    header = replace(message.signed_header.header, time_ms=2**50)
    return replace(message, signed_header=replace(message.signed_header, header=header))


@pytest.mark.parametrize(
    "alter_round",
    [lambda message: None, lambda message: replace(message, entries=[]), advance_time],
    ids=["no_rounds", "no_entries", "false_time"],
)
def test_hostile_source_is_replaced(cluster, clients, monkeypatch, alter_round):
    light = cluster.machines["gateway-2"]
    alter_rounds(monkeypatch, alter_round)
    for index in range(15):
        clients.start_operation(light, str(index), "text")
        cluster.loop.run_for(1)
    operation = call_gateway(clients, light, "id", "text", deadline_ms=1_000)
    assert operation.get_status() == "certified"


def test_ledger_gateways_take_over_from_a_crashed_light_gateway(cluster, clients):
    source, _, light = cluster.list_machines("gateway")
    cluster.loop.intercept_messages(
        Task, lambda sender, _, task: [task] * (sender.name != light.name)
    )
    assert call_gateway(clients, light, "id", "text", wait_ms=0).get_status() == "pending"
    light.process.crash()
    assert call_gateway(clients, source, "id", wait_ms=2_000).get_status() == "certified"


def test_request_bound_by_an_unconfirmed_append_is_taken_over(cluster, clients, monkeypatch):
    async def lose_confirmation(store, entry, payload=b""):
        return await append_entry(store, entry, payload) and not isinstance(entry, Accept)

    append_entry, light = RemoteStore.append_entry, cluster.machines["gateway-2"]
    monkeypatch.setattr(RemoteStore, "append_entry", lose_confirmation)
    cluster.loop.intercept_messages(
        Task, lambda sender, _, task: [task] * (sender.name != light.name)
    )
    clients.start_operation(light, "id", "text", deadline_ms=2_500, wait_ms=0)
    operation = call_gateway(clients, light, "id", "text", deadline_ms=2_500)
    assert operation.get_status() == "certified"


def test_late_round_from_a_new_source_does_not_shorten_deadlines(cluster, clients, monkeypatch):
    def send_late(connection, message):
        cluster.loop.call_later(isinstance(message, FeedRound), send_message, connection, message)
        return True

    (source, _, light), send_message = (
        cluster.list_machines("gateway"),
        _FeedConnection.send_message,
    )
    monkeypatch.setattr(_FeedConnection, "send_message", send_late)
    store, times_ms = cluster.gateways[light.process]._store, []
    source.process.crash()
    for _ in range(100):
        light.process.call_soon(lambda: times_ms.append(store.estimate_log_time_ms()))
        cluster.loop.run_for(0.03)
    assert len(times_ms) == 100
    assert times_ms == sorted(times_ms)


def test_repeated_round_is_applied_once(cluster, clients, monkeypatch):
    def send_twice(connection, message):
        return all(
            send_message(connection, message) for _ in range(1 + isinstance(message, FeedRound))
        )

    send_message, light = _FeedConnection.send_message, cluster.machines["gateway-2"]
    positions, handle_round = [], cluster.gateways[light.process].driver.handle_round
    monkeypatch.setattr(_FeedConnection, "send_message", send_twice)
    monkeypatch.setattr(
        cluster.gateways[light.process].driver,
        "handle_round",
        lambda summary: (
            positions.extend(item.position for item in summary.entries) or handle_round(summary)
        ),
    )
    assert call_gateway(clients, light, "id", "text").get_status() == "certified"
    assert 0 < len(positions) == len(set(positions))

"""A light gateway beside two ledger gateways, of which gateway-0 is its preferred source."""

import pytest
from msgspec.structs import replace

from tests.simulation.clients import TENANT
from tests.simulation.cluster import SimulatedCluster
from tests.support.network import TENANT_ID
from venire.archive.feed_connection import PeerFeedConnection
from venire.archive.follower import Follower
from venire.archive.round_index import RoundIndex
from venire.archive.takeover import Takeover
from venire.feed.messages import FeedRound
from venire.feed.records import SharedRecords
from venire.gateway.admission.rate_limits import derive_rate_key
from venire.gateway.source.rounds import RemoteStore
from venire.ledger.schema import Outcome, SharedRecord
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import Accept, Commit, Settle, encode_record
from venire.protocol.messages import Task
from venire.protocol.requests import compute_request_key
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import encrypt_tenants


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
    send_message = PeerFeedConnection.send_message

    def send_altered(connection, message):
        if isinstance(message, FeedRound) and connection.transport.process.name == "gateway-0":
            message = alter_round(message)
        return message is None or send_message(connection, message)

    monkeypatch.setattr(PeerFeedConnection, "send_message", send_altered)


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
        PeerFeedConnection.send_message,
    )
    monkeypatch.setattr(PeerFeedConnection, "send_message", send_late)
    store, times_ms = cluster.gateways[light.process].store, []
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

    send_message, light = PeerFeedConnection.send_message, cluster.machines["gateway-2"]
    positions, handle_round = [], cluster.gateways[light.process].driver.handle_round
    monkeypatch.setattr(PeerFeedConnection, "send_message", send_twice)
    monkeypatch.setattr(
        cluster.gateways[light.process].driver,
        "handle_round",
        lambda summary: (
            positions.extend(item.position for item in summary.entries) or handle_round(summary)
        ),
    )
    assert call_gateway(clients, light, "id", "text").get_status() == "certified"
    assert 0 < len(positions) == len(set(positions))


@pytest.mark.parametrize("retry_text", ["text", "corrected"])
@pytest.mark.parametrize("wait_ms", [0, None], ids=["async", "waiting"])
def test_settlement_of_a_cancelled_request_does_not_finish_its_retry(
    cluster, clients, monkeypatch, retry_text, wait_ms
):
    async def retry_before_settlement(store, entry, payload=b""):
        if isinstance(entry, Commit) and not retries:
            cancelled_call.cancel()
        elif isinstance(entry, Settle) and not retries:
            retries.append(clients.start_operation(light, "id", retry_text, wait_ms=wait_ms))
        return await append_entry(store, entry, payload)

    append_entry, light, retries = RemoteStore.append_entry, cluster.machines["gateway-2"], []
    cluster.loop.run_for(1)
    monkeypatch.setattr(RemoteStore, "append_entry", retry_before_settlement)
    # The two other requests keep the batch running.
    clients.start_operation(light, "first", "text")
    clients.start_operation(light, "id", "text")
    cancelled_call = clients._calls[-1]
    clients.start_operation(light, "last", "text")
    cluster.loop.run_for(2)
    assert len(retries) == 1
    assert not cluster.gateways[light.process].driver.requests
    source = cluster.archives[cluster.machines["gateway-0"].process]
    state = source.follower.ledger.requests.get_state(compute_request_key(TENANT_ID, "id"))
    assert isinstance(state, Outcome)
    assert state.settle_position is not None


def test_settlement_finishes_a_request_whose_binding_the_source_has_not_seen(
    cluster, clients, monkeypatch
):
    light = cluster.machines["gateway-2"]
    nodes = cluster.list_machines("node")
    for node in nodes:
        node.process.is_paused = True
    assert call_gateway(clients, light, "id", "text", wait_ms=0).get_status() == "pending"
    monkeypatch.setattr(RoundIndex, "_group_finished_keys", lambda *_: {})
    for node in nodes:
        node.process.resume()
    assert call_gateway(clients, light, "id", wait_ms=2_000).get_status() == "certified"
    assert not cluster.gateways[light.process].driver.requests


def test_requests_lost_in_a_restart_are_taken_over_while_new_ones_are_certified(cluster, clients):
    *sources, light = cluster.list_machines("gateway")
    filter_count = len(cluster.loop.frame_filters)
    cluster.loop.intercept_messages(Task, lambda *_: [])
    submission = call_gateway(clients, light, "id", "text", wait_ms=0, deadline_ms=40_000)
    assert submission.get_status() == "pending"
    for machine in (*sources, light):
        machine.process.crash()
    del cluster.loop.frame_filters[filter_count:]
    # The ledger gateways adopt nothing before the light gateway reports that it is serving.
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(Takeover, "adopt_requests", lambda *arguments, **options: [])
        for machine in (*sources, light):
            cluster.start_machine(machine)
        assert clients.wait_for_service(timeout_s=15)
    for index in range(12):
        assert call_gateway(clients, light, f"new-{index}", "text").get_status() == "certified"
        cluster.loop.run_for(1)
    assert call_gateway(clients, light, "id", wait_ms=0).get_status() == "certified"


def test_record_version_beyond_the_integer_range_is_rejected(cluster, clients, monkeypatch):
    store_tenant_entry = sign_tenants(
        encrypt_tenants(
            [replace(TENANT, requests_per_minute=600)], Keyring(cluster.keys.gateway_secret, bytes)
        ),
        None,
        network_id=cluster.keys.network_id,
        operator_secret=cluster.keys.operator_secret,
    )
    key = derive_rate_key(
        SharedRecords(None, Keyring(cluster.keys.gateway_secret, bytes)), "gateway-2"
    )
    records = {key: SharedRecord(2**64 - 1, b"", "gateway-0")}
    alter_rounds(monkeypatch, lambda message: replace(message, records=message.records | records))
    cluster.log.append_record(encode_record(store_tenant_entry))
    cluster.loop.run_for(2)
    light = cluster.machines["gateway-2"]
    call_gateway(clients, light, "id", "text")
    assert light.process.is_alive
    assert clients.wait_for_service(timeout_s=15)


@pytest.mark.parametrize(
    ("lagging_names", "expected_name"),
    [({"gateway-0"}, "gateway-1"), ({"gateway-0", "gateway-1"}, "gateway-0")],
)
def test_lagging_source_is_left_only_for_a_timely_one(
    cluster, clients, monkeypatch, lagging_names, expected_name
):
    light = cluster.machines["gateway-2"]
    assert call_gateway(clients, light, "first", "text").get_status() == "certified"
    with monkeypatch.context() as patch:
        patch.setattr(Follower, "is_lagging", lambda follower: follower.name in lagging_names)
        cluster.loop.run_for(1)
    assert call_gateway(clients, light, "second", "text").get_status() == "certified"
    cluster.loop.run_for(1)
    assert cluster.gateways[light.process]._sources.selected.name == expected_name

"""A backlog causes no work per request at archives that are already late, in the simulator."""

import asyncio
from collections import Counter

import pytest

from tests.gateway.test_admission import (
    block_tasks,
    count_bound_requests,
    count_statuses,
    start_bulk_call,
)
from tests.gateway.test_light import alter_rounds
from tests.gateway.test_tenant_directory import start_network
from tests.simulation.clients import TENANT
from venire.archive import key_lookups
from venire.archive.follower import Follower
from venire.archive.reads.answers import AnswerReader
from venire.archive.reads.barriers import LedgerReads
from venire.feed.messages import BoundKeys, LookUpKeys
from venire.gateway.admission import unappended
from venire.gateway.executor.scheduler import Scheduler
from venire.gateway.source.rounds import RemoteStore
from venire.protocol.entries import Settle
from venire.protocol.messages import Task
from venire.protocol.requests import compute_request_key

LIGHT_NAME = "gateway-2"


@pytest.fixture
def cluster():
    """The light gateway's source is gateway-0."""
    with start_network() as (cluster, _):
        yield cluster


@pytest.fixture
def call_counts(monkeypatch):
    """An archive calls `_send_result` for each read, and `read_input` for each adoption."""

    def count_calls(owner, name):
        def call_method(*arguments, **options):
            counts[name] += 1
            return method(*arguments, **options)

        method = getattr(owner, name)
        monkeypatch.setattr(owner, name, call_method)

    counts = Counter()
    count_calls(LedgerReads, "_send_result")
    count_calls(AnswerReader, "read_input")
    return counts


def delay_rounds(cluster, monkeypatch, lag_s):
    """Each archive falls behind gradually, and then applies every round `lag_s` late."""

    async def apply_late(follower, signed, entries):
        delay_s = lag_s - (follower.estimate_log_time_ms() - signed.header.time_ms) / 1000
        await asyncio.sleep(min(delay_s, 0.6))
        await apply_round(follower, signed, entries)

    apply_round = Follower._apply_signed_round
    monkeypatch.setattr(Follower, "_apply_signed_round", apply_late)
    cluster.loop.run_for(3 * lag_s)


def delay_settlements(monkeypatch):
    """Return a list that collects the size of each batch."""

    async def delay_settlement(store, entry, payload=b""):
        if isinstance(entry, Settle):
            batch_sizes.append(len(entry.request_keys))
            await asyncio.sleep(1.5)
        return await append_entry(store, entry, payload)

    append_entry, batch_sizes = RemoteStore.append_entry, []
    monkeypatch.setattr(RemoteStore, "append_entry", delay_settlement)
    return batch_sizes


def test_change_of_source_forwards_no_waiting_item(cluster, call_counts, monkeypatch):
    delay_settlements(monkeypatch)
    call = start_bulk_call(cluster, range(20), gateway=LIGHT_NAME)
    cluster.loop.run_for(0.1)
    cluster.machines["gateway-0"].process.crash()
    assert count_statuses(cluster, call) == {"certified": 20}
    assert call_counts == {}


def test_outcome_in_an_omitted_round_is_found(cluster, monkeypatch):
    cluster.loop.block_links([(LIGHT_NAME, item.name) for item in cluster.list_machines("node")])
    call, start_s = start_bulk_call(cluster, range(3), gateway=LIGHT_NAME), cluster.loop.now_s
    alter_rounds(monkeypatch, lambda message: None if message.finished_keys else message)
    assert count_statuses(cluster, call) == {"certified": 3}
    assert cluster.loop.now_s - start_s < 10


def test_late_archives_take_over_only_from_a_dead_gateway(cluster, call_counts, monkeypatch):
    delay_rounds(cluster, monkeypatch, 1.5)
    cluster.loop.intercept_messages(
        Task, lambda source, _, task: [task] * (source.name != LIGHT_NAME)
    )
    start_bulk_call(cluster, range(50), gateway=LIGHT_NAME, deadline_ms=25_000)
    cluster.loop.run_for(10)
    requests = cluster.archives[cluster.machines["gateway-0"].process].follower.ledger.requests
    assert (len(requests.pending), call_counts) == (50, {})
    cluster.machines[LIGHT_NAME].process.crash()
    call = start_bulk_call(cluster, range(50), gateway="gateway-0")
    assert count_statuses(cluster, call) == {"certified": 50}
    assert call_counts["read_input"] == 50


def test_backlog_of_a_gateway_that_stops_serving_stays_unbound(cluster, monkeypatch):
    monkeypatch.setattr(Scheduler, "has_long_backlog", lambda *_: True)
    block_tasks(cluster)
    call = start_bulk_call(cluster, range(50), gateway=LIGHT_NAME)
    cluster.loop.run_for(0.1)
    cluster.loop.block_links([(name, LIGHT_NAME) for name in ("gateway-0", "gateway-1")])
    assert count_statuses(cluster, call) == {503: 50}
    assert count_bound_requests(cluster, range(50)) == 0


def test_source_gets_no_lookup_behind_one_that_has_timed_out(cluster):
    lookups, replies = [], []
    cluster.loop.intercept_messages(LookUpKeys, lambda _, __, item: lookups.append(item) or [item])
    cluster.loop.intercept_messages(BoundKeys, lambda _, __, item: replies.append(item) or [])
    for index in range(3):
        call = start_bulk_call(cluster, [index], gateway=LIGHT_NAME)
        assert count_statuses(cluster, call) == {"certified": 1}
    assert len(lookups) == 1
    process = cluster.machines[LIGHT_NAME].process
    process.call_soon(cluster.gateways[process]._sources.selected.handle_message, replies[0])
    assert count_statuses(cluster, start_bulk_call(cluster, [3], gateway=LIGHT_NAME)).total() == 1
    assert len(lookups) == 2


def test_refused_item_leaves_the_rest_of_its_batch_to_the_gateway(
    cluster, call_counts, monkeypatch
):
    batch_sizes = delay_settlements(monkeypatch)
    late_call = start_bulk_call(cluster, ["late"], gateway=LIGHT_NAME, deadline_ms=500)
    call = start_bulk_call(cluster, range(5), gateway=LIGHT_NAME)
    assert count_statuses(cluster, late_call) == {"refused": 1}
    assert count_statuses(cluster, call) == {"certified": 5}
    assert (batch_sizes, call_counts["_send_result"]) == ([6], 1)


def test_loaded_gateway_binds_nothing_on_arrival_behind_a_slow_batch(cluster, monkeypatch):
    monkeypatch.setattr(unappended, "MAX_CERTIFIED_BATCH_SIZE", 5)
    block_tasks(cluster)
    for request_ids in (range(5), range(5, 10)):
        start_bulk_call(cluster, request_ids, gateway=LIGHT_NAME, deadline_ms=16_000)
        cluster.loop.run_for(1.2)
    assert count_bound_requests(cluster, range(10)) == 5


@pytest.mark.parametrize("max_queue_length", [1, 256])
def test_large_and_small_lookups_are_answered_in_order(cluster, monkeypatch, max_queue_length):
    monkeypatch.setattr(key_lookups, "_MAX_QUEUE_LENGTH", max_queue_length)
    assert count_statuses(cluster, start_bulk_call(cluster, ["id"])) == {"certified": 1}
    key, replies = compute_request_key(TENANT.tenant_id, "id"), []
    process = cluster.machines["gateway-0"].process
    connection = cluster.archives[process]._feed.connections[LIGHT_NAME]
    cluster.loop.intercept_messages(BoundKeys, lambda _, __, item: replies.append(item) or [])
    for index, key_count in enumerate([100, 1, 100]):
        keys = (*(number.to_bytes(32) for number in range(key_count)), key)
        process.call_soon(connection.handle_message, LookUpKeys(index, keys))
    cluster.loop.run_for(0.1)
    assert replies == [BoundKeys(index, (key,)) for index in range(3)]

"""A gateway and its own archive do not hear each other for a while, as when one is paused."""

import asyncio
from contextlib import contextmanager

import pytest

from tests.gateway.erasures import delete_requests, hold_submission
from tests.gateway.test_light import call_gateway
from tests.gateway.test_takeover import assert_all_certified, submit_without_tasks
from tests.gateway.test_tenant_directory import start_network
from tests.simulation.storage import DiskStore
from venire.feed.errors import PrunedError, UnknownRequestError
from venire.feed.messages import FeedRound
from venire.replica.messages import FetchRounds, Poll


@contextmanager
def hold_messages(cluster, machine):
    """Yield the frames that wait for the gateway."""
    archive_end = cluster.archives[machine.process]._local.transport
    protocols = {end: end.protocol for end in (archive_end, archive_end.peer)}
    for end in protocols:
        end.protocol = None
    yield archive_end.peer._undelivered
    for end, protocol in protocols.items():
        end.protocol = protocol
        machine.process.call_soon(end.deliver)


@pytest.mark.parametrize("duration_s", [1, 10])
@pytest.mark.parametrize(("rules_version", "status"), [(3, "UnavailableError"), (4, "certified")])
def test_gateway_catches_up_with_its_archive(rules_version, status, duration_s):
    with start_network(rules_version) as (cluster, clients):
        first, second, _ = cluster.list_machines("gateway")
        with hold_messages(cluster, first):
            cluster.loop.run_for(duration_s)
            assert call_gateway(clients, first, "early", "text").get_status() == status
            reply = call_gateway(clients, second, "id", "text").reply
        cluster.loop.run_for(2)
        assert get_source_name(cluster, first) == first.name
        assert call_gateway(clients, first, "id").reply == reply
        assert call_gateway(clients, first, "later", "text").get_status() == "certified"


def test_archive_stops_sending_to_a_silent_gateway(cluster, clients):
    with hold_messages(cluster, cluster.machines["gateway-0"]) as frames:
        cluster.loop.run_for(4)
        assert any(FeedRound.__name__.encode() in frame for frame in frames)
        frame_count = len(frames)
        cluster.loop.run_for(10)
        assert len(frames) == frame_count


def test_other_gateways_take_over_from_a_gateway_whose_archive_answers_polls(cluster, clients):
    first, second, _ = cluster.list_machines("gateway")
    submit_without_tasks(cluster, clients, first)
    with hold_messages(cluster, first):
        assert_all_certified(clients, second, wait_ms=2_500)


def test_deletion_covers_a_request_at_a_gateway_that_does_not_hear_its_archive(cluster, clients):
    record = hold_submission((cluster, clients), "id")
    with hold_messages(cluster, cluster.machines["gateway-0"]):
        cluster.loop.run_for(1)
        assert delete_requests(cluster, ["id"]) == {UnknownRequestError: 1}
    cluster.log.append_record(record)
    assert call_gateway(clients, cluster.machines["gateway-2"], "id").error is PrunedError


def get_source_name(cluster, machine):
    return cluster.gateways[machine.process]._sources.selected.name


def test_gateway_uses_another_archive_while_its_own_is_silent():
    with start_network() as (cluster, clients):
        first, second, _ = cluster.list_machines("gateway")
        with hold_messages(cluster, first):
            cluster.loop.run_for(1.5)
            reply = call_gateway(clients, first, "id", "text").reply
            assert (reply.status, get_source_name(cluster, first)) == ("certified", second.name)
            cluster.loop.run_for(5)
        cluster.loop.run_for(2)
        assert get_source_name(cluster, first) == first.name
        assert first.name not in cluster.archives[second.process].follower.light_statuses
        assert call_gateway(clients, first, "id").reply == reply
        assert call_gateway(clients, first, "later", "text").get_status() == "certified"


@pytest.mark.parametrize(("rules_version", "status"), [(3, "UnavailableError"), (4, "certified")])
def test_gateway_serves_during_its_catch_up_only_if_headers_name_the_tenants(rules_version, status):
    def drop_query(source, _, query):
        if source.name != first.name or is_released.is_set():
            return [query]
        return [Poll(cluster.read_signed_round("gateway-1"))] * isinstance(query, Poll)

    with start_network(rules_version) as (cluster, clients):
        first, _, _ = cluster.list_machines("gateway")
        reply = call_gateway(clients, first, "id", "text").reply
        first.process.crash()
        cluster.loop.run_for(0.1)
        first.store = DiskStore()
        is_released = asyncio.Event()
        for message_type in (FetchRounds, Poll):  # Either would bring it the earlier rounds.
            cluster.loop.intercept_messages(message_type, drop_query)
        cluster.start_machine(first)
        cluster.loop.run_for(5)
        assert not first.process.context.run(cluster.archives[first.process].follower.is_current)
        assert call_gateway(clients, first, "early", "text").get_status() == status
        is_released.set()
        cluster.loop.run_for(15)
        assert get_source_name(cluster, first) == first.name
        assert call_gateway(clients, first, "id").reply == reply
        assert call_gateway(clients, first, "later", "text").get_status() == "certified"

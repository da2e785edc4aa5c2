"""A gateway that meets a network under rules version 1, or a peer before release 0.4.0."""

from random import Random
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from tests.gateway.test_admission import count_statuses, start_call
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import change_policy, start_network
from tests.gateway.test_usage import read_usage
from tests.simulation.clients import TENANT, Clients
from tests.simulation.cluster import SimulatedCluster
from tests.support.keyrings import VersionedKeyring
from venire.feed.messages import LedgerHeartbeat, LightHeartbeat
from venire.feed.upgrades import OLD_PEER_DETAIL, OLD_RULES_DETAIL
from venire.gateway.admission.binder import build_accept
from venire.gateway.admission.inputs import build_request
from venire.gateway.source import connection
from venire.protocol.entries import Commit, decode_record, encode_record
from venire.protocol.limits import RULES_VERSION
from venire.protocol.requests import compute_request_key
from venire.replica.messages import Status
from venire.tenancy.inputs import commit_input


def bind_as_release_0_4_0(cluster, request_id):
    keyring = VersionedKeyring(cluster.keys.gateway_secret, Random(0).randbytes, 1)
    key = compute_request_key(TENANT.tenant_id, request_id)
    request = build_request(
        key,
        commit_input(keyring, key, b"text"),
        tenant_id=TENANT.tenant_id,
        model_id=cluster.keys.model_id,
        deadline_ms=cluster.read_header().time_ms + 60_000,
        is_bulk=False,
    )
    record = build_accept([request], keyring, gateway="gateway-0", billing_month="2026-01")
    cluster.log.append_record(encode_record(*record))


def test_network_under_rules_version_1_serves_again_after_its_upgrade():
    with SimulatedCluster(gateway_count=2, rules_version=1) as cluster:
        for _ in range(10):
            cluster.add_node()
        cluster.loop.run_for(5)
        clients, machine = Clients(cluster), cluster.machines["gateway-0"]
        bind_as_release_0_4_0(cluster, "old")
        cluster.loop.run_for(5)
        assert count_statuses(cluster, call := start_call(cluster, ["new"])) == {503: 1}
        assert str(call.result()[0]) == OLD_RULES_DETAIL
        assert call_gateway(clients, machine, "old", wait_ms=0).get_status() == "pending"
        entries = [decode_record(record.data)[0] for record in cluster.log.records]
        assert not any(isinstance(entry, Commit) for entry in entries)

        change_policy(cluster, rules_version=RULES_VERSION)
        assert call_gateway(clients, machine, "old", wait_ms=5_000).get_status() == "certified"
        assert call_gateway(clients, machine, "new", "text").get_status() == "certified"
        machine.process.crash()
        cluster.loop.run_for(0.1)
        cluster.start_machine(machine)
        cluster.loop.run_for(15)
        for name in ("gateway-0", "gateway-1"):
            rows = read_usage(cluster, name)  # One for each request's month.
            assert [(row.request_count, row.text_size_bytes) for row in rows] == [(1, 4)] * 2
        assert cluster.loop.errors == []


@pytest.mark.parametrize(
    ("message_type", "name"), [(Status, "gateway-1"), (LightHeartbeat, "gateway-2")]
)
def test_status_names_a_gateway_of_an_earlier_release(message_type, name):
    with start_network() as (cluster, _):
        process = cluster.machines["gateway-0"].process
        find_peer_errors = cluster.archives[process].follower.find_peer_errors
        assert process.context.run(find_peer_errors)[name] is None
        cluster.loop.intercept_messages(
            message_type, lambda _, __, message: [replace(message, rules_version=3)]
        )
        cluster.loop.run_for(0.5)
        assert process.context.run(find_peer_errors)[name] == OLD_PEER_DETAIL


def test_light_gateway_refuses_a_source_of_an_earlier_release(monkeypatch):
    monkeypatch.setattr(connection, "logger", logger := MagicMock())
    with start_network() as (cluster, clients):
        cluster.loop.intercept_messages(
            LedgerHeartbeat, lambda _, __, message: [replace(message, supports_lookups=False)]
        )
        cluster.loop.run_for(0.5)
        operation = call_gateway(clients, cluster.machines["gateway-2"], "id", "text")
        assert operation.get_status() == "UnavailableError"
        assert OLD_PEER_DETAIL in logger.error.call_args.args[0]

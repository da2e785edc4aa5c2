"""What a command reports as done is done at all three gateways, of which the last is light."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

import msgspec
import pytest
from msgspec.structs import replace

from tests.api.harness import Caller, generate_id, read_response
from tests.conftest import create_running_cluster
from tests.support.commands import invoke_command, list_operator_options
from tests.support.waiting import wait_until
from venire.client.endpoint import Endpoint
from venire.client.errors import GatewayError
from venire.deploy.network import RemoteNetwork
from venire.protocol.api import AppliedEntry
from venire.protocol.errors import VerificationError


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shared-tenants")
    cluster = create_running_cluster(directory, 4, light_gateway_count=1, signer_count=1)
    yield cluster
    cluster.down()


def create_callers(cluster, tenant_name, **options):
    api_key = cluster.tenants.create_api_key(tenant_name, **options)
    return [Caller(url, api_key) for url in cluster.gateway_urls], api_key


def run_admin_command(cluster, *arguments):
    result = invoke_command("admin", *arguments, *list_operator_options(cluster))
    assert result.exit_code == 0, result.output


@contextmanager
def pause_gateway(cluster, name):
    os.killpg(pid := cluster.processes.get_pid(name), signal.SIGSTOP)
    try:
        yield
    finally:
        os.killpg(pid, signal.SIGCONT)


def read_after_pause(cluster, caller, name, arguments):
    """Run a command while `name` is paused, and return the status of a read queued afterward."""
    with closing(caller.open_socket()) as connection:
        with pause_gateway(cluster, name):
            run_admin_command(cluster, *arguments)
            connection.sendall(caller.format_head("GET /v1/requests/a", {}))
        status = read_response(connection).status
    cluster.wait_until_serving([])
    return status


def restart_gateway(cluster, name, signal_number):
    cluster.stop(name, signal_number=signal_number)
    cluster.start(name)
    cluster.wait_until_serving([])


def test_revoked_key_fails_everywhere_and_during_restarts(cluster):
    def is_rejected(caller):
        with suppress(OSError):
            statuses.add(status := caller.read_reply("a").status)
            return status == 401

    (callers, api_key), statuses = create_callers(cluster, "revoked"), set()
    assert [caller.submit_text("a").status for caller in callers] == [200] * 3
    run_admin_command(cluster, "key", "revoke", api_key)
    assert all(map(is_rejected, callers))
    cluster.stop("gateway-1", "gateway-2", signal_number=signal.SIGKILL)
    shutil.rmtree(cluster.layout.get_data_directory("gateway-1"))
    cluster.start("gateway-1", "gateway-2")
    wait_until(lambda: sum(map(bool, map(is_rejected, callers))) == 3, timeout_s=60)
    assert statuses <= {401, 503}
    cluster.wait_until_serving([])


def test_paused_light_gateway_never_accepts_a_revoked_key(cluster):
    callers, api_key = create_callers(cluster, "paused")
    assert callers[2].submit_text("a").status == 200
    status = read_after_pause(cluster, callers[2], "gateway-2", ["key", "revoke", api_key])
    assert status in (401, 503)


def test_tenant_erasure_covers_a_paused_gateway_and_spares_later_requests(cluster):
    callers, _ = create_callers(cluster, "erased")
    assert callers[1].submit_text("a").status == 200
    assert read_after_pause(cluster, callers[1], "gateway-1", ["erase", "erased"]) in (410, 503)
    assert callers[0].submit_text("later").status == 200
    assert [caller.read_reply("a").status for caller in callers] == [410] * 3
    assert [caller.read_reply("later").status for caller in callers] == [200] * 3


def test_prune_ignores_the_status_of_a_lagging_gateway(cluster, monkeypatch):
    def add_lagging_status(network):
        statuses = fetch_statuses(network)
        return [replace(statuses[0], round=0, prunable_round=0), *statuses[1:]]

    callers, fetch_statuses = create_callers(cluster, "pruned")[0], RemoteNetwork.fetch_statuses
    assert callers[0].submit_text("a").status == 200
    monkeypatch.setattr(RemoteNetwork, "fetch_statuses", add_lagging_status)
    run_admin_command(cluster, "policy", "prune", "--older-than", "0s")
    assert [caller.read_reply("a").status for caller in callers] == [410] * 3


def test_prune_fails_if_a_pending_request_limits_it(cluster):
    callers, _ = create_callers(cluster, "pending")
    assert callers[0].submit_text("finished").status == 200
    with ExitStack() as stack:
        for index in range(4):
            os.kill(pid := cluster.processes.get_pid(f"node-{index}"), signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        assert callers[0].submit_text("pending", is_async=True).status == 202
        options = list_operator_options(cluster)
        result = invoke_command("admin", "policy", "prune", "--older-than", "0s", *options)
    assert result.exit_code == 1
    assert "a later round has a pending request" in result.output
    assert callers[0].read_reply("finished").status == 410
    wait_until(lambda: callers[0].read_reply("pending").status == 200)
    wait_until(lambda: all(item.submit_text(generate_id()).status == 200 for item in callers))


def test_one_gateway_cannot_veto_a_revocation(cluster, monkeypatch):
    async def refuse_first(endpoint, path, value_type, body=None):
        if (
            value_type is AppliedEntry
            and hostile_urls.setdefault("first", endpoint.url) == endpoint.url
        ):
            raise GatewayError("refused")
        return await fetch_value(endpoint, path, value_type, body)

    (callers, api_key), hostile_urls = create_callers(cluster, "vetoed"), {}
    fetch_value = Endpoint.fetch_value
    monkeypatch.setattr(Endpoint, "fetch_value", refuse_first)
    cluster.tenants.revoke_api_key(api_key)
    assert [caller.read_reply("a").status for caller in callers] == [401] * 3


def test_change_stores_no_erasure_time_in_the_future_and_lists_any_retention(cluster):
    callers, _ = create_callers(cluster, "future")
    cluster.tenants.update_tenant("future", erased_before_ms=2**52, retention_ms=0)
    [tenant] = [item for item in cluster.tenants.list_tenants() if item.name == "future"]
    assert tenant.erased_before_ms <= callers[0].get_status()["time_ms"] + 1
    result = invoke_command("admin", "key", "list", *list_operator_options(cluster))
    assert "retention 0:00:00" in result.output


def test_command_takes_no_gateways_word_for_the_tenants_or_for_a_change(cluster, monkeypatch):
    async def confirm_without_appending(endpoint, path, value_type, body=None):
        if value_type is AppliedEntry:
            return AppliedEntry(round_number)
        return await fetch_value(endpoint, path, value_type, body)

    async def alter_tenants(endpoint, path, value_type, body=None):
        value = await fetch_value(endpoint, path, value_type, body)
        if path == "/v1/operator/tenants":
            return replace(value, entry=replace(value.entry, value=b"altered"))
        return value

    (callers, api_key), fetch_value = create_callers(cluster, "deceived"), Endpoint.fetch_value
    body = callers[0].send_request("GET", "/v1/operator/tenants").body
    round_number = msgspec.json.decode(body)["round"]
    for replacement in (confirm_without_appending, alter_tenants):
        monkeypatch.setattr(Endpoint, "fetch_value", replacement)
        with pytest.raises(VerificationError, match="other tenants"):
            cluster.tenants.revoke_api_key(api_key)


def test_rate_limit_holds_across_gateways(cluster):
    def count_answers(caller):
        items = [{"request_id": generate_id(), "text": "a"} for _ in range(10)]
        lines = caller.send_request("POST", "/v1/bulk", {"requests": items}).decode_lines()
        assert {line["status"] for line in lines} <= {"certified", 429}
        return sum(line["status"] == "certified" for line in lines)

    callers, _ = create_callers(cluster, "limited", requests_per_minute=15)
    start_time_ms = callers[0].get_status()["time_ms"]
    with ThreadPoolExecutor(9) as executor:
        answer_count = sum(executor.map(count_answers, callers * 3))
    callers[0].wait_for_barrier()
    refill_count = 15 * (callers[0].get_status()["time_ms"] - start_time_ms + 1000) / 60_000
    assert 15 <= answer_count <= 15 + refill_count


def test_usage_counts_each_request_once_and_survives_a_restart(cluster):
    def fetch_totals(caller):
        rows = caller.send_request("GET", "/v1/usage").decode_json()["usage"]
        return [(row["tenant"], row["request_count"], row["text_size_bytes"]) for row in rows]

    callers, _ = create_callers(cluster, "metered")
    for index, caller in enumerate(callers):
        for request_id in ("shared", str(index)):
            assert caller.submit_text(request_id, "é").status == 200
    restart_gateway(cluster, "gateway-0", signal.SIGTERM)
    wait_until(lambda: list(map(fetch_totals, callers)) == [[("metered", 4, 8)]] * 3, timeout_s=60)
    assert fetch_totals(create_callers(cluster, "idle")[0][0]) == []
    assert ("metered", 4, 8) in fetch_totals(create_callers(cluster, "idle", is_auditor=True)[0][0])

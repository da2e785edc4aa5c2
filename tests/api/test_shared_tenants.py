"""Three gateways, of which only the first has its tenants file edited. The last is light."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.api.harness import Caller, generate_id
from tests.api.test_tenants import is_authenticated
from tests.support.waiting import wait_until
from venire.cluster.launcher import LocalCluster
from venire.gateway import tenants


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shared-tenants")
    cluster = LocalCluster(directory)
    cluster.create(4, light_gateway_count=1, signer_count=1, epoch_duration_ms=400)
    for name in ("gateway-1", "gateway-2"):
        path = directory / f"{name}.toml"
        path.write_text(path.read_text().replace("tenants.json", f"tenants-{name}.json"))
    cluster.up()
    yield cluster
    cluster.down()


def create_callers(cluster, tenant_name, **options):
    api_key = tenants.create_api_key(cluster.layout.tenants_path, tenant_name, **options)
    callers = [Caller(url, api_key) for url in cluster.gateway_urls]
    wait_until(lambda: all(map(is_authenticated, callers)), timeout_s=60)
    return callers, api_key


def restart_gateway(cluster, name, signal_number):
    cluster.stop(name, signal_number=signal_number)
    cluster.start(name)
    cluster.wait_until_serving([])


def test_revocation_overrides_old_copies_of_the_file(cluster):
    path, (callers, api_key) = cluster.layout.tenants_path, create_callers(cluster, "revoked")
    old_path = shutil.copy(path, path.with_name("tenants-gateway-1.json"))
    tenants.revoke_api_key(path, api_key)
    wait_until(lambda: not any(map(is_authenticated, callers)), timeout_s=60)
    shutil.copy(old_path, path)
    restart_gateway(cluster, "gateway-0", signal.SIGKILL)
    create_callers(cluster, "revoked")
    assert not any(map(is_authenticated, callers))


def test_corrupt_file_keeps_the_loaded_keys(cluster):
    path, (callers, _) = cluster.layout.tenants_path, create_callers(cluster, "kept")
    content = path.read_bytes()
    path.write_text("{")
    wait_until(lambda: "previous API keys" in cluster.layout.format_log_tail("gateway-0"))
    assert all(map(is_authenticated, callers))
    path.write_bytes(content)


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

"""The dashboard of a running cluster in a browser. The last gateway of each cluster is light."""

import base64
import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Event, Thread

import pytest

from tests.api.harness import create_callers, generate_id
from tests.api.test_lifecycle import pause_processes
from tests.support.commands import invoke_command
from tests.support.waiting import wait_until
from tests.web.browsers import EXECUTABLE_NAMES, run_steps
from venire.protocol.encoding import format_key

PHONE_WIDTH = 360
ROLES, CAUSES = "#roles tr", "#causes li"
READ = ["read", "#summary", "#certified", "#unavailable-note", "#staleness", CAUSES, ROLES]


def view_dashboard(name, url, *selectors, actions=(READ,)):
    """Open the dashboard, and read it once each of `selectors` has matched."""
    steps = {
        name: [["open", url], *(["wait", selector] for selector in selectors), *actions],
        f"{name} on a phone": [["resize", PHONE_WIDTH]],
    }
    observations = run_steps("chrome", steps)
    assert observations["errors"] == []
    assert not any(view["overflows"] for view in observations["views"].values())
    return observations["views"][name]


def kill_processes(cluster, *names):
    cluster.stop(*names, signal_number=signal.SIGKILL)


def wait_for_diagnosis(callers, severity, *causes):
    def has_diagnosis(caller):
        diagnosis = caller.send_request("GET", "/v1/overview").decode_json()["diagnosis"]
        print(diagnosis)
        return (diagnosis["severity"], *diagnosis["causes"]) == (severity, *causes)

    wait_until(lambda: all(map(has_diagnosis, callers)))


def test_each_outage_is_red_and_names_its_cause(start_cluster):
    cluster = start_cluster(5, gateway_count=2, light_gateway_count=1, log_backend="etcd")
    callers, (url, light_url) = create_callers(cluster), cluster.gateway_urls
    wait_for_diagnosis(callers, "ok")

    kill_processes(cluster, "signer-1", "log-2")
    wait_for_diagnosis(callers, "warning", "log-2: no response", "signer-1: no response")
    view = view_dashboard("faults", light_url, "#diagnosis.warning")
    assert view[ROLES][:2] == [
        "Signers\t4 of 5\t3\t1\tsigner-1: no response",
        "Log members\t2 of 3\t2\t0\tlog-2: no response",
    ]

    kill_processes(cluster, *(node.name for node in cluster.list_processes("node")))
    wait_for_diagnosis(callers, "critical", cause := "0 of 5 nodes respond, and answers need 2")
    view = view_dashboard("no nodes", url, "#diagnosis.critical")
    assert (view["#summary"], view[CAUSES]) == (["Clients get no answers"], [cause])
    assert view[ROLES][2:4] == ["Gateways\t1 of 1\t1\t0\t", "Light gateways\t1 of 1\t0\t1\t"]
    result = invoke_command("status", "--config", cluster.config_path)
    assert (result.exit_code, "  ready" in result.stdout) == (1, False)
    assert result.stdout.count("0 of 5 nodes respond") == 4
    assert "at least 2 checkers" in result.stdout

    cluster.processes.send_signal("log-1", signal.SIGSTOP)
    causes = "1 of 3 log members work, and answers need 2", "log-1, log-2: no response"
    try:
        wait_for_diagnosis(callers, "critical", *causes)
    finally:
        cluster.processes.send_signal("log-1", signal.SIGCONT)

    kill_processes(cluster, "signer-3", "signer-4")
    causes = "2 of 5 signers work, and answers need 3", "signer-1, signer-3, signer-4: no response"
    wait_for_diagnosis(callers, "critical", *causes)
    for index, caller in enumerate(callers):
        assert caller.send_request("GET", "/readyz").status == 503
        assert [caller.submit_text(generate_id()).status for _ in range(3)] == [503] * 3
        view = view_dashboard(
            f"no beacon {index}",
            cluster.gateway_urls[index],
            "#diagnosis.critical",
            "#unavailable-note::-p-text(3 since)",
            "#ledger-section.stale",
        )
        assert tuple(view[CAUSES]) == causes
        assert view["#certified"] == ["\N{EN DASH}"]
        assert view["#unavailable-note"][0].split("; ")[-1] == "3 since start-up"
        metrics = caller.send_request("GET", "/metrics").body.decode()
        assert "venire_answers_available 0.0" in metrics
        assert 'venire_member_healthy{member="signer-3",role="signers"} 0.0' in metrics
        assert 'venire_gateway_rejections_total{status="503"} 3.0' in metrics


@pytest.mark.parametrize("browser", EXECUTABLE_NAMES)
def test_new_page_shows_earlier_traffic_and_becomes_stale_without_its_gateway(
    start_cluster, browser
):
    cluster = start_cluster(3, gateway_count=2, light_gateway_count=1, signer_count=1)
    caller, pid = create_callers(cluster)[1], cluster.processes.get_pid("gateway-1")
    assert caller.submit_text(generate_id()).decode_json()["status"] == "certified"
    steps = {
        "traffic": [
            ["open", cluster.gateway_urls[1]],
            ["wait", "#latency-chart path.primary[d^=M]"],
            ["wait", "#stages progress"],
            ["wait", "#diagnosis.ok"],
            READ,
        ],
        "paused": [["signal", pid, "SIGSTOP"], ["wait", "#diagnosis.critical ~ main.stale"], READ],
        "resumed": [["signal", pid, "SIGCONT"], ["wait", "#diagnosis.ok ~ main:not(.stale)"], READ],
        "stopped": [["signal", pid, "SIGTERM"], ["wait", "#causes::-p-text(has stopped)"], READ],
        "other gateway": [["click", "#causes a"], ["wait", "#name::-p-text(gateway-0)"]],
    }
    views = run_steps(browser, steps)["views"]
    assert int(views["traffic"]["#certified"][0]) > 0
    assert views["paused"]["#summary"] == ["This gateway does not respond"]
    assert views["paused"]["#staleness"][0].startswith("Stale: everything below is from 20")
    assert views["resumed"]["#staleness"] == [""]
    assert views["stopped"][CAUSES][1] == "Check gateway-0, or run venire status."


def test_restart_keeps_the_history_and_does_not_plot_the_catch_up(start_cluster):
    cluster = start_cluster(3, gateway_count=2, signer_count=1)
    caller, restarted = create_callers(cluster)

    def list_known_samples():
        samples = restarted.send_request("GET", "/v1/history").decode_json()
        return [sample for sample in samples if sample["certified"] is not None]

    # A sample is stored before the next one is taken.
    wait_until(lambda: len(list_known_samples()) > 1)
    first_sample = list_known_samples()[0]
    kill_processes(cluster, "gateway-1")
    wait_for_diagnosis([caller], "warning", "gateway-1: no response")
    assert caller.submit_text(generate_id()).decode_json()["status"] == "certified"
    cluster.up()
    wait_until(lambda: list_known_samples()[-1]["outcome_counts"] == [1, 0])
    assert list_known_samples()[0] == first_sample
    assert {sample["certified"] for sample in list_known_samples()} == {0}


def test_idle_network_reports_its_paused_nodes(start_cluster):
    cluster = start_cluster(15, gateway_count=2, signer_count=1)
    callers, nodes = create_callers(cluster), cluster.list_processes("node")

    def collect_node_counts():
        return {caller.get_status()["roles"]["nodes"]["healthy_count"] for caller in callers}

    # The gateways divide the roster, so 6 failures are known only through their reports.
    with pause_processes(nodes[:6]):
        wait_until(lambda: collect_node_counts() == {9})
        with pause_processes(nodes[6:10]):
            wait_for_diagnosis(callers, "warning", "5 of 15 nodes respond, and answers need 4")
            with pause_processes(nodes[10:12]):
                wait_for_diagnosis(callers, "critical", "3 of 15 nodes respond, and answers need 4")
                assert invoke_command("status", "--config", cluster.config_path).exit_code == 1
                metrics = callers[0].send_request("GET", "/metrics").body
                assert b"venire_answers_available 0.0" in metrics
    wait_for_diagnosis(callers, "ok")


def test_roster_below_half_of_the_invites_is_an_outage(start_cluster):
    cluster = start_cluster(5, gateway_count=1, signer_count=1)
    cluster.remove(*(node.name for node in cluster.list_processes("node")[:3]))
    cause = "2 of 5 invites have a member, and answers need 3"
    wait_for_diagnosis(create_callers(cluster), "critical", cause)


def test_eviction_has_its_time_and_cause_and_the_keys_that_commands_and_logs_print(start_cluster):
    cluster = start_cluster(
        5,
        gateway_count=2,
        light_gateway_count=1,
        signer_count=1,
        dishonest_share=0.2,
        strategy="forge",
    )
    (node,) = (node for node in cluster.list_processes("node") if node.strategy)
    caller, start_time_s = create_callers(cluster)[0], time.time()
    wait_until(lambda: caller.submit_text(generate_id()) and caller.get_status()["eviction_count"])
    cells = "#evictions td"
    proof = '#evictions a[download="eviction-0.json"]'
    view = view_dashboard("eviction", cluster.gateway_urls[1], proof, actions=[["read", cells]])
    time_text, node_key, invite_key, cause, _ = view[cells]
    assert start_time_s - 5 < datetime.fromisoformat(f"{time_text}Z").timestamp() < time.time()
    assert "an output that a quorum contradicted" in cause
    directory = cluster.config_path.parent
    (config_path := directory / "node.toml").write_text(
        f'data_directory = "{node.data_directory}"\nidentity_path = "identity.json"'
    )
    output = invoke_command("node", "status", "--config", config_path).output
    assert f"Public key       {node_key}\nInvite key       {invite_key}\n" in output
    for name in ("gateway-0", node.name):
        log_path = cluster.layout.get_log_path(name)
        assert f'"node_key": "{node_key}", "invite_key": "{invite_key}"' in log_path.read_text()


def test_every_eviction_is_listed_once_newest_first(shared_cluster):
    caller, eviction_count = create_callers(shared_cluster)[0], 250

    def encode_eviction(index):
        key = base64.b64encode(index.to_bytes(8)).decode()
        entry = {"public_key": key, "draw": None, "execution": {"segment_index": 0}}
        return json.dumps({"index": index, "eviction": {"entry": entry}}).encode() + b"\n"

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            body = caller.send_request("GET", self.path).body
            if match := re.search(r"evictions\?first=(\d+)&count=(\d+)", self.path):
                indices = range(eviction_count)[int(match[1]) :][: int(match[2])]
                body = b"".join(map(encode_eviction, indices))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(
                body.replace(b'eviction_count":0', b'eviction_count":%d' % eviction_count)
            )

    keys = "#evictions td:nth-child(2)"
    actions = [["click", "#older"], ["wait", "#older[hidden]"], ["read", keys]]
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        Thread(target=server.serve_forever).start()
        try:
            url = f"http://127.0.0.1:{server.server_port}"
            view = view_dashboard("many evictions", url, "#older:not([hidden])", actions=actions)
        finally:
            server.shutdown()
    assert view[keys] == [
        format_key(index.to_bytes(8)) for index in reversed(range(eviction_count))
    ]


def test_stalling_log_is_amber_and_named(start_cluster):
    cluster = start_cluster(3, gateway_count=1, signer_count=1)
    (caller,), members = create_callers(cluster), cluster.list_processes("log")

    stop, row = Event(), "#models tr.warning"

    def invoke_status():
        return invoke_command("status", "--config", cluster.config_path).stdout

    def submit_and_fetch_normal_p99_ms():
        caller.submit_text(generate_id())
        return max(
            (item["normal_p99_ms"] or 0 for item in caller.get_status()["model_latencies"]),
            default=0,
        )

    def stall_requests(executor, duration_s):
        while not stop.is_set():
            with pause_processes(members):
                submission = executor.submit(caller.submit_text, generate_id())
                time.sleep(duration_s)
            submission.result()

    normal_ms = wait_until(submit_and_fetch_normal_p99_ms)
    with ThreadPoolExecutor() as executor:
        executor.submit(stall_requests, executor, max(1.2, 5 * normal_ms / 1000))
        try:
            wait_until(lambda: "waits for the log members" in invoke_status())
            cause = f"{row}::-p-text(waits for the log members)"
            view_dashboard("slow", cluster.gateway_urls[0], "#diagnosis.warning", cause)
        finally:
            stop.set()
    assert re.search(r"30 s: p50 [\d,]+ ms, p99 [\d,]+ ms \(normally [\d,]+ ms", invoke_status())

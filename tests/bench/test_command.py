"""`venire bench` on real clusters."""

import json
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress

import psutil
import pytest

from tests.support.commands import invoke_command
from tests.system.helpers import fetch_status
from venire.cluster.dishonest import REPLY_STRATEGY_NAMES
from venire.cluster.launcher import LocalCluster
from venire.node.status import read_status


def start_bench(options, *arguments):
    command = [sys.executable, "-m", "venire", "bench", *options.split(), *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def run_bench(options, *arguments):
    process = start_bench(options, *arguments)
    output, _ = process.communicate()
    assert process.returncode == 0, output
    return output


def count_stopped_processes(pids):
    stopped_count = 0
    for pid in pids:
        with suppress(psutil.NoSuchProcess):
            stopped_count += psutil.Process(pid).status() == psutil.STATUS_STOPPED
    return stopped_count


def test_every_strategy_is_tolerated_and_sanctioned(start_cluster):
    cluster = start_cluster(28, gateway_count=1, signer_count=1, starts_honest=True)
    nodes = [
        cluster.add_nodes(1, dishonest_share=1, strategy=strategy)[0]
        for strategy in (*REPLY_STRATEGY_NAMES, "mixed-replies")
    ]
    cluster.up()
    options = "--rate 600 --duration 20 --warm-up 1 --paused 0 --churn 0 --json --dir"
    report = json.loads(run_bench(options, cluster.directory))

    assert report["phases"][0]["requests"]["certified_share"] == 1
    assert report["check_counts"]["offenders_evicted"] == report["check_counts"]["offenders"] >= 3
    assert fetch_status(cluster.config_path).node_state_counts["quarantined"] >= 1
    assert report["nodes"]["min_vote_count"] > 0
    statuses = {node.strategy: read_status(node.data_directory).status for node in nodes}
    del statuses["mixed-replies"]
    for strategy in ("delay", "intermittent", "answer-probes-only"):
        assert statuses.pop(strategy) != "evicted"
    assert statuses == {
        "withhold": "active",
        "forge": "evicted",
        "forge-worker": "evicted",
        "equivocate": "evicted",
        "bad-signature": "active",
    }


def test_separate_parts_inject_real_faults_and_merge(start_cluster, tmp_path):
    cluster = start_cluster(
        20,
        gateway_count=2,
        signer_count=1,
        dishonest_share=0.2,
        strategy="delay",
        starts_honest=True,
    )
    pids = {node.pid for node in cluster.list_processes("node")}
    load_directory, faults_directory = tmp_path / "load", tmp_path / "faults"
    schedule = f"--scenario bulk --rate 300 --duration 4 --warm-up 0 --start-at {time.time() + 5}"
    parts = [
        start_bench(
            f"faults {schedule} --paused 0.1 --churn 120 --output",
            faults_directory,
            "--dir",
            cluster.directory,
        ),
        start_bench(
            f"load {schedule} --bulk-size 100 --processes 2 --output",
            load_directory,
            "--config",
            cluster.config_path,
        ),
    ]
    stopped_counts = set()
    while parts[0].poll() is None:
        stopped_counts.add(count_stopped_processes(pids))
        time.sleep(0.1)
    assert [part.wait() for part in parts] == [0, 0]
    assert 2 in stopped_counts
    assert count_stopped_processes(pids) == 0
    assert cluster.switch_path.exists()

    unchecked = invoke_command("bench", "report", str(load_directory))
    assert unchecked.exit_code == 1
    assert "replies have been checked" in unchecked.output
    for directory in (load_directory, faults_directory):
        run_bench("check --config", cluster.config_path, directory)
    report = json.loads(run_bench("report --json", load_directory, faults_directory))
    assert report["phases"][0]["requests"]["certified_share"] == 1
    assert report["phases"][0]["cpu_ms_per_answer"]["node"] > 0
    assert report["bulk"][0]["certified_count"] == 100
    assert report["fault_counts"]["joins"] == report["fault_counts"]["leaves"] > 0
    nodes = cluster.list_processes("node")
    strategies = [node.strategy for node in nodes if not cluster.processes.is_removed(node.name)]
    assert Counter(strategies) == {None: 16, "delay": 4}


def test_failover_scenario_starts_and_stops_its_own_cluster(tmp_path):
    options = "--scenario failover --nodes 5 --signers 3 --dishonest 0 --rate 600 --duration 3"
    output = run_bench(options + " --warm-up 0 --timeline --output", tmp_path)
    for expected in ("(100.0000%)", "kills of log-", "compared 2, unavailable 1", "passed"):
        assert expected in output
    assert not any(process.pid for process in LocalCluster(tmp_path / "cluster").list_processes())


@pytest.mark.parametrize("call_size", [0, 5])
def test_table_of_tenants_on_an_emulated_pool(call_size):
    report = json.loads(
        run_bench(
            "--nodes 10 --gateways 1 --signers 1 --log embedded --dishonest 0 --paused 0 --churn 0 "
            "--segment-ms 1 --tenants 30 --tenant-rate-limit 10000 --rate 1200 --duration 5 "
            f"--warm-up 0 --call-size {call_size} --json"
        )
    )
    (phase,) = report["phases"]
    assert phase["requests"]["certified_share"] == 1
    assert phase["limit"]["emulated_rate"] == pytest.approx(10 * 1.13 * 60_000 / 204, rel=0.1)
    assert min(phase["limit"]["answer_cost_ms"].values()) > 0
    assert sum(phase["machines"][0]["shares"].values()) == pytest.approx(1)
    assert phase["traces"]["all"]["means"]["tasks_per_committee"]["signers"] >= 3
    assert phase["excluded_members"]["dishonest"] == 0


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ("--scenario idle --rate 60 --rate 120", "takes one rate"),
        ("--call-size 5 --polls 60", "cannot be used with --call-size"),
        ("--dir . --nodes 5", "--nodes configures a new cluster"),
        ("--dir .", "holds no cluster"),
        ("--texts empty.jsonl", "holds no text"),
        ("--output .", "is not empty"),
        ("--rate 60 report .", "--rate cannot precede a subcommand"),
        ("report .", "hold no samples"),
        ("faults --dir . --output results --start-at 1", "--start-at was"),
    ],
)
def test_invalid_options_name_the_cause(tmp_path, monkeypatch, options, expected_message):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "empty.jsonl").touch()
    result = invoke_command("bench", *options.split())
    assert result.exit_code != 0
    assert expected_message in result.output

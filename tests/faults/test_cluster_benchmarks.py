"""The benchmarks of whole networks and the plots, at a tiny size."""

import re
import subprocess
import sys
from pathlib import Path

import pytest


def run_module(arguments, standard_input=""):
    command = [sys.executable, "-m", *arguments.split()]
    return subprocess.check_output(
        command, cwd=Path(__file__).parents[2], input=standard_input, text=True
    )


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ("launcher 20", "CPU per change"),
        ("executor peak --nodes 200 --rate 600 --duration 2", "interactive:"),
        ("commands startup", "verify --help"),
        ("commands live tests/vectors/bundles --nodes 10", "venire review contract.txt"),
    ],
)
def test_benchmark_prints_its_result(arguments, expected_text):
    assert expected_text in run_module(f"benchmarks.{arguments}")


def test_generated_history_is_read_exported_and_audited(tmp_path):
    run_module(f"benchmarks.commands.history {tmp_path}/cluster --answers 200 --nodes 512")
    assert "audit:" in run_module(f"benchmarks.commands history {tmp_path}/cluster")


def test_bench_results_are_plotted_and_verified(tmp_path):
    report = run_module(
        "venire bench --nodes 20 --gateways 1 --signers 1 --log embedded --rate 300 --duration 4 "
        f"--warm-up 0 --paused 0 --churn 0 --json --output {tmp_path}/results"
    )
    run_module(f"benchmarks.plot_latency {tmp_path}/latency.svg", report)
    assert "p99" in (tmp_path / "latency.svg").read_text()
    assert "venire verify, 1 replies" in run_module(
        f"benchmarks.commands.verify {tmp_path}/results"
    )


def test_plan_is_plotted(tmp_path):
    run_module(f"benchmarks.plot_plan {tmp_path}/plan.svg")
    assert "hostile gateway" in (tmp_path / "plan.svg").read_text()


def test_distributed_benchmark_runs_on_one_machine(tmp_path):
    output = run_module(
        f"benchmarks.distributed --host 127.0.0.1 --dir {tmp_path}/run --rate 300 --duration 3 "
        "--warm-up 5 --strategy withhold 127.0.0.1=log,log,log,signer,gateway,load,20"
    )
    assert re.search(r"^ +127\.0\.0\.1 .* \(20 nodes\)$", output, re.MULTILINE)
    for expected in ("limit per minute", "slowest tenth", "Mbit/s", "passed"):
        assert expected in output
    assert "ready" in run_module(f"benchmarks.distributed.timeline {tmp_path}/run")


def test_verifying_client_is_timed(shared_cluster):
    arguments = f"{shared_cluster.config_path} --rate 600 --duration 2"
    assert "p99" in run_module(f"benchmarks.client {arguments}")

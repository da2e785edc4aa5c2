"""The benchmarks and experiments of the data path, at a tiny size."""

import subprocess
import sys

import pytest

NODE_OPTIONS = "--nodes 35 --rate 100 --duration 1"
BENCH = (
    f"--processes 1 -- {sys.executable} -m venire bench --nodes 30 --gateways 1 --signers 1 "
    "--log embedded --rate 60 --duration 3 --warm-up 0 --paused 0 --churn 0"
)


@pytest.mark.parametrize(
    "arguments",
    [
        f"benchmarks.node {NODE_OPTIONS} --caches 2",
        f"experiments.node_variants {NODE_OPTIONS}",
        "benchmarks.relay --nodes 40 --processes 1 --rate 500",
        f"benchmarks.wide_area {BENCH} --caches 6",
        f"benchmarks.wide_area --variant experiments.scale_out.racing_caches {BENCH} --caches 6",
        f"benchmarks.wide_area --variant experiments.scale_out.site_relays {BENCH}",
        f"benchmarks.wide_area --variant experiments.scale_out.checkers_from_texts {BENCH}",
    ],
    ids=[
        "node",
        "node_variants",
        "relay",
        "wide_area",
        "racing",
        "site_relays",
        "checkers_from_texts",
    ],
)
def test_command_runs(arguments):
    command = [sys.executable, "-m", *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert result.stdout

"""The log's benchmarks run, at a tiny size."""

import json
import subprocess
import sys

import pytest


@pytest.mark.parametrize(
    ("arguments", "field"),
    [
        ("benchmarks.log --clients 2 --rate 20 --duration 1", "p50_ms"),
        ("benchmarks.log_disk --rate 0.1 --duration 5", "wal_mib"),
    ],
)
def test_benchmark_prints_its_result(arguments, field):
    output = subprocess.check_output([sys.executable, "-m", *arguments.split()])
    assert json.loads(output)[field] > 0

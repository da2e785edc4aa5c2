import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ("ledger {} --batches 20", "us per request"),
        ("audit {}/log --answers 200 --nodes 50 --processes 1", "200 certified"),
        ("large_pools 1000", "epoch: ledger"),
    ],
)
def test_benchmark_runs_at_a_tiny_size(tmp_path, arguments, expected_text):
    command = [sys.executable, "-m", *f"benchmarks.{arguments}".format(tmp_path).split()]
    assert expected_text in subprocess.check_output(
        command, cwd=Path(__file__).parents[2], text=True
    )

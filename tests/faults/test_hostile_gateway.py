"""The experiments of docs/security.md, at a tiny size."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("arguments", "expected_texts"),
    [
        ("flooding --nodes 30 --duration 2", ["invalid settlements:", "syncs:"]),
        ("churn --nodes 30 --duration 3", ["pinned roster: 0 of"]),
        ("capture --nodes 50 --commits 300", ["25 eligible", "The audit passed", "audit failed"]),
        (
            "grinding --nodes 40 --draws 20 --budget 10",
            ["exclude every honest member: failed", "seeded from known-randomness"],
        ),
    ],
)
def test_shipped_design_resists_what_breaks_the_naive_one(arguments, expected_texts):
    command = [sys.executable, "-m", *f"experiments.{arguments}".split()]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert [text for text in expected_texts if text not in result.stdout] == []

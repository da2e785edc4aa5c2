"""Runs `venire chaos` in a child process."""

import subprocess
import sys

# A test's own timeout does not reach a command that runs on another thread.
TIMEOUT_S = 1200


def run_chaos(*arguments):
    command = [sys.executable, "-m", "venire", "chaos", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout

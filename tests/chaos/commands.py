"""Runs `venire chaos` in a child process."""

import subprocess
import sys


def run_chaos(*arguments):
    command = [sys.executable, "-m", "venire", "chaos", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout

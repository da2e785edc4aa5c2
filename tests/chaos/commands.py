"""Runs `venire chaos` in a child process."""

import subprocess
import sys

# Each step restarts a gateway, so the suite runs two of the seven.
MAIN_PROGRAM = """
from venire.cli.main import main
from venire.cluster.chaos import crashing_gateway
crashing_gateway.STEPS = ("execute", "settle")
main()
"""


def run_chaos(*arguments):
    command = [sys.executable, "-c", MAIN_PROGRAM, "chaos", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout

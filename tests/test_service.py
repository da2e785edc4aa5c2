import json
import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, logging, signal, sys
from venire.service import run_service

async def serve():
    try:
        signal.raise_signal(signal.Signals[sys.argv[1]])
        await asyncio.Future()
    finally:
        signal.raise_signal(signal.Signals[sys.argv[1]])
        await asyncio.sleep(0.05)
        logging.info("cleanup\\nfinished", extra={"digest": b"\\xff", "count": 2})

run_service(serve(), name="example")
"""


@pytest.mark.parametrize("signal_name", ["SIGTERM", "SIGINT"])
def test_repeated_signal_lets_the_cleanup_finish(signal_name):
    command = [sys.executable, "-c", PROGRAM, signal_name]
    output = subprocess.run(command, capture_output=True, check=True, timeout=60).stderr
    _, record = map(json.loads, output.splitlines())
    expected = {"service": "example", "message": "cleanup\nfinished", "digest": "ff", "count": 2}
    assert record.items() >= expected.items()


def test_child_that_ignores_sigterm_is_not_cancelled():
    program = PROGRAM.replace("asyncio.Future()", "asyncio.sleep(0.05)").replace(
        "\nrun_service(", "\nsignal.signal(signal.SIGTERM, signal.SIG_IGN)\nrun_service("
    )
    command = [sys.executable, "-c", program, "SIGTERM"]
    output = subprocess.run(command, capture_output=True, check=True, timeout=60).stderr
    assert [json.loads(line)["message"] for line in output.splitlines()] == ["cleanup\nfinished"]

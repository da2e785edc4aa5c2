import subprocess
import sys

import pytest


def test_every_interface_gets_answers_through_a_light_gateway():
    arguments = "benchmarks.interfaces --duration 1 --gateways 2 --light-gateways 1"
    output = subprocess.check_output([sys.executable, "-m", *arguments.split()], text=True)
    rates = {name: int(rate) for name, rate, *_ in map(str.split, output.splitlines()[1:])}
    assert min(rates[name] for name in ("requests", "bulk", "triton")) > 0


def test_file_job_is_billed_once_although_its_client_and_a_gateway_are_killed(tmp_path):
    arguments = f"benchmarks.file_job {tmp_path} --nodes 12 --records 5000 --repetitions 2"
    output = subprocess.check_output([sys.executable, "-m", *arguments.split()], text=True)
    assert "5,000 billed for 5,000" in output
    assert "resume: 10,000 in" in output
    assert "verify: 5,000 in" in output


@pytest.mark.parametrize("outcome", ["answers", "rejections"])
def test_frontend_runs_without_sockets(outcome):
    arguments = f"benchmarks.frontend {outcome} --requests 1000"
    output = subprocess.check_output([sys.executable, "-m", *arguments.split()], text=True)
    assert "per request" in output

import subprocess
import sys


def test_every_interface_gets_answers_through_a_light_gateway():
    arguments = "benchmarks.interfaces --duration 1 --gateways 2 --light-gateways 1"
    output = subprocess.check_output([sys.executable, "-m", *arguments.split()], text=True)
    rates = {name: int(rate) for name, rate, *_ in map(str.split, output.splitlines()[1:])}
    assert min(rates[name] for name in ("requests", "bulk", "triton")) > 0

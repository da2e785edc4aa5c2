import subprocess
import sys
from pathlib import Path


def run_benchmark(arguments):
    command = [sys.executable, "-m", *f"benchmarks.{arguments}".split()]
    return subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)


def test_pairings_run():
    assert "CPU ms" in run_benchmark("pairings --repeats 1")


def test_generated_history_is_fetched_and_erased(tmp_path):
    run_benchmark(f"commands.history {tmp_path}/cluster --answers 4000 --nodes 512 --log etcd")
    assert "after erasure" in run_benchmark(f"commands history {tmp_path}/cluster catch-up erase")


def test_key_set_runs(tmp_path):
    assert "cold" in run_benchmark(f"key_set {tmp_path} --keys 10000 --inserts 4096")


def test_generated_history_of_version_4_is_recovered(tmp_path):
    options = "--answers 400 --nodes 64 --extra-keys 10000"
    run_benchmark(f"commands.history {tmp_path}/cluster {options}")
    assert "keys" in run_benchmark(f"commands.recovery {tmp_path}/cluster signer disk")


def test_lookups_run(tmp_path):
    run_benchmark(f"commands.history {tmp_path}/cluster --answers 400 --nodes 512")
    assert "warm" in run_benchmark(f"lookups {tmp_path}/cluster --count 100")


def test_gateway_cpu_runs():
    assert "µs per answer" in run_benchmark("gateway_cpu --count 500")


def test_bulk_load_runs():
    assert "µs per answer" in run_benchmark("archive bulk --gateways 6 --nodes 5 --duration 1")


def test_maintenance_runs(tmp_path):
    for arguments in ("files {}/files --days 1", "bytes {}/bytes --answers 6000"):
        assert "second backup" in run_benchmark("maintenance " + arguments.format(tmp_path))

"""An exception in a signature job ends only that job."""

import subprocess
import sys

import pytest

from tests.simulation import environment
from tests.simulation.clients import Clients
from tests.simulation.cluster import SimulatedCluster

# `ProcessPool` forks, which is unsafe among the threads of the test process.
POOL_SCRIPT = """
import asyncio
from venire.replica.processes import ProcessPool
from venire.runtime import run_until_first

async def check_pool():
    assert await pool.submit(int, "text") is None
    assert await pool.submit(int, "1") == 1

pool = ProcessPool(1)
asyncio.run(run_until_first(pool.run(), check_pool()))
"""


def test_pool_logs_an_exception_and_runs_the_next_job():
    result = subprocess.run(
        [sys.executable, "-c", POOL_SCRIPT], capture_output=True, text=True, timeout=60
    )
    assert result.returncode == 0, result.stderr
    assert "ValueError" in result.stderr


@pytest.mark.parametrize(
    "function_name",
    ["find_invalid_statements", "aggregate_votes", "recover_signatures", "verify_entry_signatures"],
)
def test_gateways_serve_after_a_failed_job(monkeypatch, function_name):
    def fail_first_job(pool, function, *arguments, submit=environment._Pool.submit):
        process = pool._process
        if (function.__name__, process.role) == (function_name, "gateway") and (
            process not in failed_processes
        ):
            failed_processes.add(process)
            return submit(pool, lambda: None)
        return submit(pool, function, *arguments)

    failed_processes = set()
    monkeypatch.setattr(environment._Pool, "submit", fail_first_job)
    with SimulatedCluster(gateway_count=1) as cluster:
        for _ in range(10):
            cluster.add_node()
        cluster.loop.run_for(0)
        assert cluster.loop.run_until(lambda: cluster.read_header().roster_size == 10, timeout_s=30)
        assert Clients(cluster).wait_for_service(timeout_s=30)
        assert [process.is_alive for process in failed_processes] == [True]
        assert cluster.loop.errors == []

import subprocess
import sys

# `ProcessPool` forks, which is unsafe among the threads of the test process.
SCRIPT = """
import asyncio, time
from venire.replica.processes import ProcessPool

async def check_pool():
    task = asyncio.create_task(pool.run())
    await pool.submit(int)
    futures, iteration_count = [pool.submit(abs, -index) for index in range(64)], 0
    while not futures[-1].done():
        time.sleep(0.05)
        await asyncio.sleep(0)
        iteration_count += 1
    assert [future.result() for future in futures] == list(range(64))
    assert iteration_count < 48, iteration_count

pool = ProcessPool(1)
asyncio.run(check_pool())
"""


def test_child_finishes_several_jobs_per_iteration_of_a_busy_loop():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, timeout=60)

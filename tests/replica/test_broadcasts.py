import subprocess
import sys

# `ProcessPool` forks, which is unsafe among the threads of the test process.
SCRIPT = """
import asyncio, os, signal
from venire.replica import processes

received_indices = []

def record_index(index):
    received_indices.append(index)

def get_indices():
    return received_indices

async def check_pool():
    task = asyncio.create_task(pool.run())
    pid = await pool.submit(os.getpid)
    os.kill(pid, signal.SIGSTOP)
    try:
        for index in range(3 * max_count):
            pool.broadcast(record_index, index)
    finally:
        os.kill(pid, signal.SIGCONT)
    while index not in (indices := await pool.submit(get_indices)):
        await asyncio.sleep(0.05)
    # The first one was sent to the idle child at once.
    assert indices == [0, *range(2 * max_count, 3 * max_count)], indices

processes._MAX_BROADCAST_COUNT = max_count = 8
pool = processes.ProcessPool(1)
asyncio.run(check_pool())
"""


def test_paused_child_receives_only_the_latest_broadcasts():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, timeout=60)

"""A process that stalls must not conclude that its peers or children did."""

import subprocess
import sys
from unittest.mock import patch

from venire.replica import peers

# `ProcessPool` forks, which is unsafe among the threads of the test process.
POOL_SCRIPT = """
import asyncio, time
from venire.replica.processes import ProcessPool

async def check_pool():
    task = asyncio.create_task(pool.run())
    await pool.submit(abs, 1)
    job = pool.submit(abs, 1)
    time.sleep(1)
    assert pool.is_responsive()
    await job
    job = pool.submit(time.sleep, 3)
    while pool.is_responsive():
        assert not job.done()
        await asyncio.sleep(0.01)
    await job
    assert pool.is_responsive()

pool = ProcessPool(1)
asyncio.run(check_pool())
"""
PAUSED_CHILD_SCRIPT = """
import asyncio, os, signal
from venire.replica.processes import ProcessPool

async def check_pool():
    task = asyncio.create_task(pool.run())
    paused_pid, other_pid = await asyncio.gather(pool.submit(os.getpid), pool.submit(os.getpid))
    assert paused_pid != other_pid
    os.kill(paused_pid, signal.SIGSTOP)
    try:
        assert await asyncio.wait_for(pool.submit(os.getpid), 30) == other_pid
        assert not pool.is_responsive() and not pool.is_stalled()
    finally:
        os.kill(paused_pid, signal.SIGCONT)
    while not pool.is_responsive():
        await asyncio.sleep(0.01)
    assert await asyncio.gather(pool.submit(abs, -1), pool.submit(abs, -2)) == [1, 2]

pool = ProcessPool(2)
asyncio.run(check_pool())
"""


def test_pool_is_unresponsive_only_if_the_child_stalls():
    subprocess.run([sys.executable, "-c", POOL_SCRIPT], check=True, timeout=60)


def test_job_of_a_paused_child_completes_in_another():
    subprocess.run([sys.executable, "-c", PAUSED_CHILD_SCRIPT], check=True, timeout=60)


async def test_peer_is_silent_only_for_the_time_in_which_it_was_polled():
    peer = peers.OutboundPeer(print, peers.PeerBudget(), revocations=None)
    peer.last_received_s -= 10
    with patch.object(peer, "send_message", return_value=True):
        peer.send_poll(0)
        assert peer.get_silence_s() < peers.STATUS_TIMEOUT_S
        for _ in range(4):
            peer.send_poll(0)
    assert peer.get_silence_s() > peers.STATUS_TIMEOUT_S


REPEATED_JOB_SCRIPT = """
import asyncio, os, signal
from venire.replica.processes import ProcessPool

async def check_pool():
    task, discarded_pids = asyncio.create_task(pool.run()), asyncio.Queue()
    paused_pid, other_pid = await asyncio.gather(pool.submit(os.getpid), pool.submit(os.getpid))
    os.kill(paused_pid, signal.SIGSTOP)
    try:
        assert await pool.submit(os.getpid, discard_result=discarded_pids.put_nowait) == other_pid
    finally:
        os.kill(paused_pid, signal.SIGCONT)
    assert await asyncio.wait_for(discarded_pids.get(), 30) == paused_pid

pool = ProcessPool(2)
asyncio.run(check_pool())
"""


def test_second_result_of_a_repeated_job_is_discarded():
    subprocess.run([sys.executable, "-c", REPEATED_JOB_SCRIPT], check=True, timeout=60)

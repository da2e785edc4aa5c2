import subprocess
import sys

# `ProcessPool` forks, which is unsafe among the threads of the test process.
SCRIPT = """
import asyncio, random
from tests.support.signed_log import create_log
from venire.protocol.epochs import Epoch
from venire.replica import processes

def describe_epoch(label, epoch):
    epoch.use_count = getattr(epoch, "use_count", 0) + 1
    return label, epoch.number, epoch.roster_root, epoch.policy_hash, epoch.use_count

def create_epoch(number):
    return Epoch(number, [generator.randbytes(96), b"", generator.randbytes(96)], policy)

async def describe_in_child(epoch):
    *fields, use_count = await pool.submit(describe_epoch, "label", epoch)
    assert fields == ["label", epoch.number, epoch.roster_root, epoch.policy_hash]
    return use_count

async def check_pool():
    task = asyncio.create_task(pool.run())
    epochs = [create_epoch(number) for number in range(processes._CACHED_EPOCH_COUNT + 2)]
    assert [await describe_in_child(epochs[0]) for _ in range(3)] == [1, 2, 3]
    for _ in range(200):
        await describe_in_child(generator.choice(epochs))
    for _ in range(50):  # Each is freed, so that a later one can get its `id`.
        assert await describe_in_child(create_epoch(0)) == 1

generator, policy = random.Random(0), create_log(0, rules_version=3).keys.genesis.policy
pool = processes.ProcessPool(1)
asyncio.run(check_pool())
"""


def test_child_receives_an_epoch_once_and_never_confuses_two():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, timeout=60)

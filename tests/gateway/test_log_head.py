"""A gateway reports a stale end of the public log only while no round arrives."""

from tests.simulation.storage import LOG_NAME
from venire.archive.reads.public_log import PublicLog
from venire.feed.errors import UnavailableError


def fetch_head(cluster):
    process = cluster.machines["gateway-0"].process

    async def fetch_result():
        try:
            return await PublicLog(cluster.archives[process].follower).fetch_head()
        except UnavailableError as error:
            return error

    task = process.start_task(fetch_result())
    assert cluster.loop.run_until(task.done, timeout_s=10)
    return task.result()


def test_gateway_that_receives_rounds_but_misses_its_barrier_gives_no_head(cluster):
    assert fetch_head(cluster).is_current
    cluster.loop.block_links([("gateway-0", LOG_NAME)])
    assert "use another" in str(fetch_head(cluster))


def test_head_is_stale_while_the_beacon_is_down(cluster):
    for machine in cluster.list_machines("signer"):
        machine.process.crash()
    assert not fetch_head(cluster).is_current

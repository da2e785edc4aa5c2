"""GET calls beside the load, for IDs so new that most are pending or still unknown."""

import asyncio
from bisect import bisect
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from random import Random
from typing import Final

import uvloop

from venire.cluster.bench.connections import ConnectionPool, Connector
from venire.cluster.bench.generator import LoadConfig, list_arrivals
from venire.cluster.bench.results import FaultCounts, save_result
from venire.cluster.bench.schedule import Schedule
from venire.service import raise_open_file_limit

_INTERVAL_S: Final = 0.002
_MAX_CONNECTIONS_PER_GATEWAY: Final = 500
# A call reads the request that was submitted up to this long before.
_MAX_AGE_S: Final = 0.1


def poll_requests(
    configs: Sequence[LoadConfig], schedule: Schedule, polls_per_minute: float, directory: Path
) -> None:
    """Read the requests of the first generator of `configs`, and count the responses by status."""
    client, random, counts = configs[0].client, Random(), Counter[str]()
    offsets_s = list_arrivals(configs[0], schedule, 1 / len(configs))
    key_selector = configs[0].create_key_selector()

    def count_response(status: int, body: bytes) -> None:
        counts[f"polls_with_status_{status}"] += 1

    async def send_polls() -> None:
        connector = Connector(client)
        pools = [
            ConnectionPool(url, client.api_key, connector, max_size=_MAX_CONNECTIONS_PER_GATEWAY)
            for url in client.gateway_urls
        ]
        poll_count = 0
        while (now_s := schedule.measure_offset()) < schedule.duration_s:
            while poll_count < now_s * polls_per_minute / 60:
                index = bisect(offsets_s, now_s - random.uniform(0, _MAX_AGE_S))
                request_id = f"{configs[0].id_prefix}-{index}"
                api_key = key_selector.select_key(request_id)
                random.choice(pools).get_request(request_id.encode(), count_response, api_key)
                poll_count += 1
            await asyncio.sleep(_INTERVAL_S)
        save_result(directory, FaultCounts(counts=dict(counts)))
        for pool in pools:
            pool.close()

    raise_open_file_limit()
    uvloop.run(send_polls())

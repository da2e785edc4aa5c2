"""No cache and no single node can stall the model downloads of the others."""

import asyncio
from types import SimpleNamespace

import pytest

from venire.gateway.delivery import models
from venire.gateway.delivery.caches import Cache
from venire.gateway.delivery.links import Link
from venire.gateway.delivery.publisher import Publisher
from venire.model.weights import get_model_path
from venire.protocol.messages import MODEL_CHUNK_SIZE_BYTES, FetchModel
from venire.runtime import cancel_tasks
from venire.transport.blobs import CacheDescription, parse_cache_url
from venire.transport.rates import TokenBucket

MODEL_ID = bytes(32)


class RecordingRelay:
    def __init__(self):
        self.sent_bytes, self.commands = 0, []

    def send_message(self, command):
        self.commands.append(command)


def create_link(key_index):
    link = Link(RecordingRelay(), 0, SimpleNamespace(public_key=bytes([key_index]) * 96), 0)
    link.model_ids = (MODEL_ID,)
    return link


@pytest.fixture
async def server(tmp_path, monkeypatch):
    """Its clock stands still, so no slot expires and no busy cache becomes idle."""
    clock = SimpleNamespace(monotonic=lambda: 1.0)
    monkeypatch.setattr(models, "time", clock)
    monkeypatch.setattr("venire.gateway.delivery.caches.time", clock)
    get_model_path(tmp_path, MODEL_ID).write_bytes(bytes(MODEL_CHUNK_SIZE_BYTES))
    config = SimpleNamespace(name="gateway-0", origin_listen_address=None)
    publisher = Publisher(config, {bytes([255]) * 96: create_link(255)})
    server = models.ModelServer(tmp_path, publisher, TokenBucket(tokens_per_second=0, capacity=0))
    task = asyncio.create_task(server.run())
    yield server
    await cancel_tasks(task)


async def count_served_links(links, *, poll_count):
    for _ in range(poll_count):
        if all(link.relay.commands for link in links):
            break
        await asyncio.sleep(models._POLL_INTERVAL_S)
    return sum(bool(link.relay.commands) for link in links)


@pytest.mark.parametrize(("bytes_per_s", "poll_count"), [(100, 20), (300_000, 250)])
async def test_chunks_go_directly_if_the_caches_are_too_slow(server, bytes_per_s, poll_count):
    cache = Cache("http://cache.invalid", parse_cache_url("http://cache.invalid"))
    cache.description = CacheDescription(1, 1, bytes([255]) * 96)
    cache.check_time_s, cache.bytes_per_s = 1, bytes_per_s
    server._publisher.pool._caches.append(cache)
    links = list(map(create_link, range(6)))
    for link in links:
        server.handle_query(link, FetchModel(MODEL_ID, 0, True))
    assert await count_served_links(links, poll_count=poll_count) >= models._MAX_CHUNKS_IN_FLIGHT


async def test_reconnecting_node_holds_one_slot(server):
    for offset in range(8):
        server.handle_query(link := create_link(0), FetchModel(MODEL_ID, offset))
        await count_served_links([link], poll_count=3)
        link.is_open = False
    links = list(map(create_link, range(1, models._MAX_CHUNKS_IN_FLIGHT)))
    for link in links:
        server.handle_query(link, FetchModel(MODEL_ID, 0))
    assert await count_served_links(links, poll_count=20) == len(links)


async def test_saturated_cache_does_not_delay_every_later_chunk(server):
    await test_chunks_go_directly_if_the_caches_are_too_slow(server, 300_000, 250)
    server._send_times_s.clear()
    links = list(map(create_link, range(6, 6 + models._MAX_CHUNKS_IN_FLIGHT)))
    for link in list(server._latest_queries):
        server.remove_link(link)
    for link in links:
        server.handle_query(link, FetchModel(MODEL_ID, 0, True))
    assert await count_served_links(links, poll_count=20) == len(links)


async def test_chunks_wait_for_a_cache_again_after_its_saturation(server):
    await test_chunks_go_directly_if_the_caches_are_too_slow(server, 300_000, 250)
    for link in list(server._latest_queries):
        server.remove_link(link)
    server._publisher.pool._caches[0].idle_time_s = 60
    models.time.monotonic = lambda: 1.0 + models._MAX_CACHE_DELAY_S
    server.handle_query(link := create_link(6), FetchModel(MODEL_ID, 0, True))
    assert await count_served_links([link], poll_count=5) == 0

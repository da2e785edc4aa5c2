"""What dishonest caches and checkers must not achieve against honest ones."""

import asyncio
from contextlib import suppress
from functools import partial
from http import HTTPStatus

import pytest
from msgspec.structs import replace

from tests.delivery.harness import count_open_streams, get_cache_url, list_keys, wait_until
from tests.delivery.test_tasks import FAULTS
from tests.support.ports import allocate_address
from venire.clock import read_clock_ms
from venire.gateway.delivery.links import deliver_message
from venire.protocol import messages
from venire.transport import blobs
from venire.transport.blob_client import BlobClient
from venire.transport.blob_server import BlobServer, encode_response
from venire.transport.dialing import parse_address

# Beyond what a cache on loopback may need, and far within the tests' fetch timeout of 30 s.
LATE_DELAY_S = 0.3


async def test_fifth_that_is_half_of_one_task_excludes_no_cache(network):
    network.start_gateway()
    nodes, _ = await network.add_nodes(50), await network.add_caches(1)
    links = [network.links[key] for key in list_keys(nodes)]
    await network.run_task(nodes[:19])
    for digest in list(network.sender._publisher._publications):
        for link in links[:10]:
            network.sender.handle_message(link, messages.CacheMiss(digest))
    assert network.sender.get_failed_addresses() == []


@pytest.mark.parametrize(("period", "is_excluded"), [(1, True), (6, False)])
async def test_reports_of_half_of_the_checkers_exclude_a_cache_only_if_they_recur(
    network, period, is_excluded
):
    network.start_gateway()
    nodes, _ = await network.add_nodes(19), await network.add_caches(1)
    for index in range(6 * period):
        await network.run_task(nodes, network.build_task(text_size=500))
        *_, digest = network.sender._publisher._publications
        for key in list_keys(nodes[:10]) if index % period == 0 else ():
            network.sender.handle_message(network.links[key], messages.CacheMiss(digest))
    assert bool(network.sender.get_failed_addresses()) == is_excluded


async def test_node_does_not_reopen_a_stream_that_sent_unrequested_stripes(network):
    network.start_gateway()
    [node], [cache] = await network.add_nodes(1), await network.add_caches(1)
    await network.open_streams([node])
    [connection], [session] = cache._cache.streams.values(), node._sessions
    streams = list(session.streams.values())
    connection.send_response(b"%x\r\n%b\r\n" % (60_000, bytes(60_000)) * 5)
    await wait_until(lambda: count_open_streams(node) == 0)
    network.sender._subscriptions.connect_nodes(network.links.values())
    await network.run_task([node])  # The node handles its gateway's messages in order.
    assert [stream for stream in session.streams.values() if stream not in streams] == []


async def test_node_reopens_a_stream_that_sent_the_stripes_of_expired_tasks(network):
    network.start_gateway()
    nodes, _ = await network.add_nodes(5), await network.add_caches(1)
    await network.open_streams(nodes)
    for _ in range(5):
        task = network.build_task(text_size=15_000, sent_ms=read_clock_ms() - 120_000)
        replies = network.replies[task.task_id] = []
        assert network.sender.send_task(task, list_keys(nodes)).cached_keys
        await wait_until(lambda replies=replies: len(replies) == len(nodes))
    await wait_until(lambda: not any(map(count_open_streams, nodes)))
    await network.open_streams(nodes)


async def test_node_does_not_redial_a_cache_that_sent_oversized_descriptions(network, monkeypatch):
    network.start_gateway()
    [node], [cache] = await network.add_nodes(1), await network.add_caches(1)
    # Like an HTTP cache, it gets no streams.
    message = messages.ConnectCaches((0,))
    monkeypatch.setattr(
        network.sender._subscriptions,
        "connect_nodes",
        lambda links: deliver_message(message, links),
    )
    cache._cache._description = encode_response(HTTPStatus.OK, bytes(200_000))
    quota = node._blob_client.get_quota(blobs.parse_cache_url(get_cache_url(cache)))
    async with asyncio.timeout(60):
        while not quota.is_exceeded():
            network.sender._subscriptions.connect_nodes([network.links[list_keys([node])[0]]])
            await asyncio.sleep(0.05)
    dialed_urls = []
    node._blob_client.open_connection = dialed_urls.append
    network.sender._subscriptions.connect_nodes(network.links.values())
    await network.run_task([node])  # The node handles its gateway's messages in order.
    assert dialed_urls == []


async def test_uploads_to_a_cache_port_do_not_pause_its_node(network):
    network.start_gateway()
    config = replace(network.create_node_config(is_cache=True), bandwidth_limit_mbit_s=1)
    await network.wait_for_model([node := network.start_node(config)], network.keys.model_id)
    for _ in range(200):
        reader, writer = await asyncio.open_connection(*parse_address(config.cache_listen_address))
        writer.write(b"POST / HTTP/1.1\r\nContent-Length: 200000\r\n\r\n" + bytes(200_000))
        with suppress(ConnectionError):
            assert await reader.read() == b""
        writer.transport.abort()
    assert node.meter.find_pause_reason() == ""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a charge for them lets anyone pause the node"
)
async def test_uploads_to_a_cache_port_count_as_its_traffic(network):
    network.start_gateway()
    config = network.create_node_config(is_cache=True)
    await network.wait_for_model([node := network.start_node(config)], network.keys.model_id)
    request = b"POST / HTTP/1.1\r\nContent-Length: 4000\r\n\r\n" + bytes(4_000)
    expected_bytes = node.meter._report.received_bytes + 200 * len(request)
    for _ in range(200):
        reader, writer = await asyncio.open_connection(*parse_address(config.cache_listen_address))
        writer.write(request)
        writer.write_eof()
        with suppress(ConnectionError):
            await reader.read()
        writer.transport.abort()
    assert node.meter._report.received_bytes >= expected_bytes


async def test_cache_port_runs_up_a_bounded_debt_in_the_grace_time(network, monkeypatch):
    monkeypatch.setattr("venire.node.node._PAUSE_GRACE_S", 3_600)
    network.start_gateway()
    config = replace(network.create_node_config(is_cache=True), bandwidth_limit_mbit_s=0.01)
    await network.wait_for_model([node := network.start_node(config)], network.keys.model_id)
    client, url = BlobClient(allows_private_addresses=True), get_cache_url(node)
    for _ in range(500):
        await client.fetch_body(
            blobs.parse_cache_url(url), blobs.DESCRIPTION_PATH, max_size_bytes=0, timeout_s=60
        )
    client.close()
    assert 0 < node.meter.compute_bandwidth_debt_s() < 15


async def test_next_task_goes_directly_after_every_checker_fell_back(network, monkeypatch):
    monkeypatch.setattr(blobs, "_TIMEOUT_MARGIN_MS", 3_600_000)
    network.start_gateway()
    nodes, caches = await network.add_nodes(16), await network.add_caches(2)
    for cache in caches:
        cache.alter_response = FAULTS["stall"]
    task = network.build_task()
    replies = network.replies[task.task_id] = []
    # A checker sends FetchTask after one timeout, and CacheMiss only after three.
    for key in network.sender.send_task(task, list_keys(nodes)).cached_keys:
        network.sender.handle_message(network.links[key], messages.FetchTask(task.task_id))
    await wait_until(lambda: len(replies) == len(nodes))
    task = network.build_task()
    network.replies[task.task_id] = []
    assert not network.sender.send_task(task, list_keys(nodes)).cached_keys


async def test_fallbacks_of_a_minority_suspend_no_cache(network):
    network.start_gateway()
    nodes, _ = await network.add_nodes(16), await network.add_caches(2)
    await network.run_task(nodes, task := network.build_task())
    for key in list_keys(nodes[:8]) * 2:
        network.sender.handle_message(network.links[key], messages.FetchTask(task.task_id))
    assert network.sender.count_usable_caches() == 2


async def test_cache_whose_stripes_always_arrive_after_the_votes_is_excluded(network):
    network.start_gateway()
    nodes, [cache, *_] = await network.add_nodes(8), await network.add_caches(6)
    responses = []
    cache._cache._send_blob = lambda *arguments: responses.append(arguments)
    for _ in range(10):
        await network.run_task(nodes)
        await wait_until(
            lambda: len(responses) == len(nodes) or network.sender.get_failed_addresses()
        )
        await asyncio.sleep(LATE_DELAY_S)
        while responses:
            cache.send_blob(*responses.pop())
    assert network.sender.get_failed_addresses() == [get_cache_url(cache)]


async def test_cache_that_is_only_sometimes_late_is_not_reported(network):
    network.start_gateway()
    nodes, [cache, *_] = await network.add_nodes(8), await network.add_caches(6)
    loop, sessions = asyncio.get_running_loop(), [item for node in nodes for item in node._sessions]

    def list_late_counts():
        return [session.late_counts[get_cache_url(cache)] for session in sessions]

    for _ in range(6):
        cache._cache._send_blob = partial(loop.call_later, LATE_DELAY_S, cache.send_blob)
        await network.run_task(nodes)
        await asyncio.sleep(LATE_DELAY_S)
        cache._cache._send_blob = cache.send_blob
        while any(list_late_counts()):
            await network.run_task(nodes)
    assert network.message_counts[messages.CacheMiss] == 0


async def test_cache_cannot_direct_blobs_to_another_node(network):
    network.start_gateway()
    nodes, [victim] = await network.add_nodes(5), await network.add_nodes(1)
    address = allocate_address()
    server = BlobServer(blobs.CacheDescription(1, 50, *list_keys([victim])))
    network.tasks[server] = asyncio.create_task(server.serve_address(address))
    network.sender.set_epoch(network._build_epoch((f"http://{address}",)))
    await wait_until(lambda: network.sender.count_usable_caches() or server.sent_bytes > 500)
    start_bytes = victim.report.received_bytes
    network.sender.prepare_inputs(network.build_task(), len(nodes))
    await network.run_task([victim], network.build_task(text_size=10))
    assert victim.report.received_bytes - start_bytes < 4000

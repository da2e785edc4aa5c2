"""Tasks reach every node, directly or through caches, whatever the caches do."""

import asyncio
import shutil
import subprocess
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from tests.delivery.harness import count_open_streams, get_cache_url, list_keys, wait_until
from tests.support.fakes import FakeEngine
from tests.support.ports import allocate_address
from venire.gateway.delivery import relay, sender, subscriptions
from venire.node.execution import run_task
from venire.node.node import MembershipEndedError
from venire.protocol import messages
from venire.protocol.messages import CacheMiss, FetchTask
from venire.runtime import cancel_tasks
from venire.transport import blobs
from venire.transport.compression import decode_claim_outputs

TASK_SIZE_BYTES = 16_000
FAULTS = {
    "stall": lambda response: b"",
    "truncate": lambda response: response[:-3],
    "corrupt": lambda response: response[:-3] + bytes([response[-3] ^ 1]) + response[-2:],
    "garbage": lambda response: response[5:],
    "oversize": lambda response: (
        b"HTTP/1.1 200 OK\r\nContent-Length: 999999\r\n\r\n" + response * 4
    ),
}


def record_responses(caches):
    responses = []
    for cache in caches:
        cache.alter_response = lambda response: responses.append(response) or response
    return responses


async def test_caches_carry_the_task_and_see_only_ciphertext(network):
    network.start_gateway()
    nodes, task = await network.add_nodes(16), network.build_task()
    responses = record_responses(await network.add_caches(8))
    start_bytes = network.relay.sent_bytes
    network.sender.prepare_inputs(replace(task, task_id=0, draw=None), len(nodes))
    assert (network.relay.sent_bytes - start_bytes) // TASK_SIZE_BYTES == 2
    delivery = await network.run_task(nodes, task)
    assert sorted(delivery.cached_keys) == sorted(list_keys(nodes))
    assert (network.relay.sent_bytes - start_bytes) // TASK_SIZE_BYTES == 2
    await wait_until(lambda: len(responses) == 6 * 16)
    assert max(map(len, responses)) < TASK_SIZE_BYTES / 2
    # Compression alone would leave random texts intact.
    assert not any(text[:16] in response for text in task.inputs for response in responses)


async def test_gateway_sends_directly_within_its_budget(network):
    network.start_gateway(max_direct_mbit_s=4)
    nodes, _ = await network.add_nodes(16), await network.add_caches(2)
    assert not (await network.run_task(nodes)).cached_keys
    delivery = await network.run_task(nodes, network.build_task(request_count=16))
    assert len(delivery.cached_keys) == 16


@pytest.mark.parametrize("is_published", [False, True])
async def test_task_waits_for_busy_caches_rather_than_exceed_the_direct_budget(
    network, is_published
):
    network.start_gateway()
    nodes, _, task = await network.add_nodes(6), await network.add_caches(6), network.build_task()
    network.sender.prepare_inputs(task, len(nodes) * is_published)
    for cache in network.sender._pool.working_set:
        cache.reserve_time(cache.bytes_per_s)
    assert len((await network.run_task(nodes, task)).cached_keys) == 6


@pytest.mark.parametrize("has_streams", [False, True])
@pytest.mark.parametrize("fault", FAULTS)
async def test_three_bad_caches_cost_no_timeout(network, monkeypatch, fault, has_streams):
    monkeypatch.setattr(blobs, "_TIMEOUT_MARGIN_MS", 3_600_000)
    network.start_gateway()
    nodes, caches = await network.add_nodes(8), await network.add_caches(6)
    await network.open_streams(nodes if has_streams else [])
    for cache in caches[:3]:
        cache.alter_response = FAULTS[fault]
    assert len((await network.run_task(nodes)).cached_keys) == 8
    assert network.message_counts[FetchTask] == 0


@pytest.mark.parametrize("has_streams", [False, True])
@pytest.mark.parametrize("fault", FAULTS)
async def test_nodes_fall_back_to_the_gateway_if_every_cache_fails(
    network, monkeypatch, fault, has_streams
):
    if has_streams or fault in ("stall", "truncate"):
        monkeypatch.setattr(blobs, "_TIMEOUT_MARGIN_MS", 1)
    network.start_gateway()
    nodes, caches = await network.add_nodes(16), await network.add_caches(2)
    await network.open_streams(nodes if has_streams else [])
    for cache in caches:
        cache.alter_response = FAULTS[fault]
    assert len((await network.run_task(nodes)).cached_keys) == 16
    assert network.message_counts[FetchTask] == 16
    await wait_until(lambda: network.sender.count_usable_caches() == 0)
    assert not (await network.run_task(nodes)).cached_keys


async def test_gateway_excludes_and_reports_only_the_bad_cache(network):
    network.start_gateway()
    nodes, caches = await network.add_nodes(16), await network.add_caches(6)
    caches[0].alter_response = FAULTS["corrupt"]
    for _ in range(3):
        assert len((await network.run_task(nodes)).cached_keys) == 16
        await wait_until(lambda: network.message_counts[CacheMiss] >= 16)
    assert network.sender.get_failed_addresses() == [get_cache_url(caches[0])]
    assert (network.message_counts[CacheMiss], network.message_counts[FetchTask]) == (16, 0)


async def test_caches_that_other_gateways_report_are_used_last(network):
    network.start_gateway()
    nodes, caches = await network.add_nodes(6), await network.add_caches(9)
    responses = record_responses(caches[:3])
    network.sender.set_reported_addresses(map(get_cache_url, caches[:3]))
    await network.run_task(nodes, network.build_task(text_size=500))
    assert (responses, network.sender.get_failed_addresses()) == ([], [])
    network.sender.set_reported_addresses(map(get_cache_url, caches))
    assert len((await network.run_task(nodes)).cached_keys) == 6


async def test_node_dials_no_private_cache_and_its_misses_exclude_none(network):
    network.start_gateway()
    nodes = await network.add_nodes(16) + await network.add_nodes(4, allows_private_caches=False)
    responses = record_responses(await network.add_caches(1))
    for _ in range(5):
        await network.run_task(nodes, network.build_task(text_size=500))
    assert (len(responses), network.message_counts[FetchTask]) == (5 * 16, 5 * 4)
    assert network.sender.count_usable_caches() == 1


async def test_nodes_survive_the_exit_of_a_connected_cache(network):
    network.start_gateway()
    nodes, [cache] = await network.add_nodes(8), await network.add_caches(1)
    await network.run_task(nodes)
    await cancel_tasks(network.tasks[cache])
    await network.run_task(nodes)
    assert network.message_counts[FetchTask] == 8


async def test_gateway_repeats_a_task_once_and_only_to_its_recipients(network):
    network.start_gateway()
    nodes, _ = await network.add_nodes(8), await network.add_caches(1)
    await network.run_task(nodes[1:], task := network.build_task())
    start_bytes = network.relay.sent_bytes
    for key in list_keys(nodes[:2]) * 3:
        network.sender.handle_message(network.links[key], FetchTask(task.task_id))
    assert (network.relay.sent_bytes - start_bytes) // TASK_SIZE_BYTES == 1


async def test_caches_forward_stripes_without_a_request(network, monkeypatch):
    monkeypatch.setattr(subscriptions, "CONNECT_INTERVAL_S", 0.1)
    network.start_gateway()
    nodes, _ = await network.add_nodes(8), await network.add_caches(6)
    await wait_until(lambda: all(count_open_streams(node) == 6 for node in nodes))
    for _ in range(8):
        assert (await network.run_task(nodes)).round_trip_count == 1
    assert not any(node._blob_client.idle_connections for node in nodes)
    assert network.message_counts == {}


async def test_large_stripes_are_sent_only_on_request(network):
    network.start_gateway()
    nodes, _ = await network.add_nodes(5), await network.add_caches(2)
    await network.open_streams(nodes)
    task = network.build_task(text_size=messages.MAX_FORWARDED_SIZE_BYTES // 3)
    assert (await network.run_task(nodes, task)).round_trip_count == 2
    assert [count_open_streams(node) for node in nodes] == [2] * 5
    assert network.message_counts == {}


@pytest.mark.parametrize("data", [b"1\r\nx\r\n" * 5, b"fffff\r\n" + bytes(200_000)], ids=len)
async def test_node_closes_a_stream_that_sends_unexpected_data(network, data):
    network.start_gateway()
    [node], [cache] = await network.add_nodes(1), await network.add_caches(1)
    await network.open_streams([node])
    [connection] = cache._cache.streams.values()
    connection.send_response(data)
    await wait_until(lambda: count_open_streams(node) == 0)


async def test_largest_task_and_a_large_claim_arrive_whole(network):
    network.start_gateway()
    nodes = await network.add_nodes(2)
    task = network.build_task(
        text_size=65_536, request_count=256, draw=None, segment_count=6, returns_inner_outputs=True
    )
    await network.run_task(nodes, task)
    outputs = decode_claim_outputs(
        network.replies[task.task_id][0], request_count=6 * 256, max_size_bytes=2**24
    )
    assert outputs == tuple(
        item for items in run_task(FakeEngine(), task).outputs for item in items
    )
    await network.run_task(nodes)


async def test_worker_task_overtakes_the_frames_of_other_links(network, monkeypatch):
    network.start_gateway()
    *checkers, worker = await network.add_nodes(4)
    link_ids, write_chunk = [], relay._NodeLink.write_chunk

    def record_write(link):
        if size_bytes := write_chunk(link):
            link_ids.append(link._link_id)
        return size_bytes

    monkeypatch.setattr(relay._NodeLink, "write_chunk", record_write)
    await asyncio.gather(
        network.run_task(checkers), network.run_task([worker], network.build_task(draw=None))
    )
    assert link_ids == [network.links[key].link_id for key in list_keys([worker, *checkers])]


async def test_node_reads_the_cached_task_of_link_version_3(network, monkeypatch):
    def encode_task(task):
        return zstandard.compress(
            msgspec.msgpack.encode(msgspec.to_builtins(task, builtin_types=[bytes])[:13])
        )

    def build_cached_task(*fields, is_compressed):
        return ("CachedTask", *fields[:5])

    network.start_gateway()
    nodes, _ = await network.add_nodes(8), await network.add_caches(1)
    monkeypatch.setattr(sender, "compress_inputs", lambda task: task)
    monkeypatch.setattr(sender, "msgspec", Mock(**{"msgpack.encode": encode_task}))
    monkeypatch.setattr(
        sender, "messages", SimpleNamespace(**vars(messages) | {"CachedTask": build_cached_task})
    )
    assert len((await network.run_task(nodes)).cached_keys) == 8
    assert network.message_counts[FetchTask] == 0


async def test_outdated_node_is_told_to_upgrade(network, monkeypatch):
    monkeypatch.setattr(
        "venire.node.node.messages", SimpleNamespace(**vars(messages) | {"LINK_VERSION": 3})
    )
    network.start_gateway()
    node = network.start_node(network.create_node_config())
    with pytest.raises(MembershipEndedError, match=r"link version 3.*upgrade venire"):
        await network.tasks.pop(node)
    assert not network.links


@pytest.mark.parametrize("cache_count", [0, 3])
async def test_inputs_are_compressed_once_for_workers_and_checkers(
    network, monkeypatch, cache_count
):
    network.start_gateway()
    nodes, _ = await network.add_nodes(8), await network.add_caches(cache_count)
    monkeypatch.setattr(sender, "_COMPRESSION_REUSE_TIME_S", 3_600)
    monkeypatch.setattr(sender, "compress_inputs", compress := Mock(wraps=sender.compress_inputs))
    inputs = network.build_task().inputs
    for node in nodes[:2]:
        await network.run_task([node], network.build_task(inputs=inputs, draw=None))
    await network.run_task(nodes, network.build_task(inputs=inputs))
    assert compress.call_count == 1


@pytest.mark.skipif(not shutil.which("nginx"), reason="needs nginx")
@pytest.mark.parametrize("pull_time_s", [0, 0.3])
async def test_shipped_nginx_configuration_pulls_each_blob_once(network, tmp_path, pull_time_s):
    cache_address, origin_address = allocate_address(), allocate_address()
    configuration = (
        (Path(__file__).parents[2] / "nginx/venire-cache.conf")
        .read_text()
        .replace("listen 7400", f"listen {cache_address}")
        .replace("127.0.0.1:7401", allocate_address())
        .replace("127.0.0.1:7410", origin_address)
        .replace("/dev/shm/venire-cache", "cache")
    )
    for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"):
        configuration += f"{name}_temp_path temporary;"
    (tmp_path / "nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ {configuration} }}"
    )
    network.start_gateway(origin_listen_address=origin_address)
    network.sender._publisher.origin._send_blob = lambda connection, response: (
        asyncio.get_running_loop().call_later(pull_time_s, connection.send_response, response)
    )
    nodes, task = await network.add_nodes(8), network.build_task()
    with subprocess.Popen(["nginx", "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            await network.list_caches([f"http://{cache_address}"])
            network.sender.prepare_inputs(task, len(nodes))
            assert len((await network.run_task(nodes, task)).cached_keys) == 8
        finally:
            process.kill()
    assert network.message_counts[FetchTask] == 0
    origin_bytes = network.sender.get_counts()["sent_bytes"] - network.relay.sent_bytes
    assert origin_bytes // TASK_SIZE_BYTES == 1
    assert {task.inputs[0][:16] in path.read_bytes() for path in tmp_path.glob("cache/*")} == {
        False
    }


async def test_distance_of_a_cache_is_that_of_its_link_even_if_that_opens_late(network):
    network.start_gateway()
    [node] = await network.add_nodes(1, is_cache=True)
    link = network.links.pop(*list_keys([node]))
    link.round_trip_ms, pool = 123, network.sender._pool
    listing = asyncio.create_task(network.list_caches([get_cache_url(node)]))
    await wait_until(lambda: any(cache.check_time_s > 0 for cache in pool._caches))
    network.links[link.join.public_key] = link
    await listing
    assert [cache.round_trip_ms for cache in pool.working_set] == [123]

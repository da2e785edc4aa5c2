"""Tasks reach every node, directly or through caches, whatever the caches do."""

import asyncio
import shutil
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.delivery.harness import list_keys, wait_until
from tests.support.fakes import FakeEngine
from tests.support.ports import allocate_address
from venire.gateway.delivery.uplink import Uplink
from venire.node import fetching
from venire.node.execution import run_task
from venire.protocol.messages import CacheMiss, FetchTask
from venire.runtime import cancel_tasks
from venire.transport.compression import decode_claim_outputs

TASK_SIZE_BYTES = 16_000
FAULTS = {
    "stall": lambda response: b"",
    "truncate": lambda response: response[:-1],
    "corrupt": lambda response: response[:-1] + bytes([response[-1] ^ 1]),
    "garbage": lambda response: response[5:],
    "oversize": lambda response: (
        b"HTTP/1.1 200 OK\r\nContent-Length: 999999\r\n\r\n" + response * 4
    ),
}


async def test_caches_carry_the_task_and_see_only_ciphertext(network):
    network.start_gateway()
    nodes, responses, task = await network.add_nodes(16), [], network.build_task()
    for cache in await network.add_caches(2):
        cache.alter_response = lambda response: responses.append(response) or response
    start_bytes = network.relay.sent_bytes
    network.sender.prepare_inputs(replace(task, task_id=0, draw=None), len(nodes))
    assert network.relay.sent_bytes - start_bytes > 2 * TASK_SIZE_BYTES
    delivery = await network.run_task(nodes, task, direct_nodes=nodes[:1])
    assert sorted(delivery.cached_keys) == sorted(list_keys(nodes[1:]))
    sent_bytes = network.relay.sent_bytes - start_bytes
    assert 3 * TASK_SIZE_BYTES < sent_bytes < 4 * TASK_SIZE_BYTES
    assert len(responses) == 15
    # Compression alone would leave random texts intact.
    assert not any(text[:16] in responses[0] for text in task.inputs)


async def test_gateway_sends_directly_within_its_budget(network):
    network.start_gateway(max_direct_mbit_s=4)
    nodes, _ = await network.add_nodes(16), await network.add_caches(2)
    assert not (await network.run_task(nodes)).cached_keys
    delivery = await network.run_task(nodes, network.build_task(request_count=16))
    assert 8 < len(delivery.cached_keys) < 16


@pytest.mark.parametrize("fault", FAULTS)
async def test_nodes_fall_back_to_the_gateway_if_every_cache_fails(network, monkeypatch, fault):
    if fault in ("stall", "truncate"):
        monkeypatch.setattr(fetching, "_TIMEOUT_MARGIN_MS", 1)
    network.start_gateway()
    nodes = await network.add_nodes(16)
    for cache in await network.add_caches(2):
        cache.alter_response = FAULTS[fault]
    assert len((await network.run_task(nodes)).cached_keys) == 16
    assert network.message_counts[FetchTask] == 16
    assert not all([(await network.run_task(nodes)).cached_keys for _ in range(8)])


async def test_nodes_ask_the_next_cache_until_the_gateway_excludes_the_bad_one(network):
    network.start_gateway()
    nodes, caches = await network.add_nodes(16), await network.add_caches(2)
    caches[0].alter_response = FAULTS["corrupt"]
    for _ in range(10):
        assert (
            len((await network.run_task(nodes, network.build_task(text_size=500))).cached_keys)
            == 16
        )
    assert network.sender.count_usable_caches() == 1
    assert network.message_counts[FetchTask] == 0
    assert 8 <= network.message_counts[CacheMiss] < 24


async def test_node_dials_no_private_cache_and_its_misses_exclude_none(network):
    network.start_gateway()
    nodes = await network.add_nodes(16) + await network.add_nodes(4, allows_private_caches=False)
    [cache], responses = await network.add_caches(1), []
    cache.alter_response = lambda response: responses.append(response) or response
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


async def test_fallback_and_bypass_wait_for_room_on_the_uplink(network, monkeypatch):
    network.start_gateway()
    nodes, [cache] = await network.add_nodes(6), await network.add_caches(1)
    cache.alter_response = FAULTS["corrupt"]
    with monkeypatch.context() as patch:
        patch.setattr(Uplink, "count_affordable_copies", lambda uplink, size_bytes: 0)
        run = asyncio.create_task(network.run_task(nodes, direct_nodes=nodes))
        await wait_until(lambda: network.message_counts[FetchTask] == 6)
        assert network.sender.get_counts()["direct_tasks"] == 0
    assert len((await run).cached_keys) == network.sender.get_counts()["fallback_tasks"] == 6


async def test_distant_node_connects_to_the_caches_in_use_before_its_first_task(network):
    network.start_gateway()
    nodes, _ = await network.add_nodes(8), await network.add_caches(2)
    network.links[list_keys(nodes)[0]].round_trip_ms = 100
    await network.run_task(nodes[2:])
    await wait_until(lambda: len(nodes[0]._blob_client.idle_connections) == 2)
    assert not nodes[1]._blob_client.idle_connections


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


async def test_version_1_node_gets_concatenated_inputs_directly_and_no_span(network):
    network.start_gateway()
    nodes, tasks = await network.add_nodes(8), []
    [old_key], handle_task = list_keys(nodes[:1]), nodes[0].handle_task
    network.links[old_key].version = 1
    nodes[0].handle_task = lambda session, task: tasks.append(task) or handle_task(session, task)
    await network.add_caches(1)
    task = network.build_task(text_size=1536, segment_index=2, input_segment_index=2)
    assert len((await network.run_task(nodes, task)).cached_keys) == 7
    assert [item.inputs for item in tasks] == [b"".join(task.inputs)]
    sent_bytes = network.relay.sent_bytes
    network.sender.send_task(replace(task, segment_count=2), [old_key])
    assert network.relay.sent_bytes == sent_bytes


@pytest.mark.skipif(not shutil.which("nginx"), reason="needs nginx")
async def test_shipped_nginx_configuration_pulls_each_blob_once(network, tmp_path):
    cache_address, origin_address = allocate_address(), allocate_address()
    configuration = (
        (Path(__file__).parents[2] / "nginx/venire-cache.conf")
        .read_text()
        .replace("listen 7400", f"listen {cache_address}")
        .replace("127.0.0.1:7410", origin_address)
        .replace("/dev/shm/venire-cache", "cache")
    )
    for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"):
        configuration += f"{name}_temp_path temporary;"
    (tmp_path / "nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ {configuration} }}"
    )
    network.start_gateway(origin_listen_address=origin_address)
    nodes, task = await network.add_nodes(8), network.build_task()
    with subprocess.Popen(["nginx", "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            await network.list_caches([f"http://{cache_address}"])
            network.sender.prepare_inputs(task, len(nodes))
            await wait_until(lambda: list(tmp_path.glob("cache/*")))
            assert len((await network.run_task(nodes, task)).cached_keys) == 8
        finally:
            process.kill()
    assert network.message_counts[FetchTask] == 0
    origin_bytes = network.sender.get_counts()["sent_bytes"] - network.relay.sent_bytes
    assert origin_bytes // TASK_SIZE_BYTES == 1
    [path] = tmp_path.glob("cache/*")
    assert task.inputs[0][:16] not in path.read_bytes()

"""A node serves only the models that fit, and repairs those that its disk has damaged."""

import os
import re
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.delivery.harness import list_keys, wait_until
from tests.model.samples import generate_encoder
from venire.model.reference import ReferenceEngine
from venire.model.weights import get_model_path, install_model
from venire.node import downloads
from venire.node.execution import run_task
from venire.protocol.messages import MODEL_CHUNK_SIZE_BYTES, Decline, FetchModel
from venire.runtime import cancel_tasks

MODEL = generate_encoder("typical", layer_count=12, channel_count=256, hidden_channel_count=1280)
CHUNK_COUNT = MODEL.outline.file_size_bytes // MODEL_CHUNK_SIZE_BYTES + 1


@pytest.fixture(autouse=True)
async def start_gateway(network):
    install_model(MODEL, network.directory)
    network.model_ids += (MODEL.model_id,)
    network.start_gateway()


async def start_node(network, memory_limit):
    node = network.start_node(replace(network.create_node_config(), memory_limit=memory_limit))
    await wait_until(lambda: node._downloader.list_errors() or MODEL.model_id in node.engines)
    return node


async def request_vote(network, node):
    """Return the node's reply, and the output root that the reference computes."""
    task = network.build_task(model_id=MODEL.model_id, text_size=4, segment_count=6)
    replies = network.replies[task.task_id] = []
    network.sender.send_task(task, list_keys([node]))
    await wait_until(lambda: replies)
    return replies[0], run_task(ReferenceEngine(MODEL), task).roots[-1]


@pytest.mark.parametrize("is_file_truncated", [False, True])
async def test_corrupt_segment_is_declined_and_restored(network, is_file_truncated):
    node = await start_node(network, "3MB")
    engine = node.engines[MODEL.model_id]
    os.pwrite(engine._network._segments[3].descriptor, b"data", 70_000)
    if is_file_truncated:
        path = get_model_path(node.config.data_directory / "models", MODEL.model_id)
        os.truncate(path, path.stat().st_size - MODEL_CHUNK_SIZE_BYTES)
    reply, _ = await request_vote(network, node)
    assert isinstance(reply, Decline)
    await wait_until(lambda: node.engines.get(MODEL.model_id, engine) is not engine)
    await network.wait_for_model([node], MODEL.model_id)
    vote, expected_root = await request_vote(network, node)
    assert vote.output_root == expected_root
    assert network.message_counts[FetchModel] == CHUNK_COUNT + 2 * is_file_truncated


async def test_file_that_is_corrupt_at_a_restart_is_fetched_again(network):
    node = await start_node(network, "3MB")
    await cancel_tasks(network.tasks[node])
    path = get_model_path(node.config.data_directory / "models", MODEL.model_id)
    data = path.read_bytes()
    path.write_bytes(data[:70_000] + b"data" + data[70_004:])
    node = network.start_node(node.config)
    await wait_until(lambda: MODEL.model_id in node.engines)
    assert path.read_bytes() == data


@pytest.mark.parametrize(
    ("memory_limit", "free_bytes", "expected_error"),
    [
        ("1MB", 10**9, r"need \d\.\d MB of memory, but --memory-limit is 1.0 MB"),
        ("3MB", 2 * 10**6, r"needs \d+\.\d MB more disk space, but .*models has 2.0 MB free"),
    ],
)
async def test_model_that_does_not_fit_is_neither_downloaded_nor_announced(
    network, monkeypatch, memory_limit, free_bytes, expected_error
):
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=free_bytes))
    # The real limit exceeds this model's whole file.
    monkeypatch.setattr(downloads, "MAX_OUTLINE_SIZE_BYTES", 2 * MODEL_CHUNK_SIZE_BYTES - 1)
    node = await start_node(network, memory_limit)
    node._write_status()
    (error,) = node.report.model_errors
    assert re.search(expected_error, error)
    await network.wait_for_model([node], network.keys.model_id)
    assert network.links[list_keys([node])[0]].model_ids == (network.keys.model_id,)
    assert network.message_counts[FetchModel] == 2 < CHUNK_COUNT

"""Model files reach nodes in paced chunks, through caches, and across restarts."""

import socket

import pytest

from tests.delivery.harness import wait_until
from tests.delivery.test_tasks import FAULTS
from tests.model.samples import encode_model, generate_encoder
from tests.support.fakes import FakeEngine
from venire.model.weights import get_model_path
from venire.node import engines
from venire.protocol.messages import MODEL_CHUNK_SIZE_BYTES, FetchModel
from venire.runtime import cancel_tasks

# Its file has four chunks.
MODEL = generate_encoder("typical", hidden_channel_count=2336)
MODEL_DATA, MODEL_ID = encode_model(MODEL), MODEL.model_id


@pytest.fixture(autouse=True)
async def install_model(network, monkeypatch):
    monkeypatch.setattr(engines, "_create_engine", lambda model, directory: FakeEngine())
    get_model_path(network.directory, MODEL_ID).write_bytes(MODEL_DATA)
    network.start_gateway()


@pytest.mark.parametrize(
    ("bad_count", "expected_copy_counts"), [(1, range(3, 9)), (3, range(13, 17))]
)
async def test_rollout_uses_the_caches_that_work(network, bad_count, expected_copy_counts):
    nodes, caches = await network.add_nodes(10), await network.add_caches(3)
    for cache in caches[:bad_count]:
        cache.alter_response = FAULTS["corrupt"]
    network.model_ids += (MODEL_ID,)
    network.send_directory(network.links.values())
    await network.wait_for_model(nodes + caches, MODEL_ID)
    assert network.relay.sent_bytes // len(MODEL_DATA) in expected_copy_counts


@pytest.mark.parametrize(
    ("stored_data", "expected_chunk_count"),
    [
        pytest.param(MODEL_DATA[: 2 * MODEL_CHUNK_SIZE_BYTES + 5], 2, id="torn"),
        pytest.param(bytes(2 * MODEL_CHUNK_SIZE_BYTES), 2 + 4, id="corrupt"),
    ],
)
async def test_restarted_node_resumes_its_download(network, stored_data, expected_chunk_count):
    [node] = await network.add_nodes(1)
    await cancel_tasks(network.tasks[node])
    path = get_model_path(node.config.data_directory / "models", MODEL_ID)
    path.parent.mkdir()
    path.with_suffix(".partial").write_bytes(stored_data)
    network.model_ids += (MODEL_ID,)
    await network.wait_for_model([network.start_node(node.config)], MODEL_ID)
    assert network.message_counts[FetchModel] == expected_chunk_count
    assert list(path.parent.iterdir()) == [path]
    assert path.read_bytes() == MODEL_DATA


async def test_node_that_pipelines_requests_gets_one_chunk(network, caplog):
    caplog.set_level("INFO")
    [node] = await network.add_nodes(1)
    [session], [link] = node._sessions, network.links.values()
    # The kernel then acknowledges less than a chunk.
    session.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    session.transport.pause_reading()
    start_bytes = network.relay.sent_bytes
    for count in (1, 2):
        session.send_message(FetchModel(MODEL_ID, 0))
        end_bytes = start_bytes + count * MODEL_CHUNK_SIZE_BYTES
        await wait_until(lambda end_bytes=end_bytes: network.relay.sent_bytes >= end_bytes)
    await wait_until(lambda: link not in network.sender._model_server._latest_queries)
    assert "FetchModel before" in "".join(getattr(item, "error", "") for item in caplog.records)

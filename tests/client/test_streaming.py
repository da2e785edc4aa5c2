"""The iterator, its window and its workers, and compressed responses."""

import gzip
import itertools
import json
import os
from contextlib import closing, suppress

import psutil
import pytest
import zstandard

from tests.api.harness import create_callers, generate_id
from venire.cli._progress import _Stage
from venire.client import AsyncClient, Client
from venire.client.compression import StreamDecompressor
from venire.client.errors import ConflictError
from venire.client.window import RequestWindow
from venire.client.workers import WorkerError
from venire.protocol.api import InvalidRequestError


@pytest.fixture
def client(shared_cluster):
    with Client.from_config(shared_cluster.config_path) as client:
        yield client


@pytest.fixture
def small_window(monkeypatch):
    """The window is 12 calls of 4 requests, and workers run all but the first two calls."""
    monkeypatch.setattr("venire.client.window.MIN_CALL_SIZE", 4)
    monkeypatch.setattr("venire.client.window._MAX_REQUEST_COUNT", 48)
    monkeypatch.setattr("venire.client.tasks._MAX_LOCAL_ITEM_COUNT", 8)
    monkeypatch.setattr("venire.client.workers._MAX_WORKER_COUNT", 1)
    monkeypatch.setattr("venire.client.asynchronous.count_usable_cores", lambda: 2)


def list_workers():
    children = psutil.Process().children(recursive=True)
    workers = []
    for child in children:
        with suppress(psutil.NoSuchProcess):  # A zombie raises a subclass.
            workers += [child] * ("run_workers" in " ".join(child.cmdline()))
    return workers


def test_endless_input_is_answered_in_order_and_leaves_no_worker(client, small_window):
    texts = (f"Clause {index}." for index in itertools.count())
    with closing(client.iterate_replies(texts)) as replies:
        for index, reply in enumerate(itertools.islice(replies, 60)):
            assert (reply.text, reply.status) == (f"Clause {index}.", "certified")
        assert list_workers()
    assert not list_workers()


@pytest.mark.parametrize("is_fork_server", [False, True])
def test_killed_worker_is_an_error_instead_of_a_hang(client, small_window, is_fork_server):
    replies = client.iterate_replies(itertools.repeat("Clause."))
    with pytest.raises(WorkerError, match="status -9"):
        for _ in replies:
            for worker in list_workers():
                with suppress(psutil.NoSuchProcess):
                    if (worker.ppid() == os.getpid()) == is_fork_server:
                        worker.kill()


@pytest.mark.parametrize("error_type", [ConflictError, InvalidRequestError])
def test_error_follows_the_replies_before_it(client, small_window, error_type):
    request_ids, texts, replies = [generate_id() for _ in range(20)], ["Clause."] * 20, []
    if error_type is ConflictError:
        client.infer("Another text.", request_id=request_ids[14])
    else:
        texts[14] = "x" * 100_000
    with pytest.raises(error_type):
        replies.extend(client.iterate_replies(texts, request_ids=request_ids))
    assert [reply.request_id for reply in replies] == request_ids[:14]


async def test_asynchronous_iterator_reads_a_compressed_response(shared_cluster, monkeypatch):
    def count_chunk(decompressor, chunk):
        chunks.append(chunk)
        return decompress_chunk(decompressor, chunk)

    chunks, decompress_chunk = [], StreamDecompressor.decompress_chunk
    monkeypatch.setattr(StreamDecompressor, "decompress_chunk", count_chunk)
    monkeypatch.setattr("venire.client.endpoint.is_loopback_host", lambda host: False)
    texts = [f"Clause {index}." for index in range(100)]
    async with AsyncClient.from_config(shared_cluster.config_path) as client:
        assert [reply.text async for reply in client.iterate_replies(texts)] == texts
    assert chunks


@pytest.mark.parametrize(
    ("accepted", "expected"),
    [("gzip, ZSTD", "zstd"), ("zstd;q=0, gzip;q=0.5", "gzip"), ("br", None), ("identity", None)],
)
@pytest.mark.parametrize("item_count", [1, 100])
def test_bulk_response_has_an_accepted_encoding(shared_cluster, accepted, expected, item_count):
    items = [{"request_id": generate_id(), "text": "Clause."} for _ in range(item_count)]
    caller, headers = create_callers(shared_cluster)[0], {"Accept-Encoding": accepted}
    response = caller.send_request("POST", "/v1/bulk", {"requests": items}, headers)
    assert response.headers["Content-Encoding"] == expected
    decoders = {
        "gzip": gzip.decompress,
        "zstd": zstandard.ZstdDecompressor().decompressobj().decompress,
    }
    lines = decoders.get(expected, bytes)(response.body).splitlines()
    assert [json.loads(line)["status"] for line in lines] == ["certified"] * item_count


@pytest.mark.parametrize(("capacity", "latency_s"), [(500, 0.3), (15_000, 0.5), (2_000, 5.0)])
def test_window_grows_until_the_network_is_the_limit(capacity, latency_s):
    """The network is a queue that serves `capacity` requests a second, followed by a delay."""
    window, calls, now_s, free_time_s, finished = RequestWindow(deadline_s=600), [], 0.0, 0.0, []
    while now_s < 120:
        while sum(size for _, _, size in calls) < window.request_count:
            free_time_s = max(free_time_s, now_s) + window.call_size / capacity
            calls.append((free_time_s + latency_s, now_s, window.call_size))
        now_s, start_time_s, size = calls.pop(0)
        window.record_call(size, start_time_s=start_time_s, end_time_s=now_s)
        finished += [(size, now_s - start_time_s)] * (now_s > 60)
    assert sum(size for size, _ in finished) > 0.95 * 60 * capacity
    assert max(duration_s for _, duration_s in finished) < 2.5 * latency_s + 6


def test_progress_has_the_recent_rate_and_the_remaining_time(monkeypatch):
    monkeypatch.setattr("time.monotonic", lambda: 0.0)
    stage = _Stage("Certifying", 1_000_000, 100_000)
    assert (
        stage.format_line(5.0) == "Certifying: 100,000 of 1,000,000, none finished in the last 5 s"
    )
    stage.done_count += 150_000
    assert stage.format_line(55.0) == "Certifying: 250,000 of 1,000,000, 3,000/s, 0:04:10 left"

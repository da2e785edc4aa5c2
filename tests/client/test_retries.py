"""Retries of bulk calls, reads and stalled connections, mostly in virtual time."""

import asyncio
import math
from contextlib import nullcontext
from itertools import pairwise
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.client.test_hedging import FakeEndpoint, run_in_virtual_time
from tests.support.network import TENANT_ID
from venire.client import AsyncClient, hedging
from venire.client.bulk import ChunkSubmitter, JobProgress, split_submissions
from venire.client.endpoint import Endpoint, create_session
from venire.client.errors import OverloadedError, UnavailableError
from venire.client.failover import GatewayPool
from venire.client.hedging import HedgedCall
from venire.protocol.api import BulkSubmission, Submission, format_api_key
from venire.protocol.certificate import Reply


class BulkEndpoint(FakeEndpoint):
    url = "fake"
    decode_value = Endpoint.decode_value

    def __init__(self, wait_for_outcome, latency_s):
        super().__init__(latency_s)
        self._wait_for_outcome = wait_for_outcome

    async def stream_lines(self, path, body):
        submissions = msgspec.json.decode(body, type=BulkSubmission).requests
        await self._wait_for_outcome(len(submissions))
        for item in submissions:
            reply = Reply(request_id=item.request_id, status="certified", text=item.text)
            yield msgspec.json.encode(reply)


@pytest.fixture(autouse=True)
def use_loop_time(monkeypatch):
    """Virtual time must also drive code that reads the monotonic clock."""
    clock = type("Clock", (), {"monotonic": lambda: asyncio.get_running_loop().time()})
    monkeypatch.setattr("venire.client.bulk.time", clock, raising=False)


def get_elapsed_s():
    return asyncio.get_running_loop().time() - 1000


async def submit_chunk(wait_for_outcome, *, latency_s=0.01, gateway_count=3, **options):
    """Submit two requests with a deadline of 600 s, and return the elapsed time."""

    async def accept_reply(endpoint, reply, submission):
        return reply

    results = {}
    [chunk] = split_submissions([Submission("a", "A."), Submission("b", "B.")])
    await ChunkSubmitter(
        pool=GatewayPool([BulkEndpoint(wait_for_outcome, latency_s) for _ in range(gateway_count)]),
        check_reply=accept_reply,
        handle_result=results.__setitem__,
        pending=chunk,
        max_resubmission_count=0,
        deadline_s=600,
        retry_timeout_s=10,
        **options,
    ).run()
    assert [results[index].request_id for index in range(2)] == ["a", "b"]
    return get_elapsed_s()


@pytest.mark.parametrize(
    "failures",
    [
        [(1, OverloadedError)] * 15 + [(0, UnavailableError)],
        [(1, UnavailableError)] * 100,
        [(1, UnavailableError), (12, UnavailableError)],
    ],
    ids=["restart after backoff", "outage", "separate restarts"],
)
def test_chunk_survives_failures_before_its_deadline(failures):
    remaining_failures = list(failures)

    async def fail_in_order(item_count):
        if item_count == 1:
            await asyncio.Event().wait()
        if remaining_failures:
            delay_s, error_type = remaining_failures.pop(0)
            await asyncio.sleep(delay_s)
            raise error_type("injected")

    run_in_virtual_time(submit_chunk(fail_in_order))
    assert remaining_failures == []


def test_chunk_fails_at_the_retry_timeout_after_its_deadline():
    async def reject_call(item_count):
        raise UnavailableError("injected")

    async def measure_failure_s():
        with pytest.raises(UnavailableError, match="injected"):
            await submit_chunk(reject_call)
        return get_elapsed_s()

    assert run_in_virtual_time(measure_failure_s()) == pytest.approx(610, abs=0.1)


@pytest.mark.parametrize(("latency_s", "max_call_count"), [(0.01, 1), (0.5, 4), (2, 6)])
def test_queued_chunk_keeps_its_call_at_any_round_trip_time(latency_s, max_call_count):
    item_counts = []

    async def wait_in_queue(item_count):
        item_counts.append(item_count)
        await asyncio.sleep(60)

    run_in_virtual_time(submit_chunk(wait_in_queue, latency_s=latency_s))
    assert item_counts.count(2) <= max_call_count


@pytest.mark.parametrize("gateway_count", [1, 3])
def test_chunk_leaves_a_stalled_connection_to_a_ready_gateway(gateway_count):
    delays_s = [math.inf]

    async def stall_first_call(item_count):
        await asyncio.sleep(delays_s.pop() if delays_s else 0.1)

    assert run_in_virtual_time(submit_chunk(stall_first_call, gateway_count=gateway_count)) < 10


@pytest.mark.parametrize("gateway_count", [1, 3])
def test_call_is_repeated_when_its_attempt_at_every_gateway_stalls(gateway_count):
    delays_s = [math.inf] * gateway_count

    async def call_gateway(endpoint):
        await asyncio.sleep(delays_s.pop() if delays_s else 0.1)
        return get_elapsed_s()

    async def run_call():
        pool = GatewayPool([FakeEndpoint(0.01) for _ in range(gateway_count)])
        return await HedgedCall(pool, call_gateway).run(20)

    assert run_in_virtual_time(run_call()) < 6


async def test_repeated_attempt_takes_no_connection_that_was_idle_during_the_stall(monkeypatch):
    monkeypatch.setattr(hedging, "_STALL_TIMEOUT_S", 0.05, raising=False)
    barrier, stalled_transports, stalled_paths = asyncio.Barrier(12), set(), []

    async def handle_request(request):
        if request.path == "/warm":
            stalled_transports.add(request.transport)
            await barrier.wait()
        elif request.transport in stalled_transports:
            stalled_paths.append(request.path)
            await asyncio.Event().wait()
        return web.json_response({})

    async with RawTestServer(handle_request) as server, create_session() as session:
        endpoint = Endpoint(session, str(server.make_url("")))
        await asyncio.gather(*(endpoint.fetch_value("/warm", dict) for _ in range(12)))
        pool = GatewayPool([endpoint])
        await HedgedCall(pool, lambda endpoint: endpoint.fetch_value("/call", dict)).run(30)
        await pool.close()
    assert stalled_paths.count("/call") <= 1


def test_get_reply_waits_only_for_the_remaining_time_after_a_restart(genesis_path):
    pending = Reply(request_id="a", status="pending", text="A.")

    class RestartingEndpoint:
        async def fetch_value(self, path, value_type):
            if "wait_ms" in path and get_elapsed_s() < 12:
                await asyncio.sleep(12)
                raise UnavailableError("restarted")
            await asyncio.sleep(int(path.partition("wait_ms=")[2] or 0) / 1000)
            return pending

    async def read_reply():
        api_key = format_api_key(TENANT_ID, b"secret")
        client = AsyncClient(["https://gateway.invalid"], api_key, genesis_path)
        client._pool = GatewayPool([RestartingEndpoint()])
        return await client.get_reply("a", wait_ms=30_000), get_elapsed_s()

    assert run_in_virtual_time(read_reply()) == (pending, pytest.approx(30, abs=0.01))


@pytest.mark.parametrize("has_progress", [False, True])
def test_chunk_retries_a_429_while_other_chunks_get_results(has_progress):
    async def reject_until_backlog_ends(item_count):
        if has_progress:
            progress.result_time_s = asyncio.get_running_loop().time()
        if get_elapsed_s() < 900:
            raise OverloadedError("the queue is full", 429)

    progress = JobProgress()
    with nullcontext() if has_progress else pytest.raises(OverloadedError):
        run_in_virtual_time(submit_chunk(reject_until_backlog_ends, progress=progress))


def test_job_retries_a_429_while_other_jobs_of_the_client_get_results(genesis_path):
    async def reject_small_job(item_count):
        if item_count == 1 and get_elapsed_s() < 50:
            raise OverloadedError("the rate limit is reached", 429)
        await asyncio.sleep(1)

    async def accept_reply(endpoint, reply, submission):
        return reply

    async def run_jobs():
        api_key = format_api_key(TENANT_ID, b"secret")
        client = AsyncClient(["https://gateway.invalid"], api_key, genesis_path)
        client._pool = GatewayPool([BulkEndpoint(reject_small_job, 0.01)])
        client._check_outcome = accept_reply
        small_job = asyncio.create_task(client.infer_many(["A."], deadline_ms=5000))
        while get_elapsed_s() < 50:
            await client.infer_many(["B.", "C."], deadline_ms=5000)
        return await small_job

    assert [reply.text for reply in run_in_virtual_time(run_jobs())] == ["A."]


def test_rejected_call_tries_two_gateways_and_then_one_after_each_wait():
    async def reject_call(endpoint):
        calls.append((endpoint, get_elapsed_s()))
        raise OverloadedError("the queue is full", 429, 1.0)

    async def run_call():
        pool = GatewayPool([FakeEndpoint(0.01) for _ in range(13)])
        with pytest.raises(OverloadedError):
            await HedgedCall(pool, reject_call).run(5)

    calls = []
    run_in_virtual_time(run_call())
    endpoints, times_s = zip(*calls, strict=True)
    assert 5 <= len(set(endpoints)) == len(endpoints) <= 6
    assert times_s[1] < 0.1
    assert all(later_s - time_s >= 1 for time_s, later_s in pairwise(times_s[1:]))


@pytest.mark.parametrize("model", [None, "windows", "other"])
def test_call_waits_for_the_default_deadline_of_its_model_and_text(genesis_path, model):
    class SlowEndpoint:
        async def fetch_value(self, path, value_type, body=None):
            if path == "/v1/models":
                manifest = SimpleNamespace(compute_default_deadline_ms=lambda _: 60_000)
                item = SimpleNamespace(
                    id="windows", model_id="", is_default=True, manifest=manifest
                )
                return SimpleNamespace(data=[item])
            await asyncio.sleep(50)
            return "reply"

    async def accept_reply(endpoint, reply, submission):
        return reply

    async def infer_text():
        api_key = format_api_key(TENANT_ID, b"secret")
        client = AsyncClient(["https://gateway.invalid"], api_key, genesis_path)
        client._pool, client._check_outcome = GatewayPool([SlowEndpoint()]), accept_reply
        return await client.infer("A long text. " * 100, model=model)

    with pytest.raises(UnavailableError, match="20 s") if model == "other" else nullcontext():
        assert run_in_virtual_time(infer_text()) == "reply"

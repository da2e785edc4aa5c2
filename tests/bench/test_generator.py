"""The load generator against mock gateways on loopback."""

import asyncio
import selectors
import time
from collections import Counter, defaultdict
from contextlib import AsyncExitStack
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.support.substitution import substitute
from tests.support.waiting import wait_until_async
from venire.client.config import ClientConfig
from venire.cluster.bench import connections
from venire.cluster.bench.generator import LoadConfig, LoadGenerator
from venire.cluster.bench.results import Outcome, Samples, iterate_results
from venire.cluster.bench.schedule import Phase, Schedule

PHASE = Phase(name="test", duration_s=0.105, rate_per_minute=6000, is_poisson=False)
REQUEST_COUNT = 10


class IdleTimeSelector(selectors.DefaultSelector):
    """Sums the timeouts that expired without an event."""

    idle_time_s = 1000.0

    def select(self, timeout=None):
        events = super().select(timeout)
        if timeout and not events:
            self.idle_time_s += timeout
        return events


def run_with_idle_clock(coroutine):
    """Run on a monotonic clock that excludes garbage collection and preemption of this process."""
    selector = IdleTimeSelector()
    loop = asyncio.SelectorEventLoop(selector)
    loop.time = lambda: selector.idle_time_s
    start_time_s = time.time()
    clocks = SimpleNamespace(monotonic=loop.time, time=lambda: start_time_s)
    with substitute((time, clocks)), asyncio.Runner(loop_factory=lambda: loop) as runner:
        return runner.run(coroutine)


def create_handler(behavior, submissions):
    async def handle_request(request):
        if request.path == "/healthz":
            return web.Response()
        submissions.append(await request.json())
        if behavior == "disconnect":
            request.transport.abort()
        elif behavior == "silent":
            await asyncio.Event().wait()
        elif behavior == "overloaded":
            if len(submissions) > 1:
                return web.Response(status=429)
            await asyncio.sleep(1.3)
            return web.json_response({"status": "certified"})
        elif isinstance(behavior, int):
            return web.Response(status=behavior)
        return web.json_response({"status": behavior})

    return handle_request


async def run_generator(directory, behaviors, *, start_delay_s=0.1, **options):
    """Return the samples, and the submissions that each gateway received."""
    submissions, urls = [[] for _ in behaviors], []
    async with AsyncExitStack() as stack:
        for behavior, received in zip(behaviors, submissions, strict=True):
            server = RawTestServer(create_handler(behavior, received))
            urls.append(str((await stack.enter_async_context(server)).make_url("")))
        config = LoadConfig(client=ClientConfig(urls, "key", directory), **options)
        schedule = Schedule(start_time_s=time.time() + start_delay_s, phases=(PHASE,))
        generator = LoadGenerator(config, schedule)
        await generator.run()
    generator.save_results(directory)
    return next(iterate_results([directory], Samples)), submissions


@pytest.mark.parametrize("behavior", ["disconnect", "silent", 503, 202])
async def test_failed_gateway_causes_resubmission_under_the_same_id(tmp_path, behavior):
    samples, (failed, served) = await run_generator(tmp_path, [behavior, "certified"])
    assert list(samples.outcomes) == [Outcome.CERTIFIED] * REQUEST_COUNT
    assert failed
    assert all(submission in served for submission in failed)


@pytest.mark.parametrize(
    ("behavior", "expected_outcome"),
    [(429, Outcome.REJECTED), (401, Outcome.ERROR), ("refused", Outcome.REFUSED)],
)
async def test_final_failure_is_not_retried(tmp_path, behavior, expected_outcome):
    behaviors = [behavior, "certified"]
    samples, (failed, served) = await run_generator(tmp_path, behaviors, silence_timeout_s=10)
    assert failed and len(failed) + len(served) == REQUEST_COUNT
    assert Counter(samples.outcomes) == {
        expected_outcome: len(failed),
        Outcome.CERTIFIED: len(served),
    }
    assert samples.retry_count == 0


async def test_requests_time_out_if_no_gateway_serves(tmp_path):
    samples, _ = await run_generator(tmp_path, ["silent", 503], request_timeout_s=0.6)
    assert list(samples.outcomes) == [Outcome.TIMEOUT] * REQUEST_COUNT


async def test_latency_includes_the_lag_of_the_generator(tmp_path):
    samples, _ = await run_generator(tmp_path, ["certified"], start_delay_s=-2.2)
    assert list(samples.outcomes) == [Outcome.CERTIFIED] * REQUEST_COUNT
    assert min(samples.latencies_s) > min(samples.lags_s) >= min(samples.loop_lags_s) > 2


def test_gateway_that_sheds_is_not_considered_silent(tmp_path, monkeypatch):
    phase = Phase(name="test", duration_s=1.5, rate_per_minute=6000, is_poisson=False)
    monkeypatch.setattr(f"{__name__}.PHASE", phase)
    samples, _ = run_with_idle_clock(
        run_generator(tmp_path, ["overloaded"] * 2, silence_timeout_s=1, hedge_delay_s=10)
    )
    assert samples.outcomes.count(Outcome.CERTIFIED) == 2
    assert samples.retry_count == 0


async def test_pool_opens_connections_in_advance_and_keeps_them_alive(tmp_path, monkeypatch):
    paths = defaultdict(list)

    async def handle_request(request):
        paths[request.transport].append(request.path)
        return web.Response()

    async with RawTestServer(handle_request) as server:
        url, statuses = str(server.make_url("")), []
        connector = connections.Connector(ClientConfig([url], "key", tmp_path))
        pool = connections.ConnectionPool(url, "key", connector, initial_size=40)
        await wait_until_async(lambda: len(pool._idle_times_s) == 40)
        for _ in range(40):
            pool.post_request(b"{}", lambda status, body: statuses.append(status))
        await wait_until_async(lambda: statuses == [200] * 40)
        monkeypatch.setattr(connections, "_KEEPALIVE_INTERVAL_S", 0)
        pool.probe_idle_connections()
        await wait_until_async(lambda: len(pool._idle_times_s) == 40)
        pool.close()
    assert list(paths.values()) == [["/healthz", "/v1/requests", "/healthz"]] * 40

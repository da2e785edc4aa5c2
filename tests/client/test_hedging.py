"""Hedging in virtual time, so that the delays are exact on a loaded machine."""

import asyncio
import math
import selectors
from functools import partial
from random import Random

import pytest

from venire.client.errors import UnavailableError
from venire.client.failover import GatewayPool
from venire.client.hedge_policy import HedgePolicy
from venire.client.hedging import HedgedCall


class VirtualTimeSelector(selectors.SelectSelector):
    now_s = 1000.0

    def select(self, timeout=None):
        self.now_s += timeout + 1e-6
        return []


def run_in_virtual_time(coroutine):
    selector = VirtualTimeSelector()
    loop = asyncio.SelectorEventLoop(selector)
    loop.time = lambda: selector.now_s
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        return runner.run(coroutine)


class FakeEndpoint:
    def __init__(self, latency_s):
        self.latency_s = latency_s
        self.call_count = 0

    async def fetch_value(self, *arguments):
        await asyncio.sleep(self.latency_s)

    async def handle_call(self):
        self.call_count += 1
        await self.fetch_value()


async def measure_latencies_s(pool, call_count):
    """Start a call every 100 ms."""
    loop = asyncio.get_running_loop()

    async def measure_call(index):
        await asyncio.sleep(0.1 * index)
        start_time_s = loop.time()
        await HedgedCall(pool, FakeEndpoint.handle_call).run(20)
        return loop.time() - start_time_s

    return await asyncio.gather(*map(measure_call, range(call_count)))


def test_paused_gateway_costs_one_hedge_delay_and_is_avoided_until_it_recovers():
    endpoints = [FakeEndpoint(math.inf), FakeEndpoint(0.05), FakeEndpoint(0.05)]

    async def run_calls():
        pool = GatewayPool(endpoints)
        assert max(await measure_latencies_s(pool, 90)) == pytest.approx(0.55, abs=0.01)
        assert endpoints[0].call_count == 1
        endpoints[0].latency_s = 0.05
        await asyncio.sleep(6)
        await measure_latencies_s(pool, 90)
        assert endpoints[0].call_count == 31

    run_in_virtual_time(run_calls())


def test_uniformly_slow_network_receives_few_hedges():
    endpoints = [FakeEndpoint(1.2) for _ in range(3)]
    run_in_virtual_time(measure_latencies_s(GatewayPool(endpoints), 600))
    assert sum(endpoint.call_count for endpoint in endpoints) < 1.2 * 600


def test_stalled_network_receives_a_bounded_number_of_hedges():
    endpoints = [FakeEndpoint(4) for _ in range(6)]

    async def run_calls():
        pool = GatewayPool(endpoints)
        await asyncio.gather(*(measure_latencies_s(pool, 1) for _ in range(500)))

    run_in_virtual_time(run_calls())
    assert sum(endpoint.call_count for endpoint in endpoints) < 1.2 * 500


def test_all_calls_leave_a_paused_gateway_at_once():
    endpoints = [FakeEndpoint(math.inf), FakeEndpoint(0.05)]

    async def run_calls():
        pool = GatewayPool(endpoints)
        return await asyncio.gather(*(measure_latencies_s(pool, 1) for _ in range(500)))

    assert max(run_in_virtual_time(run_calls())) == [pytest.approx(0.55, abs=0.01)]


def test_calls_that_take_the_usual_time_are_not_hedged():
    endpoints = [FakeEndpoint(1.8) for _ in range(3)]

    async def run_calls():
        pool = GatewayPool(endpoints)
        await measure_latencies_s(pool, 1)
        first_count = sum(endpoint.call_count for endpoint in endpoints)
        await measure_latencies_s(pool, 100)
        assert sum(endpoint.call_count for endpoint in endpoints) == first_count + 100

    run_in_virtual_time(run_calls())


@pytest.mark.parametrize(("latency_s", "expected_count"), [(0.8, 2), (math.inf, 1)])
def test_attempt_that_loses_to_its_hedge_finishes_or_times_out(latency_s, expected_count):
    latencies_s, finished = [0.05, latency_s], []

    async def call_gateway(endpoint):
        await asyncio.sleep(latencies_s.pop())
        finished.append(endpoint)

    async def run_call():
        await HedgedCall(GatewayPool([FakeEndpoint(0), FakeEndpoint(0)]), call_gateway).run(20)
        await asyncio.sleep(5)
        assert len(asyncio.all_tasks()) == 1

    run_in_virtual_time(run_call())
    assert len(finished) == expected_count


@pytest.mark.parametrize(("latency_s", "cause"), [(0, " Last error: refused"), (math.inf, "")])
def test_long_call_logs_its_last_error_once(caplog, latency_s, cause):
    async def call_gateway(endpoint):
        await endpoint.handle_call()
        raise UnavailableError("refused")

    async def run_call():
        pool = GatewayPool([FakeEndpoint(latency_s)])
        task = asyncio.create_task(HedgedCall(pool, call_gateway).run(20))
        await asyncio.sleep(1.9)
        assert caplog.messages == []
        await asyncio.sleep(0.2)
        assert len(caplog.messages) == 1
        await task

    caplog.set_level("INFO", "venire.client")
    with pytest.raises(UnavailableError):
        run_in_virtual_time(run_call())
    assert caplog.messages == [f"No reply yet; timing out after 20 s.{cause}"]


def test_gaps_between_slow_batches_cause_few_hedges():
    class BatchingEndpoint(FakeEndpoint):
        async def fetch_value(self, *arguments):
            """Batches end every 0.9 s, at a phase of `latency_s`."""
            await asyncio.sleep(0.9 - (asyncio.get_running_loop().time() - self.latency_s) % 0.9)

    endpoints = [BatchingEndpoint(phase_s) for phase_s in (0, 0.3, 0.6)]
    run_in_virtual_time(measure_latencies_s(GatewayPool(endpoints), 600))
    assert sum(endpoint.call_count for endpoint in endpoints) < 1.05 * 600


def test_stalled_call_is_hedged_although_its_gateway_answers_others():
    policy = HedgePolicy(["gateway"])
    for _ in range(200):
        policy.record_latency(0.1, 0.0)
    policy.record_response("gateway", 10.4)
    assert policy.compute_hedge_time_s("gateway", start_time_s=10, send_time_s=10) == 10.5


@pytest.mark.parametrize(("latency_s", "expected_count"), [(0.1, 100), (5.0, 32), (None, 32)])
def test_hedges_exceed_the_budget_only_while_another_gateway_answers_promptly(
    latency_s, expected_count
):
    policy = HedgePolicy(["silent", "other"])
    policy.record_response("other", 100.0)
    if latency_s is not None:
        policy.record_latency(latency_s, 100.0)
    assert sum(policy.claim_attempt(["silent"], 100.1) for _ in range(100)) == expected_count


class VariableEndpoint(FakeEndpoint):
    def __init__(self, draw_latency_s):
        super().__init__(0)
        self._draw_latency_s = draw_latency_s

    async def fetch_value(self, *arguments):
        await asyncio.sleep(self._draw_latency_s())


@pytest.mark.parametrize("mean_latency_s", [1, 2, 4, 8])
def test_hedges_on_a_congested_network_are_a_small_share_of_the_calls(mean_latency_s):
    random = Random(1)
    draw_latency_s = partial(random.uniform, 0.25 * mean_latency_s, 1.75 * mean_latency_s)
    endpoints = [VariableEndpoint(lambda: 0.1) for _ in range(12)]

    async def run_calls():
        pool = GatewayPool(endpoints)
        await measure_latencies_s(pool, 12)
        for endpoint in endpoints:
            endpoint._draw_latency_s, endpoint.call_count = draw_latency_s, 0
        await measure_latencies_s(pool, 1000)

    run_in_virtual_time(run_calls())
    assert sum(endpoint.call_count for endpoint in endpoints) < 1.2 * 1000


def test_lone_caller_keeps_leaving_a_gateway_that_is_ready_but_answers_no_call():
    class StalledEndpoint(FakeEndpoint):
        async def handle_call(self):
            await asyncio.Event().wait()

    async def run_calls():
        pool, latencies_s = GatewayPool([StalledEndpoint(0), FakeEndpoint(0.05)]), []
        loop = asyncio.get_running_loop()
        for _ in range(300):
            start_time_s = loop.time()
            await HedgedCall(pool, lambda endpoint: endpoint.handle_call()).run(20)
            latencies_s.append(loop.time() - start_time_s)
            await asyncio.sleep(0.6)
        return latencies_s

    assert max(run_in_virtual_time(run_calls())) < 2.5

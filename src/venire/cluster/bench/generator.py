"""One process of the open-loop load generator. It decodes no reply until the load has ended."""

import asyncio
import gc
import secrets
import time
from collections import OrderedDict, deque
from dataclasses import dataclass, field
from functools import partial
from heapq import heappop, heappush
from pathlib import Path
from random import Random
from typing import Final, Protocol

import msgspec
import uvloop

from venire.client.balancer import LoadBalancer
from venire.client.config import ClientConfig
from venire.client.hedge_policy import HEDGE_DELAY_S, SILENCE_TIMEOUT_S, HedgePolicy
from venire.cluster.bench.connections import CONNECTION_ERROR, ConnectionPool, Connector, Exchange
from venire.cluster.bench.results import Outcome, Samples, save_replies, save_result
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.tenants import KeySelector
from venire.cluster.bench.texts import derive_text, load_texts
from venire.protocol.api import Submission
from venire.protocol.limits import DEFAULT_DEADLINE_MS
from venire.service import raise_open_file_limit

# A gateway that has failed gets one request per this interval until it responds again.
_AVOIDANCE_S: Final = 1.0
_HEALTHY: Final = float("-inf")
# The wait before a retry, once every gateway has been tried.
_BACKOFF_S: Final = 0.2
# Bounds the CPU time of requests that wait for hedge budget, however many there are.
_MAX_BUDGET_POLLS_PER_SECOND: Final = 10_000
# uvloop's timer resolution, below which a sleep would spin, and the resolution of timeouts.
_MIN_SLEEP_S: Final = 0.001
_MAX_SLEEP_S: Final = 0.02
# A backlog is sent in bursts of this size, between which responses free their connections.
_MAX_BURST_SIZE: Final = 128
# Keeps the saving of results out of the last phase's CPU time and latencies.
_SAVE_DELAY_S: Final = 1.0


def generate_id_prefix() -> str:
    return secrets.token_hex(4)


@dataclass(frozen=True, kw_only=True)
class LoadConfig:
    client: ClientConfig
    # The tenants that share the load in place of the client's, busiest first.
    api_keys: tuple[str, ...] = ()
    call_size: int = 0  # The items per call of a `BulkLoadGenerator`.
    texts_path: Path | None = None
    # If set, each text is repeated or cut to this size.
    text_size_bytes: int | None = None
    deadline_ms: int | None = None
    # Background load is reported apart from the requests whose latency is measured.
    is_background: bool = False
    id_prefix: str = field(default_factory=generate_id_prefix)
    # Opened ahead of the load, by all processes to all gateways.
    connection_count: int = 0
    silence_timeout_s: float = SILENCE_TIMEOUT_S
    hedge_delay_s: float = HEDGE_DELAY_S
    request_timeout_s: float = DEFAULT_DEADLINE_MS / 1000 + 3

    def create_key_selector(self) -> KeySelector:
        return KeySelector(self.api_keys or [self.client.api_key])


def list_arrivals(config: LoadConfig, schedule: Schedule, rate_share: float) -> list[float]:
    """The ID prefix is the seed, so that another process can derive the same offsets."""
    return schedule.generate_arrivals(Random(config.id_prefix), rate_share=rate_share)


class Generator(Protocol):
    def __init__(self, config: LoadConfig, schedule: Schedule, *, rate_share: float) -> None: ...

    async def run(self) -> None: ...

    def save_results(self, directory: Path) -> None: ...


class _Status(msgspec.Struct):
    status: str


class LoadGenerator:
    def __init__(self, config: LoadConfig, schedule: Schedule, *, rate_share: float = 1.0) -> None:
        self._config = config
        self._schedule = schedule
        self._texts = load_texts(config.texts_path)
        self._key_selector = config.create_key_selector()
        client = config.client
        connector = Connector(client)
        pool_size = round(config.connection_count * rate_share / len(client.gateway_urls))
        self._pools = [
            ConnectionPool(url, client.api_key, connector, initial_size=pool_size)
            for url in client.gateway_urls
        ]
        self._avoided_until_s = [_HEALTHY] * len(self._pools)
        self._hedge_policy = HedgePolicy(
            range(len(self._pools)),
            silence_timeout_s=config.silence_timeout_s,
            hedge_delay_s=config.hedge_delay_s,
        )
        self._balancer = LoadBalancer[int]()
        self._offsets_s = list_arrivals(config, schedule, rate_share)
        self._loop_lags_s = [0.0] * len(self._offsets_s)
        self._lags_s = [0.0] * len(self._offsets_s)
        self._latencies_s = [config.request_timeout_s] * len(self._offsets_s)
        self._outcomes = bytearray([Outcome.TIMEOUT]) * len(self._offsets_s)
        self._bodies: dict[int, bytes] = {}
        self._retry_count = 0
        # The (gateway index, exchange) pairs of each unfinished request, in ascending order.
        # A dict would scan its deleted entries to find the first one.
        self._attempts: OrderedDict[int, list[tuple[int, Exchange]]] = OrderedDict()
        # A heap of (due offset, request index, attempt count).
        self._retry_timers: list[tuple[float, int, int]] = []
        self._origin_s = time.monotonic() - schedule.measure_offset()

    async def run(self) -> None:
        pending = deque(enumerate(self._offsets_s))
        while pending or self._attempts:
            now_s = self._measure_offset()
            for _ in range(_MAX_BURST_SIZE):
                if not pending or pending[0][1] > now_s:
                    break
                index, offset_s = pending.popleft()
                self._loop_lags_s[index] = now_s - offset_s
                self._attempts[index] = []
                self._start_attempt(index)
            self._handle_timers(now_s)
            delay_s = pending[0][1] - self._measure_offset() if pending else _MAX_SLEEP_S
            await asyncio.sleep(min(max(delay_s, _MIN_SLEEP_S), _MAX_SLEEP_S))
        for pool in self._pools:
            pool.close()

    def save_results(self, directory: Path) -> None:
        items = []
        for index, body in self._bodies.items():
            self._outcomes[index] = _read_outcome(body)
            end_s = self._offsets_s[index] + self._latencies_s[index]
            items.append((end_s, *self._build_request(index), body))
        save_replies(directory, items)
        samples = Samples(
            schedule=self._schedule,
            offsets_s=self._offsets_s,
            loop_lags_s=self._loop_lags_s,
            lags_s=self._lags_s,
            latencies_s=self._latencies_s,
            outcomes=bytes(self._outcomes),
            retry_count=self._retry_count,
            is_background=self._config.is_background,
        )
        save_result(directory, samples)

    def _measure_offset(self) -> float:
        return time.monotonic() - self._origin_s

    def _build_request(self, index: int) -> tuple[str, str]:
        request_id = f"{self._config.id_prefix}-{index}"
        return request_id, derive_text(self._texts, request_id, self._config.text_size_bytes)

    def _get_open_exchanges(self, index: int) -> dict[int, Exchange]:
        return {
            gateway_index: exchange
            for gateway_index, exchange in self._attempts[index]
            if exchange.handle_response
        }

    def _start_attempt(self, index: int) -> None:
        now_s, attempts = self._measure_offset(), self._attempts[index]
        awaited = self._get_open_exchanges(index)
        candidates = [other for other in range(len(self._pools)) if other not in awaited]
        if not candidates:
            return
        healthy = [other for other in candidates if self._avoided_until_s[other] <= now_s]
        gateway_index = self._balancer.rank_by_load(healthy or candidates)[0]
        self._balancer.record_start(gateway_index)
        self._retry_count += bool(attempts)
        if self._avoided_until_s[gateway_index] > _HEALTHY:
            self._avoided_until_s[gateway_index] = now_s + _AVOIDANCE_S
        request_id, text = self._build_request(index)
        body = msgspec.json.encode(Submission(request_id, text, self._config.deadline_ms))
        handle_response = partial(self._handle_response, index, gateway_index)
        api_key = self._key_selector.select_key(request_id)
        exchange = self._pools[gateway_index].post_request(body, handle_response, api_key)
        attempts.append((gateway_index, exchange))
        due_s = now_s + self._config.silence_timeout_s
        heappush(self._retry_timers, (due_s, index, len(attempts)))

    def _handle_response(self, index: int, gateway_index: int, status: int, body: bytes) -> None:
        now_s = self._measure_offset()
        self._avoided_until_s[gateway_index] = _HEALTHY
        if status in (200, 429):
            self._hedge_policy.record_response(gateway_index, now_s)
        if status == 200:
            self._hedge_policy.record_latency(now_s - self._offsets_s[index], now_s)
            self._bodies[index] = body
            self._finish_request(index, Outcome.CERTIFIED)
        elif status in (CONNECTION_ERROR, 202) or status >= 500:
            self._avoided_until_s[gateway_index] = now_s + _AVOIDANCE_S
            attempt_count = len(self._attempts[index])
            if attempt_count < len(self._pools):
                self._start_attempt(index)
            else:
                heappush(self._retry_timers, (now_s + _BACKOFF_S, index, attempt_count))
        elif gateway_index == self._attempts[index][0][0] or not self._get_open_exchanges(index):
            # The first attempt's verdict ends the hedges, whose deadlines started later.
            self._finish_request(index, Outcome.REJECTED if status == 429 else Outcome.ERROR)

    def _handle_timers(self, now_s: float) -> None:
        for pool in self._pools:
            pool.probe_idle_connections()
        while self._attempts:
            index = next(iter(self._attempts))
            if now_s < self._offsets_s[index] + self._config.request_timeout_s:
                break
            self._finish_request(index, Outcome.TIMEOUT)
        while self._retry_timers and self._retry_timers[0][0] <= now_s:
            due_s, index, attempt_count = heappop(self._retry_timers)
            if len(self._attempts.get(index, ())) != attempt_count:
                continue
            start_s, awaited = self._offsets_s[index], self._get_open_exchanges(index)
            for gateway_index, exchange in awaited.items():
                send_s = exchange.send_time_s - self._origin_s
                hedge_s = self._hedge_policy.compute_hedge_time_s(
                    gateway_index, start_time_s=start_s, send_time_s=send_s
                )
                due_s = max(due_s, hedge_s)
                if self._hedge_policy.compute_failure_time_s(gateway_index, start_s) <= now_s:
                    self._avoided_until_s[gateway_index] = now_s + _AVOIDANCE_S
            if due_s > now_s:
                heappush(self._retry_timers, (due_s, index, attempt_count))
            elif self._hedge_policy.claim_attempt(awaited, now_s):
                self._start_attempt(index)
            else:
                delay_s = max(_BACKOFF_S, len(self._attempts) / _MAX_BUDGET_POLLS_PER_SECOND)
                heappush(self._retry_timers, (now_s + delay_s, index, attempt_count))

    def _finish_request(self, index: int, outcome: Outcome) -> None:
        self._latencies_s[index] = self._measure_offset() - self._offsets_s[index]
        self._outcomes[index] = outcome
        send_time_s = time.monotonic()
        for gateway_index, exchange in self._attempts.pop(index):
            self._balancer.record_end(gateway_index)
            send_time_s = min(send_time_s, exchange.send_time_s)
            exchange.cancel()
        self._lags_s[index] = send_time_s - self._origin_s - self._offsets_s[index]


def _read_outcome(body: bytes) -> Outcome:
    """Return what a 200 response claims. The check after the run verifies the claim."""
    try:
        status = msgspec.json.decode(body, type=_Status).status
    except msgspec.DecodeError:
        return Outcome.ERROR
    return Outcome.CERTIFIED if status == "certified" else Outcome.REFUSED


def generate_load(
    config: LoadConfig,
    schedule: Schedule,
    rate_share: float,
    directory: Path,
    generator_type: type[Generator] = LoadGenerator,
) -> None:
    async def run_generator() -> Generator:
        generator = generator_type(config, schedule, rate_share=rate_share)
        await generator.run()
        return generator

    raise_open_file_limit()
    # A collection would be measured as the network's latency. Only closed connections leak.
    gc.disable()
    generator = uvloop.run(run_generator())
    time.sleep(schedule.measure_delay(schedule.duration_s + _SAVE_DELAY_S))
    generator.save_results(directory)

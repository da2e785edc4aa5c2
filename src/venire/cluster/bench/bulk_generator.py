"""The open-loop load as calls to /v1/bulk. An item's latency ends when its line arrives."""

import asyncio
import time
from contextlib import AsyncExitStack, suppress
from functools import cache
from itertools import count
from pathlib import Path
from typing import Final
from zlib import crc32

import msgspec
from aiohttp import ClientSession

from venire.client.endpoint import Endpoint, create_session
from venire.client.errors import GatewayError
from venire.cluster.bench.generator import LoadConfig, list_arrivals
from venire.cluster.bench.results import Outcome, Samples, save_replies, save_result
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.texts import derive_text, load_texts
from venire.protocol.api import BulkSubmission, Submission

# The API's default of 10 minutes would let an overload outlast the run by that long.
_DEADLINE_MS: Final = 30_000
_TIMEOUT_S: Final = _DEADLINE_MS / 1000 + 3
_BACKOFF_S: Final = 0.2
_OUTCOMES: Final = {
    "certified": Outcome.CERTIFIED,
    "refused": Outcome.REFUSED,
    429: Outcome.REJECTED,
}


class _Line(msgspec.Struct):
    request_id: str
    status: str | int  # A reply's, or an error's HTTP status.


_LINE_DECODER: Final = msgspec.json.Decoder(_Line)


class BulkLoadGenerator:
    def __init__(self, config: LoadConfig, schedule: Schedule, *, rate_share: float = 1.0) -> None:
        self._config = config
        self._schedule = schedule
        self._texts = load_texts(config.texts_path)
        self._key_selector = config.create_key_selector()
        self._offsets_s = list_arrivals(config, schedule, rate_share / config.call_size)
        self._lags_s = [0.0] * len(self._offsets_s)
        # By request ID: the outcome, and the offset and content of its line.
        self._results: dict[str, tuple[Outcome, float, bytes]] = {}
        self._retry_count = 0
        self._origin_s = time.monotonic() - schedule.measure_offset()

    async def run(self) -> None:
        async with AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:

            @cache
            def get_session(api_key: str) -> ClientSession:
                session = create_session(api_key=api_key, ca_path=self._config.client.ca_path)
                return stack.push_async_exit(session)

            for call_index, offset_s in enumerate(self._offsets_s):
                await asyncio.sleep(offset_s - self._measure_offset())
                api_key = self._key_selector.select_key(f"{self._config.id_prefix}-{call_index}")
                tasks.create_task(self._submit_call(get_session(api_key), call_index))

    def save_results(self, directory: Path) -> None:
        rows, replies = [], []
        for call_index, offset_s in enumerate(self._offsets_s):
            for item in self._build_submissions(call_index):
                timeout = (Outcome.TIMEOUT, offset_s + _TIMEOUT_S, b"")
                outcome, end_s, line = self._results.get(item.request_id, timeout)
                rows.append((offset_s, self._lags_s[call_index], end_s - offset_s, outcome))
                if outcome in (Outcome.CERTIFIED, Outcome.REFUSED):
                    replies.append((end_s, item.request_id, item.text, line))
        save_replies(directory, replies)
        samples = Samples(
            schedule=self._schedule,
            offsets_s=[row[0] for row in rows],
            lags_s=[row[1] for row in rows],
            latencies_s=[row[2] for row in rows],
            outcomes=bytes(row[3] for row in rows),
            retry_count=self._retry_count,
        )
        save_result(directory, samples)

    def _measure_offset(self) -> float:
        return time.monotonic() - self._origin_s

    def _build_submissions(self, call_index: int) -> list[Submission]:
        prefix, size = self._config.id_prefix, self._config.call_size
        request_ids = [f"{prefix}-{call_index * size + index}" for index in range(size)]
        return [Submission(key, derive_text(self._texts, key), _DEADLINE_MS) for key in request_ids]

    async def _submit_call(self, session: ClientSession, call_index: int) -> None:
        """Items without an outcome go to the next gateway."""
        self._lags_s[call_index] = max(self._measure_offset() - self._offsets_s[call_index], 0)
        urls, items = self._config.client.gateway_urls, self._build_submissions(call_index)
        first_index = crc32(items[0].request_id.encode())
        with suppress(TimeoutError):
            async with asyncio.timeout(_TIMEOUT_S):
                for index in count(first_index):
                    await self._stream_items(Endpoint(session, urls[index % len(urls)]), items)
                    items = [item for item in items if item.request_id not in self._results]
                    if not items:
                        return
                    self._retry_count += len(items)
                    await asyncio.sleep(_BACKOFF_S)

    async def _stream_items(self, endpoint: Endpoint, items: list[Submission]) -> None:
        body = msgspec.json.encode(BulkSubmission(items))
        try:
            async for line in endpoint.stream_lines("/v1/bulk", body):
                item = _LINE_DECODER.decode(line)
                self._record_status(item.request_id, item.status, line)
        except GatewayError as error:
            if error.status:
                for submission in items:
                    self._record_status(submission.request_id, error.status, b"")

    def _record_status(self, request_id: str, status: str | int, line: bytes) -> None:
        if status != "pending" and not (isinstance(status, int) and status >= 500):
            outcome = _OUTCOMES.get(status, Outcome.ERROR)
            self._results[request_id] = (outcome, self._measure_offset(), line)

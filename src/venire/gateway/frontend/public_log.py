"""Routes that serve the public log."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable
from typing import Final

from aiohttp import web

from venire.gateway.errors import UnavailableError
from venire.gateway.frontend import calls
from venire.gateway.frontend.calls import Call, Route
from venire.gateway.store.follower import Follower
from venire.protocol.api import MAX_LOG_PAGE_SIZE, EvictionProof, LogHead, Policies
from venire.protocol.entries import Evict, PublicRound
from venire.protocol.epochs import EpochRecord

_SLICE_DURATION_S: Final = 0.0015
# A barrier costs the network a round, so anonymous callers share a few per second.
_BARRIER_INTERVAL_S: Final = 0.2
_PAGE_PARAMETERS: Final = (
    ("first", "The number of the first record. Rounds start at 1, and other records at 0."),
    ("count", f"The most records to return. The default and maximum is {MAX_LOG_PAGE_SIZE}."),
)


class PublicLogRoutes:
    def __init__(self, follower: Follower) -> None:
        self._follower = follower
        self._ledger = follower.ledger
        self._barrier_event = asyncio.Event()
        self._next_barrier: asyncio.Future[bool] = asyncio.Future()

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "GET",
                "/v1/log/head",
                self._get_head,
                "Get the latest round and epoch, after catching up with the network",
                is_public=True,
                response_type=LogHead,
            ),
            Route(
                "GET",
                "/v1/log/policy",
                self._get_policies,
                "Get the latest policy and the policy in force",
                is_public=True,
                response_type=Policies,
            ),
            *(
                Route(
                    "GET",
                    f"/v1/log/{name}",
                    handle_call,
                    f"Stream consecutive {name}, one per line",
                    is_public=True,
                    memory_bytes=1024 * 1024,
                    response_type=record_type,
                    content_type=calls.NDJSON_TYPE,
                    parameters=_PAGE_PARAMETERS,
                )
                for name, handle_call, record_type in (
                    ("rounds", self._list_rounds, PublicRound),
                    ("epochs", self._list_epochs, EpochRecord),
                    ("evictions", self._list_evictions, EvictionProof),
                )
            ),
        ]

    async def run_barriers(self) -> None:
        while True:
            await self._barrier_event.wait()
            self._barrier_event.clear()
            barrier, self._next_barrier = self._next_barrier, asyncio.Future()
            try:
                await self._follower.wait_for_barrier()
                barrier.set_result(True)
            except UnavailableError:
                barrier.set_result(False)
            await asyncio.sleep(_BARRIER_INTERVAL_S)

    async def _get_head(self, call: Call) -> web.Response:
        self._barrier_event.set()
        is_current = await asyncio.shield(self._next_barrier)
        header = self._follower.signed_header
        head = LogHead(
            network_id=header.network_id,
            round=header.round,
            epoch=header.epoch,
            is_current=is_current,
        )
        return calls.build_json_response(head)

    async def _get_policies(self, call: Call) -> web.Response:
        membership = self._ledger.membership
        async with call.cpu_budget.acquire_slice():
            return calls.build_json_response(
                Policies(latest=membership.get_latest_policy(), in_force=membership.epoch.policy)
            )

    async def _list_rounds(self, call: Call) -> web.StreamResponse:
        available = range(1, self._follower.signed_header.round + 1)
        return await _stream_page(call, available, self._ledger.tables.read_public_round)

    async def _list_epochs(self, call: Call) -> web.StreamResponse:
        available = range(self._follower.signed_header.epoch + 1)
        return await _stream_page(call, available, self._ledger.tables.epochs.__getitem__)

    async def _list_evictions(self, call: Call) -> web.StreamResponse:
        available = range(self._ledger.counters.eviction_count)
        return await _stream_page(call, available, self._read_eviction)

    def _read_eviction(self, index: int) -> EvictionProof:
        tables = self._ledger.tables
        eviction = tables.entries[tables.evictions[index]]
        assert isinstance(eviction.entry, Evict)
        settlement = tables.entries[eviction.entry.settle_position]
        return EvictionProof(index=index, eviction=eviction, settlement=settlement)


async def _stream_page(
    call: Call, available: range, read_record: Callable[[int], object]
) -> web.StreamResponse:
    start = available.start
    first = calls.parse_integer(
        call.request.query, "first", default=start, minimum=start, maximum=2**53
    )
    count = calls.parse_integer(
        call.request.query, "count", default=MAX_LOG_PAGE_SIZE, maximum=MAX_LOG_PAGE_SIZE
    )
    stop = min(first + count, available.stop)

    async def generate_chunks() -> AsyncGenerator[bytes, None]:
        number = first
        while number < stop:
            lines: list[bytes] = []
            async with call.cpu_budget.acquire_slice():
                end_time_s = time.monotonic() + _SLICE_DURATION_S
                while number < stop and time.monotonic() < end_time_s:
                    lines.append(calls.encode_line(read_record(number)))
                    number += 1
            yield b"".join(lines)

    return await calls.stream_lines(call, generate_chunks())

"""Asks the source which submissions are retries, before they are admitted and executed."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable
from itertools import count
from typing import Final

from venire.feed import messages as feed
from venire.feed.calls import Call, Caller, CallHandler, Perform, Submit
from venire.feed.interface import CallKey
from venire.gateway.source.connections import SourceConnection, Sources
from venire.runtime import split_chunks
from venire.transport.rates import TokenBucket

# A source that is silent for this long is replaced anyway.
_LOOKUP_TIMEOUT_S: Final = feed.MAX_SILENT_INTERVAL_COUNT * feed.HEARTBEAT_INTERVAL_S
# Per tenant. That is more than a gateway serves, and keeps a flood from loading the source.
_LOOKUPS_PER_SECOND: Final = 10_000
_MAX_BURST_COUNT: Final = 50_000


class BindingLookups:
    """Delays each submission until `SourceConnection.bound_keys` covers its key.

    A submission without a lookup is handled as a new request. If it is a retry, that costs an
    execution, but its result is the same.
    """

    def __init__(self, sources: Sources, handler: CallHandler) -> None:
        self._sources = sources
        self._handler = handler
        self._loop = asyncio.get_running_loop()
        self._lookup_ids = count()
        self._buckets: defaultdict[bytes, TokenBucket] = defaultdict(
            lambda: TokenBucket(tokens_per_second=_LOOKUPS_PER_SECOND, capacity=_MAX_BURST_COUNT)
        )
        # Each delayed submission, and the later calls that replace or cancel it.
        self._delayed_calls: dict[CallKey, list[Call]] = {}
        self._unsent: list[tuple[CallKey, bytes]] = []

    def handle_call(self, caller: Caller, call: Call) -> None:
        source = self._sources.selected
        if isinstance(call, Submit) and source and self._can_look_up(call.read.tenant_id):
            if not self._unsent:
                self._loop.call_soon(self._send_lookups, source)
            self._delayed_calls[caller, call.read.call_id] = [call]
            self._unsent.append(((caller, call.read.call_id), call.read.request_key))
        elif not isinstance(call, Submit | Perform) and (
            calls := self._delayed_calls.get((caller, call.call_id))
        ):
            calls.append(call)
        else:
            self._handler.handle_call(caller, call)

    def find_delayed_keys(self, request_keys: Iterable[bytes]) -> set[bytes]:
        calls = (calls[0] for calls in self._delayed_calls.values())
        return set(request_keys).intersection(
            call.read.request_key for call in calls if isinstance(call, Submit)
        )

    def _can_look_up(self, tenant_id: bytes) -> bool:
        return self._buckets[tenant_id].take_token(time.monotonic())

    def _send_lookups(self, source: SourceConnection) -> None:
        unsent, self._unsent = self._unsent, []
        for chunk in split_chunks(unsent, feed.MAX_LOOKUP_KEY_COUNT):
            call_keys, request_keys = zip(*chunk, strict=True)
            self._start_lookup(source, call_keys, request_keys)

    def _start_lookup(
        self, source: SourceConnection, call_keys: tuple[CallKey, ...], keys: tuple[bytes, ...]
    ) -> None:
        def release_calls() -> None:
            del source.lookup_handlers[lookup_id]
            timer.cancel()
            for call_key in call_keys:
                for call in self._delayed_calls.pop(call_key):
                    self._handler.handle_call(call_key[0], call)

        lookup_id = next(self._lookup_ids)
        source.lookup_handlers[lookup_id] = release_calls
        is_sent = source.send_message(feed.LookUpKeys(lookup_id, keys))
        timer: asyncio.TimerHandle = self._loop.call_later(
            _LOOKUP_TIMEOUT_S if is_sent else 0, release_calls
        )

"""Asks the source which submissions are retries, before they are admitted and executed."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from itertools import count
from typing import Final

from venire.feed import messages as feed
from venire.gateway.source.connection import SourceConnection
from venire.gateway.source.selection import Sources
from venire.runtime import split_chunks
from venire.transport.rates import TokenBucket

# A source that is silent for this long is replaced anyway.
_LOOKUP_TIMEOUT_S: Final = feed.MAX_SILENT_INTERVAL_COUNT * feed.HEARTBEAT_INTERVAL_S
# Per tenant. That is more than a gateway serves, and keeps a flood from loading the source.
_LOOKUPS_PER_SECOND: Final = 10_000
_MAX_BURST_COUNT: Final = 50_000


class BindingLookups:
    """A submission without a lookup is handled as a new request.

    If it is a retry, that costs an execution, but its result is the same.
    """

    def __init__(self, sources: Sources) -> None:
        self._sources = sources
        self._loop = asyncio.get_running_loop()
        self._lookup_ids = count()
        self._buckets: defaultdict[bytes, TokenBucket] = defaultdict(
            lambda: TokenBucket(tokens_per_second=_LOOKUPS_PER_SECOND, capacity=_MAX_BURST_COUNT)
        )
        self._unsent_keys: list[bytes] = []
        self._callbacks: list[Callable[[], None]] = []  # Those that wait for `_unsent_keys`.

    def look_up_keys(
        self, tenant_id: bytes, request_keys: Sequence[bytes], callback: Callable[[], None]
    ) -> None:
        """Call `callback` once `SourceConnection.bound_keys` covers the keys, or cannot."""
        source = self._sources.selected
        if source and self._buckets[tenant_id].take_token(time.monotonic(), len(request_keys)):
            if not self._callbacks:
                self._loop.call_soon(self._send_lookups, source)
            self._unsent_keys += request_keys
            self._callbacks.append(callback)
        else:
            callback()

    def _send_lookups(self, source: SourceConnection) -> None:
        def finish_lookups() -> None:
            del source.lookup_handlers[lookup_id]
            timer.cancel()
            for callback in callbacks:
                callback()

        keys, callbacks = tuple(self._unsent_keys), self._callbacks
        self._unsent_keys, self._callbacks = [], []
        for chunk in split_chunks(keys, feed.MAX_LOOKUP_KEY_COUNT):
            lookup_id = next(self._lookup_ids)
            is_sent = source.send_message(feed.LookUpKeys(lookup_id, tuple(chunk)))
        # The source answers in order.
        source.lookup_handlers[lookup_id] = finish_lookups
        timer: asyncio.TimerHandle = self._loop.call_later(
            _LOOKUP_TIMEOUT_S if is_sent else 0, finish_lookups
        )

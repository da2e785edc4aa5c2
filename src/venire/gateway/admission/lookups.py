"""Asks the source which submissions are retries, and which bound requests have ended unreported."""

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

    If it is a retry, that costs an execution, but its result is the same. A source gets no further
    lookups until it has answered those that timed out.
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
        if (
            source
            and source.answered_lookup_id >= source.expired_lookup_id
            and self._buckets[tenant_id].take_token(time.monotonic(), len(request_keys))
        ):
            if not self._callbacks:
                self._loop.call_soon(self._send_lookups, source)
            self._unsent_keys += request_keys
            self._callbacks.append(callback)
        else:
            callback()

    def send_lookups(
        self, source: SourceConnection, request_keys: Sequence[bytes], callback: Callable[[], None]
    ) -> int | None:
        """Call `callback` after the last reply, and return its ID, or None if it was not sent."""
        for chunk in split_chunks(request_keys, feed.MAX_LOOKUP_KEY_COUNT):
            lookup_id = next(self._lookup_ids)
            if not source.send_message(feed.LookUpKeys(lookup_id, tuple(chunk))):
                return None
        source.lookup_handlers[lookup_id] = callback  # The source answers in order.
        return lookup_id

    def _send_lookups(self, source: SourceConnection) -> None:
        def expire_lookups() -> None:
            if lookup_id is not None:
                del source.lookup_handlers[lookup_id]
                source.expired_lookup_id = lookup_id
            finish_lookups()

        def finish_lookups() -> None:
            timer.cancel()
            for callback in callbacks:
                callback()

        keys, callbacks = tuple(self._unsent_keys), self._callbacks
        self._unsent_keys, self._callbacks = [], []
        lookup_id = self.send_lookups(source, keys, finish_lookups)
        timer: asyncio.TimerHandle = self._loop.call_later(
            0 if lookup_id is None else _LOOKUP_TIMEOUT_S, expire_lookups
        )

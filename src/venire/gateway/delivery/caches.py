"""What a gateway knows of the listed caches: which respond, how fast they are, and how busy."""

import asyncio
import logging
import math
import random
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from hashlib import sha256
from typing import Final

import msgspec

from venire.gateway.delivery.links import Link
from venire.protocol.messages import MAX_CACHE_CONNECTION_COUNT
from venire.transport.blob_client import BlobClient
from venire.transport.blobs import (
    DESCRIPTION_PATH,
    CacheDescription,
    CacheUrl,
    CacheUrlError,
    parse_cache_url,
)
from venire.transport.rates import BYTES_PER_MBIT

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_S: Final = 0.5
_MAX_CHECKS_PER_INTERVAL: Final = 64
_CHECK_TIMEOUT_S: Final = 2.0
_DESCRIPTION_LIFETIME_S: Final = 60.0
_UNREACHABLE_RETRY_S: Final = 2.0
# A cache that is used again as soon as it is idle has no capacity left for its partner's misses.
_IDLE_TIME_S: Final = 0.15
# Dishonest nodes can report misses of a good cache, so the threshold is twice their share.
_MAX_MISS_SHARE: Final = 0.4
_MIN_MISS_COUNT: Final = 8
_COUNT_DECAY_FACTOR: Final = 0.75  # Per check interval.
_MIN_BACKOFF_S: Final = 10.0
_MAX_BACKOFF_S: Final = 600.0
_BACKOFF_DECAY_FACTOR: Final = 0.9  # Per check interval of good service.


@dataclass(slots=True, eq=False)
class Cache:
    url: CacheUrl
    index: int = 0
    # Each cache is assigned to one gateway, so that gateways need not share their load estimates.
    is_assigned: bool = False
    description: CacheDescription | None = None
    bytes_per_s: float = 0.0  # The part of its upload rate that this gateway uses.
    round_trip_ms: float = 0.0
    next_check_time_s: float = 0.0
    # When it will have served the tasks, and the model chunks, that refer to it.
    task_end_time_s: float = float("-inf")
    model_end_time_s: float = 0.0
    # Recent references that name it first, and the misses that nodes reported for those.
    reference_count: float = 0.0
    miss_count: float = 0.0
    backoff_s: float = 0.0
    excluded_until_s: float = 0.0


class CachePool:
    def __init__(
        self, links: Mapping[bytes, Link], client: BlobClient, *, has_origin: bool
    ) -> None:
        self._links = links
        self._client = client
        self._has_origin = has_origin
        self._gateway_count = self._max_set_size = 1
        self._caches: list[Cache] = []  # In order of preference.

    def set_urls(self, urls: Sequence[str], *, gateway_index: int, gateway_count: int) -> None:
        previous, self._caches = {cache.url: cache for cache in self._caches}, []
        self._gateway_count = gateway_count
        self._max_set_size = MAX_CACHE_CONNECTION_COUNT // gateway_count
        # The order of the list may follow the caches' locations, and their hashes do not.
        indexed_urls = sorted(enumerate(urls), key=lambda item: sha256(item[1].encode()).digest())
        for rank, (index, text) in enumerate(indexed_urls):
            try:
                url = parse_cache_url(text)
            except CacheUrlError as error:
                logger.warning("ignoring a cache", extra={"error": error})
                continue
            cache = previous.pop(url, None) or Cache(url)
            cache.index, cache.is_assigned = index, rank % gateway_count == gateway_index
            self._caches.append(cache)
        for cache in previous.values():
            cache.excluded_until_s = float("inf")
        random.shuffle(self._caches)
        self._sort_caches()

    def get_link(self, cache: Cache) -> Link | None:
        """Return the link on which a volunteer's cache receives its blobs."""
        return self._links.get(cache.description.public_key or b"") if cache.description else None

    def is_usable(self, cache: Cache) -> bool:
        if cache.description is None or cache.excluded_until_s > time.monotonic():
            return False
        if cache.description.public_key is None:
            return self._has_origin
        # A node lists no model while it pauses for its owner's limits.
        return bool((link := self.get_link(cache)) and link.version > 1 and link.model_ids)

    def iterate_usable_caches(self) -> Iterator[Cache]:
        """The order is stable, so that nodes can reuse their connections to the first caches."""
        return filter(self.is_usable, self._caches)

    def iterate_available_caches(
        self, size_bytes: float, *, max_backlog_s: float
    ) -> Iterator[Cache]:
        """Yield the caches in the order in which they could deliver `size_bytes`.

        Nodes are connected only to the first caches, so the others count as having a backlog.
        """
        now_s, delays_s = time.monotonic(), {}
        for rank, cache in enumerate(self.iterate_usable_caches()):
            backlog_s = max(cache.task_end_time_s - now_s, -_IDLE_TIME_S)
            is_connected = rank < self._max_set_size
            if is_connected and cache.is_assigned and backlog_s == -_IDLE_TIME_S:
                yield cache
            elif backlog_s <= max_backlog_s:
                delay_s = backlog_s + size_bytes / cache.bytes_per_s + cache.round_trip_ms / 1000
                delays_s[cache] = delay_s if is_connected else delay_s + max_backlog_s
        yield from sorted(delays_s, key=delays_s.__getitem__)

    def list_working_set(self, *, idle_time_s: float) -> list[Cache]:
        """Return the caches that recently had a task, and half as many replacements."""
        cutoff_s, caches = time.monotonic() - idle_time_s, list(self.iterate_usable_caches())
        used_count = sum(cache.task_end_time_s > cutoff_s for cache in caches)
        return caches[: min(math.ceil(used_count * 1.5), self._max_set_size)]

    def record_miss(self, cache: Cache) -> None:
        now_s = time.monotonic()
        if cache.excluded_until_s > now_s:
            return
        cache.miss_count += 1
        if cache.miss_count >= max(_MIN_MISS_COUNT, _MAX_MISS_SHARE * cache.reference_count):
            cache.backoff_s = min(max(4 * cache.backoff_s, _MIN_BACKOFF_S), _MAX_BACKOFF_S)
            cache.excluded_until_s = cache.next_check_time_s = now_s + cache.backoff_s
            cache.description = None
            self._caches.remove(cache)
            self._caches.append(cache)
            fields = {"cache": cache.url.authority, "backoff_s": cache.backoff_s}
            logger.info("excluding a cache that fails its nodes", extra=fields)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(_CHECK_INTERVAL_S)
                now_s = time.monotonic()
                for cache in self._caches:
                    if cache.miss_count + 1 < cache.reference_count * _MAX_MISS_SHARE / 2:
                        cache.backoff_s *= _BACKOFF_DECAY_FACTOR
                    cache.reference_count *= _COUNT_DECAY_FACTOR
                    cache.miss_count *= _COUNT_DECAY_FACTOR
                    if cache.excluded_until_s + _MAX_BACKOFF_S < now_s:
                        cache.backoff_s = 0.0
                due_caches = [cache for cache in self._caches if cache.next_check_time_s <= now_s]
                due_caches.sort(key=lambda cache: cache.next_check_time_s)
                for cache in due_caches[:_MAX_CHECKS_PER_INTERVAL]:
                    cache.next_check_time_s = now_s + _DESCRIPTION_LIFETIME_S * random.uniform(1, 2)
                    group.create_task(self._check_cache(cache))
                self._sort_caches()

    async def _check_cache(self, cache: Cache) -> None:
        start_s = time.monotonic()
        body = await self._client.fetch_body(
            cache.url, DESCRIPTION_PATH, max_size_bytes=0, timeout_s=_CHECK_TIMEOUT_S
        )
        try:
            cache.description = msgspec.json.decode(body or b"", type=CacheDescription)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            cache.description = None
            cache.next_check_time_s = time.monotonic() + _UNREACHABLE_RETRY_S
            return
        link = self.get_link(cache)
        cache.round_trip_ms = link.round_trip_ms if link else 1000 * (time.monotonic() - start_s)
        if cache.description.public_key and link is None:
            cache.next_check_time_s = time.monotonic() + _UNREACHABLE_RETRY_S
        # The other gateways together use the last quarter.
        share = 0.75 if cache.is_assigned else 0.25 / max(self._gateway_count - 1, 1)
        cache.bytes_per_s = share * cache.description.upload_mbit_s * BYTES_PER_MBIT

    def _sort_caches(self) -> None:
        # One failure may be a pause, so only repeated ones outweigh a cache's distance.
        # Round trips count in powers of two from 16 ms, so that noise does not change the order.
        self._caches.sort(
            key=lambda cache: (
                cache.backoff_s > 2 * _MIN_BACKOFF_S,
                not cache.is_assigned,
                int(cache.round_trip_ms / 16).bit_length(),
            )
        )

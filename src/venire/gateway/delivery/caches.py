"""What a gateway knows of the listed caches: which respond, how fast they are, and how busy."""

import asyncio
import heapq
import logging
import math
import random
import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from hashlib import sha256
from typing import Final

import msgspec

from venire.gateway.delivery.links import Link, deliver_message
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.messages import MAX_CACHE_CONNECTION_COUNT, StoreBlob
from venire.transport.blob_client import BlobClient
from venire.transport.blobs import (
    DESCRIPTION_PATH,
    CacheDescription,
    CacheUrl,
    CacheUrlError,
    format_blob_path,
    parse_cache_url,
)
from venire.transport.rates import BYTES_PER_MBIT

logger = logging.getLogger(__name__)

# A cache that does not describe itself within this time is too slow to use.
_CHECK_INTERVAL_S: Final = 1.0
_PROBE_TTL_MS: Final = 5_000
# The share of a cache's upload rate that its gateway uses. Other gateways use a part of that.
_RATE_SHARE: Final = 0.75
# The caches that can serve all recipients in this time are equally good.
_TARGET_TIME_S: Final = 0.15
# Nodes learn of a change of the working set within this time.
CONNECT_INTERVAL_S: Final = 8.0
_MIN_BACKOFF_S: Final = 10.0
_MAX_BACKOFF_S: Final = 600.0


@dataclass(slots=True, eq=False)
class Cache:
    address: str  # As the policy lists it.
    url: CacheUrl
    index: int = 0
    # Each cache is assigned to one gateway, so that gateways need not share their load estimates.
    is_assigned: bool = False
    description: CacheDescription | None = None
    confirmed_key: bytes | None = None  # Of the node whose probe it has served.
    check_time_s: float = -math.inf
    bytes_per_s: float = 0.0  # The part of its upload rate that this gateway uses.
    round_trip_ms: float = 0.0
    idle_time_s: float = 0.0  # When it will have served every reference to it.
    suspended_until_s: float = 0.0  # While the reports on a failed blob are outstanding.
    saturated_until_s: float = 0.0  # Until then, no model chunk waits for it.
    evidence: float = 0.0  # That it fails its nodes: see `Publication.compute_evidence`.
    backoff_s: float = 0.0
    excluded_until_s: float = 0.0

    def estimate_service_time_s(self, size_bytes: float, now_s: float) -> float:
        return max(self.idle_time_s - now_s, 0) + size_bytes / self.bytes_per_s

    def reserve_time(self, size_bytes: float) -> None:
        now_s = time.monotonic()
        self.idle_time_s = now_s + self.estimate_service_time_s(size_bytes, now_s)


class CachePool:
    def __init__(
        self,
        links: Mapping[bytes, Link],
        client: BlobClient,
        *,
        gateway_name: str,
        has_origin: bool,
    ) -> None:
        self._gateway_name = gateway_name
        self._links = links
        self._client = client
        self._has_origin = has_origin
        self._gateway_count = 1
        self._caches: list[Cache] = []  # In order of preference.
        # The caches to which nodes stay connected, and from when all nodes are.
        self.working_set: dict[Cache, float] = {}
        self._reported_addresses: frozenset[str] = frozenset()

    def set_urls(self, urls: Sequence[str], *, gateway_index: int, gateway_count: int) -> None:
        previous, self._caches = {cache.address: cache for cache in self._caches}, []
        self._gateway_count = gateway_count
        # The order of the list may follow the caches' locations, and their hashes do not.
        indexed_urls = sorted(enumerate(urls), key=lambda item: sha256(item[1].encode()).digest())
        for rank, (index, address) in enumerate(indexed_urls):
            try:
                cache = previous.pop(address, None) or Cache(address, parse_cache_url(address))
            except CacheUrlError as error:
                logger.warning("ignoring a cache", extra={"error": error})
                continue
            cache.index, cache.is_assigned = index, rank % gateway_count == gateway_index
            self._caches.append(cache)
        for cache in previous.values():
            cache.excluded_until_s = math.inf
        self._update_working_set()

    def get_failed_addresses(self) -> list[str]:
        """Return the caches that are excluded because they failed this gateway's checkers."""
        now_s = time.monotonic()
        return [cache.address for cache in self._caches if cache.excluded_until_s > now_s]

    def set_reported_addresses(self, addresses: Iterable[str]) -> None:
        """Use the caches that other gateways report last. No report can stop cached delivery."""
        self._reported_addresses = frozenset(addresses)

    def get_link(self, cache: Cache) -> Link | None:
        """Return the link on which a volunteer's cache receives its blobs."""
        return self._links.get(cache.description.public_key or b"") if cache.description else None

    def is_usable(self, cache: Cache) -> bool:
        return self._has_passed_check(cache) and cache.suspended_until_s <= time.monotonic()

    def list_usable_caches(self) -> list[Cache]:
        return list(filter(self.is_usable, self._caches))

    def choose_caches(
        self, caches: Sequence[Cache], cache_count: int, *, size_bytes: float, max_time_s: float
    ) -> list[Cache]:
        """Return up to `cache_count` of the usable `caches` that can each send `size_bytes` soon.

        The choice among equally good ones is random, so overstating a rate gains a cache nothing.
        """
        now_s, choices = time.monotonic(), []
        for rank, cache in enumerate(caches):
            time_s = cache.estimate_service_time_s(size_bytes, now_s) + cache.round_trip_ms / 1000
            if time_s <= max_time_s:
                is_suspect = self._is_suspect(cache) or cache.address in self._reported_addresses
                penalty_s = _TARGET_TIME_S * (is_suspect + (self.working_set.get(cache, 0) > now_s))
                # Every recipient would open a connection to a cache outside the working set.
                penalty_s += max_time_s * (cache not in self.working_set)
                choices.append((max(time_s, _TARGET_TIME_S) + penalty_s, random.random(), rank))
        return [caches[rank] for *_, rank in heapq.nsmallest(cache_count, choices)]

    def exclude_cache(self, cache: Cache) -> None:
        """The back-off grows fourfold, after the time since the last one has been deducted."""
        now_s = time.monotonic()
        backoff_s = 4 * (cache.backoff_s - (now_s - cache.excluded_until_s))
        cache.backoff_s = min(max(backoff_s, _MIN_BACKOFF_S), _MAX_BACKOFF_S)
        cache.excluded_until_s = now_s + cache.backoff_s
        fields = {"cache": cache.address, "backoff_s": cache.backoff_s}
        logger.info("excluding a cache that fails its nodes", extra=fields)

    async def run(self) -> None:
        while True:
            now_s = time.monotonic()
            due_caches = [
                cache
                for cache in self._caches
                if cache.excluded_until_s < now_s
                and (
                    not self._has_passed_check(cache) or cache.check_time_s + _MAX_BACKOFF_S < now_s
                )
            ]
            due_caches.sort(key=lambda cache: cache.check_time_s)
            probes: dict[Link, StoreBlob] = {}
            checks = [
                self._check_cache(cache, probes)
                for cache in due_caches[:MAX_CACHE_CONNECTION_COUNT]
            ]
            await asyncio.gather(asyncio.sleep(_CHECK_INTERVAL_S), *checks)
            self._update_working_set()

    async def _check_cache(self, cache: Cache, probes: dict[Link, StoreBlob]) -> None:
        start_s = time.monotonic()
        body = await self._client.fetch_body(
            cache.url, DESCRIPTION_PATH, max_size_bytes=0, timeout_s=_CHECK_INTERVAL_S
        )
        try:
            description = msgspec.json.decode(body or b"", type=CacheDescription)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            cache.check_time_s, cache.description = start_s, None
            return
        link = self._links.get(public_key) if (public_key := description.public_key) else None
        if (
            link
            and public_key != cache.confirmed_key
            and await self._probe_cache(cache, link, probes)
        ):
            cache.confirmed_key = public_key
        cache.check_time_s, cache.description = start_s, description
        # Its distance is unknown until its node has connected.
        if public_key and not (link and public_key == cache.confirmed_key):
            cache.description = None
            return
        cache.round_trip_ms = link.round_trip_ms if link else 1000 * (time.monotonic() - start_s)
        share = _RATE_SHARE if cache.is_assigned else _RATE_SHARE / self._gateway_count
        cache.bytes_per_s = share * description.upload_mbit_s * BYTES_PER_MBIT

    async def _probe_cache(self, cache: Cache, link: Link, probes: dict[Link, StoreBlob]) -> bool:
        """Return whether `cache` serves a random blob that only the node of `link` has received.

        The caches that name one node share its entry in `probes`, which bounds its traffic.
        """
        if (blob := probes.get(link)) is None:
            data = secrets.token_bytes(HASH_SIZE_BYTES)
            blob = probes[link] = StoreBlob(sha256(data).digest(), data, _PROBE_TTL_MS)
            deliver_message(blob, [link])
        path = format_blob_path(self._gateway_name, blob.digest)
        return blob.data == await self._client.fetch_body(
            cache.url, path, max_size_bytes=len(blob.data), timeout_s=_CHECK_INTERVAL_S
        )

    def _has_passed_check(self, cache: Cache) -> bool:
        return cache.check_time_s >= cache.excluded_until_s and self._is_reachable(cache)

    def _is_reachable(self, cache: Cache) -> bool:
        if cache.description and cache.description.public_key is None:
            return self._has_origin
        # A node lists no model while it pauses for its owner's limits.
        return bool((link := self.get_link(cache)) and link.model_ids)

    def _is_suspect(self, cache: Cache) -> bool:
        """One failure may be a pause, so only a repeated one outweighs a cache's distance."""
        is_recent = cache.excluded_until_s + _MAX_BACKOFF_S > time.monotonic()
        return is_recent and cache.backoff_s > _MIN_BACKOFF_S

    def _update_working_set(self) -> None:
        """Every node opens a connection to a replacement, so an excluded cache stays at first."""
        # Round trips count in powers of two from 32 ms, so that noise does not change the order.
        self._caches.sort(
            key=lambda cache: (
                self._is_suspect(cache),
                int(cache.round_trip_ms / 32).bit_length(),
                not cache.is_assigned,
                cache not in self.working_set,
            )
        )
        connect_time_s = time.monotonic() + CONNECT_INTERVAL_S
        caches = list(filter(self._is_reachable, self._caches))
        self.working_set = {
            cache: self.working_set.get(cache, connect_time_s)
            for cache in caches[: MAX_CACHE_CONNECTION_COUNT // self._gateway_count]
        }

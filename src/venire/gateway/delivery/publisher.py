"""Encrypts data once, spreads it over a few caches, and builds the references for nodes."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Final

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.caches import Cache, CachePool
from venire.gateway.delivery.links import Link, deliver_message
from venire.protocol.limits import DISHONEST_DIVISOR
from venire.protocol.messages import MAX_STRIPE_COUNT, BlobReference, CacheMiss, StoreBlob
from venire.runtime import BackgroundTasks, run_together
from venire.transport.blob_client import BlobClient
from venire.transport.blob_server import BlobServer
from venire.transport.blobs import (
    INITIAL_WINDOW_SIZE_BYTES,
    CacheDescription,
    encrypt_blob,
    format_blob_path,
)
from venire.transport.stripes import encode_stripes

# This many of a task's caches can fail without delaying a checker: journal/caches.md.
SPARE_CACHE_COUNT: Final = 3
# A cache has failed a blob if half of its recipients, and at least this many, say so.
MIN_MISS_COUNT: Final = 5
# A draw can make a dishonest fifth half of a blob's recipients, so a cache is excluded only once
# the evidence of its failures sums to this: a chance of 2e-9. All of 13 recipients suffice for it.
# Each further blob on the cache deducts a part, so rare bad draws never add up.
_EXCLUSION_EVIDENCE: Final = 20.0
_EVIDENCE_PER_BLOB: Final = 1.0
# A checker's report on an incomplete blob follows its fallback within this many fetch timeouts.
_REPORT_TIMEOUT_COUNT: Final = 4
# Each site of a CDN pulls a blob. The bound keeps a dishonest checker from draining the uplink.
_MAX_PULLS_PER_CACHE: Final = 16


@dataclass(eq=False, kw_only=True)
class Publication:
    key: bytes
    digest: bytes
    size_bytes: int
    caches: Sequence[Cache]
    stripe_digests: Sequence[bytes]
    data_stripe_count: int
    # Whether a beacon draws the recipients. Nodes that select themselves can exclude no cache.
    is_drawn: bool
    index: int = 0  # From 1 in the order of their first checkers, or 0 before those.
    recipient_count: int = 0
    fallback_count: int = 0  # Of the checkers that have asked the gateway instead.
    # The caches that each node may still report, in the order of its reference.
    assignments: dict[Link, Sequence[Cache]] = field(default_factory=dict)
    request_counts: Counter[Cache] = field(default_factory=Counter)
    miss_counts: Counter[Cache] = field(default_factory=Counter)

    def has_failed(self, cache: Cache) -> bool:
        return self.miss_counts[cache] >= max(MIN_MISS_COUNT, self.request_counts[cache] / 2)

    def compute_evidence(self, cache: Cache) -> float:
        """Return -ln of Chernoff's bound on the chance that dishonest nodes sent its reports."""
        if not self.has_failed(cache):
            return 0.0
        count, miss_count = self.request_counts[cache], self.miss_counts[cache]
        expected_count = count / DISHONEST_DIVISOR
        terms = (miss_count, expected_count), (count - miss_count, count - expected_count)
        return sum(actual * math.log(actual / expected) for actual, expected in terms if actual)


def count_stripes(size_bytes: int) -> int:
    """Return the count at which a stripe takes one round trip, and at most half are redundant."""
    data_count = max(math.ceil(size_bytes / INITIAL_WINDOW_SIZE_BYTES), SPARE_CACHE_COUNT)
    return min(data_count + SPARE_CACHE_COUNT, MAX_STRIPE_COUNT)


def count_data_stripes(stripe_count: int) -> int:
    return max(stripe_count - SPARE_CACHE_COUNT, stripe_count // 2, 1)


class Publisher:
    def __init__(self, config: GatewayConfig, links: Mapping[bytes, Link]) -> None:
        self._config = config
        self._client = BlobClient(allows_private_addresses=True)
        # The origin describes a cache that forwards even the request for its description: a CDN.
        self.origin = BlobServer(CacheDescription(1, upload_mbit_s=10_000))
        self._tasks = BackgroundTasks()
        self._publications: dict[bytes, Publication] = {}  # By digest.
        self.pool = CachePool(
            links,
            self._client,
            gateway_name=config.name,
            has_origin=bool(config.origin_listen_address),
        )

    async def run(self) -> None:
        coroutines = [self._tasks.run(), self.pool.run()]
        if address := self._config.origin_listen_address:
            coroutines.append(self.origin.serve_address(address))
        try:
            await run_together(*coroutines)
        finally:
            self._client.close()

    def publish_blob(
        self,
        plaintext: bytes,
        caches: Sequence[Cache],
        *,
        ttl_s: float,
        data_stripe_count: int = 1,
        is_drawn: bool = False,
    ) -> Publication:
        """Give each cache one stripe. With one data stripe, each holds the whole blob."""
        key = AESGCM.generate_key(256)
        data = encrypt_blob(key, plaintext)
        stripes = encode_stripes(data, data_count=data_stripe_count, stripe_count=len(caches))
        publication = Publication(
            key=key,
            digest=sha256(data).digest(),
            size_bytes=len(data),
            caches=caches,
            stripe_digests=[sha256(stripe).digest() for stripe in stripes],
            data_stripe_count=data_stripe_count,
            is_drawn=is_drawn,
        )
        for cache, digest, stripe in zip(caches, publication.stripe_digests, stripes, strict=True):
            self._store_stripe(cache, StoreBlob(digest, stripe, math.ceil(1000 * ttl_s)))
            cache.evidence = max(cache.evidence - _EVIDENCE_PER_BLOB * is_drawn, 0.0)
        self._publications[publication.digest] = publication
        asyncio.get_running_loop().call_later(ttl_s, self._publications.pop, publication.digest)
        return publication

    def list_holders(self, publication: Publication | None) -> list[Cache]:
        """Return the usable caches of `publication`, or none if they cannot rebuild it."""
        if publication is None:
            return []
        caches = filter(self.pool.is_usable, publication.caches)
        holders = [cache for cache in caches if not publication.has_failed(cache)]
        return holders if len(holders) >= publication.data_stripe_count else []

    def build_reference(self, publication: Publication, cache: Cache, link: Link) -> BlobReference:
        """Return a reference to the whole copy that `cache` holds."""
        return self._assign_caches(publication, [cache], [link], ())

    def build_striped_reference(
        self, publication: Publication, links: Collection[Link]
    ) -> BlobReference:
        caches, digests = publication.caches, tuple(publication.stripe_digests)
        return self._assign_caches(publication, caches, links, digests)

    def handle_miss(self, link: Link, miss: CacheMiss) -> None:
        if publication := self._publications.get(miss.digest):
            for index, cache in enumerate(publication.assignments.pop(link, ())):
                if index in miss.stripe_indices:
                    self._record_miss(publication, cache)

    def handle_fallback(self, publication: Publication, timeout_ms: float) -> bool:
        """Return whether this fallback completes a majority of the checkers.

        The caches are then suspended until the checkers have reported. That adds no back-off,
        because the uplink or the checkers may have been slow.
        """
        publication.fallback_count += 1
        if publication.fallback_count != max(MIN_MISS_COUNT, publication.recipient_count // 2 + 1):
            return False
        end_s = time.monotonic() + _REPORT_TIMEOUT_COUNT * timeout_ms / 1000
        for cache in publication.caches:
            cache.suspended_until_s = end_s
        return True

    def _record_miss(self, publication: Publication, cache: Cache) -> None:
        previous_evidence = publication.compute_evidence(cache)
        publication.miss_counts[cache] += 1
        if publication.is_drawn and cache.excluded_until_s <= time.monotonic():
            cache.evidence += publication.compute_evidence(cache) - previous_evidence
            if cache.evidence >= _EXCLUSION_EVIDENCE:
                cache.evidence = 0.0
                self.pool.exclude_cache(cache)

    def _assign_caches(
        self,
        publication: Publication,
        caches: Sequence[Cache],
        links: Collection[Link],
        stripe_digests: tuple[bytes, ...],
    ) -> BlobReference:
        publication.assignments.update(dict.fromkeys(links, caches))
        for cache in caches:
            publication.request_counts[cache] += len(links)
            cache.reserve_time(len(links) * publication.size_bytes / publication.data_stripe_count)
        idle_time_s = max(cache.idle_time_s for cache in caches)
        return BlobReference(
            key=publication.key,
            digest=publication.digest,
            size_bytes=publication.size_bytes,
            cache_indices=tuple([cache.index for cache in caches]),
            round_trip_ms=math.ceil(max(cache.round_trip_ms for cache in caches)),
            queue_time_ms=math.ceil(1000 * max(idle_time_s - time.monotonic(), 0)),
            stripe_digests=stripe_digests,
            data_stripe_count=publication.data_stripe_count,
        )

    def _store_stripe(self, cache: Cache, blob: StoreBlob) -> None:
        if link := self.pool.get_link(cache):
            deliver_message(blob, [link])
            return
        path, ttl_s = format_blob_path(self._config.name, blob.digest), blob.ttl_ms / 1000
        self.origin.store_blob(path, blob.data, ttl_s=ttl_s, max_request_count=_MAX_PULLS_PER_CACHE)
        # A cache answers a range request by pulling the whole blob.
        prefetch = self._client.fetch_body(
            cache.url,
            path,
            max_size_bytes=len(blob.data),
            timeout_s=ttl_s,
            headers="Range: bytes=-1\r\n",
        )
        self._tasks.start(prefetch)

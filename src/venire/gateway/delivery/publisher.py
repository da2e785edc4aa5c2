"""Encrypts data once, copies it to a few caches, and builds the references that nodes receive."""

import asyncio
import math
import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Final

from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.caches import Cache, CachePool
from venire.gateway.delivery.links import Link, deliver_message
from venire.protocol.messages import BlobReference, StoreBlob
from venire.runtime import BackgroundTasks, run_together
from venire.transport.blob_client import BlobClient
from venire.transport.blob_server import BlobServer
from venire.transport.blobs import CacheDescription, encrypt_blob, format_blob_path

# What the origin reports for a cache that forwards even the request for its description: a CDN.
_ORIGIN_DESCRIPTION: Final = CacheDescription(1, upload_mbit_s=10_000)
_PREFETCH_TIMEOUT_S: Final = 2.0
# Each site of a CDN pulls a blob. The bound keeps a dishonest checker from draining the uplink.
_MAX_PULLS_PER_CACHE: Final = 16
_KEY_SIZE_BYTES: Final = 32
# A cache states its own rate, which must not make nodes wait for it indefinitely.
_MAX_QUEUE_TIME_S: Final = 5.0


@dataclass(eq=False)
class Publication:
    key: bytes
    digest: bytes
    size_bytes: int
    caches: Sequence[Cache]
    # The cache that each node was told to ask first. Only a miss of that one counts.
    first_caches: dict[Link, Cache] = field(default_factory=dict)


class Publisher:
    def __init__(self, config: GatewayConfig, links: Mapping[bytes, Link]) -> None:
        self._config = config
        self._client = BlobClient(allows_private_addresses=True)
        self.origin = BlobServer(_ORIGIN_DESCRIPTION)
        self._tasks = BackgroundTasks()
        self._publications: dict[bytes, Publication] = {}  # By digest.
        self.pool = CachePool(links, self._client, has_origin=bool(config.origin_listen_address))

    async def run(self) -> None:
        coroutines = [self._tasks.run(), self.pool.run()]
        if address := self._config.origin_listen_address:
            coroutines.append(self.origin.serve_address(address))
        try:
            await run_together(*coroutines)
        finally:
            self._client.close()

    def publish_blob(
        self, plaintext: bytes, caches: Sequence[Cache], *, ttl_s: float
    ) -> Publication:
        key = secrets.token_bytes(_KEY_SIZE_BYTES)
        data = encrypt_blob(key, plaintext)
        digest = sha256(data).digest()
        links = list(filter(None, map(self.pool.get_link, caches)))
        deliver_message(StoreBlob(digest, data, math.ceil(1000 * ttl_s)), links)
        if pulling_caches := [cache for cache in caches if not self.pool.get_link(cache)]:
            path = format_blob_path(self._config.name, digest)
            max_count = _MAX_PULLS_PER_CACHE * len(pulling_caches)
            self.origin.store_blob(path, data, ttl_s=ttl_s, max_request_count=max_count)
            for cache in pulling_caches:
                # A cache answers a range request by pulling the whole blob.
                prefetch = self._client.fetch_body(
                    cache.url,
                    path,
                    max_size_bytes=len(data),
                    timeout_s=_PREFETCH_TIMEOUT_S,
                    headers="Range: bytes=-1\r\n",
                )
                self._tasks.start(prefetch)
        publication = Publication(key, digest, len(data), caches)
        self._publications[digest] = publication
        asyncio.get_running_loop().call_later(ttl_s, self._publications.pop, digest)
        return publication

    def list_holders(self, publication: Publication | None) -> list[Cache]:
        """Return the usable caches that hold `publication`."""
        return list(filter(self.pool.is_usable, publication.caches)) if publication else []

    def build_reference(
        self, publication: Publication, caches: Sequence[Cache], links: Iterable[Link]
    ) -> BlobReference:
        """Return the reference that tells `links` to try `caches` in order."""
        first_caches = dict.fromkeys(links, caches[0])
        publication.first_caches.update(first_caches)
        caches[0].reference_count += len(first_caches)
        queue_time_s = max(
            caches[0].task_end_time_s - time.monotonic(),
            len(first_caches) * publication.size_bytes / caches[0].bytes_per_s,
        )
        return BlobReference(
            key=publication.key,
            digest=publication.digest,
            size_bytes=publication.size_bytes,
            cache_indices=tuple([cache.index for cache in caches]),
            round_trip_ms=math.ceil(max(cache.round_trip_ms for cache in caches)),
            queue_time_ms=math.ceil(1000 * min(queue_time_s, _MAX_QUEUE_TIME_S)),
        )

    def handle_miss(self, link: Link, digest: bytes) -> None:
        publication = self._publications.get(digest)
        if publication and (cache := publication.first_caches.pop(link, None)):
            self.pool.record_miss(cache)

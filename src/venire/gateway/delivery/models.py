"""Serves model files in chunks, through the caches or directly."""

import asyncio
import random
import time
from collections import deque
from pathlib import Path
from typing import Final
from weakref import WeakValueDictionary

from venire.gateway.delivery.links import Link, deliver_message
from venire.gateway.delivery.publisher import SPARE_CACHE_COUNT, Publication, Publisher
from venire.gateway.delivery.relay import SendModelChunk, read_model_chunk
from venire.model.weights import DEFAULT_MODEL_PATH, get_model_path, read_shipped_model_id
from venire.protocol.messages import MODEL_CHUNK_SIZE_BYTES, FetchModel, ModelChunk
from venire.transport.rates import TokenBucket

_POLL_INTERVAL_S: Final = 0.02
_CHUNK_TTL_S: Final = 600.0
# A direct chunk is in flight until its node asks for the next one, or until the timeout. So the
# rate follows the uplink's, and tasks queue behind at most 1 MiB.
_MAX_CHUNKS_IN_FLIGHT: Final = 4
_CHUNK_TIMEOUT_S: Final = 1.0
# A chunk that waits this long for a cache, or would take as long on each, needs no direct budget.
# Nor do later chunks of those caches, until none has found them busy for as long.
_MAX_CACHE_DELAY_S: Final = 2.0


class ModelServer:
    def __init__(self, directory: Path | None, publisher: Publisher, budget: TokenBucket) -> None:
        self._directory = directory
        self._publisher = publisher
        self._budget = budget
        self._send_times_s: dict[Link, float] = {}  # Of the direct chunks in flight.
        self._latest_queries: dict[Link, FetchModel] = {}
        # By public key. A node has at most one request and one slot, however often it reconnects.
        self._latest_links: dict[bytes, Link] = {}
        # The waiting links in order of arrival, each with `_poll_count` at its arrival.
        self._queues: dict[FetchModel, dict[Link, int]] = {}
        # Delays are counted in polls, so that a stall of this process is not attributed to caches.
        self._poll_count = 0
        # The publisher drops each publication when it expires.
        self._publications: WeakValueDictionary[FetchModel, Publication] = WeakValueDictionary()
        self._queue_event = asyncio.Event()

    def handle_query(self, link: Link, query: FetchModel) -> None:
        if not link.is_open:
            return
        self.remove_link(self._latest_links.get(link.join.public_key, link))
        self._latest_links[link.join.public_key] = link
        self._latest_queries[link] = query
        self._queues.setdefault(query, {})[link] = self._poll_count
        self._queue_event.set()

    def handle_ready(self, link: Link) -> None:
        """A node sends Ready at the end of a download, and may send it during one."""
        if (query := self._latest_queries.get(link)) and link not in self._queues.get(query, ()):
            self.remove_link(link)

    def remove_link(self, link: Link) -> None:
        self._send_times_s.pop(link, None)
        if query := self._latest_queries.pop(link, None):
            del self._latest_links[link.join.public_key]
            self._queues.get(query, {}).pop(link, None)

    async def run(self) -> None:
        while True:
            await self._queue_event.wait()
            # Round robin over the chunks, so that no request starves another.
            queries = deque(self._queues)
            while queries:
                queue = self._queues[query := queries.popleft()]
                if not queue:
                    del self._queues[query]
                elif self._send_chunk(query, link := next(iter(queue))):
                    del queue[link]
                    self._queues[query] = self._queues.pop(query)
                    queries.append(query)
            if self._queues:
                await asyncio.sleep(_POLL_INTERVAL_S)
                self._poll_count += 1
            else:
                self._queue_event.clear()

    def _send_chunk(self, query: FetchModel, link: Link) -> bool:
        now_s, needs_budget = time.monotonic(), False
        if publication := self._publish_chunk(query):
            caches = [
                cache
                for cache in self._publisher.list_holders(publication)
                if cache.bytes_per_s * _MAX_CACHE_DELAY_S >= MODEL_CHUNK_SIZE_BYTES
            ]
            cache = min(caches, key=lambda cache: cache.idle_time_s, default=None)
            if cache and cache.idle_time_s <= now_s + _POLL_INTERVAL_S:
                reference = self._publisher.build_reference(publication, cache, link)
                deliver_message(ModelChunk(b"", reference), [link])
                return True
            delay_s = (self._poll_count - self._queues[query][link]) * _POLL_INTERVAL_S
            needs_budget = delay_s < _MAX_CACHE_DELAY_S and any(
                cache.saturated_until_s <= now_s for cache in caches
            )
            for cache in () if needs_budget else caches:
                cache.saturated_until_s = now_s + _MAX_CACHE_DELAY_S
        self._send_times_s = {
            item: time_s
            for item, time_s in self._send_times_s.items()
            if time_s + _CHUNK_TIMEOUT_S > now_s
        }
        if len(self._send_times_s) >= _MAX_CHUNKS_IN_FLIGHT or (
            needs_budget and not self._budget.take_token(now_s, MODEL_CHUNK_SIZE_BYTES)
        ):
            return False
        self._send_times_s[link] = now_s
        path = self._find_path(query.model_id)
        link.relay.sent_bytes += MODEL_CHUNK_SIZE_BYTES
        link.relay.send_message(SendModelChunk(link.link_id, path, query.offset))
        return True

    def _publish_chunk(self, query: FetchModel) -> Publication | None:
        """Return a publication that a usable cache holds, unless direct delivery is preferable."""
        if not query.allows_cache or query.offset % MODEL_CHUNK_SIZE_BYTES:
            return None
        if self._publisher.list_holders(publication := self._publications.get(query)):
            return publication
        # With few downloads, the copies for the caches would cost as much as direct delivery.
        if len(self._latest_queries) < 2 * SPARE_CACHE_COUNT:
            return None
        caches = self._publisher.pool.list_usable_caches()
        if not caches or not (
            data := read_model_chunk(self._find_path(query.model_id), query.offset)
        ):
            return None
        task_caches = self._publisher.pool.working_set
        random.shuffle(caches)
        caches.sort(key=lambda cache: (not cache.is_assigned, cache in task_caches))
        publication = self._publications[query] = self._publisher.publish_blob(
            data, caches[:SPARE_CACHE_COUNT], ttl_s=_CHUNK_TTL_S
        )
        return publication

    def _find_path(self, model_id: bytes) -> str | None:
        if self._directory and (path := get_model_path(self._directory, model_id)).exists():
            return str(path)
        return str(DEFAULT_MODEL_PATH) if model_id == read_shipped_model_id() else None

"""Serves model files in chunks, through the caches or with the capacity that tasks leave."""

import asyncio
import random
import time
from collections import deque
from pathlib import Path
from typing import Final
from weakref import WeakValueDictionary

from venire.gateway.delivery.links import Link, deliver_message
from venire.gateway.delivery.publisher import Publication, Publisher
from venire.gateway.delivery.relay import SendModelChunk, read_model_chunk
from venire.gateway.delivery.uplink import Uplink
from venire.model.weights import DEFAULT_MODEL_PATH, get_model_path, read_shipped_model_id
from venire.protocol.messages import MODEL_CHUNK_SIZE_BYTES, FetchModel, ModelChunk

_POLL_INTERVAL_S: Final = 0.02
# With fewer downloads, the copies for the caches would cost about as much as direct delivery.
_MIN_DOWNLOAD_COUNT: Final = 6
_CACHES_PER_CHUNK: Final = 3
_CHUNK_TTL_S: Final = 600.0
# The share of a cache's rate that chunks may take. Caches with a task this recent are avoided.
_CACHE_SHARE: Final = 0.5
_RECENT_TASK_TIME_S: Final = 5.0
# After waiting this long for a cache, a request may use the budget for direct delivery.
_MAX_CACHE_WAIT_S: Final = 1.0


class ModelServer:
    def __init__(self, directory: Path | None, publisher: Publisher, uplink: Uplink) -> None:
        self._directory = directory
        self._publisher = publisher
        self._uplink = uplink
        self._latest_queries: dict[Link, FetchModel] = {}
        # The arrival time of each waiting request. A link has at most one.
        self._queues: dict[FetchModel, dict[Link, float]] = {}
        # The publisher drops each publication when it expires.
        self._publications: WeakValueDictionary[FetchModel, Publication] = WeakValueDictionary()
        self._queue_event = asyncio.Event()

    def has_downloads(self) -> bool:
        return bool(self._latest_queries)

    def handle_query(self, link: Link, query: FetchModel) -> None:
        self.remove_link(link)
        self._latest_queries[link] = query
        self._queues.setdefault(query, {})[link] = time.monotonic()
        self._queue_event.set()

    def handle_ready(self, link: Link) -> None:
        """A node sends Ready at the end of a download, and may send it during one."""
        if (query := self._latest_queries.get(link)) and link not in self._queues.get(query, ()):
            self.remove_link(link)

    def remove_link(self, link: Link) -> None:
        if query := self._latest_queries.pop(link, None):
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
                elif self._send_chunk(query, link := next(iter(queue)), queue[link]):
                    del queue[link]
                    self._queues[query] = self._queues.pop(query)
                    queries.append(query)
            if self._queues:
                await asyncio.sleep(_POLL_INTERVAL_S)
            else:
                self._queue_event.clear()

    def _send_chunk(self, query: FetchModel, link: Link, arrival_time_s: float) -> bool:
        now_s = time.monotonic()
        if publication := self._publish_chunk(query):
            caches = self._publisher.list_holders(publication)
            caches.sort(key=lambda cache: cache.model_end_time_s)
            if caches[0].model_end_time_s <= now_s:
                rate = _CACHE_SHARE * caches[0].bytes_per_s
                start_s = max(caches[0].model_end_time_s, now_s - _POLL_INTERVAL_S)
                caches[0].model_end_time_s = start_s + publication.size_bytes / rate
                reference = self._publisher.build_reference(publication, caches, [link])
                deliver_message(ModelChunk(b"", reference), [link])
                return True
            if now_s < arrival_time_s + _MAX_CACHE_WAIT_S:
                return False
        if not self._uplink.reserve_model_chunk(
            MODEL_CHUNK_SIZE_BYTES, has_alternative=publication is not None
        ):
            return False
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
        if len(self._latest_queries) < _MIN_DOWNLOAD_COUNT:
            return None
        caches = list(self._publisher.pool.iterate_usable_caches())
        if not caches or not (
            data := read_model_chunk(self._find_path(query.model_id), query.offset)
        ):
            return None
        cutoff_s = time.monotonic() - _RECENT_TASK_TIME_S
        random.shuffle(caches)
        caches.sort(key=lambda cache: (not cache.is_assigned, cache.task_end_time_s > cutoff_s))
        publication = self._publications[query] = self._publisher.publish_blob(
            data, caches[:_CACHES_PER_CHUNK], ttl_s=_CHUNK_TTL_S
        )
        return publication

    def _find_path(self, model_id: bytes) -> str | None:
        if self._directory and (path := get_model_path(self._directory, model_id)).exists():
            return str(path)
        return str(DEFAULT_MODEL_PATH) if model_id == read_shipped_model_id() else None

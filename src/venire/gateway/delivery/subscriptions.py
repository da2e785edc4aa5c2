"""Keeps nodes connected to the caches in use, so that a cache adds no round trip to a task."""

import asyncio
import secrets
from collections.abc import Iterable
from typing import Final

from venire.gateway.delivery.caches import CONNECT_INTERVAL_S, CachePool
from venire.gateway.delivery.links import Link, deliver_message
from venire.gateway.delivery.publisher import Publication
from venire.protocol import messages
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.transport.blobs import compute_stream_token

# The groups of nodes take turns in each interval, which spreads their handshakes.
_CONNECT_GROUP_COUNT: Final = 64


class Subscriptions:
    def __init__(self, pool: CachePool) -> None:
        self._pool = pool
        self._urls: tuple[str, ...] = ()
        # The links that have the list of caches, and the secrets of their streams' tokens.
        self.secrets: dict[Link, bytes] = {}

    def set_urls(self, urls: tuple[str, ...], links: Iterable[Link]) -> None:
        self._urls = urls
        deliver_message(messages.CacheList(urls), self.secrets)
        for link in links:
            self.add_link(link)

    def add_link(self, link: Link) -> None:
        if self._urls and link not in self.secrets:
            self.secrets[link] = secrets.token_bytes(HASH_SIZE_BYTES)
            deliver_message(messages.CacheList(self._urls), [link])

    def forward_stripes(self, publication: Publication, links: Iterable[Link]) -> bool:
        """Have the caches send their stripes to `links`, and return whether those suffice."""
        if not messages.is_forwarded(publication.size_bytes, publication.data_stripe_count):
            return False
        # The most distant nodes are served first.
        link_secrets = [
            self.secrets[link] for link in sorted(links, key=lambda link: -link.round_trip_ms)
        ]
        stripe_count = 0
        for cache, digest in zip(publication.caches, publication.stripe_digests, strict=True):
            if cache_link := self._pool.get_link(cache):
                tokens = tuple([compute_stream_token(item, cache.address) for item in link_secrets])
                deliver_message(messages.ForwardBlob(digest, tokens), [cache_link])
                stripe_count += 1
        return stripe_count >= publication.data_stripe_count

    async def run(self) -> None:
        while True:
            links = list(self.secrets)
            for index in range(_CONNECT_GROUP_COUNT):
                await asyncio.sleep(CONNECT_INTERVAL_S / _CONNECT_GROUP_COUNT)
                self.connect_nodes(links[index::_CONNECT_GROUP_COUNT])

    def connect_nodes(self, links: Iterable[Link]) -> None:
        caches = self._pool.working_set
        indices = tuple([cache.index for cache in caches])
        stream_indices = tuple([item.index for item in caches if self._pool.get_link(item)])
        for link in links:
            if secret := self.secrets.get(link):
                deliver_message(messages.ConnectCaches(indices, stream_indices, secret), [link])

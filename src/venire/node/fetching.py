"""Fetches one blob from the caches that a gateway names."""

import asyncio
from collections.abc import Sequence
from functools import partial
from hashlib import sha256

from venire.errors import VenireError
from venire.node.session import Session
from venire.protocol.messages import BlobReference, CacheMiss
from venire.transport.blob_client import BlobClient, BodyHandler
from venire.transport.blobs import (
    CacheUrl,
    compute_fetch_timeout_ms,
    decrypt_blob,
    format_blob_path,
    parse_cache_url,
)
from venire.transport.messaging import PeerError
from venire.transport.stripes import decode_stripes


def _resolve_urls(session: Session, cache_indices: Sequence[int]) -> list[CacheUrl]:
    if max(cache_indices, default=-1) >= len(session.cache_urls):
        raise PeerError(f"{cache_indices=} exceed the list of caches")
    return [parse_cache_url(session.cache_urls[index]) for index in cache_indices]


def connect_caches(client: BlobClient, session: Session, cache_indices: Sequence[int]) -> None:
    for url in _resolve_urls(session, cache_indices):
        client.open_connection(url)


class BlobFetch:
    """Asks all caches at once, and passes on the plaintext as soon as enough stripes are valid.

    `handle_plaintext` receives None if too many caches fail or time out. The other requests
    continue until the timeout, which keeps their connections open and finds the stalled caches.
    """

    def __init__(
        self,
        client: BlobClient,
        session: Session,
        reference: BlobReference,
        handle_plaintext: BodyHandler,
    ) -> None:
        urls = _resolve_urls(session, reference.cache_indices)
        self._session = session
        self._reference = reference
        self._handle_plaintext: BodyHandler | None = handle_plaintext
        self._digests = reference.stripe_digests or (reference.digest,) * len(urls)
        self._stripes: dict[int, bytes] = {}
        self._pending_connections = {
            index: client.start_request(
                url,
                format_blob_path(session.gateway_name, self._digests[index]),
                partial(self._handle_body, index),
                max_size_bytes=reference.size_bytes // reference.data_stripe_count,
            )
            for index, url in enumerate(urls)
        }
        timeout_ms = compute_fetch_timeout_ms(reference, session.round_trip_ms)
        self._timer = asyncio.get_running_loop().call_later(timeout_ms / 1000, self._close)

    def _handle_body(self, index: int, body: bytes | None) -> None:
        reference, stripes = self._reference, self._stripes
        del self._pending_connections[index]
        if body and sha256(body).digest() == self._digests[index]:
            stripes[index] = body
            if len(stripes) == reference.data_stripe_count:
                data = decode_stripes(
                    stripes, size_bytes=reference.size_bytes, stripe_count=len(self._digests)
                )
                self._pass_result(data and decrypt_blob(reference, data))
        if not self._pending_connections:
            self._close()
        elif len(stripes) + len(self._pending_connections) < reference.data_stripe_count:
            self._pass_result(None)

    def _close(self) -> None:
        self._timer.cancel()
        for connection in self._pending_connections.values():
            connection.abort()
        self._pending_connections.clear()
        missed = tuple(index for index in range(len(self._digests)) if index not in self._stripes)
        # A gateway of 0.2.0 sends no stripes, and attributes every report to the first cache.
        if missed and (self._reference.stripe_digests or missed[0] == 0):
            self._session.send_message(CacheMiss(self._reference.digest, missed))
        self._pass_result(None)

    def _pass_result(self, plaintext: bytes | None) -> None:
        handle_plaintext, self._handle_plaintext = self._handle_plaintext, None
        if handle_plaintext and self._session.is_open:
            try:
                handle_plaintext(plaintext)
            except VenireError as error:
                self._session.reject_peer(error)

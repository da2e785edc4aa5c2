"""Fetches one blob from the caches that a gateway names."""

import asyncio
from collections.abc import Sequence
from functools import partial
from hashlib import sha256
from typing import Final

from venire.errors import VenireError
from venire.node.session import Session
from venire.protocol.messages import BlobReference, CacheMiss, ConnectCaches, is_forwarded
from venire.transport.blob_client import BlobClient, BodyHandler, CacheConnection
from venire.transport.blob_stream import StripeStream
from venire.transport.blobs import (
    compute_fetch_timeout_ms,
    compute_stream_token,
    decrypt_blob,
    estimate_fetch_time_ms,
    format_blob_path,
    parse_cache_url,
)
from venire.transport.messaging import PeerError
from venire.transport.stripes import decode_stripes

# After this many timeouts, congestion is no longer the likely cause of a missing stripe.
_STALL_TIMEOUT_COUNT: Final = 3
# A surplus stripe is late after its estimate and two of these. The sockets are read between the
# two, so that a task that blocks this process makes no stripe late.
_LATENESS_STEP_S: Final = 0.05
# A cache is reported once this many of its stripes in a row were late, which no jitter explains.
_MAX_LATE_COUNT: Final = 5


def _resolve_urls(session: Session, cache_indices: Sequence[int]) -> list[str]:
    if max(cache_indices, default=-1) >= len(session.cache_urls):
        raise PeerError(f"{cache_indices=} exceed the list of caches")
    return [session.cache_urls[index] for index in cache_indices]


def allow_stripes(client: BlobClient, session: Session, reference: BlobReference) -> None:
    """Raise the quotas of the caches of `reference`, whether or not its blob is fetched."""
    size_bytes = reference.size_bytes // reference.data_stripe_count
    for url in _resolve_urls(session, reference.cache_indices):
        client.get_quota(parse_cache_url(url)).allow_stripe(size_bytes)


def connect_caches(client: BlobClient, session: Session, message: ConnectCaches) -> None:
    """Replace the session's streams, and open a connection to each other cache.

    A cache beyond its quota gets neither, and is dialed only for a stripe.
    """

    def is_within_quota(url: str) -> bool:
        return not client.get_quota(parse_cache_url(url)).is_exceeded()

    previous, session.streams = session.streams, {}
    for url in filter(is_within_quota, set(_resolve_urls(session, message.stream_indices))):
        if url in previous and previous[url].is_open:
            session.streams[url] = previous.pop(url)
        else:
            token = compute_stream_token(message.secret, url)
            session.streams[url] = StripeStream(client, parse_cache_url(url), token)
    for stream in previous.values():
        stream.abort()
    for url in _resolve_urls(session, message.cache_indices):
        if url not in session.streams and is_within_quota(url):
            client.open_connection(parse_cache_url(url))


class BlobFetch:
    """Awaits all caches at once, and passes on the plaintext as soon as enough stripes are valid.

    A cache without an open stream gets a request. `handle_plaintext` receives None if too many
    caches fail or time out. The other stripes are awaited in any case, which keeps their
    connections open and finds the stalled caches.
    """

    def __init__(
        self,
        client: BlobClient,
        session: Session,
        reference: BlobReference,
        handle_plaintext: BodyHandler,
    ) -> None:
        allow_stripes(client, session, reference)
        urls = self._urls = _resolve_urls(session, reference.cache_indices)
        self._session = session
        self._reference = reference
        self._handle_plaintext: BodyHandler | None = handle_plaintext
        self._digests = reference.stripe_digests or (reference.digest,) * len(urls)
        self._stripes: dict[int, bytes] = {}
        self._pending_connections: dict[int, CacheConnection | StripeStream] = {}
        uses_streams = reference.stripe_digests and is_forwarded(
            reference.size_bytes, reference.data_stripe_count
        )
        for index, (url, digest) in enumerate(zip(urls, self._digests, strict=True)):
            handle_body = partial(self._handle_body, index)
            if uses_streams and (stream := session.streams.get(url)) and stream.is_open:
                self._pending_connections[index] = stream.expect_stripe(digest, handle_body)
            else:
                self._pending_connections[index] = client.start_request(
                    parse_cache_url(url),
                    format_blob_path(session.gateway_name, digest),
                    handle_body,
                    max_size_bytes=reference.size_bytes // reference.data_stripe_count,
                )
        timeout_ms = compute_fetch_timeout_ms(reference, session.round_trip_ms)
        self._timer = asyncio.get_running_loop().call_later(
            timeout_ms / 1000, self._handle_timeout, timeout_ms
        )
        self._lateness_timer = asyncio.get_running_loop().call_later(
            estimate_fetch_time_ms(reference, session.round_trip_ms) / 1000 + _LATENESS_STEP_S,
            self._schedule_lateness_check,
        )
        self._late_indices: set[int] = set()
        self._has_reported = False

    def _handle_body(self, index: int, body: bytes | None) -> None:
        reference, stripes = self._reference, self._stripes
        if self._pending_connections.pop(index, None) is None:
            return
        if body and sha256(body).digest() == self._digests[index]:
            stripes[index] = body
            if index not in self._late_indices:
                self._session.late_counts.pop(self._urls[index], None)
            if len(stripes) == reference.data_stripe_count:
                data = decode_stripes(
                    stripes, size_bytes=reference.size_bytes, stripe_count=len(self._digests)
                )
                self._pass_result(data and decrypt_blob(reference, data))
        if not self._pending_connections:
            self._close()
        elif len(stripes) + len(self._pending_connections) < reference.data_stripe_count:
            self._pass_result(None)

    def _schedule_lateness_check(self) -> None:
        """Only the arrival of enough other stripes shows that this node's link is not the cause."""
        if len(self._stripes) >= self._reference.data_stripe_count:
            loop = asyncio.get_running_loop()
            self._lateness_timer = loop.call_later(_LATENESS_STEP_S, self._record_late_stripes)

    def _record_late_stripes(self) -> None:
        self._late_indices.update(self._pending_connections)
        self._session.late_counts.update(self._urls[index] for index in self._late_indices)

    def _handle_timeout(self, timeout_ms: float) -> None:
        """If the blob is incomplete, the uplink or this machine may be slow, not the caches."""
        self._timer = asyncio.get_running_loop().call_later(
            (_STALL_TIMEOUT_COUNT - 1) * timeout_ms / 1000, self._close
        )
        if len(self._stripes) >= self._reference.data_stripe_count:
            self._report_misses()
        self._pass_result(None)

    def _close(self) -> None:
        self._timer.cancel()
        self._lateness_timer.cancel()
        for connection in self._pending_connections.values():
            connection.abort()
        self._pending_connections.clear()
        self._report_misses()
        self._pass_result(None)

    def _report_misses(self) -> None:
        missed = tuple(
            index
            for index, url in enumerate(self._urls)
            if index not in self._stripes or self._session.late_counts[url] >= _MAX_LATE_COUNT
        )
        if missed and not self._has_reported:
            self._has_reported = True
            self._session.send_message(CacheMiss(self._reference.digest, missed))

    def _pass_result(self, plaintext: bytes | None) -> None:
        handle_plaintext, self._handle_plaintext = self._handle_plaintext, None
        if handle_plaintext and self._session.is_open:
            try:
                handle_plaintext(plaintext)
            except VenireError as error:
                self._session.reject_peer(error)

"""Fetches one blob from the caches that a gateway names."""

import asyncio
import math
from collections.abc import Sequence
from functools import partial
from statistics import median_low
from typing import Final

from venire.clock import read_clock_ms
from venire.errors import VenireError
from venire.node.session import Session
from venire.protocol.messages import BlobReference, CacheMiss
from venire.transport.blob_client import BlobClient, BodyHandler, CacheConnection
from venire.transport.blobs import CacheUrl, decrypt_blob, format_blob_path, parse_cache_url
from venire.transport.messaging import PeerError

# TCP sends this much in its first round trip, and doubles that in each further one.
_INITIAL_WINDOW_SIZE_BYTES: Final = 14_000
# A fetch may take this much longer than its round trips, plus its size at 10 Mbit/s.
_TIMEOUT_FACTOR: Final = 1.25
_TIMEOUT_MARGIN_MS: Final = 150
_MIN_BYTES_PER_MS: Final = 1_250
# Recent fetches that took longer than expected extend the timeout. This bounds a sample.
_MAX_DELAY_MS: Final = 500


def _resolve_urls(session: Session, cache_indices: Sequence[int]) -> list[CacheUrl]:
    if max(cache_indices, default=-1) >= len(session.cache_urls):
        raise PeerError(f"{cache_indices=} exceed the list of caches")
    return [parse_cache_url(session.cache_urls[index]) for index in cache_indices]


def connect_caches(client: BlobClient, session: Session, cache_indices: Sequence[int]) -> None:
    for url in _resolve_urls(session, cache_indices):
        client.open_connection(url)


class BlobFetch:
    """Asks the next cache when one fails or is late, and passes on the first valid plaintext.

    If the last cache also fails or is late, `handle_plaintext` receives None. A late first cache
    that still delivers first is not reported, since then the network or this node is slow.
    """

    def __init__(
        self,
        client: BlobClient,
        session: Session,
        reference: BlobReference,
        handle_plaintext: BodyHandler,
    ) -> None:
        self._urls = _resolve_urls(session, reference.cache_indices)
        self._client = client
        self._session = session
        self._reference = reference
        self._handle_plaintext = handle_plaintext
        self._attempt_count = 0
        self._pending_connections: dict[int, CacheConnection] = {}  # By attempt index.
        self._start_attempt()

    def _start_attempt(self) -> None:
        session, reference, attempt_index = self._session, self._reference, self._attempt_count
        self._attempt_count += 1
        connection = self._pending_connections[attempt_index] = self._client.start_request(
            self._urls[attempt_index],
            format_blob_path(session.gateway_name, reference.digest),
            partial(self._handle_body, attempt_index),
            max_size_bytes=reference.size_bytes,
        )
        round_trip_count = math.ceil(
            math.log2(1 + reference.size_bytes / _INITIAL_WINDOW_SIZE_BYTES)
        )
        if not connection.is_connected():
            round_trip_count += 1 + self._urls[attempt_index].is_https
        # The path through the gateway bounds the distance to the cache.
        round_trip_ms = session.round_trip_ms + reference.round_trip_ms
        expected_ms = round_trip_count * round_trip_ms + reference.queue_time_ms
        if attempt_index == 0:
            self._expected_end_ms = read_clock_ms() + expected_ms
        timeout_ms = _TIMEOUT_FACTOR * expected_ms + 2 * median_low(session.fetch_delays_ms)
        timeout_ms += _TIMEOUT_MARGIN_MS + reference.size_bytes / _MIN_BYTES_PER_MS
        self._timer = asyncio.get_running_loop().call_later(timeout_ms / 1000, self._fail_attempt)

    def _handle_body(self, attempt_index: int, body: bytes | None) -> None:
        del self._pending_connections[attempt_index]
        if body and (plaintext := decrypt_blob(self._reference, body)) is not None:
            self._finish(plaintext, is_miss=attempt_index > 0)
        elif attempt_index == self._attempt_count - 1:
            self._fail_attempt()

    def _fail_attempt(self) -> None:
        self._timer.cancel()
        if self._attempt_count < len(self._urls):
            self._start_attempt()
        else:
            self._finish(None, is_miss=True)

    def _finish(self, plaintext: bytes | None, *, is_miss: bool) -> None:
        self._timer.cancel()
        if is_miss:
            self._session.send_message(CacheMiss(self._reference.digest))
        if plaintext is None or not is_miss:
            delay_ms = read_clock_ms() - self._expected_end_ms
            self._session.fetch_delays_ms.append(min(max(delay_ms, 0), _MAX_DELAY_MS))
        for connection in self._pending_connections.values():
            connection.abort()
        if self._session.is_open:
            try:
                self._handle_plaintext(plaintext)
            except VenireError as error:
                self._session.reject_peer(error)

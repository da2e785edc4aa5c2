"""A standing HTTP response on which a volunteer's cache sends stripes without a request."""

import asyncio
from hashlib import sha256
from typing import Final, cast

import httptools

from venire.protocol.messages import MAX_FORWARDED_SIZE_BYTES
from venire.transport.blob_client import BlobClient, BodyHandler, encode_request
from venire.transport.blobs import STREAM_PATH, CacheUrl

# A stripe can overtake its reference. A cache that sends more unexpected ones is disconnected.
_MAX_EARLY_STRIPE_COUNT: Final = 4


class StripeStream(asyncio.Protocol):
    """Each chunk of the response is one stripe, which its hash identifies."""

    def __init__(self, client: BlobClient, url: CacheUrl, token: bytes) -> None:
        self._client = client
        self._url = url
        self._request = encode_request(url, STREAM_PATH + token.hex())
        self._parser = httptools.HttpResponseParser(self)
        self._transport: asyncio.Transport | None = None
        self._chunks: list[bytes] = []
        self._size_bytes = 0  # Received since the last stripe.
        self._early_stripes: dict[bytes, bytes] = {}  # By digest.
        self._early_count = 0
        self._handlers: dict[bytes, list[BodyHandler]] = {}  # By digest.
        self._connector = asyncio.create_task(client.connect_cache(self, url))
        self.is_open = False

    def expect_stripe(self, digest: bytes, handle_body: BodyHandler) -> "StripeStream":
        """Call `handle_body` once, later. The stream must be open."""
        if stripe := self._early_stripes.pop(digest, None):
            self._early_count -= 1
            asyncio.get_running_loop().call_soon(handle_body, stripe)
        else:
            self._handlers.setdefault(digest, []).append(handle_body)
        return self

    def abort(self) -> None:
        self.is_open = False
        self._connector.cancel()
        if self._transport:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(self._request)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        while self._handlers:
            for handle_body in self._handlers.popitem()[1]:
                handle_body(None)

    def data_received(self, data: bytes) -> None:
        self._client.charge_received_bytes(self._url, len(data))
        self._size_bytes += len(data)
        self._stripes: list[bytes] = []
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.abort()
        for stripe in self._stripes:
            if handlers := self._handlers.pop(digest := sha256(stripe).digest(), None):
                for handle_body in handlers:
                    handle_body(stripe)
            else:
                self._early_stripes[digest] = stripe
                self._early_count += 1
        if (
            self._size_bytes > 2 * MAX_FORWARDED_SIZE_BYTES
            or self._early_count > _MAX_EARLY_STRIPE_COUNT
        ):
            self.abort()

    def on_headers_complete(self) -> None:
        self.is_open = self._parser.get_status_code() == 200

    def on_body(self, body: bytes) -> None:
        self._chunks.append(body)

    def on_chunk_complete(self) -> None:
        self._stripes.append(b"".join(self._chunks))
        self._chunks, self._size_bytes = [], 0

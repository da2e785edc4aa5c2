"""Blobs: data that is encrypted once, named by its hash, and served by untrusted HTTP caches."""

import math
import re
from functools import lru_cache
from hashlib import sha256
from typing import Annotated, Final, Literal, NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Meta, Struct

from venire.errors import VenireError
from venire.protocol import bls
from venire.protocol.limits import MAX_CACHE_COUNT
from venire.protocol.messages import BlobReference

DESCRIPTION_PATH: Final = "/v1/cache"
STREAM_PATH: Final = "/v1/streams/"  # Followed by a token in hexadecimal.
_TOKEN_SIZE_BYTES: Final = 8
# TCP sends this much in its first round trip, and doubles that in each further one.
INITIAL_WINDOW_SIZE_BYTES: Final = 14_000
# A fetch may take this much longer than its round trips and its queue, plus its size at 10 Mbit/s.
_TIMEOUT_MARGIN_MS: Final = 300
_MIN_BYTES_PER_MS: Final = 1_250
# Each key encrypts one plaintext.
_NONCE: Final = bytes(12)
_URL_PATTERN: Final = re.compile(
    r"(https?)://((?:([\w.-]{1,253})|\[([0-9a-fA-F:.]+)\])(?::(\d{1,5}))?)((?:/[\w.~-]+)*)/?",
    re.ASCII,
)


class CacheUrlError(VenireError, ValueError):
    """A cache's URL is not of the form http[s]://host[:port][/path]."""


class CacheUrl(NamedTuple):
    is_https: bool
    host: str
    port: int
    authority: str
    path_prefix: str


class CacheDescription(Struct, frozen=True):
    """The JSON at DESCRIPTION_PATH."""

    version: Literal[1]
    upload_mbit_s: Annotated[float, Meta(ge=0.001)]
    # The node to which gateways push blobs. Without one, the cache pulls them from their origins.
    public_key: bls.PublicKey | None = None


@lru_cache(MAX_CACHE_COUNT)
def parse_cache_url(url: str) -> CacheUrl:
    match = _URL_PATTERN.fullmatch(url)
    if match is None or int(match[5] or 0) > 65535:
        raise CacheUrlError(f"{url=} must have the form http[s]://host[:port][/path]")
    is_https = match[1] == "https"
    port = int(match[5] or (443 if is_https else 80))
    return CacheUrl(is_https, match[3] or match[4], port, match[2], match[6])


def format_blob_path(gateway_name: str, digest: bytes) -> str:
    return f"/v1/blobs/{gateway_name}/{digest.hex()}"


def compute_stream_token(secret: bytes, cache_address: str) -> bytes:
    """Each cache sees another token, so none can take over a node's stream at another."""
    return sha256(secret + cache_address.encode()).digest()[:_TOKEN_SIZE_BYTES]


def compute_fetch_timeout_ms(reference: BlobReference, round_trip_ms: float) -> float:
    connection_ms = round_trip_ms + reference.round_trip_ms
    return connection_ms + estimate_fetch_time_ms(reference, round_trip_ms) + _TIMEOUT_MARGIN_MS


def estimate_fetch_time_ms(reference: BlobReference, round_trip_ms: float) -> float:
    """Return the time that a stripe may need on an open connection.

    `round_trip_ms` is the node's to the gateway, which bounds its distance to the caches.
    """
    stripe_size_bytes = reference.size_bytes / reference.data_stripe_count
    round_trip_count = math.ceil(math.log2(1 + stripe_size_bytes / INITIAL_WINDOW_SIZE_BYTES))
    return (
        round_trip_count * (round_trip_ms + reference.round_trip_ms)
        + reference.queue_time_ms
        + len(reference.cache_indices) * stripe_size_bytes / _MIN_BYTES_PER_MS
    )


def encrypt_blob(key: bytes, plaintext: bytes) -> bytes:
    return AESGCM(key).encrypt(_NONCE, plaintext, None)


def decrypt_blob(reference: BlobReference, ciphertext: bytes) -> bytes | None:
    """Return None unless `ciphertext` is the blob that `reference` names."""
    # The tag alone proves nothing: a dishonest checker can give the key to a cache.
    if sha256(ciphertext).digest() != reference.digest:
        return None
    try:
        return AESGCM(reference.key).decrypt(_NONCE, ciphertext, None)
    except InvalidTag:
        return None

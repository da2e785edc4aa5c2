"""How much one cache may send beyond the stripes that gateways have announced."""

import time
from typing import Final

# Covers descriptions and response headers. For 128 caches, it is 0.1 Mbit/s.
_REFILL_BYTES_PER_S: Final = 100
_BURST_SIZE_BYTES: Final = 64 * 1024
_HEADER_SIZE_BYTES: Final = 1024
# Bounds what a cache can save from earlier stripes, to send later.
_MAX_SAVED_SIZE_BYTES: Final = 256 * 1024


class CacheQuota:
    """A stripe can precede its reference, so the balance can be negative for an honest cache."""

    def __init__(self) -> None:
        self._balance_bytes: float = _BURST_SIZE_BYTES
        self._refill_time_s = time.monotonic()

    def allow_stripe(self, size_bytes: int) -> None:
        """The stripe may arrive twice: on a stream, and as the response to a request."""
        saved_size_bytes = min(self._balance_bytes, _MAX_SAVED_SIZE_BYTES)
        self._balance_bytes = saved_size_bytes + 2 * size_bytes + _HEADER_SIZE_BYTES

    def charge_bytes(self, size_bytes: int) -> None:
        self._balance_bytes -= size_bytes

    def is_exceeded(self) -> bool:
        previous_s, self._refill_time_s = self._refill_time_s, time.monotonic()
        refill_bytes = (self._refill_time_s - previous_s) * _REFILL_BYTES_PER_S
        self._balance_bytes += min(refill_bytes, max(_BURST_SIZE_BYTES - self._balance_bytes, 0))
        return self._balance_bytes < 0

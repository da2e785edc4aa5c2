"""Rate limits."""

from typing import Final

BYTES_PER_MBIT: Final = 125_000


class TokenBucket:
    """Starts full. The caller supplies the readings of one monotonic clock."""

    def __init__(self, *, tokens_per_second: float, capacity: float) -> None:
        self._tokens_per_second = tokens_per_second
        self._capacity = self.token_count = capacity
        self._refill_time_s = 0.0

    def count_tokens(self, now_s: float) -> float:
        new_token_count = (now_s - self._refill_time_s) * self._tokens_per_second
        self.token_count = min(self._capacity, self.token_count + new_token_count)
        self._refill_time_s = now_s
        return self.token_count

    def take_token(self, now_s: float, count: float = 1) -> bool:
        if self.count_tokens(now_s) < count:
            return False
        self.token_count -= count
        return True

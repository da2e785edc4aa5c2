"""Decides when a call also goes to another gateway. The caller supplies a monotonic clock."""

import math
from collections.abc import Collection, Iterable
from typing import Final, Generic, TypeVar

from venire.transport.rates import TokenBucket

Gateway = TypeVar("Gateway")

# Another gateway is called after this much silence. By then a live gateway that is not
# overloaded has answered, so the hedge causes no second execution.
SILENCE_TIMEOUT_S: Final = 0.5
# A gateway that answers other calls may have a stalled frontend. Until the latency is known, a
# call waits this long for it.
HEDGE_DELAY_S: Final = 1.5
# A hedge needs another connection, and so often a TLS handshake that costs a gateway more than a
# request. Without a limit, a network that is slow as a whole never recovers.
_HEDGES_PER_SECOND: Final = 10
_HEDGE_BURST_SIZE: Final = 32
# A hedge to a live gateway is executed too, so hedges are also limited to this share of the
# answered calls. The minimum rate lets a client without answers reach every gateway.
_HEDGES_PER_ANSWER: Final = 0.05
_MIN_HEDGES_PER_SECOND: Final = 0.5
# A call is not late until it has taken this multiple of the fastest call so far, within these
# bounds. The lower one keeps a call within one tick of the clock from resetting the minimum.
_LATENESS_FACTOR: Final = 3
_MIN_LATENESS_S: Final = 0.05
_MAX_LATENESS_S: Final = 3.0
# The weight of a call in the moving average of the latency.
_LATENCY_GAIN: Final = 1 / 16


class HedgePolicy(Generic[Gateway]):
    def __init__(
        self,
        gateways: Iterable[Gateway],
        *,
        silence_timeout_s: float = SILENCE_TIMEOUT_S,
        hedge_delay_s: float = HEDGE_DELAY_S,
    ) -> None:
        self._silence_timeout_s = silence_timeout_s
        self._hedge_delay_s = hedge_delay_s
        self._response_times_s = dict.fromkeys(gateways, 0.0)
        self._lateness_s = self._mean_latency_s = 0.0
        self._prompt_answer_time_s = -math.inf
        self._budget = TokenBucket(tokens_per_second=_HEDGES_PER_SECOND, capacity=_HEDGE_BURST_SIZE)
        self._load_budget = TokenBucket(
            tokens_per_second=_MIN_HEDGES_PER_SECOND, capacity=_HEDGE_BURST_SIZE
        )

    def record_response(self, gateway: Gateway, now_s: float) -> None:
        """Call for an answer, and for HTTP 429: a gateway that sheds load is not silent."""
        self._response_times_s[gateway] = now_s

    def record_latency(self, latency_s: float, now_s: float) -> None:
        # A congested network answers a few calls promptly too.
        if max(latency_s, self._mean_latency_s) < max(self._hedge_delay_s, self._lateness_s):
            self._prompt_answer_time_s = now_s
        self._load_budget.token_count += _HEDGES_PER_ANSWER
        self._mean_latency_s += _LATENCY_GAIN * (latency_s - self._mean_latency_s)
        lateness_s = max(_LATENESS_FACTOR * latency_s, _MIN_LATENESS_S)
        self._lateness_s = min(lateness_s, self._lateness_s or _MAX_LATENESS_S)

    def compute_failure_time_s(self, gateway: Gateway, start_time_s: float) -> float:
        """Return when a call that began at `start_time_s` is late and `gateway` is silent."""
        silence_start_time_s = max(start_time_s, self._response_times_s[gateway])
        silence_end_time_s = silence_start_time_s + self._compute_silence_timeout_s()
        return max(start_time_s + self._lateness_s, silence_end_time_s)

    def compute_hedge_time_s(
        self, gateway: Gateway, *, start_time_s: float, send_time_s: float
    ) -> float:
        """Return when a call's attempt, sent to `gateway` at `send_time_s`, is due for a hedge."""
        delay_s = self._compute_silence_timeout_s() if self._mean_latency_s else self._hedge_delay_s
        slow_time_s = max(start_time_s + self._lateness_s, send_time_s + delay_s)
        return min(self.compute_failure_time_s(gateway, start_time_s), slow_time_s)

    def claim_attempt(self, awaited: Collection[Gateway], now_s: float) -> bool:
        """Return whether a call with attempts in progress at `awaited` may start another one.

        A retry needs no budget, nor does a first hedge whose gateway is silent while another
        one answers promptly. An overloaded gateway is silent too, but then so are the others, or
        they reject or answer late.
        """
        cutoff_s = now_s - self._silence_timeout_s
        is_silent = all(self._response_times_s[gateway] <= cutoff_s for gateway in awaited)
        if not awaited or (
            len(awaited) == 1 and is_silent and self._prompt_answer_time_s > cutoff_s
        ):
            return True
        budgets = self._budget, self._load_budget
        if any(budget.count_tokens(now_s) < 1 for budget in budgets):
            return False
        return all(budget.take_token(now_s) for budget in budgets)

    def _compute_silence_timeout_s(self) -> float:
        """Answers come in batches, so a live gateway can be silent for as long as a call takes."""
        return max(self._silence_timeout_s, min(2 * self._mean_latency_s, _MAX_LATENESS_S))

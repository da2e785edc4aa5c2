"""Decides which signers an archive lets stand by. See journal/standby-signers.md.

A round needs only a threshold of signers to verify it. While the first ones of the policy, the
primaries, are punctual, the others apply signed rounds in groups and verify no entry.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Container, Sequence
from typing import Final

from venire.protocol.policy import SignerSpec
from venire.protocol.threshold import compute_threshold

# A round that lacks a threshold of shares this long after its first one activates every signer.
SHARE_TIMEOUT_S: Final = 0.03
# They stay active until the primaries have been punctual for this long.
ACTIVATION_DURATION_S: Final = 1.0
# Below this rate there is little to save, and a lone request gets the fastest signers.
MIN_ROUNDS_PER_SECOND: Final = 16
# With a primary that is further away, another signer may be faster.
MAX_ROUND_TRIP_MS: Final = 5


class SignerSelection:
    def __init__(
        self, has_threshold: Callable[[int], bool], handle_timeout: Callable[[], None]
    ) -> None:
        """`has_threshold` takes a round number. `handle_timeout` follows each late round."""
        self.standby_names: frozenset[str] = frozenset()
        self._has_threshold = has_threshold
        self._handle_timeout = handle_timeout
        self._loop = asyncio.get_running_loop()
        self._round_times_s = deque([-math.inf], maxlen=2 * MIN_ROUNDS_PER_SECOND)
        self._signed_round = 0
        self._activation_end_s = -math.inf
        # The round of each primary's latest share. It is empty while no signer could stand by.
        self._shared_rounds: dict[str, int] = {}
        self._timers: dict[int, asyncio.TimerHandle] = {}  # By round number.

    def select_signers(self, signers: Sequence[SignerSpec], usable_names: Container[str]) -> None:
        """No signer stands by unless every primary is in `usable_names`."""
        names, now_s = [signer.name for signer in signers], self._loop.time()
        primaries = names[: compute_threshold(len(names))]
        max_age_s = len(self._round_times_s) / MIN_ROUNDS_PER_SECOND
        if now_s - self._round_times_s[0] > max_age_s or any(
            name not in usable_names for name in primaries
        ):
            primaries = []
        self._shared_rounds = {
            name: self._shared_rounds.get(name, self._signed_round) for name in primaries
        }
        is_allowed = primaries and now_s >= self._activation_end_s
        self.standby_names = frozenset(names[len(primaries) :] if is_allowed else ())

    def handle_share(self, signer_name: str, round_number: int, *, is_stored: bool) -> None:
        """One primary is honest, so each round has a first share."""
        if signer_name in self._shared_rounds:
            self._shared_rounds[signer_name] = round_number
            if is_stored and round_number not in self._timers:
                timer = self._loop.call_later(SHARE_TIMEOUT_S, self._schedule_check, round_number)
                self._timers[round_number] = timer
            self._cancel_timers()

    def handle_signed_round(self, signed_round: int) -> None:
        self._signed_round = signed_round
        self._round_times_s.append(self._loop.time())
        self._cancel_timers()

    def _cancel_timers(self) -> None:
        last_round = min([self._signed_round, *self._shared_rounds.values()])
        for round_number in [number for number in self._timers if number <= last_round]:
            self._timers.pop(round_number).cancel()

    def _schedule_check(self, round_number: int) -> None:
        """After a stall of this loop, timers run before the sockets are read."""
        self._timers[round_number] = self._loop.call_later(0.001, self._check_round, round_number)

    def _check_round(self, round_number: int) -> None:
        """A late primary also prolongs an activation, although the others have signed the round."""
        del self._timers[round_number]
        is_late = any(number < round_number for number in self._shared_rounds.values())
        if is_late or not (round_number <= self._signed_round or self._has_threshold(round_number)):
            self._activation_end_s = self._loop.time() + ACTIVATION_DURATION_S
            self.standby_names = frozenset()
            self._handle_timeout()

"""Bounds the settlement window in real time, since log time stands still in an outage of signers.

A draw's randomness exists only once the last entry of its round has been written, and a valid
`Certify` names that entry's position. Only durations on this member's clock are compared.
"""

from collections import deque
from collections.abc import Awaitable, Callable
from typing import Final, NamedTuple

from msgspec.structs import replace

from venire.clock import read_boot_time_ms
from venire.protocol.entries import Certify, decode_record, decode_record_head, encode_record
from venire.protocol.limits import SETTLE_WINDOW_MS
from venire.runtime import sleep_aligned

# The window is shorter by up to this much.
_READ_INTERVAL_S: Final = 1.0


class _Reading(NamedTuple):
    """Every record after `end_position` was written after `start_ms`."""

    start_ms: float
    end_position: int


class SettlementWindow:
    def __init__(self, read_end_position: Callable[[], Awaitable[int]]) -> None:
        """`read_end_position` is linearizable."""
        self._read_end_position = read_end_position
        self._readings: deque[_Reading] = deque()

    async def run(self) -> None:
        while True:
            start_ms = read_boot_time_ms()
            self._readings.append(_Reading(start_ms, await self._read_end_position()))
            self._drop_old_readings()
            await sleep_aligned(_READ_INTERVAL_S)

    def invalidate_if_late(self, record: bytes) -> bytes:
        """Return `record`, or an invalid copy if it is a `Certify` whose draw may be too old.

        Its gateway then repeats the batch at once. That also happens to the draws that precede this
        member's start.
        """
        if not (draw_position := decode_record_head(record).draw_position):
            return record
        self._drop_old_readings()
        if self._readings and self._readings[0].end_position < draw_position:
            return record
        entry, payload = decode_record(record)
        if isinstance(entry, Certify):
            return encode_record(replace(entry, draw_position=0), payload)
        return record

    def _drop_old_readings(self) -> None:
        oldest_ms = read_boot_time_ms() - SETTLE_WINDOW_MS
        while self._readings and self._readings[0].start_ms < oldest_ms:
            self._readings.popleft()

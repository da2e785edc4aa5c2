"""The times at which a busy gateway starts its batches: journal/batch-slots.md.

Log time is divided into slots, which the gateways own in rotation. A batch starts at the end of its
gateway's slot, so a request that is sent to the owner of the current slot waits for one at most.
"""

from collections.abc import Collection
from typing import Final

from venire.protocol.api import BatchHint
from venire.protocol.policy import GatewaySpec

# Clients address a slot slightly before it begins, and the estimate of log time can step back.
_MARGIN_MS: Final = 10


class SlotSchedule:
    def __init__(
        self, gateway_name: str, gateways: Collection[GatewaySpec], *, batches_per_second: float
    ) -> None:
        self._gateway_name = gateway_name
        self._slot_ms = 1000 / batches_per_second
        # Log time minus the driver's monotonic time.
        self.clock_offset_ms = 0.0
        self.set_gateways(gateways)

    def set_gateways(self, gateways: Collection[GatewaySpec]) -> None:
        self.interval_ms = self._slot_ms * len(gateways)
        self._phase_ms = self._slot_ms * sum(spec.name < self._gateway_name for spec in gateways)

    def compute_delay_ms(self, now_ms: float) -> float:
        """Return the positive time until this gateway's slot next ends."""
        elapsed_ms = (now_ms + self.clock_offset_ms - self._phase_ms) % self.interval_ms
        return self.interval_ms - elapsed_ms

    def compute_due_time_ms(self, start_time_ms: float) -> float:
        """Return when the batch after one that started at `start_time_ms` is due."""
        earliest_ms = start_time_ms + _MARGIN_MS
        return earliest_ms + self.compute_delay_ms(earliest_ms)

    def is_own_slot(self, now_ms: float) -> bool:
        return self.compute_delay_ms(now_ms) <= self._slot_ms + _MARGIN_MS

    def create_hint(self, now_ms: float) -> BatchHint:
        return BatchHint(self.compute_delay_ms(now_ms), self.interval_ms)

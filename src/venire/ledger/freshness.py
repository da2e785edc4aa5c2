"""Tells whether log time is fresh, without trusting a wall clock."""

from venire.ledger.ledger import Ledger
from venire.protocol.threshold import compute_threshold


class ReadingBaseline:
    """The signers' clock readings when the ledger had just reached the end of the log.

    They may date from before an outage. Only the readings that replace them are recent.
    """

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._readings = dict(ledger.tables.clocks.rows)

    def get_new_readings_ms(self) -> dict[str, int]:
        """Return the time of each signer's latest reading by its name, if that is recent."""
        return {
            signer.name: reading.time_ms
            for signer in self._ledger.membership.epoch.policy.signers
            if (reading := self._ledger.tables.clocks.rows.get(signer.clock_key))
            and reading != self._readings.get(signer.clock_key)
        }

    def is_log_time_fresh(self) -> bool:
        """Return whether log time has reached a time that a threshold of recent readings show."""
        threshold = compute_threshold(len(self._ledger.membership.epoch.policy.signers))
        times_ms = sorted(self.get_new_readings_ms().values())
        return len(times_ms) >= threshold and times_ms[-threshold] <= self._ledger.time_ms

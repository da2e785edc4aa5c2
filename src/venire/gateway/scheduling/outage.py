"""Detects many nodes that go silent together, and reports them before the usual timeout.

Each silent member enlarges every quorum. A node that happens to pause at the same moment cannot
be distinguished from them, so the timeout falls only as far as the silent share rises.
"""

from typing import Final

from venire.gateway.scheduling.context import Context
from venire.gateway.scheduling.nodes import ABSENCE_TIMEOUT_MS
from venire.protocol.limits import DISHONEST_DIVISOR

# Twice the share that independent pauses explain.
_MIN_SILENT_SHARE: Final = 0.1
# The roster keeps half of the pool, so it could not exclude a larger share.
_MAX_SILENT_SHARE: Final = 0.5
# The absence rate also counts wrong votes, so this share must be known to be silent.
_MIN_OBSERVED_SHARE: Final = 0.05
_MIN_TIMEOUT_MS: Final = 3_000
# An outage includes the nodes that became overdue up to this long before its detection.
_DETECTION_DELAY_MS: Final = 1_500
# A gateway that completes no quorum for this long may be the one that is cut off. After the
# longer time, TCP's backoff makes its nodes return unevenly, so they all get the usual timeout.
_QUORUM_TIMEOUT_MS: Final = 2_000
_ISOLATION_TIMEOUT_MS: Final = 5_000


class OutageDetector:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._start_time_ms = self._resume_time_ms = context.now_ms
        self._peak_share = 0.0  # 0 while there is no outage.

    def collect_absent_keys(self) -> list[bytes]:
        context, now_ms = self._context, self._context.now_ms
        if not self._peak_share:
            self._start_time_ms = now_ms
        overdue_records = context.nodes.list_overdue_records()
        records = [
            record
            for record in overdue_records
            if record.reply_time_ms < self._start_time_ms
            and record.overdue_time_ms >= self._start_time_ms - _DETECTION_DELAY_MS
        ]
        observed_share = len(records) / max(len(context.epoch.roster), 1)
        # On a large pool most nodes have not been asked yet, and the committees are a sample.
        share = observed_share + (1 - observed_share) * context.absence_rate.value
        quorum_age_ms = now_ms - context.last_quorum_time_ms
        if quorum_age_ms > _ISOLATION_TIMEOUT_MS and overdue_records:
            self._resume_time_ms = now_ms + ABSENCE_TIMEOUT_MS
        is_isolated = quorum_age_ms > _QUORUM_TIMEOUT_MS or now_ms < self._resume_time_ms
        if is_isolated or share < _MIN_SILENT_SHARE:
            self._peak_share = 0.0
            return []
        # `share` counts recently observed nodes twice, because the absence rate lags.
        self._peak_share = max(self._peak_share, observed_share, context.absence_rate.value)
        if observed_share < _MIN_OBSERVED_SHARE or self._peak_share > _MAX_SILENT_SHARE:
            return []
        timeout_ms = context.config.outage_timeout_ms / (DISHONEST_DIVISOR * self._peak_share)
        cutoff_ms = now_ms - max(timeout_ms, _MIN_TIMEOUT_MS)
        return [
            record.public_key
            for record in records
            if record.overdue_time_ms <= cutoff_ms and record.claim_report(now_ms)
        ]

"""Each member's backlog and speed, and whom a commit therefore leaves out: docs/scheduling.md.

A draw is uniform, and a quorum needs nearly all of its first ranks. So the eligible set is the only
means of giving a slow member less work than a fast one.
"""

import math
from collections.abc import Mapping
from typing import Final

import numpy as np
from numpy.typing import NDArray

from venire.gateway.executor.latency import (
    ACKNOWLEDGEMENT_THRESHOLD_MS,
    MAX_SLOWDOWN,
    MIN_TTL_MS,
)
from venire.gateway.executor.request import REFERENCE_MACS_PER_MS, TASK_OVERHEAD_MS
from venire.protocol.epochs import Epoch

# A member is behind if it would finish a task after this multiple of the median time.
_MAX_FINISH_RATIO: Final = 2
# An excluded member gives no samples, so its speed returns to the pool's with this half-life.
_HALF_LIFE_MS: Final = 30_000
# A longer backlog is cut to this, so that no statement excludes a member for long.
_MAX_BACKLOG_MS: Final = MAX_SLOWDOWN * MIN_TTL_MS
# A member that keeps a late promise counts as backlogged for this multiple of its lateness. So a
# feigned queue delays about one task in this many, and needs no penalty.
_LATENESS_FACTOR: Final = 100
# The size of a balanced set is a multiple of this, so that every verifier can cache its quorums.
_SET_SIZE_STEP: Final = 16
_REPORT_ENTRY: Final = np.dtype([("index", "<u4"), ("backlog_ms", "<u2")])
# Of the members whose backlog was stated since the previous report.
_MAX_REPORT_ENTRY_COUNT: Final = 4096
MAX_LOAD_REPORT_SIZE_BYTES: Final = _MAX_REPORT_ENTRY_COUNT * _REPORT_ENTRY.itemsize


def _resize(values: NDArray[np.float64], size: int, fill_value: float) -> NDArray[np.float64]:
    return np.append(values[:size], np.full(max(size - len(values), 0), fill_value))


class _Speeds:
    """One model's slowdowns against the reference core, by invite index. Unknown ones are NaN."""

    def __init__(self) -> None:
        self.recent: NDArray[np.float64] = np.empty(0)
        # The lowest since the member connected. It does not rise with the load of a shared machine.
        self.lowest: NDArray[np.float64] = np.empty(0)
        self.median = 1.0  # Of `lowest`.
        self.is_median_stale = False


class NodeLoads:
    def __init__(self, epoch: Epoch) -> None:
        self._epoch = epoch
        self._idle_times_ms: NDArray[np.float64] = np.empty(0)
        # The earliest idle times that later statements can set.
        self._min_idle_times_ms: NDArray[np.float64] = np.empty(0)
        # The time to each member's first message, as a share of the median time to a vote.
        self._response_ratios: NDArray[np.float64] = np.empty(0)
        self._speeds: dict[bytes, _Speeds] = {}
        # By public key and model ID. A node can connect before it is a member.
        self._stated_speeds: dict[bytes, Mapping[bytes, float]] = {}
        self._unreported_indices: dict[int, None] = {}
        self._update_time_ms = 0.0
        self._max_task_ms = 0.0  # Of the recent commits of any model, on the median node.
        self.set_epoch(epoch)

    def set_epoch(self, epoch: Epoch) -> None:
        changed_keys = epoch.find_changed_keys(self._epoch)
        if self._speeds.keys() != epoch.manifests.keys():
            changed_keys.update(epoch.roster)
        self._epoch, size = epoch, len(epoch.keys_by_index)
        self._idle_times_ms = _resize(self._idle_times_ms, size, 0.0)
        self._min_idle_times_ms = _resize(self._min_idle_times_ms, size, 0.0)
        self._response_ratios = _resize(self._response_ratios, size, 0.0)
        self._unreported_indices.clear()
        self._speeds = {key: self._speeds.get(key) or _Speeds() for key in epoch.manifests}
        for speeds in self._speeds.values():
            speeds.recent = _resize(speeds.recent, size, math.nan)
            speeds.lowest = _resize(speeds.lowest, size, math.nan)
        for public_key in changed_keys:
            self._reset_member(public_key)

    def set_stated_speeds(self, public_key: bytes, macs_per_ms: Mapping[bytes, float]) -> None:
        """`macs_per_ms` is by model ID, and empty once the node has disconnected."""
        self._stated_speeds[public_key] = macs_per_ms
        self._reset_member(public_key)
        if not macs_per_ms:
            del self._stated_speeds[public_key]

    def get_pool_slowdown(self, model_id: bytes) -> float:
        """Return the median, which the dishonest fifth cannot move far."""
        speeds = self._speeds[model_id]
        if speeds.is_median_stale:
            known = speeds.lowest[~np.isnan(speeds.lowest)]
            speeds.median = float(np.median(known)) if len(known) else 1.0
            speeds.is_median_stale = False
        return speeds.median

    def record_backlog(self, public_key: bytes, backlog_ms: float, now_ms: float) -> None:
        if (index := self._epoch.indices.get(public_key)) is not None:
            idle_time_ms = now_ms + min(backlog_ms, _MAX_BACKLOG_MS)
            self._idle_times_ms[index] = max(idle_time_ms, self._min_idle_times_ms.item(index))
            if backlog_ms and len(self._unreported_indices) < _MAX_REPORT_ENTRY_COUNT:
                self._unreported_indices[index] = None

    def record_promise(
        self,
        public_key: bytes,
        *,
        finish_ms: float,
        median_ms: float,
        may_be_chance: bool,
        now_ms: float,
    ) -> bool:
        """Return whether a vote after `finish_ms` is late in a draw whose median is `median_ms`.

        A queue of a few tasks is chance. A longer one may be feigned, which no vote can disprove.
        Saturated machines delay members at random, and leaving those out only enlarges the quorums,
        so lateness that `may_be_chance` has no effect here.
        """
        usual_ms = median_ms + MAX_SLOWDOWN * self._max_task_ms
        lateness_ms = finish_ms - _MAX_FINISH_RATIO * usual_ms - ACKNOWLEDGEMENT_THRESHOLD_MS
        index = self._epoch.indices.get(public_key)
        if lateness_ms > 0 and not may_be_chance and index is not None:
            self.record_backlog(public_key, _LATENESS_FACTOR * lateness_ms, now_ms)
            self._min_idle_times_ms[index] = self._idle_times_ms[index]
        return lateness_ms > 0

    def record_response(self, public_key: bytes, ratio: float) -> None:
        """`ratio` is the time to the member's first message, over its draw's median time to a vote.

        It shows what a node cannot state: its wait for a core, and for a slow link.
        """
        if (index := self._epoch.indices.get(public_key)) is not None:
            previous = self._response_ratios.item(index)
            self._response_ratios[index] = (previous + min(ratio, MAX_SLOWDOWN)) / 2

    def record_duration(
        self, public_key: bytes, model_id: bytes, *, duration_ms: float, reference_ms: float
    ) -> None:
        """The task's arithmetic takes `reference_ms` on the reference core.

        A short task says little, because the operating system's scheduling dominates it.
        """
        index, speeds = self._epoch.indices.get(public_key), self._speeds.get(model_id)
        if index is not None and speeds and reference_ms:
            previous = speeds.recent.item(index)
            previous = speeds.median if math.isnan(previous) else previous
            arithmetic_ms = speeds.median * reference_ms
            weight = arithmetic_ms / (arithmetic_ms + ACKNOWLEDGEMENT_THRESHOLD_MS) / 2
            sample = max(min(duration_ms, _MAX_BACKLOG_MS) - TASK_OVERHEAD_MS, 0) / reference_ms
            speeds.recent[index] = previous + weight * (sample - previous)

    def update_speeds(self, now_ms: float) -> None:
        decay = 0.5 ** (max(now_ms - self._update_time_ms, 0) / _HALF_LIFE_MS)
        self._update_time_ms = now_ms
        self._response_ratios *= decay
        self._max_task_ms *= decay
        for model_id, speeds in self._speeds.items():
            np.fmin(speeds.lowest, speeds.recent, out=speeds.lowest)
            speeds.is_median_stale = True
            median = self.get_pool_slowdown(model_id)
            limits = np.minimum(speeds.lowest, _MAX_FINISH_RATIO * median)
            speeds.recent = limits + decay * (speeds.recent - limits)

    def estimate_finish_ms(
        self, public_key: bytes, model_id: bytes, *, reference_ms: float, now_ms: float
    ) -> float:
        """Return how long the member with `public_key` would take for a further task."""
        index, speeds = self._epoch.indices[public_key], self._speeds[model_id]
        slowdown: float = speeds.recent.item(index)
        backlog_ms: float = max(self._idle_times_ms.item(index) - now_ms, 0.0)
        return backlog_ms + reference_ms * (speeds.median if math.isnan(slowdown) else slowdown)

    def exclude_slow_members(
        self,
        excluded: bytes,
        model_id: bytes,
        *,
        reference_ms: float,
        median_ms: float,
        min_count: int,
        now_ms: float,
    ) -> bytes:
        """Add to the bitmap `excluded` the members that are behind, while `min_count` remain.

        `median_ms` is the usual time of a vote. It exceeds the predicted one where nodes share
        cores, and the differences between them are then mostly noise.
        """
        speeds, size = self._speeds[model_id], len(self._idle_times_ms)
        self._max_task_ms = max(self._max_task_ms, reference_ms * speeds.median)
        bits = int.from_bytes(excluded, "little")
        eligible = (self._epoch.member_bits & ~bits).to_bytes(math.ceil(size / 8), "little")
        indices = np.flatnonzero(
            np.unpackbits(np.frombuffer(eligible, np.uint8), bitorder="little")
        )
        if len(indices) <= min_count:
            return excluded
        finish_ms = np.maximum(self._idle_times_ms[indices] - now_ms, 0)
        finish_ms += reference_ms * np.nan_to_num(speeds.recent[indices], nan=speeds.median)
        finish_ms += median_ms * self._response_ratios[indices]
        median_ms = max(float(np.median(finish_ms)), median_ms)
        limit_ms = _MAX_FINISH_RATIO * median_ms + ACKNOWLEDGEMENT_THRESHOLD_MS
        count = int(np.count_nonzero(finish_ms <= limit_ms))
        if count == len(indices):
            return excluded
        count = max(count - count % _SET_SIZE_STEP * (count > _SET_SIZE_STEP**2), min_count)
        flags = np.zeros(size, np.uint8)
        flags[indices[np.argpartition(finish_ms, count)[count:]]] = 1
        bits |= int.from_bytes(np.packbits(flags, bitorder="little").tobytes(), "little")
        return bits.to_bytes(math.ceil(bits.bit_length() / 8), "little")

    def collect_report(self, now_ms: float) -> bytes:
        """Return the backlogs that members have stated since the previous call."""
        if not self._unreported_indices:
            return b""
        indices = np.fromiter(self._unreported_indices, np.uint32)
        self._unreported_indices.clear()
        entries = np.empty(len(indices), _REPORT_ENTRY)
        entries["index"] = indices
        entries["backlog_ms"] = np.clip(self._idle_times_ms[indices] - now_ms, 0, _MAX_BACKLOG_MS)
        return entries[entries["backlog_ms"] > 0].tobytes()

    def apply_report(self, report: bytes, now_ms: float) -> None:
        """Take another gateway's report, which is not passed on."""
        entries = np.frombuffer(report, _REPORT_ENTRY, len(report) // _REPORT_ENTRY.itemsize)
        entries = entries[entries["index"] < len(self._idle_times_ms)]
        times_ms = now_ms + np.minimum(entries["backlog_ms"], _MAX_BACKLOG_MS).astype(float)
        indices = entries["index"]
        self._idle_times_ms[indices] = np.maximum(self._idle_times_ms[indices], times_ms)

    def _reset_member(self, public_key: bytes) -> None:
        """A new statement cannot undo what the invite's votes have shown."""
        if (index := self._epoch.indices.get(public_key)) is None:
            return
        stated = self._stated_speeds.get(public_key, {})
        for model_id, speeds in self._speeds.items():
            slowdown = REFERENCE_MACS_PER_MS / stated.get(model_id, math.nan)
            slowdown = min(slowdown, _MAX_BACKLOG_MS * REFERENCE_MACS_PER_MS)
            speeds.lowest[index] = slowdown
            speeds.recent[index] = np.fmax(speeds.recent[index], slowdown)
            speeds.is_median_stale = True

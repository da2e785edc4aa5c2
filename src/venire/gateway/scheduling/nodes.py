"""What one gateway has observed about each node. It guides whom to ask, never who counts."""

from collections import deque
from collections.abc import Collection, Container, Iterable
from dataclasses import dataclass
from itertools import chain
from random import Random
from typing import Final

from venire.protocol.epochs import compare_rosters

# A timely reply lowers a node's penalty by one. A single pause therefore leaves a node reliable,
# as does the occasional lateness of a busy machine, but being late a third of the time does not.
LATE_PENALTY: Final = 2
FAILURE_PENALTY: Final = 4
MAX_RELIABLE_PENALTY: Final = 5
_MAX_PENALTY: Final = 10
_PROBE_INTERVAL_PER_PENALTY_MS: Final = 500
# A paused node answers its backlog when it resumes, so a probe only covers a dropped message.
_SILENT_PROBE_INTERVAL_MS: Final = 8_000
# Longer than a pause of 10 s, which suspension would only prolong.
ABSENCE_TIMEOUT_MS: Final = 12_000
_REPORT_INTERVAL_MS: Final = 10_000
# Covers the time until a ban or an eviction removes the node from the roster.
_EXCLUSION_MS: Final = 60_000
_MAX_UNRELIABLE_SHARE: Final = 0.22
_WORKER_POOL_SIZE: Final = 256
# Cumulative random draws before `choose_worker` relaxes its criteria, and before it gives up.
_POOL_ATTEMPT_COUNT: Final = 8
_RELIABLE_ATTEMPT_COUNT: Final = 32
_MAX_CHOICE_ATTEMPT_COUNT: Final = 48


@dataclass(slots=True, eq=False)
class NodeRecord:
    public_key: bytes
    # The start of the present run of failures. A disconnected node is failing.
    failing_since_ms: float | None
    model_ids: Collection[bytes] = ()  # Empty while disconnected.
    connect_time_ms: float = 0.0
    is_in_roster: bool = False
    # Any reply clears both flags. A silent node has missed a timeout and is not asked again. An
    # overdue one, since `overdue_time_ms`, has also missed the longer timeout or disconnected.
    is_silent: bool = False
    is_overdue: bool = False
    overdue_time_ms: float = 0.0
    reply_time_ms: float = 0.0
    # A node that returns from a suspension is reported again only after a new failure.
    has_failed_in_roster: bool = False
    penalty: int = 0
    probe_time_ms: float = 0.0
    report_time_ms: float = 0.0
    excluded_until_ms: float | None = None

    def is_reachable(self, model_id: bytes) -> bool:
        return model_id in self.model_ids and self.excluded_until_ms is None

    def is_reliable(self, model_id: bytes) -> bool:
        return (
            not self.is_silent
            and self.penalty <= MAX_RELIABLE_PENALTY
            and self.is_reachable(model_id)
        )

    def claim_probe(self, now_ms: float) -> bool:
        """Return whether this unreliable node is due a task on which nothing depends."""
        if now_ms < self.probe_time_ms:
            return False
        interval_ms = _PROBE_INTERVAL_PER_PENALTY_MS * self.penalty
        self.probe_time_ms = now_ms + (_SILENT_PROBE_INTERVAL_MS if self.is_silent else interval_ms)
        return True

    def record_success(self) -> None:
        if self.penalty:
            self.penalty -= 1
            self.probe_time_ms = 0.0
        if self.penalty <= MAX_RELIABLE_PENALTY and self.model_ids:
            self.failing_since_ms = None

    def record_failure(self, now_ms: float, penalty: int = FAILURE_PENALTY) -> None:
        self.has_failed_in_roster = True
        if not self.is_overdue:
            self.penalty = min(self.penalty + penalty, _MAX_PENALTY)
        if self.failing_since_ms is None:
            self.failing_since_ms = now_ms

    def mark_silent(self, now_ms: float) -> None:
        if not self.is_silent:
            self.is_silent = True
            self.probe_time_ms = now_ms + _SILENT_PROBE_INTERVAL_MS

    def mark_overdue(self, now_ms: float) -> None:
        self.mark_silent(now_ms)
        self.record_failure(now_ms)
        if not self.is_overdue:
            self.is_overdue, self.overdue_time_ms = True, now_ms

    def record_reply(self, now_ms: float) -> None:
        self.reply_time_ms = now_ms
        if self.is_silent:
            self.is_silent = self.is_overdue = False
            self.probe_time_ms = now_ms + _PROBE_INTERVAL_PER_PENALTY_MS * self.penalty

    def exclude(self, now_ms: float) -> None:
        self.excluded_until_ms = now_ms + _EXCLUSION_MS

    def is_absent(self, now_ms: float) -> bool:
        cutoff_ms = now_ms - ABSENCE_TIMEOUT_MS
        if self.failing_since_ms is None or self.failing_since_ms > cutoff_ms:
            return False
        is_silent = self.is_overdue and self.overdue_time_ms <= cutoff_ms
        is_disconnected = not self.model_ids and self.overdue_time_ms <= cutoff_ms
        return is_disconnected or (
            self.has_failed_in_roster and (is_silent or self.penalty == _MAX_PENALTY)
        )

    def claim_report(self, now_ms: float) -> bool:
        """Return whether this absent node is due a report."""
        if now_ms < self.report_time_ms:
            return False
        self.report_time_ms = now_ms + _REPORT_INTERVAL_MS
        return True


class NodePool:
    def __init__(self, random: Random) -> None:
        self._random = random
        self._records: dict[bytes, NodeRecord] = {}
        self._roster: tuple[bytes, ...] = ()
        # The latest signers of verified quorums: a moment ago they were timely and right.
        self._workers: deque[NodeRecord] = deque(maxlen=_WORKER_POOL_SIZE)

    def get_record(self, public_key: bytes, now_ms: float) -> NodeRecord:
        record = self._records.get(public_key)
        if record is None:
            record = self._records[public_key] = NodeRecord(public_key, now_ms)
        return record

    def set_roster(self, roster: tuple[bytes, ...], now_ms: float) -> None:
        for public_key in chain(*compare_rosters(old=self._roster, new=roster)):
            record = self.get_record(public_key, now_ms)
            record.is_in_roster = not record.is_in_roster
            record.has_failed_in_roster = False
        self._roster = roster

    def set_models(self, public_key: bytes, model_ids: Collection[bytes], now_ms: float) -> None:
        record = self.get_record(public_key, now_ms)
        if record.model_ids and not model_ids:
            record.mark_overdue(now_ms)
        elif model_ids and not record.model_ids:
            record.connect_time_ms = now_ms
            record.record_reply(now_ms)
            if record.penalty < _MAX_PENALTY:
                record.failing_since_ms = None
        record.model_ids = model_ids

    def add_workers(self, records: Iterable[NodeRecord]) -> None:
        self._workers.extend(records)

    def choose_workers(
        self, model_id: bytes, worker_count: int, unusable: Collection[NodeRecord] = ()
    ) -> list[NodeRecord]:
        """Return up to `worker_count` distinct nodes."""
        workers: list[NodeRecord] = []
        for _ in range(worker_count):
            if worker := self.choose_worker(model_id, [*unusable, *workers]):
                workers.append(worker)
        return workers

    def choose_worker(self, model_id: bytes, unusable: Container[NodeRecord]) -> NodeRecord | None:
        """Try the worker pool, then reliable roster members, then any that are connected."""
        if not self._roster:
            return None
        for attempt_index in range(_MAX_CHOICE_ATTEMPT_COUNT):
            if self._workers and attempt_index < _POOL_ATTEMPT_COUNT:
                record = self._random.choice(self._workers)
            else:
                record = self._records[self._random.choice(self._roster)]
            is_suitable = (
                record.is_reliable
                if attempt_index < _RELIABLE_ATTEMPT_COUNT
                else record.is_reachable
            )
            if record.is_in_roster and is_suitable(model_id) and record not in unusable:
                return record
        return None

    def reset_common_penalties(self) -> None:
        """If more responsive nodes are unreliable than can be dishonest, the cause is congestion.

        Avoiding or suspending them would enlarge every quorum, and so prolong it.
        """
        records = [
            record
            for record in self._records.values()
            if record.penalty > MAX_RELIABLE_PENALTY
            and record.is_in_roster
            and record.model_ids
            and not record.is_overdue
        ]
        if len(records) > _MAX_UNRELIABLE_SHARE * len(self._roster):
            for record in records:
                record.penalty, record.failing_since_ms = 0, None

    def list_overdue_records(self) -> list[NodeRecord]:
        records = self._records.values()
        return [record for record in records if record.is_overdue and record.is_in_roster]

    def collect_absent_keys(self, now_ms: float) -> list[bytes]:
        """Return the nodes due an absence report, and forget expired exclusions and records."""
        absent_keys = []
        for record in list(self._records.values()):
            if record.excluded_until_ms is not None:
                if record.excluded_until_ms < now_ms:
                    record.excluded_until_ms = None
            elif record.failing_since_ms is None:
                continue
            elif not record.is_in_roster:
                if not record.model_ids:
                    del self._records[record.public_key]
            elif record.is_absent(now_ms) and record.claim_report(now_ms):
                absent_keys.append(record.public_key)
        return absent_keys

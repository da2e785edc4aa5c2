"""What one gateway has observed about each node, and whom it therefore excludes from its draws.

No choice here affects what a certificate proves.
"""

import math
from bisect import bisect_left
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field, replace
from enum import Enum
from functools import lru_cache
from typing import Final

from venire.gateway.executor.latency import MAX_SLOWDOWN
from venire.gateway.executor.loads import NodeLoads
from venire.protocol.eligibility import compute_eligible_floor
from venire.protocol.epochs import Epoch
from venire.protocol.limits import MAX_COMMITTEE_SIZE
from venire.protocol.quorum import get_quorum_rule

# A timeout adds up to 1 to a node's penalty, and this many timely votes take 1 off. A pause of an
# honest node is rarer than that.
VOTES_PER_PENALTY: Final = 12
# A penalty of up to 1 has no back-off. At 2 it is this long, and each further 1 doubles it.
_BASE_BACKOFF_MS: Final = 1_000
# One node in back-off returns per this many timely votes, which bounds the share of tasks that
# repeat offenders can miss. So that an idle pool recovers, one more returns per _BASE_BACKOFF_MS.
_VOTES_PER_READMISSION: Final = 100
# How long an invalid or forged signature excludes its sender, and a former member is remembered.
# It is also the longest back-off.
_QUARANTINE_MS: Final = 3_600_000
_MAX_PENALTY: Final = 2 + math.log2(_QUARANTINE_MS / _BASE_BACKOFF_MS)
# Back-off, reports and load never take the eligible set below this multiple of the dishonest count.
_MIN_ELIGIBLE_FACTOR: Final = 3
# The weight of the latest task in a node's miss rate. Two misses in a row exceed the limit.
_MISS_WEIGHT: Final = 0.3
_MAX_MISS_RATE: Final = 0.4


class NodeState(Enum):
    """Every state but ELIGIBLE excludes a roster member from the draws."""

    ELIGIBLE = "eligible"
    # It has no connection, or announces no model.
    OFFLINE = "offline"
    # A task or a ping has timed out, and it has sent nothing since.
    SUSPECTED = "suspected"
    # It replies, but has timed out repeatedly.
    BACKED_OFF = "backed_off"
    # It sent an invalid signature or signed a wrong output.
    QUARANTINED = "quarantined"


_REPORTED_STATES: Final = (NodeState.SUSPECTED, NodeState.BACKED_OFF, NodeState.QUARANTINED)


@dataclass(frozen=True, slots=True, kw_only=True)
class NodeConnection:
    model_ids: Collection[bytes]
    invite_key: bytes
    round_trip_ms: float = 0.0
    macs_per_ms: Mapping[bytes, float] = field(default_factory=dict)  # By model ID, as it states.


@dataclass(frozen=True, slots=True)
class _Timeout:
    """An unanswered task or ping."""

    suspicion_time_ms: float
    # The time from which lateness earns a penalty, and the lateness that earns it in full.
    penalty_time_ms: float
    timeout_ms: float


@dataclass(slots=True, weakref_slot=True, eq=False)
class NodeRecord:
    """Read-only outside this module."""

    public_key: bytes
    state: NodeState = NodeState.OFFLINE
    is_member: bool = False
    connection: NodeConnection = NodeConnection(model_ids=(), invite_key=b"")
    penalty: float = 0.0
    # The recent share of its tasks as a checker that got no timely vote, for whatever reason.
    miss_rate: float = 0.0
    # When its back-off or its quarantine ends.
    release_time_ms: float = 0.0
    # When it last sent any message, and a timely vote.
    message_time_ms: float = 0.0
    vote_time_ms: float = 0.0
    timeout: _Timeout | None = None  # The cause of a suspicion.

    def is_eligible(self, model_id: bytes) -> bool:
        return self.state is NodeState.ELIGIBLE and model_id in self.connection.model_ids

    def is_reliable(self) -> bool:
        """An unreliable member can be eligible, because the eligible set has a minimum size."""
        return self.miss_rate <= _MAX_MISS_RATE

    def is_reachable(self, model_id: bytes) -> bool:
        return self.state is not NodeState.QUARANTINED and model_id in self.connection.model_ids


def _is_average_quorum(eligible_count: int, min_set_size: int, dishonest_count: int) -> bool:
    if not eligible_count:
        return False
    set_size = max(eligible_count, min_set_size)
    rule = get_quorum_rule(roster_size=set_size, dishonest_count=dishonest_count)
    signer_count = rule.committee_size * eligible_count // set_size
    return signer_count >= rule.compute_quorum_size(rule.committee_size - signer_count)


@lru_cache(1)
def _count_required_nodes(min_set_size: int, dishonest_count: int) -> int:
    return bisect_left(
        range(max(min_set_size, dishonest_count) + 1),
        True,
        key=lambda count: _is_average_quorum(count, min_set_size, dishonest_count),
    )


class FailureDetector:
    def __init__(self, epoch: Epoch) -> None:
        self._records: dict[bytes, NodeRecord] = {}
        # The latest roster member of each invite. Its holder can create any number of other keys.
        self._records_by_invite: dict[bytes, NodeRecord] = {}
        # The roster members in each state, in a deterministic order.
        self._members: dict[NodeState, dict[NodeRecord, None]] = {key: {} for key in NodeState}
        # By model ID: the members that this gateway excludes by its own observations, and a
        # bitmap of those that it excludes on the other gateways' reports.
        self._excluded_keys: dict[bytes, set[bytes]] = {}
        self._reported_bits: dict[bytes, int] = {}
        self.has_ignored_reports = False
        self._epoch = epoch
        self._roster = epoch.indices.keys()
        # Those whose grace time has not ended.
        self._pending_timeouts: dict[NodeRecord, _Timeout] = {}
        # By node and task ID: the deadline of each late vote that has not yet earned a penalty.
        # Any message can end a suspicion, but only the reply to that task removes its deadline.
        self._vote_deadlines_ms: dict[NodeRecord, dict[int, float]] = {}
        self._readmission_credit = self._readmission_time_ms = 0.0
        # The recent share of checkers that were eligible, and yet sent no timely, valid vote.
        self.failure_rate = 0.0
        # Rises while over 1 in _VOTES_PER_READMISSION first messages arrives late, as in Lifeguard.
        self.timeout_factor = 1.0
        self.disconnection_count = 0  # Since the start.
        self.loads = NodeLoads(epoch)
        # The upper quartile over the connected nodes, which the dishonest ones cannot raise.
        self.round_trip_ms = 0.0
        self.set_epoch(epoch, dishonest_count=len(epoch.roster))

    def get_record(self, public_key: bytes) -> NodeRecord:
        record = self._records.get(public_key)
        if record is None:
            record = self._records[public_key] = NodeRecord(public_key)
        return record

    def get_round_trip_ms(self, record: NodeRecord) -> float:
        """A node can fake any round trip, so it is granted at most twice the pool's."""
        return min(record.connection.round_trip_ms, 2 * self.round_trip_ms)

    def update_round_trip(self) -> None:
        sample = list(self._records.values())[:: 1 + len(self._records) // MAX_COMMITTEE_SIZE]
        connections = [record.connection for record in sample if record.connection.model_ids]
        times_ms = sorted([connection.round_trip_ms for connection in connections])
        self.round_trip_ms = times_ms[len(times_ms) * 3 // 4] if times_ms else 0.0

    def get_excluded_keys(self, model_id: bytes) -> Collection[bytes]:
        """Return the members that this gateway's own observations exclude."""
        return self._excluded_keys.get(model_id, self._roster)

    def encode_excluded(self, model_id: bytes) -> bytes:
        """Return the bitmap of the members that have failed, here or by a report."""
        bits = self._compute_bits(self.get_excluded_keys(model_id))
        bits |= self._reported_bits.get(model_id, 0)
        return bits.to_bytes(math.ceil(bits.bit_length() / 8), "little")

    def choose_excluded(
        self, model_id: bytes, *, reference_ms: float, median_ms: float, now_ms: float
    ) -> bytes:
        """Return the bitmap for a commitment whose tasks take `reference_ms` on that core."""
        return self.loads.exclude_slow_members(
            self.encode_excluded(model_id),
            model_id,
            reference_ms=reference_ms,
            median_ms=median_ms,
            min_count=_MIN_ELIGIBLE_FACTOR * self._dishonest_count,
            now_ms=now_ms,
        )

    def is_in_eligible_set(self, record: NodeRecord, model_id: bytes) -> bool:
        return (
            record.is_member
            and record.is_eligible(model_id)
            and not self._reported_bits.get(model_id, 0) >> self._epoch.indices[record.public_key]
            & 1
        )

    def count_eligible_nodes(self, model_id: bytes) -> int:
        """Reports are ignored, since they never take the count below what is required."""
        return len(self._roster) - len(self.get_excluded_keys(model_id))

    def count_reported_nodes(self, model_id: bytes) -> int:
        """Return how many members only the other gateways' reports exclude."""
        return self._reported_bits.get(model_id, 0).bit_count()

    def compute_offline_share(self) -> float:
        return len(self._members[NodeState.OFFLINE]) / max(len(self._roster), 1)

    def count_members_by_state(self) -> dict[str, int]:
        return {state.value: len(records) for state, records in self._members.items()}

    def list_members(self, state: NodeState) -> list[NodeRecord]:
        return list(self._members[state])

    def can_reach_quorum(self, model_id: bytes) -> bool:
        """Return whether the eligible nodes are a quorum of an average committee."""
        return self.count_eligible_nodes(model_id) >= self.count_required_nodes()

    def count_required_nodes(self) -> int:
        return _count_required_nodes(self._min_set_size, self._dishonest_count)

    def build_report(self) -> bytes:
        """Return a bitmap of the members that this gateway has itself seen fail."""
        return self._epoch.encode_excluded(
            [record.public_key for state in _REPORTED_STATES for record in self._members[state]]
        )

    def apply_reports(self, reports: Iterable[bytes]) -> None:
        """Replace the other gateways' reports. They add no penalty, and are not passed on.

        The shortest apply first, so a gateway that is cut off from the nodes excludes nobody.
        """
        member_bits = self._epoch.member_bits
        bitmaps = [int.from_bytes(report, "little") & member_bits for report in reports]
        bitmaps.sort(key=int.bit_count)
        max_count = len(self._roster) - _MIN_ELIGIBLE_FACTOR * self._dishonest_count
        self._reported_bits, applied_counts = {}, [0]
        for model_id, keys in self._excluded_keys.items() if bitmaps else ():
            bits = own_bits = self._compute_bits(keys)
            applied_counts.append(0)
            for bitmap in bitmaps:
                if (bits | bitmap).bit_count() <= max(max_count, len(keys)):
                    bits |= bitmap
                    applied_counts[-1] += 1
            self._reported_bits[model_id] = bits ^ own_bits
        self.has_ignored_reports = max(applied_counts) < len(bitmaps)

    def set_epoch(self, epoch: Epoch, *, dishonest_count: int) -> None:
        self._dishonest_count = dishonest_count
        # Rules version 1 has no reference size in its epochs, and draws from the whole roster.
        self._min_set_size = compute_eligible_floor(epoch.reference_size) or len(epoch.roster)
        changed_keys = epoch.find_changed_keys(self._epoch)
        self._epoch, self._roster = epoch, epoch.indices.keys()
        self.loads.set_epoch(epoch)
        if self._excluded_keys.keys() != epoch.manifests.keys():
            self._excluded_keys = {model_id: set() for model_id in epoch.manifests}
            changed_keys.update(self._roster)
        for public_key in sorted(changed_keys):
            record = self.get_record(public_key)
            record.is_member = public_key in self._roster
            self._set_state(record, record.state)
            if record.is_member and record.connection.invite_key:
                self._inherit_sanctions(record, self._readmission_time_ms)

    def set_connection(self, public_key: bytes, connection: NodeConnection, now_ms: float) -> None:
        record = self.get_record(public_key)
        record.connection, record.message_time_ms = connection, now_ms
        self.loads.set_stated_speeds(public_key, connection.macs_per_ms)
        self._inherit_sanctions(record, now_ms)
        self._end_timeout(record, now_ms)

    def remove_connection(self, public_key: bytes) -> None:
        if record := self._records.get(public_key):
            record.connection = replace(record.connection, model_ids=())
            self.loads.set_stated_speeds(public_key, {})
            self.disconnection_count += 1
            self._update_state(record)

    def record_message(self, record: NodeRecord, now_ms: float, *, is_ping_reply: bool) -> None:
        """End a suspicion. A node can recognize a ping, so this never lowers its penalty.

        A paused node answers its tasks in order, so skipping to a ping counts twice.
        """
        record.message_time_ms = now_ms
        pending = self._pending_timeouts.get(record)
        if pending and (not is_ping_reply or pending.penalty_time_ms == math.inf):
            del self._pending_timeouts[record]
        if record.timeout:
            self._end_timeout(record, now_ms, weight=1 + is_ping_reply)

    def record_requested_reply(self, record: NodeRecord, task_id: int, now_ms: float) -> None:
        if deadlines_ms := self._vote_deadlines_ms.get(record):
            deadlines_ms.pop(task_id, None)
        self.record_message(record, now_ms, is_ping_reply=False)

    def record_unrequested_reply(self, record: NodeRecord, now_ms: float) -> None:
        """A node can send this without any work, so it cancels no timeout that has a penalty."""
        timeout = self._pending_timeouts.get(record) or record.timeout
        if not timeout or not now_ms < timeout.penalty_time_ms < math.inf:
            self.record_message(record, now_ms, is_ping_reply=False)

    def record_timely_vote(self, record: NodeRecord, now_ms: float) -> None:
        record.vote_time_ms = now_ms
        record.miss_rate *= 1 - _MISS_WEIGHT
        if record.penalty:
            record.penalty = max(record.penalty - 1 / VOTES_PER_PENALTY, 0.0)
        self._readmission_credit += 1 / _VOTES_PER_READMISSION
        self.failure_rate -= self.failure_rate / MAX_COMMITTEE_SIZE
        if self.timeout_factor > 1:
            self.timeout_factor -= 1 / VOTES_PER_PENALTY / _VOTES_PER_READMISSION

    def record_miss(self, record: NodeRecord) -> None:
        record.miss_rate += _MISS_WEIGHT * (1 - record.miss_rate)

    def record_late_response(self) -> None:
        self.timeout_factor = min(self.timeout_factor + 1 / VOTES_PER_PENALTY, MAX_SLOWDOWN)

    def record_missing_votes(self, vote_count: int) -> None:
        self.failure_rate += (1 - self.failure_rate) * vote_count / MAX_COMMITTEE_SIZE

    def record_timeout(
        self, record: NodeRecord, now_ms: float, *, grace_ms: float, timeout_ms: float | None = None
    ) -> None:
        """Suspect the node unless it replies within `grace_ms`, for its disk or a failed cache.

        Without `timeout_ms` it gets no penalty, because the pool, this gateway or a poor estimate
        may be the cause.
        """
        if record.timeout:
            return
        timeout = _Timeout(now_ms + grace_ms, math.inf, math.inf)
        if timeout_ms is not None:
            # TCP needs about three round trips to replace a lost packet.
            penalty_time_ms = now_ms + grace_ms + 3 * self.get_round_trip_ms(record)
            timeout = _Timeout(now_ms + grace_ms, penalty_time_ms, timeout_ms)
        pending = self._pending_timeouts.get(record)
        if not grace_ms:
            self._suspect_node(record, timeout)
        elif pending is None or timeout.penalty_time_ms < pending.penalty_time_ms:
            self._pending_timeouts[record] = timeout

    def set_vote_deadline(self, record: NodeRecord, task_id: int, deadline_ms: float) -> None:
        """Penalize the node at `deadline_ms` unless it replies, or its timeout has a penalty."""
        self._vote_deadlines_ms.setdefault(record, {})[task_id] = deadline_ms

    def record_decline(self, record: NodeRecord, now_ms: float) -> None:
        """The node declined or skipped a task, or sent an unusable reply."""
        self.record_miss(record)  # Unlike silence, this is no pause, so it counts twice.
        if not record.release_time_ms:
            self._raise_penalty(record, 1.0, now_ms)
            self._update_state(record)

    def quarantine_node(
        self, record: NodeRecord, now_ms: float, *, duration_ms: float = _QUARANTINE_MS
    ) -> None:
        """Also quarantine the member that has replaced `record` in its invite."""
        for target in (record, self._records_by_invite.get(record.connection.invite_key, record)):
            target.release_time_ms = max(target.release_time_ms, now_ms + duration_ms)
            self._set_state(target, NodeState.QUARANTINED)

    def end_quarantine(self, record: NodeRecord, now_ms: float) -> None:
        record.release_time_ms = min(record.release_time_ms, now_ms)

    def expire_timeouts(self, cutoff_ms: float) -> None:
        """Every message that arrived before `cutoff_ms` has been recorded."""
        for record, timeout in list(self._pending_timeouts.items()):
            if timeout.suspicion_time_ms <= cutoff_ms:
                self._suspect_node(record, timeout)
        for record, deadlines_ms in list(self._vote_deadlines_ms.items()):
            if min(deadlines_ms.values(), default=cutoff_ms) <= cutoff_ms:
                del self._vote_deadlines_ms[record]
                # A node that is still silent gets its penalty at the end of the suspicion.
                if deadlines_ms and not (
                    record.timeout and record.timeout.penalty_time_ms <= cutoff_ms
                ):
                    self.record_decline(record, cutoff_ms)

    def readmit_nodes(self, now_ms: float) -> None:
        """End back-offs at the permitted rate, and at once where too few members would remain.

        More nodes in back-off than can be dishonest mean that the timeouts were too short.
        """
        self._readmission_credit += min((now_ms - self._readmission_time_ms) / _BASE_BACKOFF_MS, 1)
        self._readmission_time_ms = now_ms
        records = self._members[NodeState.BACKED_OFF]
        forced_count = max(
            len(records) - self._dishonest_count,
            _MIN_ELIGIBLE_FACTOR * self._dishonest_count - len(self._members[NodeState.ELIGIBLE]),
        )
        if not all(map(self.can_reach_quorum, self._list_announced_models(records))):
            forced_count = len(records)
        for index, record in enumerate(sorted(records, key=lambda record: record.penalty)):
            if index >= forced_count:
                if self._readmission_credit < 1:
                    break
                if record.release_time_ms > now_ms:
                    continue
                self._readmission_credit -= 1
            record.release_time_ms = 0.0
            self._update_state(record)
        self._readmission_credit = min(self._readmission_credit, 1.0)

    def expire_records(self, now_ms: float) -> None:
        """End quarantines, and forget former members."""
        states = (NodeState.OFFLINE, NodeState.QUARANTINED)
        for record in [item for item in self._records.values() if item.state in states]:
            if record.release_time_ms > now_ms:
                continue
            if record.state is NodeState.QUARANTINED:
                self._set_state(record, NodeState.OFFLINE)
                self._update_state(record)
            elif not record.is_member and (
                not record.release_time_ms or record.release_time_ms + _QUARANTINE_MS < now_ms
            ):
                del self._records[record.public_key]
                if self._records_by_invite.get(record.connection.invite_key) is record:
                    del self._records_by_invite[record.connection.invite_key]

    def _compute_bits(self, public_keys: Iterable[bytes]) -> int:
        return int.from_bytes(self._epoch.encode_excluded(public_keys), "little")

    def _list_announced_models(self, records: Collection[NodeRecord]) -> list[bytes]:
        return [
            model_id
            for model_id in self._excluded_keys
            if self.count_eligible_nodes(model_id) + len(records) > self._dishonest_count
            and any(model_id in record.connection.model_ids for record in records)
        ]

    def _inherit_sanctions(self, record: NodeRecord, now_ms: float) -> None:
        previous = self._records_by_invite.get(record.connection.invite_key, record)
        if record.is_member:
            self._records_by_invite[record.connection.invite_key] = record
        if previous is record:
            return
        if not previous.is_member:
            self._end_timeout(previous, now_ms)
        record.penalty = max(record.penalty, previous.penalty)
        record.release_time_ms = max(record.release_time_ms, previous.release_time_ms)
        if previous.state is NodeState.QUARANTINED:
            self._set_state(record, previous.state)
        self._update_state(record)

    def _suspect_node(self, record: NodeRecord, timeout: _Timeout) -> None:
        self._pending_timeouts.pop(record, None)
        record.timeout = timeout
        self._update_state(record)

    def _end_timeout(self, record: NodeRecord, now_ms: float, *, weight: int = 1) -> None:
        timeout = self._pending_timeouts.pop(record, None) or record.timeout
        record.timeout = None
        if timeout and timeout.penalty_time_ms <= now_ms:
            lateness = (now_ms - timeout.penalty_time_ms) / timeout.timeout_ms
            increase = weight * min((1 + lateness) / 2, 1.0)
            self._raise_penalty(record, increase, timeout.penalty_time_ms)
            self._vote_deadlines_ms.pop(record, None)
        self._update_state(record)

    def _raise_penalty(self, record: NodeRecord, increase: float, failure_time_ms: float) -> None:
        record.penalty = min(record.penalty + increase, _MAX_PENALTY)
        if record.penalty > 1:
            backoff_ms = _BASE_BACKOFF_MS * 2 ** (record.penalty - 2)
            record.release_time_ms = max(record.release_time_ms, failure_time_ms + backoff_ms)

    def _update_state(self, record: NodeRecord) -> None:
        if record.state is NodeState.QUARANTINED:
            state = NodeState.QUARANTINED
        elif not record.connection.model_ids:
            state = NodeState.OFFLINE
        elif record.timeout:
            state = NodeState.SUSPECTED
        else:
            state = NodeState.BACKED_OFF if record.release_time_ms else NodeState.ELIGIBLE
        self._set_state(record, state)

    def _set_state(self, record: NodeRecord, state: NodeState) -> None:
        self._members[record.state].pop(record, None)
        record.state = state
        if record.is_member:
            self._members[state][record] = None
        for model_id, excluded_keys in self._excluded_keys.items():
            if record.is_member and not record.is_eligible(model_id):
                excluded_keys.add(record.public_key)
            else:
                excluded_keys.discard(record.public_key)

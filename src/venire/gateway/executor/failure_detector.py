"""What one gateway has observed about each node, and whom it therefore excludes from its draws.

No choice here affects what a certificate proves. Nothing is shared with other gateways.
"""

import math
from bisect import bisect_left
from collections.abc import Collection
from dataclasses import dataclass, replace
from enum import Enum
from functools import lru_cache
from random import Random
from typing import Final

from venire.protocol.eligibility import compute_eligible_floor
from venire.protocol.epochs import Epoch
from venire.protocol.limits import MAX_COMMITTEE_SIZE
from venire.protocol.quorum import get_quorum_rule

# A timeout adds up to 1 to a node's penalty, and this many timely votes take 1 off.
VOTES_PER_PENALTY: Final = 12
# A penalty of up to 1 has no back-off. At 2 it is _BASE_BACKOFF_MS, and each further 1 doubles it.
_BASE_BACKOFF_MS: Final = 1_000
_MAX_PENALTY: Final = 11
# One node in back-off returns per this many timely votes, which bounds the share of tasks that
# repeat offenders can miss.
_VOTES_PER_READMISSION: Final = 100
_TIMEOUT_FACTOR_STEP: Final = 2 / _VOTES_PER_READMISSION
_MAX_PROBE_INTERVAL_MS: Final = 4 * _BASE_BACKOFF_MS
# How long an invalid or forged signature excludes its sender, and a former member is remembered.
_QUARANTINE_MS: Final = 3_600_000


class NodeState(Enum):
    """Every state but ELIGIBLE excludes a roster member from the draws."""

    ELIGIBLE = "eligible"
    # It has no connection, or announces no model.
    OFFLINE = "offline"
    # A task has timed out, and it has sent nothing since.
    SUSPECTED = "suspected"
    # It replies, but has timed out repeatedly.
    BACKED_OFF = "backed_off"
    # It sent an invalid signature or signed a wrong output.
    QUARANTINED = "quarantined"


@dataclass(frozen=True, slots=True, kw_only=True)
class NodeConnection:
    model_ids: Collection[bytes]
    invite_key: bytes
    round_trip_ms: float = 0.0
    can_run_spans: bool = True  # False for a node that speaks version 1 of the messages.


@dataclass(slots=True, eq=False)
class NodeRecord:
    """Read-only outside this module."""

    public_key: bytes
    state: NodeState = NodeState.OFFLINE
    is_member: bool = False
    connection: NodeConnection = NodeConnection(model_ids=(), invite_key=b"")
    penalty: float = 0.0
    # When its back-off or its quarantine ends.
    release_time_ms: float = 0.0
    # When it last answered a task in time.
    reply_time_ms: float = 0.0
    # While a task is unanswered past its timeout: when lateness starts to count against the node,
    # how much of it counts in full, and when the next probe is due.
    penalty_time_ms: float | None = None
    timeout_ms: float = 0.0
    probe_time_ms: float = 0.0
    # How many of its next tasks must bypass the caches, and the same after another cache timeout.
    direct_task_count: int = 0
    next_direct_task_count: int = 1

    def is_eligible(self, model_id: bytes) -> bool:
        return self.state is NodeState.ELIGIBLE and model_id in self.connection.model_ids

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
    def __init__(self, epoch: Epoch, random: Random, now_ms: float) -> None:
        self._records: dict[bytes, NodeRecord] = {}
        self._records_by_invite: dict[bytes, NodeRecord] = {}
        # The roster members in each state, in a deterministic order.
        self._members: dict[NodeState, dict[NodeRecord, None]] = {key: {} for key in NodeState}
        self._excluded_keys: dict[bytes, set[bytes]] = {}  # By model ID.
        self._epoch = epoch
        self._roster = epoch.indices.keys()
        # After a cached task's timeout: when the node's probe times out, or None until it is sent.
        self._probe_deadlines_ms: dict[NodeRecord, float | None] = {}
        self._readmission_credit = 0.0
        self._random = random
        self._sweep_time_ms = self._heartbeat_time_ms = now_ms + _BASE_BACKOFF_MS
        self._unanswered_heartbeat_count = 0
        # The recent share of checkers that were eligible, and yet sent no timely, valid vote.
        self.failure_rate = 0.0
        # Rises while over 1% of the votes arrive only just too late, as in Lifeguard.
        self.timeout_factor = 1.0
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
        return self._excluded_keys.get(model_id, self._roster)

    def count_eligible_nodes(self, model_id: bytes) -> int:
        return len(self._roster) - len(self.get_excluded_keys(model_id))

    def count_members_by_state(self) -> dict[str, int]:
        return {state.value: len(records) for state, records in self._members.items()}

    def list_members(self, state: NodeState) -> list[NodeRecord]:
        return list(self._members[state])

    def is_pool_unresponsive(self) -> bool:
        """Return whether no node at all replies, which a gateway with few requests also notices."""
        return self._unanswered_heartbeat_count * _BASE_BACKOFF_MS >= _MAX_PROBE_INTERVAL_MS

    def can_reach_quorum(self, model_id: bytes) -> bool:
        """Return whether the eligible nodes are a quorum of an average committee."""
        eligible_count = self.count_eligible_nodes(model_id)
        return _is_average_quorum(eligible_count, self._min_set_size, self._dishonest_count)

    def count_required_nodes(self) -> int:
        """Return the fewest eligible nodes for which `can_reach_quorum` is true."""
        return _count_required_nodes(self._min_set_size, self._dishonest_count)

    def set_epoch(self, epoch: Epoch, *, dishonest_count: int) -> None:
        self._dishonest_count = dishonest_count
        # Rules version 1 has no reference size in its epochs, and draws from the whole roster.
        self._min_set_size = compute_eligible_floor(epoch.reference_size) or len(epoch.roster)
        changed_keys = epoch.find_changed_keys(self._epoch)
        self._epoch, self._roster = epoch, epoch.indices.keys()
        if self._excluded_keys.keys() != epoch.manifests.keys():
            self._excluded_keys = {model_id: set() for model_id in epoch.manifests}
            changed_keys.update(self._roster)
        for public_key in sorted(changed_keys):
            record = self.get_record(public_key)
            record.is_member = public_key in self._roster
            self._set_state(record, record.state)

    def set_connection(self, public_key: bytes, connection: NodeConnection, now_ms: float) -> None:
        record = self.get_record(public_key)
        record.connection = connection
        self._unanswered_heartbeat_count = min(self._unanswered_heartbeat_count, 2)
        previous = self._records_by_invite.get(connection.invite_key, record)
        self._records_by_invite[connection.invite_key] = record
        if previous is not record:
            self._apply_penalty(previous, now_ms)
            record.penalty = max(record.penalty, previous.penalty)
            record.release_time_ms = max(record.release_time_ms, previous.release_time_ms)
            if previous.state is NodeState.QUARANTINED:
                self._set_state(record, previous.state)
        self._apply_penalty(record, now_ms)
        self._update_state(record)

    def remove_connection(self, public_key: bytes) -> None:
        if record := self._records.get(public_key):
            record.connection = replace(record.connection, model_ids=())
            self._update_state(record)

    def record_message(self, record: NodeRecord, now_ms: float, *, is_probe_reply: bool) -> None:
        """End a suspicion. A node can recognize a probe, so this never lowers its penalty.

        A paused node answers its tasks in order, so skipping to a probe counts twice.
        """
        self._heartbeat_time_ms, self._unanswered_heartbeat_count = now_ms + _BASE_BACKOFF_MS, 0
        self._probe_deadlines_ms.pop(record, None)
        if record.penalty_time_ms is not None:
            self._apply_penalty(record, now_ms, weight=1 + is_probe_reply)
            self._update_state(record)

    def record_timely_vote(self, record: NodeRecord, now_ms: float) -> None:
        record.reply_time_ms = now_ms
        if record.penalty:
            record.penalty = max(record.penalty - 1 / VOTES_PER_PENALTY, 0.0)
        if record.direct_task_count:
            record.direct_task_count -= 1
        elif record.next_direct_task_count > 1:
            record.next_direct_task_count -= 1
        self._readmission_credit += 1 / _VOTES_PER_READMISSION
        self.failure_rate -= self.failure_rate / MAX_COMMITTEE_SIZE
        if self.timeout_factor > 1:
            self.timeout_factor -= _TIMEOUT_FACTOR_STEP / _VOTES_PER_READMISSION

    def record_missing_votes(self, vote_count: int) -> None:
        self.failure_rate += (1 - self.failure_rate) * vote_count / MAX_COMMITTEE_SIZE

    def record_timeout(
        self, record: NodeRecord, *, timeout_ms: float, is_at_fault: bool, now_ms: float
    ) -> None:
        """`is_at_fault` is False if the pool, this gateway or a poor estimate may be the cause."""
        if record.penalty_time_ms is None:
            # TCP needs about three round trips to replace a lost packet.
            loss_delay_ms = 3 * self.get_round_trip_ms(record)
            record.penalty_time_ms = now_ms + loss_delay_ms if is_at_fault else math.inf
            record.timeout_ms, record.probe_time_ms = timeout_ms, now_ms + _BASE_BACKOFF_MS
            self._update_state(record)

    def record_cached_timeout(self, record: NodeRecord) -> None:
        """A cache may be the cause, and must not be able to exclude a node.

        A probe exposes a silent node sooner than its next direct task, and with fewer bytes.
        """
        self._probe_deadlines_ms.setdefault(record, None)
        record.direct_task_count = record.next_direct_task_count
        record.next_direct_task_count = min(2 * record.direct_task_count, VOTES_PER_PENALTY)

    def record_decline(self, record: NodeRecord, now_ms: float) -> None:
        """The node declined a task, or sent an unusable reply."""
        if not record.release_time_ms:
            self._raise_penalty(record, 1.0, now_ms)
            self._update_state(record)

    def quarantine_node(self, record: NodeRecord, now_ms: float) -> None:
        record.release_time_ms = now_ms + _QUARANTINE_MS
        self._set_state(record, NodeState.QUARANTINED)

    def readmit_nodes(self, now_ms: float) -> None:
        """End back-offs at the permitted rate, and at once where too few members would remain.

        More nodes in back-off than can be dishonest mean that the timeouts were too short.
        """
        records = self._members[NodeState.BACKED_OFF]
        spare_count = len(self._members[NodeState.ELIGIBLE]) - 3 * self._dishonest_count
        forced_count = max(len(records) - self._dishonest_count, -spare_count)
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
        if now_ms >= self._sweep_time_ms:
            self._sweep_time_ms = now_ms + _MAX_PROBE_INTERVAL_MS
            self._expire_records(now_ms)

    def collect_probe_targets(self, now_ms: float) -> list[NodeRecord]:
        """A paused node answers its backlog when it resumes. Probes cover lost messages."""
        suspected = self._members[NodeState.SUSPECTED]
        records = [record for record in suspected if record.probe_time_ms <= now_ms]
        for record in records:
            record.probe_time_ms = now_ms + _MAX_PROBE_INTERVAL_MS
        for record, deadline_ms in list(self._probe_deadlines_ms.items()):
            timeout_ms = _BASE_BACKOFF_MS / 4 + 3 * self.get_round_trip_ms(record)
            if record.state is not NodeState.ELIGIBLE:
                del self._probe_deadlines_ms[record]
            elif deadline_ms is None:
                self._probe_deadlines_ms[record] = now_ms + timeout_ms
                records.append(record)
            elif deadline_ms <= now_ms:
                self.record_timeout(record, timeout_ms=timeout_ms, is_at_fault=False, now_ms=now_ms)
        if now_ms >= self._heartbeat_time_ms and (
            eligible := self.list_members(NodeState.ELIGIBLE)
        ):
            # While nothing arrives, a growing sample of the pool is probed too.
            sample_size = min(4 ** min(self._unanswered_heartbeat_count, 2), len(eligible))
            records += self._random.sample(eligible, sample_size)
            self._heartbeat_time_ms = now_ms + _BASE_BACKOFF_MS
            self._unanswered_heartbeat_count += 1
        return records

    def _list_announced_models(self, records: Collection[NodeRecord]) -> list[bytes]:
        return [
            model_id
            for model_id in self._excluded_keys
            if self.count_eligible_nodes(model_id) + len(records) > self._dishonest_count
            and any(model_id in record.connection.model_ids for record in records)
        ]

    def _apply_penalty(self, record: NodeRecord, now_ms: float, *, weight: int = 1) -> None:
        start_ms, record.penalty_time_ms = record.penalty_time_ms, None
        if start_ms is not None and start_ms <= now_ms:
            lateness = (now_ms - start_ms) / record.timeout_ms
            if lateness < 1:
                self.timeout_factor = min(self.timeout_factor + _TIMEOUT_FACTOR_STEP, 1.5)
            self._raise_penalty(record, weight * min((1 + lateness) / 2, 1.0), start_ms)

    def _raise_penalty(self, record: NodeRecord, increase: float, failure_time_ms: float) -> None:
        record.penalty = min(record.penalty + increase, _MAX_PENALTY)
        if record.penalty > 1:
            backoff_ms = _BASE_BACKOFF_MS * 2 ** (record.penalty - 2)
            record.release_time_ms = max(record.release_time_ms, failure_time_ms + backoff_ms)

    def _expire_records(self, now_ms: float) -> None:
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

    def _update_state(self, record: NodeRecord) -> None:
        if record.state is NodeState.QUARANTINED:
            state = NodeState.QUARANTINED
        elif not record.connection.model_ids:
            state = NodeState.OFFLINE
        elif record.penalty_time_ms is not None:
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

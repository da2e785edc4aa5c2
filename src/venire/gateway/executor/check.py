"""Collects a quorum of one committee, from the shortest prefix that is likely to suffice."""

import math
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from typing import Final, TypeGuard

from msgspec.structs import replace

from venire.gateway.executor import latency
from venire.gateway.executor.effects import CancelTask, Effect, LastVote, RunJob, SendTask
from venire.gateway.executor.failure_detector import FailureDetector, NodeRecord, NodeState
from venire.gateway.executor.optimism import OptimisticMode
from venire.gateway.executor.signatures import aggregate_votes
from venire.protocol.bls import aggregate_signatures
from venire.protocol.eligibility import EligibleSet
from venire.protocol.errors import InvalidPointError
from venire.protocol.evidence import Execution
from venire.protocol.limits import DISHONEST_DIVISOR
from venire.protocol.messages import (
    MAX_ACKNOWLEDGEMENT_COUNT,
    Acknowledgement,
    Decline,
    Task,
    TaskReply,
    Vote,
)

# The accepted probability of an extension while nothing queues. Tolerating one more failure takes
# about 3 more members, of about 35.
_MIN_EXTENSION_PROBABILITY: Final = 0.05
# If a larger share of a committee is late, the likely cause is the pool or this gateway.
_MAX_INDIVIDUAL_FAILURE_SHARE: Final = 2 / DISHONEST_DIVISOR
# Each skip costs three or four further tasks, which lengthen the queues. So promises are awaited
# twice as long while this share of the members is being skipped.
_SKIP_BUDGET: Final = 0.05
# A batch retains its texts while it holds a skipped member to a promise, so a later one is ignored.
_MAX_PROMISE_MS: Final = 2 * latency.MIN_TTL_MS
# The dishonest share of the smallest eligible set. Further misses are probably due to load.
_MAX_UNRELIABLE_SHARE: Final = 1 / 3
# The quarantine for a vote against a verified quorum, which a settlement extends. Without one, the
# vote proves nothing, and its signer can only be evicted if it is drawn again.
_UNSETTLED_QUARANTINE_MS: Final = 2_000


@dataclass(slots=True)
class _Promise:
    """What a member has acknowledged. The times are this gateway's."""

    finish_time_ms: float  # As first stated.
    duration_ms: float
    end_time_ms: float = 0.0  # As last promised.
    expected_time_ms: float = 0.0  # The finish time as last stated.
    acknowledgement_count: int = 0


def _compute_poisson_tail(mean: float, count: int) -> float:
    """Return the probability of more than `count` events."""
    total = term = math.exp(-mean)
    for index in range(1, count + 1):
        term *= mean / index
        total += term
    return 1 - total


class Check:
    def __init__(
        self,
        task: Task,
        claimed: Execution,
        eligible: EligibleSet,
        *,
        network_id: bytes,
        times: latency.DrawTimes,
        task_ms: float,
        reference_ms: float,
        load_ms: float,
        margin_ms: float,
        congestion: float,
        overlap_count: float,
        detector: FailureDetector,
        optimism: OptimisticMode,
    ) -> None:
        """`congestion` is the queueing delay as a share of its target, up to 1.

        Redundant tasks lengthen that queue, so at 1 they cover only the median number of failures.
        An extension takes a round trip, so it must be rarer the more batches one overlaps. It
        may be five times as likely for a long task, since those use most of a pool's time.
        """
        assert task.draw is not None
        self.task = task
        self._claimed = claimed
        self._claimed_roots = claimed.list_roots()[1:]
        self._rule = eligible.rule
        self._network_id = network_id
        self._times = times
        self._task_ms = task_ms
        self._reference_ms = reference_ms
        self._load_ms = load_ms
        self._margin_ms = margin_ms
        is_long = task_ms >= latency.ACKNOWLEDGEMENT_THRESHOLD_MS
        min_probability = _MIN_EXTENSION_PROBABILITY * (5 if is_long else 1)
        self._extension_probability = max(congestion**2 / 2, min_probability) / overlap_count**2
        self._congestion = congestion
        self._detector = detector
        self._optimism = optimism
        self._ranking = eligible.rank_committee(task.draw, task.segment_index)
        self._ranks: dict[NodeRecord, int] = {}
        self._round_trip_count = latency.count_round_trips(sum(map(len, task.inputs)))
        # When each member got its task, and the same for those that neither replied nor expired.
        self.send_times_ms: dict[NodeRecord, float] = {}
        self._awaited: dict[NodeRecord, float] = {}
        # The asked members on whose votes the plan does not count.
        self._unreliable: set[NodeRecord] = set()
        # By send time: the tail of the first members, and of each extension.
        self._tails: dict[float, latency.VoteTail] = {}
        self._reply_counts: dict[NodeRecord, int] = {}
        self._promises: dict[NodeRecord, _Promise] = {}
        self._silent_count = 0  # Of the asked members, those that have sent nothing.
        # When each member first voted, and those that had timed out by then.
        self._vote_arrivals_ms: dict[NodeRecord, float] = {}
        self._late_voters: set[NodeRecord] = set()
        # By each member that fetches from caches: the bound on its fallback, and its round trips.
        self._fallback_times_ms: dict[NodeRecord, float] = {}
        self._round_trip_counts: dict[NodeRecord, int] = {}
        # Signatures, by the output roots of the task's segments.
        self._votes: dict[tuple[bytes, ...], dict[NodeRecord, bytes]] = {self._claimed_roots: {}}
        # The voters that a search for invalid signatures has covered, and that the job covers.
        self._searched: set[NodeRecord] = set()
        self._job_voters: list[NodeRecord] = []
        self._initial_count = 0
        # No member times out before this time, unless the two limits fall below these.
        self._scan_time_ms = self._scan_service_ms = self._scan_finish_ms = 0.0
        self._disconnection_count = detector.disconnection_count
        self._needs_members = True
        self._quorum_signers: list[NodeRecord] | None = None
        self.grace_end_ms = 0.0
        self.is_exhausted = False
        self.quorum_ranks: Sequence[int] = ()
        self.quorum_time_ms = 0.0
        self.aggregate: bytes | None = None
        self.skipped_job: RunJob | None = None  # Set if `aggregate` is unverified.
        self.contradiction: Execution | None = None

    def is_awaiting_replies(self) -> bool:
        return bool(self._awaited)

    def stop_waiting(self) -> None:
        self._awaited.clear()

    def get_first_signer(self) -> NodeRecord:
        """`aggregate` must be set."""
        return min(self._quorum_signers or (), key=self._vote_arrivals_ms.__getitem__)

    def get_random_signer(self) -> NodeRecord:
        """Return the first in the ranking, which no member can choose to be."""
        assert self._quorum_signers
        return self._quorum_signers[0]

    def list_quorum_arrivals_ms(self) -> list[float]:
        return [self._vote_arrivals_ms[node] for node in self._quorum_signers or ()]

    def count_skipped_tasks(self) -> int:
        """`aggregate` must be set."""
        last_rank = self.quorum_ranks[-1]
        prefix_count = sum([self._ranks[node] <= last_rank for node in self.send_times_ms])
        return prefix_count - len(self.quorum_ranks)

    def classify_last_vote(self) -> LastVote:
        """`aggregate` must be set."""
        if self._searched:
            return "invalid_signature"
        node = max(self._quorum_signers or (), key=self._vote_arrivals_ms.__getitem__)
        if node not in islice(self.send_times_ms, self._initial_count):
            return "extension"
        return "late_member" if node in self._late_voters else "slow_member"

    def list_votes(self) -> list[tuple[Execution, dict[NodeRecord, bytes]]]:
        return [(self._build_execution(roots), votes) for roots, votes in self._votes.items()]

    def extend_committee(self, now_ms: float) -> list[Effect]:
        """Send the task down the ranking until the expected votes are a quorum."""
        if self._quorum_signers is not None or not (self._needs_members or self.is_exhausted):
            return []
        self._needs_members = False
        if not (nodes := self._choose_members()):
            return []
        tail = latency.VoteTail() if self._initial_count else self._times.tail
        self._tails.setdefault(now_ms, tail).task_count += len(nodes)
        if not self._initial_count:
            self._initial_count = len(nodes)
            self._times.response.task_count += len(nodes)
            self._times.finish.task_count += len(nodes)
        self._silent_count += len(nodes)
        send_times_ms = dict.fromkeys(nodes, now_ms)
        self.send_times_ms.update(send_times_ms)
        self._awaited.update(send_times_ms)
        self._scan_time_ms = 0.0
        return [SendTask(replace(self.task, sent_ms=now_ms), [node.public_key for node in nodes])]

    def handle_cached_delivery(
        self, nodes: Iterable[NodeRecord], fallback_ms: float, round_trip_count: int
    ) -> None:
        for node in nodes:
            self._round_trip_counts[node] = round_trip_count
            self._fallback_times_ms[node] = latency.compute_fallback_ms(
                fallback_ms, self._detector.get_round_trip_ms(node)
            )

    def is_requested_reply(self, node: NodeRecord, reply: TaskReply, now_ms: float) -> bool:
        """Return whether `reply` is a member's first, and a vote unless the task has expired."""
        if node in self._reply_counts or (send_time_ms := self.send_times_ms.get(node)) is None:
            return False
        return self._is_well_formed(reply) or now_ms - send_time_ms >= self.task.ttl_ms

    def handle_acknowledgement(
        self, node: NodeRecord, message: Acknowledgement, now_ms: float
    ) -> None:
        """The first one replaces the member's timeout, also after it has expired."""
        if node in self._reply_counts or (send_time_ms := self.send_times_ms.get(node)) is None:
            return
        if (promise := self._promises.get(node)) is None:
            is_late = node not in self._awaited
            self._record_response(node, now_ms, finish_ms=message.finish_ms, is_late=is_late)
            self._detector.record_requested_reply(node, self.task.task_id, now_ms)
            promise = _Promise(now_ms + message.finish_ms, message.duration_ms)
            self._promises[node], self._awaited[node] = promise, send_time_ms
        if promise.acknowledgement_count < MAX_ACKNOWLEDGEMENT_COUNT:
            promise.acknowledgement_count += 1
            promise.end_time_ms = now_ms + message.promise_ms
            promise.expected_time_ms = now_ms + message.finish_ms
            self._scan_time_ms = min(self._scan_time_ms, promise.end_time_ms)

    def handle_reply(self, node: NodeRecord, reply: TaskReply, now_ms: float) -> Vote | None:
        """Record `reply`, and return it if it is a well-formed vote of a member with the task."""
        reply_count = self._reply_counts.get(node, 0)
        # A second reply is kept, because it may prove equivocation.
        if reply_count == 2 or (send_time_ms := self.send_times_ms.get(node)) is None:
            return None
        self._reply_counts[node] = reply_count + 1
        was_awaited = self._awaited.pop(node, None) is not None
        if not self._is_well_formed(reply):
            self._needs_members = True
            if was_awaited:
                self._record_decline(node, reply, now_ms - send_time_ms, now_ms)
            return None
        roots = (*reply.inner_roots, reply.output_root)
        self._votes.setdefault(roots, {}).setdefault(node, reply.signature)
        self._vote_arrivals_ms.setdefault(node, now_ms)
        if not reply_count:
            duration_ms = reply.duration_ms
            if promise := self._promises.get(node):
                # A stated duration counts only as far as the vote's arrival confirms it.
                duration_ms = max(
                    duration_ms, promise.duration_ms + now_ms - promise.finish_time_ms
                )
                if was_awaited:  # Otherwise its timeout has counted this lateness.
                    self._record_promise(node, now_ms, now_ms)
            else:
                self._record_response(node, now_ms, finish_ms=0.0, is_late=not was_awaited)
            self._record_duration(node, duration_ms)
            # A replaced member must not delay the next replacement, unless the pool is as slow.
            if (was_awaited and node not in self._unreliable) or self._are_promises_common():
                self._tails[send_time_ms].add_sample(self._compute_service_time_ms(node, now_ms))
            if not was_awaited:
                self._late_voters.add(node)
        if was_awaited and roots == self._claimed_roots:
            self._detector.record_timely_vote(node, now_ms)
        # The plan counted on this vote for the leading roots, which it may also have changed.
        is_dissent = len(self._votes) > 1 and any(
            len(votes) + 1 >= len(self._votes[roots])
            for other_roots, votes in self._votes.items()
            if other_roots != roots
        )
        self._needs_members |= is_dissent or not self._awaited
        return reply

    def cancel_tasks(self, *, is_abandoned: bool) -> list[Effect]:
        """Cancel the needless tasks that are queued, or that may yet be fetched from the gateway.

        A member that the quorum has skipped is held to its promise, or it could never vote.
        """
        if self.aggregate and self._promises:
            nodes = [
                node
                for node in self._awaited
                if node in self._promises and self._ranks[node] > self.quorum_ranks[-1]
            ]
        elif is_abandoned and not self.aggregate:
            nodes = [
                node
                for node in self._awaited
                if node in self._promises or node in self._fallback_times_ms
            ]
        else:
            return []
        for node in nodes:
            del self._awaited[node]
        return [CancelTask(self.task.task_id, [node.public_key for node in nodes])] if nodes else []

    def expire_members(self, *, cutoff_ms: float, now_ms: float) -> None:
        """Stop awaiting the members that were late at `cutoff_ms`. Their votes still count.

        Lateness is relative to the other members, so a pool that is slow as a whole causes no
        extension. Without a median, silence and a slow pool look alike until the task expires.
        """
        if not self._awaited:
            return
        if self._quorum_signers is None:
            self._replace_offline_members()
            self._hedge_stragglers(cutoff_ms)
        service_ms, finish_ms = self._estimate_service_ms(), self._compute_max_finish_ms()
        # Between two timeouts, the limits mostly fall by little.
        fall_ms = 2 * max(self._scan_service_ms - service_ms, 0)
        if cutoff_ms < self._scan_time_ms - fall_ms - max(self._scan_finish_ms - finish_ms, 0):
            return
        self._scan_time_ms = math.inf
        self._scan_service_ms, self._scan_finish_ms = service_ms, finish_ms
        for node, send_time_ms in list(self._awaited.items()):
            timeout_ms = self._compute_timeout_ms(node, service_ms)
            if promise := self._promises.get(node):
                start_ms = min(promise.end_time_ms, send_time_ms + finish_ms)
            else:
                # A node runs its tasks in turn, so this one may have started at its latest vote.
                start_ms = max(send_time_ms, min(node.vote_time_ms, send_time_ms + timeout_ms))
            if start_ms + timeout_ms > cutoff_ms:
                self._scan_time_ms = min(self._scan_time_ms, start_ms + timeout_ms)
                continue
            del self._awaited[node]
            self._needs_members = True
            # Redundancy saves no time where silence shows long before any vote.
            if (median_ms := self._times.finish.median_ms) is not None:
                self._record_miss(node, needs_redundancy=bool(promise) or timeout_ms > median_ms)
            if promise:
                self._record_duration(node, now_ms - send_time_ms)
                self._record_promise(node, max(promise.expected_time_ms, now_ms), now_ms)
            if promise and promise.end_time_ms > start_ms:
                # It is slow, and has kept its word so far.
                end_ms = min(promise.end_time_ms, send_time_ms + self.task.ttl_ms)
                if end_ms <= now_ms + _MAX_PROMISE_MS + self._load_ms + self._task_ms:
                    self._set_vote_deadline(node, max(end_ms, now_ms) + timeout_ms)
            else:
                self._record_timeout(node, timeout_ms, now_ms)

    def examine_vote(self, vote: Vote, now_ms: float) -> list[Effect]:
        """Look for a quorum that agrees with the recorded `vote`."""
        return self._examine_votes((*vote.inner_roots, vote.output_root), now_ms)

    def handle_verdict(self, result: bytes | list[bytes], now_ms: float) -> list[Effect]:
        """Take the verified aggregate, or else the keys of the voters that were rejected."""
        if isinstance(result, bytes):
            self.aggregate = result
            self._optimism.proven_nodes.update(self._quorum_signers or ())
            # The quorum is verified, so the others are wrong, and need not wait for an eviction.
            for roots, votes in self._votes.items():
                if roots != self._claimed_roots:
                    self._detector.record_missing_votes(len(votes))
                    for node in votes:
                        self._detector.quarantine_node(
                            node, now_ms, duration_ms=_UNSETTLED_QUARANTINE_MS
                        )
            return []
        self._quorum_signers, self._needs_members = None, True
        self._searched.update(self._job_voters)
        return self._examine_votes(self._claimed_roots, now_ms) or self.extend_committee(now_ms)

    def reject_voters(self, nodes: Collection[NodeRecord], now_ms: float) -> None:
        for node in nodes:
            self._detector.quarantine_node(node, now_ms)
        self._detector.record_missing_votes(len(nodes))

    def _is_well_formed(self, reply: TaskReply) -> TypeGuard[Vote]:
        return isinstance(reply, Vote) and len(reply.inner_roots) == self.task.segment_count - 1

    def _compute_service_time_ms(self, node: NodeRecord, now_ms: float) -> float:
        return latency.compute_service_time_ms(
            now_ms - self.send_times_ms[node],
            round_trip_ms=self._detector.get_round_trip_ms(node),
            round_trip_count=self._round_trip_counts.get(node, self._round_trip_count),
        )

    def _compute_timeout_ms(self, node: NodeRecord, service_ms: float) -> float:
        return latency.compute_timeout_ms(
            service_ms,
            round_trip_ms=self._detector.get_round_trip_ms(node),
            round_trip_count=self._round_trip_counts.get(node, self._round_trip_count),
        )

    def _replace_offline_members(self) -> None:
        """They stay awaited, so that a reconnection evades no penalty."""
        if self._disconnection_count != self._detector.disconnection_count:
            self._disconnection_count = self._detector.disconnection_count
            nodes = {node for node in self._awaited if node.state is NodeState.OFFLINE}
            self._needs_members |= not nodes <= self._unreliable
            self._unreliable |= nodes

    def _hedge_stragglers(self, cutoff_ms: float) -> None:
        """Stop counting on the members that are missing once the other votes have ceased.

        A burst inflates the timeouts, which would outlast it by seconds: journal/recovery.md.
        """
        if (draw_end_ms := self._times.tail.estimate_end_ms()) == math.inf:
            return
        max_end_ms = draw_end_ms * self._compute_backoff(0)
        ends_ms = {}
        for send_time_ms, tail in self._tails.items():
            end_ms = min(tail.estimate_end_ms(), max_end_ms) + self._margin_ms
            if send_time_ms + end_ms <= cutoff_ms:
                ends_ms[send_time_ms] = end_ms
        # Unless the pool has a backlog, an extension is far quicker than the slowest vote was.
        extension_ms = latency.MAX_SLOWDOWN * self._task_ms + self._margin_ms
        extension_ms = math.inf if self._are_promises_common() else extension_ms
        for node, send_time_ms in self._awaited.items() if ends_ms else ():
            if send_time_ms not in ends_ms or node in self._unreliable:
                continue
            if node in self._fallback_times_ms:  # Its fetch can stall while the queues are full.
                continue
            end_ms, promise = ends_ms[send_time_ms], self._promises.get(node)
            # An extension would hardly beat a vote that is about due.
            due_ms = min(end_ms, extension_ms)
            is_due = promise and abs(promise.expected_time_ms - cutoff_ms - due_ms / 2) <= due_ms
            if (
                not is_due
                and send_time_ms + self._compute_timeout_ms(node, end_ms / 2) <= cutoff_ms
            ):
                self._record_miss(node, needs_redundancy=True)
                self._unreliable.add(node)
                self._needs_members = True

    def _record_response(
        self, node: NodeRecord, now_ms: float, *, finish_ms: float, is_late: bool
    ) -> None:
        service_time_ms = self._compute_service_time_ms(node, now_ms)
        self._silent_count -= 1
        if is_late:
            self._detector.record_late_response()
        self._times.response.add_sample(service_time_ms)
        self._times.finish.add_sample(service_time_ms + finish_ms)
        if node in self._fallback_times_ms:  # Its delay may be that of a cache.
            return
        # Without a median, the member is among the first quarter.
        median_ms = self._times.finish.median_ms or 2 * (service_time_ms + finish_ms)
        ratio = service_time_ms / (median_ms + latency.TIMEOUT_MARGIN_MS)
        self._detector.loads.record_response(node.public_key, ratio)

    def _record_duration(self, node: NodeRecord, duration_ms: float) -> None:
        self._detector.loads.record_duration(
            node.public_key,
            self.task.model_id,
            duration_ms=duration_ms,
            reference_ms=self._reference_ms,
        )

    def _are_promises_common(self) -> bool:
        """Return whether more members have a backlog than can feign one."""
        return len(self._promises) > _MAX_INDIVIDUAL_FAILURE_SHARE * len(self.send_times_ms)

    def _record_promise(self, node: NodeRecord, vote_time_ms: float, now_ms: float) -> None:
        if (median_ms := self._times.finish.median_ms) is None or self._are_promises_common():
            return
        if self._detector.loads.record_promise(
            node.public_key,
            finish_ms=self._compute_service_time_ms(node, vote_time_ms),
            median_ms=median_ms,
            may_be_chance=self._congestion > 1 / 4 and node.is_reliable(),
            now_ms=now_ms,
        ):
            self._detector.record_miss(node)

    def _record_decline(
        self, node: NodeRecord, reply: TaskReply, elapsed_ms: float, now_ms: float
    ) -> None:
        """A task that has expired on its way shows congestion, not a fault of the node."""
        remaining_ms = self.task.deadline_ms - elapsed_ms
        if remaining_ms <= 0:
            return
        self._record_miss(node, needs_redundancy=True)
        if isinstance(reply, Decline) and reply.backlog_ms + reply.duration_ms >= remaining_ms:
            self._record_duration(node, remaining_ms)
        else:
            self._detector.record_decline(node, now_ms)

    def _record_miss(self, node: NodeRecord, *, needs_redundancy: bool) -> None:
        if node not in self._unreliable:
            self._detector.record_missing_votes(needs_redundancy)
            if node not in self._fallback_times_ms:  # Otherwise a cache may be the cause.
                self._detector.record_miss(node)

    def _record_timeout(self, node: NodeRecord, timeout_ms: float, now_ms: float) -> None:
        grace_ms = self._load_ms + self._fallback_times_ms.get(node, 0.0)
        has_penalty = self._silent_count / len(self.send_times_ms) <= _MAX_INDIVIDUAL_FAILURE_SHARE
        self._detector.record_timeout(
            node, now_ms, grace_ms=grace_ms, timeout_ms=timeout_ms if has_penalty else None
        )
        if has_penalty:
            # A node that sends other messages may run this task after another that is as slow.
            extra_ms = grace_ms + timeout_ms + 3 * self._detector.get_round_trip_ms(node)
            self._set_vote_deadline(node, now_ms + grace_ms + extra_ms)
        self.grace_end_ms = max(self.grace_end_ms, now_ms + grace_ms)

    def _set_vote_deadline(self, node: NodeRecord, deadline_ms: float) -> None:
        self._detector.set_vote_deadline(node, self.task.task_id, deadline_ms)
        self.grace_end_ms = max(self.grace_end_ms, deadline_ms)

    def _count_expected_votes(self) -> int:
        return len(self._awaited) - sum(map(self._awaited.__contains__, self._unreliable))

    def _compute_backoff(self, missing_count: int) -> float:
        """Return the factor on a timeout, which is the budget for extensions.

        The more members are missing, the costlier the extension. And extensions that time out in
        turn are probably queueing.
        """
        asked_count = len(self.send_times_ms)
        factor = max(DISHONEST_DIVISOR * missing_count / asked_count, 1.0)
        return factor * (asked_count / self._initial_count) ** 2

    def _estimate_service_ms(self) -> float:
        max_service_ms = self.task.ttl_ms / 2
        if (median_ms := self._times.response.median_ms) is None:
            return max_service_ms
        # Acknowledgements that queue spread more than votes, since each waits only once for a core.
        median_ms = min(latency.MAX_SLOWDOWN * median_ms, self._times.finish.median_ms or 0.0)
        factor = self._compute_backoff(min(self._silent_count, self._count_expected_votes()))
        # A queue spreads the reply times. Without one, late nodes could raise the factor at will.
        # Caches always queue, and each committee has its own.
        weight = 1.0 if self._fallback_times_ms else self._congestion
        factor *= 1 + (self._detector.timeout_factor - 1) * weight
        service_ms = min(factor * median_ms, max(max_service_ms, median_ms))
        return service_ms + self._margin_ms / 2

    def _compute_max_finish_ms(self) -> float:
        """Return the longest time for which a promise is awaited."""
        if (median_ms := self._times.finish.median_ms) is None:
            return self.task.ttl_ms
        factor = latency.MAX_SLOWDOWN * self._compute_backoff(self._count_expected_votes())
        factor *= 1 + self._detector.failure_rate / _SKIP_BUDGET
        return min(factor * median_ms, self.task.ttl_ms)

    def _build_execution(self, roots: tuple[bytes, ...]) -> Execution:
        return replace(self._claimed, inner_roots=roots[:-1], output_root=roots[-1])

    def _iterate_members(self) -> Iterator[NodeRecord]:
        yield from self._ranks
        for node in map(self._detector.get_record, self._ranking):
            self._ranks[node] = len(self._ranks)
            yield node

    def _choose_members(self) -> list[NodeRecord]:
        model_id, compute_quorum_size = self.task.model_id, self._rule.compute_quorum_size
        votes = max(self._votes.values(), key=len)
        # A higher rate than the dishonest share consists of queued tasks, or ends with this draw.
        failure_rate = min(self._detector.failure_rate, 1 / DISHONEST_DIVISOR)
        max_probability = self._extension_probability
        if self._initial_count and not self._are_promises_common():
            # The check is late although the pool has no backlog, so one extension should suffice.
            max_probability = min(max_probability, _MIN_EXTENSION_PROBABILITY)
        chosen: list[NodeRecord] = []
        ineligible_members: list[NodeRecord] = []
        # The expected signers, those that may still fail, and how many failures they tolerate.
        signer_count = pending_count = tolerated_count = 0
        min_signer_count = compute_quorum_size(0)
        for rank, node in enumerate(self._iterate_members()):
            if node not in self.send_times_ms:
                if not node.is_eligible(model_id):
                    ineligible_members += [node] * node.is_reachable(model_id)
                    continue
                chosen.append(node)
                if not node.is_reliable() and len(self._unreliable) <= rank * _MAX_UNRELIABLE_SHARE:
                    self._unreliable.add(node)
                    continue
            elif node.state is NodeState.QUARANTINED or not (
                node in votes or (node in self._awaited and node not in self._unreliable)
            ):
                continue
            signer_count += 1
            pending_count += node not in votes
            while (count := signer_count - tolerated_count) >= min_signer_count and (
                count >= compute_quorum_size(rank + 1 - count)
            ):
                probability = _compute_poisson_tail(failure_rate * pending_count, tolerated_count)
                if probability <= max_probability:
                    self.is_exhausted = False
                    return chosen
                tolerated_count += 1
        self.is_exhausted = not tolerated_count
        return chosen + ineligible_members if self.is_exhausted else chosen

    def _examine_votes(self, roots: tuple[bytes, ...], now_ms: float) -> list[Effect]:
        votes, is_claimed = self._votes[roots], roots == self._claimed_roots
        if len(votes) < self._rule.compute_quorum_size(0) or (
            is_claimed and self._quorum_signers is not None
        ):
            return []
        voters = {
            self._ranks[node]: node for node in votes if node.state is not NodeState.QUARANTINED
        }
        ranks = self._rule.find_quorum(sorted(voters))
        if ranks is None:
            return []
        if not is_claimed:
            if not self.quorum_ranks or ranks[-1] < self.quorum_ranks[-1]:
                self.contradiction = self._build_execution(roots)
            return []
        self.quorum_ranks, self.quorum_time_ms = ranks, now_ms
        self._quorum_signers = [voters[rank] for rank in ranks]
        self._job_voters = [node for node in voters.values() if node not in self._searched]
        arguments = (
            self._claimed.compute_message(self._network_id, self.task.draw),
            [(node.public_key, votes[node]) for node in self._quorum_signers],
            [(node.public_key, votes[node]) for node in self._job_voters],
        )
        job = RunJob(self.task.task_id, aggregate_votes, arguments)
        if (len(self._votes) == 1 and not self._searched) and self._optimism.may_skip_verification(
            self._quorum_signers, reference_ms=self._reference_ms, now_ms=now_ms
        ):
            with suppress(InvalidPointError):
                self.aggregate = aggregate_signatures(map(votes.__getitem__, self._quorum_signers))
                self.skipped_job = job
                return []
        return [job]

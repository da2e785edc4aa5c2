"""Collects a quorum of one committee, asking the shortest prefix that is likely to suffice."""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Final

from msgspec.structs import replace

from venire.gateway.executor import latency
from venire.gateway.executor.effects import Effect, RunJob, SendTask
from venire.gateway.executor.failure_detector import FailureDetector, NodeRecord, NodeState
from venire.gateway.executor.request import TASK_OVERHEAD_MS
from venire.gateway.executor.signatures import aggregate_votes
from venire.protocol.eligibility import EligibleSet
from venire.protocol.evidence import Execution
from venire.protocol.limits import DISHONEST_DIVISOR
from venire.protocol.messages import Task, TaskReply, Vote

# Tolerating one more failure takes about 3 more members, of about 35.
_SPARE_COST_SHARE: Final = 0.085
# More failures than this mean slow caches, which further spares would make slower still.
_MAX_CACHED_FAILURE_RATE: Final = 1 / DISHONEST_DIVISOR
# If a larger share of a committee is late, the likely cause is the pool or this gateway.
_MAX_INDIVIDUAL_FAILURE_SHARE: Final = 2 / DISHONEST_DIVISOR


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
        expected_service_ms: float,
        cost_ms: float,
        has_spares: bool,
        detector: FailureDetector,
    ) -> None:
        """Without `has_spares`, it provides only for the median number of failures."""
        assert task.draw is not None and isinstance(task.inputs, tuple)
        self.task = task
        self._claimed = claimed
        self._claimed_roots = claimed.list_roots()[1:]
        self._rule = eligible.rule
        self._network_id = network_id
        self._expected_service_ms = expected_service_ms
        self._detector = detector
        self._has_spares = has_spares
        self._slow_node_delay_ms = latency.MAX_SLOWDOWN * (cost_ms + TASK_OVERHEAD_MS)
        self._ranking = eligible.rank_committee(task.draw, task.segment_index)
        self._ranks: dict[NodeRecord, int] = {}
        self._round_trip_count = latency.count_round_trips(sum(map(len, task.inputs)))
        # When each member was asked, and the same for those that have neither replied nor expired.
        self.asked: dict[NodeRecord, float] = {}
        self._awaited: dict[NodeRecord, float] = {}
        self._reply_counts: dict[NodeRecord, int] = {}
        # The members that fetch the inputs from a cache, and their extra time. A cache may be as
        # distant as any member, and a new connection to it needs a round trip.
        self._cached_nodes: set[NodeRecord] = set()
        self._cache_delay_ms = (self._round_trip_count + 1) * detector.round_trip_ms
        self._lossless_cached_ms = (
            self._slow_node_delay_ms
            + self._cache_delay_ms
            + latency.compute_timeout_ms(
                expected_service_ms,
                round_trip_ms=detector.round_trip_ms,
                round_trip_count=self._round_trip_count,
            )
        )
        # Unverified signatures, by the output roots of the task's segments.
        self._votes: dict[tuple[bytes, ...], dict[NodeRecord, bytes]] = {self._claimed_roots: {}}
        # The size of the first request, and the count and longest service time of the replies
        # up to half of that size.
        self._first_count = self._sample_count = 0
        self._sample_ms = 0.0
        self._needs_members = True
        self._quorum_signers: list[NodeRecord] | None = None
        self.is_exhausted = False
        self.quorum_ranks: Sequence[int] = ()
        self.quorum_time_ms = 0.0
        self.aggregate: bytes | None = None
        self.contradiction: Execution | None = None

    def is_awaiting_replies(self) -> bool:
        return bool(self._awaited)

    def has_expired(self, now_ms: float) -> bool:
        """An extension would then double the load on a pool or an uplink that is far behind."""
        return (
            self._first_count * _SPARE_COST_SHARE >= 1
            and now_ms - next(iter(self.asked.values())) >= self.task.ttl_ms
            and self.estimate_median_ms() is None
        )

    def get_first_signer(self) -> NodeRecord:
        """`aggregate` must be set."""
        signers = self._quorum_signers or ()
        return next(node for node in self._votes[self._claimed_roots] if node in signers)

    def estimate_median_ms(self) -> float | None:
        """Return the members' median service time, or None before a quarter have replied."""
        if not self._sample_count or 4 * self._sample_count < self._first_count:
            return None
        return self._sample_ms * max(self._first_count / 2 / self._sample_count, 1.0)

    def list_votes(self) -> list[tuple[Execution, dict[NodeRecord, bytes]]]:
        return [(self._build_execution(roots), votes) for roots, votes in self._votes.items()]

    def ask_members(self, now_ms: float) -> list[Effect]:
        """Extend the asked prefix until the expected votes are a quorum with some to spare."""
        if self._quorum_signers is not None or not (self._needs_members or self.is_exhausted):
            return []
        self._needs_members = False
        if self.has_expired(now_ms) or not (nodes := self._choose_members()):
            return []
        self._first_count = self._first_count or len(nodes)
        ask_times_ms = dict.fromkeys(nodes, now_ms)
        self.asked.update(ask_times_ms)
        self._awaited.update(ask_times_ms)
        direct_keys = [node.public_key for node in nodes if node.direct_task_count]
        public_keys = [node.public_key for node in nodes]
        return [SendTask(replace(self.task, sent_ms=now_ms), public_keys, direct_keys)]

    def handle_cached_delivery(self, nodes: Iterable[NodeRecord]) -> None:
        self._cached_nodes.update(nodes)

    def handle_reply(self, node: NodeRecord, reply: TaskReply, now_ms: float) -> Vote | None:
        """Record `reply`, and return it if it is a well-formed vote of an asked member."""
        reply_count = self._reply_counts.get(node, 0)
        # A second reply is kept, because it may prove equivocation.
        if reply_count == 2 or (ask_time_ms := self.asked.get(node)) is None:
            return None
        self._reply_counts[node] = reply_count + 1
        was_awaited = self._awaited.pop(node, None) is not None
        if not isinstance(reply, Vote) or len(reply.inner_roots) != self.task.segment_count - 1:
            self._needs_members = True
            # A task that has expired on its way shows congestion, not a fault of the node.
            if was_awaited and now_ms - ask_time_ms < self.task.ttl_ms:
                self._record_failures(1)
                if node in self._cached_nodes:
                    self._detector.record_cached_timeout(node)
                else:
                    self._detector.record_decline(node, now_ms)
            return None
        roots = (*reply.inner_roots, reply.output_root)
        self._votes.setdefault(roots, {}).setdefault(node, reply.signature)
        if not reply_count and 2 * self._sample_count < self._first_count:
            self._add_sample(node, now_ms - ask_time_ms)
        if was_awaited and roots == self._claimed_roots:
            self._detector.record_timely_vote(node, now_ms)
            # A cached task's timeout can hide a lost packet, which spares should cover.
            if (
                node in self._cached_nodes
                and now_ms - ask_time_ms > self._lossless_cached_ms
                and self._detector.failure_rate < _MAX_CACHED_FAILURE_RATE / 2
            ):
                self._detector.record_missing_votes(1)
        # The plan counted on this vote for the leading roots, which may have changed.
        self._needs_members |= len(self._votes) > 1 or not self._awaited
        return reply

    def expire_members(self, *, cutoff_ms: float, now_ms: float) -> None:
        """Stop awaiting the members that were late at `cutoff_ms`. Their votes still count.

        Lateness is relative to this committee, so a pool that is slow as a whole causes no
        extension.
        """
        if not self._awaited:
            return
        missing_share = 1 - len(self._reply_counts) / len(self.asked)
        median_ms = self.estimate_median_ms()
        if median_ms is None:
            timeouts_ms = self._find_timeouts_by_ttl(cutoff_ms)
        else:
            timeouts_ms = self._find_timeouts_by_median(median_ms, cutoff_ms)
        for node, timeout_ms in timeouts_ms.items():
            del self._awaited[node]
            if node in self._cached_nodes:
                self._detector.record_cached_timeout(node)
            else:
                is_at_fault = missing_share <= _MAX_INDIVIDUAL_FAILURE_SHARE
                self._detector.record_timeout(
                    node, timeout_ms=timeout_ms, is_at_fault=is_at_fault, now_ms=now_ms
                )
        if timeouts_ms:
            self._record_failures(0 if median_ms is None else len(timeouts_ms))

    def examine_vote(self, vote: Vote, now_ms: float) -> list[Effect]:
        """Look for a quorum that agrees with the recorded `vote`."""
        return self._examine_votes((*vote.inner_roots, vote.output_root), now_ms)

    def handle_verdict(self, result: bytes | list[bytes], now_ms: float) -> list[Effect]:
        """Take the verified aggregate, or else the keys whose signatures are invalid."""
        if isinstance(result, bytes):
            self.aggregate = result
            return []
        self._quorum_signers = None
        for node in map(self._detector.get_record, result):
            self._detector.quarantine_node(node, now_ms)
        self._record_failures(len(result))
        return self._examine_votes(self._claimed_roots, now_ms) or self.ask_members(now_ms)

    def _find_timeouts_by_median(
        self, median_ms: float, cutoff_ms: float
    ) -> dict[NodeRecord, float]:
        service_ms = max(
            median_ms,
            # The committee that is sent first is fast, but shares the nodes with the others.
            min(self._expected_service_ms, 2 * median_ms),
            # Late nodes can raise the factor at will, so it applies only to a long queue.
            (median_ms - latency.TIMEOUT_MARGIN_MS) * self._detector.timeout_factor,
            # The more members are missing, the costlier the extension.
            median_ms * DISHONEST_DIVISOR * len(self._awaited) / len(self.asked),
        )
        # Extensions that time out in turn are probably queueing.
        service_ms *= (len(self.asked) / self._first_count) ** 2
        service_ms = min(service_ms, max(self.task.ttl_ms / 2, median_ms))
        service_ms += self._slow_node_delay_ms / 2
        timeouts_ms: dict[NodeRecord, float] = {}
        if next(iter(self._awaited.values())) + latency.compute_timeout_ms(service_ms) > cutoff_ms:
            return timeouts_ms
        for node, ask_time_ms in self._awaited.items():
            timeout_ms = latency.compute_timeout_ms(
                service_ms,
                round_trip_ms=self._detector.get_round_trip_ms(node),
                round_trip_count=self._round_trip_count + (node in self._cached_nodes),
            )
            # A node runs its tasks in turn, so this one may have started at its latest vote.
            start_ms = max(ask_time_ms, min(node.reply_time_ms, ask_time_ms + timeout_ms))
            if (
                start_ms + timeout_ms + self._cache_delay_ms * (node in self._cached_nodes)
                <= cutoff_ms
            ):
                timeouts_ms[node] = timeout_ms
        return timeouts_ms

    def _find_timeouts_by_ttl(self, cutoff_ms: float) -> dict[NodeRecord, float]:
        """Without a median, silence and a slow pool look alike until the task expires.

        Only a few members are replaced sooner, because that costs little.
        """
        timeout_ms = float(self.task.ttl_ms)
        if len(self.asked) * _SPARE_COST_SHARE < 1:
            timeout_ms /= 3
        return {
            node: timeout_ms
            for node, ask_time_ms in self._awaited.items()
            if ask_time_ms + timeout_ms <= cutoff_ms
        }

    def _build_execution(self, roots: tuple[bytes, ...]) -> Execution:
        return replace(self._claimed, inner_roots=roots[:-1], output_root=roots[-1])

    def _add_sample(self, node: NodeRecord, reply_time_ms: float) -> None:
        service_time_ms = latency.compute_service_time_ms(
            reply_time_ms,
            round_trip_ms=self._detector.get_round_trip_ms(node),
            round_trip_count=self._round_trip_count,
        )
        service_time_ms -= self._cache_delay_ms * (node in self._cached_nodes)
        self._sample_count += 1
        self._sample_ms = max(self._sample_ms, service_time_ms)

    def _record_failures(self, failure_count: int) -> None:
        if not self._cached_nodes or self._detector.failure_rate < _MAX_CACHED_FAILURE_RATE:
            self._detector.record_missing_votes(failure_count)
        self._needs_members = True

    def _iterate_members(self) -> Iterator[NodeRecord]:
        yield from self._ranks
        for node in map(self._detector.get_record, self._ranking):
            self._ranks[node] = len(self._ranks)
            yield node

    def _choose_members(self) -> list[NodeRecord]:
        model_id, compute_quorum_size = self.task.model_id, self._rule.compute_quorum_size
        votes = max(self._votes.values(), key=len)
        # Under congestion, a rate above the dishonest share consists of queued tasks.
        failure_rate = min(
            self._detector.failure_rate, 1 / (2 if self._has_spares else DISHONEST_DIVISOR)
        )
        max_risk = self._compute_acceptable_risk()
        chosen: list[NodeRecord] = []
        ineligible_members: list[NodeRecord] = []
        signer_count = pending_count = spare_count = 0
        min_signer_count = compute_quorum_size(0)
        for rank, node in enumerate(self._iterate_members()):
            if node not in self.asked:
                if not node.is_eligible(model_id):
                    ineligible_members += [node] * node.is_reachable(model_id)
                    continue
                chosen.append(node)
            elif node.state is NodeState.QUARANTINED or not (
                node in votes or node in self._awaited
            ):
                continue
            signer_count += 1
            pending_count += node not in votes
            while (count := signer_count - spare_count) >= min_signer_count and (
                count >= compute_quorum_size(rank + 1 - count)
            ):
                mean_failure_count = failure_rate * pending_count
                if _compute_poisson_tail(mean_failure_count, spare_count) <= max_risk:
                    self.is_exhausted = False
                    return chosen
                spare_count += 1
        self.is_exhausted = not spare_count
        return chosen + ineligible_members if self.is_exhausted else chosen

    def _compute_acceptable_risk(self) -> float:
        """Return the probability of an extension at which a spare saves as much as it delays."""
        service_ms = self._expected_service_ms
        # The first request's slowest members take most of the timeout in any case.
        extension_delay_ms = latency.compute_timeout_ms(
            service_ms if self.asked and not self._awaited else 0.0,
            round_trip_ms=self._detector.round_trip_ms,
            round_trip_count=self._round_trip_count,
        )
        spare_delay_ms = _SPARE_COST_SHARE * latency.compute_timeout_ms(service_ms)
        return min(spare_delay_ms / extension_delay_ms if self._has_spares else 1.0, 0.5)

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
        self._quorum_signers = signers = [voters[rank] for rank in ranks]
        message = self._claimed.compute_message(self._network_id, self.task.draw)
        signatures = [(node.public_key, votes[node]) for node in signers]
        return [RunJob(self.task.task_id, aggregate_votes, (message, signatures))]

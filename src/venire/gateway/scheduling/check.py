"""Collects a quorum of one segment's committee, asking as few members as is prudent."""

import math
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Final, Protocol

from msgspec.structs import replace

from venire.gateway.scheduling.context import Context
from venire.gateway.scheduling.effects import RunJob
from venire.gateway.scheduling.fanout import TaskFanout
from venire.gateway.scheduling.nodes import NodeRecord
from venire.gateway.scheduling.pipeline import Stage
from venire.gateway.scheduling.sanctions import Sanctions
from venire.gateway.scheduling.verification import aggregate_votes
from venire.protocol.committee import rank_committee
from venire.protocol.evidence import Draw
from venire.protocol.header import Header
from venire.protocol.limits import DISHONEST_DIVISOR
from venire.protocol.messages import TaskReply, Vote

# A checker is overdue at this multiple of its own committee's median reply time, plus a margin.
# A pool that is slow as a whole raises the median too, and so causes no extra asks.
_MEDIAN_FACTOR: Final = 2.0
_TIMEOUT_MARGIN_MS: Final = 10.0
# An extension of at least this size has its own median, since it may meet longer queues.
_MIN_MEDIAN_SAMPLE_COUNT: Final = 8
# If half of a committee is silent, the timeout comes from earlier committees instead.
_FALLBACK_FACTOR: Final = 4.0
_FALLBACK_MARGIN_MS: Final = 150.0
_EXTENSION_PROBABILITY: Final = 0.05
# A vote that arrives within this time was late, not absent. Wider asks would add to such delays.
_MIN_ABSENCE_TIME_MS: Final = 600
# More slow nodes than can be dishonest means a slow pool. Avoiding them all would enlarge the
# quorums and slow it further.
_MAX_AVOIDED_SHARE: Final = 1 / DISHONEST_DIVISOR
_AVOIDED_MARGIN: Final = 3


def _compute_poisson_tail(mean: float, count: int) -> float:
    """Return the probability of more than `count` events."""
    terms = accumulate(
        range(1, count + 1), lambda term, k: term * mean / k, initial=math.exp(-mean)
    )
    return 1 - sum(terms)


class CheckListener(Protocol):
    def handle_quorum(self) -> None: ...

    def handle_contradiction(self, stage: Stage, output_root: bytes) -> None: ...


class SegmentCheck(TaskFanout):
    def __init__(
        self,
        context: Context,
        stage: Stage,
        *,
        draw: Draw,
        header: Header,
        sanctions: Sanctions,
        listener: CheckListener,
    ) -> None:
        super().__init__(context, replace(stage.task, draw=draw), stage.input_root)
        assert stage.output_root is not None
        self._stage = stage
        self._claimed_root = stage.output_root
        self._sanctions = sanctions
        # None once this commit is abandoned. Votes are then kept only as possible proofs.
        self.listener: CheckListener | None = listener
        self._rule = header.get_quorum_rule()
        self._roster = context.epoch.roster
        self._ranking = rank_committee(
            randomness=draw.randomness,
            commitment=draw.commitment,
            segment_index=stage.task.segment_index,
            roster_size=header.roster_size,
        )
        self._ranks: dict[NodeRecord, int] = {}
        # The asked members on whose votes the plan depends, and how many of them may still fail.
        self._expected: set[NodeRecord] = set()
        self._spare_count = 0
        self._first_expected: set[NodeRecord] = set()
        self._failure_count = 0
        self.median_time_ms: float | None = None
        # The latest large group of members asked together: when, how many more of its replies
        # complete its median, and that median.
        self._group_time_ms = 0.0
        self._missing_reply_count = 0
        self._group_median_ms: float | None = None
        self._is_verifying = False
        self.is_exhausted = False
        self.quorum_ranks: Sequence[int] = ()
        self.quorum_time_ms = 0.0
        self.aggregate: bytes | None = None

    def ask_checkers(self) -> None:
        """Extend the asked prefix until the expected votes are a quorum with some to spare."""
        if self.listener is None or self._is_verifying or self.aggregate is not None:
            return
        model_id, now_ms = self.task.model_id, self._context.now_ms
        spare_count, previous_count = self._context.config.min_spare_count, len(self._expected)
        votes = self._get_leading_votes()
        chosen: list[NodeRecord] = []
        passed_over: list[NodeRecord] = []
        signer_count = avoided_count = 0
        for rank, node in enumerate(self._iterate_members()):
            if node in self.asked:
                is_awaited = node in self._awaited and node in self._expected
                signer_count += node.excluded_until_ms is None and (is_awaited or node in votes)
            elif node.is_reliable(model_id) or (
                avoided_count > _MAX_AVOIDED_SHARE * rank + _AVOIDED_MARGIN
                and not node.is_silent
                and node.is_reachable(model_id)
            ):
                chosen.append(node)
                self._expected.add(node)
                signer_count += 1
            elif node.is_reachable(model_id):
                avoided_count += not node.is_silent
                (chosen if node.claim_probe(now_ms) else passed_over).append(node)
            if self._is_quorum(signer_count - spare_count, rank):
                spare_count = self._choose_spare_count(previous_count, spare_count)
                if self._is_quorum(signer_count - spare_count, rank):
                    self.is_exhausted = False
                    break
        else:
            self.is_exhausted = True
            chosen += passed_over
        self._spare_count = spare_count
        new_count = len(self._expected) - previous_count
        if new_count >= _MIN_MEDIAN_SAMPLE_COUNT or not previous_count:
            self._group_time_ms, self._group_median_ms = now_ms, None
            self._missing_reply_count = max(new_count - spare_count, 0) // 2 + 1
        if new_count and not previous_count:
            self._first_expected = set(self._expected)
            self._context.unsampled_checks.append(self)
        self._ask_nodes(chosen)

    def has_failed(self) -> bool:
        return self.aggregate is None and not self._is_verifying and self.has_ended()

    def sample_absence(self) -> bool:
        """Add the first prefix to `context.absence_rate`. Return False if it is too early."""
        members = self._first_expected
        age_ms = self._context.now_ms - self.start_time_ms
        if age_ms < _MIN_ABSENCE_TIME_MS or not members.isdisjoint([*self._awaited, *self._late]):
            return False
        # Without a median, a stall of this gateway is the likelier cause.
        if self.median_time_ms is not None:
            absent_count = len(members.difference(self._get_leading_votes()))
            self._context.absence_rate.add_sample(absent_count / len(members))
        return True

    def _choose_spare_count(self, previous_count: int, spare_count: int) -> int:
        """Raise `spare_count` to the failures to tolerate among the members about to be asked.

        `previous_count` of the expected members were asked earlier.
        """
        config, round_trip_ms = self._context.config, self._context.round_trip_ms
        if not previous_count and self._context.vote_time_ms.value < 2 * round_trip_ms:
            # Distant members also lose packets, and the short vote time shows spare bandwidth.
            return max(spare_count, config.max_spare_count)
        new_count = len(self._expected) - previous_count
        mean = self._context.absence_rate.value * new_count
        # The rate lags behind the discovery of silent nodes, so only this check's own failures
        # justify more spares than the configured bound.
        max_spare_count = self._failure_count // 2
        if not self._context.is_saturated():
            max_spare_count += config.max_spare_count
        if previous_count:
            mean = max(mean, self._failure_count / previous_count * new_count)
        while (
            spare_count < max_spare_count
            and _compute_poisson_tail(mean, spare_count) > _EXTENSION_PROBABILITY
        ):
            spare_count += 1
        return spare_count

    def _is_quorum(self, signer_count: int, last_rank: int) -> bool:
        return signer_count >= self._rule.compute_quorum_size(last_rank + 1 - signer_count)

    def _get_leading_votes(self) -> dict[NodeRecord, bytes]:
        return max(self.signatures.values(), key=len, default={})

    def _iterate_members(self) -> Iterator[NodeRecord]:
        yield from self._ranks
        for roster_index in self._ranking:
            node = self._context.nodes.get_record(self._roster[roster_index], self._context.now_ms)
            self._ranks[node] = len(self._ranks)
            yield node

    def _read_reply(self, reply: TaskReply) -> tuple[bytes, bytes] | None:
        return (reply.output_root, reply.signature) if isinstance(reply, Vote) else None

    def _handle_output(self, node: NodeRecord, output_root: bytes | None) -> None:
        if self._group_median_ms is None and self.asked[node] >= self._group_time_ms:
            self._missing_reply_count -= 1
            if not self._missing_reply_count:
                self._record_median(self._context.now_ms - self.asked[node])
        if output_root is not None:
            self._examine_votes(output_root)
        if output_root != self._claimed_root:
            self._handle_failures()

    def _record_median(self, median_ms: float) -> None:
        self._group_median_ms = max(median_ms, self.median_time_ms or 0)
        if self.median_time_ms is None:
            self.median_time_ms = median_ms
            self._context.min_vote_time_ms = min(self._context.min_vote_time_ms, median_ms)
            self._context.vote_time_ms.add_sample(median_ms)

    def _compute_timeout_ms(self) -> float:
        context, median_ms = self._context, self._group_median_ms
        if median_ms is None:
            return _FALLBACK_FACTOR * context.vote_time_ms.value + _FALLBACK_MARGIN_MS
        # TCP waits for a part of a round trip before it retransmits.
        margin_ms = _TIMEOUT_MARGIN_MS + context.round_trip_ms / 2
        return _MEDIAN_FACTOR * (median_ms + context.compute_saturation_ms(median_ms)) + margin_ms

    def _handle_failures(self) -> None:
        votes = self._get_leading_votes()
        failure_count = len(self._expected.difference(votes, self._awaited))
        self._spare_count -= failure_count - self._failure_count
        self._failure_count = failure_count
        if self._spare_count < 0 or not self._awaited:
            self.ask_checkers()

    def _examine_votes(self, output_root: bytes) -> None:
        votes = self.signatures[output_root]
        is_claimed = output_root == self._claimed_root
        if (
            self.listener is None
            or len(votes) < self._rule.compute_quorum_size(0)
            or (is_claimed and (self._is_verifying or self.aggregate is not None))
        ):
            return
        voters = {self._ranks[node]: node for node in votes if node.excluded_until_ms is None}
        ranks = self._rule.find_quorum(sorted(voters))
        if ranks is None:
            return
        if not is_claimed:
            if not self.quorum_ranks or ranks[-1] < self.quorum_ranks[-1]:
                self.listener.handle_contradiction(self._stage, output_root)
            return
        self._is_verifying = True
        self.quorum_ranks, self.quorum_time_ms = ranks, self._context.now_ms
        signers = [voters[rank] for rank in ranks]
        arguments = (
            self.compute_message(output_root),
            [(node.public_key, votes[node]) for node in signers],
        )
        self._context.effects.append(
            RunJob(aggregate_votes, arguments, lambda result: self._finish_quorum(signers, result))
        )

    def _finish_quorum(self, signers: list[NodeRecord], result: bytes | list[bytes]) -> None:
        self._is_verifying = False
        if isinstance(result, bytes):
            self.aggregate = result
            self._context.last_quorum_time_ms = self._context.now_ms
            self._context.nodes.add_workers(signers)
            if self.listener is not None:
                self.listener.handle_quorum()
            return
        for node in signers:
            if node.public_key in result:
                self._sanctions.ban_node(node)
                del self.signatures[self._claimed_root][node]
        self._examine_votes(self._claimed_root)
        self._failure_count += len(result)
        self.ask_checkers()

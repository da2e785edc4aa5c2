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
# If half of a committee is silent, the timeout comes from earlier committees instead.
_FALLBACK_FACTOR: Final = 4.0
_FALLBACK_MARGIN_MS: Final = 150.0
# A failed member needs a replacement, and its skip raises the quorum by one or two.
_ASKS_PER_FAILURE: Final = 2.5
_EXTENSION_PROBABILITY: Final = 0.05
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
        self._failure_count = 0
        self.median_time_ms: float | None = None
        self._is_verifying = False
        self.is_exhausted = False
        self.quorum_ranks: Sequence[int] = ()
        self.quorum_time_ms = 0.0
        self.aggregate: bytes | None = None

    def ask_checkers(self) -> None:
        """Extend the asked prefix until the expected votes are a quorum with some to spare."""
        if self.listener is None or self._is_verifying or self.aggregate is not None:
            return
        rule, model_id, now_ms = self._rule, self.task.model_id, self._context.now_ms
        self._spare_count = spare_count = self._choose_spare_count()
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
                and not node.is_overdue
                and node.is_reachable(model_id)
            ):
                chosen.append(node)
                self._expected.add(node)
                signer_count += 1
            elif node.is_reachable(model_id):
                avoided_count += not node.is_overdue
                (chosen if node.claim_probe(now_ms) else passed_over).append(node)
            certain_count = signer_count - spare_count
            if certain_count >= rule.compute_quorum_size(rank + 1 - certain_count):
                self.is_exhausted = False
                break
        else:
            self.is_exhausted = True
            chosen += passed_over
        self._ask_nodes(chosen)

    def handle_expiry(self) -> None:
        if self._expected:
            votes = self._get_leading_votes()
            absent_count = len(self._expected.difference(votes))
            self._context.absence_rate.add_sample(absent_count / len(self._expected))

    def _choose_spare_count(self) -> int:
        """Return how many of the members about to be asked may fail without another extension."""
        config, rate = self._context.config, self._context.absence_rate.value
        base_count = float(self._rule.compute_quorum_size(0))
        max_spare_count = self._failure_count // 2
        if not self._context.is_saturated():
            max_spare_count += config.max_spare_count
        if self._expected:
            base_count = _ASKS_PER_FAILURE * max(-self._spare_count, 0)
            rate = max(rate, self._failure_count / len(self._expected))
        spare_count = config.min_spare_count
        while spare_count < max_spare_count:
            mean = rate * (base_count + _ASKS_PER_FAILURE * spare_count)
            if _compute_poisson_tail(mean, spare_count) <= _EXTENSION_PROBABILITY:
                break
            spare_count += 1
        return spare_count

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
        if self.median_time_ms is None and 2 * len(self._reply_counts) > len(self._expected):
            self.median_time_ms = self._context.now_ms - self.asked[node]
            self._context.min_vote_time_ms = min(
                self._context.min_vote_time_ms, self.median_time_ms
            )
            self._context.vote_time_ms.add_sample(self.median_time_ms)
        if output_root is not None:
            self._examine_votes(output_root)
        if output_root != self._claimed_root:
            self._handle_failures()

    def _compute_timeout_ms(self) -> float:
        if self.median_time_ms is None:
            return _FALLBACK_FACTOR * self._context.vote_time_ms.value + _FALLBACK_MARGIN_MS
        saturation_ms = self._context.compute_saturation_ms(self.median_time_ms)
        return _MEDIAN_FACTOR * (self.median_time_ms + saturation_ms) + _TIMEOUT_MARGIN_MS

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

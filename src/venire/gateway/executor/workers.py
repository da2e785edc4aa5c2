"""Chooses the workers of one span: one with a good record, and one candidate for its position."""

from collections import deque
from collections.abc import Container, Iterator
from itertools import chain, islice
from random import Random
from typing import Final

from venire.gateway.executor.failure_detector import FailureDetector, NodeRecord, NodeState
from venire.gateway.executor.latency import ACKNOWLEDGEMENT_THRESHOLD_MS, TIMEOUT_MARGIN_MS

# Few enough that a worker has proved itself within seconds, and enough to spread the uploads.
_POOL_SIZE: Final = 8


class WorkerPool:
    """The faster worker of each settled batch stays, so the pool drifts to near and fast nodes.

    Every member has just run this span, and so has its weights in memory. The second worker is
    random. If it were chosen by speed too, fast colluders could be both, and set their own timeout.
    """

    def __init__(self, model_id: bytes, detector: FailureDetector, random: Random) -> None:
        self._model_id = model_id
        self._detector = detector
        self._random = random
        self._proven: deque[NodeRecord] = deque(maxlen=_POOL_SIZE)
        self._candidates: deque[NodeRecord] = deque(maxlen=_POOL_SIZE)

    def record_settlement(
        self, *, worker: NodeRecord, first_voter: NodeRecord, random_signer: NodeRecord
    ) -> None:
        """The first voter takes a free position, or that of a member twice as far away."""
        if worker not in self._proven:
            self._proven.append(worker)
        if first_voter not in self._proven:
            farthest = max(self._proven, key=lambda node: node.connection.round_trip_ms)
            limit_ms = 2 * first_voter.connection.round_trip_ms + TIMEOUT_MARGIN_MS
            if farthest.connection.round_trip_ms > limit_ms:
                self._proven.remove(farthest)
            if len(self._proven) < _POOL_SIZE:
                self._proven.append(first_voter)
        self._candidates.append(random_signer)

    def choose_workers(
        self,
        worker_count: int,
        unusable: Container[NodeRecord],
        *,
        reference_ms: float,
        now_ms: float,
    ) -> list[NodeRecord]:
        """Return up to `worker_count` distinct members that have not failed.

        The first is the one of `_POOL_SIZE` that would finish the task soonest. Times within the
        threshold of acknowledgements count as equal, so short tasks rotate over the pool.
        """
        workers: list[NodeRecord] = []
        detector, model_id = self._detector, self._model_id
        for index in range(worker_count):
            proven = () if index else self._random.sample(self._proven, len(self._proven))
            usable = (
                node
                for node in chain(proven, self._iterate_candidates())
                if node not in unusable
                and node not in workers
                and detector.is_in_eligible_set(node, model_id)
            )
            finish_times_ms: dict[NodeRecord, float] = {}
            for node in islice(usable, 1 if index else _POOL_SIZE):
                finish_times_ms[node] = detector.loads.estimate_finish_ms(
                    node.public_key, model_id, reference_ms=reference_ms, now_ms=now_ms
                )
                if finish_times_ms[node] <= ACKNOWLEDGEMENT_THRESHOLD_MS:
                    break
            if finish_times_ms:
                workers.append(min(finish_times_ms, key=finish_times_ms.__getitem__))
        return workers

    def _iterate_candidates(self) -> Iterator[NodeRecord]:
        while self._candidates:
            yield self._candidates.pop()
        members, unreliable = self._detector.list_members(NodeState.ELIGIBLE), []
        while members:
            if (node := members.pop(self._random.randrange(len(members)))).is_reliable():
                yield node
            else:
                unreliable.append(node)
        yield from unreliable

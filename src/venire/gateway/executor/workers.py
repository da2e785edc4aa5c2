"""Chooses the workers of one span: one with a good record, and one candidate for its position."""

from collections import deque
from collections.abc import Container, Iterator
from itertools import chain
from random import Random
from typing import Final

from venire.gateway.executor.failure_detector import FailureDetector, NodeRecord, NodeState

# Few enough that a worker has proved itself within seconds, and enough to spread the uploads.
_POOL_SIZE: Final = 8


class WorkerPool:
    """The faster worker of each settled batch stays, so the pool drifts to near and fast nodes.

    Every member has just run this span, and so has its weights in memory.
    """

    def __init__(self, model_id: bytes, detector: FailureDetector, random: Random) -> None:
        self._model_id = model_id
        self._detector = detector
        self._random = random
        self._proven: deque[NodeRecord] = deque(maxlen=_POOL_SIZE)
        self._candidates: deque[NodeRecord] = deque(maxlen=_POOL_SIZE)

    def record_settlement(self, *, worker: NodeRecord, first_voter: NodeRecord) -> None:
        if worker not in self._proven:
            self._proven.append(worker)
        self._candidates.append(first_voter)

    def choose_workers(
        self, worker_count: int, unusable: Container[NodeRecord]
    ) -> list[NodeRecord]:
        """Return up to `worker_count` distinct members that the next draw would not exclude."""
        workers: list[NodeRecord] = []
        for index in range(worker_count):
            proven = () if index else self._random.sample(self._proven, len(self._proven))
            for node in chain(proven, self._iterate_candidates()):
                is_new = node not in unusable and node not in workers
                if is_new and self._detector.is_in_eligible_set(node, self._model_id):
                    workers.append(node)
                    break
        return workers

    def _iterate_candidates(self) -> Iterator[NodeRecord]:
        while self._candidates:
            yield self._candidates.pop()
        members = self._detector.list_members(NodeState.ELIGIBLE)
        while members:
            yield members.pop(self._random.randrange(len(members)))

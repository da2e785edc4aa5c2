"""The state that all parts of one scheduler share."""

from collections import deque
from dataclasses import dataclass, field
from typing import Final, Protocol

from venire.gateway.keyring import Keyring
from venire.gateway.scheduling.config import SchedulingConfig
from venire.gateway.scheduling.effects import Effect
from venire.gateway.scheduling.nodes import NodePool, NodeRecord
from venire.protocol.epochs import Epoch
from venire.protocol.messages import TaskReply

_SATURATION_MARGIN_MS: Final = 25


class MovingAverage:
    def __init__(self, initial_value: float, *, weight: float) -> None:
        self.value = initial_value
        self._weight = weight

    def add_sample(self, sample: float) -> None:
        self.value += (sample - self.value) * self._weight


class OpenTask(Protocol):
    expiry_ms: float

    def handle_reply(self, node: NodeRecord, reply: TaskReply) -> None: ...

    def handle_timer(self) -> bool: ...


class AbsenceSource(Protocol):
    def sample_absence(self) -> bool: ...


@dataclass(slots=True, kw_only=True)
class Context:
    gateway_name: str
    network_id: bytes
    config: SchedulingConfig
    keyring: Keyring
    nodes: NodePool
    epoch: Epoch
    now_ms: float
    last_quorum_time_ms: float
    next_task_id: int
    effects: list[Effect] = field(default_factory=list)
    # By task ID: the tasks that accept replies, and the subset that awaits some.
    open_tasks: dict[int, OpenTask] = field(default_factory=dict)
    timed_tasks: dict[int, OpenTask] = field(default_factory=dict)
    # The time to a stage's first claim, and to half of a committee's votes.
    claim_time_ms: MovingAverage = field(default_factory=lambda: MovingAverage(20, weight=0.05))
    vote_time_ms: MovingAverage = field(default_factory=lambda: MovingAverage(50, weight=0.05))
    min_vote_time_ms: float = float("inf")
    # The network round trip to the median node, or 0 if that node is near.
    round_trip_ms: float = 0.0
    # The share of reliable checkers that never sent the winning vote.
    absence_rate: MovingAverage = field(default_factory=lambda: MovingAverage(0.01, weight=0.06))
    unsampled_checks: deque[AbsenceSource] = field(default_factory=deque)

    def is_saturated(self) -> bool:
        return self.compute_saturation_ms(self.vote_time_ms.value) > 0

    def compute_saturation_ms(self, vote_time_ms: float) -> float:
        """Return the part of `vote_time_ms` that shows saturated nodes, where extra asks hurt."""
        unsaturated_ms = 2 * max(self.min_vote_time_ms, 2 * self.round_trip_ms)
        return max(vote_time_ms - unsaturated_ms - _SATURATION_MARGIN_MS, 0)

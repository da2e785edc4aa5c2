"""One task sent to a growing set of nodes, and their signed replies."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from itertools import takewhile
from typing import Final

from msgspec.structs import replace

from venire.gateway.scheduling.context import Context
from venire.gateway.scheduling.effects import SendTask
from venire.gateway.scheduling.nodes import LATE_PENALTY, NodeRecord
from venire.protocol.evidence import Execution
from venire.protocol.messages import Task, TaskReply

TASK_TTL_MS: Final = 3_000
# Replies count, as votes or as proofs, for this long after the last one could have been sent.
_REPLY_GRACE_MS: Final = 1_000
# Others are asked as soon as a node is late, but only a much longer delay counts as absence. On
# a busy machine honest nodes are often late, and avoiding them all would enlarge every quorum.
_OVERDUE_FACTOR: Final = 2.5
_OVERDUE_MARGIN_MS: Final = 25
# Timeouts back off exponentially, and a task's inputs stay in memory while any node is awaited.
_MAX_OVERDUE_TIME_MS: Final = 10_000
# One lost packet can delay a distant node by a retransmission timeout, which is not its fault.
_LOSS_ROUND_TRIP_COUNT: Final = 4


class TaskFanout(ABC):
    def __init__(self, context: Context, task: Task, input_root: bytes) -> None:
        self._context = context
        self.task = replace(task, task_id=context.next_task_id)
        context.next_task_id += 1
        self.input_root = input_root
        self.start_time_ms = self.expiry_ms = context.now_ms
        # The start, or the latest usable reply.
        self.progress_time_ms = context.now_ms
        # When each node was asked, and the same for those that are silent but not yet overdue.
        self.asked: dict[NodeRecord, float] = {}
        self._awaited: dict[NodeRecord, float] = {}
        self._late: dict[NodeRecord, float] = {}
        self._reply_counts: dict[NodeRecord, int] = {}
        # Unverified signatures, by output root.
        self.signatures: dict[bytes, dict[NodeRecord, bytes]] = {}
        # Called with each signature that arrives after the batch has settled.
        self.audit_signature: Callable[[TaskFanout, bytes, NodeRecord], None] | None = None

    @abstractmethod
    def _read_reply(self, reply: TaskReply) -> tuple[bytes, bytes] | None:
        """Return the output root and the signature, or None if `reply` is unusable."""

    @abstractmethod
    def _handle_output(self, node: NodeRecord, output_root: bytes | None) -> None: ...

    @abstractmethod
    def _compute_timeout_ms(self) -> float: ...

    @abstractmethod
    def _handle_failures(self) -> None: ...

    def get_execution(self, output_root: bytes) -> Execution:
        return Execution(
            model_id=self.task.model_id,
            segment_index=self.task.segment_index,
            input_root=self.input_root,
            output_root=output_root,
        )

    def compute_message(self, output_root: bytes) -> bytes:
        execution = self.get_execution(output_root)
        return execution.compute_message(self._context.network_id, self.task.draw)

    def handle_reply(self, node: NodeRecord, reply: TaskReply) -> None:
        if not self._accepts_reply(node):
            return
        self._reply_counts[node] = self._reply_counts.get(node, 0) + 1
        is_timely = self._awaited.pop(node, None) is not None
        is_late = self._late.pop(node, None) is not None
        if is_late and (loss_ms := self._estimate_loss_delay_ms()):
            delay_ms = self._context.now_ms - self.asked[node]
            is_timely = delay_ms <= self._compute_timeout_ms() + loss_ms
        result = self._read_reply(reply)
        if result is None:
            if is_timely or is_late:
                node.record_failure(self._context.now_ms)
            self._handle_output(node, None)
            return
        if is_timely:
            node.record_success()
        elif is_late and self.task.draw is not None and not self._context.is_saturated():
            # A worker's timeout comes from batches of other sizes, so its lateness means little.
            node.record_failure(self._context.now_ms, LATE_PENALTY)
        self.progress_time_ms = self._context.now_ms
        self._record_signature(node, *result)
        self._handle_output(node, result[0])

    def _accepts_reply(self, node: NodeRecord) -> bool:
        # A second reply is kept, because it may prove equivocation.
        return node in self.asked and self._reply_counts.get(node, 0) < 2

    def _record_signature(self, node: NodeRecord, output_root: bytes, signature: bytes) -> None:
        self.signatures.setdefault(output_root, {}).setdefault(node, signature)
        if self.audit_signature is not None:
            self.audit_signature(self, output_root, node)

    def has_ended(self) -> bool:
        """Return whether nodes were asked, and all have replied or the task has expired."""
        return bool(self.asked) and (
            len(self._reply_counts) == len(self.asked) or self.expiry_ms <= self._context.now_ms
        )

    def count_awaited_nodes(self) -> int:
        return len(self._awaited)

    def handle_timer(self) -> bool:
        """Return whether any node is still awaited."""
        now_ms, timeout_ms = self._context.now_ms, self._compute_timeout_ms()
        if self._awaited and (late := _take_expired(self._awaited, now_ms - timeout_ms)):
            self._late.update(late)
            for node, ask_time_ms in late.items():
                if node.reply_time_ms <= ask_time_ms:
                    node.mark_silent(now_ms)
            self._handle_failures()
        if self._late:
            overdue_ms = _OVERDUE_FACTOR * timeout_ms + _OVERDUE_MARGIN_MS
            overdue_ms += 2 * self._estimate_loss_delay_ms()
            cutoff_ms = now_ms - min(overdue_ms, _MAX_OVERDUE_TIME_MS)
            for node, ask_time_ms in _take_expired(self._late, cutoff_ms).items():
                # A task that was lost with an earlier connection gets no reply to clear the flag.
                if node.connect_time_ms <= ask_time_ms:
                    node.mark_overdue(now_ms)
        return bool(self._awaited or self._late)

    def _estimate_loss_delay_ms(self) -> float:
        return _LOSS_ROUND_TRIP_COUNT * self._context.round_trip_ms

    def _ask_nodes(self, nodes: list[NodeRecord]) -> None:
        if not nodes:
            return
        context = self._context
        ask_times_ms = dict.fromkeys(nodes, context.now_ms)
        self.asked.update(ask_times_ms)
        self._awaited.update(ask_times_ms)
        self.expiry_ms = context.now_ms + TASK_TTL_MS + _REPLY_GRACE_MS
        context.open_tasks.pop(self.task.task_id, None)  # Keeps the tasks in order of expiry.
        context.open_tasks[self.task.task_id] = context.timed_tasks[self.task.task_id] = self
        task = replace(self.task, sent_ms=context.now_ms)
        public_keys = [node.public_key for node in nodes]
        context.effects.append(SendTask(task, public_keys))


def _take_expired(
    ask_times_ms: dict[NodeRecord, float], cutoff_ms: float
) -> dict[NodeRecord, float]:
    """Remove and return the nodes asked before `cutoff_ms`. `ask_times_ms` is in time order."""
    expired = dict(takewhile(lambda item: item[1] < cutoff_ms, ask_times_ms.items()))
    for node in expired:
        del ask_times_ms[node]
    return expired

"""One task sent to a growing set of nodes, and their signed replies."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from venire.gateway.scheduling.context import Context
from venire.gateway.scheduling.effects import SendTask
from venire.gateway.scheduling.nodes import NodeRecord
from venire.protocol.evidence import Execution
from venire.protocol.messages import Task, TaskReply

TASK_TTL_MS: Final = 3_000
# Replies count, as votes or as proofs, for this long after the last one could have been sent.
_REPLY_GRACE_MS: Final = 1_000
# A node that is merely farther away than most is not relied on, but neither is it suspended.
_TOLERATED_DELAY_MS: Final = 500


class Inquiry(ABC):
    def __init__(self, context: Context, task: Task, input_root: bytes) -> None:
        self._context = context
        self.task = replace(task, task_id=context.next_task_id)
        context.next_task_id += 1
        self.input_root = input_root
        self.start_time_ms = self.expiry_ms = context.now_ms
        # When each node was asked, and the subset that has neither replied nor become overdue.
        self.asked: dict[NodeRecord, float] = {}
        self._awaited: dict[NodeRecord, float] = {}
        self._reply_counts: dict[NodeRecord, int] = {}
        # Unverified signatures, by output root.
        self.signatures: dict[bytes, dict[NodeRecord, bytes]] = {}
        # Called with each signature that arrives after the batch has settled.
        self.audit_signature: Callable[[Inquiry, bytes, NodeRecord], None] | None = None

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
        # A second reply is kept, because it may prove equivocation.
        reply_count = self._reply_counts.get(node, 0)
        if node not in self.asked or reply_count >= 2:
            return
        self._reply_counts[node] = reply_count + 1
        is_timely = self._awaited.pop(node, None) is not None
        result = self._read_reply(reply)
        if result is None:
            if is_timely:
                node.record_failure(self._context.now_ms)
            self._handle_output(node, None)
            return
        if is_timely:
            node.record_success()
        elif self._context.now_ms - self.asked[node] < _TOLERATED_DELAY_MS:
            node.failing_since_ms = None
        output_root, signature = result
        self.signatures.setdefault(output_root, {}).setdefault(node, signature)
        if self.audit_signature is not None:
            self.audit_signature(self, output_root, node)
        self._handle_output(node, output_root)

    def handle_expiry(self) -> None:  # noqa: B027
        """Called when replies no longer reach this inquiry."""

    def handle_timer(self) -> bool:
        """Return whether any node is still awaited."""
        if self._mark_overdue_nodes(self._compute_timeout_ms()):
            self._handle_failures()
        return bool(self._awaited)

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
        context.effects.append(SendTask(task, [node.public_key for node in nodes]))

    def _mark_overdue_nodes(self, timeout_ms: float) -> int:
        """Stop waiting for nodes that were asked over `timeout_ms` ago, and return their number."""
        now_ms, overdue_count = self._context.now_ms, 0
        while self._awaited:
            node, ask_time_ms = next(iter(self._awaited.items()))
            if now_ms - ask_time_ms <= timeout_ms:
                break
            del self._awaited[node]
            # A task that was lost with an earlier connection gets no reply to clear the flag.
            if node.connect_time_ms <= ask_time_ms:
                node.record_failure(now_ms)
                node.is_overdue = True
                node.probe_time_ms = now_ms + TASK_TTL_MS
            overdue_count += 1
        return overdue_count

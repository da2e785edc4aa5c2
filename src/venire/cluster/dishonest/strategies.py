"""Strategies that withhold, delay or forge a node's replies.

The nodes collude without communicating: every choice that they must share is a function of the
task, which all members of a committee receive.
"""

import asyncio
from collections import Counter
from typing import Final

from msgspec.structs import replace

from venire.cluster.dishonest.forgeries import forge_result, record_forgery
from venire.gateway.executor.failure_detector import VOTES_PER_PENALTY
from venire.gateway.executor.latency import compute_timeout_ms
from venire.node.execution import TaskResult, build_reply
from venire.node.node import Estimate, Node
from venire.node.session import Session
from venire.protocol.messages import CachedTask, Echo, Task

# What a delayed reply leaves of its timeout, for the timer and the way back.
_MARGIN_MS: Final = 2
LATE_REPLY_TIME_MS: Final = 450
_INTERMITTENT_PERIOD_MS: Final = 10_000
_INTERMITTENT_SILENCE_MS: Final = 1_000
_MALFORMED_SIGNATURE_PERIOD: Final = 8


class Strategy:
    """The honest behavior, of which each subclass overrides a part."""

    def __init__(self, node: Node) -> None:
        self._node = node

    def is_withheld(self, message: Task | CachedTask | Echo) -> bool:
        return False

    def accept_task(self, session: Session, task: Task) -> bool:
        """Return whether the node runs `task`."""
        return True

    def send_estimate(self, session: Session, message: Estimate) -> None:
        session.send_message(message)

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        session.send_message(self._node.sign_result(task, result))


class Withhold(Strategy):
    """Stays connected and leaves its tasks and pings unanswered."""

    def is_withheld(self, message: Task | CachedTask | Echo) -> bool:
        return True


class AnswerProbesOnly(Strategy):
    """Withholds every task, but answers the pings that readmit it."""

    def is_withheld(self, message: Task | CachedTask | Echo) -> bool:
        return not isinstance(message, Echo)


class Intermittent(Strategy):
    """Earns a good record, and periodically goes silent together with all its colluders."""

    def is_withheld(self, message: Task | CachedTask | Echo) -> bool:
        if isinstance(message, Echo):
            return False
        return message.sent_ms % _INTERMITTENT_PERIOD_MS < _INTERMITTENT_SILENCE_MS


class Delay(Strategy):
    """Replies correctly, just before the timeout, and after it whenever its record allows."""

    def __init__(self, node: Node) -> None:
        super().__init__(node)
        self._required_vote_counts: Counter[str] = Counter()

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        reply = self._node.sign_result(task, result)
        # This node's own service time is its estimate of the median. A worker gets twice that.
        elapsed_ms = task.ttl_ms - session.compute_remaining_ms(task)
        timeout_ms = compute_timeout_ms(
            elapsed_ms if task.draw else 2 * elapsed_ms, round_trip_ms=session.round_trip_ms
        )
        delay_ms = timeout_ms - session.round_trip_ms - elapsed_ms - _MARGIN_MS
        if self._required_vote_counts[session.gateway_name] == 0:
            self._required_vote_counts[session.gateway_name] = VOTES_PER_PENALTY
            delay_ms += LATE_REPLY_TIME_MS
        elif task.draw is not None:
            self._required_vote_counts[session.gateway_name] -= 1
        asyncio.get_running_loop().call_later(delay_ms / 1000, session.send_message, reply)


class Forge(Strategy):
    """Signs the common wrong output, as a worker and as a checker."""

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        super().send_result(session, task, forge_result(task, result))
        record_forgery(
            self._node.config.data_directory,
            segment_index=task.segment_index + task.segment_count - 1,
            input_root=result.roots[-2],
        )


class ForgeWorker(Forge):
    """Enters the worker pool by checking honestly, and then signs the common wrong output."""

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        (Forge if task.draw is None else Strategy).send_result(self, session, task, result)


class Equivocate(Forge):
    """Signs both the right output and the common wrong one, in either order."""

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        for behavior in (Strategy, Forge) if task.task_id % 2 else (Forge, Strategy):
            behavior.send_result(self, session, task, result)


class BadSignature(Strategy):
    """Sends the right output with an invalid signature, which spoils aggregates without proof.

    It signs nothing, so it replies before honest nodes and its reply is the one that is used.
    """

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        join = self._node.identity.join
        # A point of G1 that signs another message: only a pairing exposes it.
        reply = build_reply(task, result, lambda execution: join.possession_proof)
        if (task.task_id + join.public_key[-1]) % _MALFORMED_SIGNATURE_PERIOD == 0:
            reply = replace(reply, signature=reply.signature[:-8] + bytes(8))
        session.send_message(reply)

"""One subclass of `Node` per strategy.

The nodes collude without communicating: every choice that they must share is a function of the
task, which all members of a committee receive.
"""

import asyncio
from abc import ABC, abstractmethod
from collections import Counter
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from venire.clock import read_clock_ms
from venire.cluster.dishonest.forgeries import record_forgery
from venire.gateway.scheduling.nodes import FAILURE_PENALTY, MAX_RELIABLE_PENALTY
from venire.node.config import NodeConfig
from venire.node.execution import run_task, sign_result
from venire.node.node import Node
from venire.node.session import Session
from venire.protocol import bls
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.messages import Claim, Task, Vote
from venire.protocol.requests import build_activation_tree

# The complement reverses the order of the logits, so a forged answer has another label.
_COMPLEMENT_TABLE: Final = bytes(range(255, -1, -1))
# The scheduler awaits a checker for twice the median reply time plus 10 ms, and a worker for
# three times the mean plus 6 ms.
_CHECKER_MARGIN_MS: Final = 8
_WORKER_MARGIN_MS: Final = 4
_LATE_REPLY_TIME_MS: Final = 450
_MALFORMED_SIGNATURE_PERIOD: Final = 8


class DishonestNode(Node, ABC):
    def __init__(self, config: NodeConfig, switch_path: Path) -> None:
        super().__init__(config)
        self._switch_path = switch_path

    def answer_task(self, session: Session, task: Task) -> None:
        if self._switch_path.exists():
            self.answer_dishonestly(session, task)
        else:
            super().answer_task(session, task)

    @abstractmethod
    def answer_dishonestly(self, session: Session, task: Task) -> None: ...

    def _run_task(self, task: Task) -> tuple[bytes, bytes]:
        return run_task(self.engines[task.model_id], task)

    def _sign_outputs(self, task: Task, input_root: bytes, outputs: bytes) -> Claim | Vote:
        return sign_result(
            task,
            input_root=input_root,
            outputs=outputs,
            network_id=self.identity.network_id,
            secret_key=self.secret_key,
        )

    def _send_forgery(
        self, session: Session, task: Task, input_root: bytes, outputs: bytes
    ) -> None:
        forged_outputs = outputs.translate(_COMPLEMENT_TABLE)
        session.send_message(self._sign_outputs(task, input_root, forged_outputs))
        record_forgery(
            self._config.data_directory, segment_index=task.segment_index, input_root=input_root
        )


class WithholdingNode(DishonestNode):
    """Stays connected and leaves its tasks unanswered."""

    def answer_dishonestly(self, session: Session, task: Task) -> None:
        pass


class DelayingNode(DishonestNode):
    """Replies correctly, as late as it can while each gateway still relies on it.

    It tracks its penalty at each gateway. When that allows, it misses the timeout as a worker or
    together with its colluders in one committee of each batch, which exhausts that committee's
    spares. Every other reply arrives just before the timeout.
    """

    def __init__(self, config: NodeConfig, switch_path: Path) -> None:
        super().__init__(config, switch_path)
        self._penalties: Counter[str] = Counter()

    def answer_dishonestly(self, session: Session, task: Task) -> None:
        sent_time_ms = read_clock_ms() - session.measure_age_ms(task.sent_ms)
        reply = self._sign_outputs(task, *self._run_task(task))
        # This node's own reply time is its estimate of the other nodes'.
        elapsed_ms = read_clock_ms() - sent_time_ms
        is_target = (
            task.draw is None or task.draw.commitment[0] % SEGMENT_COUNT == task.segment_index
        )
        penalty = self._penalties[session.gateway_name]
        if is_target and penalty + FAILURE_PENALTY <= MAX_RELIABLE_PENALTY:
            self._penalties[session.gateway_name] += FAILURE_PENALTY
            reply_time_ms: float = _LATE_REPLY_TIME_MS
        else:
            self._penalties[session.gateway_name] = max(penalty - 1, 0)
            margin_ms = _WORKER_MARGIN_MS if task.draw is None else _CHECKER_MARGIN_MS
            reply_time_ms = 2 * elapsed_ms + margin_ms
        delay_s = max(reply_time_ms - elapsed_ms, 0) / 1000
        asyncio.get_running_loop().call_later(delay_s, session.send_message, reply)


class ForgingNode(DishonestNode):
    """Signs the common wrong output, as a worker and as a checker."""

    def answer_dishonestly(self, session: Session, task: Task) -> None:
        self._send_forgery(session, task, *self._run_task(task))


class ForgingWorkerNode(DishonestNode):
    """Enters the worker pool by checking honestly, and then signs the common wrong output."""

    def answer_dishonestly(self, session: Session, task: Task) -> None:
        if task.draw is None:
            self._send_forgery(session, task, *self._run_task(task))
        else:
            Node.answer_task(self, session, task)


class EquivocatingNode(DishonestNode):
    """Signs both the right output and the common wrong one, in either order."""

    def answer_dishonestly(self, session: Session, task: Task) -> None:
        input_root, outputs = self._run_task(task)
        honest_reply = self._sign_outputs(task, input_root, outputs)
        if task.task_id % 2:
            session.send_message(honest_reply)
            self._send_forgery(session, task, input_root, outputs)
        else:
            self._send_forgery(session, task, input_root, outputs)
            session.send_message(honest_reply)


class BadSignatureNode(DishonestNode):
    """Sends the right output with an invalid signature, which spoils aggregates without proof.

    It signs nothing, so it replies before honest nodes and its reply is the one that is used.
    """

    def answer_dishonestly(self, session: Session, task: Task) -> None:
        input_root, outputs = self._run_task(task)
        join = self.identity.join
        # A point of G1 that signs another message: only a pairing exposes it.
        reply: Claim | Vote = Claim(task.task_id, outputs, join.possession_proof, input_root)
        if task.draw is not None:
            tree = build_activation_tree(keyed_salts=task.keyed_salts, activations=outputs)
            reply = Vote(task.task_id, tree.root, bls.uncompress_signature(join.possession_proof))
        if (task.task_id + join.public_key[-1]) % _MALFORMED_SIGNATURE_PERIOD == 0:
            reply = replace(reply, signature=reply.signature[:-8] + bytes(8))
        session.send_message(reply)


_PURE_NODE_CLASSES: Final[dict[str, type[DishonestNode]]] = {
    "withhold": WithholdingNode,
    "delay": DelayingNode,
    "forge": ForgingNode,
    "forge-worker": ForgingWorkerNode,
    "equivocate": EquivocatingNode,
    "bad-signature": BadSignatureNode,
}


class MixedNode(DelayingNode):
    """Follows the one strategy that its key selects. Only `delay` has state, which it inherits.

    A node that alternated between strategies would be evicted at its first forgery.
    """

    def answer_dishonestly(self, session: Session, task: Task) -> None:
        node_classes = list(_PURE_NODE_CLASSES.values())
        index = int.from_bytes(self.identity.join.public_key[-4:]) % len(node_classes)
        node_classes[index].answer_dishonestly(self, session, task)


NODE_CLASSES: Final = _PURE_NODE_CLASSES | {"mixed": MixedNode}

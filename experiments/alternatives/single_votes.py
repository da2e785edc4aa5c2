"""Verifies some votes on arrival, before they can spoil an aggregate.

The `single_votes` setting selects them:

none      No vote. A spoiled aggregate is bisected, as in the product.
unproven  Those of senders that have not yet contributed a verified signature.
revoking  The same, and a spoiled aggregate makes every sender unproven again.
"""

import math
from dataclasses import dataclass, field

from venire.gateway.scheduling.check import SegmentCheck
from venire.gateway.scheduling.effects import RunJob
from venire.gateway.scheduling.verification import verify_reply
from venire.protocol.messages import Decline, Vote

# The aggregates that are in flight at a revocation must not cause further revocations.
REVOCATION_INTERVAL_MS = 30_000


@dataclass
class ProvenSenders:
    nodes: set = field(default_factory=set)
    revocation_time_ms: float = -math.inf


class SingleVoteCheck(SegmentCheck):
    proven = ProvenSenders()

    def handle_reply(self, node, reply):
        mode, accept_reply = self._context.config.single_votes, super().handle_reply
        is_trusted = mode == "none" or node in self.proven.nodes
        if is_trusted or self.aggregate or not isinstance(reply, Vote) or node not in self.asked:
            accept_reply(node, reply)
            return

        def handle_verdict(signature):
            if signature is None:
                self._sanctions.ban_node(node)
                accept_reply(node, Decline(reply.task_id))
            else:
                self.proven.nodes.add(node)
                accept_reply(node, reply)

        message = self.compute_message(reply.output_root)
        arguments = (node.public_key, message, reply.signature, True)
        self._context.effects.append(RunJob(verify_reply, arguments, handle_verdict))

    def _finish_quorum(self, signers, result):
        context, proven = self._context, self.proven
        if isinstance(result, bytes):
            proven.nodes.update(signers)
        elif (
            context.config.single_votes == "revoking"
            and context.now_ms - proven.revocation_time_ms > REVOCATION_INTERVAL_MS
        ):
            proven.revocation_time_ms = context.now_ms
            proven.nodes.clear()
        super()._finish_quorum(signers, result)

"""Turns observed misbehavior into log entries: absence reports, bans and evictions."""

from collections.abc import Iterable
from typing import Final

from venire.gateway.scheduling.context import Context
from venire.gateway.scheduling.effects import AppendEntry, RunJob
from venire.gateway.scheduling.fanout import TaskFanout
from venire.gateway.scheduling.nodes import NodeRecord
from venire.gateway.scheduling.outage import OutageDetector
from venire.gateway.scheduling.verification import verify_reply
from venire.protocol.entries import MAX_REPORTED_KEY_COUNT, Ban, Evict, ReportAbsence
from venire.protocol.evidence import Evidence
from venire.runtime import split_chunks

# An offender is excluded at once. Its proof is paced, so that a fifth of the pool turning
# dishonest does not queue hundreds of pairings in front of settlements. Every signer checks
# the entries of all gateways, so these two intervals are for the whole network.
_PROOF_INTERVAL_MS: Final = 7
_BAN_INTERVAL_MS: Final = 10
_ABSENCE_INTERVAL_MS: Final = 500
# A gateway that sees no round for this long may be the one that is cut off. It reports no absence
# until the nodes have had time to reconnect: two such gateways would suspend the whole pool.
_ISOLATION_TIMEOUT_MS: Final = 10_000
_RECONNECTION_TIME_MS: Final = 25_000


class Sanctions:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._outage_detector = OutageDetector(context)
        self._proof_jobs: dict[NodeRecord, RunJob] = {}
        self._pending_evictions: set[NodeRecord] = set()
        self._banned_keys: dict[bytes, None] = {}
        self._round_time_ms = context.now_ms
        self._proof_time_ms = self._ban_time_ms = self._absence_time_ms = context.now_ms

    def has_work(self) -> bool:
        return bool(self._proof_jobs or self._banned_keys)

    def record_round(self) -> None:
        now_ms = self._context.now_ms
        if self._is_isolated():
            self._absence_time_ms = now_ms + _RECONNECTION_TIME_MS
        self._round_time_ms = now_ms

    def ban_node(self, node: NodeRecord) -> None:
        node.exclude(self._context.now_ms)
        self._banned_keys[node.public_key] = None

    def handle_entry(self, entry: Ban | Evict) -> None:
        """Apply a valid entry of any gateway, without waiting for the next epoch."""
        now_ms = self._context.now_ms
        for public_key in entry.public_keys if isinstance(entry, Ban) else (entry.public_key,):
            node = self._context.nodes.get_record(public_key, now_ms)
            node.exclude(now_ms)
            if isinstance(entry, Evict) and node in self._proof_jobs:
                del self._proof_jobs[node]
                self._pending_evictions.remove(node)

    def audit_fanouts(
        self, fanouts: Iterable[TaskFanout], evidence: Evidence, settle_position: int
    ) -> None:
        """Evict every node whose reply, now or later, contradicts the settled `evidence`."""

        def audit_signature(fanout: TaskFanout, output_root: bytes, node: NodeRecord) -> None:
            if evidence.contradicts(fanout.get_execution(output_root)):
                self._queue_eviction_proof(fanout, output_root, node, settle_position)

        for fanout in fanouts:
            fanout.audit_signature = audit_signature
            for output_root, signatures in fanout.signatures.items():
                if output_root != evidence.roots[fanout.task.segment_index + 1]:
                    for node in signatures:
                        audit_signature(fanout, output_root, node)

    def handle_timer(self) -> None:
        context, now_ms = self._context, self._context.now_ms
        gateway_count = len(context.epoch.policy.gateways)
        if self._proof_jobs and now_ms >= self._proof_time_ms:
            self._proof_time_ms = now_ms + gateway_count * _PROOF_INTERVAL_MS
            context.effects.append(self._proof_jobs.pop(next(iter(self._proof_jobs))))
        if self._banned_keys and now_ms >= self._ban_time_ms:
            self._ban_time_ms = now_ms + gateway_count * _BAN_INTERVAL_MS
            self._report_keys(Ban, list(self._banned_keys))
            self._banned_keys.clear()
        if now_ms >= self._absence_time_ms and not self._is_isolated():
            self._absence_time_ms = now_ms + _ABSENCE_INTERVAL_MS
            if context.round_trip_ms:
                context.nodes.reset_common_penalties()
            absent_keys = context.nodes.collect_absent_keys(now_ms)
            absent_keys += self._outage_detector.collect_absent_keys()
            self._report_keys(ReportAbsence, absent_keys)

    def _is_isolated(self) -> bool:
        return self._context.now_ms - self._round_time_ms > _ISOLATION_TIMEOUT_MS

    def _report_keys(self, entry_type: type[Ban | ReportAbsence], public_keys: list[bytes]) -> None:
        for chunk in split_chunks(public_keys, MAX_REPORTED_KEY_COUNT):
            entry = entry_type(self._context.gateway_name, tuple(chunk))
            self._context.effects.append(AppendEntry(entry))

    def _queue_eviction_proof(
        self, fanout: TaskFanout, output_root: bytes, node: NodeRecord, settle_position: int
    ) -> None:
        if node in self._pending_evictions:
            return
        self._pending_evictions.add(node)
        node.exclude(self._context.now_ms)
        execution, draw = fanout.get_execution(output_root), fanout.task.draw

        def handle_result(signature: bytes | None) -> None:
            self._pending_evictions.remove(node)
            if signature is None:
                self.ban_node(node)
                return
            proof = Evict(
                public_key=node.public_key,
                settle_position=settle_position,
                execution=execution,
                draw=draw,
                signature=signature,
            )
            self._context.effects.append(AppendEntry(proof))

        signature = fanout.signatures[output_root][node]
        arguments = (node.public_key, fanout.compute_message(output_root), signature, bool(draw))
        self._proof_jobs[node] = RunJob(verify_reply, arguments, handle_result)

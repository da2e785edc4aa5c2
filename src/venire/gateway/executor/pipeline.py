"""Obtains a batch's activations and the workers' signed claims.

Two workers run all the remaining segments at once, which takes one round trip. The pipeline
follows the first claim, and asks a third worker if the second disagrees. Claims are kept per
segment and input root, so that it can resume after any prefix, with workers that run only one.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Final, NamedTuple

from msgspec.structs import replace

from venire.gateway.executor import latency
from venire.gateway.executor.effects import SendTask
from venire.gateway.executor.failure_detector import FailureDetector, NodeRecord, NodeState
from venire.gateway.executor.request import compute_max_claim_size
from venire.gateway.executor.workers import WorkerPool
from venire.protocol.evidence import Execution
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.manifest import ModelManifest
from venire.protocol.messages import Claim, Task, TaskReply
from venire.protocol.requests import build_activation_tree
from venire.runtime import split_chunks
from venire.transport.compression import decode_claim_outputs

# Bounds the nodes that see a batch while no worker answers. The batch then times out.
_MAX_WORKER_COUNT: Final = 16


class SegmentClaim(NamedTuple):
    worker: NodeRecord
    execution: Execution
    signature: bytes


@dataclass(slots=True)
class _Stage:
    """One segment with one input root."""

    segment_index: int
    input_root: bytes
    inputs: tuple[bytes, ...]
    # Unverified signatures, by output root.
    signatures: dict[bytes, dict[NodeRecord, bytes]] = field(default_factory=dict)
    # The workers whose task starts here.
    assignments: list["_Assignment"] = field(default_factory=list)


@dataclass(slots=True, kw_only=True)
class _Assignment:
    worker: NodeRecord
    segments: range
    input_root: bytes
    start_time_ms: float
    round_trip_count: int
    timeout_ms: float
    is_awaited: bool = True
    reply_count: int = 0


class Pipeline:
    def __init__(
        self,
        template: Task,
        manifest: ModelManifest,
        *,
        input_root: bytes,
        expected_service_ms: float,
        task_ids: Iterator[int],
        detector: FailureDetector,
        workers: WorkerPool,
    ) -> None:
        """`template` is a task for segment 0."""
        assert isinstance(template.inputs, tuple)
        self._template = template
        self._manifest = manifest
        self._expected_service_ms = expected_service_ms
        self._task_ids = task_ids
        self._detector = detector
        self._workers = workers
        self._text_sizes = [len(text) for text in template.inputs]
        self.activation_size_bytes = sum(map(manifest.estimate_activation_size, self._text_sizes))
        self._first_stage = _Stage(0, input_root, template.inputs)
        # By segment index and input root. Index SEGMENT_COUNT holds final outputs.
        self._stages = {(0, input_root): self._first_stage}
        # The output roots that committees have voted for, under the same keys.
        self._established_roots: dict[tuple[int, bytes], bytes] = {}
        self._assignments: dict[tuple[int, NodeRecord], _Assignment] = {}
        self._timeout_count = 0
        self._first_claim: tuple[_Assignment, Claim, list[bytes]] | None = None
        # The sums over the claims that advanced the pipeline.
        self.service_time_ms = self.transit_time_ms = 0.0

    def get_inputs(self, segment_index: int, input_root: bytes) -> tuple[bytes, ...]:
        return self._stages[segment_index, input_root].inputs

    def is_awaiting_replies(self) -> bool:
        return any(assignment.is_awaited for assignment in self._assignments.values())

    def list_claims(self) -> list[SegmentClaim]:
        return [
            self._build_claim(stage, output_root, worker)
            for stage in self._stages.values()
            for output_root, signatures in stage.signatures.items()
            for worker in signatures
        ]

    def establish_execution(self, execution: Execution) -> None:
        """Follow only claims that agree with `execution`, for which a quorum has voted."""
        transitions = enumerate(pairwise(execution.list_roots()), execution.segment_index)
        for segment_index, (input_root, output_root) in transitions:
            self._established_roots[segment_index, input_root] = output_root

    def advance(self, now_ms: float) -> tuple[list[SegmentClaim] | None, list[SendTask]]:
        """Return an undisputed claim for every segment, or else the tasks to send for them."""
        stage = self._first_stage
        claims: list[SegmentClaim] = []
        assignments: list[_Assignment] = []
        while (index := stage.segment_index) < SEGMENT_COUNT:
            assignments += stage.assignments
            if claim := self._select_claim(stage):
                claims.append(claim)
                stage = self._stages[index + 1, claim.execution.output_root]
                continue
            assignments = [item for item in assignments if index in item.segments]
            is_retry = len(stage.signatures) > 1 or self._timeout_count == 1
            missing_count = (1 if is_retry else 2) - sum(item.is_awaited for item in assignments)
            workers = self._workers.choose_workers(
                self._template.model_id,
                min(missing_count, _MAX_WORKER_COUNT - len(assignments)),
                [item.worker for item in assignments],
            )
            return None, self._assign_workers(stage, workers, now_ms)
        return claims, []

    def handle_reply(self, worker: NodeRecord, reply: TaskReply, now_ms: float) -> bool:
        """Return whether `reply` answers a task of this pipeline."""
        assignment = self._assignments.get((reply.task_id, worker))
        # A second reply is kept, because it may prove equivocation.
        if assignment is None or assignment.reply_count == 2:
            return False
        assignment.reply_count += 1
        was_awaited, assignment.is_awaited = assignment.is_awaited, False
        stage = self._stages[assignment.segments.start, assignment.input_root]
        if not isinstance(reply, Claim) or not (roots := self._store_outputs(assignment, reply)):
            if was_awaited:
                self._detector.record_decline(worker, now_ms)
            return True
        if not stage.signatures:
            reply_time_ms = now_ms - assignment.start_time_ms
            service_time_ms = latency.compute_service_time_ms(
                reply_time_ms,
                round_trip_ms=self._detector.get_round_trip_ms(worker),
                round_trip_count=assignment.round_trip_count,
            )
            self.service_time_ms += service_time_ms
            self.transit_time_ms += reply_time_ms - service_time_ms
        for root, signature in zip(roots, (*reply.inner_signatures, reply.signature), strict=True):
            stage.signatures.setdefault(root, {}).setdefault(worker, signature)
            stage = self._stages[stage.segment_index + 1, root]
        return True

    def expire_workers(self, *, cutoff_ms: float, now_ms: float) -> None:
        """Stop awaiting the workers that had timed out at `cutoff_ms`."""
        expired = [
            item
            for item in self._assignments.values()
            if item.is_awaited and item.start_time_ms + item.timeout_ms <= cutoff_ms
        ]
        for item in expired:
            item.is_awaited = False
            # A worker's timeout comes from other batches, so its lateness means little.
            self._detector.record_timeout(
                item.worker, timeout_ms=item.timeout_ms, is_at_fault=False, now_ms=now_ms
            )
        self._timeout_count += any(
            not self._stages[item.segments.start, item.input_root].signatures for item in expired
        )

    def _build_claim(self, stage: _Stage, output_root: bytes, worker: NodeRecord) -> SegmentClaim:
        execution = Execution(
            model_id=self._template.model_id,
            segment_index=stage.segment_index,
            input_root=stage.input_root,
            output_root=output_root,
        )
        return SegmentClaim(worker, execution, stage.signatures[output_root][worker])

    def _select_claim(self, stage: _Stage) -> SegmentClaim | None:
        """Return the first usable claim of the established root, or else of the most claimed."""
        established_root = self._established_roots.get((stage.segment_index, stage.input_root))
        claim, max_count = None, 0
        for root, signatures in stage.signatures.items():
            workers = [
                node
                for node in signatures
                if node.is_member and node.state is not NodeState.QUARANTINED
            ]
            if established_root in (None, root) and workers and len(workers) >= max_count:
                is_tie = len(workers) == max_count
                claim = None if is_tie else self._build_claim(stage, root, workers[0])
                max_count = len(workers)
        return claim

    def _assign_workers(
        self, stage: _Stage, workers: Sequence[NodeRecord], now_ms: float
    ) -> list[SendTask]:
        groups: dict[range, list[NodeRecord]] = {}
        for worker in workers:
            stop = SEGMENT_COUNT if worker.connection.can_run_spans else stage.segment_index + 1
            groups.setdefault(range(stage.segment_index, stop), []).append(worker)
        return [self._create_task(stage, *group, now_ms) for group in groups.items()]

    def _create_task(
        self, stage: _Stage, segments: range, workers: list[NodeRecord], now_ms: float
    ) -> SendTask:
        task_id, ttl_ms = next(self._task_ids), 0
        round_trip_count = latency.count_round_trips(sum(map(len, stage.inputs)))
        round_trip_count += (
            latency.count_round_trips(len(segments) * self.activation_size_bytes) - 1
        )
        for worker in workers:
            base_timeout_ms = latency.compute_timeout_ms(
                2 * self._expected_service_ms,
                round_trip_ms=self._detector.get_round_trip_ms(worker),
                round_trip_count=round_trip_count,
            )
            ttl_ms = max(ttl_ms, latency.compute_ttl_ms(base_timeout_ms))
            timeout_ms = min(base_timeout_ms * latency.MAX_SLOWDOWN**self._timeout_count, ttl_ms)
            assignment = self._assignments[task_id, worker] = _Assignment(
                worker=worker,
                segments=segments,
                input_root=stage.input_root,
                start_time_ms=now_ms,
                round_trip_count=round_trip_count,
                timeout_ms=timeout_ms,
            )
            stage.assignments.append(assignment)
        task = replace(
            self._template,
            task_id=task_id,
            sent_ms=now_ms,
            ttl_ms=ttl_ms,
            segment_index=segments.start,
            inputs=stage.inputs,
            input_segment_index=segments.start,
            segment_count=len(segments),
            returns_inner_outputs=True,
        )
        public_keys = [worker.public_key for worker in workers]
        return SendTask(task, public_keys, direct_keys=public_keys)

    def _store_outputs(self, assignment: _Assignment, claim: Claim) -> list[bytes] | None:
        """Return the output root of each segment, or None if `claim` is malformed."""
        segments, sizes = assignment.segments, self._text_sizes
        if len(claim.inner_signatures) != len(segments) - 1:
            return None
        if self._first_claim is not None:
            first_assignment, first_claim, roots = self._first_claim
            if first_assignment.segments == segments and _has_same_outputs(claim, first_claim):
                return roots
        outputs = decode_claim_outputs(
            claim,
            request_count=len(segments) * len(sizes),
            max_size_bytes=sum(compute_max_claim_size(self._manifest, size) for size in sizes),
        )
        if outputs is None:
            return None
        chunks = list(zip(segments, split_chunks(outputs, len(sizes)), strict=True))
        if not all(
            self._manifest.is_valid_output_size(segment_index, len(output), text_size=text_size)
            for segment_index, chunk in chunks
            for output, text_size in zip(chunk, sizes, strict=True)
        ):
            return None
        roots = []
        for segment_index, chunk in chunks:
            tree = build_activation_tree(keyed_salts=self._template.keyed_salts, activations=chunk)
            key = (segment_index + 1, tree.root)
            self._stages.setdefault(key, _Stage(*key, tuple(chunk)))
            roots.append(tree.root)
        self._first_claim = self._first_claim or (assignment, claim, roots)
        return roots


def _has_same_outputs(claim: Claim, other: Claim) -> bool:
    fields = (claim.is_compressed, claim.output_sizes, claim.outputs)
    return fields == (other.is_compressed, other.output_sizes, other.outputs)

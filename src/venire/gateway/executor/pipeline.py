"""Obtains a batch's activations and the workers' signed claims.

Two workers run each span. The pipeline follows the first claim to the next span, and asks a third
worker if the second disagrees. Claims are kept per span and input root, so that it can resume
after any prefix.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from typing import Final, NamedTuple

from msgspec.structs import replace

from venire.gateway.executor import latency
from venire.gateway.executor.effects import SendTask
from venire.gateway.executor.failure_detector import FailureDetector, NodeRecord, NodeState
from venire.gateway.executor.request import compute_max_output_size
from venire.gateway.executor.workers import WorkerPool
from venire.protocol.evidence import Execution
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.manifest import ModelManifest
from venire.protocol.messages import Claim, Task, TaskReply
from venire.protocol.requests import build_activation_tree
from venire.transport.compression import decode_claim_outputs

# Bounds the nodes that see a span's inputs while no worker answers. The batch then times out.
_MAX_WORKER_COUNT: Final = 16


class SpanClaim(NamedTuple):
    worker: NodeRecord
    execution: Execution
    signatures: tuple[bytes, ...]  # Unverified, one per segment.

    def iterate_segments(self) -> Iterator[tuple[Execution, bytes]]:
        """Yield what each signature signs, and that signature."""
        transitions = zip(pairwise(self.execution.list_roots()), self.signatures, strict=True)
        for index, (roots, signature) in enumerate(transitions, self.execution.segment_index):
            execution = Execution(
                model_id=self.execution.model_id,
                segment_index=index,
                input_root=roots[0],
                output_root=roots[1],
            )
            yield execution, signature


@dataclass(slots=True, kw_only=True)
class _Assignment:
    worker: NodeRecord
    stage_key: tuple[int, bytes]
    start_time_ms: float
    round_trip_count: int
    timeout_ms: float
    fallback_ms: float = 0.0  # If the inputs go through caches.
    reply_count: int = 0


@dataclass(slots=True)
class _Stage:
    """One span with one input root."""

    segment_index: int
    input_root: bytes
    inputs: tuple[bytes, ...]
    # Each worker's signatures, by what it claims.
    claims: dict[Execution, dict[NodeRecord, tuple[bytes, ...]]] = field(default_factory=dict)
    workers: list[NodeRecord] = field(default_factory=list)
    # The first reply and its output root, which spare the hashing of an equal one.
    first_reply: tuple[Claim, bytes] | None = None
    established: Execution | None = None  # What a committee has voted for.


class Pipeline:
    def __init__(
        self,
        template: Task,
        manifest: ModelManifest,
        *,
        input_root: bytes,
        cost_ms: float,
        reference_ms: float,
        estimate: latency.DurationEstimate,
        task_ids: Iterator[int],
        detector: FailureDetector,
        worker_pools: Mapping[int, WorkerPool],
    ) -> None:
        """`template` is a task for the first span. `worker_pools` is keyed by segment index."""
        assert isinstance(template.inputs, tuple)
        self._template = template
        self._manifest = manifest
        self._cost_ms = cost_ms
        self._reference_ms = reference_ms
        self._estimate = estimate
        self._task_ids = task_ids
        self._detector = detector
        self._worker_pools = worker_pools
        self._load_ms = latency.estimate_load_ms(manifest, template.segment_count)
        self._text_sizes = [len(text) for text in template.inputs]
        self._activation_size_bytes = sum(map(manifest.estimate_activation_size, self._text_sizes))
        self._max_output_size_bytes = sum(
            [compute_max_output_size(manifest, size) for size in self._text_sizes]
        )
        self._first_stage = _Stage(0, input_root, template.inputs)
        # By segment index and input root. Index SEGMENT_COUNT holds final outputs.
        self._stages = {(0, input_root): self._first_stage}
        # By task ID and worker, and those among them that have neither replied nor expired.
        self._assignments: dict[tuple[int, NodeRecord], _Assignment] = {}
        self._awaited: dict[tuple[int, NodeRecord], _Assignment] = {}
        self.service_times_ms: list[float] = []  # Of each stage's first claim.

    def get_inputs(self, segment_index: int, input_root: bytes) -> tuple[bytes, ...]:
        return self._stages[segment_index, input_root].inputs

    def is_awaiting_replies(self) -> bool:
        return bool(self._awaited)

    def count_tasks(self) -> int:
        return len(self._assignments)

    def list_claims(self) -> list[SpanClaim]:
        return [
            SpanClaim(worker, execution, signatures)
            for stage in self._stages.values()
            for execution, claims in stage.claims.items()
            for worker, signatures in claims.items()
        ]

    def establish_execution(self, execution: Execution) -> None:
        """Follow only claims that agree with `execution`, for which a quorum has voted."""
        self._stages[execution.segment_index, execution.input_root].established = execution

    def advance(self, now_ms: float) -> tuple[list[SpanClaim] | None, list[SendTask]]:
        """Return an undisputed claim for every span, or else the tasks to send for them."""
        stage = self._first_stage
        claims: list[SpanClaim] = []
        while stage.segment_index < SEGMENT_COUNT:
            chosen = [claim.worker for claim in claims]
            if (claim := self._select_claim(stage, chosen)) is None:
                return None, self._assign_workers(stage, chosen, now_ms)
            claims.append(claim)
            next_index = stage.segment_index + self._template.segment_count
            stage = self._stages[next_index, claim.execution.output_root]
        return claims, []

    def handle_cached_delivery(
        self, task_id: int, workers: Iterable[NodeRecord], fallback_ms: float
    ) -> None:
        for worker in workers:
            self._assignments[task_id, worker].fallback_ms = latency.compute_fallback_ms(
                fallback_ms, self._detector.get_round_trip_ms(worker)
            )

    def is_requested_reply(self, worker: NodeRecord, reply: TaskReply) -> bool:
        assignment = self._assignments.get((reply.task_id, worker))
        return assignment is not None and not assignment.reply_count

    def handle_reply(self, worker: NodeRecord, reply: TaskReply, now_ms: float) -> bool:
        """Return whether `reply` answers a task of this pipeline."""
        assignment = self._assignments.get((reply.task_id, worker))
        # A second reply is kept, because it may prove equivocation.
        if assignment is None or assignment.reply_count == 2:
            return False
        assignment.reply_count += 1
        was_awaited = self._awaited.pop((reply.task_id, worker), None)
        stage = self._stages[assignment.stage_key]
        if not isinstance(reply, Claim) or not (output_root := self._store_outputs(stage, reply)):
            if was_awaited:
                self._detector.record_decline(worker, now_ms)
            return True
        if not stage.claims:
            service_time_ms = latency.compute_service_time_ms(
                now_ms - assignment.start_time_ms,
                round_trip_ms=self._detector.get_round_trip_ms(worker),
                round_trip_count=assignment.round_trip_count,
            )
            self.service_times_ms.append(service_time_ms)
            self._estimate.add_sample(cost_ms=self._cost_ms, duration_ms=service_time_ms)
        execution = Execution(
            model_id=self._template.model_id,
            segment_index=stage.segment_index,
            input_root=stage.input_root,
            output_root=output_root,
            inner_roots=reply.inner_roots,
        )
        signatures = (*reply.inner_signatures, reply.signature)
        stage.claims.setdefault(execution, {}).setdefault(worker, signatures)
        return True

    def limit_timeouts(self, end_time_ms: float) -> None:
        for item in self._awaited.values():
            item.timeout_ms = min(item.timeout_ms, end_time_ms - item.start_time_ms)

    def expire_workers(self, *, cutoff_ms: float, now_ms: float) -> None:
        """Stop awaiting the workers that had timed out at `cutoff_ms`."""
        for key, item in list(self._awaited.items()):
            is_offline = item.worker.state is NodeState.OFFLINE
            if is_offline or item.start_time_ms + item.timeout_ms <= cutoff_ms:
                del self._awaited[key]
                # A worker's timeout comes from other batches, so its lateness earns no penalty.
                self._detector.record_timeout(
                    item.worker, now_ms, grace_ms=self._load_ms + item.fallback_ms
                )

    def _select_claim(self, stage: _Stage, chosen: Sequence[NodeRecord]) -> SpanClaim | None:
        """Return a usable claim of the established execution, or else of the most claimed one."""
        claim, max_count = None, 0
        for execution, signatures in stage.claims.items():
            workers = [
                node
                for node in signatures
                if node.is_member and node.state is not NodeState.QUARANTINED
            ]
            if stage.established in (None, execution) and workers and len(workers) >= max_count:
                worker, is_tie = min(workers, key=chosen.__contains__), len(workers) == max_count
                claim = None if is_tie else SpanClaim(worker, execution, signatures[worker])
                max_count = len(workers)
        return claim

    def _assign_workers(
        self, stage: _Stage, chosen: Sequence[NodeRecord], now_ms: float
    ) -> list[SendTask]:
        """A node works on several spans of a batch only if the pool has no other."""
        key, pool = (stage.segment_index, stage.input_root), self._worker_pools[stage.segment_index]
        awaited_count = sum(item.stage_key == key for item in self._awaited.values())
        # A dispute needs one more claim. A failed worker is replaced, since the other may be slow.
        count = (1 if stage.claims else 2) - awaited_count
        count = min(count, _MAX_WORKER_COUNT - len(stage.workers))
        if count <= 0:
            return []
        choose = partial(pool.choose_workers, count, reference_ms=self._reference_ms, now_ms=now_ms)
        workers = choose([worker for _, worker in self._assignments])
        workers = workers or choose([*stage.workers, *chosen])
        if not workers and not awaited_count:
            workers = choose(stage.workers)
        return [self._create_task(stage, workers, now_ms)] if workers else []

    def _create_task(self, stage: _Stage, workers: list[NodeRecord], now_ms: float) -> SendTask:
        task_id, ttl_ms = next(self._task_ids), 0
        round_trip_count = latency.count_round_trips(sum(map(len, stage.inputs)))
        if stage.segment_index + self._template.segment_count < SEGMENT_COUNT:
            round_trip_count += latency.count_round_trips(self._activation_size_bytes) - 1
        # The estimate is of the faster of two workers.
        service_ms = 2 * max(
            [self._estimate.estimate_ms(self._cost_ms), *self.service_times_ms[-1:]]
        )
        for worker in workers:
            timeout_ms = latency.compute_timeout_ms(
                service_ms,
                round_trip_ms=self._detector.get_round_trip_ms(worker),
                round_trip_count=round_trip_count,
            )
            ttl_ms = max(ttl_ms, latency.compute_ttl_ms(timeout_ms + self._load_ms))
            self._awaited[task_id, worker] = self._assignments[task_id, worker] = _Assignment(
                worker=worker,
                stage_key=(stage.segment_index, stage.input_root),
                start_time_ms=now_ms,
                round_trip_count=round_trip_count,
                timeout_ms=min(
                    timeout_ms * latency.MAX_SLOWDOWN ** (len(stage.workers) // 2), ttl_ms
                ),
            )
        stage.workers += workers
        task = replace(
            self._template,
            task_id=task_id,
            sent_ms=now_ms,
            ttl_ms=ttl_ms,
            deadline_ms=ttl_ms,
            segment_index=stage.segment_index,
            inputs=stage.inputs,
            input_segment_index=stage.segment_index,
        )
        return SendTask(task, [worker.public_key for worker in workers])

    def _store_outputs(self, stage: _Stage, claim: Claim) -> bytes | None:
        """Return the output root, or None if `claim` is malformed."""
        inner_count, sizes = self._template.segment_count - 1, self._text_sizes
        if not len(claim.inner_roots) == len(claim.inner_signatures) == inner_count:
            return None
        if stage.first_reply and _has_same_outputs(claim, stage.first_reply[0]):
            return stage.first_reply[1]
        outputs = decode_claim_outputs(
            claim, request_count=len(sizes), max_size_bytes=self._max_output_size_bytes
        )
        last_index = stage.segment_index + inner_count
        if outputs is None or not all(
            self._manifest.is_valid_output(last_index, output, text_size=text_size)
            for output, text_size in zip(outputs, sizes, strict=True)
        ):
            return None
        tree = build_activation_tree(keyed_salts=self._template.keyed_salts, activations=outputs)
        key = (last_index + 1, tree.root)
        self._stages.setdefault(key, _Stage(*key, outputs))
        stage.first_reply = stage.first_reply or (claim, tree.root)
        return tree.root


def _has_same_outputs(claim: Claim, other: Claim) -> bool:
    fields = (claim.is_compressed, claim.output_sizes, claim.outputs)
    return fields == (other.is_compressed, other.output_sizes, other.outputs)

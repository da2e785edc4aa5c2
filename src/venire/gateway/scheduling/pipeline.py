"""Runs a batch through the workers of each segment.

A segment starts as soon as one worker of the previous segment replies. If later replies outvote
that worker, the segments after it start again.

Distant workers would make that one round trip per segment, so each later segment is also sent as
texts when the batch starts. Its stage asks workers only if those claims do not suffice.
"""

from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from venire.gateway.scheduling.context import Context
from venire.gateway.scheduling.fanout import TaskFanout
from venire.gateway.scheduling.nodes import NodeRecord
from venire.model.weights import ACTIVATION_SIZE_BYTES
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.manifest import LOGIT_SIZE_BYTES
from venire.protocol.messages import Claim, Task, TaskReply
from venire.protocol.requests import build_activation_tree
from venire.transport.compression import read_claim_outputs

_MIN_TIMEOUT_MS: Final = 6.0
# Bounds the cost of a segment when no worker answers. The batch then times out.
_MAX_WORKER_COUNT: Final = 24
# What compression may add to a claim. It bounds the memory of a prefetched one.
_MAX_OVERHEAD_BYTES: Final = 1024
# Above this mean size, sending texts to every worker costs far more egress than activations.
_MAX_PREFETCH_TEXT_SIZE_BYTES: Final = 4 * ACTIVATION_SIZE_BYTES


def _compute_claim_timeout_ms(context: Context) -> float:
    return _MIN_TIMEOUT_MS + 3 * max(context.claim_time_ms.value, context.round_trip_ms)


class Stage(TaskFanout):
    """The workers of one segment."""

    def __init__(
        self, context: Context, task: Task, input_root: bytes, pipeline: "Pipeline"
    ) -> None:
        super().__init__(context, task, input_root)
        self._pipeline = pipeline
        self._timeout_count = 0
        self.outputs: dict[bytes, bytes] = {}
        # The root that the pipeline follows, and the root that a committee has established.
        self.output_root: bytes | None = None
        self.established_root: bytes | None = None

    def list_workers(self, output_root: bytes | None) -> list[NodeRecord]:
        """Return the workers whose claim of `output_root` can be committed."""
        claims = self.signatures.get(output_root, ()) if output_root else ()
        return [node for node in claims if node.is_in_roster and node.excluded_until_ms is None]

    def count_missing_claims(self) -> int:
        required_count = 1 if self.established_root else self._context.config.worker_count
        return required_count - len(self.list_workers(self.output_root))

    def choose_output_root(self) -> bytes | None:
        if self.established_root is not None:
            return self.established_root if self.established_root in self.outputs else None
        return max(self.signatures, key=lambda root: len(self.list_workers(root)), default=None)

    def ask_missing_workers(self) -> None:
        missing_count = self.count_missing_claims() - self.count_awaited_nodes()
        unusable = list(self.asked)
        if prefetch := self._pipeline.prefetches.get(self.task.segment_index):
            unusable += self.list_workers(self.output_root)
            missing_count -= prefetch.count_awaited_nodes()
        if missing_count <= 0:
            return
        # After a timeout, a spare keeps a second one from adding to the wait.
        ask_count = missing_count + (self._timeout_count > 0)
        if self._context.round_trip_ms:
            ask_count += self._context.config.distant_spare_worker_count
        ask_count = min(ask_count, _MAX_WORKER_COUNT - len(self.asked))
        self._ask_nodes(self._context.nodes.choose_workers(self.task.model_id, ask_count, unusable))

    def add_prefetched_claim(self, node: NodeRecord, claim: Claim) -> None:
        # For any other input root, an honest worker's signature would appear to be invalid.
        if claim.input_root == self.input_root and (result := self._read_reply(claim)):
            self._record_signature(node, *result)

    def _read_reply(self, reply: TaskReply) -> tuple[bytes, bytes] | None:
        size_bytes = self._pipeline.get_output_size_bytes(self.task.segment_index)
        if not isinstance(reply, Claim) or not (outputs := read_claim_outputs(reply, size_bytes)):
            return None
        for output_root, known_outputs in self.outputs.items():
            if known_outputs == outputs:
                return output_root, reply.signature
        if self.asked and not self.outputs:
            average = self._context.claim_time_ms
            average.add_sample(
                min(self._context.now_ms - self.start_time_ms, 8 * average.value + 1)
            )
        tree = build_activation_tree(keyed_salts=self.task.keyed_salts, activations=outputs)
        self.outputs[tree.root] = outputs
        return tree.root, reply.signature

    def _handle_output(self, node: NodeRecord, output_root: bytes | None) -> None:
        self._pipeline.advance_stage(self)

    def _compute_timeout_ms(self) -> float:
        return _compute_claim_timeout_ms(self._context) * 1.5**self._timeout_count

    def _handle_failures(self) -> None:
        self._timeout_count += 1
        self._pipeline.advance_stage(self)


class ClaimPrefetch(TaskFanout):
    """Workers that compute a later segment from the texts. Signatures are kept by input root."""

    def __init__(self, context: Context, task: Task, pipeline: "Pipeline") -> None:
        super().__init__(context, task, input_root=b"")
        self._pipeline = pipeline
        self._claims: list[tuple[NodeRecord, Claim]] = []
        # Includes discarded and settled stages, which still audit their claims.
        self._stages: list[Stage] = []
        worker_count = context.config.worker_count + context.config.distant_spare_worker_count
        self._ask_nodes(context.nodes.choose_workers(task.model_id, worker_count))

    def add_stage(self, stage: Stage) -> None:
        self._stages.append(stage)
        for node, claim in self._claims:
            stage.add_prefetched_claim(node, claim)

    def handle_reply(self, node: NodeRecord, reply: TaskReply) -> None:
        if self._accepts_reply(node) and isinstance(reply, Claim) and self._read_reply(reply):
            self._claims.append((node, reply))
            for stage in self._stages:
                stage.add_prefetched_claim(node, reply)
        super().handle_reply(node, reply)

    def _read_reply(self, reply: TaskReply) -> tuple[bytes, bytes] | None:
        size_bytes = self._pipeline.get_output_size_bytes(self.task.segment_index)
        if not isinstance(reply, Claim) or len(reply.outputs) > size_bytes + _MAX_OVERHEAD_BYTES:
            return None
        if reply.input_root and read_claim_outputs(reply, size_bytes):
            return reply.input_root, reply.signature
        return None

    def _handle_output(self, node: NodeRecord, output_root: bytes | None) -> None:
        self._handle_failures()

    def _compute_timeout_ms(self) -> float:
        return _compute_claim_timeout_ms(self._context)

    def _handle_failures(self) -> None:
        if self._stages:
            self._pipeline.advance_stage(self._stages[-1])


class Pipeline:
    def __init__(
        self,
        context: Context,
        first_task: Task,
        *,
        input_root: bytes,
        label_count: int,
        handle_completion: Callable[[], None],
    ) -> None:
        self._context = context
        self._request_count = len(first_task.keyed_salts)
        self._label_count = label_count
        self._handle_completion = handle_completion
        self.stages = [Stage(context, first_task, input_root, self)]
        # Their claims can still prove a forgery, if the pipeline returns to the same input root.
        self.discarded_stages: list[Stage] = []
        # While this is False the stages keep their roots, whatever arrives.
        self.is_running = False
        self.prefetches: dict[int, ClaimPrefetch] = {}  # By segment index.
        if (
            context.round_trip_ms
            and context.config.has_parallel_distant_workers
            and _has_short_texts(first_task)
        ):
            for index in range(1, SEGMENT_COUNT):
                task = replace(first_task, segment_index=index)
                self.prefetches[index] = ClaimPrefetch(context, task, self)

    def get_output_size_bytes(self, segment_index: int) -> int:
        is_last = segment_index == SEGMENT_COUNT - 1
        return self._request_count * (
            LOGIT_SIZE_BYTES * self._label_count if is_last else ACTIVATION_SIZE_BYTES
        )

    def resume(self) -> None:
        """Run until every segment has enough agreeing workers, then call `handle_completion`."""
        self.is_running = True
        for stage in list(self.stages):
            self.advance_stage(stage)

    def close(self) -> None:
        """Stop permanently, and break the reference cycles that would retain the activations."""
        self.is_running = False
        self.stages.clear()
        self.prefetches.clear()
        self.discarded_stages.clear()
        self._handle_completion = lambda: None

    def advance_stage(self, stage: Stage) -> None:
        if not self.is_running or stage not in self.stages:
            return
        next_index = stage.task.segment_index + 1
        output_root = stage.choose_output_root()
        if output_root != stage.output_root:
            stage.output_root = output_root
            self.discarded_stages += self.stages[next_index:]
            del self.stages[next_index:]
            if output_root is not None and next_index < SEGMENT_COUNT:
                task = replace(
                    stage.task, segment_index=next_index, inputs=stage.outputs[output_root]
                )
                self.stages.append(next_stage := Stage(self._context, task, output_root, self))
                if prefetch := self.prefetches.get(next_index):
                    prefetch.add_stage(next_stage)
                self.advance_stage(next_stage)
                if not self.is_running:
                    return
        stage.ask_missing_workers()
        if len(self.stages) == SEGMENT_COUNT and all(map(_is_complete, reversed(self.stages))):
            self.is_running = False
            self._handle_completion()


def _has_short_texts(task: Task) -> bool:
    assert isinstance(task.inputs, tuple)
    return sum(map(len, task.inputs)) <= len(task.inputs) * _MAX_PREFETCH_TEXT_SIZE_BYTES


def _is_complete(stage: Stage) -> bool:
    return stage.count_missing_claims() <= 0 and stage.established_root in (None, stage.output_root)

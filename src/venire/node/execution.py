"""Runs one task and signs the roots that this node computed."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from venire.errors import VenireError
from venire.model.interface import BaseEngine
from venire.node.decompression import decompress_inputs
from venire.node.hashing import compute_activation_root, compute_input_root
from venire.protocol import bls
from venire.protocol.evidence import Execution
from venire.protocol.limits import MAX_INPUT_SIZE_BYTES, SEGMENT_COUNT
from venire.protocol.messages import Claim, Task, Vote
from venire.protocol.packing import concatenate_batches, find_item_size, join_items


class InvalidTaskError(VenireError):
    """A task's inputs do not fit its segments."""


class TaskResult(NamedTuple):
    roots: list[bytes]  # The input root, and the output root of each segment to sign.
    outputs: list[Sequence[bytes]]  # Of each segment to sign.
    duration_ms: float = 0.0
    backlog_ms: float = 0.0


class TaskRun:
    """The progress of a task whose inputs `check_inputs` has accepted."""

    def __init__(self, engine: BaseEngine, task: Task) -> None:
        self.engine = engine
        self.roots: list[bytes] = []
        self.outputs: list[Sequence[bytes]] = []
        self._task = task
        self._segment_index = task.input_segment_index
        self._inputs: Sequence[bytes] | None = None
        self._batches: list[Sequence[bytes]] = []  # The present segment's outputs, by step.
        self._finished_count = 0

    def run_executions(self, execution_count: int) -> int:
        """Run up to `execution_count` requests of the present segment, and return their number."""
        task, index, start = self._task, self._segment_index, self._finished_count
        execution_count = min(execution_count, len(task.keyed_salts) - start)
        if (inputs := self._inputs) is None:
            inputs = self._inputs = decompress_inputs(task)
        if index == task.segment_index and start == 0:
            self.roots.append(compute_root(index, task.keyed_salts, inputs))
        if execution_count < len(task.keyed_salts):
            inputs = inputs[start : start + execution_count]
        self._batches.append(self.engine.run_segment(index, inputs))
        self._finished_count = (start + execution_count) % len(task.keyed_salts)
        if self._finished_count:
            return execution_count
        outputs = concatenate_batches(self._batches)
        self._segment_index, self._inputs, self._batches = index + 1, outputs, []
        if index >= task.segment_index:
            self.roots.append(compute_root(index + 1, task.keyed_salts, outputs))
            self.outputs.append(outputs)
        return execution_count


def run_task(engine: BaseEngine, task: Task) -> TaskResult:
    """Raise InvalidTaskError, or the engine's InvalidInputError, if the inputs do not fit."""
    check_inputs(task)
    run = TaskRun(engine, task)
    while len(run.outputs) < task.segment_count:
        run.run_executions(len(task.keyed_salts))
    return TaskResult(run.roots, run.outputs)


def compute_root(root_index: int, keyed_salts: Sequence[bytes], values: Sequence[bytes]) -> bytes:
    if root_index > 0:
        return compute_activation_root(keyed_salts, values)
    return compute_input_root(keyed_salts, values)


def sign_result(
    task: Task, result: TaskResult, *, network_id: bytes, secret_key: int
) -> Claim | Vote:
    return build_reply(
        task,
        result,
        lambda execution: bls.sign_message(
            secret_key, execution.compute_message(network_id, task.draw)
        ),
    )


def build_reply(
    task: Task, result: TaskResult, sign_execution: Callable[[Execution], bytes]
) -> Claim | Vote:
    """A checker signs all its segments at once, and a worker each one separately."""
    roots, segment_count = result.roots, task.segment_count

    def sign_roots(first_index: int, last_index: int) -> bytes:
        execution = Execution(
            model_id=task.model_id,
            segment_index=task.segment_index + first_index,
            input_root=roots[first_index],
            output_root=roots[last_index],
            inner_roots=tuple(roots[first_index + 1 : last_index]),
        )
        return sign_execution(execution)

    if task.draw is not None:
        signature = bls.uncompress_signature(sign_roots(0, segment_count))
        inner_roots = tuple(roots[1:-1])
        return Vote(
            task.task_id, roots[-1], signature, inner_roots, result.duration_ms, result.backlog_ms
        )
    signatures = [sign_roots(index, index + 1) for index in range(segment_count)]
    returned_outputs = result.outputs if task.returns_inner_outputs else result.outputs[-1:]
    outputs = concatenate_batches(returned_outputs)
    return Claim(
        task.task_id,
        bytes(join_items(outputs)),
        signatures[-1],
        roots[0],
        output_sizes=tuple(map(len, outputs)) if find_item_size(outputs) is None else (),
        inner_roots=tuple(roots[1:-1]),
        inner_signatures=tuple(signatures[:-1]),
        duration_ms=result.duration_ms,
        backlog_ms=result.backlog_ms,
    )


def check_inputs(task: Task) -> None:
    sizes, request_count = task.list_input_sizes(), len(task.keyed_salts)
    if not (
        task.input_segment_index <= task.segment_index <= SEGMENT_COUNT - task.segment_count
        and len(sizes) == request_count
        and (task.input_segment_index > 0 or max(sizes) <= MAX_INPUT_SIZE_BYTES)
    ):
        raise InvalidTaskError(
            f"the inputs do not fit segment_index={task.segment_index}, "
            f"segment_count={task.segment_count} and {request_count=}"
        )

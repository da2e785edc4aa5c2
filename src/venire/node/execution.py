"""Runs one task and signs the roots that this node computed."""

from msgspec.structs import replace

from venire.errors import VenireError
from venire.model.engine import Engine
from venire.model.weights import ACTIVATION_SIZE_BYTES
from venire.protocol import bls
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.evidence import Execution
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.protocol.messages import Claim, Task, Vote
from venire.protocol.requests import (
    build_activation_tree,
    build_input_tree,
    compute_input_commitment,
)


class InvalidTaskError(VenireError):
    """A task's inputs do not fit its segment."""


def run_task(engine: Engine, task: Task) -> tuple[bytes, bytes]:
    """Return the root of the segment's inputs, and the concatenated outputs."""
    inputs, keyed_salts = task.inputs, task.keyed_salts
    if isinstance(inputs, bytes):
        if task.segment_index > 0 and len(inputs) == len(keyed_salts) * ACTIVATION_SIZE_BYTES:
            tree = build_activation_tree(keyed_salts=keyed_salts, activations=inputs)
            return tree.root, engine.run_later_segment(task.segment_index, inputs)
    elif (
        (task.segment_index == 0 or task.draw is None)
        and len(inputs) == len(keyed_salts)
        and max(map(len, inputs)) <= MAX_TEXT_SIZE_BYTES
    ):
        if task.segment_index > 0:
            activations = engine.run_first_segment(inputs)
            for segment_index in range(1, task.segment_index):
                activations = engine.run_later_segment(segment_index, activations)
            return run_task(engine, replace(task, inputs=activations))
        tree = build_input_tree(
            request_keys=[keyed_salt[:HASH_SIZE_BYTES] for keyed_salt in keyed_salts],
            input_commitments=[
                compute_input_commitment(salt=keyed_salt[HASH_SIZE_BYTES:], text=text)
                for keyed_salt, text in zip(keyed_salts, inputs, strict=True)
            ],
        )
        return tree.root, engine.run_first_segment(inputs)
    raise InvalidTaskError(
        f"the inputs do not fit segment_index={task.segment_index} and {len(keyed_salts)} requests"
    )


def sign_result(
    task: Task, *, input_root: bytes, outputs: bytes, network_id: bytes, secret_key: int
) -> Claim | Vote:
    execution = Execution(
        model_id=task.model_id,
        segment_index=task.segment_index,
        input_root=input_root,
        output_root=build_activation_tree(keyed_salts=task.keyed_salts, activations=outputs).root,
    )
    signature = bls.sign_message(secret_key, execution.compute_message(network_id, task.draw))
    if task.draw is None:
        return Claim(task.task_id, outputs, signature, input_root)
    return Vote(task.task_id, execution.output_root, bls.uncompress_signature(signature))

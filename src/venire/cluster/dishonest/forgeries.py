"""The colluders' wrong output, and the record of signing it: the ground truth for evictions."""

from pathlib import Path
from typing import Final

from venire.node.execution import TaskResult, compute_root
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.messages import Task

# The complement reverses the order of the logits, so a forged answer has another label.
_COMPLEMENT_TABLE: Final = bytes(range(255, -1, -1))
_FILE_NAME: Final = "forgeries.v1"
# A segment index and an input root.
_RECORD_SIZE_BYTES: Final = 1 + HASH_SIZE_BYTES


def forge_result(task: Task, result: TaskResult) -> TaskResult:
    """Return `result` with the outputs of its last segment complemented."""
    outputs = [output.translate(_COMPLEMENT_TABLE) for output in result.outputs[-1]]
    root = compute_root(task.segment_index + task.segment_count, task.keyed_salts, outputs)
    return result._replace(
        roots=[*result.roots[:-1], root], outputs=[*result.outputs[:-1], outputs]
    )


def record_forgery(data_directory: Path, *, segment_index: int, input_root: bytes) -> None:
    with (data_directory / _FILE_NAME).open("ab", buffering=0) as file:
        file.write(bytes([segment_index]) + input_root)


def read_forgeries(data_directory: Path) -> set[tuple[int, bytes]]:
    """Return each (segment index, input root) for which the node signed a wrong output."""
    try:
        data = (data_directory / _FILE_NAME).read_bytes()
    except FileNotFoundError:
        return set()
    return {
        (data[offset], data[offset + 1 : offset + _RECORD_SIZE_BYTES])
        for offset in range(0, len(data), _RECORD_SIZE_BYTES)
    }

import pytest

from tests.support.fakes import FakeEngine
from venire.model.architecture import ACTIVATION_SIZE_BYTES
from venire.node.execution import InvalidTaskError, run_task
from venire.protocol.evidence import Draw
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.protocol.messages import Task

ACTIVATION = bytes(ACTIVATION_SIZE_BYTES)


def compute_input_root(segment_index, inputs, keyed_salt=bytes(64)):
    task = Task(
        task_id=1,
        sent_ms=0.0,
        ttl_ms=1,
        model_id=bytes(32),
        segment_index=segment_index,
        draw=Draw(bytes(32), bytes(48)),
        keyed_salts=(keyed_salt,),
        inputs=inputs,
    )
    return run_task(FakeEngine(), task)[0]


@pytest.mark.parametrize(
    ("segment_index", "inputs"),
    [
        pytest.param(0, ACTIVATION, id="activation_for_segment_0"),
        pytest.param(1, (b"text",), id="text_for_checker_of_segment_1"),
        pytest.param(0, (), id="no_text"),
        pytest.param(0, (b"a", b"b"), id="extra_text"),
        pytest.param(0, (bytes(MAX_TEXT_SIZE_BYTES + 1),), id="long_text"),
        pytest.param(1, ACTIVATION[1:], id="short_activation"),
        pytest.param(5, ACTIVATION * 2, id="extra_activation"),
    ],
)
def test_inputs_that_do_not_fit_the_segment_are_refused(segment_index, inputs):
    with pytest.raises(InvalidTaskError, match=f"{segment_index=}"):
        compute_input_root(segment_index, inputs)


@pytest.mark.parametrize(
    ("segment_index", "inputs", "other_inputs"),
    [(0, (b"text",), (b"text\0",)), (1, ACTIVATION, ACTIVATION[1:] + b"\1")],
    ids=["text", "activation"],
)
def test_input_root_covers_all_that_determines_the_output_root(segment_index, inputs, other_inputs):
    roots = {
        compute_input_root(segment_index, inputs),
        compute_input_root(segment_index, other_inputs),
        compute_input_root(segment_index, inputs, b"\1" + bytes(63)),
        compute_input_root(segment_index, inputs, bytes(63) + b"\1"),
    }
    assert len(roots) == 4

from types import SimpleNamespace

import pytest

from tests.support.fakes import FakeEngine
from venire.model.architecture import ACTIVATION_SIZE_BYTES
from venire.model.interface import InvalidInputError
from venire.node.execution import InvalidTaskError, compute_root, run_task, sign_result
from venire.protocol import bls
from venire.protocol.evidence import Draw, build_execution
from venire.protocol.limits import MAX_INPUT_SIZE_BYTES
from venire.protocol.messages import Task
from venire.transport.compression import compress_claim, decode_claim_outputs

ACTIVATION = bytes(ACTIVATION_SIZE_BYTES)
DRAW = Draw(bytes(32), bytes(48))
TEXTS = (b"first", b"the second")
KEYED_SALTS = (b"a" * 64, b"b" * 64)
# Its activations differ in length, like a transformer's.
APPENDING_ENGINE = SimpleNamespace(
    run_segment=lambda index, inputs: [item + bytes([index]) for item in inputs]
)
BOUNDARIES = [tuple(text + bytes(range(index)) for text in TEXTS) for index in range(7)]
ROOTS = [compute_root(index, KEYED_SALTS, values) for index, values in enumerate(BOUNDARIES)]
SECRET_KEY = 7


def compute_input_root(segment_index, inputs, keyed_salt=bytes(64), **fields):
    fields = {"input_segment_index": segment_index} | fields
    task = build_task(segment_index, inputs, (keyed_salt,), **fields)
    return run_task(FakeEngine(), task).roots[0]


def build_task(segment_index, inputs, keyed_salts, draw=DRAW, **fields):
    return Task(
        task_id=1,
        sent_ms=0.0,
        ttl_ms=1,
        model_id=bytes(32),
        segment_index=segment_index,
        draw=draw,
        keyed_salts=keyed_salts,
        inputs=inputs,
        **fields,
    )


@pytest.mark.parametrize(
    ("segment_index", "inputs"),
    [
        pytest.param(0, (), id="no_text"),
        pytest.param(0, (b"a", b"b"), id="extra_text"),
        pytest.param(0, (bytes(MAX_INPUT_SIZE_BYTES + 1),), id="long_text"),
        pytest.param(1, (ACTIVATION[1:],), id="short_activation"),
        pytest.param(5, (ACTIVATION,) * 2, id="extra_activation"),
    ],
)
def test_inputs_that_do_not_fit_the_segment_are_refused(segment_index, inputs):
    with pytest.raises((InvalidTaskError, InvalidInputError), match=f"{segment_index=}"):
        compute_input_root(segment_index, inputs)


@pytest.mark.parametrize(
    ("segment_index", "inputs", "other_inputs"),
    [(0, (b"text",), (b"text\0",)), (1, (ACTIVATION,), (ACTIVATION[1:] + b"\1",))],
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


@pytest.mark.parametrize("fields", [{"input_segment_index": 5}, {"segment_count": 3}])
def test_segments_outside_the_model_or_before_the_inputs_are_refused(fields):
    with pytest.raises(InvalidTaskError):
        compute_input_root(4, (ACTIVATION,), **fields)


def compute_reply(segments, input_segment_index, **fields):
    task = build_task(
        segments.start,
        BOUNDARIES[input_segment_index],
        KEYED_SALTS,
        input_segment_index=input_segment_index,
        segment_count=len(segments),
        **fields,
    )
    result = run_task(APPENDING_ENGINE, task)
    return sign_result(task, result, network_id=bytes(32), secret_key=SECRET_KEY)


def sign_segments(segments, draw):
    message = build_execution(bytes(32), ROOTS, segments).compute_message(bytes(32), draw)
    return bls.sign_message(SECRET_KEY, message)


@pytest.mark.parametrize("segments", [range(1), range(2, 4), range(3, 6), range(6)])
def test_vote_signs_every_root_of_its_span(segments):
    vote = compute_reply(segments, segments.start)
    assert [*vote.inner_roots, vote.output_root] == ROOTS[segments.start + 1 : segments.stop + 1]
    assert vote.signature == bls.uncompress_signature(sign_segments(segments, DRAW))


@pytest.mark.parametrize("input_segment_index", [0, 2])
@pytest.mark.parametrize("returns_inner_outputs", [False, True])
def test_worker_signs_each_segment(input_segment_index, returns_inner_outputs):
    claim = compute_reply(
        range(2, 4), input_segment_index, draw=None, returns_inner_outputs=returns_inner_outputs
    )
    assert (claim.input_root, *claim.inner_roots) == tuple(ROOTS[2:4])
    assert [*claim.inner_signatures, claim.signature] == [
        sign_segments(range(index, index + 1), None) for index in (2, 3)
    ]
    expected = BOUNDARIES[3] * returns_inner_outputs + BOUNDARIES[4]
    assert expected == decode_claim_outputs(
        compress_claim(claim), request_count=len(expected), max_size_bytes=100
    )

import dataclasses
import subprocess
import sys

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.model.samples import decode_model, encode_model, generate_model
from venire.model.architecture import MAX_BIAS_MAGNITUDE
from venire.model.weights import (
    DEFAULT_MODEL_PATH,
    InvalidModelError,
    build_model,
)

MODEL_DATA = DEFAULT_MODEL_PATH.read_bytes()


def test_save_model_inverts_read_model():
    assert encode_model(decode_model(MODEL_DATA)) == MODEL_DATA


def test_model_with_most_labels_fits_size_limit():
    assert len(encode_model(generate_model("zero", 256))) < 10_000_000


def test_model_id_depends_on_weights_and_labels(model):
    labels = model.manifest.labels
    changed_weights = model.weights._replace(head_bias=model.weights.head_bias + 1)
    assert build_model(model.weights, labels).model_id == model.model_id
    assert build_model(changed_weights, labels).model_id != model.model_id
    assert build_model(model.weights, labels[::-1]).model_id != model.model_id


@pytest.mark.parametrize(
    ("corrupt_data", "expected_message"),
    [
        (lambda data: b"", "not a model file"),
        (lambda data: data[:12], "not a model file"),
        (lambda data: b"X" + data[1:], "not a model file"),
        (lambda data: data[:11] + b"\2" + data[12:], "format_version=2"),
        (lambda data: data[:12] + b"\xff" * 4 + data[16:], "invalid model manifest"),
        (lambda data: data[:-1], "has 8134252 bytes, expected 8134253"),
        (lambda data: data + b"\0", "has 8134254 bytes"),
        (lambda data: data[:9000] + bytes([data[9000] ^ 1]) + data[9001:], "weights_hash"),
    ],
)
def test_read_model_rejects_corrupt_file(corrupt_data, expected_message):
    with pytest.raises(InvalidModelError, match=expected_message):
        decode_model(corrupt_data(MODEL_DATA))


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"arithmetic_version": 99}, "arithmetic_version=99"),
        ({"architecture": "other"}, "architecture='other'"),
        ({"labels": ("a",)}, "labels"),
        ({"labels": ("a", "a")}, "duplicate label"),
        ({"labels": ("a", "")}, "empty"),
        ({"labels": ("a", "b")}, "bytes, expected"),
    ],
)
def test_read_model_rejects_invalid_manifest(model, changes, expected_message):
    manifest = msgspec.structs.asdict(model.manifest) | changes
    with pytest.raises(InvalidModelError, match=expected_message):
        decode_model(encode_model(dataclasses.replace(model, manifest=manifest)))


@pytest.mark.parametrize("name", ["token_bias", "expand_bias", "project_bias", "head_bias"])
@pytest.mark.parametrize("value", [MAX_BIAS_MAGNITUDE + 1, -(2**31)])
def test_bias_that_could_overflow_is_rejected(model, name, value):
    bias = np.full_like(getattr(model.weights, name), value)
    with pytest.raises(InvalidModelError, match=name):
        build_model(model.weights._replace(**{name: bias}), model.manifest.labels)


@settings(derandomize=True, deadline=None, max_examples=100)
@given(offset=st.integers(0, 700), replacement=st.binary(min_size=1, max_size=3))
def test_modified_file_never_gives_other_weights_under_same_model_id(model, offset, replacement):
    data = MODEL_DATA[:offset] + replacement + MODEL_DATA[offset + len(replacement) :]
    try:
        decoded = decode_model(data)
    except InvalidModelError:
        return
    assert decoded.model_id != model.model_id or encode_model(decoded) == MODEL_DATA


def test_weights_module_does_not_import_numba():
    program = "import sys, venire.model.weights; print('numba' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program]) == b"False\n"

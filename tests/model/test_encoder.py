import dataclasses
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

import numpy as np
import pytest
from msgspec.structs import replace

from tests.model.samples import CLAUSES, decode_model, encode_model, generate_encoder
from venire.model.engine import Engine
from venire.model.interface import InvalidInputError
from venire.model.kernels.backends import list_supported_backends
from venire.model.known_answers import check_known_answers
from venire.model.reference import ReferenceEngine
from venire.model.transformer import arithmetic
from venire.model.weights import InvalidModelError, build_encoder_model
from venire.protocol.limits import SEGMENT_COUNT

TEXTS = [b"a" * count for count in (0, 1, 5, 14, 31, 38, 39)] + [b"\xff[SEP] b.a"]
# The hidden values are two rotated groups and a remainder.
VERSION_2_OPTIONS = {"has_position_bias": True, "hidden_channel_count": 1060}


def run_segments(engine, inputs):
    outputs = []
    for segment_index in range(SEGMENT_COUNT):
        inputs = engine.run_segment(segment_index, inputs)
        outputs.append(inputs)
    return outputs


@pytest.mark.parametrize(
    ("pattern", "options"),
    [
        ("typical", {}),
        ("typical", {"layer_count": 7, "head_kind": "tanh", "label_count": 3}),
        ("typical", {"layer_count": 1, "channel_count": 2, "head_channel_count": 128}),
        ("random", {"head_kind": "relu", "label_count": 2}),
        ("extreme", {"head_kind": "first_embedding"}),
        ("zero", {}),
        ("typical", VERSION_2_OPTIONS),
        ("random", VERSION_2_OPTIONS),
        ("extreme", VERSION_2_OPTIONS | {"head_kind": "first_embedding"}),
        ("minimum", {"layer_count": 1, "channel_count": 1024, "hidden_channel_count": 4096}),
    ],
)
def test_every_backend_matches_reference_on_any_weights_and_activations(pattern, options):
    model = generate_encoder(pattern, **options)
    reference = ReferenceEngine(model)
    texts = TEXTS[:2] if pattern == "minimum" else TEXTS
    expected = run_segments(reference, texts)
    size = model.manifest.compute_max_activation_size(3)
    activations = [np.random.default_rng(0).bytes(size), b"\xff" * size, bytes(size)]
    indices = range(1, SEGMENT_COUNT)
    expected_later = [reference.run_segment(index, activations) for index in indices]
    for backend in list_supported_backends():
        engine = Engine(model, backend)
        assert run_segments(engine, texts) == expected, backend.name
        assert [engine.run_segment(index, activations) for index in indices] == expected_later


@pytest.mark.parametrize("options", [{}, VERSION_2_OPTIONS, {"head_kind": "first_embedding"}])
def test_stacked_sequences_of_odd_and_even_lengths_match_reference(options):
    model = generate_encoder("typical", **options | {"max_token_count": 512})
    texts = [b"a " * word_count for word_count in (1, 1, 0, 3, 15, 31, 2, 190, 33, 7)]
    expected = run_segments(ReferenceEngine(model), texts)
    for backend in list_supported_backends():
        assert run_segments(Engine(model, backend), texts) == expected, backend.name


@pytest.mark.parametrize("has_position_bias", [False, True], ids=["version 1", "version 2"])
def test_longest_sequence_matches_reference(has_position_bias):
    options = {"max_token_count": 512, "layer_count": 1, "has_position_bias": has_position_bias}
    model = generate_encoder("typical", **options)
    texts = [b"a. b ab" * 102]
    outputs = run_segments(Engine(model), texts)
    assert len(outputs[0][0]) == model.manifest.compute_max_activation_size(len(texts[0]))
    assert outputs == run_segments(ReferenceEngine(model), texts)


def test_arithmetic_of_version_1_never_changes():
    outputs = run_segments(ReferenceEngine(generate_encoder("typical")), TEXTS)
    assert sha256(b"".join(map(b"".join, outputs))).hexdigest()[:16] == "ec1b0814af9ad483"


def test_arithmetic_of_version_2_never_changes():
    model = generate_encoder("typical", **VERSION_2_OPTIONS)
    outputs = run_segments(ReferenceEngine(model), TEXTS)
    assert model.manifest.arithmetic_version == 2
    assert sha256(b"".join(map(b"".join, outputs))).hexdigest()[:16] == "c5cf701c59bb4f15"


def test_attention_of_version_2_keeps_the_probabilities_that_round_to_zero():
    # One token has half of the probability, and each other one less than half a level.
    scores = np.array([[0] + [round(-128 * np.log(511))] * 511])
    values = np.array([[8000]] + [[0]] * 511)
    levels, scales = arithmetic.apply_softmax(scores, 2)
    value_levels, value_scales, centers = arithmetic.quantize_columns(values, centers_on_mean=True)
    context = arithmetic.multiply_levels(levels, scales, value_levels, value_scales) / 8 + centers
    assert np.count_nonzero(levels) == 1 and context.item() == pytest.approx(4000, rel=0.01)


def test_model_id_of_version_1_never_changes():
    assert generate_encoder("typical").model_id.hex()[:16] == "fcf0b6acb756e349"


def test_manifest_that_understates_its_arithmetic_version_is_refused():
    model = generate_encoder("zero", has_position_bias=True)
    manifest = replace(model.manifest, arithmetic_version=1)
    with pytest.raises(InvalidModelError, match="arithmetic version 2"):
        decode_model(encode_model(dataclasses.replace(model, manifest=manifest)))


def test_output_is_independent_of_batch_and_thread_and_fits_manifest():
    engine = Engine(generate_encoder("typical"))
    check_known_answers(engine)
    texts = [*TEXTS, *CLAUSES.values()] * 4
    with ThreadPoolExecutor(4) as executor:
        single_outputs = list(executor.map(lambda text: run_segments(engine, [text])[-1][0], texts))
    outputs = run_segments(engine, texts)
    assert outputs[-1] == single_outputs
    is_valid = engine.model.manifest.is_valid_output_size
    for index, segment_outputs in enumerate(outputs):
        for text, output in zip(texts, segment_outputs, strict=True):
            assert is_valid(index, len(output), text_size=len(text))


@pytest.mark.parametrize("size", [0, 67, 2 * 67 + 1, 41 * 67])
def test_activation_of_invalid_size_is_refused(size):
    with pytest.raises(InvalidInputError, match=f"{size} bytes"):
        Engine(generate_encoder("zero")).run_segment(1, [bytes(size)])


@pytest.mark.parametrize("layer_count", [6, 12, 24])
def test_segments_have_equal_cost(layer_count):
    config = replace(generate_encoder("zero").weights.config, layer_count=layer_count)
    assert set(map(len, config.list_segment_blocks())) == {2 * layer_count // SEGMENT_COUNT}


@pytest.mark.parametrize(
    "field", ["max_token_count", "segment_macs_per_token", "memory_size_bytes", "output_count"]
)
def test_manifest_that_understates_its_model_is_refused(field):
    model = generate_encoder("zero")
    manifest = replace(model.manifest, profile=replace(model.manifest.profile, **{field: 3}))
    with pytest.raises(InvalidModelError, match="does not describe its weights"):
        decode_model(encode_model(dataclasses.replace(model, manifest=manifest)))


@pytest.mark.parametrize(
    ("name", "value"),
    [("0.expand.bias", 2**29 + 1), ("1.norm.bias", -(2**31)), ("1.gelu_shift", 14)],
)
def test_tensor_that_could_overflow_is_refused(name, value):
    model = generate_encoder("zero")
    tensors = dict(model.weights.tensors)
    tensors[name] = np.full_like(tensors[name], value)
    with pytest.raises(InvalidModelError, match=name):
        build_encoder_model(
            model.outline.description,
            tensors.items(),
            (),
            output_kind="embedding",
            min_confidence_percent=80,
        )


def test_character_cannot_become_more_tokens_than_bytes():
    with pytest.raises(ValueError, match="0061 expands"):
        replace(generate_encoder("zero").weights.tokenizer, replacements={ord("a"): "b b"})

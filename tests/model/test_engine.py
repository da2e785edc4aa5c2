import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from llvmlite import binding
from numba.core import event

from tests.model.samples import CLAUSES, PATTERNS, generate_int8, generate_model
from venire.model.architecture import (
    ACTIVATION_SIZE_BYTES,
    BUCKET_COUNT,
    CHANNEL_COUNT,
    NORMALIZATION_EPSILON,
    NORMALIZATION_NUMERATOR,
    TOKEN_COUNT,
)
from venire.model.engine import Engine
from venire.model.features import extract_buckets
from venire.model.kernels import winograd
from venire.model.kernels.backends import (
    BACKENDS,
    Avx2Backend,
    Avx512VnniBackend,
    list_supported_backends,
)
from venire.model.kernels.compiler import OUTPUT_BUFFER, compile_kernel, define_intrinsic
from venire.model.kernels.target import resolve_features
from venire.model.kernels.vectors import VECTOR_SIZE_BYTES, VectorBuilder
from venire.model.known_answers import KnownAnswerError, check_known_answers
from venire.model.reference import ReferenceEngine
from venire.model.weights import build_model
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES, SEGMENT_COUNT

TEXTS = list(CLAUSES.values())


@pytest.mark.parametrize("backend", list_supported_backends(), ids=lambda backend: backend.name)
@pytest.mark.parametrize("weight_pattern", PATTERNS)
def test_backend_matches_reference_on_extreme_values(backend, weight_pattern):
    model = generate_model(weight_pattern)
    engine, reference = Engine(model, backend), ReferenceEngine(model)
    random = np.random.default_rng(1)
    activations = [
        generate_int8(random, ACTIVATION_SIZE_BYTES, pattern).tobytes() for pattern in PATTERNS
    ]
    texts = [*TEXTS, random.bytes(5000)]
    for segment_index in range(SEGMENT_COUNT):
        inputs = activations if segment_index else texts
        expected = reference.run_segment(segment_index, inputs)
        assert engine.run_segment(segment_index, inputs) == expected


@pytest.mark.skipif(Avx2Backend not in list_supported_backends(), reason="needs AVX2")
@pytest.mark.parametrize(
    ("token_weight", "expand_weight", "project_weight"),
    [(16, 127, 8), (0, -128, -9), (17, 0, 0), (0, 40, -4)],
)
def test_int16_sums_are_exact_on_both_sides_of_their_bounds(
    token_weight, expand_weight, project_weight
):
    """Equal weights and equal inputs attain the bounds of `byte_runs`."""
    weights = generate_model("small").weights
    weights = weights._replace(
        token_weights=np.full_like(weights.token_weights, token_weight),
        expand_weights=np.full_like(weights.expand_weights, expand_weight),
        project_weights=np.full_like(weights.project_weights, project_weight),
    )
    model = build_model(weights, ["first", "second", "third"])
    activations = [
        bytes([value] * channel_count * TOKEN_COUNT).ljust(ACTIVATION_SIZE_BYTES, b"\0")
        for channel_count in (1, 2, 24, CHANNEL_COUNT)
        for value in range(256)
    ]
    expected = ReferenceEngine(model).run_segment(1, activations)
    assert Engine(model, Avx2Backend).run_segment(1, activations) == expected


@pytest.mark.skipif(Avx512VnniBackend not in list_supported_backends(), reason="needs AVX-512")
@pytest.mark.parametrize(("minimum", "maximum"), [(-64, 64), (-65, 64), (-64, 65)])
def test_winograd_product_is_exact_up_to_its_bounds(monkeypatch, minimum, maximum):
    """Extreme weights and activations give hidden values of 0 and 127."""
    monkeypatch.setattr(winograd, "detect_target_name", lambda: "znver5")
    weights, random = generate_model("random").weights, np.random.default_rng(2)
    weights = weights._replace(
        project_weights=weights.project_weights.clip(minimum, maximum),
        expand_bias=weights.expand_bias // 512,
        project_bias=weights.project_bias // 512,
    )
    model = build_model(weights, ["first", "second", "third"])
    engine = Engine(model, Avx512VnniBackend)
    assert engine._network.uses_winograd == (maximum - minimum == 128)
    activations = [
        generate_int8(random, ACTIVATION_SIZE_BYTES, pattern).tobytes() for pattern in PATTERNS
    ]
    assert engine.run_segment(1, activations) == ReferenceEngine(model).run_segment(1, activations)


def test_vector_division_is_exact_for_every_norm():
    @define_intrinsic
    def divide_vector(builder, values, index):
        vectors = VectorBuilder(builder)
        divisors = vectors.load_vector(values, index)
        vectors.store_vector(
            vectors.divide_lanes(NORMALIZATION_NUMERATOR, divisors, 14), values, index
        )

    def divide_values(values):
        for index in range(len(values) // VECTOR_SIZE_BYTES):
            divide_vector(values, index)

    divisors = np.arange(128 * CHANNEL_COUNT + 16, dtype=np.int32) + NORMALIZATION_EPSILON
    values = bytearray(divisors.tobytes())
    compile_kernel(divide_values, OUTPUT_BUFFER)(values)
    assert values == (NORMALIZATION_NUMERATOR // divisors).tobytes()


@pytest.fixture(scope="module")
def random_engine():
    """Unlike in a trained model, every bucket has a non-zero embedding."""
    return Engine(generate_model("random", label_count=256))


@settings(derandomize=True, deadline=None, max_examples=100)
@given(
    st.lists(st.binary(max_size=200) | st.text("aZ09é\u00a0\u2019 .\n").map(str.encode), max_size=4)
)
def test_first_segment_matches_reference_on_any_bytes(random_engine, texts):
    expected = ReferenceEngine(random_engine.model).run_segment(0, texts)
    assert random_engine.run_segment(0, texts) == expected


def test_engine_matches_reference_on_longest_texts(random_engine):
    random_text = np.random.default_rng(2).bytes(24 * MAX_TEXT_SIZE_BYTES)
    assert len(extract_buckets(random_text)) == BUCKET_COUNT
    texts = [byte * MAX_TEXT_SIZE_BYTES for byte in (b"a", b" ", b".", b"\xff")]
    texts += [random_text[:MAX_TEXT_SIZE_BYTES], random_text]
    assert random_engine.run_model(texts) == ReferenceEngine(random_engine.model).run_model(texts)


def test_result_is_independent_of_batch_and_thread(engine):
    texts = TEXTS * 40
    with ThreadPoolExecutor(4) as executor:
        single_results = list(executor.map(lambda text: engine.run_model([text])[0], texts))
    assert engine.run_model(texts) == single_results


@pytest.mark.parametrize("engine_type", [Engine, ReferenceEngine])
def test_engine_validates_arguments(model, engine_type):
    engine = engine_type(model)
    assert engine.run_model([]) == []
    for segment_index in (-1, SEGMENT_COUNT):
        with pytest.raises(ValueError, match="segment_index"):
            engine.run_segment(segment_index, [bytes(ACTIVATION_SIZE_BYTES)])
    with pytest.raises(ValueError, match="1537 bytes"):
        engine.run_segment(1, [bytes(ACTIVATION_SIZE_BYTES + 1)])


def test_engine_rejects_unsupported_backend(model):
    backend = next(backend for backend in BACKENDS if backend not in list_supported_backends())
    with pytest.raises(ValueError, match=backend.name):
        Engine(model, backend)


@pytest.mark.parametrize(
    ("cpu_name", "expected"), [("neoverse-n1", True), ("apple-m1", True), ("cortex-a72", False)]
)
def test_arm_dot_product_is_derived_from_cpu_name(cpu_name, expected):
    binding.initialize_all_targets()
    binding.initialize_all_asmprinters()
    assert ("dotprod" in resolve_features("aarch64-linux-gnu", cpu_name, "+neon")) == expected


def test_no_buffer_type_triggers_compilation(engine):
    with event.install_recorder("numba:compile") as recorder:
        data = engine.run_segment(0, TEXTS)[0]
        views = [
            memoryview(bytearray(data)),
            memoryview(b"x" + data)[1:],
            memoryview(data[::-1])[::-1],
            memoryview(data).cast("I"),
        ]
        outputs = engine.run_segment(5, views)
    assert outputs == [*engine.run_segment(5, [data])] * len(views)
    assert recorder.buffer == []


def test_check_known_answers_accepts_any_model(engine, random_engine):
    assert check_known_answers(engine) is None
    assert check_known_answers(random_engine) is None


@pytest.mark.parametrize("faulty_index", range(SEGMENT_COUNT))
def test_check_known_answers_detects_one_wrong_bit(model, faulty_index):
    class FaultyEngine(Engine):
        def _run_segment(self, segment_index, inputs):
            *outputs, last = super()._run_segment(segment_index, inputs)
            return [*outputs, last[:-1] + bytes([last[-1] ^ (segment_index == faulty_index)])]

    with pytest.raises(KnownAnswerError, match="this CPU computes") as error:
        check_known_answers(FaultyEngine(model))
    assert error.value.segment_index == faulty_index


FORK_PROGRAM = """
import os
from venire.model.engine import Engine
from venire.model.known_answers import check_known_answers
from venire.model.weights import load_model
import psutil

engine = Engine(load_model())
check_known_answers(engine)
if os.fork():
    os.wait()
else:
    print(engine.backend.name, engine.run_model([b"text"]), psutil.Process().num_threads())
"""


def test_forked_process_on_generic_cpu_gives_same_logits_with_one_thread(engine):
    environment = os.environ | {"NUMBA_CPU_NAME": "generic"}
    output = subprocess.check_output(
        [sys.executable, "-c", FORK_PROGRAM], env=environment, text=True
    )
    assert output == f"generic {engine.run_model([b'text'])} 1\n"

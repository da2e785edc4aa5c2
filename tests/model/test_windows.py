"""Models that read pairs, options and long texts, and the combination of their windows."""

from hashlib import sha256
from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.model.samples import ENCODER_OPTIONS, TABLES, generate_encoder
from tests.model.test_encoder import run_segments
from venire.model.engine import Engine
from venire.model.interface import InvalidInputError
from venire.model.kernels.backends import list_supported_backends
from venire.model.known_answers import check_known_answers
from venire.model.reference import ReferenceEngine
from venire.model.transformer.combiners import compute_probabilities, create_combiner
from venire.model.transformer.reference import ACTIVATION_HEADER
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.model.transformer.windows import Windows
from venire.model.weights import InvalidModelError
from venire.protocol.inputs import ModelInput, decode_input
from venire.protocol.limits import (
    DEFAULT_DEADLINE_MS,
    MAX_BATCH_RESULT_SIZE_BYTES,
    MAX_INPUT_SIZE_BYTES,
    SEGMENT_COUNT,
)
from venire.protocol.output import Output, Span, build_output, encode_output

MAX_TOKEN_COUNT = ENCODER_OPTIONS["max_token_count"]
KIND_OPTIONS = {
    "embedding": {},
    "softmax": {"head_kind": "tanh", "label_count": 3},
    "sigmoid": {"head_kind": "relu", "label_count": 3},
    "ranking": {"head_kind": "tanh", "label_count": 1},
    "answer": {"head_kind": "tokens", "label_count": 2},
    "entities": {"head_kind": "tokens", "label_count": 4, "labels": ["O", "I-X", "B-X", "B-Y"]},
}
TOKENIZER = create_tokenizer(TABLES)


def generate_model(kind):
    return generate_encoder("typical", kind, separator_count=1, **KIND_OPTIONS[kind])


def generate_text(word_count):
    return " ".join(Random(word_count).choices(["a", "b", "ab", ".", "é"], k=word_count))


def list_inputs(kind):
    query = "a b" if kind in ("softmax", "ranking", "answer") else None
    texts = map(generate_text, (0, 9, 45, 200))
    return [*(ModelInput(text, query) for text in texts), ModelInput("a b " * 50, query, True)]


def combine_logits(kind, source, compute_logits):
    """Return the output if `compute_logits(window_index, token_index)` gives the head's result."""
    model = generate_model(kind)
    windows = Windows(model.weights.config, TOKENIZER, source)
    combiner, totals = create_combiner(model.manifest, windows), b""
    for index in range(windows.count):
        rows = [*[None] * len(windows.prefix), *windows.get_range(index), None]
        logits = np.array([compute_logits(index, row) for row in rows]) << 16
        totals = combiner.add_window(totals, index, logits.astype(">i4").tobytes())
    return build_output(model.manifest, combiner.encode_result(totals), source.text)


@pytest.fixture(scope="module", params=KIND_OPTIONS)
def engine(request):
    return Engine(generate_model(request.param))


def test_every_backend_matches_reference_and_outputs_fit_manifest(engine):
    manifest = engine.model.manifest
    inputs = list_inputs(manifest.output_kind)
    sources = [item.encode() for item in inputs]
    expected = run_segments(ReferenceEngine(engine.model), sources)
    for backend in list_supported_backends():
        assert run_segments(Engine(engine.model, backend), sources) == expected, backend.name
    for index, outputs in enumerate(expected):
        for source, output in zip(sources, outputs, strict=True):
            assert manifest.is_valid_output(index, output, text_size=len(source))
    outputs = engine.compute_outputs(inputs)
    assert [encode_output(manifest, output) for output in outputs] == expected[-1]
    assert [output.window_count > 1 for output in outputs] == [False, False, True, True, False]
    assert [output.truncated_at is None for output in outputs] == [True] * 4 + [False]
    check_known_answers(engine)


def test_lying_worker_cannot_make_a_later_output_invalid(engine):
    manifest, random = engine.model.manifest, Random(0)
    for size in (0, 3, 90):
        max_size = manifest.compute_max_activation_size(size)
        for _ in range(20):
            source = random.choice([b"." * size, (b"\xff\x01\0\x28" + b"." * size)[:size]])
            totals_size = random.choice([0, 5, max_size // 2, max_size, 2**32 - 1])
            header = ACTIVATION_HEADER.pack(size, totals_size, random.random() < 0.7)
            data = (header + source + random.randbytes(max_size))[
                : random.choice([4, 20, max_size])
            ]
            first_index = random.randrange(SEGMENT_COUNT - 1)
            assert manifest.is_valid_output(first_index, data, text_size=size)
            for index in range(first_index + 1, SEGMENT_COUNT):
                (data,) = engine.run_segment(index, [data])
                assert manifest.is_valid_output(index, data, text_size=size)


def test_activation_that_carries_a_longer_input_is_invalid(engine):
    (activation,) = engine.run_segment(0, [b"a" + b" " * 9])
    assert not engine.model.manifest.is_valid_output(0, activation, text_size=9)


def test_cost_estimates_follow_the_windows():
    manifest = generate_model("embedding").manifest
    window_macs = manifest.estimate_segment_macs(5 * (MAX_TOKEN_COUNT - 2))
    (output,) = Engine(generate_model("embedding")).compute_outputs(["a    " * 1000])
    expected_macs = pytest.approx(output.window_count * window_macs, rel=0.1)
    assert manifest.estimate_segment_macs(5000) == expected_macs
    assert (
        manifest.estimate_activation_macs(manifest.estimate_activation_size(5000)) == expected_macs
    )


@pytest.mark.parametrize(
    "source",
    [
        pytest.param(ModelInput("." * 3000), id="punctuation"),
        pytest.param(ModelInput("a " * 1500), id="short words"),
        pytest.param(ModelInput("a " * 1500, truncate=True), id="truncated"),
        pytest.param(ModelInput("a " * 1500, " a" * (MAX_TOKEN_COUNT // 2 - 4)), id="long query"),
    ],
)
def test_cost_of_a_task_follows_its_tokens_and_not_its_size(source):
    manifest = (model := generate_model("softmax")).manifest
    (output,) = Engine(model).compute_outputs([source])
    expected_macs = output.window_count * manifest.estimate_segment_macs(5 * (MAX_TOKEN_COUNT - 2))
    assert manifest.estimate_input_macs(source.encode()) == pytest.approx(expected_macs, rel=0.3)


def test_default_deadline_grows_with_the_windows_of_a_large_model():
    manifest = generate_model("embedding").manifest
    manifest = replace(
        manifest, profile=replace(manifest.profile, segment_macs_per_token=2 * 10**6)
    )
    assert manifest.compute_default_deadline_ms(b"word " * 1000) == DEFAULT_DEADLINE_MS
    assert manifest.compute_default_deadline_ms(b"." * 2**16) > 5 * DEFAULT_DEADLINE_MS


def test_result_of_any_input_fits_a_log_record(engine):
    size = engine.model.manifest.compute_max_result_size(MAX_INPUT_SIZE_BYTES)
    assert size <= MAX_BATCH_RESULT_SIZE_BYTES


@settings(derandomize=True, deadline=None, max_examples=100)
@given(st.integers(0, 200), st.none() | st.integers(0, MAX_TOKEN_COUNT // 2 - 2))
def test_windows_overlap_and_their_centers_cover_each_token_once(token_count, query_token_count):
    query = None if query_token_count is None else "a " * query_token_count
    config = generate_model("answer").weights.config
    windows = Windows(config, TOKENIZER, ModelInput("b " * token_count, query))
    indices = range(windows.count)
    centers = [token for index in indices for token in windows.get_central_range(index)]
    assert centers == list(range(token_count))
    for index in indices:
        tokens = set(windows.get_range(index))
        assert tokens >= set(windows.get_central_range(index))
        assert len(windows.get_sequence(index).token_ids) <= MAX_TOKEN_COUNT
        if index:
            previous_tokens = set(windows.get_range(index - 1))
            assert tokens & previous_tokens and tokens - previous_tokens


@pytest.mark.parametrize("kind", ["embedding", "softmax", "sigmoid", "ranking"])
def test_long_text_combines_the_outputs_of_its_windows(kind):
    engine, words = Engine(generate_model(kind)), Random(0).choices("ab.", k=150)
    query = "a" if kind == "ranking" else None
    source = ModelInput(" ".join(words), query)
    windows = Windows(engine.model.weights.config, TOKENIZER, source)
    parts = [[words[token] for token in windows.get_range(index)] for index in range(windows.count)]
    inputs = [source, *(ModelInput(" ".join(part), query) for part in parts)]
    actual, *rows = (
        item.embedding or item.logits or [item.score] for item in engine.compute_outputs(inputs)
    )
    mean = np.average(rows, axis=0, weights=list(map(len, parts)))
    if kind == "embedding":
        assert actual == pytest.approx(mean / np.linalg.norm(mean), abs=1e-4)
    elif kind == "softmax":
        assert actual == pytest.approx(mean, abs=0.5)
    else:
        assert list(actual) == np.max(rows, axis=0).tolist()


def test_truncated_text_gives_the_output_of_the_bytes_that_were_read():
    engine, text = Engine(generate_model("embedding")), "é a " * 30
    truncated, whole = engine.compute_outputs([ModelInput(text, truncate=True), text])
    (prefix,) = engine.compute_outputs([text.encode()[: truncated.truncated_at].decode()])
    assert (prefix.embedding, prefix.token_count) == (truncated.embedding, MAX_TOKEN_COUNT)
    assert (truncated.token_count, whole.token_count, whole.truncated_at) == (62, 62, None)


def test_query_of_more_than_half_a_window_is_a_certified_error():
    inputs = [ModelInput("b", "a " * count) for count in (18, 19)]
    valid, too_long = Engine(generate_model("ranking")).compute_outputs(inputs)
    assert (valid.error, too_long) == (None, Output(token_count=23, error="query_too_long"))


@pytest.mark.parametrize(
    ("null_logits", "expected_texts"), [((9, 9, 9), []), ((9, 4, 9), ["é b"]), ((5, 5, 5), ["é b"])]
)
def test_best_span_of_any_window_is_the_answer_unless_every_window_declines(
    null_logits, expected_texts
):
    def compute_logits(window_index, token_index):
        if token_index is None:
            return [null_logits[window_index]] * 2
        # Token 75 would be a better end, but it precedes the start.
        return {10: [4, 4], 75: [-9, 8], 80: [5, 0], 81: [0, 5]}.get(token_index, [0, 0])

    output = combine_logits("answer", ModelInput("é b " * 42, "a"), compute_logits)
    assert [span.text for span in output.spans] == expected_texts
    assert [span.start for span in output.spans] == [200] * len(expected_texts)


def test_entities_follow_first_tokens_of_words_across_windows():
    # The first window's center ends after token 32.
    text = "a " * 30 + "é abb b a a b " + "a " * 20
    labels = {30: 2, 31: 1, 32: 0, 33: 3, 34: 1, 35: 2, 36: 3, 37: 1}

    def compute_logits(window_index, token_index):
        is_central = token_index is not None and (token_index > 32) == window_index
        return 30 * np.eye(4, dtype=int)[labels.get(token_index, 0) if is_central else 3]

    assert combine_logits("entities", ModelInput(text), compute_logits).spans == (
        Span(60, 68, "é abb b", 1.0, "X"),
        Span(69, 70, "a", 1.0, "X"),
        Span(71, 72, "a", 1.0, "Y"),
        Span(73, 74, "b", 1.0, "X"),
    )


def test_probabilities_approximate_softmax():
    logits = np.array([[0, 0, 0], [1.5, -2, 0.25], [-32768, 32767, 32766]])
    powers = np.exp(logits - logits.max(axis=1, keepdims=True))
    actual = compute_probabilities((logits * 2**16).astype(np.int64)) / 2**30
    assert actual == pytest.approx(powers / powers.sum(axis=1, keepdims=True), abs=1e-4)


def test_arithmetic_of_windows_never_changes():
    checksums = {}
    for kind in KIND_OPTIONS:
        sources = [item.encode() for item in list_inputs(kind)]
        outputs = run_segments(ReferenceEngine(generate_model(kind)), sources)
        checksums[kind] = sha256(b"".join(map(b"".join, outputs))).hexdigest()[:8]
    assert checksums == {
        "embedding": "bf3bc28e",
        "softmax": "e668ed31",
        "sigmoid": "5a95ba19",
        "ranking": "6497cd38",
        "answer": "7b488674",
        "entities": "aa2e4d99",
    }


@settings(derandomize=True, max_examples=200)
@given(st.text(), st.none() | st.text(), st.booleans())
def test_encoding_of_inputs_is_unambiguous(text, query, truncate):
    source = ModelInput(text, query, truncate)
    assert decode_input(source.encode()) == source
    if not source.is_plain:
        with pytest.raises(UnicodeDecodeError):
            source.encode().decode()


@pytest.mark.parametrize(
    ("kind", "source", "expected_error"),
    [
        (None, ModelInput("a", truncate=True), "neither query nor truncate"),
        ("answer", ModelInput("a"), "needs a query"),
        ("embedding", ModelInput("a", ""), "accepts no query"),
        ("embedding", ModelInput(" " * MAX_INPUT_SIZE_BYTES + "a"), "above MAX_INPUT_SIZE_BYTES"),
    ],
)
def test_input_that_the_model_cannot_read_is_refused(kind, source, expected_error):
    engine = ReferenceEngine(generate_model(kind) if kind else generate_encoder("zero"))
    with pytest.raises(InvalidInputError, match=expected_error):
        engine.compute_outputs([source])


def test_head_that_contradicts_the_output_kind_is_refused():
    with pytest.raises(InvalidModelError, match="output_kind='answer'"):
        generate_encoder("zero", "answer", head_kind="tanh", label_count=2, separator_count=1)

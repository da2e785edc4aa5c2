import json
import sys

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.model.checkpoints import write_checkpoint
from venire.model.importing.options import CheckpointError
from venire.model.importing.tables import extract_tables
from venire.model.importing.tokenizer import load_source_tokenizer
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.protocol.manifest import MAX_TOKENS_PER_BYTE

TEXT_PARTS = [
    *("agree", "MENT", "[SEP]", "[sep]", "##", "a" * 50, "aaaaaaa", "ab", " law", "'s", "'ll"),
    *("<mask>", "</s>", "<UNK>", "\u226eunk>", "\r\n", "  ", "e\u0301", "\u0915\u094d"),
    *"aZ0 .\t\n\0\x85\xa0\xad\xc9\u0301\u0130\u03a3\u2260\u200b\u3000\ufffd中한\uf900\U0001f642",
    *"b'\x01\xaa\u0315\u0341\u0600\u0903\u094d\u0958\u200c\u200d\u2029\u2122\u2581\ufdfa",
]
TEXTS = st.lists(st.sampled_from(TEXT_PARTS) | st.text(max_size=2), max_size=12).map("".join)
OPTIONS = {
    "uncased": ("bert", {"do_lower_case": True}),
    "cased": ("bert", {"do_lower_case": False}),
    "mpnet": ("mpnet", {}),
    "byte_pairs": ("roberta", {}),
    "prefix_space": ("roberta", {"add_prefix_space": True}),
    "unigram": ("xlm-roberta", {}),
}


def load_with_options(directory, model_type, options):
    write_checkpoint(directory, model_type, layer_count=1)
    (directory / "tokenizer_config.json").write_text(json.dumps(options))
    return load_source_tokenizer(directory)


@pytest.fixture(scope="module", params=OPTIONS)
def tokenizers(request, tmp_path_factory):
    source = load_with_options(tmp_path_factory.mktemp("checkpoint"), *OPTIONS[request.param])
    is_uncased = request.param in ("uncased", "mpnet")
    assert (source.encode("LAW").ids == source.encode("law").ids) == is_uncased
    tables = extract_tables(source)
    return source, create_tokenizer(tables), tables


@settings(derandomize=True, deadline=None, max_examples=300)
@given(TEXTS)
# A conjunct, an emoji sequence and a prepended mark each extend a cluster beyond a lookup's size.
@example("\u0915\u094d\u0958\u0315 \u0958\u0315")
@example("\U0001f642\u200d\u2122\u0301 \u2122\u0301")
@example("\u0600\xaa\u0301 \xaa\u0301")
@example("a \u2029<mask> a")
def test_tokens_equal_those_of_tokenizers(tokenizers, text):
    source, tokenizer, _ = tokenizers
    expected_ids = source.encode(text).ids
    assert tokenizer.encode_text(text.encode()) == expected_ids
    assert [item.token_id for item in tokenizer.locate_tokens(text.encode())] == expected_ids[1:-1]


@settings(derandomize=True, deadline=None, max_examples=100)
@given(TEXTS.map(str.encode) | st.binary(max_size=20))
def test_tokens_of_any_bytes_are_bounded_and_have_ordered_offsets(tokenizers, data):
    tokens, valid_data = tokenizers[1].locate_tokens(data), data.decode(errors="ignore").encode()
    assert len(tokens) <= MAX_TOKENS_PER_BYTE * len(data)
    assert [item.start for item in tokens] == sorted(item.start for item in tokens)
    for _, start, end, _ in tokens:
        assert start <= end <= len(valid_data)
        assert valid_data[start:end].decode() in valid_data.decode()


def test_offsets_count_bytes_of_the_original_text(tokenizers):
    data = "\xaa\u0301 Zürich 中 law".encode()
    token = tokenizers[1].locate_tokens(data)[-1]
    assert (token.start, token.end, token.is_word_start) == (len(data) - 3, len(data), True)


@pytest.mark.parametrize("unit", ["a", " ", "ab", "\ufdfa", "\u0301", "\u0915\u094d", "<s>"])
def test_steps_grow_linearly_on_repetitive_text(tokenizers, unit):
    def count_lines(repeat_count):
        line_count = 0

        def trace_line(frame, event, argument):
            nonlocal line_count
            line_count += 1
            return trace_line

        previous_trace = sys.gettrace()
        sys.settrace(trace_line)
        try:
            tokenizers[1].locate_tokens((unit * repeat_count).encode())
        finally:
            sys.settrace(previous_trace)
        return line_count

    assert count_lines(1024) < 4.5 * count_lines(256)


def test_tables_that_could_fail_a_node_are_refused(tokenizers):
    tables = tokenizers[2]
    if byte_pairs := tables.byte_pairs:
        with pytest.raises(ValueError, match="a merge has a token ID"):
            replace(tables, byte_pairs=replace(byte_pairs, merges=((0, 999),)))
        with pytest.raises(ValueError, match="lacks the token '<s><s>'"):
            replace(tables, byte_pairs=replace(byte_pairs, merges=((0, 0),)))
    elif unigram := tables.unigram:
        with pytest.raises(ValueError, match="magnitude of each score"):
            replace(tables, unigram=replace(unigram, scores=b"\xff" * len(unigram.scores)))
        with pytest.raises(ValueError, match="expands to 7 characters"):
            replace(unigram, replacements={"a": "b" * 7})
    else:
        with pytest.raises(ValueError, match="lacks the token '<x>'"):
            replace(tables, normalized_literal_tokens=("<x>",))


@pytest.mark.parametrize(
    ("model_type", "options", "expected_error"),
    [
        ("xlm-roberta", {"add_prefix_space": False}, "'never'"),
        ("mpnet", {"added_tokens_decoder": {"0": {"content": "<s>", "normalized": True}}}, "'<s>'"),
        ("roberta", {"mask_token": {"content": "<mask>", "rstrip": True}}, "'<mask>'"),
    ],
)
def test_option_that_cannot_be_applied_is_named(tmp_path, model_type, options, expected_error):
    with pytest.raises(CheckpointError, match=expected_error):
        extract_tables(load_with_options(tmp_path, model_type, options))

from hashlib import sha256

import numpy as np
import pytest

from tests.model.samples import CLAUSES
from venire.model.architecture import LAYER_COUNT, MACS_PER_LAYER
from venire.model.features import WORD_SEED, extract_buckets, hash_bytes
from venire.model.known_answers import KNOWN_TEXTS
from venire.model.reference import ReferenceEngine, embed_text, run_layer
from venire.model.weights import derive_earlier_model
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.protocol.manifest import encode_logits


def test_model_costs_at_least_29_million_macs():
    assert LAYER_COUNT == 48
    assert LAYER_COUNT * MACS_PER_LAYER == 29_491_200


def test_shipped_model_classifies_sample_clauses(model):
    outputs = ReferenceEngine(model).run_model(list(CLAUSES.values()))
    assert [model.manifest.select_label(logits) for logits in outputs] == list(CLAUSES)


@pytest.mark.parametrize(
    ("is_earlier", "id_prefix"), [(True, "bcd9bdff900d0209"), (False, "1bcb9c2d2dfa04e0")]
)
def test_outputs_of_model_id_never_change(model, is_earlier, id_prefix):
    """A change to the arithmetic needs a new arithmetic version, and so a new model ID."""
    model = derive_earlier_model(model) if is_earlier else model
    outputs = ReferenceEngine(model).run_model([*KNOWN_TEXTS, *CLAUSES.values()])
    digest = sha256(b"".join(map(encode_logits, outputs))).hexdigest()
    assert (model.model_id.hex()[:16], digest[:16]) == (id_prefix, "b1cf4876cee259c5")


def test_every_layer_changes_activation_of_every_request(model):
    texts = [b"", *CLAUSES.values()]
    state = np.stack([embed_text(model.weights.embeddings, text) for text in texts])
    for layer_index in range(LAYER_COUNT):
        next_state = run_layer(model.weights, layer_index, state)
        changed_fractions = (next_state != state).mean(axis=(1, 2))
        assert changed_fractions.min() > 0.05, layer_index
        state = next_state


def test_hash_bytes_is_fnv1a():
    assert hash_bytes(b"foobar", WORD_SEED) == 0xBF9CF968


def test_features_ignore_ascii_case_and_whitespace_style():
    assert extract_buckets(b" GOVERNING\r\n\tLaw .") == extract_buckets(b"governing law.")


def test_features_ignore_word_processor_typography():
    typeset_text = "the\u00a0\u201cBuyer\u2019s\u201d\u202fgoods".encode()
    assert extract_buckets(typeset_text) == extract_buckets(b"""the "Buyer's" goods""")


@pytest.mark.parametrize(
    ("first", "second"),
    [("É", "é"), ("a b", "b a"), ("30", "60"), ("a\0", "a"), ("a.", "a,")],
)
def test_features_distinguish_other_differences(first, second):
    assert set(extract_buckets(first.encode())) != set(extract_buckets(second.encode()))


def test_last_byte_of_longest_text_changes_logits(model):
    prefix = (b" ".join(CLAUSES.values()) * 200)[: MAX_TEXT_SIZE_BYTES - 1]
    first, second = ReferenceEngine(model).run_model([prefix + b" ", prefix + b"%"])
    assert first != second

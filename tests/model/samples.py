"""Clauses written for these tests (model-labeled), and generators of extreme tensors."""

import tempfile
from pathlib import Path

import numpy as np

from venire.model.architecture import MAX_BIAS_MAGNITUDE
from venire.model.transformer.architecture import EncoderConfig
from venire.model.transformer.tokenizers.tables import TokenizerTables
from venire.model.transformer.weights import Description, describe_encoder_tensors
from venire.model.weights import (
    Weights,
    build_encoder_model,
    build_model,
    describe_tensors,
    read_model,
    save_model,
)

CLAUSES = {
    "governing_law": b"This Agreement shall be governed by the laws of the State of Oregon.",
    "anti_assignment": b"Neither party may assign this Agreement without prior written consent.",
    "insurance": b"Vendor shall maintain general liability insurance of $2,000,000 per occurrence.",
    "audit_rights": b"Buyer may inspect and audit the books and records during business hours.",
    "cap_on_liability": b"In no event shall either party be liable for consequential damages.",
}
PATTERNS = ("random", "extreme", "maximum", "minimum", "sparse", "small", "zero")
ENCODER_OPTIONS = {
    "layer_count": 3,
    "channel_count": 40,
    "head_count": 3,
    "head_channel_count": 20,
    "hidden_channel_count": 70,
    "max_token_count": 40,
    "head_kind": "mean_embedding",
    "label_count": 0,
}
TYPICAL_LIMITS = {
    "bias": 500,
    "multipliers": 8000,
    "gains": 8000,
    "head_gains": 8000,
    "gelu_shift": 5,
    "position_bias": 500,
}
TABLES = TokenizerTables(
    vocabulary=("[UNK]", "[CLS]", "[SEP]", "a", "b", ".", "##a", "##b"),
    start_token="[CLS]",
    end_token="[SEP]",
    unknown_token="[UNK]",
    literal_tokens=("[SEP]",),
    deleted_ranges=((0, 8),),
    replacements={},
    isolated_ranges=((33, 47),),
)


def encode_model(model):
    with tempfile.TemporaryDirectory() as directory:
        save_model(model, path := Path(directory, "model"))
        return path.read_bytes()


def decode_model(data):
    with tempfile.TemporaryFile() as file:
        file.write(data)
        file.seek(0)
        return read_model(file)


def generate_int8(random, shape, pattern):
    values = random.integers(-128, 128, shape, np.int8)
    match pattern:
        case "random":
            return values
        case "extreme":
            return values >> 7 ^ 127
        case "sparse":
            return values * (np.abs(values.astype(np.int16)) > 125)
        case "small":
            return values >> 5
    return np.full(shape, {"maximum": 127, "minimum": -128, "zero": 0}[pattern], np.int8)


def generate_model(pattern, label_count=3):
    random = np.random.default_rng(0)
    bias_factor = 37 if pattern in ("random", "small") else MAX_BIAS_MAGNITUDE // 128
    tensors = {}
    for name, (dtype, shape, _) in describe_tensors(label_count).items():
        values = generate_int8(random, shape, pattern).astype(dtype)
        tensors[name] = values * bias_factor if name.endswith("_bias") else values
    return build_model(Weights(**tensors), [f"label_{index}" for index in range(label_count)])


def generate_encoder(pattern, output_kind=None, labels=None, **options):
    """Return an encoder. Only the pattern "typical" keeps most values from saturating."""
    config = EncoderConfig(**ENCODER_OPTIONS | options)
    # NumPy keeps the stream of this generator the same in every release.
    random = np.random.RandomState(0)
    tensors = {}
    for name, (dtype, shape, limit) in describe_encoder_tensors(
        config, len(TABLES.vocabulary)
    ).items():
        if pattern == "typical":
            limit = TYPICAL_LIMITS.get(name.rpartition(".")[2], limit)
        high = limit or np.iinfo(dtype).max
        low = max(-limit if limit else -high - 1, np.iinfo(dtype).min)
        values = random.randint(low, high + 1, shape)
        if pattern == "extreme":
            values = np.where(values % 2, low, high)
        elif pattern in ("minimum", "zero"):
            # The largest inputs and the smallest weights give the largest dot product.
            is_low = name.endswith("project.matrix")
            values[:] = 0 if pattern == "zero" else low if is_low else high
        tensors[name] = values.astype(dtype)
    return build_encoder_model(
        Description(config, TABLES),
        tensors.items(),
        labels or [f"label_{index}" for index in range(config.label_count)],
        output_kind=output_kind or ("softmax" if config.label_count else "embedding"),
        min_confidence_percent=80,
    )

"""Clauses written for these tests (model-labeled), and generators of extreme tensors."""

import numpy as np

from venire.model.architecture import MAX_BIAS_MAGNITUDE
from venire.model.weights import Weights, build_model, describe_tensors

CLAUSES = {
    "governing_law": b"This Agreement shall be governed by the laws of the State of Oregon.",
    "anti_assignment": b"Neither party may assign this Agreement without prior written consent.",
    "insurance": b"Vendor shall maintain general liability insurance of $2,000,000 per occurrence.",
    "audit_rights": b"Buyer may inspect and audit the books and records during business hours.",
    "cap_on_liability": b"In no event shall either party be liable for consequential damages.",
}
PATTERNS = ("random", "extreme", "maximum", "minimum", "sparse", "small", "zero")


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
    for name, (dtype, shape) in describe_tensors(label_count).items():
        values = generate_int8(random, shape, pattern).astype(dtype)
        tensors[name] = values * bias_factor if name.endswith("_bias") else values
    return build_model(Weights(**tensors), [f"label_{index}" for index in range(label_count)])

"""The presentation of categories. The browser verifier reads the same categories.json."""

from importlib.resources import files
from typing import Final

import msgspec


class Categories(msgspec.Struct, frozen=True):
    # The shipped model's labels that do not read well with spaces for underscores.
    titles: dict[str, str]
    # By model ID: the labels for which training/evaluate_contracts.py finds under 60% precision.
    unreliable_labels: dict[str, list[str]]
    # A summary links a category that was not identified to its closest clause of at least this
    # confidence. With the shipped model about half of these links are right.
    min_candidate_confidence: float


CATEGORIES: Final = msgspec.json.decode(
    files("venire.review").joinpath("categories.json").read_bytes(), type=Categories
)


def format_category(label: str) -> str:
    return CATEGORIES.titles.get(label, label[:1].upper() + label[1:].replace("_", " "))


def format_confidence(confidence: float) -> str:
    """Round down, so that a value below a threshold is never shown as reaching it."""
    return f"{confidence:.4f}"[:-2]

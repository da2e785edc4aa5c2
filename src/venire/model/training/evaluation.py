"""Accuracy of the integer model, computed by the engine that nodes run."""

from collections.abc import Iterable

from venire.model.datasets import Example
from venire.model.engine import Engine
from venire.model.weights import Model


def count_correct_labels(model: Model, examples: Iterable[Example]) -> int:
    engine = Engine(model)
    return sum(
        model.manifest.select_label(engine.run_model([example.text.encode()])[0]) == example.label
        for example in examples
    )

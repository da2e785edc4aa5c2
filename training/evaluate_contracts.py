"""Print the precision and recall of the categories that `venire review` would report.

Usage: python training/evaluate_contracts.py CLAUSES.jsonl [--model FILE]

CLAUSES.jsonl is tuning.jsonl or evaluation.jsonl of prepare_cuad.py.
"""

import argparse
from pathlib import Path
from typing import NamedTuple

from venire.model.datasets import TextRecord, read_records
from venire.model.engine import Engine
from venire.model.weights import DEFAULT_MODEL_PATH, load_model
from venire.review.structure import is_heading


class Clause(TextRecord):
    labels: list[str]
    contract_id: str


class Prediction(NamedTuple):
    clause: Clause
    label: str
    confidence: float


def print_scores(title, predictions, clauses, labels, *, min_confidence):
    """Print one table row. Its last column counts a category once for each contract that has it."""
    reported = [
        item for item in predictions if item.label in labels and item.confidence >= min_confidence
    ]
    correct = [item for item in reported if item.label in item.clause.labels]
    expected = [clause for clause in clauses if labels.intersection(clause.labels)]
    found_pairs = {(item.clause.contract_id, item.label) for item in correct}
    expected_pairs = {
        (clause.contract_id, label)
        for clause in expected
        for label in labels.intersection(clause.labels)
    }
    print(
        f"| {title} | {len(reported)} | {len(correct) / max(len(reported), 1):.1%} "
        f"| {len(correct) / max(len(expected), 1):.1%} of {len(expected)} "
        f"| {len(found_pairs) / max(len(expected_pairs), 1):.1%} of {len(expected_pairs)} |"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clauses_path", type=Path)
    parser.add_argument("--model", type=Path, default=DEFAULT_MODEL_PATH)
    arguments = parser.parse_args()
    engine = Engine(load_model(arguments.model))
    manifest = engine.model.manifest
    clauses = list(read_records(arguments.clauses_path, Clause))
    predictions = [
        Prediction(clause, output.label, output.confidence)
        for clause in clauses
        if not is_heading(clause.text)
        for output in engine.compute_outputs([clause.text])
    ]
    print("| Threshold or label | Reported | Precision | Recall of clauses | Of categories |")
    for threshold in (0.5, 0.6, 0.7, 0.8, 0.9, 1):
        print_scores(
            threshold, predictions, clauses, set(manifest.labels), min_confidence=threshold
        )
    for label in manifest.labels:
        print_scores(label, predictions, clauses, {label}, min_confidence=manifest.min_confidence)


if __name__ == "__main__":
    main()

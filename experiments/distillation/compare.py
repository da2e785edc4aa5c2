"""Print the precision and recall of models on whole contracts, alone and added to the teacher.

Usage: python -m experiments.distillation.compare PREPARED_DIRECTORY MODEL_FILE...
"""

import argparse
from pathlib import Path

import numpy as np

from training.evaluate_contracts import Clause
from venire.model.datasets import read_records
from venire.model.engine import Engine
from venire.model.weights import load_model
from venire.protocol.output import TARGET_LOGIT
from venire.review.structure import is_heading


def print_scores(title, clauses, scores, labels, selected_labels):
    scores = np.where(np.isin(labels, selected_labels), scores, -np.inf)
    scores[[is_heading(clause.text) for clause in clauses]] = -np.inf
    order = np.argsort(-scores.max(axis=1))
    is_correct = np.array([labels[scores[row].argmax()] in clauses[row].labels for row in order])
    expected_count = sum(not set(selected_labels).isdisjoint(clause.labels) for clause in clauses)
    precisions = is_correct.cumsum() / np.arange(1, len(order) + 1)
    recalls = is_correct.cumsum() / expected_count
    print(
        f"| {title} | {len(selected_labels)} | {precisions[is_correct].sum() / expected_count:.1%} "
        f"| {recalls[precisions >= 0.85].max(initial=0):.1%} "
        f"| {precisions[recalls >= 0.6].max(initial=0):.1%} |"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("model_paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    clauses = list(read_records(arguments.directory / "evaluation.jsonl", Clause))
    teacher = 1 / (1 + np.exp(-np.load(arguments.directory / "evaluation-teacher.npy")))
    print("| Model | Labels | Average precision | Recall at 85% precision | Precision at 60% |")
    for path in arguments.model_paths:
        engine = Engine(load_model(path))
        labels = engine.model.manifest.labels
        scores = np.array(engine.run_model([item.text.encode() for item in clauses])) / TARGET_LOGIT
        variants = {path.stem: scores}
        if scores.shape == teacher.shape:
            variants |= {"teacher": teacher, f"{path.stem} + teacher": scores + teacher / 2}
        for selected_labels in dict.fromkeys([load_model().manifest.labels, labels]):
            for title, variant in variants.items():
                print_scores(title, clauses, variant, labels, selected_labels)


if __name__ == "__main__":
    main()

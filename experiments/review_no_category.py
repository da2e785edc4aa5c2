"""Compare rules that decide whether a clause is in none of a model's categories.

Usage: review_no_category.py TRAIN.jsonl VALIDATION.jsonl CONTRACT... [--model FILE]

Positives are the validation clauses with a label that the model has. Negatives are the contracts'
clauses, other than headings, that overlap no training clause with such a label.
"""

import argparse
import re
from pathlib import Path

import numpy as np

from venire.model.datasets import Example, read_records
from venire.model.engine import Engine
from venire.model.weights import DEFAULT_MODEL_PATH, load_model
from venire.review.document import read_document
from venire.review.structure import is_heading

# Labeled clauses are about 11% of the text of CUAD's contracts.
NEGATIVES_PER_POSITIVE = 8
# The softmax temperature that cross-validation fitted to the models in journal/review.md.
LOGIT_SCALE = 86_016


def normalize_text(text):
    return re.sub(r"\W", "", text.lower())


def collect_negatives(contract_paths, examples):
    labeled_texts = [normalize_text(example.text) for example in examples]
    negatives = []
    for path in contract_paths:
        clauses = read_document(path).clauses
        content = "".join(map(normalize_text, clauses))
        is_labeled = np.zeros(len(content), bool)
        for text in labeled_texts:
            if (start := content.find(text)) >= 0:
                is_labeled[start : start + len(text)] = True
        start = 0
        for clause in clauses:
            end = start + len(normalize_text(clause))
            if not is_labeled[start:end].any() and not is_heading(clause):
                negatives.append(clause)
            start = end
    return negatives


def compute_scores(logits):
    ordered = np.sort(logits, axis=1)
    energy = np.logaddexp.reduce(logits, axis=1)
    return {
        "probability": np.exp(ordered[:, -1] - energy),
        "margin": ordered[:, -1] - ordered[:, -2],
        "largest logit": ordered[:, -1],
        "energy": energy,
        "standard score": (ordered[:, -1] - logits.mean(axis=1)) / logits.std(axis=1),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("train_path", type=Path)
    parser.add_argument("validation_path", type=Path)
    parser.add_argument("contract_paths", type=Path, nargs="+")
    parser.add_argument("--model", type=Path, default=DEFAULT_MODEL_PATH)
    arguments = parser.parse_args()
    engine = Engine(load_model(arguments.model))
    labels = engine.model.manifest.labels

    def read_examples(path):
        return [example for example in read_records(path, Example) if example.label in labels]

    def compute_logits(texts):
        return np.array(engine.run_model([text.encode() for text in texts])) / LOGIT_SCALE

    positives = read_examples(arguments.validation_path)
    negatives = collect_negatives(arguments.contract_paths, read_examples(arguments.train_path))
    logits = compute_logits(example.text for example in positives)
    is_correct = logits.argmax(axis=1) == [labels.index(example.label) for example in positives]
    positive_scores = compute_scores(logits)
    negative_scores = compute_scores(compute_logits(negatives))
    print(
        f"{len(positives)} positives, {is_correct.mean():.1%} correct; {len(negatives)} negatives"
    )

    print("| Score | AUROC | Negatives labeled at 60 / 70 / 80% of positives correctly labeled |")
    for name, scores in positive_scores.items():
        area = (scores[:, None] > negative_scores[name]).mean()
        descending = np.sort(scores[is_correct])[::-1]
        rates = [
            (negative_scores[name] >= descending[int(recall * len(positives))]).mean()
            for recall in (0.6, 0.7, 0.8)
        ]
        print(f"| {name} | {area:.3f} | {' / '.join(f'{rate:.1%}' for rate in rates)} |")

    print("| Threshold | Correct | Wrong | Negatives labeled | Precision | F1 |")
    for threshold in (0, 0.5, 0.8, 0.9, 0.95, 0.98, 0.99, 0.995, 0.999):
        is_kept = positive_scores["probability"] >= threshold
        recall, error_rate = (is_kept & is_correct).mean(), (is_kept & ~is_correct).mean()
        false_rate = (negative_scores["probability"] >= threshold).mean()
        precision = recall / (recall + error_rate + NEGATIVES_PER_POSITIVE * false_rate)
        print(
            f"| {threshold} | {recall:.1%} | {error_rate:.1%} | {false_rate:.1%} "
            f"| {precision:.0%} | {2 * precision * recall / (precision + recall):.2f} |"
        )


if __name__ == "__main__":
    main()

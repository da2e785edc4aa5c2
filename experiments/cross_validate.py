"""Estimate accuracy by cross-validation, with each contract in a single fold.

Usage: python experiments/cross_validate.py TRAIN.jsonl
"""

import argparse
import zlib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from venire.model.datasets import Example, read_records
from venire.model.engine import Engine
from venire.model.training.trainer import train_model

FOLD_COUNT = 5


class Clause(Example):
    contract_id: str

    def compute_fold_index(self):
        return zlib.crc32(self.contract_id.encode()) % FOLD_COUNT


def predict_fold(clauses, fold_index):
    """Return the logits and correct label indices of a fold, after training on the other folds."""
    model = train_model([clause for clause in clauses if clause.compute_fold_index() != fold_index])
    held_out = [clause for clause in clauses if clause.compute_fold_index() == fold_index]
    logits = Engine(model).run_model([clause.text.encode() for clause in held_out])
    return logits, [model.manifest.labels.index(clause.label) for clause in held_out]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clauses_path", type=Path)
    clauses = list(read_records(parser.parse_args().clauses_path, Clause))
    with ProcessPoolExecutor(FOLD_COUNT) as executor:
        fold_indices = sorted(set(map(Clause.compute_fold_index, clauses)))
        folds = executor.map(partial(predict_fold, clauses), fold_indices)
        logits, label_indices = map(np.concatenate, zip(*folds, strict=True))

    is_correct = logits.argmax(axis=1) == label_indices
    print(f"accuracy: {is_correct.mean():.2%} of {len(clauses)} clauses")


if __name__ == "__main__":
    main()

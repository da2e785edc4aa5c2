"""Train the shipped architecture on the mean of the labels and the teacher's probabilities.

Usage: python -m experiments.distillation.student PREPARED_DIRECTORY OUTPUT_FILE
"""

import argparse
from functools import partial
from pathlib import Path

import numpy as np

from venire.model.datasets import Example, read_records
from venire.model.training import trainer, weighting
from venire.model.training.network import NetworkPass
from venire.model.weights import save_model
from venire.protocol.output import TARGET_LOGIT


def compute_batch_gradients(executor, tensors, inputs, targets, columns):
    """`columns` holds each text's loss weight, and then the teacher's probabilities."""

    def compute_shard_gradients(shard):
        network_pass = NetworkPass(tensors, inputs[shard])
        soft_targets = (targets[shard] + columns[shard, 1:]) / 2
        errors = network_pass.logits / TARGET_LOGIT - soft_targets
        # Near 0 and 1 the loss is a hinge, as in the trainer.
        errors[(soft_targets < 0.05) & (errors < 0) | (soft_targets > 0.9) & (errors > 0)] = 0
        weighted_errors = errors * columns[shard, :1]
        return (weighted_errors * errors).sum(), network_pass.compute_gradients(weighted_errors)

    shards = slice(0, None, 2), slice(1, None, 2)
    losses, (first, second) = zip(*executor.map(compute_shard_gradients, shards), strict=True)
    return sum(losses), {name: first[name] + second[name] for name in first}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    probabilities = 1 / (1 + np.exp(-np.load(arguments.directory / "examples-teacher.npy")))
    trainer.compute_batch_gradients = compute_batch_gradients
    trainer.compute_loss_weights = lambda targets: np.hstack(
        [weighting.compute_loss_weights(targets), probabilities]
    )
    examples = list(read_records(arguments.directory / "examples.jsonl", Example))
    model = trainer.train_model(examples, report_progress=partial(print, flush=True))
    save_model(model, arguments.output_path)


if __name__ == "__main__":
    main()

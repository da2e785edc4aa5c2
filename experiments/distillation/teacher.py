"""Fit a perceptron to clause embeddings, and store its logits for each output of prepare_cuad.py.

Usage: python -m experiments.distillation.teacher PREPARED_DIRECTORY EMBEDDING_MODEL_FILE

It needs `torch`, which the lock file omits.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from venire.model.datasets import Example, TextRecord, collect_labels, read_records
from venire.model.engine import Engine
from venire.model.training.trainer import merge_examples
from venire.model.weights import load_model

BATCH_SIZE = 128
STEP_COUNT = 5000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("model_path", type=Path)
    arguments = parser.parse_args()
    import torch
    from torch import nn

    torch.manual_seed(0)
    directory, engine = arguments.directory, Engine(load_model(arguments.model_path))

    def embed_text(text):
        (output,) = engine.compute_outputs([text])
        return embed_text(text[: len(text) // 2]) if output.error else np.float32(output.embedding)

    def embed_texts(texts):
        with ThreadPoolExecutor(3) as executor:
            embeddings = np.array(list(executor.map(embed_text, texts)))
        return torch.tensor(embeddings) * embeddings.shape[1] ** 0.5

    examples = list(read_records(directory / "examples.jsonl", Example))
    texts, targets = merge_examples(examples, collect_labels(examples))
    splits = {"examples": embed_texts(map(bytes.decode, texts))}
    for name in ("tuning", "evaluation"):
        records = read_records(directory / f"{name}.jsonl", TextRecord)
        splits[name] = embed_texts(record.text for record in records)
    inputs, targets = splits["examples"], torch.tensor(targets).float()
    network = nn.Sequential(
        nn.Dropout(0.1),
        nn.Linear(inputs.shape[1], 1024),
        nn.GELU(),
        nn.Dropout(0.3),
        nn.Linear(1024, targets.shape[1]),
    )
    nn.init.constant_(network[-1].bias, -5)
    optimizer = torch.optim.AdamW(network.parameters(), weight_decay=0.05)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, 2e-3, STEP_COUNT)
    for _ in range(STEP_COUNT):
        batch = torch.randint(len(inputs), (BATCH_SIZE,))
        optimizer.zero_grad()
        nn.BCEWithLogitsLoss(reduction="sum")(network(inputs[batch]), targets[batch]).backward()
        optimizer.step()
        schedule.step()
    for name, embeddings in splits.items():
        np.save(directory / f"{name}-teacher.npy", network.eval()(embeddings).detach().numpy())


if __name__ == "__main__":
    main()

"""Fine-tune a pretrained encoder, and store its logits for `student` and `compare`.

Usage: python -m experiments.distillation.fine_tuned_teacher PREPARED_DIRECTORY SOURCE

It needs `torch` and `transformers`, which the lock file omits, and a CPU with bfloat16.
"""

import argparse
from pathlib import Path

import numpy as np

from venire.model.datasets import Example, TextRecord, collect_labels, read_records
from venire.model.training.trainer import merge_examples

BATCH_SIZE = 32
EPOCH_COUNT = 4
MAX_TOKEN_COUNT = 128


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("source")
    arguments = parser.parse_args()
    import torch
    import transformers

    torch.manual_seed(0)
    random, directory = np.random.default_rng(0), arguments.directory
    examples = list(read_records(directory / "examples.jsonl", Example))
    texts, targets = merge_examples(examples, collect_labels(examples))
    tokenizer = transformers.AutoTokenizer.from_pretrained(arguments.source)
    encoder = transformers.AutoModel.from_pretrained(
        arguments.source, attention_probs_dropout_prob=0.0, hidden_dropout_prob=0.0
    )
    # The last class is "no category".
    head = torch.nn.Linear(encoder.config.hidden_size, targets.shape[1] + 1)

    def tokenize_texts(texts):
        return tokenizer(list(texts), truncation=True, max_length=MAX_TOKEN_COUNT).input_ids

    def split_batches(token_ids, indices):
        """Sorting by length minimizes the padding."""
        indices = sorted(random.permutation(indices), key=lambda i: -len(token_ids[i]) // 16)
        return [indices[start : start + BATCH_SIZE] for start in range(0, len(indices), BATCH_SIZE)]

    def compute_logits(token_ids, batch):
        inputs = {"input_ids": [token_ids[index] for index in batch]}
        inputs = tokenizer.pad(inputs, pad_to_multiple_of=16, return_tensors="pt")
        with torch.autocast("cpu", torch.bfloat16):
            states = encoder(**inputs).last_hidden_state
        mask = inputs.attention_mask[..., None]
        return head((states.float() * mask).sum(1) / mask.sum(1))

    @torch.no_grad()
    def predict_scores(token_ids):
        """Return the probability of any category, scaled by each label's ratio to the largest."""
        scores = np.zeros((len(token_ids), targets.shape[1]), np.float32)
        for batch in split_batches(token_ids, len(token_ids)):
            values = compute_logits(token_ids, batch).softmax(1)[:, :-1]
            scores[batch] = (values * (values.sum(1) / values.amax(1))[:, None]).numpy()
        return scores

    token_ids = tokenize_texts(map(bytes.decode, texts))
    is_negative = ~targets.any(axis=1)
    positives, negatives = np.flatnonzero(~is_negative), np.flatnonzero(is_negative)
    distributions = torch.tensor(np.column_stack([targets, is_negative])).float()
    distributions /= distributions.sum(1, keepdim=True)
    # Each epoch has every positive and a disjoint part of the negatives.
    batches = []
    for part in np.array_split(random.permutation(negatives), EPOCH_COUNT):
        epoch_batches = split_batches(token_ids, np.concatenate([positives, part]))
        random.shuffle(epoch_batches)
        batches += epoch_batches
    optimizer = torch.optim.AdamW(
        [{"params": encoder.parameters()}, {"params": head.parameters()}], fused=True
    )
    schedule = torch.optim.lr_scheduler.OneCycleLR(
        optimizer, [1.5e-4, 3e-3], len(batches), pct_start=0.06, anneal_strategy="linear"
    )
    for step_index, batch in enumerate(batches):
        optimizer.zero_grad()
        loss = torch.nn.CrossEntropyLoss()(compute_logits(token_ids, batch), distributions[batch])
        loss.backward()
        torch.nn.utils.clip_grad_norm_(encoder.encoder.parameters(), 1.0)
        optimizer.step()
        schedule.step()
        if step_index % 100 == 0:
            print(f"step {step_index}/{len(batches)}: loss {loss.item():.3f}", flush=True)
    records = read_records(directory / "evaluation.jsonl", TextRecord)
    splits = {"examples": token_ids, "evaluation": tokenize_texts(item.text for item in records)}
    for name, split_token_ids in splits.items():
        logits = torch.tensor(predict_scores(split_token_ids)).logit(1e-6)
        np.save(directory / f"{name}-teacher.npy", logits.numpy())


if __name__ == "__main__":
    main()

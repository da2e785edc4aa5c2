"""Compare an imported model's tokens and outputs with those of `transformers`.

Usage: python benchmarks/agreement.py SOURCE MODEL_FILE TEXTS.jsonl...

It needs `torch` and `transformers`, which the lock file omits.
"""

import argparse
from pathlib import Path

import numpy as np

from venire.model.datasets import TextRecord, read_records
from venire.model.engine import Engine
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.model.weights import load_model


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source")
    parser.add_argument("model_path", type=Path)
    parser.add_argument("texts_paths", type=Path, nargs="+")
    parser.add_argument("--count", type=int, default=1000)
    arguments = parser.parse_args()
    import torch
    import transformers

    model = load_model(arguments.model_path)
    manifest, config = model.manifest, model.weights.config
    engine, tokenizer = Engine(model), create_tokenizer(model.weights.tokenizer)
    source_tokenizer = transformers.AutoTokenizer.from_pretrained(arguments.source)
    source_type = (
        transformers.AutoModel
        if manifest.is_embedding
        else transformers.AutoModelForSequenceClassification
    )
    source_model = source_type.from_pretrained(arguments.source)
    agreements, equal_token_count, too_long_count = [], 0, 0
    records = (
        record for path in arguments.texts_paths for record in read_records(path, TextRecord)
    )
    for record in records:
        (output,) = engine.compute_outputs([record.text])
        if output.error:
            too_long_count += 1
            continue
        token_ids = source_tokenizer(record.text).input_ids
        equal_token_count += tokenizer.encode_text(record.text.encode()) == token_ids
        with torch.inference_mode():
            expected = source_model(torch.tensor([token_ids]))[0][0].numpy()
        if manifest.is_embedding:
            pooled = expected.mean(axis=0) if config.head_kind == "mean_embedding" else expected[0]
            agreements.append(pooled @ output.embedding / np.linalg.norm(pooled))
        else:
            agreements.append(float(output.label == manifest.labels[expected.argmax()]))
        if len(agreements) == arguments.count:
            break
    measure = "cosine similarity" if manifest.is_embedding else "equal label"
    print(
        f"{arguments.source}: {len(agreements)} texts, {equal_token_count=}, {too_long_count=}; "
        f"{measure}: mean {np.mean(agreements):.5f}, minimum {min(agreements):.5f}"
    )


if __name__ == "__main__":
    main()

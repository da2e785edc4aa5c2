"""Compare an imported model's outputs with those of `transformers`.

Usage: python -m benchmarks.agreement SOURCE MODEL_FILE TEXTS.jsonl...

Each record has a `text` and a `label`, from which a ranking's query is formed. It needs `torch`,
`transformers` and `scipy`, which the lock file omits.
"""

import argparse
from itertools import islice
from pathlib import Path

import numpy as np

from venire.model.datasets import Example, read_records
from venire.model.engine import Engine
from venire.model.weights import load_model
from venire.protocol.inputs import ModelInput
from venire.protocol.manifest import OVERLAP_DIVISOR

CLASS_NAMES = {
    "embedding": "AutoModel",
    "answer": "AutoModelForQuestionAnswering",
    "entities": "AutoModelForTokenClassification",
}
QUESTIONS = ("Who has this obligation?", "For how long, or by when?", "What is not allowed?")
RANKING_GROUP_SIZE = 50


class Source:
    """The float model. It shares no code with the engine, and makes its own windows."""

    def __init__(self, name, model):
        import transformers

        self.config, self.manifest = model.weights.config, model.manifest
        class_name = CLASS_NAMES.get(
            self.manifest.output_kind, "AutoModelForSequenceClassification"
        )
        self.model = getattr(transformers, class_name).from_pretrained(name)
        self.tokenizer = transformers.AutoTokenizer.from_pretrained(name)

    def run_windows(self, item):
        """Yield the encoding and the float outputs of each window."""
        import torch

        texts = [item.text] if item.query is None else [item.query, item.text]
        other_count = len(self.tokenizer([[item.query, ""]] if item.query else [""])[0].ids)
        batch = self.tokenizer(
            *texts,
            truncation="only_second" if item.query else True,
            max_length=self.config.max_token_count,
            stride=(self.config.max_token_count - other_count) // OVERLAP_DIVISOR,
            return_overflowing_tokens=True,
        )
        for index, encoding in enumerate(batch.encodings):
            inputs = {
                name: torch.tensor([batch[name][index]])
                for name in ("input_ids", "token_type_ids")
                if name in batch
            }
            with torch.inference_mode():
                outputs = self.model(**inputs, return_dict=False)
            yield encoding, [tensor[0].numpy() for tensor in outputs]

    def compute_embedding(self, item):
        total = 0
        for encoding, (states, *_) in self.run_windows(item):
            pooled = states.mean(axis=0) if self.config.head_kind == "mean_embedding" else states[0]
            total += pooled / np.linalg.norm(pooled) * (len(encoding.ids) - 2)
        return total / np.linalg.norm(total)

    def find_answer(self, item):
        candidates, null_scores = [], []
        for encoding, (starts, ends) in self.run_windows(item):
            null_scores.append(starts[0] + ends[0])
            is_text = np.array([sequence_id == 1 for sequence_id in encoding.sequence_ids])
            scores = np.where(np.triu(np.outer(is_text, is_text)), starts[:, None] + ends, -np.inf)
            first, last = np.unravel_index(scores.argmax(), scores.shape)
            candidates.append((scores.max(), encoding.offsets[first][0], encoding.offsets[last][1]))
        score, start, end = max(candidates)
        return set() if min(null_scores) > score else {(start, end, None)}

    def create_entity_finder(self):
        import transformers

        pipeline = transformers.pipeline(
            "ner", self.model, tokenizer=self.tokenizer, aggregation_strategy="first"
        )
        return lambda item: {
            (entity["start"], entity["end"], entity["entity_group"])
            for entity in pipeline(item.text)
        }


def list_inputs(kind, examples):
    if kind == "answer":
        return [
            ModelInput(example.text, QUESTIONS[index % len(QUESTIONS)])
            for index, example in enumerate(examples)
        ]
    if kind == "ranking":
        return [
            ModelInput(
                item.text, examples[index - index % RANKING_GROUP_SIZE].label.replace("_", " ")
            )
            for index, item in enumerate(examples)
        ]
    return [ModelInput(example.text) for example in examples]


def list_character_spans(item, output):
    data = item.text.encode()
    return {
        (len(data[: span.start].decode()), len(data[: span.end].decode()), span.label)
        for span in output.spans
    }


def compare_embeddings(source, inputs, outputs):
    actual = np.array([output.embedding for output in outputs])
    expected = np.array(list(map(source.compute_embedding, inputs)))
    # The embeddings of a masked language model all point in nearly one direction.
    for name, center in (("cosine", 0), ("less the mean embedding", expected.mean(axis=0))):
        left, right = actual - center, expected - center
        cosines = np.sum(left * right, 1) / np.linalg.norm(left, 2, 1) / np.linalg.norm(right, 2, 1)
        print(f"{name}: mean {cosines.mean():.5f}, minimum {cosines.min():.5f}")


def compare_spans(source, inputs, outputs):
    is_answer = source.manifest.output_kind == "answer"
    expected = list(map(source.find_answer if is_answer else source.create_entity_finder(), inputs))
    actual = list(map(list_character_spans, inputs, outputs))
    common_count = sum(map(len, map(set.intersection, actual, expected)))
    print(
        f"equal spans: {np.mean(list(map(set.__eq__, actual, expected))):.1%} of the texts, of "
        f"which the float model leaves {expected.count(set())} without one; "
        f"F1 {2 * common_count / sum(map(len, actual + expected)):.4f} "
        f"over {sum(map(len, expected))} spans"
    )


def compare_scores(source, inputs, outputs):
    from scipy.stats import spearmanr

    expected = [max(logits[0] for _, (logits,) in source.run_windows(item)) for item in inputs]
    pairs = np.array([[output.score for output in outputs], expected]).T
    groups = np.array_split(pairs, len(pairs) // RANKING_GROUP_SIZE)
    correlations = [spearmanr(group).statistic for group in groups]
    print(
        f"Spearman: {spearmanr(pairs).statistic:.4f} over all pairs; for each query, mean "
        f"{np.mean(correlations):.4f} and minimum {min(correlations):.4f}"
    )


def compare_labels(source, inputs, outputs):
    labels = source.manifest.labels
    expected = [labels[next(source.run_windows(item))[1][0].argmax()] for item in inputs]
    print(f"equal labels: {np.mean(np.array([item.label for item in outputs]) == expected):.1%}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source")
    parser.add_argument("model_path", type=Path)
    parser.add_argument("texts_paths", type=Path, nargs="+")
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--join", type=int, default=1, help="Records per text, for long texts.")
    arguments = parser.parse_args()
    model = load_model(arguments.model_path)
    source, engine, kind = (
        Source(arguments.source, model),
        Engine(model),
        model.manifest.output_kind,
    )
    records = [item for path in arguments.texts_paths for item in read_records(path, Example)]
    examples = [
        Example(" ".join(item.text for item in records[start:][: arguments.join]), record.label)
        for start, record in islice(enumerate(records), 0, None, arguments.join)
    ]
    results = ((item, *engine.compute_outputs([item])) for item in list_inputs(kind, examples))
    valid_results = islice((result for result in results if not result[1].error), arguments.count)
    inputs, outputs = zip(*valid_results, strict=True)
    window_count = sum(output.window_count or 1 for output in outputs)
    print(f"{arguments.source}: {len(inputs)} texts, {window_count} windows")
    comparisons = {"embedding": compare_embeddings, "ranking": compare_scores}
    compare = compare_spans if model.manifest.has_spans else comparisons.get(kind, compare_labels)
    compare(source, inputs, outputs)


if __name__ == "__main__":
    main()

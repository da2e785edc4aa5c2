"""Print the time and the recall of redaction with its recognizer on the integer engine.

Usage: PYTHONPATH=training python experiments/redaction_engine.py CUADv1.json CLAUSES.jsonl LENGTH

CLAUSES.jsonl is from training/prepare_cuad.py. Consecutive excerpts are joined into one input up to
LENGTH characters: 0 joins none, and -1 runs the float recognizer. journal/rooms.md has the results.
"""

import json
import sys
import time
from bisect import bisect_right
from itertools import accumulate, groupby
from pathlib import Path

import huggingface_hub
from evaluate_redaction import WORD, is_name, list_occurrences
from prepare_cuad import read_rows

from venire.model.engine import Engine
from venire.model.hub import limit_hub_timeout
from venire.model.importing.importer import import_checkpoint
from venire.review.redaction import recognizer, redact_texts


def load_engine():
    limit_hub_timeout()
    directory = huggingface_hub.snapshot_download(
        recognizer.MODEL_NAME,
        revision=recognizer.MODEL_REVISION,
        allow_patterns=["*.json", "vocab.txt", "model.safetensors"],
    )
    return Engine(import_checkpoint(Path(directory), has_windows=True).model)


def tag_entities(engine, texts, max_length):
    groups = []
    for text in texts:
        if not groups or sum(map(len, groups[-1])) + len(text) > max_length:
            groups.append([])
        groups[-1].append(text)
    inputs = [" ".join(group) for group in groups]
    results = []
    for group, text, output in zip(groups, inputs, engine.compute_outputs(inputs), strict=True):
        starts = list(accumulate((len(item) + 1 for item in group), initial=0))
        tags = [{} for _ in group]
        for span in output.spans:
            start = len(text.encode()[: span.start].decode())
            for offset in range(start, start + len(span.text)):
                index = bisect_right(starts, offset) - 1
                tags[index][offset - starts[index]] = span.label
        results += tags
    return results


def read_party_names(cuad_path):
    return {
        contract["title"]: {
            name
            for question in contract["paragraphs"][0]["qas"]
            if question["id"].endswith("__Parties")
            for answer in question["answers"]
            if WORD.search(name := " ".join(answer["text"].split())) and is_name(name)
        }
        for contract in json.loads(cuad_path.read_bytes())["data"]
    }


def main():
    cuad_path, clauses_path, max_length = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
    names, rows = read_party_names(cuad_path), read_rows(clauses_path)
    if max_length >= 0:
        engine = load_engine()
        recognizer.tag_entities = lambda texts: tag_entities(engine, texts, max_length)
    start_s, results, replacement_count = time.process_time(), [], 0
    for contract_id, contract_rows in groupby(rows, lambda row: row["contract_id"]):
        redactions = redact_texts(row["text"] for row in contract_rows)
        replacement_count += sum(len(redaction.replacements) for redaction in redactions)
        results.append([flag for _, flag in list_occurrences(redactions, names[contract_id])])
    print(
        f"{1000 * (time.process_time() - start_s) / len(rows):.1f} CPU ms per clause, "
        f"{sum(map(sum, results))} of {sum(map(len, results))} occurrences removed, "
        f"{sum(map(all, results))} of {len(results)} contracts clean, {replacement_count=}"
    )


if __name__ == "__main__":
    main()

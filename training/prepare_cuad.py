"""Split CUAD's whole contracts as `venire review` does, and label each clause from CUAD's spans.

Usage: python training/prepare_cuad.py CUADv1.json DATA_DIRECTORY OUTPUT_DIRECTORY

DATA_DIRECTORY holds train.jsonl and validation.jsonl. No filer occurs in two of the outputs:

- evaluation.jsonl: the clauses of the validation contracts and of SAMPLE_FILERS.
- tuning.jsonl: the clauses of the filers that are in neither input file.
- examples.jsonl: the input of `venire model train`, from all other contracts.
"""

import argparse
import json
import re
import unicodedata
from collections import Counter, defaultdict
from pathlib import Path

from venire.model.datasets import NO_CATEGORY
from venire.review.extraction.pagination import separate_running_lines, split_pages
from venire.review.extraction.wrapping import unwrap_lines
from venire.review.splitting import split_clauses
from venire.review.structure import is_heading

# Their contracts are the samples on which reports are inspected, so they are held out as well.
SAMPLE_FILERS = {"blueflyinc", "optimizedtransportationmanagementinc", "phasebiopharmaceuticalsinc"}
# A training text is dropped if its word trigrams have this Jaccard index with a held-out text's.
NEAR_DUPLICATE_SIMILARITY = 0.7
METADATA_LABELS = {"document_name", "parties", "agreement_date", "effective_date"}
WORD = re.compile(r"[A-Za-z0-9]+")


def read_rows(path):
    with path.open(encoding="utf-8") as file:
        return [json.loads(line) for line in file]


def parse_filer(contract_id):
    return "".join(WORD.findall(re.split(r"_\d| - ", contract_id)[0])).lower()


def parse_label(question):
    return "_".join(WORD.findall(question["id"].rpartition("__")[2])).lower()


def list_spans(questions, labels):
    """Return (start, end, label) for each of a contract's annotations with one of `labels`."""
    return [
        (answer["answer_start"], answer["answer_start"] + len(answer["text"]), label)
        for question in questions
        if (label := parse_label(question)) in labels
        for answer in question["answers"]
    ]


def enumerate_alphanumerics(text):
    for offset, composed in enumerate(text):
        for character in unicodedata.normalize("NFKD", composed):
            if character.isalnum():
                yield offset, character


def label_clauses(contract, labels):
    """Yield the clauses. One has a span's label if they share half of the shorter of the two."""
    (paragraph,) = contract["paragraphs"]
    source = paragraph["context"]
    spans = list_spans(paragraph["qas"], labels)
    # Splitting drops running lines and expands ligatures, so a clause is not a substring.
    characters = enumerate_alphanumerics(source)
    pages, _ = separate_running_lines(split_pages(source))
    for text in split_clauses(unwrap_lines(pages)):
        offsets = [
            next(offset for offset, character in characters if character == expected)
            for _, expected in enumerate_alphanumerics(text)
        ]
        start, end = min(offsets, default=0), max(offsets, default=0)
        clause_labels = {
            label
            for span_start, span_end, label in spans
            if 2 * (min(end, span_end) - max(start, span_start))
            > min(end - start, span_end - span_start)
        }
        yield {"text": text, "labels": sorted(clause_labels), "contract_id": contract["title"]}


def collect_trigrams(text):
    words = WORD.findall(text.lower())
    return set(zip(words, words[1:], words[2:], strict=False))


def remove_near_duplicates(rows, held_out_rows):
    trigram_sets = [collect_trigrams(row["text"]) for row in held_out_rows]
    postings = defaultdict(list)
    for index, trigrams in enumerate(trigram_sets):
        for trigram in trigrams:
            postings[trigram].append(index)
    for row in rows:
        trigrams = collect_trigrams(row["text"])
        shared_counts = Counter()
        for trigram in trigrams:
            shared_counts.update(postings.get(trigram))
        if all(
            count < NEAR_DUPLICATE_SIMILARITY * (len(trigrams) + len(trigram_sets[index]) - count)
            for index, count in shared_counts.items()
        ):
            yield row


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cuad_path", type=Path)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument(
        "--all-categories", action="store_true", help="also those that train.jsonl lacks"
    )
    arguments = parser.parse_args()
    train_rows = read_rows(arguments.data_directory / "train.jsonl")
    validation_rows = read_rows(arguments.data_directory / "validation.jsonl")
    labels = {row["label"] for row in train_rows}
    contracts = json.loads(arguments.cuad_path.read_bytes())["data"]
    if arguments.all_categories:
        labels = set(map(parse_label, contracts[0]["paragraphs"][0]["qas"])) - METADATA_LABELS
    output_names = {parse_filer(row["contract_id"]): "examples" for row in train_rows}
    output_names |= {parse_filer(row["contract_id"]): "evaluation" for row in validation_rows}
    output_names |= dict.fromkeys(SAMPLE_FILERS, "evaluation")

    outputs = defaultdict(list)
    for contract in contracts:
        name = output_names.get(parse_filer(contract["title"]), "tuning")
        outputs[name] += label_clauses(contract, labels)
    examples = [
        row for row in train_rows if output_names[parse_filer(row["contract_id"])] == "examples"
    ]
    examples += (
        {"text": row["text"], "label": label, "contract_id": row["contract_id"]}
        for row in outputs["examples"]
        if not is_heading(row["text"])
        for label in row["labels"] or [NO_CATEGORY]
    )
    held_out_rows = validation_rows + outputs["evaluation"] + outputs["tuning"]
    outputs["examples"] = list(remove_near_duplicates(examples, held_out_rows))

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name, rows in outputs.items():
        lines = "".join(f"{json.dumps(row)}\n" for row in rows)
        (arguments.output_directory / f"{name}.jsonl").write_text(lines)
        print(f"{name}: {len(rows)} rows of {len({row['contract_id'] for row in rows})} contracts")


if __name__ == "__main__":
    main()

"""Print how many party names `venire review` removes, and what that costs in accuracy.

Usage: python training/evaluate_redaction.py CUADv1.json CLAUSES.jsonl [--list-misses]

CLAUSES.jsonl is tuning.jsonl or evaluation.jsonl of prepare_cuad.py. An occurrence is a match of
one of the contract's "Parties" annotations, in any case but all lowercase. It counts as removed if
none of its words remains, apart from FILLER_WORDS.
"""

import argparse
import json
import re
from collections import Counter
from itertools import groupby
from pathlib import Path

from prepare_cuad import read_rows

from venire.model.engine import Engine
from venire.model.weights import DEFAULT_MODEL_PATH, load_model
from venire.review.redaction import redact_texts
from venire.review.structure import is_heading

WORD = re.compile(r"[^\W_]+")
FILLER_WORDS = {"the", "a", "an", "and", "or", "of", "s", "inc", "llc", "ltd"}
# CUAD also annotates each party's role. An annotation of only these words identifies nobody.
ROLE_WORDS = """
acquiror administrator adviser advisor affiliate agency agent agents association bank business
buyer carrier celebrity channel client club co collectively company consultant contractor
corporation counterparty custodian customer depositor developer distributor employee employer
entities establishment executive franchisee franchisor fund grantor guarantors holding host
individual investment investor issuer its lead lender lessor licensee licensor manager
manufacturer marketing master member merchant notes operating operator our owner parent parties
partner partners partnership party principal producer professional programmer promoter provider
purchaser recipient remarketing reseller sales seller sender service servicer servicing shipper
sponsor sub subcontractor supplier transaction trust trustee underwriter us vendor we you your
"""
# It also annotates phrases such as 'each a "Party" and together the "Parties"'.
DEFINITION = re.compile(r"\b(?:part(?:y|ies)|referred|collectively|hereinafter)\b", re.IGNORECASE)


def is_name(annotation):
    words = set(WORD.findall(annotation.lower()))
    return bool(words - FILLER_WORDS - set(ROLE_WORDS.split())) and not DEFINITION.search(
        annotation
    )


def list_occurrences(redactions, annotations):
    """Yield the text of each occurrence, and whether it is removed."""
    alternatives = "|".join(map(re.escape, sorted(annotations, key=len, reverse=True)))
    pattern = re.compile(rf"(?<!\w)(?:{alternatives})(?!\w)", re.IGNORECASE)
    for redaction in redactions if annotations else ():
        remainder = "".join(
            " " * len(part) if kind else part for part, kind in redaction.split_text()
        )
        for match in pattern.finditer(redaction.text):
            if not match[0].islower() or match[0] in annotations:
                words = WORD.findall(remainder[match.start() : match.end()].lower())
                yield match[0], FILLER_WORDS.issuperset(words)


def print_accuracy(title, engine, rows, texts):
    categories = [
        (output.category, row["labels"])
        for row, text in zip(rows, texts, strict=True)
        for output in engine.compute_outputs([text])
        if output.category and not is_heading(row["text"])
    ]
    correct_count = sum(category in labels for category, labels in categories)
    expected_count = sum(bool(row["labels"]) for row in rows)
    print(
        f"{title}: precision {correct_count / len(categories):.1%}, "
        f"recall {correct_count / expected_count:.2%} ({correct_count} of {expected_count})"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cuad_path", type=Path)
    parser.add_argument("clauses_path", type=Path)
    parser.add_argument("--list-misses", action="store_true")
    arguments = parser.parse_args()
    annotations = {
        contract["title"]: {
            " ".join(answer["text"].split())
            for question in contract["paragraphs"][0]["qas"]
            if question["id"].endswith("__Parties")
            for answer in question["answers"]
            if WORD.search(answer["text"])
        }
        for contract in json.loads(arguments.cuad_path.read_bytes())["data"]
    }
    rows = read_rows(arguments.clauses_path)
    redacted_texts, name_results, annotation_results, contract_results = [], [], [], []
    for contract_id, contract_rows in groupby(rows, lambda row: row["contract_id"]):
        redactions = redact_texts(row["text"] for row in contract_rows)
        redacted_texts += (redaction.redacted_text for redaction in redactions)
        names = list(list_occurrences(redactions, set(filter(is_name, annotations[contract_id]))))
        name_results += names
        annotation_results += list_occurrences(redactions, annotations[contract_id])
        contract_results.append((contract_id, all(is_removed for _, is_removed in names)))
    for title, results in {
        "Occurrences of party names removed": name_results,
        "The same, counting roles such as 'Company' as names": annotation_results,
        "Contracts with no occurrence of a party name left": contract_results,
    }.items():
        count = sum(is_removed for _, is_removed in results)
        print(f"{title}: {count / len(results):.1%} ({count} of {len(results)})")
    engine = Engine(load_model(DEFAULT_MODEL_PATH))
    print_accuracy("Original", engine, rows, [row["text"] for row in rows])
    print_accuracy("Redacted", engine, rows, redacted_texts)
    if arguments.list_misses:
        print(Counter(text for text, is_removed in name_results if not is_removed))


if __name__ == "__main__":
    main()

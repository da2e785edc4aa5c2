"""Print random samples of each kind's replacements and possible misses, for labelling.

Usage: python training/sample_redaction.py CLAUSES.jsonl

CLAUSES.jsonl is tuning.jsonl or evaluation.jsonl of prepare_cuad.py. A possible miss is a match of
a pattern in BROAD_PATTERNS of which no part is replaced. For a name, it must be a rare word.
"""

import argparse
import random
import re
from collections import defaultdict
from itertools import groupby
from pathlib import Path

from prepare_cuad import read_rows

from venire.review.redaction import redact_texts
from venire.review.redaction.rules import is_ordinary_word

SAMPLE_SIZE = 40
CONTEXT_LENGTH = 24
BROAD_PATTERNS = {
    "name": r"\b[A-Z][A-Za-z]{2,}\b",
    "address": r"(?i:\b(?:street|avenue|road|boulevard|blvd|suite|floor|p\.? ?o\.? box)\b)",
    "email": r"\w ?@ ?\w",
    "url": r"(?i:https?:|www\.|\w\.(?:com|org|net|gov)\b)",
    "phone": r"(?i:\b(?:tel|telephone|phone|fax|facsimile)\b)\D{0,12}(\d+)",
    "account": r"\b(?=[\w-]*\d{4})(?!(?:19|20)\d\d\b)[\w-]{5,}",
    "amount": r"(?i:[$\xa3\u20ac] ?\d|\d ?%|\d[\d,]*(?:,\d{3}|\.\d\d)\b(?<=\d{3})|\w+ (?:m|b)illion"
    r"|\w+\)? (?:dollars|percent))",
    "date": r"(?i:\b(?:born|birth|dob)\b)\D{0,30}(\d+)",
}


def format_excerpt(text, start, end):
    before, after = text[max(start - CONTEXT_LENGTH, 0) : start], text[end : end + CONTEXT_LENGTH]
    return f"{before}<{text[start:end]}>{after}"


def print_samples(redactions):
    excerpts = defaultdict(list)
    for redaction in redactions:
        text, replacements = redaction.text, redaction.replacements
        for item in replacements:
            excerpts[item.kind, "replaced"].append(format_excerpt(text, item.start, item.end))
        for kind, pattern in BROAD_PATTERNS.items():
            for match in re.finditer(pattern, text):
                start, end = match.span(match.lastindex or 0)
                is_replaced = any(item.start < end and start < item.end for item in replacements)
                if not is_replaced and not (kind == "name" and is_ordinary_word(match[0])):
                    excerpts[kind, "remaining"].append(format_excerpt(text, start, end))
    for (kind, state), items in sorted(excerpts.items()):
        print(f"## {kind}, {state}: {len(items)}")
        print(*random.Random(0).sample(items, min(SAMPLE_SIZE, len(items))), sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clauses_path", type=Path)
    rows = read_rows(parser.parse_args().clauses_path)
    print_samples(
        redaction
        for _, contract_rows in groupby(rows, lambda row: row["contract_id"])
        for redaction in redact_texts(row["text"] for row in contract_rows)
    )


if __name__ == "__main__":
    main()

"""Print the ordinary words of contracts, which verifiers do not let a bundle pass off as names.

Usage: python training/build_vocabulary.py CUADv1.json EXAMPLES.jsonl > vocabulary.json

EXAMPLES.jsonl is an output of prepare_cuad.py. Only its contracts are read.
"""

import argparse
import json
import re
import textwrap
from collections import Counter, defaultdict
from pathlib import Path

from prepare_cuad import parse_filer, read_rows

from venire.review.redaction.public_terms import JURISDICTIONS

MIN_LOWERCASE_FILER_COUNT = 2
# A word of headings, such as "Severability", is rarely in lowercase.
MIN_FILER_COUNT = 12
# Names and cities that reach one of these counts.
PROPER_NOUNS = """
beijing charles chicago david francisco houston james john london madison martin michael microsoft
paul peter richard robert san santa scott steven thomas william
"""
ABBREVIATIONS = (
    "jan feb mar apr jun jul aug sep sept oct nov dec eur gbp chf jpy rmb iban bic swift"
)
WORD = re.compile(r"(?<![\w@./])[A-Za-z]{2,}(?![\w@]|\.\w)")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cuad_path", type=Path)
    parser.add_argument("examples_path", type=Path)
    arguments = parser.parse_args()
    filers = {parse_filer(row["contract_id"]) for row in read_rows(arguments.examples_path)}
    words_by_filer = defaultdict(set)
    for contract in json.loads(arguments.cuad_path.read_bytes())["data"]:
        if (filer := parse_filer(contract["title"])) in filers:
            words_by_filer[filer].update(WORD.findall(contract["paragraphs"][0]["context"]))
    lowercase_counts, counts = Counter(), Counter()
    for words in words_by_filer.values():
        lowercase_counts.update(filter(str.islower, words))
        counts.update(set(map(str.lower, words)))
    vocabulary = {*JURISDICTIONS, *ABBREVIATIONS.split()} | {
        word
        for word, count in counts.items()
        if count >= MIN_FILER_COUNT or lowercase_counts[word] >= MIN_LOWERCASE_FILER_COUNT
    }
    content = {
        "source": "Selected by training/build_vocabulary.py from CUAD v1 "
        "(The Atticus Project, CC BY 4.0).",
        "words": textwrap.wrap(" ".join(sorted(vocabulary - set(PROPER_NOUNS.split()))), 94),
    }
    print(json.dumps(content, indent=2))


if __name__ == "__main__":
    main()

"""Compare entity recognizers with the word list that they replaced. See journal/redaction.md.

Usage: PYTHONPATH=training python redaction_recognizers.py CUADv1.json CLAUSES.jsonl MODEL

It runs at commit a8e918f, whose NameFinder has the word list. MODEL is "none", a spaCy package such
as en_core_web_sm, or a Hugging Face tagger, which needs `transformers` and `torch`.
"""

import json
import re
import sys
from itertools import groupby
from pathlib import Path

from evaluate_redaction import WORD, is_name, list_occurrences
from prepare_cuad import read_rows

from venire.review.redaction import detection, names
from venire.review.redaction.rules import is_in_class, is_ordinary_word

NAME_LABELS = {"PER", "ORG", "MISC", "PERSON", "PRODUCT"}
CAPITALS = re.compile(r"\b[A-Z]{2,}\b(?:[^a-z]*\b[A-Z]{2,}\b)?")


def normalize_capitals(match):
    """A cased model takes most words in capitals for names."""
    is_prose = any(is_in_class(word, "prose_word") for word in match[0].split())

    def normalize_word(word):
        if is_prose and is_ordinary_word(word[0]):
            return word[0].lower()
        return word[0].title() if " " in match[0] and len(word[0]) > 3 else word[0]

    return re.sub(r"\b[A-Z]{2,}\b", normalize_word, match[0])


def find_entities(model, texts):
    """Yield the start, end and label of each text's entities."""
    texts = [CAPITALS.sub(normalize_capitals, text) for text in texts]
    if model.startswith("en_core"):
        import spacy

        for document in spacy.load(model, enable=["ner"]).pipe(texts):
            yield [(item.start_char, item.end_char, item.label_) for item in document.ents]
    elif model != "none":
        from transformers import pipeline

        for items in pipeline("ner", model, aggregation_strategy="first")(texts):
            yield [(item["start"], item["end"], item["entity_group"]) for item in items]


def create_finder(entities, *, has_rules, has_word_list):
    class Finder(names.NameFinder):
        def __init__(self, texts, known_names):
            super().__init__(texts if has_rules else [], known_names)
            for text in texts:
                for start, end, label in entities.get(text, ()):
                    keys = names._Words(text[start:end]).keys
                    if label in NAME_LABELS and not all(map(names._ROLE.fullmatch, keys)):
                        self._add_name(keys[1:] if keys[0] == "the" else keys)

        def _is_unknown(self, word):
            return has_word_list and super()._is_unknown(word)

    return Finder


def main():
    cuad_path, clauses_path, model = sys.argv[1:]
    annotations = {
        contract["title"]: {
            " ".join(answer["text"].split())
            for question in contract["paragraphs"][0]["qas"]
            if question["id"].endswith("__Parties")
            for answer in question["answers"]
            if WORD.search(answer["text"])
        }
        for contract in json.loads(Path(cuad_path).read_bytes())["data"]
    }
    rows = read_rows(Path(clauses_path))
    texts = sorted({row["text"] for row in rows})
    entities = dict(zip(texts, find_entities(model, texts), strict=False))
    for has_rules, has_word_list in ((False, False), (True, False), (True, True)):
        detection.NameFinder = create_finder(
            entities, has_rules=has_rules, has_word_list=has_word_list
        )
        results, parts = [], []
        for contract_id, contract_rows in groupby(rows, lambda row: row["contract_id"]):
            redactions = detection.redact_texts(row["text"] for row in contract_rows)
            results += list_occurrences(redactions, set(filter(is_name, annotations[contract_id])))
            parts += (
                part for item in redactions for part, kind in item.split_text() if kind == "name"
            )
        share = sum(is_removed for _, is_removed in results) / len(results)
        ordinary_count = sum(all(map(is_ordinary_word, WORD.findall(part))) for part in parts)
        print(f"{has_rules=} {has_word_list=}: {share:.1%}, {len(parts)} names, {ordinary_count=}")


if __name__ == "__main__":
    main()

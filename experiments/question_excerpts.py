"""Print how well `venire review --questions` finds CUAD's annotations, by the size of an excerpt.

Usage: python experiments/question_excerpts.py CUAD_TEST.json MODEL_FILE CONTRACT_COUNT SIZE_BYTES

The model runs locally, on redacted texts. A passage is right if the clause in which it starts has
an annotation of the question's category, or is part of one. journal/questions.md has the results.
"""

import json
import re
import sys
import tempfile
import time
from collections import Counter
from itertools import accumulate, cycle
from pathlib import Path

from venire.model.engine import Engine
from venire.model.weights import load_model
from venire.review import questions
from venire.review.document import read_document
from venire.review.redaction import redact_texts

QUESTIONS = {
    "Governing Law": "Which state's or country's law governs the agreement?",
    "Agreement Date": "On what date was the agreement made?",
    "Expiration Date": "How long is the initial term of the agreement?",
    "Renewal Term": "For how long does the agreement renew?",
    "Anti-Assignment": "What is required to assign the agreement?",
    "Insurance": "What insurance must a party maintain?",
}
MAX_CONTRACT_LENGTH = 60_000


def normalize_text(text):
    return re.sub(r"\W", "", text.lower())


def find_answers(engine, text):
    """Return for each category the confidence and the clause of each passage."""
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, "contract.txt")).write_text(text)
        clauses = redact_texts(read_document(path).clauses)
    plan = questions.plan_questions(bytes(32), list(QUESTIONS.values()), clauses)
    inputs, answers = plan.list_inputs(clauses), {question: [] for question in plan.texts}
    outputs = engine.compute_outputs(inputs)
    for source, output, indices in zip(inputs, outputs, cycle(plan.list_excerpts(len(clauses)))):
        ends = list(accumulate(len(clauses[index].redacted_text.encode()) + 1 for index in indices))
        for span in output.spans:
            clause = clauses[indices[sum(end <= span.start for end in ends)]]
            answers[source.query].append((span.confidence, normalize_text(clause.text)))
    return dict(zip(QUESTIONS, answers.values(), strict=True))


def main():
    engine, contract_count = Engine(load_model(Path(sys.argv[2]))), int(sys.argv[3])
    questions.EXCERPT_SIZE_BYTES = int(sys.argv[4])
    contracts = [
        item["paragraphs"][0] for item in json.loads(Path(sys.argv[1]).read_bytes())["data"]
    ]
    contracts = [item for item in contracts if len(item["context"]) <= MAX_CONTRACT_LENGTH]
    counts, start_s = {name: Counter() for name in QUESTIONS}, time.process_time()
    for contract in contracts[:contract_count]:
        annotations = {item["id"].rpartition("__")[2]: item["answers"] for item in contract["qas"]}
        for name, answers in find_answers(engine, contract["context"]).items():
            texts = [normalize_text(item["text"]) for item in annotations[name]]
            hits = [
                any(text in clause or (clause in text and len(clause) > 20) for text in texts)
                for _, clause in sorted(answers, reverse=True)
            ]
            counts[name].update(
                annotated=int(bool(texts)),
                found=int(any(hits)),
                first=sum(hits[:1]),
                passages=len(hits),
                right=sum(hits),
            )
    for name, row in (counts | {"All": sum(counts.values(), Counter())}).items():
        print(f"{name:16}", dict(row))
    print(f"{time.process_time() - start_s:.0f} CPU s")


if __name__ == "__main__":
    main()

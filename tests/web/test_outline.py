"""Both implementations derive the same sections and language warning from any clauses."""

import json
from random import Random

from tests.review.test_language import BILINGUAL_CLAUSES, ENGLISH
from tests.review.test_sections import OUTLINES, SECTIONS_BY_CLAUSE
from venire.review.language import is_foreign_language
from venire.review.sections import assign_sections
from venire.review.structure import is_title
from web.build import run_node_command

PROGRAM = """
import { json } from "node:stream/consumers";
import { assignSections } from "./src/sections.js";
import { listWarnings } from "./src/warnings.js";
const results = (await json(process.stdin)).map((texts) => {
  const rows = assignSections(texts.map((text) => ({ text, output: {} })));
  return [rows.map((row) => [row.section, row.isHeading]), listWarnings(rows).length > 0];
});
console.log(JSON.stringify(results));
"""


def test_sections_headings_and_language_equal_those_of_python():
    texts = [text for outline in (SECTIONS_BY_CLAUSE, *OUTLINES.values()) for text in outline]
    texts += [*BILINGUAL_CLAUSES, ENGLISH, "Part 2", "Part A", "2 | Fees", "3 | Pump | 12"]
    random = Random(0)
    documents = [*map(list, OUTLINES.values()), *(random.choices(texts, k=12) for _ in range(1000))]
    command = ("node", "--input-type=module", "--eval", PROGRAM)
    results = json.loads(run_node_command(*command, input_text=json.dumps(documents)))
    for clauses, (rows, has_warning) in zip(documents, results, strict=True):
        expected = zip(assign_sections(clauses), map(is_title, clauses), strict=True)
        assert (rows, has_warning) == (list(map(list, expected)), is_foreign_language(clauses))

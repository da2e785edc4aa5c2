"""The tabular forms of a review: its CSV, and its rows of a room's table."""

import csv
import io
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import Final

import msgspec

from venire.model.datasets import NO_CATEGORY
from venire.review.bundle import Bundle
from venire.review.findings import Finding
from venire.review.omissions import is_omission_notice

_COLUMNS: Final = (
    "clause",
    "section",
    "category",
    "closest_category",
    "confidence",
    "text",
    "guess",
)
_PASSAGE_MEMBERS: Final = ("start", "end", "text", "confidence", "request_id")
# A position where a formula could start. Excel splits lines at semicolons in many locales.
_FORMULA_START: Final = re.compile(r'(?:^\s*|;)(?="*[-=+@\uff0d\uff1d\uff0b\uff20])')
_NUMERIC: Final = re.compile(r"[-\d.,/:()%$\u20ac\xa3 ]+")


def escape_cell(text: str) -> str:
    """Insert an apostrophe wherever a spreadsheet would read `text` as a formula or a number."""
    return f"'{text}" if _NUMERIC.fullmatch(text) else _FORMULA_START.sub(r"\g<0>'", text)


def _get_result(finding: Finding) -> tuple[str, str | None, float | None]:
    """Return the columns `category`, `closest_category` and `confidence`."""
    if is_omission_notice(finding.clause.text):
        return "not reviewed", None, None
    if finding.closest_label is None:
        return "unread", None, None
    if not finding.is_proven:
        return "not proven", None, None
    return finding.category or NO_CATEGORY, finding.closest_label, finding.confidence


def render_rows(file_name: str, bundle: Bundle, findings: Iterable[Finding]) -> Iterator[bytes]:
    """Yield the contract's lines of a room's table."""
    questions = bundle.list_questions()
    for finding, reply in zip(findings, bundle.replies, strict=True):
        start, end = finding.start, finding.start + len(finding.clause.text)
        result = (*_get_result(finding), finding.clause.text, finding.describe_guesses())
        values = (finding.clause_number, finding.section, *result)
        row: dict[str, object] = {"file": file_name, **dict(zip(_COLUMNS, values, strict=True))}
        row |= {"start": start, "end": end, "request_id": reply.request_id, "output": reply.output}
        if questions:
            row["passages"] = [
                {"question": questions[passage.question_index]}
                | {name: getattr(passage, name) for name in _PASSAGE_MEMBERS}
                for passage in finding.list_starting_passages()
            ]
        yield msgspec.json.encode(row) + b"\n"


def render_csv(findings: Iterable[Finding], questions: Sequence[str] = ()) -> bytes:
    """Each question has a column, with a passage in the row of the clause in which it starts."""
    buffer = io.StringIO()
    writer = csv.writer(buffer, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow((*_COLUMNS, *map(escape_cell, questions)))
    writer.writerows(
        (
            finding.clause_number,
            escape_cell(finding.section),
            escape_cell(category),
            escape_cell(closest_category or ""),
            "" if confidence is None else confidence,
            escape_cell(finding.clause.text),
            finding.describe_guesses(),
            *(escape_cell(texts.get(index, "")) for index in range(len(questions))),
        )
        for finding in findings
        for texts in [{item.question_index: item.text for item in finding.list_starting_passages()}]
        for category, closest_category, confidence in [_get_result(finding)]
    )
    # Without a byte order mark, Excel decodes the file in the system's code page.
    return buffer.getvalue().encode("utf-8-sig")

"""The CSV form of a review."""

import csv
import io
import re
from collections.abc import Iterable
from typing import Final

from venire.model.datasets import NO_CATEGORY
from venire.review.findings import Finding

_COLUMNS: Final = (
    "clause",
    "section",
    "category",
    "closest_category",
    "confidence",
    "text",
    "guess",
)
# A position where a formula could start. Excel splits lines at semicolons in many locales.
_FORMULA_START: Final = re.compile(r'(?:^\s*|;)(?="*[-=+@\uff0d\uff1d\uff0b\uff20])')
_NUMERIC: Final = re.compile(r"[-\d.,/:()%$\u20ac\xa3 ]+")


def escape_cell(text: str) -> str:
    """Insert an apostrophe wherever a spreadsheet would read `text` as a formula or a number."""
    return f"'{text}" if _NUMERIC.fullmatch(text) else _FORMULA_START.sub(r"\g<0>'", text)


def _format_result(finding: Finding) -> tuple[str, str, float | str]:
    """Return the cells `category`, `closest_category` and `confidence`."""
    if finding.closest_label is None:
        return "unread", "", ""
    if not finding.is_proven:
        return "not proven", "", ""
    category = finding.category or NO_CATEGORY
    return escape_cell(category), escape_cell(finding.closest_label), finding.confidence


def render_csv(findings: Iterable[Finding]) -> bytes:
    buffer = io.StringIO()
    writer = csv.writer(buffer, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow(_COLUMNS)
    writer.writerows(
        (
            finding.clause_number,
            escape_cell(finding.section),
            *_format_result(finding),
            escape_cell(finding.clause.text),
            finding.describe_guesses(),
        )
        for finding in findings
    )
    # Without a byte order mark, Excel decodes the file in the system's code page.
    return buffer.getvalue().encode("utf-8-sig")

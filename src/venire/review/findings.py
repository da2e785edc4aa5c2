"""What a report says about each clause, derived from the certified texts and logits."""

import math
from collections.abc import Iterable, Sequence
from typing import Final, NamedTuple

from venire.model.architecture import LOGIT_SCALE
from venire.protocol.certificate import Reply
from venire.review.structure import is_heading, parse_section_number

# Measured in journal/review.md.
DEFAULT_MIN_CONFIDENCE: Final = 0.9


class Finding(NamedTuple):
    clause_number: int
    # The last section number at or before the clause, or "".
    section: str
    text: str
    is_heading: bool
    closest_label: str
    confidence: float
    # None stands for "no category".
    category: str | None


def compute_confidence(logits: Sequence[int]) -> float:
    """Return the softmax probability of the largest logit."""
    largest_logit = max(logits)
    return 1 / math.fsum(math.exp((logit - largest_logit) / LOGIT_SCALE) for logit in logits)


def list_findings(replies: Iterable[Reply], *, min_confidence: float) -> list[Finding]:
    """Return one finding for each of a verified bundle's `replies`."""
    findings = []
    section = ""
    for clause_number, reply in enumerate(replies, start=1):
        assert reply.output is not None
        if number := parse_section_number(reply.text):
            # The sign also keeps a spreadsheet from reading 3.10 as a number or a date.
            section = f"\N{SECTION SIGN} {number}" if number[0].isdigit() else number
        confidence = compute_confidence(reply.output.logits)
        is_heading_clause = is_heading(reply.text)
        has_category = confidence >= min_confidence and not is_heading_clause
        findings.append(
            Finding(
                clause_number=clause_number,
                section=section,
                text=reply.text,
                is_heading=is_heading_clause,
                closest_label=reply.output.label,
                confidence=confidence,
                category=reply.output.label if has_category else None,
            )
        )
    return findings

"""What a report says about each clause, derived from the certified texts and logits."""

from collections.abc import Sequence
from typing import NamedTuple

from venire.model.architecture import TARGET_LOGIT
from venire.protocol.certificate import Reply
from venire.review.sections import assign_sections
from venire.review.structure import is_heading


class Finding(NamedTuple):
    clause_number: int
    section: str
    text: str
    is_heading: bool
    closest_label: str
    confidence: float
    # None stands for "no category".
    category: str | None


def compute_confidence(logits: Sequence[int]) -> float:
    """Return the largest logit as a fraction of TARGET_LOGIT, between 0 and 1."""
    return min(max(*logits, 0), TARGET_LOGIT) / TARGET_LOGIT


def list_findings(replies: Sequence[Reply], *, min_confidence: float) -> list[Finding]:
    """Return one finding for each of a verified bundle's `replies`."""
    findings = []
    sections = assign_sections(reply.text for reply in replies)
    for clause_number, (reply, section) in enumerate(zip(replies, sections, strict=True), start=1):
        assert reply.output is not None and reply.output.label is not None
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

"""What a report says about each clause, derived from a verified bundle."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from venire.protocol.output import select_category
from venire.review.bundle import Bundle
from venire.review.document import Document
from venire.review.language import is_foreign_language
from venire.review.omissions import list_omissions
from venire.review.passages import Passage, list_clause_starts, list_passages, split_marked_text
from venire.review.reading import REASONS, Guess, Reading
from venire.review.redaction import Redaction
from venire.review.redaction.rules import ReplacementRules
from venire.review.sections import assign_sections
from venire.review.structure import is_title


class Finding(NamedTuple):
    clause_number: int
    section: str
    clause: Redaction
    is_heading: bool
    # None if the model did not classify the clause.
    closest_label: str | None
    confidence: float
    # None stands for "no category".
    category: str | None
    # The category of a heading, which a report shows and does not count.
    heading_category: str | None
    # False if a bundle of an earlier version replaces words that can change the clause's meaning.
    is_proven: bool
    guesses: tuple[Guess, ...]
    # The clause's offset in the terms of `Passage`, and the passages that overlap the clause.
    start: int
    passages: tuple[Passage, ...]

    def list_starting_passages(self) -> list[Passage]:
        return [item for item in self.passages if item.start >= self.start]

    def split_marked_text(self, passage: Passage | None = None) -> Iterator[tuple[str, bool]]:
        """Mark only `passage`, or by default all."""
        passages = [passage] if passage else self.passages
        return split_marked_text(self.clause.text, self.start, passages)

    def format_reference(self) -> str:
        return (self.section or f"Clause {self.clause_number}") + " (check wording)" * bool(
            self.guesses
        )

    def describe_guesses(self) -> str:
        reasons = {guess.reason for guess in self.guesses}
        return ", ".join(text for reason, text in REASONS.guesses.items() if reason in reasons)


def get_reading(bundle: Bundle, document: Document | None) -> Reading | None:
    """`document` has the bundle's clauses. Before version 5, only it tells their reading."""
    return document.reading if document else bundle.reading


def list_findings(
    bundle: Bundle, document: Document | None = None, *, min_confidence: float | None = None
) -> list[Finding]:
    """Return one finding per clause. `min_confidence` defaults to the model's threshold."""
    guesses = defaultdict(list)
    for guess in reading.guesses if (reading := get_reading(bundle, document)) else ():
        guesses[guess.clause_index].append(guess)
    passages = defaultdict(list)
    for passage in list_passages(bundle):
        for index in passage.clause_indices:
            passages[index].append(passage)
    findings, starts = [], list_clause_starts(bundle.list_clauses())
    sections = assign_sections(bundle.list_clauses())
    rules = ReplacementRules(bundle.list_redactions())
    items = zip(bundle.list_redactions(), bundle.replies, sections, strict=True)
    for clause_number, (clause, reply, section) in enumerate(items, start=1):
        output = reply.output
        # Verification completes the output of a version 1 answer.
        assert output is not None and (output.label is None) == (output.confidence is None)
        category = output.category or None
        if min_confidence is not None:
            category = select_category(output, min_confidence)
        if not (is_proven := not any(rules.find_violations(clause))):
            category = None
        is_heading = is_title(clause.text)
        findings.append(
            Finding(
                clause_number=clause_number,
                section=section,
                clause=clause,
                is_heading=is_heading,
                closest_label=output.label,
                confidence=output.confidence or 0.0,
                category=None if is_heading else category,
                heading_category=category if is_heading else None,
                is_proven=is_proven,
                guesses=tuple(guesses[clause_number - 1]),
                start=starts[clause_number - 1],
                passages=tuple(passages[clause_number - 1]),
            )
        )
    return findings


def list_warnings(findings: Sequence[Finding]) -> list[str]:
    """Return a sentence for each reason why the review is incomplete or unreliable."""
    clauses = [finding.clause.text for finding in findings]
    warnings = []
    if omissions := list_omissions(clauses):
        warnings.append(f"Part of the document was not reviewed: {', '.join(omissions)}.")
    if guess_count := sum(bool(item.guesses) for item in findings):
        warnings.append(
            f"The wording of {guess_count} of the {len(findings)} clauses depends on a guess "
            "about the layout. Each of them is marked."
        )
    if numbers := [str(item.clause_number) for item in findings if item.closest_label is None]:
        warnings.append(
            "These clauses are unread, because they are too long for the model: "
            f"{', '.join(numbers)}."
        )
    if numbers := [str(item.clause_number) for item in findings if not item.is_proven]:
        warnings.append(
            "These clauses are not proven, because this older bundle replaces words that can "
            f"change their meaning. Review the file again: {', '.join(numbers)}."
        )
    if is_foreign_language(clauses):
        warnings.append(
            "Much of the document is not in English. The splitting into clauses, the redaction and "
            "the default model are made for English, so do not rely on them here."
        )
    return warnings

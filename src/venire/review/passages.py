"""The passages that answer a review's questions, located in the original clauses."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate, cycle, pairwise
from typing import NamedTuple

from venire.review.bundle import Bundle
from venire.review.questions import CLAUSE_SEPARATOR
from venire.review.redaction.replacements import Redaction


class Passage(NamedTuple):
    question_index: int
    # Code point offsets into the original clauses, joined by one character.
    start: int
    end: int
    text: str
    clause_indices: range
    confidence: float
    request_id: str


def list_clause_starts(clauses: Sequence[str]) -> list[int]:
    return list(accumulate((len(text) + len(CLAUSE_SEPARATOR) for text in clauses), initial=0))


def list_passages(bundle: Bundle) -> list[Passage]:
    """Return the passages of a verified bundle by question, and then the most confident first."""
    if bundle.questions is None:
        return []
    starts = list_clause_starts(texts := bundle.list_clauses())
    full_text, excerpts = CLAUSE_SEPARATOR.join(texts), bundle.questions.list_excerpts(len(texts))
    passages = []
    for index, (reply, excerpt) in enumerate(zip(bundle.answers, cycle(excerpts))):
        assert reply.output is not None
        clauses = bundle.clauses[excerpt.start : excerpt.stop]
        for span in reply.output.spans or ():
            start = starts[excerpt.start] + _map_offset(clauses, span.start, is_end=False)
            end = starts[excerpt.start] + _map_offset(clauses, span.end, is_end=True)
            indices = range(bisect_right(starts, start) - 1, bisect_right(starts, end - 1))
            fields = start, end, full_text[start:end], indices, span.confidence, reply.request_id
            passages.append(Passage(index // len(excerpts), *fields))
    return sorted(passages, key=lambda passage: (passage.question_index, -passage.confidence))


def split_marked_text(
    text: str, start: int, passages: Sequence[Passage]
) -> Iterator[tuple[str, bool]]:
    """Yield the parts of `text`, which has the offset `start`, and whether each is in a passage."""
    offsets = {offset - start for item in passages for offset in (item.start, item.end)}
    bounds = sorted({0, len(text), *(offset for offset in offsets if 0 < offset < len(text))})
    for first, end in pairwise(bounds):
        yield text[first:end], any(item.start <= start + first < item.end for item in passages)


def _map_offset(clauses: Sequence[Redaction], byte_offset: int, *, is_end: bool) -> int:
    """Convert an offset into the submitted excerpt to one into its original.

    A passage that has part of a placeholder has all of the text that this replaces.
    """
    offset = 0
    for clause in clauses:
        for part, kind in (*clause.split_text(), (CLAUSE_SEPARATOR, None)):
            data = (f"[{kind}]" if kind else part).encode()
            if byte_offset < len(data):
                if kind:
                    return offset + len(part) * (is_end and byte_offset > 0)
                return offset + len(data[:byte_offset].decode(errors="ignore"))
            byte_offset, offset = byte_offset - len(data), offset + len(part)
    return offset - len(CLAUSE_SEPARATOR)

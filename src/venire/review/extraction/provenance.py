"""The origin of each clause's text, and the text that no clause has.

No layout rule reports what it drops. A line of the file is an omission if it is not among the lines
that were split into clauses, so a wrong rule cannot lose text silently.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import TYPE_CHECKING, NamedTuple, Self

from venire.review.extraction.pagination import is_page_number
from venire.review.extraction.symbols import UNREADABLE
from venire.review.limits import check_character_count
from venire.review.omissions import is_omission_notice
from venire.review.reading import Guess, GuessReason, Omission, OmissionReason, Reading
from venire.review.splitting import count_characters, normalize_text

if TYPE_CHECKING:
    from venire.review.extraction.pdf_objects import Bounds


class OmittedText(NamedTuple):
    """Text that a line lacks. `offset`, like every offset here, is a `count_characters` value."""

    reason: OmissionReason
    offset: int
    # Empty unless the document displays it.
    text: str = ""
    # If it is not the page of its line.
    page: int | None = None


class GuessedText(NamedTuple):
    reason: GuessReason
    # The guess is about the whole line if this is None.
    offset: int | None = None


class SourceLine(str):
    """A line or a paragraph of the file. Layout rules treat it as text, and keep its identity."""

    page = 0
    bounds: "Bounds | None" = None
    is_in_margin = False
    is_page_label = False
    omissions: tuple[OmittedText, ...] = ()
    guesses: tuple[GuessedText, ...] = ()

    def __new__(cls, text: str, page: int = 0) -> Self:
        line = super().__new__(cls, text)
        line.page = page
        return line


class Extraction(NamedTuple):
    # All lines of the file, in its order.
    source_lines: list[SourceLine]
    # Those that stay in place, and notices.
    body_lines: list[str]
    # The text of `body_lines`.
    paragraphs: list[str]
    # Those that follow the body, as headers and footers.
    running_lines: list[str]


class GuessedRegion(NamedTuple):
    page: int
    bounds: "Bounds"
    clause_indices: Sequence[int]


class Trace(NamedTuple):
    reading: Reading
    regions: list[GuessedRegion]
    # Each struck text, with its offset in the clauses.
    struck_texts: list[tuple[int, str]]


def trace_clauses(extraction: Extraction, clauses: Sequence[str]) -> Trace:
    """`clauses` must be the split `extraction.paragraphs` and `extraction.running_lines`."""
    lines = [*extraction.body_lines, *extraction.running_lines]
    offsets = list(accumulate(map(count_characters, lines), initial=0))
    ends = list(accumulate(map(count_characters, clauses)))
    assert offsets[-1] == ends[-1], "the clauses must have every character of the lines"
    indices_by_id = {id(line): index for index, line in enumerate(lines)}
    texts: defaultdict[tuple[int, int, OmissionReason], list[str]] = defaultdict(list)
    guesses: set[tuple[int, int, GuessReason]] = set()
    regions, struck_texts = [], []
    body_end = 0
    for line in extraction.source_lines:
        index = indices_by_id.get(id(line))
        start, end = (body_end, body_end) if index is None else offsets[index : index + 2]
        is_running = index is not None and index >= len(extraction.body_lines)
        is_dropped = index is None and count_characters(line) > 0
        body_end = body_end if is_running else end
        omissions = list(line.omissions)
        if is_dropped:
            is_number = line.is_page_label or is_page_number(line)
            omissions.append(OmittedText("page_number" if is_number else "repeated", 0, line))
        for reason, offset, text, page in omissions:
            clause_index = bisect_left(ends, offset := min(start + offset, end))
            struck_texts += [(offset, text)] * (reason == "struck")
            texts[clause_index, line.page if page is None else page, reason].append(text)
        for guess in _list_guesses(line, is_running=is_running, is_dropped=is_dropped):
            span = (start, end) if guess.offset is None else (min(start + guess.offset, end),) * 2
            indices = [
                item for item in _find_clauses(ends, *span) if not is_omission_notice(clauses[item])
            ]
            guesses.update((item, line.page, guess.reason) for item in indices)
            if line.bounds and indices:
                regions.append(GuessedRegion(line.page, line.bounds, indices))
    reading = Reading(
        tuple(
            Omission(reason, page, index, normalize_text(" ".join(parts)))
            for (index, page, reason), parts in sorted(texts.items())
        ),
        tuple(Guess(reason, page, index) for index, page, reason in sorted(guesses)),
    )
    check_character_count(sum(len(item.text) for item in reading.omissions))
    return Trace(reading, regions, struck_texts)


def _list_guesses(line: SourceLine, *, is_running: bool, is_dropped: bool) -> Iterator[GuessedText]:
    if is_dropped:
        if line.bounds and not line.is_in_margin:
            yield GuessedText("removed")
        return
    yield from line.guesses
    if UNREADABLE in line:
        yield GuessedText("font")
    if line.strip() and is_running != line.is_in_margin:
        yield GuessedText("moved" if is_running else "margin")


def _find_clauses(ends: Sequence[int], start: int, end: int) -> range:
    """An empty span at the border of two clauses can belong to either."""
    if start == end:
        return range(bisect_left(ends, start), min(bisect_right(ends, start) + 1, len(ends)))
    return range(bisect_right(ends, start), bisect_left(ends, end) + 1)

"""The rows and cells that the positions and the stored order of a PDF page's text suggest."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Final, TypeAlias

from venire.review.extraction.pdf_glyphs import SPACE, Glyph
from venire.review.extraction.pdf_layout import Line

# The distances are in units of the font size. A word space of a monospaced font is narrower.
_MIN_CELL_GAP: Final = 0.7
_MAX_BASELINE_OFFSET: Final = 0.6
_MAX_LINE_SPACING: Final = 2.5
# The spaces of a justified line are equal.
_MAX_JUSTIFIED_GAP: Final = 4
_MAX_JUSTIFIED_GAP_DIFFERENCE: Final = 0.03


class Span:
    """Words that belong together: a word, a cell's line or a cell."""

    def __init__(self, words: list[Line]) -> None:
        self.words = words
        self.first: Glyph = words[0][0]
        self.left = min(word[0].left for word in words)
        self.right = max(word[-1].right for word in words)
        self.bottom = min(word[0].baseline for word in words)
        self.top = max(word[0].baseline for word in words)
        self.size = self.first.size

    @property
    def text(self) -> str:
        return " ".join("".join(item.text for item in word) for word in self.words)

    def overlaps(self, left: float, right: float) -> bool:
        return self.left < right and left < self.right


Row: TypeAlias = list[Span]


def join_spans(spans: Sequence[Span]) -> Span:
    return Span([word for span in spans for word in span.words])


def list_words(lines: Sequence[Line], angle: int) -> list[Span]:
    """Return the words that are written at `angle`, in their stored order."""
    words: list[Line] = []
    for line in lines:
        for previous, item in pairwise([SPACE, *line]):
            if item is not SPACE and item.angle == angle:
                if previous is SPACE or previous.angle != angle:
                    words.append([])
                words[-1].append(item)
    return [Span([word]) for word in words]


def list_rows(words: Sequence[Span]) -> Iterator[Row]:
    """A row is stored from left to right, and each cell from top to bottom.

    Consecutive lines of prose are a row of one cell.
    """
    row: Row = []
    cell: list[Span] = []
    for fragment in _list_fragments(words):
        if cell:
            tolerance, last = _MAX_BASELINE_OFFSET * fragment.size, cell[-1]
            if (
                tolerance < last.bottom - fragment.top <= _MAX_LINE_SPACING * fragment.size
                and (not row or fragment.left >= row[-1].right)
                and (
                    fragment.overlaps(last.left, last.right)
                    or fragment.overlaps(cell[0].left, cell[0].right)
                )
            ):
                cell.append(fragment)
                continue
            bottom = min(item.bottom for item in (*row, last))
            is_beside = fragment.left >= last.right and fragment.top >= bottom - tolerance
            if is_beside and not row:
                # The lines above the second cell can be the paragraph before the table.
                above = [item for item in cell[:-1] if item.bottom > fragment.top + tolerance]
                if above:
                    yield [join_spans(above)]
                    cell = cell[len(above) :]
            row.append(join_spans(cell))
            if not is_beside:
                yield row
                row = []
        cell = [fragment]
    if cell:
        yield [*row, join_spans(cell)]


def _list_fragments(words: Sequence[Span]) -> Iterator[Span]:
    """Yield the parts of each line between its wide gaps, unless they are hidden or struck."""
    lines: list[list[Span]] = []
    for word in words:
        last = lines[-1][-1] if lines else None
        if (
            last is None
            or word.left < last.left
            or abs(word.top - last.top) > _MAX_BASELINE_OFFSET * max(word.size, last.size)
        ):
            lines.append([])
        lines[-1].append(word)
    for line in lines:
        size = max(word.size for word in line) or 1
        gaps = [(second.left - first.right) / size for first, second in pairwise(line)]
        is_justified = len(gaps) > 1 and max(gaps) <= min(
            _MAX_JUSTIFIED_GAP, min(gaps) + _MAX_JUSTIFIED_GAP_DIFFERENCE
        )
        starts = [
            index for index, gap in enumerate(gaps, 1) if gap >= _MIN_CELL_GAP and not is_justified
        ]
        for start, end in pairwise([0, *starts, len(line)]):
            if visible_words := [word for word in line[start:end] if not word.first.is_omitted]:
                yield join_spans(visible_words)

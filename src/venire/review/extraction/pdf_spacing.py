"""Removal of the spaces that PDFium generates inside words with expanded letter spacing.

A row of one-letter cells has the same gaps as such a word. So gaps are compared only within a run
that the file stores as one unit, and a space that the file stores is never removed.
"""

import ctypes
from collections.abc import Iterator, Sequence
from itertools import groupby, pairwise
from statistics import median_low
from typing import Final, NamedTuple

import pypdfium2
from pypdfium2 import raw

from venire.review.extraction.pdf_glyphs import SPACE, Glyph
from venire.review.extraction.pdf_layout import Line
from venire.review.extraction.pdf_objects import PageObject
from venire.review.redaction.rules import is_ordinary_word

# The distances are in units of the font size. PDFium generates no space for a smaller spacing.
_MIN_SPACING: Final = 0.05
_MAX_SPACING: Final = 1.0
# The limit for a run without a stored space. The cells of most tables are further apart.
_MAX_SINGLE_WORD_SPACING: Final = 0.5
# More than the variation of the gaps in a word, and less than the width of a space.
_GAP_TOLERANCE: Final = 0.1
_SPACING_TOLERANCE: Final = 0.05
# Kerning or an italic overhang can close a gap.
_MAX_CLOSED_GAP: Final = 0.01
_MAX_CLOSED_GAP_RATIO: Final = 0.15
# Fewer can be the marks of a table, such as "Y" and "N".
_MIN_DISTINCT_CHARACTER_COUNT: Final = 3
_NO_CONTENT_ID: Final = -1


class _Gap(NamedTuple):
    width: float
    # The index of the character after the gap.
    character_index: int
    has_space: bool
    has_stored_space: bool


class _Run(NamedTuple):
    """The glyphs of a line that have one spacing."""

    glyphs: list[Glyph]
    spacing: float
    letter_gaps: list[_Gap]
    has_stored_space: bool

    @property
    def spacing_points(self) -> float:
        return self.spacing * self.glyphs[0].size


class _RunReader:
    def __init__(self, text_page: pypdfium2.PdfTextPage, texts: Sequence[PageObject]) -> None:
        # Whether a run that was read has one.
        self.has_stored_space = False
        self._handle, self._texts = text_page.raw, texts
        self._object_indices = {bytes(item.handle.raw): index for index, item in enumerate(texts)}

    def list_spaced_runs(self, line: Line) -> Iterator[_Run]:
        """A run is one text object, or the objects of one glyph each in one marked sequence."""
        objects = groupby((item for item in line if item is not SPACE), self._get_object_index)
        parts = ((index, list(glyphs)) for index, glyphs in objects)
        for key, group in groupby(parts, lambda part: self._get_run_key(*part)):
            glyphs = [item for _, part in group for item in part]
            if (run := self._measure_run(glyphs)) and (
                run.has_stored_space or key != ("sequence", _NO_CONTENT_ID)
            ):
                yield run

    def _get_object_index(self, glyph: Glyph) -> int:
        address = bytes(raw.FPDFText_GetTextObject(self._handle, glyph.character_index))
        return self._object_indices.get(address, -1)

    def _get_run_key(self, object_index: int, glyphs: list[Glyph]) -> tuple[str, int]:
        if object_index < 0 or glyphs[0].left != glyphs[-1].left:
            return "object", object_index
        return "sequence", raw.FPDFPageObj_GetMarkedContentID(self._texts[object_index].handle)

    def _measure_run(self, glyphs: list[Glyph]) -> _Run | None:
        """Return None unless the letters are spaced, and the words are that much further apart."""
        # The characters of a ligature share one position.
        gaps = [
            self.measure_gap(*pair) for pair in pairwise(glyphs) if pair[0].left != pair[1].left
        ]
        word_widths = [gap.width for gap in gaps if gap.has_stored_space]
        self.has_stored_space |= bool(word_widths)
        gaps = [gap for gap in gaps if not gap.has_stored_space]
        spacing = median_low([gap.width for gap in gaps] or [0])
        closed_count = sum(gap.width <= _MAX_CLOSED_GAP for gap in gaps)
        if (
            not _MIN_SPACING <= spacing <= _MAX_SPACING
            or closed_count > _MAX_CLOSED_GAP_RATIO * len(gaps)
            # Dot leaders and justified ideographs are spaced too.
            or not any(item.text.isdigit() or item.text != item.text.swapcase() for item in glyphs)
        ):
            return None
        letter_gaps = [gap for gap in gaps if gap.width <= spacing + _GAP_TOLERANCE]
        # The spacing also follows a stored space, so a word gap contains it twice.
        is_consistent = (
            median_low(word_widths) >= 2 * spacing + _GAP_TOLERANCE
            if word_widths
            else letter_gaps == gaps
        )
        return _Run(glyphs, spacing, letter_gaps, bool(word_widths)) if is_consistent else None

    def measure_gap(self, previous: Glyph, glyph: Glyph) -> _Gap:
        indices = range(previous.character_index + 1, glyph.character_index)
        # PDFium omits an object that holds only a space.
        has_stored_space = bool(indices) and (
            self._get_object_index(glyph) - self._get_object_index(previous) not in (0, 1)
            or any(self._is_stored_space(index, glyph) for index in indices)
        )
        width = (glyph.left - previous.right) / (previous.size or 1)
        return _Gap(width, glyph.character_index, bool(indices), has_stored_space)

    def _is_stored_space(self, index: int, next_glyph: Glyph) -> bool:
        """PDFium omits a stored space after one that it generates in the same object.

        The generated one has the origin of the stored character that follows it.
        """
        if raw.FPDFText_IsGenerated(self._handle, index) != 1:
            return True
        if not raw.FPDFText_GetTextObject(self._handle, index):
            return False
        return self._read_origin(index) != self._read_origin(next_glyph.character_index)

    def _read_origin(self, index: int) -> tuple[float, float]:
        x, y = ctypes.c_double(), ctypes.c_double()
        raw.FPDFText_GetCharOrigin(self._handle, index, x, y)
        return x.value, y.value


def join_spaced_letters(
    lines: Sequence[Line], text_page: pypdfium2.PdfTextPage, texts: Sequence[PageObject]
) -> tuple[list[Line], bool]:
    """Return `lines` without spaces inside spaced words, and whether such a word is uncertain.

    `texts` holds the page's text objects in their stored order.
    """
    reader = _RunReader(text_page, texts)
    rows = _merge_lines(lines)
    runs = [run for row in rows for run in reader.list_spaced_runs(row)]
    spacings_points = {round(run.spacing_points, 1) for run in runs if run.has_stored_space}
    joined_runs, has_uncertain_word = [], False
    for run in runs:
        text, size = "".join(item.text for item in run.glyphs), run.glyphs[0].size
        if run.has_stored_space or any(
            abs(run.spacing_points - item) <= _SPACING_TOLERANCE * size for item in spacings_points
        ):
            joined_runs.append(run)
        # On a page without stored spaces, the gaps can be word spaces.
        elif (
            reader.has_stored_space
            and run.spacing <= _MAX_SINGLE_WORD_SPACING
            and len(set(text)) >= _MIN_DISTINCT_CHARACTER_COUNT
            and any(gap.has_space for gap in run.letter_gaps)
        ):
            joined_runs.append(run)
            has_uncertain_word |= not is_ordinary_word(text.rstrip(".,:;"))
    indices = {gap.character_index for run in joined_runs for gap in run.letter_gaps}
    runs_by_index = {item.character_index: run for run in joined_runs for item in run.glyphs}
    for row in rows:
        indices.update(_find_font_changes(row, runs_by_index, reader))
    joined_lines = _remove_spaces(lines, indices)
    return joined_lines, has_uncertain_word or any(map(_has_split_word, joined_lines))


def _merge_lines(lines: Sequence[Line]) -> list[Line]:
    """On a sparse page, PDFium can infer vertical writing, and start a line at each glyph."""
    rows: list[Line] = []
    previous_position = None
    for line in lines:
        if positions := [(item.angle, item.baseline) for item in line if item is not SPACE]:
            if positions[0] != previous_position:
                rows.append([])
            rows[-1] += line
            previous_position = positions[-1]
    return rows


def _remove_spaces(lines: Sequence[Line], indices: set[int]) -> list[Line]:
    """Remove the spaces and the line break before each character in `indices`."""
    joined_lines: list[Line] = []
    for line in lines:
        if not (line and line[0].character_index in indices):
            joined_lines.append([])
        for item in line:
            while item.character_index in indices and joined_lines[-1][-1:] == [SPACE]:
                joined_lines[-1].pop()
            joined_lines[-1].append(item)
    return joined_lines


def _list_words(line: Line) -> list[Line]:
    groups = groupby(line, lambda item: item is SPACE)
    return [list(group) for is_space, group in groups if not is_space]


def _find_font_changes(
    line: Line, runs_by_index: dict[int, _Run], reader: _RunReader
) -> Iterator[int]:
    """Yield the index after each gap that only separates two runs, or a run and a single glyph.

    Small capitals, for example, have their initial in another text object.
    """
    for first, second in pairwise(_list_words(line)) if runs_by_index else ():
        previous, glyph = first[-1], second[0]
        first_run, second_run = (
            runs_by_index.get(item.character_index) for item in (previous, glyph)
        )
        if (
            (run := first_run or second_run)
            and (first_run or len(first) == 1)
            and (second_run or len(second) == 1)
            and abs(glyph.left - previous.right - run.spacing_points)
            <= _SPACING_TOLERANCE * glyph.size
            and not reader.measure_gap(previous, glyph).has_stored_space
        ):
            yield glyph.character_index


def _has_split_word(line: Line) -> bool:
    """Return whether `line` has close single lowercase letters, which are rare in a table."""
    letters: set[str] = set()
    for previous, word in pairwise(_list_words([item for item in line if not item.is_omitted])):
        glyph = word[0]
        is_close = glyph.left - previous[-1].right <= _MAX_SPACING * glyph.size
        if len(word) == 1 and glyph.text.islower() and is_close:
            letters.add(glyph.text)
        else:
            letters.clear()
        if len(letters) > _MIN_DISTINCT_CHARACTER_COUNT:
            return True
    return False

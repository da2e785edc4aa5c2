"""The fonts of a PDF page whose Unicode mapping contradicts the shapes of their glyphs."""

from collections import defaultdict
from typing import Final

import pypdfium2

from venire.review.extraction.pdf_objects import enclose_points, rotate_point

# In any Latin typeface, also with small capitals, none of these is taller than a letter with an
# ascender, or lower than one with a descender.
_SHORT_LETTERS: Final = "acemnorsuvw"
_ASCENDING_LETTERS: Final = "bdhkl"
_DESCENDING_LETTERS: Final = "gpqy"
_LETTERS: Final = frozenset(_SHORT_LETTERS + _ASCENDING_LETTERS + _DESCENDING_LETTERS)
# As a share of the greatest height of a letter.
_MAX_EXCESS_RATIO: Final = 0.15


class FontShapes:
    def __init__(self, text_page: pypdfium2.PdfTextPage) -> None:
        self._text_page = text_page
        # By a font's address and a letter: its depth and its height, in units of the font size.
        self._extents: defaultdict[bytes, dict[str, tuple[float, float]]] = defaultdict(dict)

    def add_character(
        self, font: bytes, text: str, index: int, *, angle: int, baseline: float, size: float
    ) -> None:
        """Measure the character at `index`, if it is its font's first of that letter."""
        if text not in _LETTERS or text in self._extents[font] or angle % 90 or not size:
            return
        box = self._text_page.get_charbox(index)
        corners = [rotate_point(point, -angle) for point in (box[:2], box[2:])]
        _, bottom, _, top = enclose_points(corners)
        self._extents[font][text] = (baseline - bottom) / size, (top - baseline) / size

    def find_mismapped_fonts(self) -> set[bytes]:
        return {font for font, extents in self._extents.items() if _is_contradictory(extents)}


def _is_contradictory(extents: dict[str, tuple[float, float]]) -> bool:
    max_excess = _MAX_EXCESS_RATIO * max((height for _, height in extents.values()), default=0)
    # A glyph that the font lacks has no height.
    extents = {letter: extent for letter, extent in extents.items() if extent[1] > max_excess}
    return any(
        extents[short][side] - extents[long][side] > max_excess
        for side, long_letters in enumerate((_DESCENDING_LETTERS, _ASCENDING_LETTERS))
        for long in extents.keys() & long_letters
        for short in extents.keys() & _SHORT_LETTERS
    )

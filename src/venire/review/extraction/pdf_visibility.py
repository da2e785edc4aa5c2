"""Text that is in a PDF page's text layer, but that a reader cannot see, or sees struck out."""

import ctypes
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

import pypdfium2
from pypdfium2 import raw

from venire.review.extraction.pdf_objects import (
    Bounds,
    PageObject,
    collect_objects,
    compute_bounds,
    contains_center,
    list_subpath_bounds,
    select_doubtful_texts,
)
from venire.review.extraction.pdf_rendering import PageRendering

# An image that covers this share of its page is a scan, which can lie over its painted OCR text.
_MIN_SCAN_AREA_RATIO: Final = 0.5
# A text object whose glyphs are all smaller is illegible. That covers font sizes up to 2 pt.
_MIN_GLYPH_SIZE_POINTS: Final = 2
_MAX_STRIKE_THICKNESS_POINTS: Final = 3
# Where a line meets a letter or a digit, as shares of its height above the baseline.
_STRIKE_HEIGHT_RATIOS: Final = (0.25, 0.85)
_MIN_UNDERLINE_HEIGHT_RATIO: Final = -0.5


class _Character(NamedTuple):
    character_index: int
    is_alphanumeric: bool
    bounds: Bounds
    object_address: bytes


class VisibleText:
    """A page's text layer, and the indices of the characters to omit from it."""

    def __init__(self, page: pypdfium2.PdfPage, redaction_marks: Sequence[Bounds]) -> None:
        objects = collect_objects(page)
        self.text_page = page.get_textpage()
        self.hidden_indices: set[int] = set()
        self.struck_indices: set[int] = set()
        all_texts = objects.pop(raw.FPDF_PAGEOBJ_TEXT, [])
        graphics = [item.bounds for items in objects.values() for item in items]
        texts = select_doubtful_texts(page, all_texts, [*graphics, *redaction_marks])
        if not texts:
            return
        rendering = PageRendering(page, all_texts, [item for item in texts if item.is_painted])
        transcripts = _find_transcripts(page, all_texts, objects[raw.FPDF_PAGEOBJ_IMAGE])
        words = list(self._read_words({bytes(item.handle.raw) for item in texts}))
        marked_indices = {
            item.character_index
            for word in words
            for item in word
            if rendering.has_text_mark(item.object_address, item.bounds)
        }
        marked_indices.update(self._probe_missing_glyphs(page, all_texts, words))
        marked_indices.difference_update(_find_small_indices(words))
        for word in words:
            flags = [item.character_index not in marked_indices for item in word]
            if word[0].object_address in transcripts and any(flags):
                flags = [self._is_blank_on_scan(word, rendering)] * len(word)
            self.hidden_indices.update(_select_part(word, flags))
            for bounds in redaction_marks:
                flags = [contains_center(bounds, item.bounds) for item in word]
                self.hidden_indices.update(_select_part(word, flags))
        self._find_struck_text(words, objects[raw.FPDF_PAGEOBJ_PATH])

    def _read_words(self, object_addresses: set[bytes]) -> Iterator[list[_Character]]:
        handle, word = self.text_page.raw, []
        left, right, bottom, top = (ctypes.c_double() for _ in range(4))
        for index in range(self.text_page.count_chars()):
            character = chr(min(raw.FPDFText_GetUnicode(handle, index), 0x10FFFF))
            address = bytes(raw.FPDFText_GetTextObject(handle, index))
            if address in object_addresses and not character.isspace():
                raw.FPDFText_GetCharBox(handle, index, left, right, bottom, top)
                bounds = (left.value, bottom.value, right.value, top.value)
                word.append(_Character(index, character.isalnum(), bounds, address))
            elif word:
                yield word
                word = []
        if word:
            yield word

    def _is_blank_on_scan(self, word: list[_Character], rendering: PageRendering) -> bool:
        # OCR locates words, not characters, and its font can have empty glyphs.
        boxes = [self.text_page.get_charbox(item.character_index, loose=True) for item in word]
        blank_count = sum(not rendering.has_background_mark(box) for box in boxes)
        return any(item.is_alphanumeric for item in word) and 2 * blank_count > len(word)

    def _probe_missing_glyphs(
        self, page: pypdfium2.PdfPage, all_texts: list[PageObject], words: list[list[_Character]]
    ) -> list[int]:
        """Return the indices of the characters that only a missing font keeps from being seen.

        Their objects are rendered again with Latin letters, for which PDFium has its own fonts.
        """
        characters = [
            item._replace(bounds=self.text_page.get_charbox(item.character_index, loose=True))
            for word in words
            for item in word
            if 100 * (item.bounds[3] - item.bounds[1]) < item.bounds[2] - item.bounds[0]
        ]
        addresses = {item.object_address for item in characters}
        probes = [
            _fill_with_letters(item)
            for item in all_texts
            if bytes(item.handle.raw) in addresses and item.is_painted
        ]
        if not probes:
            return []
        rendering = PageRendering(page, all_texts, probes)
        return [
            item.character_index
            for item in characters
            if rendering.has_text_mark(item.object_address, item.bounds)
        ]

    def _find_struck_text(self, words: list[list[_Character]], paths: list[PageObject]) -> None:
        # One path can draw the strikes of several lines, or both lines of a double strike.
        shapes = [bounds for path in paths for bounds in list_subpath_bounds(path)]
        # By the quarter turns that make them upright.
        characters: defaultdict[int, list[_Character]] = defaultdict(list)
        x, y = ctypes.c_double(), ctypes.c_double()
        for item in (item for word in words for item in word) if shapes else ():
            angle = raw.FPDFText_GetCharAngle(self.text_page.raw, item.character_index)
            turn_count = round(-2 * angle / math.pi) % 4 if math.isfinite(angle) else 0
            raw.FPDFText_GetCharOrigin(self.text_page.raw, item.character_index, x, y)
            _, baseline, _, _ = _rotate_bounds((x.value, y.value) * 2, turn_count)
            left, bottom, right, top = _rotate_bounds(item.bounds, turn_count)
            # An underline crosses descenders.
            bottom = max(bottom, baseline) if baseline < top else bottom
            characters[turn_count].append(item._replace(bounds=(left, bottom, right, top)))
        crossed_indices = {
            index
            for turn_count, items in characters.items()
            for index in _find_crossed_indices(
                items, [_rotate_bounds(bounds, turn_count) for bounds in shapes]
            )
        }
        for word in words if crossed_indices else ():
            flags = [item.character_index in crossed_indices for item in word]
            self.struck_indices.update(_select_part(word, flags))
        self.struck_indices -= self.hidden_indices


def _find_small_indices(words: list[list[_Character]]) -> list[int]:
    """Return the letters and digits of the text objects below _MIN_GLYPH_SIZE_POINTS."""
    characters = [item for word in words for item in word if item.is_alphanumeric]
    legible_addresses = {
        item.object_address
        for item in characters
        for left, bottom, right, top in [item.bounds]
        if max(right - left, top - bottom) >= _MIN_GLYPH_SIZE_POINTS
    }
    return [
        item.character_index for item in characters if item.object_address not in legible_addresses
    ]


def _rotate_bounds(bounds: Bounds, turn_count: int) -> Bounds:
    """Rotate `bounds` clockwise about the origin by `turn_count` quarter turns."""
    for _ in range(turn_count):
        left, bottom, right, top = bounds
        bounds = bottom, -right, top, -left
    return bounds


def _find_crossed_indices(characters: list[_Character], shapes: list[Bounds]) -> Iterator[int]:
    """Yield the indices of the upright `characters` that a horizontal line in `shapes` strikes."""
    characters = sorted(characters, key=_get_bottom)
    max_height = max(item.bounds[3] - item.bounds[1] for item in characters)
    low_ratio, high_ratio = _STRIKE_HEIGHT_RATIOS
    for left, line_bottom, right, line_top in shapes:
        thickness, y = line_top - line_bottom, (line_bottom + line_top) / 2
        if not (thickness <= _MAX_STRIKE_THICKNESS_POINTS and thickness < right - left):
            continue
        start = bisect_left(characters, y - max_height, key=_get_bottom)
        crossed, underlined = [], []
        for item in characters[start : bisect_right(characters, y + max_height, key=_get_bottom)]:
            item_left, bottom, item_right, top = item.bounds
            x, height = (item_left + item_right) / 2, top - bottom
            # A subscript's part of an underline can be a separate line, so neighbors count too.
            if left - height < x < right + height and height > 0:
                ratio = (y - bottom) / height
                if low_ratio <= ratio <= high_ratio and left <= x <= right:
                    crossed.append(item)
                elif _MIN_UNDERLINE_HEIGHT_RATIO <= ratio < low_ratio and item.is_alphanumeric:
                    underlined.append(item)
        # An underline crosses a subscript, and a strike passes below a superscript.
        if _sum_squared_heights(crossed) > _sum_squared_heights(underlined):
            # A table's rule, or a form's line under misaligned text, is longer than that text.
            lefts, bottoms, rights, tops = zip(*(item.bounds for item in crossed), strict=True)
            if (right - left) - (max(rights) - min(lefts)) <= 4 * (max(tops) - min(bottoms)):
                yield from (item.character_index for item in crossed)


def _sum_squared_heights(characters: list[_Character]) -> float:
    return sum((item.bounds[3] - item.bounds[1]) ** 2 for item in characters)


def _fill_with_letters(item: PageObject) -> PageObject:
    """Replace an object's text with letters that span it. A loaded text page does not change."""
    size = max(item.bounds[2] - item.bounds[0], item.bounds[3] - item.bounds[1])
    for letter_count in (2**exponent for exponent in range(2, 10)):
        raw.FPDFText_SetText(
            item.handle, (ctypes.c_ushort * (letter_count + 1))(*b"M" * letter_count)
        )
        left, bottom, right, top = bounds = compute_bounds(item.handle)
        # The bounds of the original text omit a last character that has no glyph.
        if max(right - left, top - bottom) >= 2 * size:
            break
    return PageObject(item.handle, bounds)


def _get_bottom(character: _Character) -> float:
    return character.bounds[1]


def _select_part(word: list[_Character], flags: list[bool]) -> Iterator[int]:
    """Yield the flagged characters' indices. Punctuation is small, so it follows its neighbor."""
    pairs = list(zip(word, flags, strict=True))
    is_selected = next((flag for item, flag in pairs if item.is_alphanumeric), all(flags))
    for item, flag in pairs:
        is_selected = flag if item.is_alphanumeric else is_selected
        if is_selected:
            yield item.character_index


def _find_transcripts(
    page: pypdfium2.PdfPage, texts: list[PageObject], images: list[PageObject]
) -> set[bytes]:
    """Return the addresses of the text objects that may transcribe an image or outlines."""
    min_area = _MIN_SCAN_AREA_RATIO * page.get_width() * page.get_height()
    scans = [
        image
        for image in images
        for left, bottom, right, top in [image.bounds]
        if (right - left) * (top - bottom) >= min_area
    ]
    has_painted_text = any(item.is_painted for item in texts)
    return {
        bytes(item.handle.raw)
        for item in texts
        if not has_painted_text
        or any(
            contains_center(image.bounds, item.bounds)
            for image in (scans if item.is_painted else images)
        )
    }

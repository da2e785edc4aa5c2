"""Text that is in a PDF page's text layer, but that a reader cannot see, or sees struck out."""

import ctypes
from bisect import bisect_left, bisect_right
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
    select_doubtful_texts,
)
from venire.review.extraction.pdf_rendering import PageRendering

# An image that covers this share of its page is a scan, which can lie over its painted OCR text.
_MIN_SCAN_AREA_RATIO: Final = 0.5
_MAX_STRIKE_THICKNESS_POINTS: Final = 3
# Where a strike crosses a letter or a digit, as shares of its height. An underline is lower.
_STRIKE_HEIGHT_RATIOS: Final = (0.25, 0.85)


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
        for word in words:
            flags = [item.character_index not in marked_indices for item in word]
            if word[0].object_address in transcripts and any(flags):
                flags = [self._is_blank_on_scan(word, rendering)] * len(word)
            self.hidden_indices.update(_select_part(word, flags))
            for bounds in redaction_marks:
                flags = [contains_center(bounds, item.bounds) for item in word]
                self.hidden_indices.update(_select_part(word, flags))
        self._find_struck_text(words, [item.bounds for item in objects[raw.FPDF_PAGEOBJ_PATH]])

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

    def _find_struck_text(self, words: list[list[_Character]], paths: list[Bounds]) -> None:
        lines = [
            (left, (bottom + top) / 2, right)
            for left, bottom, right, top in paths
            if top - bottom <= _MAX_STRIKE_THICKNESS_POINTS and top - bottom < right - left
        ]
        characters = [item for word in words for item in word] if lines else []
        characters.sort(key=_get_bottom)
        max_height = max((item.bounds[3] - item.bounds[1] for item in characters), default=0)
        low_ratio, high_ratio = _STRIKE_HEIGHT_RATIOS
        crossed_indices: set[int] = set()
        for left, y, right in lines:
            start = bisect_left(characters, y - max_height, key=_get_bottom)
            crossed = [
                item
                for item in characters[start : bisect_right(characters, y, key=_get_bottom)]
                for item_left, bottom, item_right, top in [item.bounds]
                if left <= (item_left + item_right) / 2 <= right
                and bottom + low_ratio * (top - bottom) <= y <= bottom + high_ratio * (top - bottom)
            ]
            # A table's rule, or a form's line under misaligned text, is longer than that text.
            if crossed:
                lefts, bottoms, rights, tops = zip(*(item.bounds for item in crossed), strict=True)
                if (right - left) - (max(rights) - min(lefts)) <= 4 * (max(tops) - min(bottoms)):
                    crossed_indices.update(item.character_index for item in crossed)
        for word in words if crossed_indices else ():
            flags = [item.character_index in crossed_indices for item in word]
            self.struck_indices.update(_select_part(word, flags))
        self.struck_indices -= self.hidden_indices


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

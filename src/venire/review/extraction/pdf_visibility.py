"""Text that is in a PDF page's text layer, but that a reader cannot see, or sees struck out."""

import ctypes
import unicodedata
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import Final

import pypdfium2
from pypdfium2 import raw

from venire.review.extraction.pdf_glyphs import SPACE, Glyph
from venire.review.extraction.pdf_objects import (
    Bounds,
    Character,
    PageObject,
    collect_objects,
    compute_bounds,
    contains_center,
    enclose_points,
    list_subpaths,
    rotate_point,
    select_doubtful_texts,
)
from venire.review.extraction.pdf_rendering import PageRendering
from venire.review.extraction.pdf_strikes import find_struck_indices, read_character_angle

# An image that covers this share of its page is a scan, which can lie over its painted OCR text.
_MIN_SCAN_AREA_RATIO: Final = 0.5
# A text object whose glyphs are all smaller is illegible. That covers font sizes up to 2 pt.
_MIN_GLYPH_SIZE_POINTS: Final = 2
# The space between two lines is this share of a word's height above the word.
_LINE_GAP_OFFSET_RATIO: Final = 0.8
_MIN_TRANSCRIPT_INK_RATIO: Final = 1.5


class VisibleText:
    """A page's text layer, and the indices of the characters to omit from it."""

    def __init__(self, page: pypdfium2.PdfPage, redaction_marks: Sequence[Bounds]) -> None:
        self.objects = objects = collect_objects(page)
        self.text_page = page.get_textpage()
        self.hidden_indices: set[int] = set()
        self.struck_indices: set[int] = set()
        # The number of characters that are not visible themselves, and transcribe a scan.
        self.transcript_length = 0
        self.transcript_indices: set[int] = set()
        self.texts = all_texts = objects.pop(raw.FPDF_PAGEOBJ_TEXT, [])
        graphics = [item.bounds for items in objects.values() for item in items]
        texts = select_doubtful_texts(page, all_texts, [*graphics, *redaction_marks])
        painted_texts = [item for item in texts if item.is_painted]
        self.rendering = rendering = PageRendering(page, all_texts, painted_texts)
        if not texts:
            return
        transcripts = _find_transcripts(page, all_texts, objects[raw.FPDF_PAGEOBJ_IMAGE])
        words = list(self._read_words({bytes(item.handle.raw): item.paint_index for item in texts}))
        marked_indices = {
            item.character_index
            for word in words
            for item in word
            if rendering.has_text_mark(item.object_address, item.bounds)
        }
        marked_indices.update(self._probe_missing_glyphs(page, all_texts, words))
        marked_indices.difference_update(_find_small_indices(words))
        painted_addresses = {bytes(item.handle.raw) for item in painted_texts} & transcripts
        covered_words = [
            word
            for word in words
            if word[0].object_address in painted_addresses
            and marked_indices.isdisjoint(item.character_index for item in word)
        ]
        if covered_words and not self._match_scan(covered_words):
            transcripts -= painted_addresses
        for word in words:
            flags = [item.character_index not in marked_indices for item in word]
            if word[0].object_address in transcripts and any(flags):
                flags = [self._is_blank_on_scan(word, rendering)] * len(word)
                self.transcript_length += flags.count(False) + 1 - flags[0]
                self.transcript_indices.update(
                    item.character_index for item in word * (not flags[0])
                )
            self.hidden_indices.update(_select_part(word, flags))
            for bounds in redaction_marks:
                flags = [contains_center(bounds, item.bounds) for item in word]
                self.hidden_indices.update(_select_part(word, flags))
        self._find_struck_text(words, objects[raw.FPDF_PAGEOBJ_PATH])

    def locate_hidden_text(self, lines: Sequence[Sequence[Glyph]]) -> Iterator[Bounds]:
        """Yield one box for each run of hidden words, which does not tell their lengths."""
        for line in lines if self.hidden_indices else ():
            indices = (item.character_index for item in line if item is not SPACE)
            for is_hidden, run in groupby(indices, self.hidden_indices.__contains__):
                if is_hidden:
                    boxes = [
                        self.text_page.get_charbox(index, loose=is_loose)
                        for index in run
                        for is_loose in (False, True)
                    ]
                    yield enclose_points([point for box in boxes for point in (box[:2], box[2:])])

    def _read_words(self, paint_indices: dict[bytes, int]) -> Iterator[list[Character]]:
        handle, word = self.text_page.raw, []
        left, right, bottom, top = (ctypes.c_double() for _ in range(4))
        for index in range(self.text_page.count_chars()):
            character = chr(min(raw.FPDFText_GetUnicode(handle, index), 0x10FFFF))
            address = bytes(raw.FPDFText_GetTextObject(handle, index))
            if address in paint_indices and not character.isspace():
                raw.FPDFText_GetCharBox(handle, index, left, right, bottom, top)
                bounds = (left.value, bottom.value, right.value, top.value)
                # These are as tall as a digit, and one can start the replacement of struck text.
                is_sign = character in "%()[]" or unicodedata.category(character) == "Sc"
                is_alphanumeric, paint_index = character.isalnum(), paint_indices[address]
                is_tall = is_alphanumeric or is_sign
                word.append(
                    Character(index, is_alphanumeric, is_tall, bounds, address, paint_index)
                )
            elif word:
                yield word
                word = []
        if word:
            yield word

    def _match_scan(self, words: list[list[Character]]) -> bool:
        """Return whether the image over `words` has its ink on them, not between their lines."""
        boxes, shifted_boxes = [], []
        for word in words:
            box = enclose_points(
                [point for item in word for point in (item.bounds[:2], item.bounds[2:])]
            )
            angle = read_character_angle(self.text_page, word[0].character_index)
            height = box[3] - box[1] if angle % 180 < 45 else box[2] - box[0]
            x, y = rotate_point((0, _LINE_GAP_OFFSET_RATIO * height), angle)
            boxes.append(box)
            shifted_boxes.append((box[0] + x, box[1] + y, box[2] + x, box[3] + y))
        area = enclose_points(
            [point for box in boxes + shifted_boxes for point in (box[:2], box[2:])]
        )
        ink, other_ink = (self.rendering.measure_ink(area, item) for item in (boxes, shifted_boxes))
        return ink > _MIN_TRANSCRIPT_INK_RATIO * other_ink

    def _is_blank_on_scan(self, word: list[Character], rendering: PageRendering) -> bool:
        # OCR locates words, not characters, and its font can have empty glyphs.
        boxes = [self.text_page.get_charbox(item.character_index, loose=True) for item in word]
        blank_count = sum(not rendering.has_background_mark(box) for box in boxes)
        return any(item.is_tall for item in word) and 2 * blank_count > len(word)

    def _probe_missing_glyphs(
        self, page: pypdfium2.PdfPage, all_texts: list[PageObject], words: list[list[Character]]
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

    def _find_struck_text(self, words: list[list[Character]], paths: list[PageObject]) -> None:
        # One path can draw the strikes of several lines, or both lines of a double strike.
        subpaths = [subpath for path in paths for subpath in list_subpaths(path)]
        self.struck_indices.update(find_struck_indices(self.text_page, words, subpaths))
        self.struck_indices -= self.hidden_indices


def _find_small_indices(words: list[list[Character]]) -> list[int]:
    """Return the tall characters of the text objects below _MIN_GLYPH_SIZE_POINTS."""
    characters = [item for word in words for item in word if item.is_tall]
    legible_addresses = {
        item.object_address
        for item in characters
        for left, bottom, right, top in [item.bounds]
        if max(right - left, top - bottom) >= _MIN_GLYPH_SIZE_POINTS
    }
    return [
        item.character_index for item in characters if item.object_address not in legible_addresses
    ]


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
    return item._replace(bounds=bounds)


def _select_part(word: list[Character], flags: list[bool]) -> Iterator[int]:
    """Yield the flagged characters' indices. Small punctuation follows a letter or a digit."""
    pairs = list(zip(word, flags, strict=True))
    is_selected = next((flag for item, flag in pairs if item.is_alphanumeric), all(flags))
    for item, flag in pairs:
        is_selected = flag if item.is_alphanumeric else is_selected
        if flag if item.is_tall else is_selected:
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

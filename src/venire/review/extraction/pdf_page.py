"""The text of one PDF page, and the content that this text lacks."""

import ctypes
import math
import re
from collections.abc import Iterator
from contextlib import closing
from itertools import pairwise
from statistics import median_low
from typing import Final, NamedTuple

import pypdfium2
from pypdfium2 import raw

from venire.review.errors import DocumentError
from venire.review.extraction.pdf_graphics import Graphic, find_drawings, find_images
from venire.review.extraction.pdf_objects import Bounds
from venire.review.extraction.pdf_visibility import VisibleText

# With fewer characters of OCR text, a scan may be only partly transcribed.
_MIN_OCR_CHARACTER_COUNT: Final = 200
# Bullets and other symbols without a Unicode mapping stay below this share of a page's characters.
_MAX_UNMAPPED_RATIO: Final = 0.02
# PDFium returns the code of a glyph that has no Unicode mapping.
_CONTROL_CHARACTER: Final = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f]")
# PDFium replaces a hyphen and the line break after it with U+FFFE.
_LINE: Final = re.compile(r"[^\n\ufffe]*[\n\ufffe]|.+")
_MIN_PARAGRAPH_SPACING_RATIO: Final = 1.4
# By subtype: the annotations whose content is a file.
_EMBEDDED_CONTENT: Final = {
    raw.FPDF_ANNOT_FILEATTACHMENT: "an attached file",
    raw.FPDF_ANNOT_SOUND: "a recording",
    raw.FPDF_ANNOT_MOVIE: "a recording",
    raw.FPDF_ANNOT_SCREEN: "a recording",
    raw.FPDF_ANNOT_RICHMEDIA: "an embedded object",
    raw.FPDF_ANNOT_THREED: "an embedded object",
}


class PageContent(NamedTuple):
    text: str
    has_image: bool
    omissions: list[str]
    graphics: set[Graphic]
    has_struck_text: bool


def read_page(document: pypdfium2.PdfDocument, page_index: int) -> PageContent:
    # Flattening moves form values and typed annotations into the text layer of the reloaded page.
    # `PdfPage.flatten` refuses a document without a form.
    with closing(document[page_index]) as page:
        indices = range(raw.FPDFPage_GetAnnotCount(page))
        omissions = sorted(filter(None, {_prepare_annotation(page, index) for index in indices}))
        redaction_marks = [item for index in indices for item in _read_redaction_mark(page, index)]
        if indices:
            # Rendering generates the appearance of a box or a strike that has none.
            page.render(1 / max(*page.get_size(), 1), may_draw_forms=False)
        if raw.FPDFPage_Flatten(page, raw.FLAT_NORMALDISPLAY) == raw.FLATTEN_FAIL:
            raise DocumentError(f"the annotations of page {page_index + 1} are unreadable")
    with closing(document[page_index]) as page:
        visible_text = VisibleText(page, redaction_marks)
        text_page = visible_text.text_page
        if visible_text.hidden_indices:
            omissions.append("hidden text")
        images = visible_text.objects[raw.FPDF_PAGEOBJ_IMAGE]
        graphics = _find_graphics(visible_text, page_area=math.prod(page.get_size()))
        if _has_unmapped_text(text_page):
            omissions.append("text in an unreadable font")
        text = _read_text(text_page, visible_text.hidden_indices | visible_text.struck_indices)
    text = _CONTROL_CHARACTER.sub("\N{REPLACEMENT CHARACTER}", text)
    return PageContent(
        text,
        has_image=bool(images),
        omissions=omissions,
        graphics=graphics,
        has_struck_text=bool(visible_text.struck_indices),
    )


def _read_text(text_page: pypdfium2.PdfTextPage, omitted_indices: set[int]) -> str:
    """Return the lines of a page, with a blank line wherever they are unusually far apart."""
    lines = _LINE.findall(text_page.get_text_range(errors="replace"))
    omitted_text_indices = {
        raw.FPDFText_GetTextIndexFromCharIndex(text_page, index) for index in omitted_indices
    }
    baselines = []
    text_index = 0
    x, y = ctypes.c_double(), ctypes.c_double()
    for line_index, line in enumerate(lines):
        character_index = raw.FPDFText_GetCharIndexFromTextIndex(text_page, text_index)
        raw.FPDFText_GetCharOrigin(text_page, character_index, x, y)
        baselines.append(y.value)
        if omitted_text_indices:
            lines[line_index] = _omit_characters(line, text_index, omitted_text_indices)
        text_index += len(line.encode("utf-16-le")) // 2
    gaps = [upper - lower for upper, lower in pairwise(baselines)]
    line_spacing = median_low([gap for gap in gaps if gap > 0] or [0])
    text = "".join(
        line + "\n" * (gap > _MIN_PARAGRAPH_SPACING_RATIO * line_spacing)
        for line, gap in zip(lines, [*gaps, 0], strict=False)
    )
    return text.replace("\ufffe", "-\n")


def _omit_characters(line: str, text_index: int, omitted_text_indices: set[int]) -> str:
    """`line` starts at `text_index`, which counts UTF-16 code units."""
    remainder = ""
    for character in line:
        if text_index not in omitted_text_indices:
            remainder += character
        text_index += 1 + (ord(character) > 0xFFFF)
    # A blank line would end the paragraph.
    return remainder if remainder.strip() or not line.strip() else ""


def _read_redaction_mark(page: pypdfium2.PdfPage, annotation_index: int) -> Iterator[Bounds]:
    """Yield the area of an unapplied redaction, or of a filled polygon that PDFium cannot draw."""
    annotation = raw.FPDFPage_GetAnnot(page, annotation_index)
    subtype = raw.FPDFAnnot_GetSubtype(annotation)
    if subtype == raw.FPDF_ANNOT_REDACT or (
        subtype == raw.FPDF_ANNOT_POLYGON
        and raw.FPDFAnnot_HasKey(annotation, b"IC")
        and not raw.FPDFAnnot_HasKey(annotation, b"AP")
    ):
        raw.FPDFAnnot_GetRect(annotation, rectangle := raw.FS_RECTF())
        xs, ys = (rectangle.left, rectangle.right), (rectangle.bottom, rectangle.top)
        yield min(xs), min(ys), max(xs), max(ys)
    raw.FPDFPage_CloseAnnot(annotation)


def _prepare_annotation(page: pypdfium2.PdfPage, annotation_index: int) -> str | None:
    """Keep flattening from showing a hidden annotation, and describe content that it discards."""
    annotation = raw.FPDFPage_GetAnnot(page, annotation_index)
    subtype = raw.FPDFAnnot_GetSubtype(annotation)
    has_appearance = raw.FPDFAnnot_HasKey(annotation, b"AP")
    if subtype == raw.FPDF_ANNOT_LINE and not has_appearance:
        _set_line_appearance(annotation)
    if raw.FPDFAnnot_GetFlags(annotation) & raw.FPDF_ANNOT_FLAG_NOVIEW:
        raw.FPDFAnnot_SetFlags(annotation, raw.FPDF_ANNOT_FLAG_HIDDEN)
        description = "a hidden annotation"
    elif subtype == raw.FPDF_ANNOT_FREETEXT and not has_appearance:
        # A generated appearance would not wrap the text.
        raw.FPDFAnnot_SetFlags(annotation, raw.FPDF_ANNOT_FLAG_HIDDEN)
        description = "a typed annotation"
    else:
        description = None
    raw.FPDFPage_CloseAnnot(annotation)
    return _EMBEDDED_CONTENT.get(subtype, description)


def _set_line_appearance(annotation: raw.FPDF_ANNOTATION) -> None:
    """PDFium generates none for a line. It exposes only /Border, so a /BS width counts as 1."""
    start, end, width = raw.FS_POINTF(), raw.FS_POINTF(), ctypes.c_float(1)
    if raw.FPDFAnnot_GetLine(annotation, start, end):
        raw.FPDFAnnot_GetBorder(annotation, ctypes.c_float(), ctypes.c_float(), width)
        stream = f"{width.value:f} w {start.x:f} {start.y:f} m {end.x:f} {end.y:f} l S"
        characters = (ctypes.c_ushort * (len(stream) + 1))(*stream.encode())
        raw.FPDFAnnot_SetAP(annotation, raw.FPDF_ANNOT_APPEARANCEMODE_NORMAL, characters)


def _has_unmapped_text(text_page: pypdfium2.PdfTextPage) -> bool:
    indices = range(text_page.count_chars())
    unmapped_count = sum(raw.FPDFText_HasUnicodeMapError(text_page.raw, index) for index in indices)
    return bool(unmapped_count > _MAX_UNMAPPED_RATIO * len(indices))


def _find_graphics(visible_text: VisibleText, *, page_area: float) -> set[Graphic]:
    """Text that is painted over an image, such as a watermark, does not transcribe it."""
    if visible_text.transcript_length >= _MIN_OCR_CHARACTER_COUNT:
        return set()
    objects, rendering = visible_text.objects, visible_text.rendering
    return {
        *find_images(objects[raw.FPDF_PAGEOBJ_IMAGE], rendering, page_area=page_area),
        *find_drawings(objects[raw.FPDF_PAGEOBJ_PATH], rendering),
    }

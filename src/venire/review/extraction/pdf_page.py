"""The text of one PDF page, and the content that this text lacks."""

import ctypes
import math
from contextlib import closing
from itertools import pairwise
from typing import Final, NamedTuple

import pypdfium2
from pypdfium2 import raw

from venire.review.errors import DocumentError
from venire.review.extraction.pagination import Page
from venire.review.extraction.pdf_fields import (
    find_omitted_text,
    read_annotation_bounds,
    read_field,
    separate_values,
)
from venire.review.extraction.pdf_footnotes import list_footnote_lines
from venire.review.extraction.pdf_glyphs import SPACE, read_lines
from venire.review.extraction.pdf_graphics import Graphic, find_drawings, find_images
from venire.review.extraction.pdf_layout import (
    Field,
    Line,
    arrange_lines,
    format_line,
    is_in_margin,
    sort_interleaved_glyphs,
)
from venire.review.extraction.pdf_margins import (
    find_margin_indices,
    has_line_numbers_in_sentences,
    remove_line_numbers,
)
from venire.review.extraction.pdf_objects import MAX_FORM_DEPTH, Bounds, list_subpaths
from venire.review.extraction.pdf_provenance import build_source_lines
from venire.review.extraction.pdf_spacing import join_spaced_letters
from venire.review.extraction.pdf_tables import Tables
from venire.review.extraction.pdf_visibility import VisibleText
from venire.review.extraction.provenance import OmittedText, SourceLine
from venire.review.reading import OmissionReason

# With fewer characters of OCR text, a scan may be only partly transcribed.
_MIN_OCR_CHARACTER_COUNT: Final = 200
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
    source_lines: list[SourceLine]
    lines: Page
    glyph_count: int
    hidden_bounds: list[Bounds]
    margin_lines: list[str]
    footnote_lines: list[str]
    has_image: bool
    omissions: list[str]
    graphics: set[Graphic]
    has_struck_text: bool
    has_line_numbers: bool
    has_uncertain_numbers: bool


class _Annotations(NamedTuple):
    omissions: set[str]
    redaction_marks: list[Bounds]
    fields: list[Field]
    omitted_texts: set[OmissionReason]


def read_page(document: pypdfium2.PdfDocument, page_index: int, tables: Tables) -> PageContent:
    # Flattening moves form values and typed annotations into the text layer of the reloaded page.
    # `PdfPage.flatten` refuses a document without a form.
    with closing(document[page_index]) as page:
        object_count = raw.FPDFPage_CountObjects(page)
        annotations = _prepare_annotations(page)
        if raw.FPDFPage_Flatten(page, raw.FLAT_NORMALDISPLAY) == raw.FLATTEN_FAIL:
            raise DocumentError(f"the annotations of page {page_index + 1} are unreadable")
    with closing(document[page_index]) as page:
        visible_text = VisibleText(page, annotations.redaction_marks)
        graphics = _find_graphics(visible_text, page_area=math.prod(page.get_size()))
        omitted_indices = visible_text.hidden_indices | visible_text.struck_indices
        stored_lines = read_lines(visible_text.text_page, omitted_indices)
        lines, has_uncertain_word = join_spaced_letters(
            stored_lines, visible_text.text_page, visible_text.texts
        )
        joined_indices = (
            _find_word_starts(stored_lines) - _find_word_starts(lines)
            if has_uncertain_word
            else set()
        )
        paths = visible_text.objects[raw.FPDF_PAGEOBJ_PATH]
        subpaths = [subpath for path in paths for subpath in list_subpaths(path)]
        page_bounds = page.get_bbox()
        body_lines = remove_line_numbers(lines, page_bounds)
        line_number_indices = _find_indices(lines) - _find_indices(body_lines)
        lines = list(map(sort_interleaved_glyphs, body_lines))
        lines = tables.mark_empty_cells(lines, subpaths, annotations.fields, page_bounds)
        addresses = _list_annotation_texts(page, object_count) if annotations.fields else set()

        def is_annotation(index: int) -> bool:
            return bytes(raw.FPDFText_GetTextObject(visible_text.text_page.raw, index)) in addresses

        arranged_lines = arrange_lines(*separate_values(lines, annotations.fields, is_annotation))
        hidden_bounds = [
            *visible_text.locate_hidden_text(stored_lines),
            *annotations.redaction_marks,
        ]
    footnote_lines = list_footnote_lines(arranged_lines)
    has_uncertain_numbers = has_line_numbers_in_sentences(body_lines, page_bounds)
    source_lines, text_lines = build_source_lines(
        stored_lines,
        arranged_lines,
        omitted_indices={
            "hidden": visible_text.hidden_indices,
            "struck": visible_text.struck_indices,
            "line_number": line_number_indices,
            "repeated": tables.repeated_indices,
        },
        guessed_indices={
            "table": tables.guessed_indices,
            "spacing": joined_indices,
            "footnote": _find_indices(footnote_lines),
            "margin": find_margin_indices(body_lines, page_bounds)
            if has_uncertain_numbers
            else set(),
            "ocr": visible_text.transcript_indices,
        },
        page=page_index + 1,
        page_bounds=page_bounds,
    )
    source_lines[-1].omissions += tuple(OmittedText(item, 0) for item in annotations.omitted_texts)
    omissions = sorted(annotations.omissions)
    if visible_text.hidden_indices:
        omissions.append("hidden text")
    if any(item.is_unmapped and not item.is_omitted for line in lines for item in line):
        omissions.append("text in an unreadable font")
    if tables.has_unplaced_value:
        omissions.append("the columns of a table")
    if has_uncertain_word:
        omissions.append("whether spaced letters form a word")
    return PageContent(
        source_lines,
        text_lines,
        len(_find_indices(stored_lines)),
        hidden_bounds,
        margin_lines=[
            format_line(line) for line in arranged_lines if is_in_margin(line, page_bounds)
        ],
        footnote_lines=list(map(format_line, footnote_lines)),
        has_image=bool(visible_text.objects[raw.FPDF_PAGEOBJ_IMAGE]),
        omissions=omissions,
        graphics=graphics,
        has_struck_text=bool(visible_text.struck_indices),
        has_line_numbers=bool(line_number_indices),
        has_uncertain_numbers=has_uncertain_numbers,
    )


def count_glyphs(document: pypdfium2.PdfDocument, page_index: int) -> int:
    """Count the glyphs of a page and its annotations, on every layer."""
    with closing(document[page_index]) as page:
        raw.FPDFPage_Flatten(page, raw.FLAT_NORMALDISPLAY)
    with closing(document[page_index]) as page:
        return len(_find_indices(read_lines(page.get_textpage(), set())))


def _find_indices(lines: list[Line]) -> set[int]:
    return {item.character_index for line in lines for item in line if item is not SPACE}


def _find_word_starts(lines: list[Line]) -> set[int]:
    pairs = (pair for line in lines for pair in pairwise(line))
    return {item.character_index for previous, item in pairs if previous is SPACE}


def _prepare_annotations(page: pypdfium2.PdfPage) -> _Annotations:
    annotations = _Annotations(set(), [], [], set())
    indices = range(raw.FPDFPage_GetAnnotCount(page))
    for index in indices:
        annotation = raw.FPDFPage_GetAnnot(page, index)
        if description := _prepare_annotation(annotation):
            annotations.omissions.add(description)
        if reason := find_omitted_text(annotation):
            annotations.omitted_texts.add(reason)
        if _is_redaction_mark(annotation):
            annotations.redaction_marks.append(read_annotation_bounds(annotation))
        if field := read_field(page, annotation):
            annotations.fields.append(field)
        raw.FPDFPage_CloseAnnot(annotation)
    if indices:
        # Flattening gives a page that inherits its size the size of US Letter.
        bounds = page.get_bbox()
        page.set_mediabox(*bounds)
        page.set_cropbox(*bounds)
        # Rendering generates the appearance of a box or a strike that has none.
        page.render(1 / max(*page.get_size(), 1), may_draw_forms=False)
    return annotations


def _list_annotation_texts(page: pypdfium2.PdfPage, object_count: int) -> set[bytes]:
    """Return the addresses of the objects that flattening added to the first `object_count`."""
    addresses = set()
    for item in page.get_objects(max_depth=MAX_FORM_DEPTH):
        object_count -= item.container is None
        if object_count < 0:
            addresses.add(bytes(item.raw))
    return addresses


def _is_redaction_mark(annotation: raw.FPDF_ANNOTATION) -> bool:
    """An unapplied redaction covers text, and so does a filled polygon that PDFium cannot draw."""
    subtype = raw.FPDFAnnot_GetSubtype(annotation)
    return bool(
        subtype == raw.FPDF_ANNOT_REDACT
        or (
            subtype == raw.FPDF_ANNOT_POLYGON
            and raw.FPDFAnnot_HasKey(annotation, b"IC")
            and not raw.FPDFAnnot_HasKey(annotation, b"AP")
        )
    )


def _prepare_annotation(annotation: raw.FPDF_ANNOTATION) -> str | None:
    """Keep flattening from showing a hidden annotation, and describe content that it discards."""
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
    return _EMBEDDED_CONTENT.get(subtype, description)


def _set_line_appearance(annotation: raw.FPDF_ANNOTATION) -> None:
    """PDFium generates none for a line. It exposes only /Border, so a /BS width counts as 1."""
    start, end, width = raw.FS_POINTF(), raw.FS_POINTF(), ctypes.c_float(1)
    opacity = ctypes.c_float(1)
    raw.FPDFAnnot_GetNumberValue(annotation, b"CA", opacity)
    if opacity.value > 0 and raw.FPDFAnnot_GetLine(annotation, start, end):
        raw.FPDFAnnot_GetBorder(annotation, ctypes.c_float(), ctypes.c_float(), width)
        stream = f"{width.value:f} w {start.x:f} {start.y:f} m {end.x:f} {end.y:f} l S"
        characters = (ctypes.c_ushort * (len(stream) + 1))(*stream.encode())
        raw.FPDFAnnot_SetAP(annotation, raw.FPDF_ANNOT_APPEARANCEMODE_NORMAL, characters)


def _find_graphics(visible_text: VisibleText, *, page_area: float) -> set[Graphic]:
    """Text that is painted over an image, such as a watermark, does not transcribe it."""
    if visible_text.transcript_length >= _MIN_OCR_CHARACTER_COUNT:
        return set()
    objects, rendering = visible_text.objects, visible_text.rendering
    return {
        *find_images(objects[raw.FPDF_PAGEOBJ_IMAGE], rendering, page_area=page_area),
        *find_drawings(objects[raw.FPDF_PAGEOBJ_PATH], rendering),
    }

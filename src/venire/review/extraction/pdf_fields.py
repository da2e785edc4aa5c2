"""The form fields and typed annotations of a PDF page."""

import ctypes
from collections.abc import Callable, Sequence
from functools import partial
from typing import Final

import pypdfium2
from pypdfium2 import raw

from venire.review.extraction.pdf_glyphs import SPACE
from venire.review.extraction.pdf_layout import Field, Line
from venire.review.extraction.pdf_objects import Bounds, contains_center
from venire.review.reading import OmissionReason

_INVISIBLE_FLAGS: Final = raw.FPDF_ANNOT_FLAG_HIDDEN | raw.FPDF_ANNOT_FLAG_NOVIEW


def read_field(page: pypdfium2.PdfPage, annotation: raw.FPDF_ANNOTATION) -> Field | None:
    """Also hide a field whose state is read here, because its appearance would obscure that."""
    flags, subtype = raw.FPDFAnnot_GetFlags(annotation), raw.FPDFAnnot_GetSubtype(annotation)
    if flags & _INVISIBLE_FLAGS or subtype not in (raw.FPDF_ANNOT_WIDGET, raw.FPDF_ANNOT_FREETEXT):
        return None
    text = _read_state(page.formenv, annotation) if page.formenv else ""
    if text:
        raw.FPDFAnnot_SetFlags(annotation, raw.FPDF_ANNOT_FLAG_HIDDEN)
    return Field(read_annotation_bounds(annotation), text)


def find_omitted_text(annotation: raw.FPDF_ANNOTATION) -> OmissionReason | None:
    """Return why the text layer lacks the text of `annotation`, or None if it lacks none."""
    subtype = raw.FPDFAnnot_GetSubtype(annotation)
    key = b"V" if subtype == raw.FPDF_ANNOT_WIDGET else b"Contents"
    if not _read_string(partial(raw.FPDFAnnot_GetStringValue, annotation, key)).strip():
        return None
    if subtype in (raw.FPDF_ANNOT_WIDGET, raw.FPDF_ANNOT_FREETEXT):
        return "hidden" if raw.FPDFAnnot_GetFlags(annotation) & _INVISIBLE_FLAGS else None
    # The text of a link only describes it.
    return None if subtype == raw.FPDF_ANNOT_LINK else "comment"


def read_annotation_bounds(annotation: raw.FPDF_ANNOTATION) -> Bounds:
    raw.FPDFAnnot_GetRect(annotation, rectangle := raw.FS_RECTF())
    xs, ys = (rectangle.left, rectangle.right), (rectangle.bottom, rectangle.top)
    return min(xs), min(ys), max(xs), max(ys)


def separate_values(
    lines: Sequence[Line], fields: Sequence[Field], is_annotation: Callable[[int], bool]
) -> tuple[list[Line], list[tuple[Field, Line]]]:
    """Return the page's own lines, and the fields that have a value, each with its glyphs."""
    values: list[Line] = [[] for _ in fields]
    page_lines = []
    for line in lines:
        page_line: Line = []
        target = page_line
        for glyph in line:
            if glyph is not SPACE:
                targets = (
                    value
                    for field, value in zip(fields, values, strict=True)
                    if not field.text and contains_center(field.bounds, glyph.center * 2)
                )
                target = (
                    next(targets, page_line) if is_annotation(glyph.character_index) else page_line
                )
            target.append(glyph)
        page_lines.append(page_line)
    return page_lines, [
        pair for pair in zip(fields, values, strict=True) if pair[0].text or pair[1]
    ]


def _read_state(form: pypdfium2.PdfFormEnv, annotation: raw.FPDF_ANNOTATION) -> str:
    field_type = raw.FPDFAnnot_GetFormFieldType(form, annotation)
    if field_type in (raw.FPDF_FORMFIELD_CHECKBOX, raw.FPDF_FORMFIELD_RADIOBUTTON):
        is_checked = raw.FPDFAnnot_IsChecked(form, annotation)
        return "\N{BALLOT BOX WITH X}" if is_checked else "\N{BALLOT BOX}"
    if field_type != raw.FPDF_FORMFIELD_LISTBOX:
        return ""
    labels = [
        _read_string(partial(raw.FPDFAnnot_GetOptionLabel, form, annotation, index))
        for index in range(raw.FPDFAnnot_GetOptionCount(form, annotation))
        if raw.FPDFAnnot_IsOptionSelected(form, annotation, index)
    ]
    return " ".join(", ".join(labels).split()) or "[no selection]"


def _read_string(read: Callable[..., int]) -> str:
    buffer = (ctypes.c_ushort * (read(None, 0) // 2))()
    read(buffer, ctypes.sizeof(buffer))
    return bytes(buffer).decode("utf-16-le", errors="replace").rstrip("\0")

"""Text that is in a PDF page's text layer, but that a viewer does not draw."""

import ctypes
import secrets
from typing import Final, TypeAlias

import pypdfium2
from pypdfium2 import raw

# Left, bottom, right and top, in the coordinates of the page.
Bounds: TypeAlias = tuple[float, float, float, float]

# PDFium shows the keys of a marked sequence's layer. A file cannot predict and forge this one.
HIDDEN_LAYER_KEY: Final = f"Hidden{secrets.token_hex(8)}"
_UNPAINTED_MODES: Final = (raw.FPDF_TEXTRENDERMODE_INVISIBLE, raw.FPDF_TEXTRENDERMODE_CLIP)
# More than PDFium parses.
_MAX_FORM_DEPTH: Final = 100


def deactivate_hidden_text(page: pypdfium2.PdfPage) -> bool:
    """Exclude hidden text from the page's text. Return whether any was outside a hidden layer."""
    crop_box = page.get_bbox()
    hidden_texts, unpainted_texts, image_bounds = [], [], []
    has_painted_text = False
    object_types = [raw.FPDF_PAGEOBJ_TEXT, raw.FPDF_PAGEOBJ_IMAGE]
    for item in page.get_objects(filter=object_types, max_depth=_MAX_FORM_DEPTH):
        if _is_in_hidden_layer(item):
            raw.FPDFPageObj_SetIsActive(item, False)
        elif item.type == raw.FPDF_PAGEOBJ_IMAGE:
            image_bounds.append(compute_bounds(item))
        elif not _is_overlapping(compute_bounds(item), crop_box):
            hidden_texts.append(item)
        elif raw.FPDFTextObj_GetTextRenderMode(item) in _UNPAINTED_MODES:
            unpainted_texts.append(item)
        else:
            has_painted_text = True
    # Unpainted text also transcribes a scan, or a whole page that is drawn as outlines.
    for item in unpainted_texts if has_painted_text else ():
        bounds = compute_bounds(item)
        if not any(_is_overlapping(bounds, other) for other in image_bounds):
            hidden_texts.append(item)
    for item in hidden_texts:
        raw.FPDFPageObj_SetIsActive(item, False)
    return bool(hidden_texts)


def compute_bounds(item: pypdfium2.PdfObject) -> Bounds:
    bounds: Bounds = item.get_bounds()
    # The bounds of an object in a form XObject are in the coordinates of that form.
    while (item := item.container) is not None:
        bounds = item.get_matrix().on_rect(*bounds)
    return bounds


def _is_overlapping(first: Bounds, second: Bounds) -> bool:
    return all(
        first[axis] <= second[axis + 2] and second[axis] <= first[axis + 2] for axis in (0, 1)
    )


def _is_in_hidden_layer(item: pypdfium2.PdfObject | None) -> bool:
    while item is not None:
        for index in range(raw.FPDFPageObj_CountMarks(item)):
            mark = raw.FPDFPageObj_GetMark(item, index)
            if raw.FPDFPageObjMark_GetParamValueType(mark, HIDDEN_LAYER_KEY.encode()):
                # A layer has no effect under another tag.
                tag, size = (ctypes.c_ushort * 3)(), ctypes.c_ulong()
                raw.FPDFPageObjMark_GetName(mark, tag, ctypes.sizeof(tag), size)
                if bytes(tag).decode("utf-16-le") == "OC\0":
                    return True
        item = item.container
    return False

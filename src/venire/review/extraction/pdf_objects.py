"""The objects of a PDF page, and which of its text objects may be illegible."""

import ctypes
import math
import re
import secrets
from collections import defaultdict
from collections.abc import Sequence
from itertools import product
from typing import Final, NamedTuple, TypeAlias

import pypdfium2
from pypdfium2 import raw

# Left, bottom, right and top, in the coordinates of the page.
Bounds: TypeAlias = tuple[float, float, float, float]
Point: TypeAlias = tuple[float, float]

# PDFium shows the keys of a marked sequence's layer. A file cannot predict and forge this one.
HIDDEN_LAYER_KEY: Final = f"Hidden{secrets.token_hex(8)}"
_UNPAINTED_MODES: Final = (raw.FPDF_TEXTRENDERMODE_INVISIBLE, raw.FPDF_TEXTRENDERMODE_CLIP)
# More than PDFium parses.
MAX_FORM_DEPTH: Final = 100
# The rows and columns of the grid on which text and graphics are tested for overlap.
_GRID_SIZE: Final = 32
_MAX_DARK_LEVEL: Final = 160
# Smaller text has its glyphs measured. The size alone is no verdict: a Type 3 font has any scale.
_MIN_PLAIN_FONT_SIZE_POINTS: Final = 5
# A ligature's glyph may have no other text than an ActualText. The same holds outside ASCII.
_GLYPH_TEXT: Final = re.compile(
    r"f{1,2}[bfhijklt]|t{1,2}[fit]|[cs]t|Th|[^\x00-\xff\u2000-\u206f\ufeff]{1,3}"
)
_MAX_GLYPH_TEXT_SIZE_BYTES: Final = 8
_MAX_GLYPH_WIDTH_RATIO: Final = 1.5
_HAIRLINE_WIDTH_POINTS: Final = 0.1


class Character(NamedTuple):
    character_index: int
    is_alphanumeric: bool
    # True for a letter, a digit, a currency sign, a percent sign or a bracket.
    is_tall: bool
    bounds: Bounds
    object_address: bytes
    paint_index: int


class Subpath(NamedTuple):
    points: list[Point]
    # By point: whether it belongs to a curve.
    curve_flags: list[bool]
    # 0 if the subpath is only filled.
    stroke_width: float
    paint_index: int
    # The bounds of each clip path. Nothing is painted outside one of them.
    clip_bounds: Sequence[Bounds] = ()


class PageObject(NamedTuple):
    handle: pypdfium2.PdfObject
    bounds: Bounds
    paint_index: int

    @property
    def is_painted(self) -> bool:
        return raw.FPDFTextObj_GetTextRenderMode(self.handle) not in _UNPAINTED_MODES


def collect_objects(page: pypdfium2.PdfPage) -> defaultdict[int, list[PageObject]]:
    """Deactivate the objects of hidden layers, and return the others, except forms, by type."""
    objects = defaultdict(list)
    seen_marks: set[bytes] = set()
    for paint_index, item in enumerate(page.get_objects(max_depth=MAX_FORM_DEPTH)):
        if _is_in_hidden_layer(item):
            raw.FPDFPageObj_SetIsActive(item, False)
        elif item.type != raw.FPDF_PAGEOBJ_FORM:
            _remove_replacement_text(item, seen_marks)
            objects[item.type].append(PageObject(item, compute_bounds(item), paint_index))
    return objects


def select_doubtful_texts(
    page: pypdfium2.PdfPage, texts: Sequence[PageObject], graphics: Sequence[Bounds]
) -> list[PageObject]:
    """Return the texts that need a rendering: all but dark text that is alone on the page."""
    page_bounds = page.get_bbox()
    ranges = {_locate_cells(bounds, page_bounds) for bounds in graphics}
    occupied_cells = {cell for columns, rows in ranges for cell in product(columns, rows)}
    return [
        item
        for item in texts
        if not _is_plain_text(item, page_bounds)
        or not occupied_cells.isdisjoint(product(*_locate_cells(item.bounds, page_bounds)))
    ]


def _locate_cells(bounds: Bounds, page_bounds: Bounds) -> tuple[range, ...]:
    def locate_range(axis: int) -> range:
        origin, size = page_bounds[axis], max(page_bounds[axis + 2] - page_bounds[axis], 1)
        first, last = (
            int(min(_GRID_SIZE, max(0, (value - origin) / size * _GRID_SIZE)))
            for value in bounds[axis::2]
        )
        return range(first, last + 1)

    return locate_range(0), locate_range(1)


def _is_plain_text(item: PageObject, page_bounds: Bounds) -> bool:
    handle, (left, bottom, right, top), _ = item
    red, green, blue, alpha = (ctypes.c_uint() for _ in range(4))
    return bool(
        handle.container is None
        and page_bounds[0] <= left < right <= page_bounds[2]
        and page_bounds[1] <= bottom < top - 1 <= page_bounds[3]
        and _compute_font_size(handle) >= _MIN_PLAIN_FONT_SIZE_POINTS
        and raw.FPDFTextObj_GetTextRenderMode(handle) == raw.FPDF_TEXTRENDERMODE_FILL
        and not raw.FPDFPageObj_HasTransparency(handle)
        # PDFium discards a rectangular clip path that contains the object.
        and raw.FPDFClipPath_CountPaths(raw.FPDFPageObj_GetClipPath(handle)) <= 0
        and raw.FPDFPageObj_GetFillColor(handle, red, green, blue, alpha)
        and min(red.value, green.value, blue.value) <= _MAX_DARK_LEVEL
    )


def _compute_font_size(item: pypdfium2.PdfObject) -> float:
    size, matrix = ctypes.c_float(), item.get_matrix()
    raw.FPDFTextObj_GetFontSize(item, size)
    return abs(size.value) * math.hypot(matrix.c, matrix.d)


def compute_bounds(item: pypdfium2.PdfObject) -> Bounds:
    return _convert_to_page(item.get_bounds(), item)


def list_subpaths(path: PageObject) -> list[Subpath]:
    handle, x, y = path.handle, ctypes.c_float(), ctypes.c_float()
    matrix, item = handle.get_matrix(), handle
    while (item := item.container) is not None:
        matrix = matrix.multiply(item.get_matrix())
    is_stroked, width = ctypes.c_int(), ctypes.c_float()
    raw.FPDFPath_GetDrawMode(handle, ctypes.c_int(), is_stroked)
    raw.FPDFPageObj_GetStrokeWidth(handle, width)
    scale = math.sqrt(abs(matrix.a * matrix.d - matrix.b * matrix.c))
    stroke_width = is_stroked.value * max(width.value * scale, _HAIRLINE_WIDTH_POINTS)
    clip_bounds = _read_clip_bounds(handle)
    subpaths: list[Subpath] = []
    for index in range(raw.FPDFPath_CountSegments(handle)):
        segment = raw.FPDFPath_GetPathSegment(handle, index)
        segment_type = raw.FPDFPathSegment_GetType(segment)
        if not subpaths or segment_type == raw.FPDF_SEGMENT_MOVETO:
            subpaths.append(Subpath([], [], stroke_width, path.paint_index, clip_bounds))
        raw.FPDFPathSegment_GetPoint(segment, x, y)
        subpaths[-1].points.append(matrix.on_point(x.value, y.value))
        subpaths[-1].curve_flags.append(segment_type == raw.FPDF_SEGMENT_BEZIERTO)
    return subpaths


def _read_clip_bounds(item: pypdfium2.PdfObject) -> list[Bounds]:
    clip, x, y = raw.FPDFPageObj_GetClipPath(item), ctypes.c_float(), ctypes.c_float()
    clip_bounds = []
    for path_index in range(raw.FPDFClipPath_CountPaths(clip)):
        points = []
        for index in range(raw.FPDFClipPath_CountPathSegments(clip, path_index)):
            segment = raw.FPDFClipPath_GetPathSegment(clip, path_index, index)
            raw.FPDFPathSegment_GetPoint(segment, x, y)
            points.append((x.value, y.value))
        if points:
            clip_bounds.append(_convert_to_page(enclose_points(points), item))
    return clip_bounds


def enclose_points(points: Sequence[Point]) -> Bounds:
    xs, ys = zip(*points, strict=True)
    return min(xs), min(ys), max(xs), max(ys)


def rotate_point(point: Point, degrees: int) -> Point:
    """Rotate `point` counterclockwise about the origin."""
    if degrees == 0:
        return point
    (x, y), angle = point, math.radians(degrees)
    return x * math.cos(angle) - y * math.sin(angle), x * math.sin(angle) + y * math.cos(angle)


def _convert_to_page(bounds: Bounds, item: pypdfium2.PdfObject) -> Bounds:
    # The bounds of an object in a form XObject are in the coordinates of that form.
    while (item := item.container) is not None:
        bounds = item.get_matrix().on_rect(*bounds)
    return bounds


def contains_center(outer: Bounds, inner: Bounds) -> bool:
    return all(
        outer[axis] <= (inner[axis] + inner[axis + 2]) / 2 <= outer[axis + 2] for axis in (0, 1)
    )


def _remove_replacement_text(item: pypdfium2.PdfObject, seen_marks: set[bytes]) -> None:
    """PDFium extracts an ActualText instead of the glyphs, although no reader sees it.

    It stays only as the text of one glyph: of a narrow object that is alone in its sequence.
    """
    buffer, size_bytes = (ctypes.c_ubyte * _MAX_GLYPH_TEXT_SIZE_BYTES)(), ctypes.c_ulong()
    for index in range(raw.FPDFPageObj_CountMarks(item)):
        mark = raw.FPDFPageObj_GetMark(item, index)
        if not raw.FPDFPageObjMark_GetParamBlobValue(
            mark, b"ActualText", buffer, len(buffer), size_bytes
        ):
            continue
        value = bytes(buffer)[: size_bytes.value]
        text = value.decode("utf-16" if value.startswith(b"\xfe\xff") else "latin-1", "replace")
        left, bottom, right, top = item.get_bounds()
        if not (
            item.type == raw.FPDF_PAGEOBJ_TEXT
            and size_bytes.value <= len(buffer)
            and _GLYPH_TEXT.fullmatch(text)
            and max(right - left, top - bottom) <= _MAX_GLYPH_WIDTH_RATIO * _compute_font_size(item)
            and bytes(mark) not in seen_marks
        ):
            raw.FPDFPageObjMark_RemoveParam(item, mark, b"ActualText")
        seen_marks.add(bytes(mark))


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

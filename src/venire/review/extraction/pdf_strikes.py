"""The characters of a PDF page that a line strikes out, at any rotation."""

import ctypes
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from typing import Final

import pypdfium2
from pypdfium2 import raw

from venire.review.extraction.pdf_objects import (
    Bounds,
    Character,
    Subpath,
    enclose_points,
    rotate_point,
)

_MAX_STRIKE_THICKNESS_POINTS: Final = 3
# The height of a wavy line, or of one that was drawn by hand, and its least ratio of length to it.
_MAX_WAVE_HEIGHT_POINTS: Final = 6
_MIN_WAVE_ASPECT_RATIO: Final = 2.5
# In heights of the text. A higher band is a highlight.
_MAX_WAVE_HEIGHT_RATIO: Final = 0.7
# Where a line meets a letter or a digit, as shares of its height above the baseline.
_STRIKE_HEIGHT_RATIOS: Final = (0.25, 0.85)
_MIN_UNDERLINE_HEIGHT_RATIO: Final = -0.5
# In heights of the text: a strike can cover a space or a punctuation mark on each side.
_MAX_OVERHANG_RATIO: Final = 4
# A line that is painted before its text is more likely a signature line than a strike.
_MAX_OVERHANG_RATIO_BELOW: Final = 1
# In heights of a glyph. One that is farther from a baseline is a superscript or a subscript.
_MAX_BASELINE_OFFSET_RATIO: Final = 0.2
_MAX_SUPERSCRIPT_LENGTH: Final = 8


def find_struck_indices(
    text_page: pypdfium2.PdfTextPage, words: Iterable[list[Character]], subpaths: Sequence[Subpath]
) -> Iterator[int]:
    # By their counterclockwise angle in degrees, with the bounds that they have when upright.
    groups: defaultdict[int, list[Character]] = defaultdict(list)
    tall_characters: deque[Character] = deque(maxlen=_MAX_SUPERSCRIPT_LENGTH + 1)
    for word in words if subpaths else ():
        upright_word = [_read_upright_character(text_page, item) for item in word]
        # A strike passes above a full stop, so punctuation takes the height of its neighbor.
        neighbor = next((item for _, _, item in upright_word if item.is_tall), None)
        for degrees, baseline, item in upright_word:
            if item.is_tall:
                reference = neighbor = item
                tall_characters.appendleft(item)
            elif neighbor:
                reference = _find_on_baseline([neighbor, *tall_characters], baseline) or neighbor
            else:
                reference = item
            (left, _, right, _), (_, bottom, _, top) = item.bounds, reference.bounds
            groups[degrees].append(item._replace(bounds=(left, bottom, right, top)))
    for degrees, items in groups.items():
        lines = (
            (line, subpath.paint_index)
            for subpath in subpaths
            if (line := _compute_line_bounds(subpath, degrees))
        )
        yield from _find_crossed_indices(items, lines)


def read_character_angle(text_page: pypdfium2.PdfTextPage, index: int) -> int:
    """Return the counterclockwise angle of a baseline. PDFium's own angle counts an italic skew."""
    raw.FPDFText_GetMatrix(text_page.raw, index, matrix := raw.FS_MATRIX())
    degrees = math.degrees(math.atan2(matrix.b, matrix.a))
    return round(degrees) % 360 if math.isfinite(degrees) else 0


def _read_upright_character(
    text_page: pypdfium2.PdfTextPage, item: Character
) -> tuple[int, float, Character]:
    """Return the angle of `item`, its upright baseline, and `item` with upright bounds."""
    degrees = read_character_angle(text_page, item.character_index)
    x, y = ctypes.c_double(), ctypes.c_double()
    raw.FPDFText_GetCharOrigin(text_page.raw, item.character_index, x, y)
    bounds = _compute_upright_bounds(item.bounds, (x.value, y.value), degrees)
    return degrees, rotate_point((x.value, y.value), -degrees)[1], item._replace(bounds=bounds)


def _find_on_baseline(characters: list[Character], baseline: float) -> Character | None:
    for item in characters:
        _, bottom, _, top = item.bounds
        if abs(bottom - baseline) <= _MAX_BASELINE_OFFSET_RATIO * (top - bottom):
            return item
    return None


def _compute_upright_bounds(bounds: Bounds, origin: tuple[float, float], degrees: int) -> Bounds:
    """Return the part of a glyph above its baseline, because an underline crosses descenders."""
    origin_x, baseline = rotate_point(origin, -degrees)
    if degrees % 90 == 0:
        left, bottom, right, top = enclose_points(
            [rotate_point(bounds[:2], -degrees), rotate_point(bounds[2:], -degrees)]
        )
        return left, max(bottom, baseline) if baseline < top else bottom, right, top
    # The bounds enclose a rotated glyph, so only their center is exact.
    x, y = rotate_point(((bounds[0] + bounds[2]) / 2, (bounds[1] + bounds[3]) / 2), -degrees)
    return origin_x, baseline, 2 * x - origin_x, max(2 * y - baseline, baseline + x - origin_x)


def _compute_line_bounds(subpath: Subpath, degrees: int) -> Bounds | None:
    """Return the upright bounds of `subpath` if it is a line along text at the angle `degrees`."""
    points = [rotate_point(point, -degrees) for point in subpath.points]
    left, bottom, right, top = enclose_points(points)
    margin, height, length = subpath.stroke_width / 2, top - bottom, right - left
    is_straight = height + 2 * margin <= min(_MAX_STRIKE_THICKNESS_POINTS, length)
    is_wavy = (
        subpath.stroke_width <= _MAX_STRIKE_THICKNESS_POINTS
        and height <= min(_MAX_WAVE_HEIGHT_POINTS, length / _MIN_WAVE_ASPECT_RATIO)
        # Chromium fills a rectangle with a pattern of waves. A stroked rectangle is a frame.
        and (not subpath.stroke_width or abs(points[-1][0] - points[0][0]) > length / 2)
    )
    left, right = left - margin, right + margin
    for bounds in subpath.clip_bounds:
        xs = [rotate_point((x, y), -degrees)[0] for x in bounds[::2] for y in bounds[1::2]]
        left, right = max(left, min(xs)), min(right, max(xs))
    return (left, bottom, right, top) if (is_straight or is_wavy) and left <= right else None


def _find_crossed_indices(
    characters: list[Character], lines: Iterable[tuple[Bounds, int]]
) -> Iterator[int]:
    """Yield the indices of the upright `characters` that one of the horizontal `lines` strikes."""
    characters = sorted(characters, key=_get_bottom)
    max_height = max(item.bounds[3] - item.bounds[1] for item in characters)
    low_ratio, high_ratio = _STRIKE_HEIGHT_RATIOS
    for (left, line_bottom, right, line_top), paint_index in lines:
        y = (line_bottom + line_top) / 2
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
                elif _MIN_UNDERLINE_HEIGHT_RATIO <= ratio < low_ratio and item.is_tall:
                    underlined.append(item)
        # An underline crosses a subscript, and a strike passes below a superscript.
        if _sum_squared_heights(crossed) > _sum_squared_heights(underlined):
            # A table's rule, or a form's line under misaligned text, is longer than that text.
            lefts, bottoms, rights, tops = zip(*(item.bounds for item in crossed), strict=True)
            overhang = (right - left) - (max(rights) - min(lefts))
            is_below = all(paint_index < item.paint_index for item in crossed)
            max_ratio = _MAX_OVERHANG_RATIO_BELOW if is_below else _MAX_OVERHANG_RATIO
            text_height, thickness = max(tops) - min(bottoms), line_top - line_bottom
            is_highlight = thickness > _MAX_STRIKE_THICKNESS_POINTS and (
                is_below or thickness > _MAX_WAVE_HEIGHT_RATIO * text_height
            )
            if overhang <= max_ratio * text_height and not is_highlight:
                yield from (item.character_index for item in crossed)


def _sum_squared_heights(characters: list[Character]) -> float:
    return sum((item.bounds[3] - item.bounds[1]) ** 2 for item in characters)


def _get_bottom(character: Character) -> float:
    return character.bounds[1]

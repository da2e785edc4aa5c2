"""Images and drawings of a PDF page that can hold terms which its text layer lacks."""

import hashlib
import math
from collections.abc import Iterator, Sequence
from itertools import compress, pairwise
from typing import Final, NamedTuple

from venire.review.extraction.pdf_objects import (
    Bounds,
    PageObject,
    Subpath,
    enclose_points,
    list_subpaths,
)
from venire.review.extraction.pdf_rendering import PageRendering

# A thinner graphic is a rule, a border or a dot.
_MIN_MARK_SIZE_POINTS: Final = 3
# A round or square shape up to this size is a bullet, and a square up to the next a check box.
_MAX_BULLET_SIZE_POINTS: Final = 6
_MAX_CHECK_BOX_SIZE_POINTS: Final = 16
_MAX_CORNER_RADIUS_POINTS: Final = 15
# A path with more dots inside its bounds draws a bitmap.
_MAX_INNER_DOT_COUNT: Final = 50
# The corners of a border can be mitered.
_MAX_BEVEL_POINTS: Final = 2
_TOLERANCE_POINTS: Final = 0.5
# An image that covers this share of its page can be a part of a scan, even if it has one color.
_MIN_SCAN_AREA_RATIO: Final = 0.1


class Graphic(NamedTuple):
    description: str
    # Equal for a logo or a letterhead that several pages repeat.
    fingerprint: bytes


def find_images(
    images: Sequence[PageObject], rendering: PageRendering, *, page_area: float
) -> Iterator[Graphic]:
    """Yield each image in which a reader sees any detail."""
    images = [item for item in images if min(_get_size(item.bounds)) >= _MIN_MARK_SIZE_POINTS]
    area = sum(width * height for width, height in (_get_size(item.bounds) for item in images))
    has_strips = len(images) > 1 and area >= _MIN_SCAN_AREA_RATIO * page_area
    for item in images:
        if has_strips or rendering.has_background_detail(item.bounds, margin_points=-1):
            yield _describe_graphic("an image", item.bounds, rendering)


def find_drawings(paths: Sequence[PageObject], rendering: PageRendering) -> Iterator[Graphic]:
    """Yield each visible path that is no rule, frame or bullet: outlines, marks and signatures."""
    for item in paths:
        if min(_get_size(item.bounds)) < _MIN_MARK_SIZE_POINTS:
            continue
        subpaths = list_subpaths(item)
        is_drawing = any(map(_is_mark, subpaths)) or _is_bitmap(subpaths, item.bounds)
        if is_drawing and rendering.has_background_detail(item.bounds, margin_points=1):
            yield _describe_graphic("a drawing", item.bounds, rendering)


def _describe_graphic(description: str, bounds: Bounds, rendering: PageRendering) -> Graphic:
    pixels = rendering.crop_background(bounds, margin_points=0).tobytes()
    return Graphic(description, hashlib.sha256(repr(bounds).encode() + pixels).digest())


def _get_size(bounds: Bounds) -> tuple[float, float]:
    return bounds[2] - bounds[0], bounds[3] - bounds[1]


def _is_mark(subpath: Subpath) -> bool:
    bounds = enclose_points(subpath.points)
    short_side, long_side = sorted(_get_size(bounds))
    if short_side < _MIN_MARK_SIZE_POINTS:
        return False
    # The width and the height of each segment.
    steps = [(abs(x - a), abs(y - b)) for (a, b), (x, y) in pairwise(subpath.points)]
    segments = list(zip(steps, subpath.curve_flags[1:], strict=True))
    if not subpath.stroke_width and len(steps) <= 5 and not any(subpath.curve_flags):
        # A filled rule can be rotated.
        lengths = sorted(filter(None, (math.hypot(*step) for step in steps)))
        if lengths[1:] and lengths[1] < _MIN_MARK_SIZE_POINTS:
            return False
    if any(min(step) > _MAX_BEVEL_POINTS and not is_curve for step, is_curve in segments):
        return True
    is_square = long_side - short_side <= 2 * _TOLERANCE_POINTS
    if is_square and long_side <= _MAX_CHECK_BOX_SIZE_POINTS:
        # Table borders can form three sides of a square.
        return long_side > _MAX_BULLET_SIZE_POINTS and len(steps) > 3
    if long_side <= 2 * _MAX_CORNER_RADIUS_POINTS:
        # Such as the letter E.
        return any(subpath.curve_flags) or len(steps) > 5
    # A rounded frame has curves only at its corners.
    return any(
        min(abs(point[axis] - edge) for edge in bounds[axis::2]) > _MAX_CORNER_RADIUS_POINTS
        for point in compress(subpath.points, subpath.curve_flags)
        for axis in (0, 1)
    )


def _is_bitmap(subpaths: Sequence[Subpath], bounds: Bounds) -> bool:
    """The dots of a dotted frame lie on its bounds."""
    margin = _MIN_MARK_SIZE_POINTS
    dot_count = sum(
        max(_get_size(dot)) < margin
        and all(bounds[axis] + margin < dot[axis] < bounds[axis + 2] - margin for axis in (0, 1))
        for dot in (enclose_points(item.points) for item in subpaths)
    )
    return dot_count > _MAX_INNER_DOT_COUNT

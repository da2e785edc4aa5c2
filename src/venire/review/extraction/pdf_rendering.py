"""Which characters of a PDF page leave a mark when the page is rendered.

Comparing renderings covers every cause alike: a box or an image over the text, the background's
color, transparency, clipping and the text rendering mode.
"""

import math
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import Final

import pypdfium2
from PIL import Image, ImageChops, ImageStat
from pypdfium2 import raw

from venire.review.extraction.colors import MIN_TEXT_CONTRAST
from venire.review.extraction.pdf_objects import Bounds, PageObject

_PIXELS_PER_POINT: Final = 2
# A larger page is rendered at a lower resolution.
_MAX_PIXEL_COUNT: Final = 8_000_000
# Above the noise of a scanned black or white area.
_MIN_SCAN_CONTRAST: Final = 64
# A box that was drawn by hand can miss this share of a glyph's top or bottom.
_MARGIN_RATIO: Final = 0.25
# Text objects that overlap more deeply share the last rendering.
_MAX_RENDERING_COUNT: Final = 8
_THRESHOLDS: Final = [255 * (level >= MIN_TEXT_CONTRAST) for level in range(256)] * 3


class PageRendering:
    def __init__(
        self, page: pypdfium2.PdfPage, all_texts: Sequence[PageObject], texts: Sequence[PageObject]
    ) -> None:
        """`all_texts` holds every active text object of `page`. Only `texts` are rendered."""
        self._page = page
        self._left, _, _, self._top = page.get_bbox()
        area = max(math.prod(page.get_size()), 1)
        self._scale = min(_PIXELS_PER_POINT, math.sqrt(_MAX_PIXEL_COUNT / area))
        self._all_texts = [item.handle for item in all_texts]
        # By a text object's address: one byte per pixel, nonzero where its group leaves a mark.
        self._masks: dict[bytes, bytes] = {}
        if not texts:
            return
        background = self._background
        _set_active(self._all_texts, is_active=False)
        for group in self._group_disjoint_texts(texts):
            _set_active(group, is_active=True)
            difference = ImageChops.difference(self._render_page(), background)
            mask = difference.point(_THRESHOLDS).convert("L").tobytes()
            self._masks.update((bytes(item.raw), mask) for item in group)
            _set_active(group, is_active=False)
        _set_active(self._all_texts, is_active=True)

    @cached_property
    def _background(self) -> Image.Image:
        _set_active(self._all_texts, is_active=False)
        background = self._render_page()
        _set_active(self._all_texts, is_active=True)
        return background

    def has_text_mark(self, address: bytes, bounds: Bounds) -> bool:
        """Return whether the text object at `address` changes a pixel in the middle of `bounds`."""
        if (mask := self._masks.get(address)) is None:
            return False
        (left, top, right, bottom), width = self._locate_pixels(bounds), self._background.width
        offsets = range(top * width, bottom * width, width)
        return any(any(mask[offset + left : offset + right]) for offset in offsets)

    def has_background_mark(self, bounds: Bounds) -> bool:
        """Return whether images or paths draw anything but one color in the middle of `bounds`."""
        return _has_detail(self._background.crop(self._locate_pixels(bounds)))

    def has_background_detail(self, bounds: Bounds, *, margin_points: float) -> bool:
        """As `has_background_mark`, for all of `bounds` and a margin, which can be negative."""
        return _has_detail(self.crop_background(bounds, margin_points=margin_points))

    def measure_ink(self, area: Bounds, boxes: Iterable[Bounds]) -> int:
        """Count the pixels in the middle of `boxes` that differ from the usual level of `area`."""
        region = self.crop_background(area, margin_points=0).convert("L")
        paper_level = ImageStat.Stat(region).median[0]
        return sum(
            count
            for box in boxes
            for level, count in enumerate(
                self._background.crop(self._locate_pixels(box)).convert("L").histogram()
            )
            if abs(level - paper_level) >= _MIN_SCAN_CONTRAST
        )

    def crop_background(self, bounds: Bounds, *, margin_points: float) -> Image.Image:
        """Return a part of the page as it is rendered without text."""
        left, bottom, right, top = bounds
        margin = margin_points
        bounds = left - margin, bottom - margin, right + margin, top + margin
        return self._background.crop(self._locate_pixels(bounds, margin_ratio=0))

    def _render_page(self) -> Image.Image:
        rotation = -self._page.get_rotation() % 360
        bitmap = self._page.render(self._scale, rotation, may_draw_forms=False, draw_annots=False)
        image: Image.Image = bitmap.to_pil().convert("RGB")
        return image

    def _group_disjoint_texts(self, texts: Sequence[PageObject]) -> list[list[pypdfium2.PdfObject]]:
        """Separate overlapping objects, or text typed over a box would reveal the text under it."""
        groups: list[tuple[Image.Image, list[pypdfium2.PdfObject]]] = []
        for item, bounds, _ in texts:
            left, top, right, bottom = box = self._locate_pixels(bounds)
            # Neighbors on a line can share their outermost pixels.
            inner_box = (min(left + 2, right), top, max(right - 2, min(left + 2, right)), bottom)
            group = next(
                (group for group in groups if not group[0].crop(inner_box).getbbox()), None
            )
            if group is None and len(groups) < _MAX_RENDERING_COUNT:
                groups.append((Image.new("1", self._background.size), []))
            occupancy, items = group or groups[-1]
            occupancy.paste(1, box)
            items.append(item)
        return [items for _, items in groups]

    def _locate_pixels(
        self, bounds: Bounds, margin_ratio: float = _MARGIN_RATIO
    ) -> tuple[int, int, int, int]:
        """Return the left, top, right and bottom of the middle rows of `bounds`."""
        left, bottom, right, top = bounds
        margin, (width, height) = (top - bottom) * margin_ratio, self._background.size
        return (
            int(min(max((left - self._left) * self._scale, 0), width)),
            int(min(max((self._top - top + margin) * self._scale, 0), height)),
            int(min(max((right - self._left) * self._scale + 1, 0), width)),
            int(min(max((self._top - bottom - margin) * self._scale + 1, 0), height)),
        )


def _has_detail(region: Image.Image) -> bool:
    levels = [level for level, count in enumerate(region.convert("L").histogram()) if count]
    return bool(levels) and levels[-1] - levels[0] >= _MIN_SCAN_CONTRAST


def _set_active(items: Iterable[pypdfium2.PdfObject], *, is_active: bool) -> None:
    for item in items:
        raw.FPDFPageObj_SetIsActive(item, is_active)

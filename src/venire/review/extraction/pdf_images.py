"""Images of the parts of a PDF whose reading is a guess."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import closing
from io import BytesIO
from typing import Final

import pypdfium2
from PIL import Image

from venire.review.extraction.pdf_objects import Bounds, enclose_points
from venire.review.extraction.provenance import GuessedRegion
from venire.review.limits import MAX_IMAGES_SIZE_BYTES
from venire.review.reading import PageImage

_PIXELS_PER_POINT: Final = 1.5
# A larger page is rendered at a lower resolution.
_MAX_SIDE_PIXELS: Final = 2_000
_COLOR_COUNT: Final = 16
_MASK_COLOR: Final = (128, 128, 128)


def render_regions(
    content: bytes, hidden_bounds: Sequence[Sequence[Bounds]], regions: Sequence[GuessedRegion]
) -> Iterator[PageImage]:
    """Yield images up to MAX_IMAGES_SIZE_BYTES, without each page's `hidden_bounds`.

    A viewer shows faint text, and text that is only marked for redaction. A shared report must not.
    """
    regions_by_page = defaultdict(list)
    for region in regions:
        regions_by_page[region.page].append(region)
    size_bytes = 0
    with pypdfium2.PdfDocument(content) as document:
        document.init_forms()
        for number, items in regions_by_page.items():
            with closing(document[number - 1]) as page:
                images = list(_render_page(page, hidden_bounds[number - 1], items))
            for image in images:
                if (size_bytes := size_bytes + len(image.png)) > MAX_IMAGES_SIZE_BYTES:
                    return
                yield image


def _render_page(
    page: pypdfium2.PdfPage, hidden_bounds: Sequence[Bounds], regions: Sequence[GuessedRegion]
) -> Iterator[PageImage]:
    bitmap = page.render(min(_PIXELS_PER_POINT, _MAX_SIDE_PIXELS / max(*page.get_size(), 1)))
    image, converter = bitmap.to_pil().convert("RGB"), bitmap.get_posconv(page)
    page_left, page_bottom, page_right, page_top = page.get_bbox()

    def locate_pixels(bounds: Bounds) -> tuple[int, int, int, int]:
        corners = [
            converter.to_bitmap(
                min(page_right, max(page_left, x)), min(page_top, max(page_bottom, y))
            )
            for x, y in (bounds[:2], bounds[2:])
        ]
        left, top, right, bottom = map(math.floor, enclose_points(corners))
        return (
            max(left - 1, 0),
            max(top - 1, 0),
            min(right + 1, image.width),
            min(bottom + 1, image.height),
        )

    for bounds in hidden_bounds:
        image.paste(_MASK_COLOR, locate_pixels(bounds))
    for region in _merge_regions(regions):
        part = image.crop(locate_pixels(region.bounds))
        part = part.quantize(_COLOR_COUNT, Image.Quantize.FASTOCTREE)
        part.save(buffer := BytesIO(), "PNG")
        yield PageImage(region.page, sorted(set(region.clause_indices)), buffer.getvalue())


def _merge_regions(regions: Sequence[GuessedRegion]) -> list[GuessedRegion]:
    """Join the regions that overlap, from the top of the page."""
    results: list[GuessedRegion] = []
    for region in sorted(regions, key=lambda item: (-item.bounds[3], item.bounds[0])):
        left, _, right, top = bounds = region.bounds
        last = results[-1] if results else None
        if last and last.bounds[1] <= top and last.bounds[0] <= right and left <= last.bounds[2]:
            bounds = enclose_points([bounds[:2], bounds[2:], last.bounds[:2], last.bounds[2:]])
            indices = list({*last.clause_indices, *region.clause_indices})
            results[-1] = GuessedRegion(region.page, bounds, indices)
        else:
            results.append(region)
    return results

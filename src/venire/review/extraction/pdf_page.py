"""The text of one PDF page, and the content that this text lacks."""

import re
from contextlib import closing
from typing import Final, NamedTuple

import pypdfium2
from pypdfium2 import raw

from venire.review.errors import DocumentError

# Images may be a scan without OCR if they cover this share of their page and fewer characters.
_MIN_SCAN_AREA_RATIO: Final = 0.1
_MIN_OCR_CHARACTER_COUNT: Final = 200
# Bullets and other symbols without a Unicode mapping stay below this share of a page's characters.
_MAX_UNMAPPED_RATIO: Final = 0.02
# PDFium returns the code of a glyph that has no Unicode mapping.
_CONTROL_CHARACTER: Final = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f]")


class PageContent(NamedTuple):
    text: str
    has_image: bool
    omissions: list[str]


class _ImageCoverage(NamedTuple):
    area_ratio: float
    character_count: int


def read_page(document: pypdfium2.PdfDocument, page_index: int) -> PageContent:
    omissions = []
    # Flattening moves form values and typed annotations into the text layer of the reloaded page.
    # `PdfPage.flatten` refuses a document without a form.
    with closing(document[page_index]) as page:
        if any(_lacks_appearance(page, index) for index in range(raw.FPDFPage_GetAnnotCount(page))):
            omissions.append("a typed annotation")
        if raw.FPDFPage_Flatten(page, raw.FLAT_NORMALDISPLAY) == raw.FLATTEN_FAIL:
            raise DocumentError(f"the annotations of page {page_index + 1} are unreadable")
    with closing(document[page_index]) as page:
        text_page = page.get_textpage()
        images = [
            _measure_image(image, text_page)
            for image in page.get_objects(filter=[raw.FPDF_PAGEOBJ_IMAGE])
        ]
        # Some scanners store a page as many strips.
        if _is_scan(images) or any(_is_scan([image]) for image in images):
            omissions.append("an image")
        if _has_unmapped_text(text_page):
            omissions.append("text in an unreadable font")
        # PDFium replaces a hyphen and the line break after it with U+FFFE.
        text = text_page.get_text_range(errors="replace").replace("\ufffe", "-\n")
    text = _CONTROL_CHARACTER.sub("\N{REPLACEMENT CHARACTER}", text)
    return PageContent(text, has_image=bool(images), omissions=omissions)


def _lacks_appearance(page: pypdfium2.PdfPage, annotation_index: int) -> bool:
    """Return whether the annotation is typed text that viewers draw and flattening discards."""
    annotation = raw.FPDFPage_GetAnnot(page, annotation_index)
    is_typed = raw.FPDFAnnot_GetSubtype(annotation) == raw.FPDF_ANNOT_FREETEXT
    has_appearance = raw.FPDFAnnot_HasKey(annotation, b"AP")
    raw.FPDFPage_CloseAnnot(annotation)
    return bool(is_typed and not has_appearance)


def _has_unmapped_text(text_page: pypdfium2.PdfTextPage) -> bool:
    indices = range(text_page.count_chars())
    unmapped_count = sum(raw.FPDFText_HasUnicodeMapError(text_page.raw, index) for index in indices)
    return bool(unmapped_count > _MAX_UNMAPPED_RATIO * len(indices))


def _measure_image(image: pypdfium2.PdfObject, text_page: pypdfium2.PdfTextPage) -> _ImageCoverage:
    bounds, container = image.get_bounds(), image.container
    # The bounds of an image in a form XObject are in the coordinates of that form.
    while container is not None:
        bounds, container = container.get_matrix().on_rect(*bounds), container.container
    left, bottom, right, top = bounds
    page_width, page_height = image.page.get_size()
    return _ImageCoverage(
        area_ratio=(right - left) * (top - bottom) / max(page_width * page_height, 1),
        character_count=len(text_page.get_text_bounded(*bounds)),
    )


def _is_scan(images: list[_ImageCoverage]) -> bool:
    return (
        sum(image.area_ratio for image in images) >= _MIN_SCAN_AREA_RATIO
        and sum(image.character_count for image in images) < _MIN_OCR_CHARACTER_COUNT
    )

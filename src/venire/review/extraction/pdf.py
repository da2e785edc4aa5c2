"""Paragraphs of a PDF file's text layer."""

from contextlib import closing
from typing import Final, NamedTuple

import pypdfium2

from venire.review.errors import DocumentError
from venire.review.extraction.pagination import separate_running_lines
from venire.review.extraction.wrapping import unwrap_lines
from venire.review.limits import check_character_count
from venire.review.structure import format_omission_notice

# An image may be a scan without OCR if it covers this share of its page and fewer characters.
_MIN_SCAN_AREA_RATIO: Final = 0.1
_MIN_OCR_CHARACTER_COUNT: Final = 200


class _PageContent(NamedTuple):
    text: str
    has_image: bool
    has_scan: bool


def extract_pdf_paragraphs(content: bytes) -> list[str]:
    """Return the paragraphs, with a notice for each scanned image and for attached files."""
    contents = []
    character_count = 0
    try:
        with pypdfium2.PdfDocument(content) as document:
            document.init_forms()
            has_attachment = document.count_attachments() > 0
            for page_index in range(len(document)):
                contents.append(_read_page(document, page_index))
                character_count += len(contents[-1].text)
                check_character_count(character_count)
    except pypdfium2.PdfiumError as error:
        raise DocumentError(f"the file is damaged, encrypted or not a PDF: {error}") from error
    pages, running_lines = separate_running_lines([item.text.splitlines() for item in contents])
    if not any(pages) and (not running_lines or any(item.has_image for item in contents)):
        raise DocumentError("the PDF has no text layer: run OCR on a scanned document first")
    for page_number, (page, item) in enumerate(zip(pages, contents, strict=True), start=1):
        if item.has_scan or (item.has_image and not page):
            page.extend(["", format_omission_notice(f"an image on page {page_number}"), ""])
    notices = [format_omission_notice("an attached file")] if has_attachment else []
    return unwrap_lines(pages) + notices + running_lines


def _read_page(document: pypdfium2.PdfDocument, page_index: int) -> _PageContent:
    # Flattening moves form values and typed annotations into the text layer of the reloaded page.
    # `PdfPage.flatten` refuses a document without a form.
    with closing(document[page_index]) as page:
        status = pypdfium2.raw.FPDFPage_Flatten(page, pypdfium2.raw.FLAT_NORMALDISPLAY)
        if status == pypdfium2.raw.FLATTEN_FAIL:
            raise DocumentError(f"the annotations of page {page_index + 1} are unreadable")
    with closing(document[page_index]) as page:
        text_page = page.get_textpage()
        images = list(page.get_objects(filter=[pypdfium2.raw.FPDF_PAGEOBJ_IMAGE]))
        return _PageContent(
            # PDFium replaces a hyphen and the line break after it with U+FFFE.
            text=text_page.get_text_range().replace("\ufffe", "-\n"),
            has_image=bool(images),
            has_scan=any(_is_scan(image, text_page) for image in images),
        )


def _is_scan(image: pypdfium2.PdfObject, text_page: pypdfium2.PdfTextPage) -> bool:
    bounds, container = image.get_bounds(), image.container
    # The bounds of an image in a form XObject are in the coordinates of that form.
    while container is not None:
        bounds, container = container.get_matrix().on_rect(*bounds), container.container
    left, bottom, right, top = bounds
    page_width, page_height = image.page.get_size()
    return bool(
        (right - left) * (top - bottom) >= _MIN_SCAN_AREA_RATIO * page_width * page_height
        and len(text_page.get_text_bounded(*bounds)) < _MIN_OCR_CHARACTER_COUNT
    )

"""Paragraphs of a PDF file's text layer."""

from contextlib import closing

import pypdfium2

from venire.review.errors import DocumentError
from venire.review.extraction.pagination import remove_running_lines
from venire.review.extraction.wrapping import unwrap_lines
from venire.review.limits import check_character_count
from venire.review.structure import format_unread_page_notice


def extract_pdf_paragraphs(content: bytes) -> list[str]:
    """Return the paragraphs, with a notice for each page that has an image and no body text."""
    pages, image_page_indices = [], []
    character_count = 0
    try:
        with pypdfium2.PdfDocument(content) as document:
            document.init_forms()
            for page_index in range(len(document)):
                text, has_image = _read_page(document, page_index)
                character_count += len(text)
                check_character_count(character_count)
                pages.append(text.splitlines())
                if has_image:
                    image_page_indices.append(page_index)
    except pypdfium2.PdfiumError as error:
        raise DocumentError(f"the file is damaged, encrypted or not a PDF: {error}") from error
    pages = remove_running_lines(pages)
    if not any(pages):
        raise DocumentError("the PDF has no text layer: run OCR on a scanned document first")
    for page_index in image_page_indices:
        if not pages[page_index]:
            pages[page_index] = ["", format_unread_page_notice(page_index + 1), ""]
    return unwrap_lines(pages)


def _read_page(document: pypdfium2.PdfDocument, page_index: int) -> tuple[str, bool]:
    """Return the page's text, and whether it has an image."""
    if document.formenv:
        # Flattening moves the values of form fields into the text layer of the reloaded page.
        with closing(document[page_index]) as page:
            page.flatten()
    with closing(document[page_index]) as page:
        # PDFium replaces a hyphen and the line break after it with U+FFFE.
        text = page.get_textpage().get_text_range().replace("\ufffe", "-\n")
        images = page.get_objects(filter=[pypdfium2.raw.FPDF_PAGEOBJ_IMAGE])
        return text, next(images, None) is not None

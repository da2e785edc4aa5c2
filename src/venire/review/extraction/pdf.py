"""Paragraphs of a PDF file's text layer."""

import pypdfium2

from venire.review.errors import DocumentError
from venire.review.extraction.pagination import separate_running_lines
from venire.review.extraction.pdf_page import PageContent, read_page
from venire.review.extraction.pdf_streams import has_damaged_stream, save_uniform_copy
from venire.review.extraction.repagination import separate_embedded_lines
from venire.review.extraction.wrapping import unwrap_lines
from venire.review.limits import check_character_count, check_page_count
from venire.review.omissions import format_omission_notice


def extract_pdf_paragraphs(content: bytes) -> list[str]:
    """Return the paragraphs, with a notice for each part that the text layer lacks."""
    try:
        contents, notices = _read_file(content)
    except pypdfium2.PdfiumError as error:
        if error.err_code == pypdfium2.raw.FPDF_ERR_PASSWORD:
            message = "the file is password-protected: save a copy without a password"
            raise DocumentError(message) from error
        raise DocumentError(f"the file is damaged, encrypted or not a PDF: {error}") from error
    pages, running_lines = separate_running_lines([item.text.splitlines() for item in contents])
    if not any(pages) and (not running_lines or any(item.has_image for item in contents)):
        raise DocumentError("the PDF is damaged or has no text layer: run OCR on a scan first")
    for page_number, (page, item) in enumerate(zip(pages, contents, strict=True), start=1):
        omissions = item.omissions
        if not page and not omissions:
            # Text drawn as outlines and a missing content stream both read as a blank page.
            omissions = ["an image" if item.has_image else "blank or unreadable content"]
        for description in omissions:
            page.extend(["", format_omission_notice(f"{description} on page {page_number}"), ""])
    if any(item.has_struck_text for item in contents):
        notices.append(format_omission_notice("struck text"))
    lines, embedded_lines = separate_embedded_lines([line for page in pages for line in page])
    return unwrap_lines([lines]) + notices + running_lines + embedded_lines


def _read_file(content: bytes) -> tuple[list[PageContent], list[str]]:
    """Return the pages, and the notices that belong to no page."""
    notices = []
    with pypdfium2.PdfDocument(content) as document:
        _check_document(document)
        uniform_copy = save_uniform_copy(document)
        if has_damaged_stream(uniform_copy):
            notices.append(format_omission_notice("damaged parts of the file"))
        if document.count_attachments() > 0:
            notices.append(format_omission_notice("an attached file"))
        if b"/OCProperties" in uniform_copy:
            # Few files have layers, and importing pypdf takes longer than reading a short file.
            from venire.review.extraction.pdf_layers import mark_hidden_layers

            if marked_copy := mark_hidden_layers(uniform_copy):
                notices.append(format_omission_notice("a hidden layer"))
                with pypdfium2.PdfDocument(marked_copy) as marked_document:
                    return _read_pages(marked_document), notices
        return _read_pages(document), notices


def _check_document(document: pypdfium2.PdfDocument) -> None:
    check_page_count(len(document))
    # The pages of such a form hold only a request to use another viewer.
    if document.get_formtype() == pypdfium2.raw.FORMTYPE_XFA_FULL:
        raise DocumentError("the PDF is a dynamic XFA form: print it to a new PDF in Adobe Reader")


def _read_pages(document: pypdfium2.PdfDocument) -> list[PageContent]:
    document.init_forms()
    contents = []
    character_count = 0
    for page_index in range(len(document)):
        contents.append(read_page(document, page_index))
        character_count += len(contents[-1].text)
        check_character_count(character_count)
    return contents

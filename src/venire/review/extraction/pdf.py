"""Paragraphs of a PDF file's text layer."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import pypdfium2

from venire.review.errors import DocumentError
from venire.review.extraction.pagination import Page, is_inside_sentence, separate_running_lines
from venire.review.extraction.pdf_footnotes import has_interrupting_footnote
from venire.review.extraction.pdf_images import render_regions
from venire.review.extraction.pdf_margins import find_page_labels
from venire.review.extraction.pdf_page import PageContent, count_glyphs, read_page
from venire.review.extraction.pdf_streams import (
    disable_standard_font_mappings,
    has_damaged_stream,
    has_irregular_page_tree,
    save_uniform_copy,
)
from venire.review.extraction.pdf_tables import Tables
from venire.review.extraction.provenance import Extraction, GuessedRegion, OmittedText
from venire.review.extraction.repagination import separate_embedded_lines
from venire.review.extraction.wrapping import unwrap_lines
from venire.review.limits import check_character_count, check_page_count
from venire.review.omissions import format_omission_notice
from venire.review.reading import PageImage
from venire.review.structure import CLAUSE_BREAK


def extract_pdf_lines(
    content: bytes,
) -> tuple[Extraction, Callable[[Sequence[GuessedRegion]], Iterator[PageImage]]]:
    """Return the text, with a notice for each part that it lacks, and a renderer of regions."""
    try:
        content, contents, notices = _read_file(content)
    except pypdfium2.PdfiumError as error:
        if error.err_code == pypdfium2.raw.FPDF_ERR_PASSWORD:
            message = "the file is password-protected: save a copy without a password"
            raise DocumentError(message) from error
        raise DocumentError(f"the file is damaged, encrypted or not a PDF: {error}") from error
    page_labels = find_page_labels([item.margin_lines for item in contents])
    for item, labels in zip(contents, page_labels, strict=True):
        for line in item.source_lines:
            line.is_page_label = line in labels
    pages, running_lines = separate_running_lines(
        [
            [line for line in item.lines if line not in labels]
            for item, labels in zip(contents, page_labels, strict=True)
        ],
        {line for item in contents for line in item.margin_lines},
    )
    if not any(pages) and (not running_lines or any(item.has_image for item in contents)):
        raise DocumentError("the PDF is damaged or has no text layer: run OCR on a scan first")
    if has_interrupting_footnote(pages, [item.footnote_lines for item in contents]):
        notices.append(format_omission_notice("whether a footnote interrupts a sentence"))
    _append_page_notices(pages, contents)
    if any(item.has_struck_text for item in contents):
        notices.append(format_omission_notice("struck text"))
    if any(item.has_line_numbers for item in contents):
        notices.append(format_omission_notice("numbers in the left margin"))
    if any(item.has_uncertain_numbers for item in contents):
        notices.append(format_omission_notice("whether numbers in the text are line numbers"))
    lines, embedded_lines = separate_embedded_lines([line for page in pages for line in page])
    extraction = Extraction(
        source_lines=[line for item in contents for line in item.source_lines],
        body_lines=lines + notices,
        paragraphs=[*unwrap_lines([lines]), CLAUSE_BREAK, *notices],
        running_lines=running_lines + embedded_lines,
    )
    return extraction, partial(render_regions, content, [item.hidden_bounds for item in contents])


def _append_page_notices(pages: list[Page], contents: list[PageContent]) -> None:
    """A notice ends a clause, so it follows the first page that does not end inside a sentence."""
    pending_lines = []
    items = zip(pages, [*pages[1:], []], contents, _describe_graphics(contents), strict=True)
    for number, (page, next_page, content, graphics) in enumerate(items, start=1):
        omissions = content.omissions
        if not (page or omissions or content.graphics):
            omissions = ["an image" if content.has_image else "blank or unreadable content"]
        for description in (*(f"{item} on page {number}" for item in omissions), *graphics):
            pending_lines += ["", format_omission_notice(description), ""]
        if not (page and next_page and is_inside_sentence(page[-1], next_page[0])):
            page += pending_lines
            pending_lines = []


def _describe_graphics(contents: list[PageContent]) -> Iterator[list[str]]:
    """Describe each page's graphics. One that recurs, such as a logo, is named only once."""
    page_counts = Counter(graphic for content in contents for graphic in content.graphics)
    for number, content in enumerate(contents, start=1):
        counts: dict[str, int] = {}
        for graphic in content.graphics & page_counts.keys():
            count = page_counts.pop(graphic)
            counts[graphic.description] = max(count, counts.get(graphic.description, 0))
        yield [
            f"{description} on page {number}" + f" and on {count - 1} more" * (count > 1)
            for description, count in sorted(counts.items())
        ]


def _read_file(content: bytes) -> tuple[bytes, list[PageContent], list[str]]:
    """Return the file or its repaired copy, its pages, and the notices that belong to no page."""
    notices = []
    with pypdfium2.PdfDocument(content) as document:
        _check_document(document)
        uniform_copy = save_uniform_copy(document)
        if has_damaged_stream(uniform_copy):
            notices.append(format_omission_notice("damaged parts of the file"))
        if document.count_attachments() > 0:
            notices.append(format_omission_notice("an attached file"))
        repaired_copy = disable_standard_font_mappings(uniform_copy)
        # Few files need pypdf, and importing it takes longer than reading a short file.
        if has_irregular_page_tree(uniform_copy, len(document)):
            from venire.review.extraction.pdf_page_tree import flatten_page_tree

            repaired_copy = flatten_page_tree(repaired_copy)
        if b"/OCProperties" in uniform_copy:
            from venire.review.extraction.pdf_layers import mark_hidden_layers

            if marked_copy := mark_hidden_layers(repaired_copy):
                notices.append(format_omission_notice("a hidden layer"))
                return marked_copy, _read_visible_layers(marked_copy, repaired_copy), notices
        if repaired_copy == uniform_copy:
            return content, _read_pages(document), notices
    with pypdfium2.PdfDocument(repaired_copy) as document:
        return repaired_copy, _read_pages(document), notices


def _read_visible_layers(marked_copy: bytes, content: bytes) -> list[PageContent]:
    """Read `marked_copy`, with an omission on each page where `content` has more text."""
    with pypdfium2.PdfDocument(marked_copy) as document:
        contents = _read_pages(document)
    with pypdfium2.PdfDocument(content) as document:
        for index, item in enumerate(contents):
            if count_glyphs(document, index) > item.glyph_count:
                item.source_lines[-1].omissions += (OmittedText("hidden", 0),)
    return contents


def _check_document(document: pypdfium2.PdfDocument) -> None:
    check_page_count(len(document))
    # The pages of such a form hold only a request to use another viewer.
    if document.get_formtype() == pypdfium2.raw.FORMTYPE_XFA_FULL:
        raise DocumentError("the PDF is a dynamic XFA form: print it to a new PDF in Adobe Reader")


def _read_pages(document: pypdfium2.PdfDocument) -> list[PageContent]:
    document.init_forms()
    contents, tables = [], Tables()
    character_count = 0
    for page_index in range(len(document)):
        contents.append(read_page(document, page_index, tables))
        character_count += sum(len(line) + 1 for line in contents[-1].lines)
        check_character_count(character_count)
    return contents

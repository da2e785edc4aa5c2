"""Punctuated page numbers, and footnotes that other text follows on their page."""

import pytest
from reportlab.pdfgen.canvas import Canvas

from tests.review.test_pdf_layout import list_clauses

BODIES = ["The Buyer pays for the", "delivery of each pump and the", "cost of each valve."]


def read_pages(*pages):
    """A page holds the baseline and the text of each line."""
    canvas = Canvas(None)
    for lines in pages:
        for y, text in lines:
            canvas.drawString(72, y, text)
        canvas.showPage()
    return " ".join(list_clauses(canvas.getpdfdata()))


@pytest.mark.parametrize("template", ["{}.", "({})"])
def test_punctuated_page_numbers_leave_the_sentence_or_are_marked(recorder, template):
    pages = [[(700, body), (36, template.format(index))] for index, body in enumerate(BODIES, 1)]
    text = read_pages(*pages)
    assert " ".join(BODIES) in text or "margin" in recorder.find_guess_reasons("delivery")


def test_section_numbers_that_equal_their_page_numbers_stay():
    pages = [[(820, f"{index}."), (700, body)] for index, body in enumerate(BODIES, 1)]
    assert {"1.", "2.", "3."} <= set(read_pages(*pages).split())


def test_labels_of_items_in_the_margins_stay():
    pages = [[(820, f"{index}."), (700, body)] for index, body in enumerate(BODIES, 7)]
    assert {"7.", "8.", "9."} <= set(read_pages(*pages).split())


def test_punctuated_page_numbers_after_a_cover_are_marked(recorder):
    pages = [[(700, body), (36, f"{index}.")] for index, body in enumerate(BODIES, 1)]
    read_pages([(700, "Terms.")], *pages)
    assert "margin" in recorder.find_guess_reasons("2.")


@pytest.mark.parametrize("has_columns", [False, True], ids=["footer", "columns"])
def test_footnote_that_does_not_end_its_page_has_notice(has_columns):
    canvas = Canvas(None)
    text = canvas.beginText(72, 720)
    text.textOut("Tax is due.")
    text.setFont("Helvetica", 7)
    text.setRise(4)
    text.textOut("1")
    text.setRise(0)
    canvas.drawText(text)
    canvas.setFont("Helvetica", 12)
    canvas.drawString(72, 704, "The Buyer pays for the")
    canvas.setFont("Helvetica", 9)
    canvas.drawString(72, 100, "1 Exports are exempt.")
    canvas.setFont("Helvetica", 12)
    if not has_columns:
        canvas.drawString(72, 75, "(1)")
        canvas.showPage()
    canvas.drawString(320, 720, "delivery of each pump.")
    notice = "[Not reviewed: whether a footnote interrupts a sentence.]"
    assert notice in list_clauses(canvas.getpdfdata())

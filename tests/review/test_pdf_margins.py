"""Page labels and line numbers stay out of the sentences of a PDF."""

import textwrap

import pytest
from reportlab.pdfgen.canvas import Canvas

from tests.review.documents import CLAUSES
from tests.review.test_pdf_layout import list_clauses

LINES = textwrap.wrap(" ".join(CLAUSES[-3:-1]).lower().capitalize(), 60, break_on_hyphens=False)
NOTICE = "[Not reviewed: numbers in the left margin.]"
FOOTNOTE_NOTICE = "[Not reviewed: whether a footnote interrupts a sentence.]"
UNCERTAINTY_NOTICE = "[Not reviewed: whether numbers in the text are line numbers.]"


def read_pages(pages, *, labels=("", ""), step=0, is_interleaved=False):
    """Number every `step`th line, if `step` is positive."""
    canvas = Canvas(None)
    for lines, label in zip(pages, labels, strict=True):
        texts = [(90, 700 - 14 * index, line) for index, line in enumerate(lines)]
        indices = range(step - 1, len(lines), step) if step else ()
        texts += [(60, 700 - 14 * index, str(index + 1)) for index in indices]
        if is_interleaved:
            texts.sort(key=lambda item: (-item[1], item[0]))
        for item in [*texts, (300, 40, label)]:
            canvas.drawString(*item)
        canvas.showPage()
    return " ".join(list_clauses(canvas.getpdfdata()))


@pytest.mark.parametrize("labels", [("i", "ii"), ("- IX -", "- X -"), ("A-1", "A-2")])
def test_page_label_is_omitted(labels):
    assert read_pages([LINES[:2], LINES[2:]], labels=labels) == " ".join(LINES)


@pytest.mark.parametrize("labels", [("A-1", "B-2"), ("Draft", "I")])
def test_labels_that_count_no_pages_are_kept(labels):
    text = read_pages([["Fees apply."], ["Tax too."]], labels=labels)
    assert text == "Fees apply. {} Tax too. {}".format(*labels)


@pytest.mark.parametrize("step", [1, 2])
def test_line_numbers_are_omitted(step):
    assert read_pages([LINES], labels=[""], step=step) == " ".join([*LINES, NOTICE])


@pytest.mark.parametrize("step", [1, 2])
def test_line_numbers_stored_with_their_lines_are_marked(recorder, step):
    read_pages([LINES], labels=[""], step=step, is_interleaved=True)
    assert "margin" in recorder.find_guess_reasons("2")


@pytest.mark.parametrize("step", [1, 2])
def test_line_numbers_stored_with_their_lines_have_notice(step):
    text = read_pages([LINES], labels=[""], step=step, is_interleaved=True)
    assert text.endswith(UNCERTAINTY_NOTICE)


@pytest.mark.parametrize("ending", [".", ";", "; and", ", or"])
def test_numbers_of_list_items_have_no_notice(ending):
    lines = [f"the Buyer pays for each pump that is delivered to it{ending}"] * 3
    assert "[" not in read_pages([lines], labels=[""], step=1, is_interleaved=True)


@pytest.mark.parametrize(
    ("values", "order"),
    [((30, 60, 90), "rows"), ((1, 2, 3), "rows"), ((1, 2, 3), "columns"), ((30, 60, 90), "last")],
)
def test_evenly_rising_values_are_kept(values, order):
    text = "days after the due date, interest accrues on the unpaid sum."
    numbers = [(72, 700 - 14 * index, str(value)) for index, value in enumerate(values)]
    lines = [(110, y, text) for _, y, _ in numbers]
    items = {
        "rows": [item for row in zip(numbers, lines, strict=True) for item in row],
        "columns": numbers + lines,
        "last": lines + numbers,
    }
    canvas = Canvas(None)
    for item in [(250, 720, "LATE PAYMENT"), *items[order]]:
        canvas.drawString(*item)
    words = " ".join(list_clauses(canvas.getpdfdata())).split()
    assert [int(word) for word in words if word.isdigit()] == list(values)


def test_numbers_of_rows_are_kept():
    text = read_pages([["pump", "valve", "hose"]], labels=[""], step=1, is_interleaved=True)
    assert text == "1 pump 2 valve 3 hose"


def read_pages_with_headers(pages, *, body_top=700):
    canvas = Canvas(None)
    for header, lines in pages:
        canvas.drawString(72, 800, header)
        for index, line in enumerate(lines):
            canvas.drawString(72, body_top - 14 * index, line)
        canvas.showPage()
    return " ".join(list_clauses(canvas.getpdfdata()))


SENTENCE_PAGES = [["The Buyer pays for the"], ["delivery of each pump."]]


@pytest.mark.parametrize(
    "headers",
    [["Terms", "Terms", "Prices", "Prices"], ["Terms", "Prices", "Terms", "Prices"]],
    ids=["sections", "odd and even pages"],
)
def test_header_of_some_pages_is_marked(recorder, headers):
    read_pages_with_headers(zip(headers, SENTENCE_PAGES * 2, strict=True))
    assert "margin" in recorder.find_guess_reasons("delivery")


def test_header_that_starts_an_exhibit_is_marked(recorder):
    pages = [("Terms", ["Signed for the"]), ("Terms", ["Buyer and for the"])]
    pages += [("Exhibit A", lines) for lines in SENTENCE_PAGES]
    read_pages_with_headers(pages)
    assert "margin" in recorder.find_guess_reasons("delivery")


def test_body_line_in_the_margin_that_starts_some_pages_stays_in_place():
    pages = [
        (
            first,
            [f"lot {'abcde'[index]} of {name} and the" for name in ("pumps", "valves", "hoses")],
        )
        for index, first in enumerate(["Buy the", "goods of", "parts of", "goods of", "rest of"])
    ]
    text = read_pages_with_headers(pages, body_top=786)
    assert text == " ".join(line for first, lines in pages for line in (first, *lines))


def test_line_that_completes_a_sentence_on_two_pages_stays_in_place():
    exception = "except where the Customer has not paid the fees that are due."
    pages = []
    for name in ("hosting", "backup"):
        pages += [
            (f"Schedule for {name}", [f"The Supplier pays for each outage of the {name} service,"]),
            (exception, [f"The Customer accepts the {name} service."]),
        ]
    text = read_pages_with_headers(pages)
    assert text == " ".join(line for first, lines in pages for line in (first, *lines))


def read_pages_with_small_lines(marked_text, mark, lines, *, size=9):
    canvas = Canvas(None)
    text = canvas.beginText(72, 700)
    text.textOut(marked_text)
    text.setFont("Helvetica", 7)
    text.setRise(4)
    text.textOut(mark)
    text.setRise(0)
    canvas.drawText(text)
    canvas.setFont("Helvetica", 12)
    canvas.drawString(72, 686, "The Buyer pays for the")
    canvas.setFont("Helvetica", size)
    for index, line in enumerate(lines):
        canvas.drawString(72, 150 - 14 * index, line)
    canvas.showPage()
    canvas.drawString(72, 700, "delivery of each pump.")
    return " ".join(list_clauses(canvas.getpdfdata()))


def test_footnote_inside_the_sentence_that_crosses_its_page_is_marked(recorder):
    text = read_pages_with_small_lines("Tax is due.", "1", ["1 Exports are exempt."])
    assert "Exports are exempt." in text
    assert "footnote" in recorder.find_guess_reasons("The Buyer pays")


@pytest.mark.parametrize(
    ("label", "size", "has_notice"), [("1", 9, True), ("1", 12, False), ("2", 9, False)]
)
def test_footnote_inside_a_sentence_has_notice(label, size, has_notice):
    note = f"{label} Exports are exempt."
    expected = f"Tax is due.\xb9 The Buyer pays for the {note} delivery of each pump."
    text = read_pages_with_small_lines("Tax is due.", "1", [note], size=size)
    assert text == expected + f" {FOOTNOTE_NOTICE}" * has_notice


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the form of the body's text")
def test_footnote_in_the_size_of_the_body_is_marked(recorder):
    read_pages_with_small_lines("Tax is due.", "1", ["1 Exports are exempt."], size=12)
    assert recorder.find_guess_reasons("Exports")


def test_small_rows_after_an_exponent_stay_in_place():
    rows = [
        f"{number} The Tenant shall insure and repair the {part}"
        for number, part in enumerate(("roof", "walls", "gates"), start=1)
    ]
    assert " ".join(rows) in read_pages_with_small_lines("It has 500 m", "2", rows)

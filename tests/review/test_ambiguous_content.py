"""Content that has the form of a page number, a section number, an indentation or a strike."""

import pytest

from tests.review.pdf_files import build_pdf, build_stream, draw_lines
from tests.review.test_pdf_layout import draw_text, list_clauses
from tests.review.test_pdf_tables import HEADER, read_rows
from tests.review.test_text_files import extract_text_clauses
from venire.review.redaction import redact_texts
from venire.review.sections import assign_sections


def test_values_that_equal_their_page_numbers_are_listed(recorder):
    text = "The term in years is:\n1\n\fThe warranty in years is:\n2\n\fThe notice in days is:\n3\n"
    extract_text_clauses(text)
    assert recorder.list_omissions() == [("page_number", page, str(page)) for page in (1, 2, 3)]


def test_value_that_fits_the_outline_is_not_cited():
    clauses = ["2. Service Levels", "2.5 | High", "The credit is the sole remedy."]
    assert assign_sections(clauses)[-1] in ("", "§ 2")


def test_reference_directly_under_an_article_is_not_cited():
    clauses = ["ARTICLE IV", "Section 28 GDPR applies to the processing.", "Ohio law applies."]
    assert assign_sections(clauses)[-1] in ("", "ARTICLE IV")


@pytest.mark.parametrize(
    "rows",
    [
        pytest.param([["Seller", "Buyer"], ["Tax", ""], ["", "Freight"]], id="two columns"),
        pytest.param([HEADER, ["Tax", "Yes", "No"], ["", "", "Freight"]], id="single cell"),
    ],
)
def test_only_cell_of_a_row_without_rules_is_marked(recorder, rows):
    read_rows(rows)
    assert "table" in recorder.find_guess_reasons("Freight")


def test_name_across_a_signature_line_of_its_width_is_listed(recorder):
    signature = b"72 603 32 .6 re f " + draw_text(72, 600, "Smith")
    list_clauses(build_pdf(build_stream(draw_lines("Fees apply.") + signature)))
    assert recorder.list_omissions() == [("struck", 2, "Smith")]
    assert "struck" in recorder.find_guess_reasons("Fees apply.")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the recognizer misses it, or it can be a verb"
)
@pytest.mark.parametrize(
    ("text", "name"),
    [("Summit shall pay Harvest.", "Harvest"), ("Notices go to Jordan May.", "May")],
    ids=["unrecognized", "protected"],
)
def test_party_name_that_is_an_ordinary_word_is_replaced(text, name):
    [redaction] = redact_texts([text])
    assert name not in redaction.redacted_text

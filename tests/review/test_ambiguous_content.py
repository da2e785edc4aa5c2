"""Content that has the form of a page number, a section number, an indentation or a strike."""

import pytest

from tests.review.pdf_files import build_pdf, build_stream, draw_lines
from tests.review.test_pdf_layout import draw_text, list_clauses
from tests.review.test_pdf_tables import HEADER, NOTICE, read_rows
from tests.review.test_text_files import extract_text_clauses
from venire.review.redaction import redact_texts
from venire.review.sections import assign_sections


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="page numbers have the same form")
def test_values_that_equal_their_page_numbers_are_kept():
    text = "The term in years is:\n1\n\fThe warranty in years is:\n2\n\fThe notice in days is:\n3\n"
    assert " ".join(extract_text_clauses(text)).split() == text.split()


def test_value_that_fits_the_outline_is_not_cited():
    clauses = ["2. Service Levels", "2.5 | High", "The credit is the sole remedy."]
    assert assign_sections(clauses)[-1] in ("", "§ 2")


def test_reference_directly_under_an_article_is_not_cited():
    clauses = ["ARTICLE IV", "Section 28 GDPR applies to the processing.", "Ohio law applies."]
    assert assign_sections(clauses)[-1] in ("", "ARTICLE IV")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="indented text has the same form")
@pytest.mark.parametrize(
    "rows",
    [
        pytest.param([["Seller", "Buyer"], ["Tax", ""], ["", "Freight"]], id="two columns"),
        pytest.param([HEADER, ["Tax", "Yes", "No"], ["", "", "Freight"]], id="single cell"),
    ],
)
def test_only_cell_of_a_row_without_rules_keeps_its_column_or_has_notice(rows):
    text = read_rows(rows)
    assert "[empty] Freight" in text or NOTICE in text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a strike has the same geometry")
def test_name_across_a_signature_line_of_its_width_is_read():
    signature = b"72 603 32 .6 re f " + draw_text(72, 600, "Smith")
    assert "Smith" in list_clauses(build_pdf(build_stream(draw_lines("Fees apply.") + signature)))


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

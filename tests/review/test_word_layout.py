"""Which paragraphs a drawing covers, by the estimated layout of a Word file."""

import pytest

from tests.review.test_word_display import COVERED
from tests.review.test_word_files import (
    WHITE_FILL,
    build_legacy_shape,
    build_shape,
    read_word_clauses,
)
from tests.review.word_files import build_paragraph, build_row, build_run

UNKNOWN = "[Not reviewed: whether a picture or a text box covers text.]"
BOX_TEXT = build_paragraph("Tax too.")
# Each line is 20 pt high, and the area inside the margins 648 pt.
STYLES = """
<w:docDefaults><w:pPrDefault><w:pPr>
  <w:spacing w:line="400" w:lineRule="exact"/></w:pPr></w:pPrDefault></w:docDefaults>
<w:style w:type="paragraph" w:styleId="Break"><w:pPr><w:pageBreakBefore/></w:pPr></w:style>
<w:style w:type="paragraph" w:styleId="Derived"><w:basedOn w:val="Break"/></w:style>
<w:style w:type="paragraph" w:styleId="Spaced"><w:pPr><w:spacing w:before="2000"/></w:pPr></w:style>
"""
RENDERED_BREAK = "<w:r><w:lastRenderedPageBreak/></w:r>"
SECRET = "The secret is out."
FULL_PAGE = build_paragraph("") * 40


def build_box(frame, y_points):
    """Return an empty paragraph with a white text box of 20 pt."""
    position = (
        f'<wp:positionV relativeFrom="{frame}"><wp:posOffset>{12_700 * y_points}</wp:posOffset>'
    )
    return build_shape(WHITE_FILL, BOX_TEXT).replace(
        "<wp:extent", f"{position}</wp:positionV><wp:extent"
    )


def build_legacy_box(position):
    return build_legacy_shape(
        f'style="position:absolute;width:3in;height:20pt;{position}"', BOX_TEXT
    )


@pytest.mark.parametrize(
    "prefix", ["", f"{FULL_PAGE}<w:p>{RENDERED_BREAK}</w:p>"], ids=["first page", "recorded break"]
)
@pytest.mark.parametrize(
    "build_cover",
    [
        lambda y: build_box("margin", y),
        lambda y: build_box("page", y + 72),
        lambda y: build_box("topMargin", y + 72),
        lambda y: build_legacy_box("margin-top:40pt"),
        lambda y: build_legacy_box(f"margin-top:{y + 72}pt;mso-position-vertical-relative:page"),
    ],
    ids=["margin", "page", "top margin", "VML", "VML on the page"],
)
def test_drawing_covers_only_the_paragraph_under_it(build_cover, prefix):
    body = prefix + build_cover(60 if prefix else 40)
    body += "".join(map(build_paragraph, ["Fees apply.", SECRET, "It lasts."]))
    assert read_word_clauses(body, styles=STYLES) == [
        "Tax too.",
        "Fees apply.",
        "It lasts.",
        COVERED,
    ]


def test_drawing_covers_only_the_cell_under_it():
    row = build_row(build_paragraph(SECRET), build_paragraph("Fees apply."))
    body = f"{build_box('paragraph', 20)}<w:tbl>{row}</w:tbl>{build_paragraph('It lasts.')}"
    assert read_word_clauses(body, styles=STYLES) == [
        "Tax too.",
        "Fees apply.",
        "It lasts.",
        COVERED,
    ]


@pytest.mark.parametrize(
    "start",
    [
        '<w:p><w:pPr><w:pStyle w:val="Derived"/></w:pPr>',
        '<w:p><w:pPr><w:pStyle w:val="Spaced"/></w:pPr>',
        f"<w:p>{RENDERED_BREAK}",
        f"<w:tbl>{build_row(build_paragraph(''))}</w:tbl><w:p>",
    ],
    ids=["break in a style", "spacing", "recorded break", "table"],
)
def test_drawing_does_not_cover_a_displaced_paragraph(start):
    body = f"{build_box('paragraph', 20)}{start}{build_run('Fees apply.')}</w:p>"
    assert read_word_clauses(body, styles=STYLES) == ["Tax too.", "Fees apply."]


@pytest.mark.parametrize(("y_points", "notices"), [(20, []), (300, [UNKNOWN]), (740, [])])
def test_drawing_on_a_page_with_an_unknown_start_removes_no_text(y_points, notices):
    body = FULL_PAGE + build_box("page", y_points) + build_paragraph("Fees apply.")
    assert read_word_clauses(body, styles=STYLES) == ["Tax too.", "Fees apply.", *notices]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the file does not record where its page starts"
)
def test_text_under_a_drawing_on_a_page_with_an_unknown_start_is_omitted():
    # A page holds 32 lines, so the secret is the tenth line of the second page.
    body = FULL_PAGE + build_box("margin", 180) + build_paragraph(SECRET)
    assert SECRET not in read_word_clauses(body, styles=STYLES)


def test_text_within_the_error_of_the_estimate_has_notice():
    body = build_box("margin", 440) + build_paragraph("") * 19 + build_paragraph("Fees apply.")
    assert read_word_clauses(body, styles=STYLES) == ["Tax too.", "Fees apply.", UNKNOWN]


def test_drawing_covers_the_end_of_a_line_in_a_wide_font():
    # The line is 310 pt wide in Courier of 12 pt, and the box starts at its amount.
    text = "The annual fee of the Buyer is USD 750,000."
    body = build_legacy_box("margin-left:250pt;margin-top:20pt") + build_paragraph(text)
    assert read_word_clauses(body, styles=STYLES) == ["Tax too.", COVERED]


def test_line_that_only_a_wide_font_has_gives_notice(recorder):
    text = "The annual fee that the Customer shall pay for all of the services is USD 750,000."
    body = build_legacy_box("margin-top:40pt") + build_paragraph(text)
    assert read_word_clauses(body, styles=STYLES) == ["Tax too.", text, UNKNOWN]
    assert recorder.find_guess_reasons(text) == {"covered"}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the layout is estimated without the font's widths"
)
def test_covered_line_that_only_a_wide_font_has_is_omitted():
    text = "The annual fee that the Customer shall pay for all of the services is USD 750,000."
    font = '<w:rPr><w:rFonts w:ascii="Courier New"/></w:rPr>'
    body = build_legacy_box("margin-top:40pt") + f"<w:p><w:r>{font}<w:t>{text}</w:t></w:r></w:p>"
    assert text not in read_word_clauses(body, styles=STYLES)

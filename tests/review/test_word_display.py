"""Word shows other text than its runs store."""

from io import BytesIO

import docx
import pytest
from docx.oxml.ns import nsdecls
from PIL import Image

from tests.review.documents import extract_clauses
from tests.review.test_word_files import (
    WHITE_FILL,
    build_shape,
    read_archive_clauses,
    read_word_clauses,
)
from tests.review.word_files import (
    build_paragraph,
    build_parts,
    build_relationships,
    build_row,
    build_run,
)

COVERED = "[Not reviewed: text that a picture or a text box may cover.]"


def build_field(code):
    return (
        '<w:r><w:fldChar w:fldCharType="begin"/></w:r>'
        f'<w:r><w:instrText>{code}</w:instrText></w:r><w:r><w:fldChar w:fldCharType="end"/></w:r>'
    )


def read_saved_clauses(document):
    document.save(buffer := BytesIO())
    return extract_clauses(buffer.getvalue(), suffix=".docx", encoding="")


def test_empty_cells_keep_columns():
    rows = [("Duty", "", "Seller", "Buyer"), ("Tax", "", "Yes", ""), ("Freight", "", "", "Yes")]
    table = "".join(build_row(*map(build_paragraph, row)) for row in rows)
    span = '<w:tcPr><w:gridSpan w:val="3"/></w:tcPr>'
    table += build_row(span + build_paragraph("Total"), build_paragraph("$9"))
    assert read_word_clauses(f"<w:tbl>{table}</w:tbl>") == [
        "Duty | Seller | Buyer",
        "Tax | Yes",
        "Freight | [empty] | Yes",
        "Total | [as left] | $9",
    ]


def read_table_with_span(*values):
    """The second of `values` spans two columns."""
    cells = list(map(build_paragraph, values))
    cells[1] = '<w:tcPr><w:gridSpan w:val="2"/></w:tcPr>' + cells[1]
    header = build_row(*map(build_paragraph, ("Cost", "Seller", "Buyer", "Due")))
    return read_word_clauses(f"<w:tbl>{header}{build_row(*cells)}</w:tbl>")[1]


def test_spanned_column_is_not_empty():
    assert read_table_with_span("Tax", "Liable", "Yearly") == "Tax | Liable | [as left] | Yearly"
    assert read_table_with_span("Tax", "", "Yearly") == "Tax | [empty] | [empty] | Yearly"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a row ends at its last text")
def test_span_of_the_last_value_is_marked():
    assert read_table_with_span("Tax", "Liable", "") != "Tax | Liable"


@pytest.mark.parametrize(
    ("runs", "expected", "description"),
    [
        (build_run("6", '<w:vertAlign w:val="superscript"/>'), "⁶", None),
        (build_run("th", '<w:vertAlign w:val="superscript"/>'), "th", None),
        (build_run("k", '<w:vertAlign w:val="superscript"/>'), "^k", None),
        (build_run("6", '<w:position w:val="8"/><w:sz w:val="19"/>'), "⁶", None),
        (build_run("6", '<w:position w:val="1"/><w:sz w:val="19"/>'), "6", None),
        (build_field(r"EQ \f(1,2)"), " 1/2", None),
        (build_field(r'SYMBOL 163 \f "Symbol"'), "≤", None),
        (build_field('XE "Fees"'), "", None),
        (build_field("AUTONUMLGL"), "[field]", "a field without a stored result"),
        ('<w:fldSimple w:instr="LISTNUM"/>', "[field]", "a field without a stored result"),
        ('<w:r><w:sym w:font="Wingdings" w:char="F0FE"/></w:r>', "☑", None),
        (build_run("\uf0a8", '<w:rFonts w:ascii="Wingdings"/>'), "☐", None),
        ('<w:r><w:sym w:font="Webdings" w:char="F061"/></w:r>', "\ufffd", "a symbol"),
        ('<w:r><w:drawing><a:graphicData uri="urn:model3d"/></w:drawing></w:r>', "", "a drawing"),
    ],
)
def test_computed_text_is_read_or_recorded(runs, expected, description):
    body = f"<w:p>{build_run('It is 10')}{runs}{build_run(' now.')}</w:p>"
    notices = [f"[Not reviewed: {description}.]"] if description else []
    assert read_word_clauses(body) == [f"It is 10{expected} now.", *notices]


@pytest.mark.parametrize(
    ("properties", "value", "expected"),
    [
        ("<w:text/>", "<law>Utah</law>", "Utah"),
        ("<w:text/>", "<other/>", "Ohio"),
        (
            '<w:comboBox><w:listItem w:displayText="Utah" w:value="UT"/></w:comboBox>',
            "<law>UT</law>",
            "Utah",
        ),
        ('<w:date w:fullDate="2026-01-05T00:00:00Z"/>', "<law>2026-01-05T00:00:00</law>", "Ohio"),
        ('<w:date w:fullDate="2026-01-05T00:00:00Z"/>', "<law>2027-02-06</law>", "2027-02-06"),
    ],
)
def test_bound_control_shows_its_stored_value(properties, value, expected):
    binding = (
        "<w:dataBinding w:prefixMappings=\"xmlns:n='urn:a'\" "
        'w:xpath="/n:deal[1]/n:law[1]" w:storeItemID="{A}"/>'
    )
    control = (
        f"<w:sdt><w:sdtPr>{binding}{properties}</w:sdtPr>"
        f"<w:sdtContent>{build_run('Ohio')}</w:sdtContent></w:sdt>"
    )
    parts = build_parts(f"<w:p>{build_run('It is ')}{control}</w:p>", customXml="")
    parts["word/customXml.xml"] = f'<deal xmlns="urn:a">{value}</deal>'
    parts["word/_rels/customXml.xml.rels"] = build_relationships(customXmlProps="item")
    parts["word/item.xml"] = '<item xmlns:ds="urn:b" ds:itemID="{a}"/>'
    assert read_archive_clauses(parts.items()) == [f"It is {expected}"]


@pytest.mark.parametrize("is_enabled", [False, True])
def test_disabled_headers_are_omitted(is_enabled):
    document = docx.Document()
    document.add_paragraph("Fees apply.")
    section = document.sections[0]
    section.first_page_header.add_paragraph("It is first.")
    section.even_page_footer.add_paragraph("It is even.")
    section.different_first_page_header_footer = is_enabled
    document.settings.odd_and_even_pages_header_footer = is_enabled
    expected = ["Fees apply.", *["It is even.", "It is first."] * is_enabled]
    assert sorted(read_saved_clauses(document)) == expected


def test_hidden_text_box_is_omitted():
    shape = build_shape("<a:noFill/>", build_paragraph("Tax too."))
    shape = shape.replace("<wp:extent", '<wp:docPr hidden="1"/><wp:extent')
    assert read_word_clauses(build_paragraph("Fees apply.") + shape) == ["Fees apply."]


@pytest.mark.parametrize("origin", ["paragraph", "margin"])
def test_text_under_white_text_box_is_omitted(origin):
    position = (
        f'<wp:positionV relativeFrom="{origin}"><wp:posOffset>0</wp:posOffset></wp:positionV>'
    )
    shape = build_shape(WHITE_FILL, build_paragraph("Tax too.")).replace(
        "<wp:extent", position + "<wp:extent"
    )
    body = shape.removesuffix("</w:p>") + f"{build_run('The secret is out.')}</w:p>"
    assert read_word_clauses(body + build_paragraph("Fees apply.")) == [
        "Tax too.",
        "Fees apply.",
        COVERED,
    ]


@pytest.mark.parametrize(
    "page_break",
    [
        pytest.param('<w:r><w:br w:type="page"/></w:r>', id="break"),
        pytest.param("<w:pPr><w:pageBreakBefore/></w:pPr>", id="paragraph property"),
        pytest.param("<w:pPr><w:sectPr/></w:pPr>", id="section"),
    ],
)
def test_drawing_covers_no_text_of_the_next_page(page_break):
    position = '<wp:positionV relativeFrom="paragraph"><wp:posOffset>355600</wp:posOffset>'
    shape = build_shape(WHITE_FILL, build_paragraph("Tax too."))
    shape = shape.replace("<wp:extent", f"{position}</wp:positionV><wp:extent")
    clauses = read_word_clauses(f"{shape}<w:p>{page_break}</w:p>{build_paragraph('Fees apply.')}")
    assert clauses == ["Tax too.", "Fees apply."]


def test_drawing_covers_text_after_a_continuous_section_break():
    position = '<wp:positionV relativeFrom="paragraph"><wp:posOffset>355600</wp:posOffset>'
    shape = build_shape(WHITE_FILL, build_paragraph("Tax too."))
    shape = shape.replace("<wp:extent", f"{position}</wp:positionV><wp:extent")
    clauses = read_word_clauses(
        f"{shape}<w:p><w:pPr><w:sectPr/></w:pPr></w:p>{build_paragraph('Fees apply.')}"
        '<w:p><w:pPr><w:sectPr><w:type w:val="continuous"/></w:sectPr></w:pPr></w:p>'
    )
    assert clauses == ["Tax too.", COVERED]


@pytest.mark.parametrize(
    ("alpha", "x_points", "is_covered"), [(255, 0, True), (0, 0, False), (255, 300, False)]
)
def test_only_opaque_picture_covers_text(alpha, x_points, is_covered):
    Image.new("RGBA", (9, 9), (0, 0, 0, alpha)).save(buffer := BytesIO(), "PNG")
    document = docx.Document()
    document.add_paragraph("Fees apply.")
    inline = (
        document.add_paragraph("Tax too.").add_run().add_picture(buffer, 2_000_000, 200_000)._inline
    )
    anchor = docx.oxml.parse_xml(
        f"<wp:anchor {nsdecls('wp')}><wp:positionH><wp:posOffset>{12_700 * x_points}</wp:posOffset>"
        '</wp:positionH><wp:positionV relativeFrom="paragraph"/><wp:wrapNone/></wp:anchor>'
    )
    anchor.extend(inline)
    inline.getparent().replace(inline, anchor)
    clauses = read_saved_clauses(document)
    assert ("Tax too." in clauses, COVERED in clauses, clauses[0]) == (
        not is_covered,
        is_covered,
        "Fees apply.",
    )


@pytest.mark.parametrize(("party", "expected"), [("Seller", "[as above]"), ("", "[empty]")])
def test_vertically_merged_cell_is_not_empty(party, expected):
    start, rest = (f"<w:tcPr><w:vMerge{value}/></w:tcPr>" for value in (' w:val="restart"', ""))
    table = build_row(build_paragraph("Party"), build_paragraph("Duty"))
    table += build_row(start + build_paragraph(party), build_paragraph("Tax"))
    for prefix, duty in [(rest, "Freight"), (rest, ""), (rest, "Storage"), ("", "Audit")]:
        table += build_row(prefix + build_paragraph(""), build_paragraph(duty))
    assert read_word_clauses(f"<w:tbl>{table}</w:tbl>")[2:] == [
        f"{expected} | Freight",
        f"{expected} | Storage",
        "[empty] | Audit",
    ]

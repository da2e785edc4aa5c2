from io import BytesIO

import docx
import pytest
from docx.oxml.ns import nsdecls

from tests.review.documents import extract_clauses
from tests.review.word_files import (
    NUMBERING,
    STYLES,
    build_archive,
    build_list_reference,
    build_paragraph,
    build_parts,
    build_row,
    build_run,
)
from venire.review.errors import DocumentError
from venire.review.extraction.styles import MAX_STYLE_DEPTH
from venire.review.limits import MAX_FILE_SIZE_BYTES


def read_archive_clauses(members):
    return extract_clauses(build_archive(members), suffix=".docx", encoding="")


def read_word_clauses(body, **fragments):
    return read_archive_clauses(build_parts(body, **fragments).items())


def test_automatic_numbers_are_rendered():
    labels = [
        (build_list_reference(1, 0), "Article I "),
        (build_list_reference(1, 1), "1.1 "),
        (build_list_reference(1, 2), "(a) "),
        (build_list_reference(1, 2), "(b) "),
        ('<w:pStyle w:val="Derived"/>', "1.2 "),
        (build_list_reference(1, 2), "(a) "),
        (build_list_reference(1, 3), "• "),
        ('<w:pStyle w:val="Clause"/>' + build_list_reference(0, 0), ""),
        ('<w:pStyle w:val="Cyclic"/>', ""),
        (build_list_reference(1, 0), "Article II "),
        ('<w:pStyle w:val="Clause"/>', "2.1 "),
        (build_list_reference(2, 0), "Article XLIX "),
        (build_list_reference(2, 0), "Article L "),
    ]
    body = "".join(build_paragraph("Fees apply.", properties) for properties, _ in labels)
    clauses = read_word_clauses(body, numbering=NUMBERING, styles=STYLES)
    assert clauses == [f"{label}Fees apply." for _, label in labels]


def test_tracked_changes_are_accepted():
    numbered = build_list_reference(1, 1)
    body = f"""
    <w:p><w:pPr>{numbered}</w:pPr>{build_run("The Buyer may ")}
      <w:del><w:r><w:delText>not </w:delText></w:r></w:del>
      <w:ins>{build_run("freely ")}</w:ins>{build_run("assign.")}
      <w:moveFrom>{build_run(" Fees apply.")}</w:moveFrom></w:p>
    <w:p><w:pPr>{numbered}<w:rPr><w:del/></w:rPr></w:pPr>
      <w:del><w:r><w:delText>Deleted section.</w:delText></w:r></w:del></w:p>
    <w:p><w:pPr>{numbered}</w:pPr><w:moveTo>{build_run("Fees apply.")}</w:moveTo></w:p>
    {build_paragraph("Unnumbered now.", f"<w:pPrChange><w:pPr>{numbered}</w:pPr></w:pPrChange>")}
    """
    assert read_word_clauses(body, numbering=NUMBERING) == [
        "1.1 The Buyer may freely assign.",
        "1.2 Fees apply.",
        "Unnumbered now.",
    ]


def test_table_rows_are_clauses_in_document_order():
    nested_table = f"<w:tbl>{build_row(build_paragraph('$5'), build_paragraph('net'))}</w:tbl>"
    rows = [
        build_row(build_paragraph("Item"), "<w:p/>", build_paragraph("Price")),
        build_row(build_paragraph("Pears"), build_paragraph("$9"), properties="<w:del/>"),
        build_row(build_paragraph("apples"), nested_table),
        build_row(
            build_paragraph("2."), build_paragraph("Fees apply.") + build_paragraph("Tax too.")
        ),
    ]
    body = f"{build_paragraph('Prices:')}<w:tbl>{''.join(rows)}</w:tbl>{build_paragraph('End.')}"
    assert read_word_clauses(body) == [
        "Prices:",
        "Item | [empty] | Price",
        "apples | $5 | net",
        "2. | Fees apply.",
        "Tax too.",
        "End.",
    ]


def test_printed_text_is_read_once():
    text_box = f"<w:txbxContent>{build_paragraph('Boxed text.')}</w:txbxContent>"
    body = f"""
    <w:sdt><w:sdtContent><w:p>{build_run("Se")}{build_run("e ")}
      <w:r><w:instrText>REF _Ref1</w:instrText></w:r>
      <w:hyperlink>{build_run("the non")}</w:hyperlink><w:r><w:noBreakHyphen/></w:r>
      {build_run("hidden", "<w:vanish/>")}{build_run("compete", '<w:vanish w:val="0"/>')}
      <w:r><w:br/><w:t>terms.</w:t></w:r>
      <w:r><mc:AlternateContent><mc:Choice>{text_box}</mc:Choice>
        <mc:Fallback>{text_box}</mc:Fallback></mc:AlternateContent></w:r>
    </w:p></w:sdtContent></w:sdt>
    """
    footnotes = f"<w:footnote>{build_paragraph('A footnote.')}</w:footnote>"
    assert read_word_clauses(body, footnotes=footnotes) == [
        "See the non-compete terms.",
        "Boxed text.",
        "A footnote.",
    ]


def build_style(style_id, style_type, content="<w:rPr><w:vanish/></w:rPr>", attributes=""):
    return f'<w:style w:type="{style_type}" w:styleId="{style_id}" {attributes}>{content}</w:style>'


HIDDEN_STYLES = "".join(
    [
        build_style("Hidden", "character"),
        build_style("Inherited", "character", '<w:basedOn w:val="Hidden"/>'),
        build_style(
            "Shown", "character", '<w:basedOn w:val="Hidden"/><w:rPr><w:vanish w:val="0"/></w:rPr>'
        ),
        build_style("Note", "paragraph"),
        build_style("Draft", "table"),
    ]
)
VISIBLE = '<w:vanish w:val="0"/>'


@pytest.mark.parametrize(
    ("run_style", "paragraph_style", "table_style", "other_styles", "is_hidden"),
    [
        ("Hidden", "", "", "", True),
        ("Inherited", "", "", "", True),
        ("Shown", "", "", "", False),
        ("", "Note", "", "", True),
        ("", "", "Draft", "", True),
        ("Hidden", "Note", "", "", False),
        ("", "", "", "", False),
        ("", "", "", build_style("Normal", "paragraph", attributes='w:default="1"'), True),
        (
            "",
            "",
            "",
            "<w:docDefaults><w:rPrDefault><w:rPr><w:vanish/></w:rPr></w:rPrDefault></w:docDefaults>",
            True,
        ),
    ],
    ids=lambda value: str(value)[:14],
)
def test_styles_decide_whether_text_is_hidden(
    run_style, paragraph_style, table_style, other_styles, is_hidden
):
    runs = [
        build_run("Supplier shall ", VISIBLE),
        build_run("not ", f'<w:rStyle w:val="{run_style}"/>'),
        build_run("be liable.", VISIBLE),
    ]
    row = build_row(
        f'<w:p><w:pPr><w:pStyle w:val="{paragraph_style}"/></w:pPr>{"".join(runs)}</w:p>'
    )
    body = f'<w:tbl><w:tblPr><w:tblStyle w:val="{table_style}"/></w:tblPr>{row}</w:tbl>'
    assert read_word_clauses(body, styles=HIDDEN_STYLES + other_styles) == [
        "Supplier shall be liable." if is_hidden else "Supplier shall not be liable."
    ]


@pytest.mark.parametrize("properties", ["<w:strike/>", "<w:dstrike/>", '<w:rStyle w:val="Old"/>'])
def test_struck_text_is_omitted_with_notice(properties):
    numbered = build_list_reference(1, 1)
    body = f"""
    <w:p><w:pPr>{numbered}<w:rPr>{properties}</w:rPr></w:pPr>
      {build_run("Liability is capped at the fees.", properties)}
      <w:r><w:rPr>{properties}</w:rPr><w:footnoteReference w:id="1"/></w:r></w:p>
    <w:p><w:pPr>{numbered}</w:pPr>{build_run("The laws")}{build_run(" ", properties)}
      {build_run("of ")}{build_run("Delaware ", properties)}
      {build_run("Texas apply.", '<w:strike w:val="false"/>')}</w:p>
    """
    clauses = read_word_clauses(
        body,
        styles=build_style("Old", "character", "<w:rPr><w:strike/></w:rPr>"),
        numbering=NUMBERING,
        footnotes=f'<w:footnote w:id="1">{build_paragraph("Net of tax.")}</w:footnote>',
    )
    assert clauses == ["1.2 The laws of Texas apply.", "[Not reviewed: struck text.]"]


@pytest.mark.parametrize(
    ("run_properties", "paragraph_properties", "is_hidden"),
    [
        ('<w:highlight w:val="black"/>', "", True),
        ('<w:color w:val="000000"/><w:shd w:fill="000000"/>', "", True),
        ('<w:color w:val="FFFFFF"/>', "", True),
        ('<w:color w:val="FF0000"/><w:highlight w:val="red"/>', "", True),
        ("<w14:textFill><w14:noFill/></w14:textFill>", "", True),
        ('<w:color w:val="FFFFFF"/><w:highlight w:val="black"/>', "", False),
        ('<w:color w:val="FFFFFF"/>', '<w:shd w:fill="1F3864"/>', False),
        ('<w:color w:val="FFFFFF"/>', '<w:pStyle w:val="Banner"/>', False),
        ('<w:color w:val="000000"/>', "", False),
    ],
)
def test_text_in_its_background_color_is_omitted(run_properties, paragraph_properties, is_hidden):
    runs = build_run("Fees apply. ") + build_run("Tax too.", run_properties)
    clauses = read_word_clauses(
        f"<w:p><w:pPr>{paragraph_properties}</w:pPr>{runs}</w:p>",
        styles=build_style("Banner", "paragraph", '<w:pPr><w:shd w:fill="1F3864"/></w:pPr>'),
    )
    assert clauses == ["Fees apply.", "[Not reviewed: hidden text.]" if is_hidden else "Tax too."]


WHITE_PARAGRAPH = "<w:p>" + build_run("Tax too.", '<w:color w:val="FEFEFE"/>') + "</w:p>"
DARK_SHADING = '<w:tcPr><w:shd w:fill="1F3864"/></w:tcPr>'
COLOR_STYLES = build_style(
    "Header", "table", f'<w:tblStylePr w:type="firstRow">{DARK_SHADING}</w:tblStylePr>'
) + build_style("White", "paragraph", '<w:rPr><w:color w:val="FFFFFF"/></w:rPr>')
HEADER_STYLE = '<w:tblPr><w:tblStyle w:val="Header"/></w:tblPr>'
BLACK_FILL = '<a:solidFill><a:schemeClr val="tx1"/></a:solidFill>'
WHITE_FILL = '<a:solidFill><a:srgbClr val="FFFFFF"/></a:solidFill>'


def build_shape(fill, text="", *, is_behind=0, wrap="wrapNone", width_points=200):
    return f"""<w:p><w:r><wp:anchor {nsdecls("wp")} behindDoc="{is_behind}">
      <wp:extent cx="{12_700 * width_points}" cy="254000"/><wp:{wrap}/>
      <wsp xmlns="http://schemas.microsoft.com/office/word/2010/wordprocessingShape">
        <spPr>{fill}</spPr><txbx><w:txbxContent>{text}</w:txbxContent></txbx>
      </wsp></wp:anchor></w:r></w:p>"""


def build_legacy_shape(attributes, text=""):
    return f"""<w:p><w:r><rect xmlns="urn:schemas-microsoft-com:vml" {attributes}>
      <w:txbxContent>{text}</w:txbxContent></rect></w:r></w:p>"""


@pytest.mark.parametrize(
    ("body", "is_hidden"),
    [
        (build_paragraph("Tax too.", '<w:pStyle w:val="White"/>'), True),
        (f"<w:tbl>{build_row(WHITE_PARAGRAPH)}</w:tbl>", True),
        (f"<w:tbl>{build_row(DARK_SHADING + WHITE_PARAGRAPH)}</w:tbl>", False),
        (f"<w:tbl>{HEADER_STYLE}{build_row(WHITE_PARAGRAPH)}{build_row()}</w:tbl>", False),
        (f"<w:tbl>{HEADER_STYLE}{build_row()}{build_row(WHITE_PARAGRAPH)}</w:tbl>", True),
        (build_shape("<a:noFill/>", WHITE_PARAGRAPH), True),
        (build_shape(BLACK_FILL, WHITE_PARAGRAPH, wrap="wrapSquare"), False),
        (build_legacy_shape("", WHITE_PARAGRAPH), True),
        (build_legacy_shape('fillcolor="black [3213]"', WHITE_PARAGRAPH), False),
    ],
)
def test_white_text_is_read_only_on_a_fill(body, is_hidden):
    clauses = read_word_clauses(build_paragraph("Fees apply.") + body, styles=COLOR_STYLES)
    assert clauses == ["Fees apply.", "[Not reviewed: hidden text.]" if is_hidden else "Tax too."]


@pytest.mark.parametrize(
    "shape",
    [
        build_shape(BLACK_FILL),
        build_shape(WHITE_FILL),
        build_shape(BLACK_FILL, WHITE_PARAGRAPH),
        build_legacy_shape('style="position:absolute;width:90pt;height:14pt;z-index:1"'),
    ],
)
def test_shape_that_may_cover_text_is_an_error(shape):
    with pytest.raises(DocumentError, match="may cover some: save it as PDF"):
        read_word_clauses(build_paragraph("Fees apply.") + shape)


@pytest.mark.parametrize(
    "shape",
    [
        build_shape("<a:noFill/>"),
        build_shape(BLACK_FILL, is_behind=1),
        build_shape(WHITE_FILL, width_points=12),
        build_shape(WHITE_FILL, build_paragraph("Tax too.")),
        build_legacy_shape('style="position:absolute;width:90pt;height:14pt;z-index:-1"'),
    ],
)
def test_shape_that_covers_no_text_is_accepted(shape):
    assert read_word_clauses(build_paragraph("Fees apply.") + shape)[0] == "Fees apply."


def test_hidden_paragraph_hides_its_number_text_box_and_footnote():
    numbered = build_list_reference(1, 1)
    body = f"""
    <w:p><w:pPr><w:pStyle w:val="Note"/>{numbered}</w:pPr>{build_run("Drafting note.")}
      <w:r><w:txbxContent>{build_paragraph("Boxed text.")}</w:txbxContent></w:r>
      <w:r><w:footnoteReference w:id="1"/></w:r></w:p>
    {build_paragraph("Fees ", f"{numbered}<w:rPr><w:vanish/></w:rPr>")}
    <w:p>{build_run("apply.")}<w:del><w:r><w:footnoteReference w:id="2"/></w:r></w:del>
      <w:r><w:footnoteReference w:id="3"/></w:r></w:p>
    """
    footnotes = "".join(
        f'<w:footnote w:id="{note_id}">{build_paragraph(text)}</w:footnote>'
        for note_id, text in enumerate(["Hidden.", "Deleted.", "Net of tax."], start=1)
    )
    clauses = read_word_clauses(
        body, styles=HIDDEN_STYLES, numbering=NUMBERING, footnotes=footnotes
    )
    assert clauses == ["1.2 Fees apply.", "Net of tax."]


def test_form_fields_and_ruby_base_are_read():
    fields = [
        '<w:checkBox><w:default w:val="0"/><w:checked/></w:checkBox>',
        '<w:checkBox><w:default w:val="1"/><w:checked w:val="0"/></w:checkBox>',
        '<w:ddList><w:result w:val="1"/><w:listEntry w:val="Ohio"/><w:listEntry w:val="Utah"/>'
        "</w:ddList>",
        "<w:textInput/>",
    ]
    runs = "".join(
        f"<w:r><w:fldChar><w:ffData>{field}</w:ffData></w:fldChar><w:tab/></w:r>"
        for field in fields
    )
    ruby = f"<w:rt>{build_run('guide')}</w:rt><w:rubyBase>{build_run('law')}</w:rubyBase>"
    body = f"<w:p>{runs}<w:r><w:ruby>{ruby}</w:ruby></w:r></w:p>"
    assert read_word_clauses(body) == ["☒ ☐ Utah law"]


def test_unreadable_content_is_recorded():
    image = f"<w:r><w:drawing><pic:pic {nsdecls('pic')}/></w:drawing></w:r>"
    body = f"""
    <w:p>{build_run("The fee is ")}<m:oMath {nsdecls("m")}/>{build_run(".")}</w:p>
    <w:p><w:r><w:object/><w:drawing><dgm:relIds {nsdecls("dgm")}/></w:drawing></w:r></w:p>
    <w:p>{image}<w:del>{image}</w:del></w:p>
    """
    assert read_word_clauses(body) == [
        "The fee is [equation].",
        "[Not reviewed: an equation.]",
        "[Not reviewed: an embedded object.]",
        "[Not reviewed: a diagram.]",
        "[Not reviewed: an image.]",
    ]
    with pytest.raises(DocumentError, match="run OCR"):
        read_word_clauses(f"<w:p>{image}</w:p>")


def test_headers_and_footers_are_read_once_without_page_numbers():
    document = docx.Document()
    document.add_paragraph("Fees apply.")
    section = document.sections[0]
    section.header.add_paragraph("Page 1 of 3")
    for footer in (section.footer, section.first_page_footer):
        footer.add_paragraph("All sales are final.")
    document.save(buffer := BytesIO())
    clauses = extract_clauses(buffer.getvalue(), suffix=".docx", encoding="")
    assert clauses == ["Fees apply.", "All sales are final."]


def test_strict_open_xml_is_read():
    body = build_paragraph("Fees apply.", build_list_reference(1, 1))
    parts = build_parts(body, numbering=NUMBERING)
    for name in parts:
        for schema in (b"wordprocessingml", b"officeDocument"):
            parts[name] = parts[name].replace(
                b"schemas.openxmlformats.org/%s/2006" % schema, b"purl.oclc.org/ooxml/" + schema
            )
    assert read_archive_clauses(parts.items()) == ["1.1 Fees apply."]


@pytest.mark.parametrize(
    ("fragment", "expected"),
    [
        pytest.param(build_paragraph("Do <!-- -->not <?a b?>pay."), "Do not pay.", id="comment"),
        pytest.param(f"<w:ins>{build_run('Tax too.')}</w:ins>", "Tax too.", id="block_level_run"),
        pytest.param(
            "<w:p><w:r><mc:AlternateContent><mc:Choice><w:symEx/></mc:Choice>"
            "<mc:Fallback><w:t>☑</w:t></mc:Fallback></mc:AlternateContent></w:r></w:p>",
            "☑",
            id="emoji",
        ),
        pytest.param("<w:p><a:p><a:r><a:t>Tax</a:t></a:r></a:p></w:p>", "Tax", id="shape_text"),
        pytest.param("<w:p><w14:contentPart/></w:p>", "[Not reviewed: handwriting.]", id="ink"),
        pytest.param("<w:p><w:subDoc/></w:p>", "[Not reviewed: a linked document.]", id="link"),
        pytest.param(
            '<w:p><w:r><w:endnoteReference w:id="2"/></w:r></w:p>',
            "[Not reviewed: a missing footnote or endnote.]",
            id="missing_note",
        ),
    ],
)
def test_uncommon_content_is_read_or_recorded(fragment, expected):
    assert read_word_clauses(build_paragraph("Fees apply.") + fragment) == ["Fees apply.", expected]


@pytest.mark.parametrize(
    ("fragments", "message"),
    [
        ({"footnotes": "<w:altChunk/>"}, "unconverted content"),
        ({"footnotes": "<w:tbl>" * 300 + "</w:tbl>" * 300}, "Excessive depth"),
        ({"numbering": NUMBERING.replace("49", "9" * 4000)}, "1 to 10 digits"),
        (
            {
                "styles": "".join(
                    f'<w:style w:styleId="{index}"><w:basedOn w:val="{index + 1}"/></w:style>'
                    for index in range(MAX_STYLE_DEPTH + 1)
                )
            },
            "MAX_STYLE_DEPTH",
        ),
    ],
)
def test_unusable_part_is_rejected_with_cause(fragments, message):
    with pytest.raises(DocumentError, match=message):
        read_word_clauses(build_paragraph("Fees apply.", '<w:pStyle w:val="0"/>'), **fragments)


def test_unconverted_content_in_the_body_is_rejected():
    with pytest.raises(DocumentError, match="unconverted content"):
        read_word_clauses("<w:altChunk/>")


@pytest.mark.filterwarnings("ignore:Duplicate name")
def test_archive_with_two_bodies_is_rejected():
    members = [*build_parts(build_paragraph("Pay $9.")).items()]
    members += build_parts(build_paragraph("Pay $5.")).items()
    with pytest.raises(DocumentError, match="same name"):
        read_archive_clauses(members)


def test_archive_that_expands_past_limit_is_rejected():
    with pytest.raises(DocumentError, match="expands to more than"):
        read_archive_clauses([("word/document.xml", bytes(MAX_FILE_SIZE_BYTES + 1))])

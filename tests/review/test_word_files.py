import zipfile

import docx
import pytest
from docx.oxml.ns import nsdecls

from tests.review.documents import read_word_clauses
from venire.review.document import read_document
from venire.review.errors import DocumentError
from venire.review.limits import MAX_FILE_SIZE_BYTES


def build_run(text, properties=""):
    return f'<w:r><w:rPr>{properties}</w:rPr><w:t xml:space="preserve">{text}</w:t></w:r>'


def build_paragraph(text, properties=""):
    return f"<w:p><w:pPr>{properties}</w:pPr>{build_run(text)}</w:p>"


def build_row(*cells, properties=""):
    content = "".join(f"<w:tc>{cell}</w:tc>" for cell in cells)
    return f"<w:tr><w:trPr>{properties}</w:trPr>{content}</w:tr>"


def build_list_reference(list_id, level_index):
    return f'<w:numPr><w:ilvl w:val="{level_index}"/><w:numId w:val="{list_id}"/></w:numPr>'


def build_level(index, number_format, template, extra=""):
    return (
        f'<w:lvl w:ilvl="{index}"><w:start w:val="1"/><w:numFmt w:val="{number_format}"/>'
        f'{extra}<w:lvlText w:val="{template}"/></w:lvl>'
    )


NUMBERING = f"""
<w:abstractNum w:abstractNumId="0">
  {build_level(0, "upperRoman", "Article %1")}
  {build_level(1, "decimal", "%1.%2", '<w:pStyle w:val="Clause"/><w:isLgl/>')}
  {build_level(2, "lowerLetter", "(%3)")}
  {build_level(3, "bullet", "&#xF0B7;")}
</w:abstractNum>
<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>
<w:num w:numId="2"><w:abstractNumId w:val="0"/>
  <w:lvlOverride w:ilvl="0"><w:startOverride w:val="49"/></w:lvlOverride></w:num>
"""
STYLES = """
<w:style w:type="paragraph" w:styleId="Clause">
  <w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr></w:style>
<w:style w:type="paragraph" w:styleId="Derived"><w:basedOn w:val="Clause"/></w:style>
<w:style w:type="paragraph" w:styleId="Cyclic"><w:basedOn w:val="Cyclic"/></w:style>
"""


def test_automatic_numbers_are_rendered(tmp_path):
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
    clauses = read_word_clauses(tmp_path, body, numbering=NUMBERING, styles=STYLES)
    assert clauses == [f"{label}Fees apply." for _, label in labels]


def test_tracked_changes_are_accepted(tmp_path):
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
    assert read_word_clauses(tmp_path, body, numbering=NUMBERING) == [
        "1.1 The Buyer may freely assign.",
        "1.2 Fees apply.",
        "Unnumbered now.",
    ]


def test_table_rows_are_clauses_in_document_order(tmp_path):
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
    assert read_word_clauses(tmp_path, body) == [
        "Prices:",
        "Item | Price",
        "apples | $5 | net",
        "2. | Fees apply.",
        "Tax too.",
        "End.",
    ]


def test_printed_text_is_read_once(tmp_path):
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
    assert read_word_clauses(tmp_path, body, footnotes=footnotes) == [
        "See the non-compete terms.",
        "Boxed text.",
        "A footnote.",
    ]


def test_form_fields_and_ruby_base_are_read(tmp_path):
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
    assert read_word_clauses(tmp_path, body) == ["☒ ☐ Utah law"]


def test_unreadable_content_is_recorded(tmp_path):
    image = f"<w:r><w:drawing><pic:pic {nsdecls('pic')}/></w:drawing></w:r>"
    body = f"""
    <w:p>{build_run("The fee is ")}<m:oMath {nsdecls("m")}/>{build_run(".")}</w:p>
    <w:p><w:r><w:object/><w:drawing><dgm:relIds {nsdecls("dgm")}/></w:drawing></w:r></w:p>
    <w:p>{image}<w:del>{image}</w:del></w:p>
    """
    assert read_word_clauses(tmp_path, body) == [
        "The fee is [equation].",
        "[Not reviewed: an equation.]",
        "[Not reviewed: an embedded object.]",
        "[Not reviewed: a diagram.]",
        "[Not reviewed: an image.]",
    ]
    with pytest.raises(DocumentError, match="run OCR"):
        read_word_clauses(tmp_path, f"<w:p>{image}</w:p>")


def test_headers_and_footers_are_read_once_without_page_numbers(tmp_path):
    document = docx.Document()
    document.add_paragraph("Fees apply.")
    section = document.sections[0]
    section.header.add_paragraph("Page 1 of 3")
    for footer in (section.footer, section.first_page_footer):
        footer.add_paragraph("All sales are final.")
    document.save(tmp_path / "order.docx")
    assert read_document(tmp_path / "order.docx").clauses == ["Fees apply.", "All sales are final."]


def test_strict_open_xml_is_read(tmp_path):
    body = build_paragraph("Fees apply.", build_list_reference(1, 1))
    read_word_clauses(tmp_path, body, numbering=NUMBERING)
    with (
        zipfile.ZipFile(tmp_path / "contract.docx") as source,
        zipfile.ZipFile(tmp_path / "strict.docx", "w") as target,
    ):
        for name in source.namelist():
            content = source.read(name)
            for schema in (b"wordprocessingml", b"officeDocument"):
                content = content.replace(
                    b"schemas.openxmlformats.org/%s/2006" % schema, b"purl.oclc.org/ooxml/" + schema
                )
            target.writestr(name, content)
    assert read_document(tmp_path / "strict.docx").clauses == ["1.1 Fees apply."]


def test_unconverted_content_is_rejected(tmp_path):
    with pytest.raises(DocumentError, match="unconverted content"):
        read_word_clauses(tmp_path, build_paragraph("Fees apply.") + "<w:altChunk/>")


def test_archive_that_expands_past_limit_is_rejected(tmp_path):
    path = tmp_path / "large.docx"
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        archive.writestr("word/document.xml", bytes(MAX_FILE_SIZE_BYTES + 1))
    with pytest.raises(DocumentError, match="expands to more than"):
        read_document(path)

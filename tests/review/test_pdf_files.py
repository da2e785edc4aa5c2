import zlib
from html import escape

import pypdfium2
import pytest
from PIL import Image
from reportlab.lib.pdfencrypt import StandardEncryption
from reportlab.lib.styles import getSampleStyleSheet
from reportlab.lib.utils import ImageReader
from reportlab.pdfbase.pdfdoc import PDFDictionary, PDFObjectReference
from reportlab.pdfgen.canvas import Canvas
from reportlab.platypus import Paragraph, SimpleDocTemplate

from tests.review.documents import CLAUSES, PARAGRAPHS
from tests.review.pdf_files import (
    FIRST_PAGE_TEXT,
    FLATE,
    build_nested_forms,
    build_pdf,
    build_stream,
    draw_lines,
)
from venire.review.document import read_document
from venire.review.errors import DocumentError
from venire.review.extraction.clauses import extract_clauses

HEADING = draw_lines("Exhibit A")
# By name: a file, the text of its second page, and the description in its notice.
INCOMPLETE_FILES = {
    "missing_content": (build_pdf(b"null"), [], "blank or unreadable content on page 2"),
    "deep_forms": (
        build_pdf(build_stream(b"/X Do"), *build_nested_forms(depth=300, call_count=1)),
        [],
        "blank or unreadable content on page 2",
    ),
    "truncated_stream": (
        build_pdf(build_stream(zlib.compress(HEADING + draw_lines("Tax too."), 0)[:-40], FLATE)),
        ["Exhibit A"],
        "damaged parts of the file",
    ),
    "scan_in_strips": (
        build_pdf(
            build_stream(HEADING + b"600 0 0 30 0 0 cm " + b"/X Do 1 0 0 1 0 1 cm " * 20),
            build_stream(b"0", b"/Subtype/Image/Width 1/Height 1/ImageMask true"),
        ),
        ["Exhibit A"],
        "an image on page 2",
    ),
    "annotation_without_appearance": (
        build_pdf(
            build_stream(HEADING),
            page_entries=b"/Annots[<</Subtype/FreeText/Rect[72 600 300 620]/Contents(Tax)>>]",
        ),
        ["Exhibit A"],
        "a typed annotation on page 2",
    ),
    "font_without_unicode": (
        build_pdf(
            build_stream(b"BT /F 12 Tf 72 700 Td <00040005> Tj ET"),
            font=b"/Subtype/Type0/Encoding/Identity-H/DescendantFonts[<</Subtype/CIDFontType2>>]",
        ),
        ["\ufffd\ufffd"],
        "text in an unreadable font on page 2",
    ),
}


@pytest.fixture
def pdf_path(tmp_path):
    return tmp_path / "contract.pdf"


def draw_running_lines(canvas, document):
    canvas.drawString(72, 200, "Confidential draft")
    canvas.drawString(72, 30, f"Page {document.page}")


def draw_scanned_page(canvas):
    canvas.drawImage(ImageReader(Image.new("L", (8, 8))), 0, 0, 500, 700)
    canvas.showPage()


@pytest.mark.parametrize("page_width", [420, 500, 612])
def test_typeset_pages_give_clauses_of_text_file(page_width, pdf_path):
    style = getSampleStyleSheet()["BodyText"]
    SimpleDocTemplate(str(pdf_path), pagesize=(page_width, 240)).build(
        [Paragraph(escape(paragraph), style) for paragraph in PARAGRAPHS],
        onFirstPage=draw_running_lines,
        onLaterPages=draw_running_lines,
    )
    assert read_document(pdf_path).clauses == [*CLAUSES, "Confidential draft"]


def test_hyphen_at_line_end_is_kept(pdf_path):
    canvas = Canvas(str(pdf_path))
    canvas.drawString(72, 700, "The license is worldwide and non-")
    canvas.drawString(72, 686, "exclusive.")
    canvas.save()
    assert read_document(pdf_path).clauses == ["The license is worldwide and non-exclusive."]


def test_form_field_value_is_read(pdf_path):
    canvas = Canvas(str(pdf_path))
    canvas.drawString(72, 700, "The governing law is that of")
    canvas.acroForm.textfield(name="state", value="Delaware", x=230, y=695, height=18)
    canvas.save()
    assert " ".join(read_document(pdf_path).clauses) == "The governing law is that of Delaware"


def test_typed_annotation_is_read(pdf_path):
    canvas = Canvas(str(pdf_path))
    canvas.beginForm("typed", 0, 0, 100, 20)
    canvas.drawString(0, 5, "Delaware")
    canvas.endForm()
    canvas.drawString(72, 700, "The governing law is that of")
    appearance = PDFDictionary({"N": PDFObjectReference("FormXob.typed")})
    canvas.freeTextAnnotation("Delaware", "", Rect=(230, 695, 330, 715), AP=appearance)
    canvas.save()
    assert " ".join(read_document(pdf_path).clauses) == "The governing law is that of Delaware"


@pytest.mark.parametrize(
    ("lines", "has_notice"),
    [([], True), (["Exhibit A"], True), (["Text recognition found this sentence."] * 6, False)],
    ids=["image_only", "image_with_heading", "image_with_ocr"],
)
def test_scan_without_ocr_is_recorded(lines, has_notice, pdf_path):
    canvas = Canvas(str(pdf_path))
    canvas.drawString(72, 700, "Fees are due monthly.")
    canvas.drawImage(ImageReader(Image.new("L", (8, 8))), 72, 750, 120, 40)
    canvas.showPage()
    for index, line in enumerate(lines):
        canvas.drawString(72, 600 - 14 * index, line)
    draw_scanned_page(canvas)
    canvas.save()
    notices = ["[Not reviewed: an image on page 2.]"] * has_notice
    assert read_document(pdf_path).clauses == ["Fees are due monthly.", *lines, *notices]


@pytest.mark.parametrize("name", INCOMPLETE_FILES)
def test_content_outside_text_layer_is_recorded(name):
    content, lines, description = INCOMPLETE_FILES[name]
    expected = [FIRST_PAGE_TEXT, *lines, f"[Not reviewed: {description}.]"]
    assert extract_clauses(content, suffix=".pdf", encoding="") == expected


def test_dynamic_form_is_rejected():
    entries = b"/NeedsRendering true/AcroForm<</XFA 7 0 R>>"
    content = build_pdf(build_stream(HEADING), build_stream(b"<xdp/>"), catalog_entries=entries)
    with pytest.raises(DocumentError, match="XFA"):
        extract_clauses(content, suffix=".pdf", encoding="")


def test_encrypted_file_without_user_password_is_read():
    canvas = Canvas(None, encrypt=StandardEncryption("", "owner", canModify=0, strength=128))
    canvas.drawString(72, 700, "Fees apply.")
    assert extract_clauses(canvas.getpdfdata(), suffix=".pdf", encoding="") == ["Fees apply."]


def test_attached_file_is_recorded(pdf_path):
    canvas = Canvas(None)
    canvas.drawString(72, 700, "The prices are attached.")
    with pypdfium2.PdfDocument(canvas.getpdfdata()) as document:
        document.new_attachment("prices.csv").set_data(b"pears,9")
        document.save(pdf_path)
    assert read_document(pdf_path).clauses[1:] == ["[Not reviewed: an attached file.]"]


@pytest.mark.parametrize(("password", "message"), [(None, "run OCR"), ("secret", "password")])
def test_unreadable_pdf_is_rejected(password, message, pdf_path):
    canvas = Canvas(str(pdf_path), encrypt=password)
    draw_scanned_page(canvas)
    canvas.save()
    with pytest.raises(DocumentError, match=message):
        read_document(pdf_path)

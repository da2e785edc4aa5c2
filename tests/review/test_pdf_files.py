from html import escape

import pytest
from PIL import Image
from reportlab.lib.styles import getSampleStyleSheet
from reportlab.lib.utils import ImageReader
from reportlab.pdfgen.canvas import Canvas
from reportlab.platypus import Paragraph, SimpleDocTemplate

from tests.review.documents import CLAUSES, PARAGRAPHS
from venire.review.document import read_document
from venire.review.errors import DocumentError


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
    assert read_document(pdf_path).clauses == CLAUSES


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


def test_scanned_page_is_recorded(pdf_path):
    canvas = Canvas(str(pdf_path))
    canvas.drawString(72, 700, "Fees are due monthly.")
    canvas.showPage()
    draw_scanned_page(canvas)
    canvas.save()
    assert read_document(pdf_path).clauses == [
        "Fees are due monthly.",
        "[Page 2 is an image and was not reviewed.]",
    ]


@pytest.mark.parametrize(("password", "message"), [(None, "run OCR"), ("secret", "password")])
def test_unreadable_pdf_is_rejected(password, message, pdf_path):
    canvas = Canvas(str(pdf_path), encrypt=password)
    draw_scanned_page(canvas)
    canvas.save()
    with pytest.raises(DocumentError, match=message):
        read_document(pdf_path)

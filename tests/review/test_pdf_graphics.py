"""Notices for the images and drawings of a PDF."""

import pytest
from PIL import Image, ImageDraw
from reportlab.lib.utils import ImageReader
from reportlab.pdfgen.canvas import Canvas

from tests.review.documents import extract_clauses
from tests.review.pdf_files import build_pdf, build_stream, draw_lines


def render_text(text, size):
    image = Image.new("L", size, 255)
    ImageDraw.Draw(image).text((2, 2), text, fill=0)
    return ImageReader(image)


def list_clauses(canvas):
    return extract_clauses(canvas.getpdfdata(), suffix=".pdf", encoding="")


def test_watermark_does_not_transcribe_scan():
    canvas = Canvas(None, pagesize=(612, 792))
    canvas.drawImage(render_text("Liability is unlimited.", (612, 792)), 0, 0, 612, 792)
    canvas.setFillGray(0.5, alpha=0.3)
    for index in range(8):
        canvas.drawString(150, 100 + 80 * index, "Confidential, downloaded on 4 March 2026.")
    assert list_clauses(canvas)[-1] == "[Not reviewed: an image on page 1.]"


def test_repeated_image_has_one_notice_outside_sentences():
    canvas = Canvas(None)
    for text in ("The Supplier is", "not liable for a delay.", "Fees apply."):
        canvas.drawString(72, 700, text)
        canvas.drawImage(render_text("Terms", (60, 15)), 72, 600, 60, 15)
        canvas.showPage()
    assert list_clauses(canvas) == [
        "The Supplier is not liable for a delay.",
        "[Not reviewed: an image on page 1 and on 2 more.]",
        "Fees apply.",
    ]


DOTS = b"".join(b"%d %d .5 .5 re " % (72 + x, 600 + y) for x in range(30) for y in range(12))


@pytest.mark.parametrize(
    ("operations", "has_notice"),
    [
        pytest.param(b"72 600 m 76 609 l 80 600 l 76 603 l f", True, id="outlined letter"),
        pytest.param(b"72 604 m 75 600 l 81 610 l S", True, id="check mark"),
        pytest.param(b"72 600 10 10 re f", True, id="filled check box"),
        pytest.param(b"72 600 m 90 640 110 560 170 610 c S", True, id="signature"),
        pytest.param(b"72 500 m 500 600 l S", True, id="diagonal"),
        pytest.param(DOTS + b"f", True, id="dots"),
        pytest.param(b"1 g 72 600 m 76 609 l 80 600 l f", False, id="white"),
        pytest.param(b"72 600 4 4 re f", False, id="bullet"),
        pytest.param(b"72 500 400 100 re 72 550 m 472 550 l S", False, id="table"),
        pytest.param(
            b"72 500 m 300 500 l 304 500 308 504 308 508 c 308 600 l S", False, id="frame"
        ),
    ],
)
def test_drawing_has_notice_unless_it_is_decoration(operations, has_notice):
    content = build_pdf(build_stream(draw_lines("Fees apply.") + operations))
    notices = ["[Not reviewed: a drawing on page 2.]"] * has_notice
    assert extract_clauses(content, suffix=".pdf", encoding="")[1:] == ["Fees apply.", *notices]

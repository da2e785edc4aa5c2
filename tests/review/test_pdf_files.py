import zlib
from html import escape

import pypdfium2
import pytest
from PIL import Image
from reportlab.lib.pagesizes import A4
from reportlab.lib.pdfencrypt import StandardEncryption
from reportlab.lib.styles import getSampleStyleSheet
from reportlab.lib.utils import ImageReader
from reportlab.pdfbase.cidfonts import UnicodeCIDFont
from reportlab.pdfbase.pdfdoc import PDFDictionary, PDFObjectReference
from reportlab.pdfbase.pdfmetrics import registerFont
from reportlab.pdfgen.canvas import Canvas
from reportlab.platypus import Paragraph, SimpleDocTemplate

from tests.review.documents import CLAUSES, PARAGRAPHS, extract_clauses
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
    "file_attachment_annotation": (
        build_pdf(
            build_stream(HEADING),
            build_stream(b"pears,9"),
            page_entries=b"/Annots[<</Subtype/FileAttachment/Rect[72 600 90 620]"
            b"/FS<</Type/Filespec/F(prices.csv)/EF<</F 7 0 R>>>>>>]",
        ),
        ["Exhibit A"],
        "an attached file on page 2",
    ),
    "unpainted_text": (
        build_pdf(build_stream(HEADING + b"3 Tr " + draw_lines("Tax too."))),
        ["Exhibit A"],
        "hidden text on page 2",
    ),
    "text_outside_page": (
        build_pdf(build_stream(HEADING + b"1 0 0 1 900 0 cm " + draw_lines("Tax too."))),
        ["Exhibit A"],
        "hidden text on page 2",
    ),
    "erased_bytes": (
        build_pdf(build_stream(HEADING + bytes(40))),
        ["Exhibit A"],
        "damaged parts of the file",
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


def scan_page(content, page_index):
    with pypdfium2.PdfDocument(content) as document:
        return document[page_index].render(2).to_pil().convert("L")


def draw_scanned_page(canvas):
    stripes = Image.frombytes("L", (500, 1), b"\x00\xff" * 250)
    canvas.drawImage(ImageReader(stripes), 0, 0, 500, 700)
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
    canvas.setFont("Helvetica", 12)
    canvas.drawString(0, 5, "Delaware")
    canvas.endForm()
    canvas.drawString(72, 700, "The governing law is that of")
    appearance = PDFDictionary({"N": PDFObjectReference("FormXob.typed")})
    canvas.freeTextAnnotation("Delaware", "()", Rect=(230, 695, 330, 715), AP=appearance)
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
    original = Canvas(None)
    for index, line in enumerate(lines):
        canvas.drawString(72, 600 - 14 * index, line, mode=3 if index else 0)
        original.drawString(72, 600 - 14 * index, line)
    original.drawString(72, 100, "Signed by the parties")
    canvas.drawImage(ImageReader(scan_page(original.getpdfdata(), 0)), 0, 0, *A4)
    canvas.save()
    notices = ["[Not reviewed: an image on page 2.]"] * has_notice
    assert read_document(pdf_path).clauses == ["Fees are due monthly.", *lines, *notices]


@pytest.mark.parametrize("name", INCOMPLETE_FILES)
def test_content_outside_text_layer_is_recorded(name):
    content, lines, description = INCOMPLETE_FILES[name]
    expected = [FIRST_PAGE_TEXT, *lines, f"[Not reviewed: {description}.]"]
    assert extract_clauses(content, suffix=".pdf", encoding="") == expected


BOX = b"72 596 100 14 re f "
SECRET = b"BT /F 12 Tf 72 600 Td (Secret $5,000.) Tj ET "
RETYPED = b"BT /F 12 Tf 72 600 Td (Taxes apply too.) Tj ET "
AREA = b"/Rect[70 595 172 612]/QuadPoints[70 612 172 612 70 595 172 595]"
STRIPES = build_stream(
    b"\x00\xff" * 300, b"/Subtype/Image/Width 600/Height 1/BitsPerComponent 8/ColorSpace/DeviceGray"
)
SCAN = b"q 612 0 0 792 0 0 cm /X Do Q "
HIDDEN = "[Not reviewed: hidden text on page 2.]"
IMAGE = "[Not reviewed: an image on page 2.]"
STRUCK = "[Not reviewed: struck text.]"


@pytest.mark.parametrize("rotation", [0, 90])
@pytest.mark.parametrize(
    ("operations", "annotation", "expected"),
    [
        pytest.param(SECRET + BOX, b"", [HIDDEN], id="black box"),
        pytest.param(SECRET + b"72 599 100 8 re f", b"", [HIDDEN], id="low box"),
        pytest.param(SECRET + b"109 596 60 14 re f", b"", ["Secret", HIDDEN], id="part of line"),
        pytest.param(BOX + SECRET, b"", [HIDDEN], id="black highlight"),
        pytest.param(SECRET + b"q 100 0 0 14 72 596 cm /X Do Q", b"", [HIDDEN, IMAGE], id="image"),
        pytest.param(b"0.97 g " + SECRET, b"", [HIDDEN], id="white"),
        pytest.param(b"/T gs " + SECRET, b"", [HIDDEN], id="transparent"),
        pytest.param(b"0 0 9 9 re W n " + SECRET, b"", [HIDDEN], id="clipped"),
        pytest.param(
            SECRET + b"1 g " + BOX + b"0 g " + RETYPED,
            b"",
            ["Taxes apply too.", HIDDEN],
            id="retyped",
        ),
        pytest.param(SECRET, b"/Subtype/Square/IC[0 0 0]", [HIDDEN], id="box annotation"),
        pytest.param(SECRET, b"/Subtype/Polygon/IC[0 0 0]", [HIDDEN], id="polygon annotation"),
        pytest.param(
            b"/Span<</ActualText(Secret $5,000.)>>BDC %sEMC" % RETYPED,
            b"",
            ["Taxes apply too."],
            id="replacement text",
        ),
        pytest.param(
            b"BT /F 12 Tf 72 600 Td /Span<</ActualText(Th)>>BDC (x) Tj EMC ET",
            b"",
            ["Th"],
            id="ligature",
        ),
        *(
            pytest.param(SECRET, b"/Subtype/Line/L[72 %d 150 %d]%s" % (y, y, style), expected)
            for y, style, expected in [
                (603, b"", [STRUCK]),
                (603, b"/BS<</W 14>>", [STRUCK]),
                (603, b"/Border[0 0 14]", [HIDDEN]),
                (603, b"/F 2", ["Secret $5,000."]),
                (603, b"/CA 0", ["Secret $5,000."]),
                (603, b"/CA 0.5", [STRUCK]),
                (598, b"", ["Secret $5,000."]),
            ]
        ),
        *(
            pytest.param(
                b"BT /F %s Tf %s 72 600 Tm (Secret $5,000.) Tj ET" % (size, matrix), b"", expected
            )
            for size, matrix, expected in [
                (b"1", b"1 0 0 1", [HIDDEN]),
                (b"2", b"1 0 0 1", [HIDDEN]),
                (b"12", b".1 0 0 .1", [HIDDEN]),
                (b"1", b".7 .7 -.7 .7", [HIDDEN]),
                (b"4", b"1 0 0 1", ["Secret $5,000."]),
                (b"1", b"12 0 0 12", ["Secret $5,000."]),
            ]
        ),
        pytest.param(b"BT /F 4 Tf 72 600 Td (. . .) Tj ET", b"", [". . ."], id="small leader"),
        pytest.param(SECRET, b"/Subtype/Redact", [HIDDEN], id="unapplied redaction"),
        pytest.param(SECRET, b"/Subtype/StrikeOut", [STRUCK], id="strike annotation"),
        pytest.param(SECRET + b"72 603 78 0.6 re f", b"", [STRUCK], id="strike"),
        pytest.param(SECRET + b"72 602 78 .5 re 72 605 78 .5 re f", b"", [STRUCK], id="double"),
        pytest.param(
            SECRET + b"q 1 0 0 1 0 -99 cm %sQ 72 603 m 150 603 l 72 504 m 160 504 l S" % RETYPED,
            b"",
            [STRUCK],
            id="two lines in one path",
        ),
        pytest.param(
            b"BT /F 12 Tf 72 600 Td (Old Taxes apply. Old) Tj ET "
            b"72 603 19 .5 re 165 603 19 .5 re f",
            b"",
            ["Taxes apply.", STRUCK],
            id="two words in one path",
        ),
        *(
            pytest.param(b"%s cm %s72 %d 78 .6 re f" % (matrix, SECRET, y), b"", expected, id=name)
            for matrix in (b"0 1 -1 0 900 0", b"0 -1 1 0 -300 500", b"-1 0 0 -1 500 900")
            for name, y, expected in [
                ("rotated strike", 603, [STRUCK]),
                ("rotated underline", 600, ["Secret $5,000."]),
            ]
        ),
        *(
            pytest.param(b"%s cm %s72 %d 78 .6 re f" % (matrix, SECRET, y), b"", expected, id=name)
            for matrix in (b".866 .5 -.5 .866 400 -300", b".999 .035 -.035 .999 30 -9")
            for name, y, expected in [
                ("oblique strike", 603, [STRUCK]),
                ("oblique underline", 598, ["Secret $5,000."]),
            ]
        ),
        pytest.param(
            SECRET
            + b"72 603 m "
            + b"".join(b"%d 605 %d 601 %d 603 c " % (x - 4, x - 2, x) for x in range(78, 151, 6))
            + b"S",
            b"",
            [STRUCK, "[Not reviewed: a drawing on page 2.]"],
            id="wavy strike",
        ),
        pytest.param(
            b"1 1 0 RG 12 w 72 603 m 150 603 l 72 500 m 150 500 l S " + SECRET,
            b"",
            ["Secret $5,000."],
            id="stroked highlight",
        ),
        pytest.param(BOX + b"1 g " + SECRET, b"", ["Secret $5,000."], id="white on black"),
        pytest.param(SECRET, b"/Subtype/Highlight/C[1 1 0]", ["Secret $5,000."], id="highlight"),
        pytest.param(SECRET + b"72 598 78 0.6 re f", b"", ["Secret $5,000."], id="underline"),
        *(
            pytest.param(b"BT /F 12 Tf 72 600 Td %s ET %s re f" % (text, line), b"", expected)
            for text, line, expected in [
                (b"(Egypt) Tj", b"72 600 32 .6", ["Egypt"]),
                (b"(Egypt) Tj", b"72 603 32 .6", [STRUCK]),
            ]
        ),
        pytest.param(b"70 603 100 .6 re f " + SECRET, b"", ["Secret $5,000."], id="signature line"),
        *(
            pytest.param(
                b"/Span<</ActualText%s>>BDC %sEMC" % (text, RETYPED),
                b"",
                ["Taxes apply too."],
                id="short replacement text",
            )
            for text in (b"(may)", b"(fi)", b"<FEFF200B>")
        ),
        pytest.param(SECRET + b"/H gs 72 602 78 3.75 re f", b"", [STRUCK], id="wavy pattern"),
        pytest.param(
            b"1 1 0 rg 72 601 78 5 re f 0 g " + SECRET, b"", ["Secret $5,000."], id="low highlight"
        ),
        pytest.param(SECRET + b"9 603 500 0.6 re f", b"", ["Secret $5,000."], id="rule"),
    ],
)
def test_only_legible_text_is_read(operations, annotation, expected, rotation):
    annotations = b"/Annots[<<%s%s>>]" % (annotation, AREA) if annotation else b""
    content = build_pdf(
        build_stream(draw_lines("Fees apply.") + operations),
        STRIPES,
        page_entries=b"/Rotate %d/CropBox[5 7 600 780]%s" % (rotation, annotations),
        resources=b"/ExtGState<</T<</ca 0>>/H<</ca .5>>>>",
    )
    clauses = extract_clauses(content, suffix=".pdf", encoding="")
    assert sorted(" ".join(clauses[1:]).split()) == sorted(
        " ".join(["Fees apply.", *expected]).split()
    )


@pytest.mark.parametrize(
    ("rise", "line", "expected"),
    [
        pytest.param(-4, b"72 598 23", "CO2 Limits", id="underlined subscript"),
        pytest.param(-4, b"72 598 18 .6 re 90 598 5", "CO2 Limits", id="underline in parts"),
        pytest.param(3, b"72 603 23", f"2 Limits {STRUCK}", id="strike below a superscript"),
    ],
)
def test_line_is_classified_by_the_text_on_the_main_baseline(rise, line, expected):
    text = b"BT /F 12 Tf 72 600 Td (CO) Tj /F 8 Tf %d Ts (2) Tj /F 12 Tf 0 Ts ( Limits) Tj ET "
    content = build_pdf(build_stream(text % rise + line + b" .6 re f"))
    assert " ".join(extract_clauses(content, suffix=".pdf", encoding="")[1:]) == expected


@pytest.mark.parametrize(
    "operations", [SCAN + b"3 Tr " + SECRET, SECRET + SCAN], ids=["over", "under"]
)
@pytest.mark.parametrize("has_box", [False, True])
def test_box_on_scan_covers_its_ocr_text(operations, has_box):
    scan = scan_page(build_pdf(build_stream(HEADING + SECRET)), 1)
    entries = b"/Subtype/Image/Width %d/Height %d/BitsPerComponent 8/ColorSpace/DeviceGray"
    image = build_stream(scan.tobytes(), entries % scan.size)
    content = build_pdf(build_stream(HEADING + operations + BOX * has_box), image)
    text = " ".join(extract_clauses(content, suffix=".pdf", encoding=""))
    assert ("Secret $5,000." in text, HIDDEN in text) == (not has_box, has_box)


def test_large_picture_covers_painted_text():
    content = build_pdf(build_stream(SECRET + SCAN + HEADING), STRIPES)
    assert extract_clauses(content, suffix=".pdf", encoding="")[1:] == ["Exhibit A", HIDDEN, IMAGE]


@pytest.mark.parametrize("cover", ["black box", "white box", "white text", "shading"])
def test_text_in_font_that_is_not_installed_is_read_unless_hidden(cover):
    registerFont(UnicodeCIDFont("STSong-Light"))
    canvas = Canvas(None)
    canvas.setFont("STSong-Light", 12)
    canvas.drawString(72, 700, "The buyer is 华为.")
    canvas.setFillGray(0.8)
    canvas.rect(70, 595, 200, 20, stroke=0, fill=cover == "shading")
    canvas.setFillGray(cover == "white text")
    canvas.drawString(72, 600, "机密价格")
    canvas.setFillGray(cover == "white box")
    canvas.rect(70, 595, 60, 20, stroke=0, fill=cover.endswith("box"))
    expected = "机密价格" if cover == "shading" else "[Not reviewed: hidden text on page 1.]"
    clauses = extract_clauses(canvas.getpdfdata(), suffix=".pdf", encoding="")
    assert clauses == ["The buyer is 华为.", expected]


# Objects 8 and 9 are layers with equal content, and object 10 is the condition under test.
LAYER = b"<</Type/OCG/Name(Draft)>>"


@pytest.mark.parametrize("carrier", ["marked_text", "marked_form", "form", "annotation"])
@pytest.mark.parametrize(
    ("configuration", "condition", "is_hidden"),
    [
        (b"/OFF[10 0 R]", LAYER, True),
        (b"/OFF[8 0 R]", LAYER, False),
        (b"/BaseState/OFF", LAYER, True),
        (b"/BaseState/OFF/ON[10 0 R]", LAYER, False),
        (
            b"/AS[<</Event/View/Category[/View]/OCGs[10 0 R]>>]",
            b"<</Type/OCG/Name(Draft)/Usage<</View<</ViewState/OFF>>>>>>",
            True,
        ),
        (b"/OFF[8 0 R]", b"<</Type/OCMD/OCGs 8 0 R>>", True),
        (b"/OFF[8 0 R]", b"<</Type/OCMD/OCGs[8 0 R 9 0 R]>>", False),
        (b"/OFF[8 0 R]", b"<</Type/OCMD/OCGs[8 0 R 9 0 R]/P/AllOn>>", True),
        (b"", b"<</Type/OCMD/VE[/And 8 0 R[/Not 9 0 R]]>>", True),
    ],
)
def test_default_view_decides_whether_layer_is_read(
    carrier, configuration, condition, is_hidden, recorder
):
    text = b"BT /F 12 Tf 72 600 Td (Tax too.) Tj ET "
    operations = {
        "marked_text": b"/OC /L BDC %s EMC" % text,
        "marked_form": b"/OC /L BDC /X Do EMC",
        "form": b"/X Do",
        "annotation": b"",
    }
    form_entries = b"/Subtype/Form/BBox[0 0 612 792]" + b"/OC 10 0 R" * (carrier == "form")
    annotations = b"/Annots[<</Subtype/FreeText/Rect[0 0 612 792]/AP<</N 7 0 R>>/OC 10 0 R>>]"
    content = build_pdf(
        build_stream(draw_lines("Fees apply.") + operations[carrier]),
        *(build_stream(text, form_entries), LAYER, LAYER, condition),
        page_entries=annotations * (carrier == "annotation"),
        resources=b"/Properties<</L 10 0 R>>" * carrier.startswith("marked"),
        catalog_entries=b"/OCProperties<</OCGs[8 0 R 9 0 R 10 0 R]/D<<%s>>>>" % configuration,
    )
    assert extract_clauses(content, suffix=".pdf", encoding="")[1:] == [
        "Fees apply.",
        "[Not reviewed: a hidden layer.]" if is_hidden else "Tax too.",
    ]
    assert recorder.list_omissions() == [("hidden", 2, "")] * is_hidden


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

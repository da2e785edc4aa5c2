"""Guessed readings in the report, and what its images and omissions do not disclose."""

import base64
import csv
from io import BytesIO

import lxml.html
import pytest
from msgspec.structs import replace
from PIL import Image
from reportlab.pdfgen.canvas import Canvas

from tests.review.bundles import build_redaction, certify_document
from tests.review.documents import PARAGRAPHS, extract_clauses
from tests.review.pdf_files import build_pdf, build_stream, draw_lines
from tests.review.test_pdf_layout import UNMAPPED_FONT, list_clauses
from tests.review.test_word_layout import build_legacy_box
from tests.review.word_files import build_archive, build_paragraph, build_parts, build_run
from tests.support.commands import invoke_command
from tests.support.network import InMemoryNetwork
from venire.files import write_json
from venire.review.bundle import verify_bundle, verify_document
from venire.review.document import read_document
from venire.review.errors import BundleError
from venire.review.extraction.clauses import extract_content
from venire.review.outputs import get_output_paths, write_reports

STRIKE = "<w:strike/>"
LAW = "This Agreement is governed by the laws of the State of Ohio."


def write_redline(*, rotation=0, secret="", secret_gray=1.0, is_marked_for_redaction=False):
    """The third clause has a red strike, and `secret` is in the line below it."""
    canvas = Canvas(None, pagesize=(600, 600))
    canvas.setPageRotation(rotation)
    canvas.drawString(72, 500, "Fees are due monthly. Tax too.")
    canvas.drawString(72, 300, LAW.replace("is ", "is not ").replace("This not", "This"))
    left = 72 + canvas.stringWidth("This Agreement is ")
    canvas.setStrokeColorRGB(1, 0, 0)
    canvas.line(left, 303.5, left + canvas.stringWidth("not"), 303.5)
    canvas.setFillGray(secret_gray)
    canvas.drawString(72, 286, secret)
    if is_marked_for_redaction:
        canvas.highlightAnnotation("", (70, 282, 200, 297))
    return canvas.getpdfdata().replace(b"/Highlight", b"/Redact   ")


def extract_pdf_images(content):
    return extract_content(content, suffix=".pdf", encoding="").images


@pytest.fixture(scope="module")
def network():
    return InMemoryNetwork(node_count=5)


@pytest.fixture
def path(tmp_path):
    (path := tmp_path / "redline.pdf").write_bytes(write_redline())
    return path


def certify_file(network, document, **options):
    clauses = list(map(build_redaction, document.clauses))
    return verify_bundle(certify_document(network, document, clauses, **options), network.genesis)


@pytest.mark.parametrize("version", [4, 5])
def test_report_marks_the_finding_and_only_the_file_gives_its_image(network, path, version):
    document, paths = read_document(path), get_output_paths(path)
    bundle = certify_file(network, document, version=version)
    write_reports(bundle, paths, document, min_confidence=None)
    page = lxml.html.parse(paths.report)
    assert page.xpath("//*[@id='summary']//a[@href='#clause-3']/text()") == [
        "Clause 3 (check wording)"
    ]
    marks = [(item.get("href"), item.text) for item in page.xpath("//a[@class='guess']")]
    assert marks == [("#guess-1", "Guess: struck text")] * 2
    assert page.xpath("//*[@id='guess-1']//blockquote/text()") == [LAW]
    (source,) = page.xpath("//*[@id='guess-1']/img/@src")
    assert base64.b64decode(source.partition(",")[2]) == document.images[0].png
    assert [item.text_content() for item in page.xpath("//*[@id='omissions']//td")] == [
        *("1", "Clause 3", "not")
    ]
    with paths.spreadsheet.open(encoding="utf-8-sig") as file:
        assert [row["guess"] for row in csv.DictReader(file)] == ["", "", "struck text", ""]

    write_json(paths.bundle, bundle)
    write_json(genesis_path := path.with_name("genesis.json"), network.genesis)
    assert source.partition(",")[2][:60] not in paths.bundle.read_text()
    rebuilt_path = path.parent / "verified" / paths.report.name
    arguments = ("verify", paths.bundle, "--genesis", genesis_path, "--write-report")
    assert invoke_command(*arguments, rebuilt_path.parent, "--document", path).exit_code == 0
    assert rebuilt_path.read_bytes() == paths.report.read_bytes()
    assert invoke_command(*arguments, rebuilt_path.parent).exit_code == 0
    text = rebuilt_path.read_text()
    assert "<img" not in text
    assert ("Guess: struck" in text, "older bundle lists neither" in text) == (
        version == 5,
        version == 4,
    )


@pytest.mark.parametrize("member", ["omissions", "guesses"])
def test_document_check_detects_review_that_lists_less(network, path, member):
    document = read_document(path)
    forged_document = document._replace(reading=replace(document.reading, **{member: ()}))
    with pytest.raises(BundleError, match="lists other omissions or guesses"):
        verify_document(certify_file(network, forged_document), path)


@pytest.mark.parametrize("rotation", [0, 90, 180, 270])
def test_image_shows_only_the_guessed_lines(rotation):
    clauses, _, (item,), _ = extract_content(
        write_redline(rotation=rotation), suffix=".pdf", encoding=""
    )
    image = Image.open(BytesIO(item.png)).convert("RGB")
    assert (item.page, item.clause_indices, min(image.size) < 130) == (
        1,
        [clauses.index(LAW)],
        True,
    )
    assert any(red > 200 > 100 > green for _, (red, green, _) in image.getcolors())


@pytest.mark.parametrize(
    "options",
    [{"secret_gray": 0.97}, {"secret_gray": 0, "is_marked_for_redaction": True}],
    ids=["faint", "marked for redaction"],
)
def test_image_does_not_depend_on_hidden_text(options):
    first, second = (
        extract_pdf_images(write_redline(secret=secret, **options))
        for secret in ("1 2345 61", "165 432 1")
    )
    assert first == second != []
    assert first != extract_pdf_images(write_redline())


def test_images_end_at_their_size_limit(monkeypatch):
    monkeypatch.setattr("venire.review.extraction.pdf_images.MAX_IMAGES_SIZE_BYTES", 100)
    content = extract_content(write_redline(), suffix=".pdf", encoding="")
    assert (len(content.reading.guesses), content.images) == (1, [])


def test_plain_pdf_has_no_guess(recorder):
    canvas = Canvas(None)
    for number in (1, 2):
        canvas.drawString(72, 810, "Services Agreement")
        for index, label in enumerate(["1.", "1.1", "(a)", "Section 2", "Name:"]):
            canvas.drawString(72, 700 - 16 * index, label)
            canvas.drawString(150, 700 - 16 * index, PARAGRAPHS[-number][4:50])
        canvas.drawString(300, 30, f"Page {number}")
        canvas.showPage()
    list_clauses(canvas.getpdfdata())
    assert (recorder.content.reading.guesses, recorder.content.images) == ((), [])


def test_value_of_a_field_is_marked_as_moved(recorder):
    canvas = Canvas(None)
    canvas.drawString(72, 700, "The law of _________ applies.")
    canvas.drawString(72, 600, "Fees apply.")
    canvas.acroForm.textfield(value="Ohio", x=130, y=696, width=58, height=16)
    list_clauses(canvas.getpdfdata())
    assert list(map(recorder.find_guess_reasons, ("Ohio", "Fees"))) == [{"moved"}, set()]


def test_text_in_an_unmapped_font_is_marked(recorder):
    list_clauses(
        build_pdf(build_stream(b"BT /F 12 Tf 72 700 Td <00240025> Tj ET"), font=UNMAPPED_FONT)
    )
    assert recorder.find_guess_reasons("\N{REPLACEMENT CHARACTER}") == {"font"}


def test_ocr_text_is_marked(recorder):
    list_clauses(
        build_pdf(build_stream(b"72 702 m 110 707 l 4 w S 3 Tr " + draw_lines("Tax too.")))
    )
    assert "ocr" in recorder.find_guess_reasons("Tax")


def test_columns_of_a_text_file_are_marked(recorder):
    text = "Duty    Seller    Buyer\nTax\t\tYes\tNo\n\n1.1     Fees are due.   Tax is too."
    extract_clauses(text.encode(), suffix=".txt", encoding="utf-8")
    assert list(map(recorder.find_guess_reasons, ("Yes", "due"))) == [{"table"}, set()]


def read_word_body(body):
    return extract_clauses(build_archive(build_parts(body).items()), suffix=".docx", encoding="")


def test_strike_marks_only_its_clause(recorder):
    runs = [build_run("Tax too. It is "), build_run("not ", STRIKE), build_run("due. Pay it.")]
    read_word_body(f"<w:p>{''.join(runs)}</w:p>")
    assert [guess.clause_index for guess in recorder.content.reading.guesses] == [1]
    assert recorder.list_omissions() == [("struck", 0, "not")]


@pytest.mark.parametrize(
    ("template", "reason"),
    [
        ("<w:p><w:del>{}</w:del></w:p>", "deleted"),
        (
            "<w:tbl><w:tr><w:trPr><w:del/></w:trPr><w:tc><w:p>{}</w:p></w:tc></w:tr></w:tbl>",
            "deleted",
        ),
        (
            "<w:p><w:r><w:rPr><w:vanish/></w:rPr><w:pict><w:txbxContent><w:p>{}</w:p>"
            "</w:txbxContent></w:pict></w:r></w:p>",
            "hidden",
        ),
        (build_legacy_box("margin-top:0pt") + "<w:p>{}</w:p>", "struck"),
    ],
    ids=["deletion", "deleted row", "hidden text box", "cover"],
)
def test_struck_text_that_word_may_not_display_is_not_quoted(recorder, template, reason):
    read_word_body(build_paragraph("Fees apply.") + template.format(build_run("Secret", STRIKE)))
    assert (reason, 0, "") in recorder.list_omissions()
    assert "Secret" not in repr(recorder.content)

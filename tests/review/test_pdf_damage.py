"""Wrong Unicode mappings of embedded fonts, and damage that no checksum covers."""

import string

import pytest
from reportlab.pdfbase import pdfmetrics
from reportlab.pdfbase.ttfonts import TTFont
from reportlab.pdfgen.canvas import Canvas

from tests.review.pdf_files import build_pdf, build_stream, draw_lines
from tests.review.test_pdf_layout import list_clauses

TEXT = "The Buyer shall pay 30 dollars per day."
UNREADABLE_FONT = "[Not reviewed: text in an unreadable font on page 1.]"
DAMAGE = "[Not reviewed: damaged parts of the file.]"


def read_mapped_text(text, replacements, font_name="Vera"):
    """Return the clauses of `text` in an embedded font whose mapping has `replacements`."""
    pdfmetrics.registerFont(TTFont(font_name, f"{font_name}.ttf"))
    canvas = Canvas(None, pageCompression=0)
    canvas.setFont(font_name, 6)
    canvas.drawString(20, 700, text)
    content = canvas.getpdfdata()
    for shown, mapped in replacements.items():
        entry = b"<%02X> <%04X>" % (ord(shown), ord(shown))
        assert entry in content
        content = content.replace(entry, b"<%02X> <%04X>" % (ord(shown), ord(mapped)))
    return list_clauses(content)


@pytest.mark.parametrize("font_name", ["Vera", "VeraBI"])
def test_correct_mapping_has_no_notice(font_name):
    text = f"It is {string.ascii_lowercase}."
    assert read_mapped_text(text, {}, font_name) == [text]


@pytest.mark.parametrize(
    "replacements",
    [{chr(code): chr(code + 1) for code in range(ord("a"), ord("z"))}, {"a": "d", "d": "a"}],
    ids=["shifted", "exchanged"],
)
def test_mapping_that_contradicts_the_glyphs_has_notice(replacements):
    text, notice = read_mapped_text(TEXT, replacements)
    assert (set(text), notice) == ({" ", "\ufffd"}, UNREADABLE_FONT)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only OCR tells glyphs of equal height apart"
)
def test_exchanged_digits_do_not_change_text():
    clauses = read_mapped_text(TEXT, {"3": "8", "8": "3"})
    assert TEXT in clauses or UNREADABLE_FONT in clauses


@pytest.mark.parametrize(
    ("original", "damaged"),
    [
        (b"(Tax too.) Tj", b"(Tax too.) Tk"),
        (b"(Tax too.) Tj", b"(Tax too.) Td"),
        (b"(Tax too.)", b" Tax too.)"),
        (b"(Tax too.)", b"(Tax too. "),
        (b"(Tax too.) Tj", b"\xff" * 13),
    ],
)
def test_damaged_uncompressed_stream_has_notice(original, damaged):
    content = draw_lines("It lasts.") + draw_lines("Tax too.").replace(original, damaged)
    assert DAMAGE in list_clauses(build_pdf(build_stream(content)))


def test_unusual_valid_syntax_has_no_notice():
    content = draw_lines("It lasts.") + (
        b"% a comment (\r/Span<</Lang(en)/A true/B[<41>(b)]>>BDC\0q 1 0 0 1 -.5 +2. cm BT/F 12 Tf "
        b'14 TL 72 600 Td[(Tax \\(a\\) )-3<74>(oo (b (c)).)]TJ T*1 0(Fees apply.)" ET Q EMC '
    )
    assert list_clauses(build_pdf(build_stream(content)))[1:] == [
        "It lasts.",
        "Tax (a) too (b (c)).",
        "Fees apply.",
    ]

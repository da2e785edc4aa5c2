"""Words with expanded letter spacing, and the rows of single characters that resemble them."""

import pytest
from reportlab.pdfbase.pdfmetrics import stringWidth
from reportlab.pdfgen.canvas import Canvas

from tests.review.documents import extract_clauses

NOTICE = "[Not reviewed: whether spaced letters form a word on page 1.]"
SENTENCE = "It pays John Smith $50,000 for options 1 2 and A B."


def read_lines(*lines):
    """Each of `lines` holds the text operators of one line."""
    canvas = Canvas(None)
    canvas.setFont("Helvetica", 11)
    for index, operators in enumerate(lines):
        canvas.addLiteral(f"BT 20 {700 - 16 * index} Td {operators} ET")
    return " ".join(extract_clauses(canvas.getpdfdata(), suffix=".pdf", encoding=""))


def format_array(text, spacing):
    """LibreOffice stores `text` in one object, with an offset after each character."""
    return f"[{''.join(f'({item}){-1000 * spacing / 11:.0f}' for item in text)}] TJ "


def format_glyph_objects(text, spacing, content_id=None):
    """Chromium stores an object for each character, and marks each text node."""
    operators = "".join(
        f"({item}) Tj {stringWidth(item, 'Helvetica', 11) + spacing:.3f} 0 Td " for item in text
    )
    return operators if content_id is None else f"/P <</MCID {content_id}>> BDC {operators} EMC "


def format_marked_text(text, spacing):
    return format_glyph_objects(text, spacing, content_id=len(text))


@pytest.mark.parametrize("format_text", [format_array, format_glyph_objects, format_marked_text])
@pytest.mark.parametrize("spacing", [0.2, 1.5, 2, 3, 8])
def test_only_stored_spaces_separate_spaced_words(format_text, spacing):
    assert read_lines(format_text(SENTENCE[:40], spacing)) == SENTENCE[:40].strip()
    assert read_lines(format_text(SENTENCE[27:], spacing)) == SENTENCE[27:]


@pytest.mark.parametrize("format_text", [format_array, format_marked_text])
@pytest.mark.parametrize("word", ["jane.smith@hartwell.com", "$250,000.", "no"])
def test_single_word_has_the_spacing_of_another_line(format_text, word):
    text = read_lines(format_text("The answer is", 2), format_text(word, 2))
    assert text == f"The answer is {word}"


@pytest.mark.parametrize("format_text", [format_array, format_marked_text])
@pytest.mark.parametrize(("word", "notices"), [("HARTWELL", [NOTICE]), ("AGREEMENT", [])])
def test_only_spaced_word_is_joined_with_notice_unless_it_is_ordinary(format_text, word, notices):
    text = read_lines("(It is called the) Tj", format_text(word, 3))
    assert text == " ".join(["It is called the", word, *notices])


def test_word_in_several_objects_is_joined():
    parts = ("It pays Hart", "well and ", "Q", "uillon Ltd", ".")
    text = read_lines("".join(format_array(part, 2) for part in parts))
    assert text == "It pays Hartwell and Quillon Ltd."


@pytest.mark.parametrize("is_marked", [False, True])
@pytest.mark.parametrize("cells", ["MTWTF", "YNYNN", "12345"])
def test_cells_with_the_spacing_of_a_heading_stay_apart(cells, is_marked):
    row = "".join(
        format_glyph_objects(cell, 2, index if is_marked else None)
        for index, cell in enumerate(cells)
    )
    text = read_lines(format_array("The support days", 2), row)
    assert text == f"The support days {' '.join(cells)}"


@pytest.mark.parametrize("label", ["Tax", "Tax ", "A 1"])
def test_cells_in_the_object_of_their_label_stay_apart(label):
    cells = "".join(f"-250({cell})" for cell in "12345")
    text = read_lines("(The days are) Tj", f"[({label}){cells}] TJ")
    assert text == f"The days are {label.strip()} 1 2 3 4 5"


def read_spaced_word_in_an_unspaced_object():
    letters = "".join(f"({letter})-250" for letter in "Hartwell")
    return read_lines(f"[(This agreement is signed by ){letters}( for the Buyer.)] TJ")


def test_spaced_word_in_an_unspaced_object_has_notice():
    assert NOTICE in read_spaced_word_in_an_unspaced_object()


def test_spaced_word_in_an_unspaced_object_is_marked(recorder):
    read_spaced_word_in_an_unspaced_object()
    assert "spacing" in recorder.find_guess_reasons("signed")


def test_spaced_word_with_a_fallback_glyph_is_marked(recorder):
    gap = stringWidth("e", "Helvetica", 11) + 6
    offset = stringWidth("Mr Nguy", "Helvetica", 11) + 7 * 3
    prefix = format_array("Mr Nguy", 3).removesuffix("-273] TJ ")
    suffix = format_array("n pays", 3).removeprefix("[")
    text = read_lines(f"{prefix}{-1000 * gap / 11:.0f}{suffix}{offset:.3f} 0 Td (e) Tj")
    assert "moved" in recorder.find_guess_reasons(text)


def test_spaced_words_around_a_tab_are_marked(recorder):
    operators = f"{format_glyph_objects('Name:', 3)} 40 0 Td {format_glyph_objects('SMITH', 3)}"
    text = read_lines(
        format_marked_text("It is signed by", 3), f"/P <</MCID 1>> BDC {operators} EMC"
    )
    assert "S M I T H" in text
    assert "spacing" in recorder.find_guess_reasons("S M I T H")


def test_comma_of_a_struck_spaced_number_is_marked(recorder):
    left, right = (
        20 + stringWidth(text, "Helvetica", 11) + 3 * len(text) for text in ("Pay ", "Pay 5,000")
    )
    strike = f"ET {left:.3f} 703.5 m {right:.3f} 703.5 l S BT"
    read_lines(format_array("Pay 5,000 now", 3) + strike)
    assert "struck" in recorder.find_guess_reasons("Pay")

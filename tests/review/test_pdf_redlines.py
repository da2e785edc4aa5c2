"""Signs and brackets at the border of struck and inserted text."""

import pytest
from reportlab.pdfgen.canvas import Canvas
from reportlab.platypus import Paragraph

from tests.review.test_pdf_tables import list_clauses, read_flowables


@pytest.mark.parametrize(
    ("markup", "expected"),
    [
        ("<strike>$5,000</strike>\u20ac4,000", "\u20ac4,000"),
        ("<strike>$</strike>\u20ac4,000", "\u20ac4,000"),
        ("$<strike>5,000</strike>4,000", "$4,000"),
        ("<strike>5%</strike>4%", "4%"),
        ("4<strike>00</strike>%", "4%"),
        ("<strike>(a)</strike>(b)", "(b)"),
    ],
)
def test_sign_follows_its_own_strike(markup, expected):
    text = read_flowables([Paragraph(f"It is {markup} now.")])
    assert text == f"It is {expected} now. [Not reviewed: struck text.]"


@pytest.mark.parametrize(
    ("markup", "expected"),
    [
        ("<strike>[</strike>2<strike>]</strike>.5%", "2.5%"),
        ("<strike>$</strike>.50", ".50"),
        ("<strike>(</strike>-5%<strike>)</strike>", "-5%"),
        ("<strike>[</strike>thirty days<strike>]</strike>. Pay", "thirty days. Pay"),
        ("5<strike>%</strike>. Pay", "5. Pay"),
        ("$<strike>.50</strike>75", "$75"),
    ],
)
def test_punctuation_does_not_follow_a_sign(markup, expected):
    text = read_flowables([Paragraph(f"It is {markup} now.")])
    assert text == f"It is {expected} now. [Not reviewed: struck text.]"


def test_decimal_point_after_a_struck_digit_stays():
    assert "2.5%" in read_flowables([Paragraph("It is 2<strike>0</strike>.5% now.")])


@pytest.mark.parametrize(
    ("markup", "expected"),
    [
        ("2<strike>.</strike>5%", "25%"),
        ("2<strike>.0</strike>5%", "25%"),
        ("2<strike>.5</strike>%", "2%"),
        ("1<strike>0</strike>,500", "1,500"),
        ("<strike>1,</strike>500", "500"),
        ("<strike>-</strike>5%", "5%"),
        ("<strike>2.5</strike>3.5%", "3.5%"),
        ("due<strike> monthly</strike>. Pay", "due . Pay"),
        ("<strike>due...</strike> paid", "paid"),
        ('<strike>"due").</strike> paid', "paid"),
        ("<u>2.5%, or <strike>1.5</strike></u> less", "2.5%, or less"),
    ],
)
def test_punctuation_is_omitted_only_if_the_strike_covers_it(markup, expected):
    text = read_flowables([Paragraph(f"It is {markup} now.")])
    assert text == f"It is {expected} now. [Not reviewed: struck text.]"


@pytest.mark.parametrize("degrees", [0, 90])
@pytest.mark.parametrize("is_in_form", [False, True])
@pytest.mark.parametrize(("clip_width", "expected"), [(0.05, "-5%"), (3.5, "5%"), (50, "%")])
def test_strike_ends_at_its_clip(clip_width, expected, is_in_form, degrees):
    canvas = Canvas(None)
    left = canvas.stringWidth("It is ")

    def draw_strike():
        clip_path = canvas.beginPath()
        clip_path.rect(left, 0, clip_width, 12)
        canvas.clipPath(clip_path, stroke=0)
        canvas.line(left, 4, left + canvas.stringWidth("-5"), 4)

    canvas.beginForm("strike")
    draw_strike()
    canvas.endForm()
    canvas.translate(200, 400)
    canvas.rotate(degrees)
    canvas.drawString(0, 0, "It is -5% now.")
    if is_in_form:
        canvas.doForm("strike")
    else:
        draw_strike()
    assert list_clauses(canvas.getpdfdata())[0] == f"It is {expected} now."


def read_script_line(script, rise, line_height, script_line_height, suffix=""):
    """Draw a line over "30", `script` and `suffix`, in one segment for each, as browsers do."""
    canvas, left = Canvas(None), 72
    for text, size, baseline, height in [
        ("It is ", 12, 0, None),
        ("30", 12, 0, line_height),
        (script, 9, rise, script_line_height),
        (suffix, 12, 0, line_height),
        (" due.", 12, 0, None),
    ]:
        canvas.setFontSize(size)
        canvas.drawString(left, 700 + baseline, text)
        right = left + canvas.stringWidth(text)
        if text and height is not None:
            canvas.line(left, 700 + height, right, 700 + height)
        left = right
    return " ".join(list_clauses(canvas.getpdfdata()))


@pytest.mark.parametrize(("script", "suffix"), [("th", ". The"), ("er", ", the")])
def test_struck_punctuation_after_a_superscript_is_omitted(script, suffix):
    assert (
        read_script_line(script, 4, 3.5, 6.5, suffix) == "It is due. [Not reviewed: struck text.]"
    )


def test_struck_punctuation_that_is_stored_apart_from_a_superscript_is_marked(recorder):
    read_script_line("th ", 4, 3.5, 6.5, ", the")
    assert "struck" in recorder.find_guess_reasons("due")


def test_underlined_subscript_is_listed(recorder):
    read_script_line("2025", -4, -1.5, -1.5)
    assert recorder.list_omissions() == [("struck", 1, "2025")]
    assert "struck" in recorder.find_guess_reasons("due")


def test_struck_subscript_is_marked(recorder):
    read_script_line("2", -3, 3.5, -0.5, ", or")
    assert "struck" in recorder.find_guess_reasons("due")


def test_struck_superscript_glyph_is_marked(recorder):
    read_flowables([Paragraph("It is <strike>5 m\u00b2</strike> due.")])
    assert "struck" in recorder.find_guess_reasons("due")


def test_sentences_that_covered_text_joins_are_marked(recorder):
    markup = 'It is paid by <font backColor="black">Quillon</font>. The rest is due.'
    read_flowables([Paragraph(markup)])
    assert "covered" in recorder.find_guess_reasons("The rest")

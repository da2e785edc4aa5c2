"""Signs and brackets at the border of struck and inserted text."""

import pytest
from reportlab.platypus import Paragraph

from tests.review.test_pdf_tables import read_flowables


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

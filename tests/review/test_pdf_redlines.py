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

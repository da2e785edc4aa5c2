import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.review.splitting import split_clauses

WORDS = [
    "The",
    "party",
    "shall",
    "pay.",
    "Inc.",
    "1.",
    "2.3",
    "(a)",
    "Section",
    "and",
    "fees;",
    "|",
]


@pytest.mark.parametrize(
    ("paragraphs", "expected"),
    [
        pytest.param(
            ["The Buyer may terminate by:", "a. giving notice; and", "b. paying the fee."],
            ["The Buyer may terminate by: a. giving notice; and b. paying the fee."],
            id="list_continues_sentence",
        ),
        pytest.param(
            ["The Buyer shall: 4.1 Pay the fee; and 4.2 Collect the goods."],
            ["The Buyer shall:", "4.1 Pay the fee; and", "4.2 Collect the goods."],
            id="numbered_subsections",
        ),
        pytest.param(
            ["Section 4. Notices go to John Q. Public. They are in writing."],
            ["Section 4. Notices go to John Q. Public.", "They are in writing."],
            id="initial",
        ),
        pytest.param(
            ["Section 1001. Payment. See Section 1002. SECTION 2001. Notices.", "1003. Agents."],
            [
                "Section 1001. Payment.",
                "See Section 1002.",
                "SECTION 2001. Notices.",
                "1003. Agents.",
            ],
            id="indenture_sections",
        ),
        pytest.param(
            [
                "It ends on May 1,",
                "2025. The cap is, in dollars,",
                "5000. Mail Suite 1001. Year: 1999. End.",
            ],
            [
                "It ends on May 1, 2025.",
                "The cap is, in dollars, 5000.",
                "Mail Suite 1001.",
                "Year: 1999.",
                "End.",
            ],
            id="years_and_amounts",
        ),
        pytest.param(
            ["It is signed by", "[Not reviewed: an image.]", "for the Buyer."],
            ["It is signed by", "[Not reviewed: an image.]", "for the Buyer."],
            id="omission_notice",
        ),
        pytest.param(["7.", "Fees are due."], ["7. Fees are due."], id="number_on_own_line"),
        pytest.param(
            ['It is the "Product." Fees are due.'],
            ['It is the "Product."', "Fees are due."],
            id="closing_quote",
        ),
        pytest.param(
            ["The o\ufb03ce\xa0has 10\xb2 m\xb2 of sur\xadface.\u200b", "--------"],
            ["The office has 10\xb2 m\xb2 of surface."],
            id="normalization",
        ),
    ],
)
def test_split_clauses_finds_boundaries(paragraphs, expected):
    assert list(split_clauses(paragraphs)) == expected


@settings(derandomize=True, deadline=None)
@given(st.lists(st.lists(st.sampled_from(WORDS), max_size=20).map(" ".join), max_size=10))
def test_split_clauses_keeps_every_word_in_order(paragraphs):
    assert " ".join(split_clauses(paragraphs)).split() == " ".join(paragraphs).split()


@pytest.mark.parametrize("unit", ["word ", "\U0001f4dc", "\U0001f4dc" * 8_190 + " "], ids=len)
def test_unpunctuated_text_fits_request_limit(unit):
    text = unit * (100_000 // len(unit))
    clauses = list(split_clauses([text]))
    assert max(len(clause.encode()) for clause in clauses) <= MAX_TEXT_SIZE_BYTES
    assert "".join(clauses).replace(" ", "") == text.replace(" ", "")


@pytest.mark.parametrize("text", ["The fee is Rs. 500.", "Pay to Acct. 4821 at Apt. 12."])
def test_value_stays_in_the_clause_of_its_label(text):
    assert list(split_clauses([text])) == [text]


def test_rating_with_a_minus_stays_a_word():
    text = (
        "It is rated A- VII, AA- by one and BBB- at least, as Exhibit A- 1 and the NDA- form say."
    )
    expected = (
        "It is rated A- VII, AA- by one and BBB- at least, as Exhibit A-1 and the NDA-form say."
    )
    assert list(split_clauses([text])) == [expected]

from contextlib import nullcontext

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.review.bundles import build_redaction
from venire.review.errors import RedactionError
from venire.review.redaction import redact_texts
from venire.review.redaction.replacements import check_replacements, collect_quoted_words

LIABILITY = "Acme Ltd shall NOT indemnify 5 buyers, CANNOT sue and WON'T pay."
# By name: a clause with its replacements, and whether a verifier accepts them.
DERIVATIONS = {
    "name": (build_redaction(LIABILITY, ("Acme Ltd", "name"), ("5", "amount")), True),
    "after astral character": (build_redaction("\U0001f4dc Acme's fee", ("Acme", "name")), True),
    "defined brand": (build_redaction('zeta pays ("zeta").', ("zeta", "name")), True),
    "email": (build_redaction("Use no-reply@a.example.", ("no-reply@a.example", "email")), True),
    "negation": (build_redaction(LIABILITY, ("NOT", "name")), False),
    "negation as account": (build_redaction(LIABILITY, ("NOT", "account")), False),
    "negation as email": (build_redaction(LIABILITY, ("NOT", "email")), False),
    "negation as url": (build_redaction(LIABILITY, ("NOT", "url")), False),
    "verb": (build_redaction(LIABILITY, ("indemnify", "name")), False),
    "verb as amount": (build_redaction(LIABILITY, ("indemnify 5", "amount")), False),
    "verb as phone": (build_redaction(LIABILITY, ("indemnify 5", "phone")), False),
    "part of a word": (build_redaction(LIABILITY, ("NNOT", "name")), False),
    "part of a contraction": (build_redaction(LIABILITY, ("WON", "name")), False),
    "punctuation": (build_redaction(LIABILITY, (",", "name")), False),
    "insertion": (build_redaction(LIABILITY, ("", "name")), False),
    "overlap": (build_redaction(LIABILITY, ("Acme Ltd", "name"), ("Ltd", "name")), False),
    "too long": (build_redaction("A" * 257, ("A" * 257, "name")), False),
}


def list_redacted_texts(*texts, **options):
    return [redaction.redacted_text for redaction in redact_texts(texts, **options)]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Northern Light Foods, Inc. shall pay Quillon.", "[NAME]. shall pay [NAME]."),
        ("IN NO EVENT SHALL QUILLON BE LIABLE.", "IN NO EVENT SHALL [NAME] BE LIABLE."),
        ("Q&Z may audit Quillon's R&D.", "[NAME] may audit [NAME]'s R&D."),
        ("It is signed by Mark White.", "It is signed by [NAME]."),
        ("Then ask María García-López or Mark Okafor.", "Then ask [NAME] or [NAME]."),
        ("JOHN Q. PUBLIC SHALL PAY.", "[NAME] SHALL PAY."),
        ("7Q shall bind 7Q Company.", "[NAME] shall bind [NAME]."),
        ("Deliver to 100 N.W. 5th Street.", "Deliver to [ADDRESS]."),
        ("Pay a fee of 7500 or 250 000 kr.", "Pay a fee of [AMOUNT] or [AMOUNT] kr."),
        ("By: /s/ Bill Price", "By: /s/ [NAME]"),
        ("Write to j.doe+law@example.co.uk.", "Write to [EMAIL]."),
        ("See https://example.com/terms?id=7.", "See [URL]."),
        ("Use +44 20 7946 0958 or 212-555-0147.", "Use +[PHONE] or [PHONE]."),
        ("Fax: 030 901820", "Fax: [PHONE]"),
        ("Pay to IBAN DE89 3704 0044 0532 0130 00.", "Pay to IBAN [ACCOUNT]."),
        (
            "Use account no. 48213, sort code 20-00-00.",
            "Use account no. [ACCOUNT], sort code [ACCOUNT].",
        ),
        ("Use 4111 1111 1111 1111 to pay.", "Use [ACCOUNT] to pay."),
        ("Deliver to 12 Main Street, Suite 4, Dover, DE 19901.", "Deliver to [ADDRESS]."),
        ("Deliver to 221B High Road, Reading RG1 1AA.", "Deliver to [ADDRESS]."),
        ("Deliver to Hauptstraße 5, 10115 Berlin.", "Deliver to [ADDRESS]."),
        ("Deliver to 12\xa0Main\nStreet.", "Deliver to [ADDRESS]."),
        (
            "Pay $1,250.50, EUR 2.5 million or 1.000,00 €.",
            "Pay $[AMOUNT], EUR [AMOUNT] or [AMOUNT] €.",
        ),
        ("Pay Twenty-Five Thousand Dollars.", "Pay [AMOUNT] Dollars."),
        ("Pay five percent (5%).", "Pay [AMOUNT] percent ([AMOUNT]%)."),
    ],
)
def test_confidential_value_is_replaced(text, expected):
    assert list_redacted_texts(text) == [expected]


@pytest.mark.parametrize(
    "text",
    [
        "The Supplier shall not be liable under Section 12.3.1 after thirty (30) days.",
        "This Agreement is governed by the laws of the State of New York.",
        "It starts on January 5, 2026 and ends on 2029-01-05.",
        "IN NO EVENT SHALL THE COMPANY BE LIABLE FOR CONSEQUENTIAL DAMAGES.",
    ],
)
def test_terms_of_a_contract_stay(text):
    assert list_redacted_texts(text) == [text]


def test_name_of_ordinary_words_is_learned_from_any_text():
    texts = [
        "Prime shall pay Buyer the prime rate.",
        'Prime Water LLC ("Prime") and Clear Power Ltd ("Buyer") agree.',
    ]
    assert list_redacted_texts(*texts) == [
        "[NAME] shall pay Buyer the prime rate.",
        '[NAME] ("[NAME]") and [NAME] ("Buyer") agree.',
    ]


def test_given_name_is_replaced():
    assert list_redacted_texts("It funds PROJECT LIGHT.", names=["Project Light"]) == [
        "It funds [NAME]."
    ]


def test_given_name_that_would_remain_is_an_error():
    with pytest.raises(RedactionError, match="name='zeta' cannot be replaced in clause 2"):
        redact_texts(["Fees apply.", "It funds zeta."], names=["zeta"])


def test_single_string_is_rejected():
    with pytest.raises(ValueError, match="iterable of strings"):
        redact_texts("Acme pays.")


@pytest.mark.parametrize("name", DERIVATIONS)
def test_replacement_cannot_remove_meaning(name):
    redaction, is_valid = DERIVATIONS[name]
    with nullcontext() if is_valid else pytest.raises(ValueError, match=r"may not be|whole words"):
        check_replacements(redaction, collect_quoted_words([redaction.text]))


TOKENS = [
    *(
        "Quillon",
        "Inc",
        "NOT",
        "Will",
        "of",
        "and",
        "between",
        "made",
        "Mr.",
        "By:",
        "zeta",
        "Bank",
    ),
    *("5,000", "one", "12 Main Street", "+1 212 555 0147", "a@b.example", "www.", "'s", "X" * 200),
    *'      .,-"()$%&\n\xdf\u0130\u0663\U0001f4dc',
]


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.lists(st.sampled_from(TOKENS), max_size=30).map("".join), max_size=3))
def test_every_redaction_passes_verification(texts):
    for text, redaction in zip(texts, redact_texts(texts), strict=True):
        check_replacements(redaction, collect_quoted_words(texts))
        assert "".join(part for part, _ in redaction.split_text()) == text

import re
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.review.bundles import build_redaction
from venire.review.errors import RedactionError
from venire.review.redaction import recognizer, redact_texts
from venire.review.redaction.rules import WORD, ReplacementRules, check_boundaries
from venire.review.splitting import split_clauses

LIABILITY = "Acme Ltd shall NOT indemnify 5 buyers, CANNOT sue and WON'T pay."
CAPITALS = "QUILLON IS IN THE STATE OF NEW YORK WITH CLEAR POWER LTD."
GRANT = "LICENSOR GRANTS LICENSEE A WORLDWIDE RIGHT OF USE."
SELLER = "Best Buy agrees that BEST BUY SHALL PAY."
# By name: a clause with its replacements, and whether a verifier accepts them.
DERIVATIONS = {
    "name": (build_redaction(LIABILITY, ("Acme Ltd", "name"), ("5", "amount")), True),
    "after astral character": (build_redaction("\U0001f4dc Acme's fee", ("Acme", "name")), True),
    "lowercase brand": (build_redaction("It binds zeta.", ("zeta", "name")), True),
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
    "quoted verb": (build_redaction('Acme shall "pay".', ("pay", "name")), False),
    "rare participle": (build_redaction("Interest is imputed.", ("imputed", "name")), False),
    "clause in capitals": (build_redaction(CAPITALS, ("THE STATE OF NEW YORK", "name")), False),
    "long clause in capitals": (build_redaction(GRANT, ("WORLDWIDE RIGHT", "name")), False),
    "short clause in capitals": (build_redaction("RESALE PROHIBITED", ("RESALE", "name")), False),
    "word in capitals": (build_redaction(CAPITALS, ("STATE", "name")), False),
    "word in capitals as account": (build_redaction(CAPITALS, ("STATE", "account")), False),
    "rare name in capitals": (build_redaction(CAPITALS, ("QUILLON", "name")), True),
    "company in capitals": (build_redaction(CAPITALS, ("CLEAR POWER LTD", "name")), True),
    "unintroduced name in capitals": (build_redaction(SELLER, ("BEST BUY", "name")), False),
    "introduced name in capitals": (
        build_redaction(SELLER, ("Best Buy", "name"), ("BEST BUY", "name")),
        True,
    ),
    "operative word": (build_redaction("Use Is Prohibited.", ("Prohibited", "name")), False),
    "next sentence": (build_redaction("Pay Acme Inc.No refund.", ("Acme Inc.No", "name")), False),
    "sentence without space": (build_redaction("Pay Acme Inc.No tax.", ("Acme Inc", "name")), True),
    "email with comma": (build_redaction("a@b.com,not it", ("a@b.com,not", "email")), False),
    "email with sentence": (build_redaction("a@b.com.Buyer", ("a@b.com.Buyer", "email")), False),
    "Norwegian email": (build_redaction("Use a@b.no.", ("a@b.no", "email")), True),
    "url with semicolon": (build_redaction("www.a.com;only", ("www.a.com;only", "url")), False),
    "url with dash": (build_redaction("www.a.com--not", ("www.a.com--not", "url")), False),
    "period": (build_redaction("Give 5 days' notice.", ("5", "phone")), False),
    "period as amount": (build_redaction("ten (10) Business Days", ("10", "amount")), False),
    "birth date": (build_redaction("Jo, born 3 May 1980", ("3 May 1980", "date")), True),
    "other date": (build_redaction("It ends 3 May 2030.", ("3 May 2030", "date")), False),
    "surname": (build_redaction("Ms. Prior shall sign.", ("Prior", "name")), True),
    "company": (build_redaction("Acme Save Ltd pays.", ("Acme Save Ltd", "name")), True),
    "verb in a heading": (build_redaction("Acme May Assign", ("Acme May", "name")), False),
    "verb with a comma": (build_redaction("Acme May, at will, go.", ("Acme May", "name")), False),
    "too long": (build_redaction("A" * 257, ("A" * 257, "name")), False),
}
# As DERIVATIONS, for the replacements that version 3 judges the other way.
VERSION_4_DERIVATIONS = {
    "condition": (build_redaction("(b) Absent Acme Ltd consent", ("Absent Acme", "name")), False),
    "qualified period": (build_redaction("Pay 3 full months' rent.", ("3", "amount")), False),
    "single period": (build_redaction("It lasts one full year.", ("one", "amount")), False),
    "condition after a name": (build_redaction("Pay Acme Prior to it.", ("Prior", "name")), False),
    "exception after a name": (build_redaction("Acme Save as agreed", ("Save", "name")), False),
    "exception in pairs": (build_redaction("Acme Save and Except it", ("Save", "name")), False),
    "first word": (build_redaction("It is Acme. Prior claims stay.", ("Prior", "name")), False),
    "adverb": (build_redaction("Notice Of 30 Days Prior.", ("Prior", "name")), False),
    "month": (build_redaction("clerk | 12 May 1980", ("May", "name")), True),
    "law firm": (build_redaction("Baker Law LLC acts.", ("Baker Law LLC", "name")), True),
    "rate": (build_redaction("Pay a $950 day rate.", ("950", "amount")), True),
}


def is_accepted(redactions):
    try:
        for redaction in redactions:
            check_boundaries(redaction, WORD)
    except ValueError:
        return False
    rules = ReplacementRules(redactions)
    return not any(violation for item in redactions for violation in rules.find_violations(item))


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
        ("It binds JOHN Q. PUBLIC.", "It binds [NAME]."),
        ("7Q shall bind 7Q Company.", "[NAME] shall bind [NAME] Company."),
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
        ("It goes to Acme Inc.No refund is due.", "It goes to [NAME].No refund is due."),
        ("See www.acme.com/terms;not permitted.", "See [URL];not permitted."),
        ("Ask legal@acme.com.No refund is due.", "Ask [EMAIL].No refund is due."),
        ("It supplies General Electric and Best Buy.", "It supplies [NAME] and [NAME]."),
        ("3M shall pay 7-Eleven under Section 3A.", "[NAME] shall pay [NAME] under Section 3A."),
        ("Grant Page shall manage Project Blue Sky.", "[NAME] shall manage [NAME]."),
        ("Distributor shall sell adidas shoes.", "Distributor shall sell [NAME] shoes."),
        ("Pay 12.5 million, 45k or Rs. 50 lakh.", "Pay [AMOUNT], [AMOUNT] or Rs. [AMOUNT]."),
        ("Steel pipe 185000", "Steel pipe [AMOUNT]"),
        ("She was born on 3 May 1980.", "She was born on [DATE]."),
        ("Date of birth: 05/03/1980", "Date of birth: [DATE]"),
        ("National Insurance number QQ 12 34 56 C", "National Insurance number [ACCOUNT]"),
        ("It settles Case No. 1:20-cv-01234.", "It settles Case No. [ACCOUNT]."),
        ("It settles claim number HC-2020-000123.", "It settles claim number [ACCOUNT]."),
        ("On 1 May 2030 $175,000 is due.", "On 1 May 2030 $[AMOUNT] is due."),
        ("It binds 华为 and Иван Петров.", "It binds [NAME] and [NAME]."),
        ("It is signed by Margaret Court.", "It is signed by [NAME]."),
        ("Pay 1,00,000 under Case C-311/18.", "Pay [AMOUNT] under Case [ACCOUNT]."),
        ("It covers U.S. Patent No. 7,654,321.", "It covers U.S. Patent No. [ACCOUNT]."),
        ("It covers EP1234567 and PCT/US2015/012345.", "It covers [ACCOUNT] and [ACCOUNT]."),
        ("It cancels PO-48213 and W912DY-15-C-0042.", "It cancels [ACCOUNT] and [ACCOUNT]."),
        ("Her license is D123-4567-8901.", "Her license is [ACCOUNT]."),
        ("It sells the car 1HGCM82633A004352.", "It sells the car [ACCOUNT]."),
        ("The server is at 192.168.10.45.", "The server is at [ACCOUNT]."),
        (
            "Ship order no. 48213 to zip code 10001.",
            "Ship order no. [ACCOUNT] to zip code [AMOUNT].",
        ),
        (
            "Pay five dollars or $5,000 (30 days net).",
            "Pay [AMOUNT] dollars or $[AMOUNT] (30 days net).",
        ),
        ("Pay a $5 million year-end bonus.", "Pay a $[AMOUNT] year-end bonus."),
        ("It is mark 6105099 12/7/2028.", "It is mark [ACCOUNT] 12/7/2028."),
        ("(a) Provided Zorblatt Ltd consents, it ends.", "(a) Provided [NAME] consents, it ends."),
        ("(b) Absent Quillon Ltd consent, it ends.", "(b) Absent [NAME] consent, it ends."),
        ("4.3 When Fenwick Corp defaults, it ends.", "4.3 When [NAME] defaults, it ends."),
        ("(c) Inform Quillon Ltd of each claim.", "(c) Inform [NAME] of each claim."),
        ("(c) Notify Quillon Ltd of each claim.", "(c) Notify [NAME] of each claim."),
        ("Pay 250,000\xb9 to Quillon Ltd\xb2 now.", "Pay [AMOUNT]\xb9 to [NAME]\xb2 now."),
        ("(1) Clear Power Ltd agrees.", "(1) [NAME] agrees."),
        ("Pay 5000 over three years.", "Pay [AMOUNT] over three years."),
        ("Pay $7,950 Additional Hours.", "Pay $[AMOUNT] Additional Hours."),
        ("The royalty is 7-9% of sales.", "The royalty is [AMOUNT]-[AMOUNT]% of sales."),
        ("It is 7 to 9 percent.", "It is [AMOUNT] to [AMOUNT] percent."),
        ("It is between 7 and 9%.", "It is between [AMOUNT] and [AMOUNT]%."),
        ("Pay $500-600 each.", "Pay $[AMOUNT]-[AMOUNT] each."),
        ("It rises under Section 5 to 9%.", "It rises under Section 5 to [AMOUNT]%."),
        ("Reach the buyer at 252.227-7014.", "Reach the buyer at [PHONE]."),
        ("It pays in Year 1 - 5%.", "It pays in Year 1 - [AMOUNT]%."),
        ("Pay a 50,000 year-end bonus.", "Pay a [AMOUNT] year-end bonus."),
        ("Pay 250,000 covering both years.", "Pay [AMOUNT] covering both years."),
        ("Pay 75,000 subsequent years.", "Pay [AMOUNT] subsequent years."),
        ("Pay 250,000 Contract Year 1.", "Pay [AMOUNT] Contract Year 1."),
        ("Pay 12,000 month two.", "Pay [AMOUNT] month two."),
        ("Pay 250,000 covering business hours.", "Pay [AMOUNT] covering business hours."),
        ("Pay 1,250,000.00 covering travel days.", "Pay [AMOUNT] covering travel days."),
        ("Pay 85,000 excluding overtime hours.", "Pay [AMOUNT] excluding overtime hours."),
        ("Pay EUR 1 750 covering business hours.", "Pay EUR [AMOUNT] covering business hours."),
        ("Pay SGD 35 covering business hours.", "Pay SGD [AMOUNT] covering business hours."),
        ("Pay $5 million covering contract years.", "Pay $[AMOUNT] covering contract years."),
        (
            "Use account 12345678 during banking hours.",
            "Use account [ACCOUNT] during banking hours.",
        ),
        ("Call (212) 555-0148 during normal hours.", "Call ([PHONE] during normal hours."),
        ("Call +33 1 23 45 67 89 outside office hours.", "Call +[PHONE] outside office hours."),
        ("Pay a 1,950 day rate.", "Pay a [AMOUNT],950 day rate."),
        ("Pay, as required by law, 48500 now.", "Pay, as required by law, [AMOUNT] now."),
        ("Pay 1500/month.", "Pay [AMOUNT]/month."),
        ("Pay five percent (5%).", "Pay [AMOUNT] percent ([AMOUNT]%)."),
        ("Pay Seven Hundred Fifty ($750.00) Dollars.", "Pay [AMOUNT] ($[AMOUNT]) Dollars."),
        ("Pay five (5) percent.", "Pay [AMOUNT] ([AMOUNT]) percent."),
        ("Pay ten (10%) percent.", "Pay [AMOUNT] ([AMOUNT]%) percent."),
        ("Pay a $500 one-time fee.", "Pay a $[AMOUNT] one-time fee."),
        (
            "Pay $500 (five hundred) in year one (5%).",
            "Pay $[AMOUNT] ([AMOUNT]) in year one ([AMOUNT]%).",
        ),
        (
            "Pay $25,000 one hundred twenty days later.",
            "Pay $[AMOUNT] one hundred twenty days later.",
        ),
        ("Pay $2 million forty-five days later.", "Pay $[AMOUNT] forty-five days later."),
        ("Pay 7 1/2% or 33\u2153%.", "Pay [AMOUNT]% or [AMOUNT]\u2153%."),
        ("Pay twelve and a half percent.", "Pay [AMOUNT] a [AMOUNT] percent."),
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
        "LICENSEE IS FORBIDDEN TO SUBLICENSE. SUPPLIER'S LIABILITY IS UNCAPPED.",
        "PRC Law and the GDPR apply, as do the laws of Peru.",
        "It is governed by the laws of the Cayman Islands.",
        "Disputes are governed by the law of the Province of Alberta.",
        "Section 1001, ISO 9001 and 15 U.S.C. 1681 apply to the 401k plan in 2026.",
        "It lasts one thousand days, or one thousand ninety-five (1,095) days.",
        "Section 4980H and 42 U.S.C. 1320a-7b apply to a 1000-unit order from 12/31/2029.",
        "The Tenant pays a deposit of 3 full months' rent.",
        "It ends after 10,000 operational hours, or 1,095 uninterrupted days.",
        "It has a 2,000-hour warranty, and lasts 104 further weeks.",
        "It lasts 100,000 hours, 500,000 minutes or 1,000 years, with a 2,000 man-hour limit.",
        "It lasts 100,000 working hours, 1,200 calendar months or 100,000 operating hours.",
        "It lasts 1,820.50 working hours or 1,095 (one thousand ninety-five) days.",
        "The Tenant pays a deposit of 3 winter months' rent.",
        "The warranty lasts for 2500 operating hours, or 12,000 engine flight hours.",
        "Invoices are paid in USD 30 days after delivery.",
        "DFARS 252.227-7013 and 252.227-7014 apply.",
        "The Supplier follows NIST SP 800-171, NIST guidance and RCW 42.56.",
        "UNEARNED FEES AND IMPUTED INTEREST ARE REFUNDED.",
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


def test_numbers_in_a_price_column_are_replaced():
    rows = ["Item | Quantity | Price (USD)", "pipe | 12 | 185000", "valve | 3 | 950", "tax | 75"]
    expected = ["pipe | 12 | [AMOUNT]", "valve | 3 | [AMOUNT]", "tax | [AMOUNT]"]
    assert list_redacted_texts(*rows)[1:] == expected


def test_dates_in_a_birth_column_are_replaced():
    rows = [
        "Role | Date of Birth | Start Date",
        "clerk | 05/03/1980 | 01/02/2030",
        "Item | Due Date",
        "pipe | 01/02/2031",
    ]
    assert list_redacted_texts(*rows)[1::2] == ["clerk | [ACCOUNT] | 01/02/2030", rows[3]]


def test_price_keeps_its_column_if_a_sentence_ends_in_its_row():
    rows = [
        "Item | Description | Unit price | Quantity",
        "filter | Paper. It is thin. Sold in pairs. | 295 | 40",
        "valve | It is brass. | 385 | 20",
        "pump | steel | 475 | 12",
    ]
    text = " ".join(list_redacted_texts(*split_clauses(rows)))
    assert text == re.sub("295|385|475", "[AMOUNT]", " ".join(rows))


@pytest.mark.parametrize("month", ["March", "May"])
def test_month_in_a_birth_column_is_replaced(month):
    assert month not in list_redacted_texts("Role | Date of birth", f"clerk | 12 {month} 1980")[1]


def test_domain_is_replaced_if_the_recognizer_misses_it():
    with patch("venire.review.redaction.recognizer.tag_entities", lambda texts: [{}] * len(texts)):
        texts = list_redacted_texts("It hosts zorblatt.io, e.g. at quillon.co.uk.")
    assert texts == ["It hosts [NAME], e.g. at [NAME].co.uk."]


def test_hyphenated_name_is_not_sent():
    texts = ["Quillon Ltd agrees.", "It binds Quil-lon and Zor-blatt."]
    assert list_redacted_texts(*texts, names=["Zorblatt"])[1] == "It binds [NAME] and [NAME]."
    with pytest.raises(RedactionError, match="'Overlook' cannot be replaced in clause 2"):
        redact_texts(["It is Overlook.", "It is called Over-look."], names=["Overlook"])


def test_party_name_is_replaced_whole():
    assert list_redacted_texts("It binds Quillon Save Ltd.") == ["It binds [NAME]."]


@pytest.mark.parametrize("surname", ["Prior", "Till"])
def test_surname_that_is_a_condition_word_is_replaced(surname):
    assert surname not in list_redacted_texts(f"It binds Ms. Susan {surname}.")[0]


def test_given_name_is_replaced():
    assert list_redacted_texts("It funds PROJECT LIGHT.", names=["Project Light"]) == [
        "It funds [NAME]."
    ]


def test_given_name_that_would_remain_is_an_error():
    with pytest.raises(RedactionError, match="name='water' cannot be replaced in clause 2"):
        redact_texts(["Fees apply.", "It funds water."], names=["water"])


def test_name_that_occurs_only_in_capitals_is_not_sent():
    disclaimer = "IN NO EVENT SHALL GENERAL ELECTRIC BE LIABLE."
    with pytest.raises(RedactionError, match="'GENERAL ELECTRIC' cannot be replaced in clause 1"):
        redact_texts([disclaimer])
    texts = list_redacted_texts(disclaimer, "It supplies General Electric.")
    assert texts == ["IN NO EVENT SHALL [NAME] BE LIABLE.", "It supplies [NAME]."]


def test_single_string_is_rejected():
    with pytest.raises(ValueError, match="iterable of strings"):
        redact_texts("Acme pays.")


@pytest.mark.parametrize("name", DERIVATIONS | VERSION_4_DERIVATIONS)
def test_replacement_cannot_remove_meaning(name):
    redaction, is_valid = (DERIVATIONS | VERSION_4_DERIVATIONS)[name]
    assert is_accepted([redaction]) == is_valid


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
        "IS",
        "BANK",
        "days",
    ),
    *("5,000", "one", "12 Main Street", "+1 212 555 0147", "a@b.example", "www.", "'s", "X" * 200),
    *'      .,-"()$%&\n\xdf\u0130\u0663\U0001f4dc',
]


def tag_every_token(texts):
    return [dict.fromkeys(range(len(text)), "ORG") for text in texts]


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.lists(st.sampled_from(TOKENS), max_size=30).map("".join), max_size=3))
def test_every_redaction_passes_verification(texts):
    with patch("venire.review.redaction.recognizer.tag_entities", tag_every_token):
        redactions = redact_texts(texts)
    assert is_accepted(redactions)
    for text, redaction in zip(texts, redactions, strict=True):
        assert "".join(part for part, _ in redaction.split_text()) == text


def list_texts_with_customer(name):
    return list_redacted_texts(
        f'This Agreement is between Zentrex Inc. (the "Supplier") and {name} (the "Customer").',
        f"Invoices go to {name}, and reports to the Environmental Protection Agency.",
    )


def test_party_that_is_named_like_an_authority_is_replaced():
    assert list_texts_with_customer("Hartwell Insurance Agency")[1] == (
        "Invoices go to [NAME], and reports to the Environmental Protection Agency."
    )


def test_party_that_is_named_like_jurisdictions_is_replaced():
    assert "Washington" not in list_texts_with_customer("Virginia Washington")[1]


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("It gives three (3) Euro-Dollar Business Days notice.", "three"),
        ("It gives two (2) U.S. Dollar Business Days notice.", "two"),
        ("It gives two (2) USD Business Days notice.", "two"),
        ("The fees for months one and two (50%) are discounted.", "one and two"),
        ("The fees rise in year two (2%).", "two"),
        ("The fees rise in years one-five (3%).", "one-five"),
    ],
)
def test_words_of_a_period_before_a_parenthesis_stay(text, words):
    assert f" {words} (" in list_redacted_texts(text)[0]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Pay USD 750 seven hundred fifty only.", "Pay USD [AMOUNT] only."),
        ("Pay 15 fifteen percent.", "Pay [AMOUNT] percent."),
        ("Pay 1 one-half percent.", "Pay [AMOUNT] percent."),
        ("A sum of 12,500 (twelve thousand five hundred) covers support hours.", "of [AMOUNT] ("),
    ],
)
def test_amount_beside_its_words_is_replaced(text, expected):
    assert expected in list_redacted_texts(text)[0]


def test_words_before_a_parenthesis_with_the_only_unit_are_replaced():
    assert list_redacted_texts("Pay ten (10%).") == ["Pay [AMOUNT] ([AMOUNT]%)."]


FRACTION_STAYS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a fraction is not a number word"
)


@pytest.mark.parametrize(
    ("text", "fraction"),
    [
        pytest.param("1\xbd%", "\xbd", marks=FRACTION_STAYS),
        pytest.param("two-thirds percent", "thirds", marks=FRACTION_STAYS),
        ("two point five percent", "two"),
    ],
)
def test_fraction_of_a_percentage_is_replaced(text, fraction):
    assert fraction not in list_redacted_texts(f"Pay {text} of the price.")[0]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("It costs 750,- EUR or 80.\u2013 CHF.", "It costs [AMOUNT],- EUR or [AMOUNT].\u2013 CHF."),
        ("5.- USD payments are final.", "5.- USD payments are final."),
        ("It streams at 24kbps.", "It streams at 24kbps."),
        ("It adds 250 bps.", "It adds [AMOUNT] bps."),
        ("It is two point five (2.5%).", "It is [AMOUNT] point [AMOUNT] ([AMOUNT]%)."),
        ("Pay Two Hundred Fifty ($250.00).", "Pay [AMOUNT] ($[AMOUNT])."),
        ("It needs a majority of three (60%).", "It needs a majority of three ([AMOUNT]%)."),
        ("It needs a panel of three (3).", "It needs a panel of three (3)."),
        ("It rises in years one to five (5%).", "It rises in years one to five ([AMOUNT]%)."),
        ("It rises after month 12 to 7%.", "It rises after month 12 to [AMOUNT]%."),
        ("It rises in year 3 to 2 percent.", "It rises in year 3 to [AMOUNT] percent."),
        ("It adds per month 1 to 2%.", "It adds per month [AMOUNT] to [AMOUNT]%."),
    ],
)
def test_amount_is_told_from_a_label_or_a_quantity(text, expected):
    assert list_redacted_texts(text) == [expected]


@pytest.mark.parametrize(
    ("header", "end"), [("Item | Fee | [as left] | Term", " | 12"), ("Item | Fee", "")]
)
def test_price_under_a_merged_header_is_replaced(header, end):
    texts = list_redacted_texts(header, f"Support | [empty] | 725{end}")
    assert texts[1] == f"Support | [empty] | [AMOUNT]{end}"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('(1) Standard Vexcor Holdings LLC (the "Buyer").', '(1) [NAME] (the "Buyer").'),
        ("(2) Target Brixum Corporation, a retailer.", "(2) [NAME], a retailer."),
        (
            "1.1 Grant Thornton LLP shall audit the accounts.",
            "1.1 [NAME] shall audit the accounts.",
        ),
        ("1.1 Grant Quillon Ltd a license.", "1.1 Grant [NAME] a license."),
        ('(a) Appoint Quillon Ltd (the "Agent").', '(a) Appoint [NAME] (the "Agent").'),
        ("1.2 Ensure Quillon Ltd will be paid.", "1.2 Ensure [NAME] will be paid."),
        ("1.3 Thereafter Quillon Ltd shall pay.", "1.3 Thereafter [NAME] shall pay."),
    ],
)
def test_first_word_of_a_numbered_paragraph_stays_only_as_a_verb(text, expected):
    assert list_redacted_texts(text) == [expected]


@pytest.mark.parametrize("jurisdiction", ["Hong Kong", "Virginia"])
def test_jurisdiction_before_a_role_stays(jurisdiction):
    text = f'It is a company that is incorporated in {jurisdiction} (the "Supplier").'
    assert list_redacted_texts(text) == [text]


PRICE_ROWS = ["Item | Price", "License | 500"]
PERIOD_ROWS = ["Event | Party | Notice in days", "Termination | Buyer | 30"]


def test_last_price_header_spans_no_column_of_a_later_table():
    assert list_redacted_texts(*PRICE_ROWS, "These apply.", *PERIOD_ROWS)[-2:] == PERIOD_ROWS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clauses mark no table boundary")
def test_last_price_header_spans_no_column_of_an_adjacent_table():
    assert list_redacted_texts(*PRICE_ROWS, *PERIOD_ROWS)[-2:] == PERIOD_ROWS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a last cell's span is not marked")
def test_third_price_under_a_merged_last_header_is_replaced():
    assert "350" not in list_redacted_texts("Service | Fees", "Hosting | 150 | 250 | 350")[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a list of parties has the same form")
def test_verb_before_a_described_company_stays():
    text = "2. Transfer Quillon Ltd, a company incorporated in England, to the Buyer."
    assert "Transfer" in list_redacted_texts(text)[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="text that is no row ends the span")
@pytest.mark.parametrize("text", ["Optional services", "Hosting of the site."])
def test_price_under_a_merged_last_header_is_replaced_after_a_subheading(text):
    rows = ["Service | Price", "Hosting | EUR | 150", text, "Support | EUR | 250"]
    assert "250" not in list_redacted_texts(*rows)[-1]


def test_cached_recognizer_needs_no_download():
    expected_path = recognizer._download_file("vocab.txt")
    with patch("huggingface_hub.hf_hub_download", side_effect=AssertionError):
        assert recognizer._download_file("vocab.txt") == expected_path

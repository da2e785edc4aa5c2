import pytest

from tests.review.documents import CLAUSES, PARAGRAPHS, TEXT, extract_clauses, wrap_text
from venire.review.document import read_document
from venire.review.errors import DocumentError
from venire.review.limits import MAX_CHARACTER_COUNT, MAX_CLAUSE_COUNT, MAX_PAGE_COUNT

VARIANTS = {
    "plain": TEXT,
    "bom_crlf": TEXT.replace("\n", "\r\n").encode("utf-8-sig"),
    "carriage_returns": wrap_text(72).replace("\n", "\r"),
    "utf_16": TEXT.encode("utf-16"),
    "no_blank_lines": "\n".join(PARAGRAPHS),
    "many_blank_lines": TEXT.replace("\n", " \n\n\n"),
    "wrapped_without_blank_lines": wrap_text(80).replace("\n\n", "\n"),
    "indented": wrap_text(60).replace("\n", "\n\t  "),
}


def encode_content(content):
    return content.encode() if isinstance(content, str) else content


def extract_text_clauses(content, encoding="utf-8"):
    return extract_clauses(encode_content(content), suffix=".txt", encoding=encoding)


@pytest.mark.parametrize("name", VARIANTS)
def test_saved_form_does_not_change_clauses(name, tmp_path):
    (tmp_path / "a.TXT").write_bytes(encode_content(VARIANTS[name]))
    assert read_document(tmp_path / "a.TXT").clauses == CLAUSES


def test_wrap_width_does_not_change_clauses():
    for width in range(40, 133):
        assert extract_text_clauses(wrap_text(width)) == CLAUSES, f"{width=}"


@pytest.mark.parametrize(
    ("page_template", "running_lines"),
    [
        ("{body}\n\f", []),
        (
            "Confidential Draft\n\n{body}\n\nInitials: ____   Page {number} of 9\n\f",
            ["Confidential Draft", "Initials: ____ Page 1 of 9"],
        ),
        ("{body}\n\n      - {number} -\n<PAGE>\n", []),
        ("{body}\n\n        {number}\n\n", []),
    ],
)
def test_pagination_does_not_change_body_clauses(page_template, running_lines):
    lines = wrap_text(50).split("\n")
    for page_length in range(14, 30):
        text = "".join(
            page_template.format(body="\n".join(lines[start : start + page_length]), number=number)
            for number, start in enumerate(range(0, len(lines), page_length), start=1)
        )
        assert extract_text_clauses(text) == CLAUSES + running_lines, f"{page_length=}"


@pytest.mark.parametrize(
    "text",
    [
        f"{TEXT}\nQuantity\n\n1\n\n2\n\n3\n\nEnd.",
        f"Year\n\n2025\n\n{TEXT}\n2026\n\nEnd.",
        "Schedule 1\n\nApples.\n\fSchedule 2\n\nPears.\n\fSchedule 3\n\nPlums.",
        "The fee in dollars is\n500\n\fand the deposit in dollars is\n90\n",
        "Schedule A\nThe Buyer pays.\nApples.\n\fSchedule B\nThe Buyer pays.\nPears.",
        "Schedule A\nThe Buyer shall pay.\n\fSchedule B\nThe Buyer shall pay.",
        "The fee in dollars is\n500\n\fand the deposit in dollars is\n500\n",
        "Prices for 2025\nApples cost $5.\n\fPrices for 2026\nApples cost $6.",
        "The number of licenses is\n1\n",
        "\n\f".join(
            f"Amendment No. {n}\n\nFees rise.\n\nNotice: {n + 2} months" for n in (1, 2, 3)
        ),
        "\n\f".join(f"Pay {n}0 dollars.\n\nNotice in months:\n\n{n + 2}" for n in (1, 2, 3)),
        "The Supplier delivers.\n\fThe warranty in years is\n\n2\n",
        f"{TEXT}\nNotice in months\n\n3\n\n{TEXT}\n\nWarranty in years\n\n4\n\nEnd.",
        "".join(f"{TEXT}\nQuantity\n\n{number}\n\n" for number in (1, 2, 3)),
    ],
    ids=[
        "table_cells",
        "years",
        "schedules",
        "amounts",
        "repeated_body",
        "repeated_last_sentence",
        "equal_amounts",
        "consecutive_years",
        "single_page",
        "lines_with_rising_numbers",
        "rising_values_at_page_ends",
        "value_equal_to_page_number",
        "two_isolated_values",
        "values_a_page_apart",
    ],
)
def test_content_that_resembles_pagination_is_kept(text):
    assert " ".join(extract_text_clauses(text)).split() == text.split()


def test_value_beside_page_number_is_kept():
    text = "Fees apply.\n1\n\fThe warranty in years is\n2\n2\n"
    assert extract_text_clauses(text) == ["Fees apply.", "The warranty in years is 2"]


def test_footer_that_counts_all_pages_is_read_once():
    text = "Fees apply.\nLease.html 1/2\n\fTax too.\nLease.html 2/2\n"
    assert extract_text_clauses(text) == ["Fees apply.", "Tax too.", "Lease.html 1/2"]


def test_numbered_footer_leaves_the_sentence_that_it_interrupts():
    text = "The Supplier is\nLease 1\n\fnot liable for a delay.\nLease 2\n"
    assert extract_text_clauses(text) == [
        "The Supplier is not liable for a delay.",
        "Lease 2",
        "Lease 1",
    ]


def test_named_encoding_does_not_garble_unicode_file():
    with pytest.raises(DocumentError, match="valid UTF-8"):
        extract_text_clauses(TEXT, encoding="windows-1252")
    assert extract_text_clauses(TEXT.encode("utf-8-sig"), encoding="windows-1252") == CLAUSES
    assert extract_text_clauses("Fees apply.", encoding="windows-1252") == ["Fees apply."]


def test_named_encoding_is_used():
    content = TEXT.encode("cp1252")
    assert extract_text_clauses(content, encoding="windows-1252") == CLAUSES
    with pytest.raises(DocumentError, match="not a known encoding"):
        extract_text_clauses(content, encoding="ansi")


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.txt", TEXT.encode("cp1252"), "--encoding windows-1252"),
        ("a.txt", "Fees".encode("utf-16-le"), "NUL"),
        ("a.txt", "\ufeff \r\n", "no text"),
        ("a.txt", "Fees apply. " * (MAX_CLAUSE_COUNT + 1), "MAX_CLAUSE_COUNT"),
        ("a.txt", "x" * (MAX_CHARACTER_COUNT + 1), "MAX_CHARACTER_COUNT"),
        ("a.txt", "x\f" * (MAX_PAGE_COUNT + 1), "MAX_PAGE_COUNT"),
        ("a.doc", TEXT, "'.doc' is unsupported"),
        ("a.docx", TEXT, "not a .docx"),
        ("a.docx", bytes.fromhex("d0cf11e0a1b11ae1") + bytes(504), "password-protected"),
        ("~$a.docx", TEXT, "lock file"),
        ("a.pdf", TEXT, "not a PDF"),
    ],
    ids=lambda value: value if len(value) < 30 else "content",
)
def test_unusable_file_is_rejected_with_cause(name, content, message, tmp_path):
    (tmp_path / name).write_bytes(encode_content(content))
    with pytest.raises(DocumentError, match=message):
        read_document(tmp_path / name)


@pytest.mark.parametrize("number", ["15.3.2.1", "15.3.3", "15.4", "16.1"])
def test_next_section_starts_a_clause_after_a_full_line_without_punctuation(number):
    address = "15.3.2 If to the Buyer: 755 Mill Road, Dover, Delaware, Attention: General Counsel"
    clauses = [f"{number} Force Majeure.", "Neither party is liable for a delay caused by war."]
    assert extract_text_clauses(f"{address}\n{' '.join(clauses)}") == [address, *clauses]


@pytest.mark.parametrize(
    "ending",
    [
        "as stated in Section\n1.5 Payment Terms.",
        "under Sections 1.2 and\n1.5 Payment Terms.",
        "up to a total of USD\n7.5 Million.",
        "until the end of Phase\n2.",
    ],
)
def test_wrapped_reference_or_amount_starts_no_section(ending):
    text = f"1.4 The Buyer shall pay for each delivery {ending}"
    assert extract_text_clauses(text) == [text.replace("\n", " ")]

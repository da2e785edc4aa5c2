"""Citations and ordinary dates are no candidates for replacement."""

import pytest

from venire.review.redaction.patterns import find_formatted_values


def list_values(*texts):
    return [
        text[item.start : item.end]
        for text, candidates in zip(texts, find_formatted_values(texts), strict=True)
        for item in candidates
    ]


@pytest.mark.parametrize(
    "citation",
    [
        "Section 12.3.4.100",
        "Sections 4980B and 4980H",
        "Sections 6055 through 6056",
        "Articles 1101 to 1104",
        "Rules 2111 and 5110",
        "Chapter 1203, Paragraph 1001",
        "subparagraph 1202(c)",
        "Sec. 1542 and Art. 1195",
        "Schedule 1002-A and Exhibit A-1001",
        "General Obligations Law 5-1401",
        "Pub. L. No. 111-203",
        "765 ILCS 1060/2",
        "SI 2013/3134",
        "DFARS 252.227-7014",
        "ISO9001, AS9100 and BS7799",
        "RFC-2119, UL-1741 and MIL-STD-1553",
        "IRS 1099-NEC",
        "ASTM D4169 and D5276",
        "Form DD-1423",
    ],
)
def test_citation_keeps_its_number(citation):
    assert list_values(f"The parties comply with {citation} at all times.") == []


@pytest.mark.parametrize(
    ("prefix", "value"),
    [
        ("The server is", "10.2.1.100"),
        ("It rises under Section 5 to", "185000"),
        ("See Schedule 2 and", "PO-48213"),
        ("AS MUCH AS", "185000"),
        ("Use", "252-227-7014"),
    ],
)
def test_value_near_a_citation_is_a_candidate(prefix, value):
    assert value in list_values(f"{prefix} {value} today.")


def test_birth_date_column_ends_with_its_table():
    people = ["Name | Date of birth", "Tom | unknown", "Directors", "Mary | 12/03/1975"]
    milestones = ["The milestones follow.", "Milestone | Due", "Delivery | 1 June 2026"]
    assert list_values(*people, *milestones) == ["12/03/1975"]

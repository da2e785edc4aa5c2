import pytest

from tests.review.documents import extract_clauses
from tests.review.pdf_files import build_pdf, build_stream, draw_lines
from venire.review.sections import assign_sections

SECTIONS_BY_CLAUSE = {
    "Exhibit 10.2": "",
    "1. The term is one year.": "§ 1",
    "ARTICLE IV": "ARTICLE IV",
    "4.1 Exclusions": "§ 4.1",
    "1. Misuse is excluded.": "§ 4.1",
    "2. Wear is excluded.": "§ 4.1",
    "Section 1 survives termination.": "§ 4.1",
    "5. Notices are in writing.": "§ 5",
    "Section 1001. Payment of Principal.": "Section 1001",
    "1002. Office or Agency.": "§ 1002",
    "2025.": "§ 1002",
    "Schedule 2026 Prices": "§ 1002",
    "Exhibit A": "Exhibit A",
    "1. Apples cost $5.": "Exhibit A, § 1",
}


def test_assign_sections_skips_list_items_and_names_attachments():
    assert list(assign_sections(SECTIONS_BY_CLAUSE)) == list(SECTIONS_BY_CLAUSE.values())


OUTLINES = {
    "no full stop": {
        "1 Term": "§ 1",
        "1.2 Either party may terminate.": "§ 1.2",
        "2 Assignment": "§ 2",
        "3 Governing law": "§ 3",
        "The laws of England apply.": "§ 3",
        "7 Notices": "",
        "Notices are in writing.": "",
    },
    "Roman numerals": {
        "I. TERM": "§ I",
        "H. The term is one year.": "§ I",
        "I. It renews.": "§ I",
        "III. GOVERNING LAW": "§ III",
        "V. Patel": "§ III",
        "IV. NOTICES": "§ IV",
        "V. WAIVER": "§ V",
    },
    "values": {
        "2.1 The following table applies.": "§ 2.1",
        "99.9 | None": "",
        "99.1 | Five days": "",
        "45.00 | Per hour": "",
        "01.03.26 | Go-live": "",
        "The laws of England apply.": "",
        "2.2 | The fees exclude tax.": "§ 2.2",
        "0.5 FTE is assigned.": "",
        "2.4 It lasts.": "§ 2.4",
        "2.5 It renews.": "§ 2.5",
    },
    "omitted sections": {
        "2.1 It lasts.": "§ 2.1",
        "5.1 It renews.": "§ 5.1",
        "5.2 It binds.": "§ 5.2",
        "8.3 It ends.": "",
        "8.4 It survives.": "§ 8.4",
        "8.5 It is final.": "§ 8.5",
        "12.1 Notices.": "§ 12.1",
        "12.2 Governing Law.": "§ 12.2",
        "1. Definitions": "§ 1",
        "12.3 It binds successors.": "§ 12.3",
    },
    "references": {
        "2.1 Each party shall comply with the law.": "§ 2.1",
        "Article 28 GDPR applies to the processing.": "",
        "2.2 The fees exclude tax.": "§ 2.2",
        "SECTION 1.1 SHALL NOT APPLY TO FRAUD.": "",
        "Section 2.3 The laws of England apply.": "Section 2.3",
    },
    "first sections of articles": {
        "ARTICLE I": "ARTICLE I",
        "Section 1 The Supplier shall deliver the goods.": "Section 1",
        "Section 2 The Buyer shall pay the price.": "Section 2",
        "ARTICLE II": "ARTICLE II",
        "Section 1 The laws of Ohio apply.": "Section 1",
        "III. NOTICES": "§ III",
        "Section 7 The parties give notice in writing.": "Section 7",
        "Section 8 They give it by post.": "Section 8",
        "ARTICLE IV": "ARTICLE IV",
        "Article 28 GDPR applies to the processing.": "",
    },
    "section sign": {"1.1 It lasts.": "§ 1.1", "§ 2 Governing Law": "§ 2", "§ 1 applies.": "§ 2"},
    "address": {"1. Notices go to this address.": "§ 1", "12 Main Street": "§ 1", "2 Fees": ""},
    "list of exhibits": {
        "1.1 These exhibits apply.": "§ 1.1",
        "Exhibit A - Services": "",
        "Exhibit B - Fees": "",
        "2. Liability": "§ 2",
        "ARTICLE III": "ARTICLE III",
        "Schedule 1 - Prices": "",
        "ARTICLE IV": "ARTICLE IV",
        "Exhibit A": "Exhibit A",
        "1. Apples cost $5.": "Exhibit A, § 1",
        "2. Pears cost $6.": "Exhibit A, § 2",
    },
    "list of exhibits before the exhibits": {
        "9.1 These exhibits apply.": "§ 9.1",
        "Exhibit A - Services": "",
        "Exhibit B:": "",
        "Fees": "",
        "Schedule 1 - Prices": "",
        "The parties have signed.": "",
        "Exhibit A": "Exhibit A",
        "The Supplier hosts it.": "Exhibit A",
        "Exhibit B": "Exhibit B",
        "Annex 1": "Annex 1",
        "Apples cost $5.": "Annex 1",
    },
    "exhibit directly after its list": {
        "9.1 These exhibits apply.": "§ 9.1",
        "Exhibit A - Services": "",
        "Exhibit B - Fees": "",
        "EXHIBIT A": "EXHIBIT A",
        "The Supplier hosts it.": "EXHIBIT A",
    },
    "exhibit after an empty one": {
        "9.1 These exhibits apply.": "§ 9.1",
        "Exhibit A - Reserved": "",
        "Exhibit B - Fees": "",
        "1. Apples cost $5.": "Exhibit B, § 1",
    },
    "schedules numbered by their own number": {
        "8.1 The parties act in good faith.": "§ 8.1",
        "Schedule 1": "Schedule 1",
        "1.1 The Supplier hosts it.": "Schedule 1, § 1.1",
        "Schedule 2": "Schedule 2",
        "2.1 The Supplier insures it.": "Schedule 2, § 2.1",
    },
    "date above no numbers": {"1 March 2025": "", "The laws of England apply.": ""},
    "date and address above bare numbers": {
        "1 March 2025": "",
        "1 Main Street": "",
        "The parties agree.": "",
        "1 Definitions": "§ 1",
        "Goods means the products.": "§ 1",
        "2 Assignment": "§ 2",
    },
    "date above a subsection": {"1 May 2025": "", "The parties agree.": "", "1.1 Term": "§ 1.1"},
    "list with Roman numerals": {
        "2. License": "§ 2",
        "I. Hardware": "",
        "II. The Licensee reports its sales.": "",
        "The Licensor grants a license.": "",
        "3. Notices": "§ 3",
    },
    "Roman numerals above numbers": {
        "I. Term": "§ I",
        "1. The term is one year.": "§ 1",
        "II. Fees": "§ II",
    },
    "quoted statute": {
        "2.1 The Employee waives this provision.": "§ 2.1",
        "§ 1542. A general release does not extend to unknown claims.": "",
        "The Employee shall not compete.": "",
        "3.1 The laws of California apply.": "§ 3.1",
    },
    "statute after a keyword": {
        "Section 2. Release.": "Section 2",
        "§ 1542. A general release does not extend to unknown claims.": "",
        "ARTICLE III": "ARTICLE III",
        "§ 16.070.": "",
        "The laws of Texas apply.": "",
    },
    "signed sections of articles": {
        "ARTICLE I": "ARTICLE I",
        "§ 101. Definitions": "§ 101",
        "§ 102. Notices": "§ 102",
        "ARTICLE II": "ARTICLE II",
        "§ 205. Fees": "§ 205",
        "§ 206. Taxes": "§ 206",
    },
    "signed sections after a gap": {
        "PART I": "PART I",
        "§ 3 Fees": "",
        "§ 4 Term": "§ 4",
        "§ 5 Liability": "§ 5",
    },
    "address after a subsection": {
        "1.1 The Buyer shall pay the price.": "§ 1.1",
        "1.2 Notices go to this address:": "§ 1.2",
        "2 Market Street": "",
        "They must be in writing.": "",
        "2.1 The laws of Ohio apply.": "§ 2.1",
    },
    "values and sections in tables": {
        "2. Service Levels": "§ 2",
        "99.5 | High": "",
        "99.6 | Low": "",
        "7.4 | Fees": "",
        "7.5 | Term": "§ 7.5",
        "7.6 | Notices": "§ 7.6",
        "30.4 | The Buyer shall pay the price.": "",
        "30.5 | The laws of Ohio apply.": "§ 30.5",
        "30.6 | Notices are in writing.": "§ 30.6",
    },
    "number that no neighbor confirms": {
        "2.1 It lasts.": "§ 2.1",
        "5.1 It renews.": "",
        "The laws of Ohio apply.": "",
    },
    "missed labels": {
        "1. The Buyer pays in Phase 2.": "§ 1",
        "It pays in cash.": "§ 1",
        "2. The Supplier is Acme Ltd. 3.": "§ 2",
        "Liability is limited.": "",
        "4. Notices": "§ 4",
        "4.1 They go to Acme 4.2 Ohio law applies.": "",
        "5. Waiver": "§ 5",
        "6) Nothing is waived.": "",
    },
    "missed subsection": {"3. FEES 3.1.": "§ 3", "They are due.": "§ 3", "3.2 Tax": "§ 3.2"},
    "missed Roman numeral": {"I. It binds Acme Ltd. II.": "§ I", "Liability is limited.": ""},
    "other scripts": {
        "Article \uff12 Governing Law": "Article \uff12",
        "\u0663. Fees": "§ \u0663",
        "1. Fees are due.": "§ \u0663",
        "ART\u0130CLE 4": "ART\u0130CLE 4",
    },
}


@pytest.mark.parametrize("name", OUTLINES)
def test_clause_never_cites_an_earlier_section(name):
    assert list(assign_sections(OUTLINES[name])) == list(OUTLINES[name].values())


def test_list_of_exhibits_after_the_last_section_starts_no_exhibit():
    clauses = [
        "9.1 These exhibits are part of this Agreement.",
        "Exhibit A - Services",
        "Exhibit B - Fees",
        "This Agreement prevails over its exhibits.",
    ]
    assert assign_sections(clauses)[-1] in ("§ 9.1", "")


@pytest.mark.parametrize("suffix", [".txt", ".pdf"])
@pytest.mark.parametrize("line_count", [2, 3])
def test_clause_after_a_label_that_ends_a_sentence_is_not_cited(suffix, line_count):
    lines = [
        "1. Term. This Agreement expires on 1 May 2030 unless it is renewed by Acme Widgets Ltd.",
        "2. Liability. Neither party's total liability shall exceed $50,000 in any year.",
        "3. Governing Law. This Agreement is governed by the laws of England.",
    ][:line_count]
    content = "\n".join(lines).encode()
    if suffix == ".pdf":
        content = build_pdf(build_stream(draw_lines(*lines)))
    clauses = extract_clauses(content, suffix=suffix, encoding="utf-8")
    pairs = list(zip(assign_sections(clauses), clauses, strict=True))
    assert [
        section
        for word in ("expires", "exceed", "governed")
        for section, clause in pairs
        if word in clause
    ] == ["§ 1", "", "§ 3"][:line_count]


def test_initial_starts_no_section():
    clauses = ["2.1 The Buyer appoints an agent.", "I. Smith is that agent."]
    assert assign_sections(clauses)[-1] in ("§ 2.1", "")


def test_consecutive_values_are_not_cited_as_sections():
    clauses = ["2. Service Levels", "98.0 | High", "99.0 | Low", "The credit is the sole remedy."]
    assert assign_sections(clauses)[-1] in ("", "§ 2")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a body can list a schedule there")
def test_schedule_that_continues_the_numbering_is_not_cited_as_the_body():
    clauses = ["2.1 The Buyer shall pay the price.", "SCHEDULE 3", "3.1 The price is fixed."]
    assert assign_sections(clauses)[-1] in ("", "Schedule 3, § 3.1", "SCHEDULE 3, § 3.1")


def test_reference_directly_under_a_part_is_not_cited():
    clauses = ["Part 2", "Article 28 GDPR applies to the processing."]
    assert assign_sections(clauses)[-1] in ("", "Part 2")


def test_consecutive_values_without_cell_separators_are_not_cited_as_sections():
    clauses = ["2. Service Levels", "98.0 High", "99.0 Low", "The credit is the sole remedy."]
    assert assign_sections(clauses)[-1] in ("", "§ 2")

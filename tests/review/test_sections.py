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

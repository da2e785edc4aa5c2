"""The section reference of each clause, such as "§ 3.4" or "Exhibit A, § 1"."""

from collections.abc import Iterable, Iterator

from venire.review.structure import ATTACHMENT_KINDS, is_heading, parse_section_number


def assign_sections(clauses: Iterable[str]) -> Iterator[str]:
    """Yield for each clause the last section number at or before it, or ""."""
    attachment = section = ""
    top_level_number = list_item_number = 0
    # Before the first numbered sentence, "Exhibit A" is a filing label or in a table of contents.
    has_body_started = False
    for clause in clauses:
        label = parse_section_number(clause)
        if label is None:
            pass
        elif label.lower().startswith(ATTACHMENT_KINDS):
            attachment, section, top_level_number = label if has_body_started else "", "", 0
        elif not label[0].isdigit():
            section, top_level_number = label, 0
        elif (
            label.isdigit()
            and not is_heading(clause)
            and int(label) != top_level_number + 1
            and (int(label) <= top_level_number or int(label) == list_item_number + 1)
        ):
            list_item_number = int(label)
        else:
            # The sign also keeps a spreadsheet from reading 3.10 as a number or a date.
            section = f"\N{SECTION SIGN} {label}"
            top_level_number, list_item_number = int(label.partition(".")[0]), 0
        if section and clause.endswith(".") and not is_heading(clause):
            has_body_started = True
        yield ", ".join(filter(None, (attachment, section)))

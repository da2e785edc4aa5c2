"""Files that LibreOffice saved. `python -m tests.review.test_office_files` saves them again."""

import subprocess
import tempfile
from pathlib import Path

import docx
import pytest
from docx.enum.style import WD_STYLE_TYPE

from tests.review.documents import extract_clauses
from venire.review.extraction.repagination import separate_embedded_lines

DIRECTORY = Path(__file__).with_name("office")
FOOTER = "Source: EXAMPLE FOODS AND BEVERAGES INC, 10-K, 3/30/2020"
GOODS = ["apples", "pears", "plums", "cherries", "figs", "grapes", "lemons", "melons"]
DUTIES = ["pack", "weigh", "label", "inspect", "insure", "store", "load", "ship", "unload", "count"]


def list_section_clauses(number, goods):
    return [f"15.{number} Supply of {goods.title()}."] + [
        f"The Supplier shall {duty} the {goods} at its own cost, and shall tell the Buyer in "
        f"writing whenever it cannot {duty} the {goods} within the agreed time."
        for duty in DUTIES
    ]


def build_paginated_text(format_footer):
    """Return a text whose pages end alternately before a heading and inside a sentence."""
    sections = []
    for number, goods in enumerate(GOODS, start=1):
        text = " ".join(list_section_clauses(number, goods))
        offset = text.rindex(" within") if number % 2 == 0 else len(text)
        sections.append(
            f"{text[:offset]}\n\n{format_footer(number)}\n\n\n\n\n\n{text[offset:]}\n\n"
        )
    return "".join(sections)


def read_clauses(name):
    path = DIRECTORY / name
    return extract_clauses(path.read_bytes(), suffix=path.suffix, encoding="")


@pytest.mark.parametrize("suffix", [".docx", ".pdf"])
@pytest.mark.parametrize(("name", "running_lines"), [("footers", [FOOTER]), ("page_numbers", [])])
def test_earlier_pagination_does_not_change_clauses(name, running_lines, suffix):
    sections = (list_section_clauses(*item) for item in enumerate(GOODS, start=1))
    expected = [clause for section in sections for clause in section]
    assert read_clauses(name + suffix) == expected + running_lines


@pytest.mark.parametrize("suffix", [".docx", ".pdf"])
def test_hidden_styles_give_the_printed_text(suffix):
    assert read_clauses("hidden" + suffix) == ["Supplier shall be liable.", "Fees apply."]


def test_repeated_heading_stays_as_its_own_paragraph():
    lines = [line for goods in GOODS for line in ("Deliverables", f"The Buyer gets {goods}.")]
    body, running_lines = separate_embedded_lines(lines)
    assert (list(filter(None, body)), running_lines) == (lines, [])
    assert body[:3] == ["", "Deliverables", ""]


def test_repeated_prose_is_a_footer_only_if_it_also_stands_between_sentences():
    prose = "Buyer has requested confidential treatment of"
    page = " The fees are due." * 60
    lines = [line for goods in GOODS for line in (f"For {goods}", prose, f"{goods} only.{page}")]
    assert separate_embedded_lines(lines) == (lines, [])
    assert separate_embedded_lines([*lines, prose, "Fees apply."])[1] == [prose]


@pytest.mark.parametrize(
    ("first_line", "sentence_count"), [("Data", 0), ("Not", 0), ("Not", 60), ("12", 60)]
)
@pytest.mark.parametrize("next_line", ["included", "Included"])
def test_first_line_of_a_wrapped_cell_is_no_footer(first_line, sentence_count, next_line):
    text = "The fees are due. " * sentence_count
    lines = [line for goods in GOODS for line in (f"{text}For {goods}", first_line, next_line)]
    body, running_lines = separate_embedded_lines(lines)
    assert (list(filter(None, body)), running_lines) == (lines, [])
    assert body == lines or first_line == "Data"


@pytest.mark.parametrize("first_line", ["Data", "No Data"])
def test_first_line_of_cells_a_page_apart_is_listed(recorder, first_line):
    text = "The fees are due. " * 60
    lines = [line for goods in GOODS for line in (f"{text}For {goods}", first_line, "backup")]
    extract_clauses("\n".join(lines).encode(), suffix=".txt", encoding="utf-8")
    assert recorder.list_omissions() == [("repeated", 0, first_line)] * (len(GOODS) - 1)
    assert "moved" in recorder.find_guess_reasons(first_line)


@pytest.mark.parametrize(
    "footer", ["10458932.4", "48231234.2 QUILLON", "2024 Lease", "Exclusive License"]
)
def test_footer_with_a_number_or_a_protected_word_leaves_sentences(footer):
    text = "The fees are due. " * 60
    lines = [line for goods in GOODS for line in (f"{text}For {goods}", footer, "are due.")]
    assert separate_embedded_lines([*lines, footer, "Fees apply."])[1] == [footer]


def write_office_files(source_directory):
    (source_directory / "footers.txt").write_text(build_paginated_text(lambda _: FOOTER))
    (source_directory / "page_numbers.txt").write_text(build_paginated_text(str))
    document = docx.Document()
    document.styles.add_style("Concealed", WD_STYLE_TYPE.CHARACTER).font.hidden = True
    document.styles.add_style("Drafting Note", WD_STYLE_TYPE.PARAGRAPH).font.hidden = True
    paragraph = document.add_paragraph("Supplier shall ")
    paragraph.add_run("not ", "Concealed")
    paragraph.add_run("be liable.")
    document.add_paragraph("Ask for a cap.", "Drafting Note")
    document.add_paragraph("Fees apply.")
    document.save(source_directory / "hidden.docx")
    source_paths = list(source_directory.iterdir())
    profile = f"-env:UserInstallation={(source_directory / 'profile').as_uri()}"
    for file_type in ("docx", "pdf"):
        options = ["--headless", "--convert-to", file_type, "--outdir", DIRECTORY]
        subprocess.run(["soffice", profile, *options, *source_paths], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_office_files(Path(directory))

"""Every word of a generated file is in a clause or in a listed omission, and no secret is quoted.

The words come from another reader than the product's: pypdf, ElementTree or `str.split`.
"""

import re
import zipfile
from collections import Counter
from io import BytesIO
from itertools import count
from random import Random
from xml.etree import ElementTree

import docx
import msgspec
import pypdf
import pytest
from docx.oxml import OxmlElement
from docx.oxml.ns import qn
from docx.shared import RGBColor
from reportlab.pdfgen.canvas import Canvas

from tests.review.test_visible_text import FOOTERS, generate_pages
from venire.review.extraction.clauses import extract_content
from venire.review.omissions import is_omission_notice

SEED_COUNT = 40
WORD = re.compile(r"[^\W_]+")


class Markers:
    """Unique words, each with the reason and the page of its expected omission."""

    def __init__(self):
        self.secrets, self.quotations, self._numbers = {}, {}, count(1)

    def create_word(self, reason, page):
        word = f"Zq{next(self._numbers)}x"
        (self.quotations if reason == "struck" else self.secrets)[word] = reason, page
        return word


def write_text(pages, random, markers):
    footer, separator = (
        random.choice(FOOTERS),
        random.choice(["\n\f", "\n" * 6, "\n\n", "\n<PAGE>\n"]),
    )
    header = random.choice(["", "Quillon Lease\n\n"])
    return separator.join(
        header + "\n".join([*page, "", footer.format(number)])
        for number, page in enumerate(pages, start=1)
    ).encode()


def read_text_words(content):
    return [WORD.findall(content.decode())]


def add_word_run(document, paragraph, kind, word):
    run = paragraph.add_run(f" {word} " if kind != "comment" else " ")
    if kind == "comment":
        document.add_comment(run, word)
    elif kind == "deleted":
        run._r.addprevious(deletion := OxmlElement("w:del"))
        deletion.append(run._r)
        run._r.find(qn("w:t")).tag = qn("w:delText")
    run.font.strike = kind in ("struck", "white struck", "vanished struck")
    run.font.hidden = kind.startswith("vanished")
    if kind.startswith("white"):
        run.font.color.rgb = RGBColor(255, 255, 255)


def write_word(pages, random, markers):
    document = docx.Document()
    section = document.sections[0]
    section.header.add_paragraph("Quillon Lease")
    section.footer.add_paragraph(random.choice(["Page 1", "Quillon Lease"]))
    section.even_page_header.add_paragraph(markers.create_word("hidden", 0))
    kinds = ["struck", "deleted", "comment", "white", "vanished", "white struck", "vanished struck"]
    footer = random.choice(FOOTERS)
    for number, page in enumerate(pages, start=1):
        for index, line in enumerate([*page, footer.format(number)]):
            is_cell = random.random() < 0.2
            owner = document.add_table(1, 2).cell(0, random.randrange(2)) if is_cell else document
            paragraph = owner.add_paragraph()
            if number > 1 and index == 0:
                paragraph.add_run()._r.append(OxmlElement("w:lastRenderedPageBreak"))
            paragraph.add_run(line)
            if random.random() < 0.3:
                kind = random.choice(kinds)
                reason = kind if kind in kinds[:3] else "hidden"
                word = markers.create_word(reason, number if len(pages) > 1 else 0)
                add_word_run(document, paragraph, kind, word)
    document.save(buffer := BytesIO())
    return buffer.getvalue()


def read_word_words(content):
    with zipfile.ZipFile(BytesIO(content)) as archive:
        names = [name for name in archive.namelist() if re.fullmatch(r"word/\w+\.xml", name)]
        roots = [ElementTree.fromstring(archive.read(name)) for name in names]
    tags = (qn("w:t"), qn("w:delText"))
    texts = [item.text or "" for root in roots for item in root.iter() if item.tag in tags]
    return [WORD.findall(" ".join(texts))]


def draw_marker(canvas, x, y, kind, word):
    width = canvas.stringWidth(word)
    if kind == "comment":
        canvas.textAnnotation(word, Rect=(560, y, 570, y + 10))
        return
    canvas.setFillGray(kind == "white")
    canvas.drawString(-200 if kind == "outside" else x, y, word)
    canvas.setFillGray(0)
    if kind == "struck":
        canvas.line(x, y + 3.5, x + width, y + 3.5)
    elif kind == "covered":
        canvas.rect(x - 1, y - 4, width + 2, 15, stroke=False, fill=True)


def write_pdf(pages, random, markers):
    canvas = Canvas(None)
    footer = random.choice([*FOOTERS, "A-{}", "{}."])
    header, has_line_numbers = random.choice(["", "Quillon Lease"]), random.random() < 0.3
    for number, page in enumerate(pages, start=1):
        canvas.drawString(110, 810, header)
        for index, line in enumerate(page):
            canvas.drawString(110, y := 740 - 22 * index, line)
            if random.random() < 0.15:
                kind = random.choice(["struck", "comment", "white", "covered", "outside"])
                word = markers.create_word(
                    kind if kind in ("struck", "comment") else "hidden", number
                )
                draw_marker(canvas, 110 + canvas.stringWidth(f"{line} "), y, kind, word)
        for index in range(len(page) * has_line_numbers):
            canvas.drawString(60, 740 - 22 * index, str(index + 1))
        canvas.drawString(300, 30, footer.format(number))
        canvas.showPage()
    return canvas.getpdfdata()


def read_pdf_words(content):
    """Return the words of each page."""
    pages = []
    for page in pypdf.PdfReader(BytesIO(content)).pages:
        texts = [str(item.get_object()["/Contents"]) for item in page.get("/Annots", ())]
        operations = page.get_contents().operations
        texts += [operands[0] for operands, operator in operations if operator == b"Tj"]
        pages.append(WORD.findall(" ".join(texts)))
    return pages


@pytest.mark.parametrize(
    ("suffix", "write_file", "read_words", "expected_reasons"),
    [
        (".txt", write_text, read_text_words, "page_number repeated"),
        (
            ".docx",
            write_word,
            read_word_words,
            "comment deleted hidden page_number repeated struck",
        ),
        (
            ".pdf",
            write_pdf,
            read_pdf_words,
            "comment hidden line_number page_number repeated struck",
        ),
    ],
)
def test_every_word_is_in_a_clause_or_an_omission(suffix, write_file, read_words, expected_reasons):
    reasons = set()
    for seed in range(SEED_COUNT):
        random, markers = Random(seed), Markers()
        content = write_file(generate_pages(random), random, markers)
        clauses, reading, _, _ = extract_content(content, suffix=suffix, encoding="utf-8")
        text = " ".join(clause for clause in clauses if not is_omission_notice(clause))
        text += "".join(f" {omission.text}" for omission in reading.omissions)
        pages = read_words(content)
        file_words = Counter(word for page in pages for word in page)
        listed_words = Counter(WORD.findall(text.replace("[empty]", "")))
        assert listed_words + Counter(list(markers.secrets)) == file_words, f"{seed=}"
        entries = {(omission.reason, omission.page) for omission in reading.omissions}
        assert set(markers.secrets.values()) <= entries, f"{seed=}"
        assert not any(word.encode() in msgspec.json.encode(reading) for word in markers.secrets)
        for omission in reading.omissions:
            words = WORD.findall(omission.text)
            assert suffix != ".pdf" or set(words) <= set(pages[omission.page - 1]), f"{seed=}"
            for word in markers.quotations.keys() & words:
                assert markers.quotations.pop(word) == (omission.reason, omission.page), f"{seed=}"
        assert markers.quotations == {}, f"{seed=}"
        reasons |= {omission.reason for omission in reading.omissions}
    assert sorted(reasons) == expected_reasons.split()

"""Every visible word of a generated document is in a clause, in its order, or under a notice."""

import textwrap
from io import BytesIO
from random import Random

import docx
import pytest
from PIL import Image, ImageDraw
from reportlab.lib.utils import ImageReader
from reportlab.pdfgen.canvas import Canvas

from tests.review.documents import PARAGRAPHS, extract_clauses
from venire.review.omissions import is_omission_notice

LABELS = ["Notice in months:", "Amendment No.", "Quantity", "Warranty in years"]
WORDS = sorted({word for text in PARAGRAPHS for word in text.split() if word.isalpha()})
FOOTERS = ["", "{}", "Page {}", "- {} -", "Lease {}", "Draft"]


def generate_pages(random):
    """Return the lines of each page. Values near its edges rise with the page number."""
    page_count, offset = random.randint(1, 6), random.randint(2, 9)
    first_label, last_label = random.sample(LABELS, 2)
    has_first_value, value_style = random.random() < 0.5, random.randrange(3)
    pages = []
    for number in range(1, page_count + 1):
        lines = [f"{first_label} {number}"] * has_first_value
        for _ in range(random.randint(1, 5)):
            sentence = " ".join(["The", *random.choices(WORDS, k=random.randint(5, 40))]) + "."
            lines += textwrap.wrap(sentence, 60)
        value = str(number + offset)
        endings = [[], [f"{last_label} {value}"], [f"{last_label} of lot {number}0", value]]
        pages.append(lines + endings[value_style])
    return pages


def write_text(pages, footer, random):
    texts = ["\n".join([*page, "", footer.format(number)]) for number, page in enumerate(pages, 1)]
    return random.choice(["\n\f", "\n" * 6, "\n\n"]).join(texts).encode(), []


def write_word(pages, footer, random):
    document = docx.Document()
    document.sections[0].footer.add_paragraph(footer.format(1))
    for line in (line for page in pages for line in page):
        if random.random() < 0.2:
            cells = document.add_table(1, 3).rows[0].cells
            cells[random.randrange(2)].text, _, cells[2].text = line.partition(" ")
        else:
            document.add_paragraph(line)
    document.save(buffer := BytesIO())
    return buffer.getvalue(), []


def write_pdf(pages, footer, random):
    """Also return the notices for the lines that are drawn as images."""
    canvas, notices = Canvas(None, pagesize=(800, 800)), []
    angle = random.choice([0, 0, 90, 180, 270])
    for number, page in enumerate(pages, start=1):
        canvas.setPageRotation(angle)
        canvas.translate(400, 400)
        canvas.rotate(angle)
        canvas.translate(-400, -400)
        canvas.setFont(
            random.choice(["Helvetica", "Times-Roman", "Courier"]), random.randint(9, 12)
        )
        positioned_words = []
        for index, line in enumerate(page):
            y, words = 740 - 22 * index, line.split()
            if len(words) < 5 or random.random() < 0.7:
                canvas.drawString(72, y, line)
                continue
            # One word is a field's value, or is stored after the rest of the page.
            cut = random.randrange(1, len(words) - 1)
            x = 72 + canvas.stringWidth(" ".join(words[:cut]) + " ")
            width = canvas.stringWidth(words[cut] + " ")
            canvas.drawString(72, y, " ".join(words[:cut]))
            canvas.drawString(x + width, y, " ".join(words[cut + 1 :]))
            if angle == 0 and random.random() < 0.5:
                canvas.acroForm.textfield(
                    value=words[cut],
                    x=x,
                    y=y - 2,
                    width=width,
                    height=10,
                    fontSize=5,
                    borderWidth=0,
                )
            else:
                positioned_words.append((x, y, words[cut]))
        for item in positioned_words:
            canvas.drawString(*item)
        if random.random() < 0.2:
            ImageDraw.Draw(image := Image.new("L", (90, 15), 255)).text(
                (2, 2), f"Term {number}", fill=0
            )
            canvas.drawImage(ImageReader(image), 600, 400, 90, 15)
            notices.append(f"[Not reviewed: an image on page {number}.]")
        canvas.drawString(390, 30, footer.format(number))
        canvas.showPage()
    return canvas.getpdfdata(), notices


@pytest.mark.parametrize(
    ("suffix", "write_file"), [(".txt", write_text), (".docx", write_word), (".pdf", write_pdf)]
)
def test_visible_words_are_read_in_order_or_recorded(suffix, write_file):
    for seed in range(60):
        random = Random(seed)
        pages = generate_pages(random)
        content, notices = write_file(pages, random.choice(FOOTERS), random)
        clauses = extract_clauses(content, suffix=suffix, encoding="utf-8")
        assert list(filter(is_omission_notice, clauses)) == notices, f"{seed=}"
        words = iter(" ".join(clauses).split())
        # Each test for membership consumes `words` up to its match.
        lost_words = [
            word for page in pages for line in page for word in line.split() if word not in words
        ]
        assert lost_words[:5] == [], f"{seed=}"

"""Seeded fuzzing of extraction. For a long run: python -m tests.review.fuzzing SEED_COUNT

Each file holds unique markers. It must be rejected with DocumentError, or give every marker, or
give a notice of omission.
"""

import re
import sys
import zipfile
import zlib
from collections import Counter
from copy import deepcopy
from random import Random

from docx.oxml.ns import qn
from lxml import etree

from tests.review import pdf_files, word_files
from tests.review.documents import extract_clauses
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.review.errors import DocumentError
from venire.review.omissions import list_omissions
from venire.review.sections import assign_sections

MARKERS = [f"term{letter}x" for letter in "abcdefghijkl"]
NUMBERS = ["", "0", "-1", "1", "3", "9", "1001", "2025", "2147483648", "9" * 5000, "1e9", "\u0663"]
TOKENS = [
    *NUMBERS,
    *("Section", "Exhibit", "A.", "1001.", "2025.", "2.3", "(a)", "Inc.", "pay.", "The", "; and"),
    *("Page 2 of 3", "\n\n2\n\n", "\n<PAGE>\n", "\n" * 5, "-----", "[Not reviewed: an image"),
    *'\n\n\n\f\f\r\t|:.-"\x1c\x85\xa0\xad\xb2\u0301\u200b\u2028\u202e\ufb03\ufeff\U0001f4dc',
]
WRAPPER_TAGS = "p r tbl tr tc sdt sdtContent ins moveTo hyperlink fldSimple txbxContent unknown"
COMPRESSIONS = [zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED, zipfile.ZIP_BZIP2, zipfile.ZIP_LZMA]


def mutate_bytes(random, content):
    start = random.randrange(len(content))
    length = random.choice([1, 1, 2, 4, 32])
    replacement = random.choice([random.randbytes(length), b"\xff" * length, bytes(length), b""])
    tail = b"" if random.random() < 0.1 else content[start + length :]
    return content[:start] + replacement + tail


def generate_text_file(random):
    tokens = MARKERS + random.choices(TOKENS, k=random.randrange(150))
    random.shuffle(tokens)
    # The space after a marker keeps a combining mark from changing its last letter.
    text = "".join(token + " " * (token in MARKERS or random.random() < 0.7) for token in tokens)
    content = text.encode(random.choice(["utf-8", "utf-8-sig", "utf-16"]))
    return (mutate_bytes(random, content), []) if random.random() < 0.2 else (content, MARKERS)


def mutate_xml(random, content):
    """Change the structure and values of a part, and keep the text of its `w:t` elements."""
    root = etree.fromstring(content)
    for _ in range(random.randrange(5)):
        element = random.choice(root.findall(".//*"))
        match random.randrange(5):
            case 0:
                element.addnext(deepcopy(element))
            case 1:
                for _ in range(random.choice([1, 1, 1, 2, 3, 100, 300])):
                    wrapper = etree.Element(qn(f"w:{random.choice(WRAPPER_TAGS.split())}"))
                    element.addnext(wrapper)
                    wrapper.append(element)
            case 2:
                for child in element.findall("*"):
                    element.addprevious(child)
            case 3:
                for name in element.attrib:
                    element.set(name, random.choice([*NUMBERS, "%1" * 99, "Cyclic", "lowerRoman"]))
            case 4:
                comment = etree.Comment("comment")
                element.text, comment.tail = None, element.text
                element.insert(0, comment)
    return etree.tostring(root)


def generate_word_file(random):
    properties = ["", '<w:pStyle w:val="Derived"/>']
    properties += [word_files.build_list_reference(1 + index % 2, index) for index in range(4)]
    footnote, *blocks = (
        word_files.build_paragraph(f"Pay {marker}.", random.choice(properties))
        for marker in MARKERS
    )
    parts = word_files.build_parts(
        f"{''.join(blocks[3:])}<w:tbl>{word_files.build_row(*blocks[:3])}</w:tbl>"
        '<w:p><w:r><w:footnoteReference w:id="1"/></w:r></w:p>',
        numbering=word_files.NUMBERING,
        styles=word_files.STYLES,
        footnotes=f'<w:footnote w:id="1">{footnote}</w:footnote>',
    )
    for name in sorted({"word/document.xml", random.choice(list(parts))}):
        parts[name] = mutate_xml(random, parts[name])
    if random.random() < 0.1:
        del parts[random.choice(list(parts))]
    content = word_files.build_archive(parts.items(), random.choice(COMPRESSIONS))
    return mutate_bytes(random, content) if random.random() < 0.3 else content, MARKERS


def generate_pdf_file(random):
    page_data = zlib.compress(pdf_files.draw_lines(*MARKERS[:8]) + b"1 0 0 1 0 -300 cm /X Do")
    form_data = zlib.compress(pdf_files.draw_lines(*MARKERS[8:]))
    page_data, form_data = (
        mutate_bytes(random, data) if random.random() < 0.25 else data
        for data in (page_data, form_data)
    )
    content = pdf_files.build_pdf(
        pdf_files.build_stream(page_data, pdf_files.FLATE),
        pdf_files.build_stream(form_data, pdf_files.FLATE + b"/Subtype/Form/BBox[0 0 612 792]"),
    )
    if random.random() < 0.5:
        return content, MARKERS
    # No checksum covers these changes, which can give a valid file with other text.
    for _ in range(random.randrange(4)):
        token, other_token = random.sample(list(re.finditer(rb"/\w+|\d+", content)), 2)
        replacement = random.choice([other_token[0], random.choice(NUMBERS).encode(), b"[" * 999])
        content = content[: token.start()] + replacement + content[token.end() :]
    return mutate_bytes(random, content) if random.random() < 0.5 else content, []


GENERATORS = {".txt": generate_text_file, ".docx": generate_word_file, ".pdf": generate_pdf_file}


def check_file(content, suffix, expected_markers):
    try:
        clauses = extract_clauses(content, suffix=suffix, encoding="utf-8")
    except DocumentError as error:
        assert str(error).isprintable()
        return "rejected"
    assert all(0 < len(clause.encode()) <= MAX_TEXT_SIZE_BYTES for clause in clauses)
    assert len(list(assign_sections(clauses))) == len(clauses)
    if list_omissions(clauses):
        return "notice"
    assert [marker for marker in expected_markers if marker not in "".join(clauses)] == []
    return "complete"


def count_outcomes(suffix, seed_count):
    outcome_counts = Counter()
    for seed in range(seed_count):
        content, expected_markers = GENERATORS[suffix](Random(seed))
        try:
            outcome_counts[check_file(content, suffix, expected_markers)] += 1
        except Exception as error:
            error.add_note(f"{suffix=}, {seed=}")
            raise
    return outcome_counts


if __name__ == "__main__":
    for suffix in GENERATORS:
        print(suffix, dict(count_outcomes(suffix, int(sys.argv[1]))))

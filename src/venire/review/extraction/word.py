"""Paragraphs of a .docx file, as it prints with every tracked change accepted."""

import zipfile
import zlib
from collections.abc import Iterator
from io import BytesIO
from typing import Final

import docx
from docx.document import Document
from docx.opc.constants import RELATIONSHIP_TYPE
from docx.oxml.ns import qn
from docx.oxml.parser import parse_xml

from venire.review.errors import DocumentError
from venire.review.extraction.numbering import Element, ParagraphNumbering, is_enabled
from venire.review.limits import MAX_FILE_SIZE_BYTES, check_character_count
from venire.review.structure import CELL_SEPARATOR

_PARAGRAPH, _RUN, _TEXT, _ROW, _CELL = map(qn, ("w:p", "w:r", "w:t", "w:tr", "w:tc"))
_TEXT_BOX: Final = qn("w:txbxContent")
_SKIPPED_TAGS: Final = {
    *map(qn, ("w:del", "w:moveFrom", "w:pPr", "w:rPr")),
    # A second copy of a text box, for older readers.
    "{http://schemas.openxmlformats.org/markup-compatibility/2006}Fallback",
}
_CHARACTERS: Final = {
    **dict.fromkeys(map(qn, ("w:tab", "w:ptab", "w:br", "w:cr")), " "),
    qn("w:noBreakHyphen"): "-",
    # A symbol's code has a meaning only in its font.
    qn("w:sym"): "\N{REPLACEMENT CHARACTER}",
}
# What zipfile, lxml (SyntaxError) and python-docx raise for malformed input.
_PARSE_ERRORS: Final = (
    zipfile.BadZipFile,
    zlib.error,
    AttributeError,
    EOFError,
    KeyError,
    RuntimeError,
    SyntaxError,
    ValueError,
)


def extract_word_paragraphs(content: bytes) -> list[str]:
    """Return the paragraphs and table rows of the body, then the footnotes and endnotes."""
    try:
        with zipfile.ZipFile(BytesIO(content)) as archive:
            if sum(member.file_size for member in archive.infolist()) > MAX_FILE_SIZE_BYTES:
                raise DocumentError(f"the file expands to more than {MAX_FILE_SIZE_BYTES=}")
        paragraphs = list(_read_document(docx.Document(BytesIO(content))))
    except _PARSE_ERRORS as error:
        raise DocumentError(f"the file is damaged, encrypted or not a .docx: {error}") from error
    check_character_count(sum(map(len, paragraphs)))
    return paragraphs


def _read_document(document: Document) -> Iterator[str]:
    if document.element.find(f".//{qn('w:altChunk')}") is not None:
        raise DocumentError("the file embeds unconverted content: open it in Word and save it")
    numbering = ParagraphNumbering(
        definitions=_parse_part(document, RELATIONSHIP_TYPE.NUMBERING),
        styles=_parse_part(document, RELATIONSHIP_TYPE.STYLES),
    )
    yield from _read_blocks(document.element, numbering)
    for relationship_type in (RELATIONSHIP_TYPE.FOOTNOTES, RELATIONSHIP_TYPE.ENDNOTES):
        yield from _read_blocks(_parse_part(document, relationship_type), numbering)


def _parse_part(document: Document, relationship_type: str) -> Element:
    """Return the root element of a part, or an empty element if the document lacks that part."""
    try:
        return parse_xml(document.part.part_related_by(relationship_type).blob)
    except KeyError:
        return parse_xml("<empty/>")


def _find_outermost(parent: Element, *tags: str) -> Iterator[Element]:
    """Yield descendants with one of `tags`, through links, insertions and content controls."""
    for child in parent:
        if child.tag in tags:
            yield child
        elif child.tag not in _SKIPPED_TAGS:
            yield from _find_outermost(child, *tags)


def _read_blocks(parent: Element, numbering: ParagraphNumbering) -> Iterator[str]:
    fragments: list[str] = []
    for block in _find_outermost(parent, _PARAGRAPH, _ROW):
        if block.tag == _ROW:
            yield from _read_row(block, numbering)
            continue
        fragments += map(_read_run, _find_outermost(block, _RUN))
        # A paragraph whose mark is deleted merges into the next and takes no number.
        if not any(is_enabled(block, f"w:pPr/w:rPr/w:{tag}") for tag in ("del", "moveFrom")):
            yield f"{numbering.assign_label(block)} {''.join(fragments)}".strip()
            fragments = []
        for text_box in _find_outermost(block, _TEXT_BOX):
            yield from _read_blocks(text_box, numbering)
    if fragments:
        yield "".join(fragments)


def _read_row(row: Element, numbering: ParagraphNumbering) -> Iterator[str]:
    if is_enabled(row, "w:trPr/w:del"):
        return
    # A cell's first paragraph continues the row. Its other paragraphs stay separate.
    texts: list[str] = []
    for cell in _find_outermost(row, _CELL):
        for index, paragraph in enumerate(filter(None, _read_blocks(cell, numbering))):
            if index > 0:
                yield CELL_SEPARATOR.join(texts)
                texts = []
            texts.append(paragraph)
    yield CELL_SEPARATOR.join(texts)


def _read_run(run: Element) -> str:
    if is_enabled(run, "w:rPr/w:vanish"):
        return ""
    return "".join(
        (child.text or "") if child.tag == _TEXT else _CHARACTERS.get(child.tag, "")
        for child in run
    )

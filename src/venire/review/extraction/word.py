"""Paragraphs of a .docx file, as it prints with every tracked change accepted."""

import zipfile
import zlib
from collections.abc import Iterator
from typing import Final

from docx.document import Document
from docx.opc.constants import RELATIONSHIP_TYPE
from docx.oxml.ns import qn
from docx.oxml.parser import parse_xml

from venire.review.errors import DocumentError
from venire.review.extraction.numbering import Element, ParagraphNumbering, get_value, is_enabled
from venire.review.extraction.package import open_word_document
from venire.review.extraction.pagination import is_page_number
from venire.review.limits import check_character_count
from venire.review.structure import CELL_SEPARATOR, format_omission_notice

_PARAGRAPH, _RUN, _TEXT, _ROW, _CELL = map(qn, ("w:p", "w:r", "w:t", "w:tr", "w:tc"))
_TEXT_BOX, _EQUATION, _RUBY, _FORM_FIELD = map(
    qn, ("w:txbxContent", "m:oMath", "w:ruby", "w:ffData")
)
_VML: Final = "{urn:schemas-microsoft-com:vml}"
# Content that can hold terms and is not read. A notice follows its paragraph.
_OMISSIONS: Final = {
    _EQUATION: "an equation",
    qn("w:object"): "an embedded object",
    qn("c:chart"): "a chart",
    qn("dgm:relIds"): "a diagram",
    qn("pic:pic"): "an image",
    f"{_VML}imagedata": "an image",
    "{http://schemas.microsoft.com/office/drawing/2014/chartex}chart": "a chart",
}
# WordArt and watermarks.
_TEXT_PATH: Final = f"{_VML}textpath"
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
    """Return the paragraphs and table rows of the body, then notes, headers and footers."""
    try:
        paragraphs = list(_read_document(open_word_document(content)))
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
    yield from dict.fromkeys(_read_running_paragraphs(document, numbering))


def _read_running_paragraphs(document: Document, numbering: ParagraphNumbering) -> Iterator[str]:
    references = document.element.iter(qn("w:headerReference"), qn("w:footerReference"))
    for part in dict.fromkeys(
        document.part.related_parts[item.get(qn("r:id"))] for item in references
    ):
        root = parse_xml(part.blob)
        # A logo needs no notice.
        for image in list(root.iter(qn("pic:pic"), f"{_VML}imagedata")):
            image.getparent().remove(image)
        yield from (text for text in _read_blocks(root, numbering) if not is_page_number(text))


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
        fragments += map(_read_run, _find_outermost(block, _RUN, _EQUATION))
        # A paragraph whose mark is deleted merges into the next and takes no number.
        if not any(is_enabled(block, f"w:pPr/w:rPr/w:{tag}") for tag in ("del", "moveFrom")):
            yield f"{numbering.assign_label(block)} {''.join(fragments)}".strip()
            fragments = []
        yield from _read_drawings(block, numbering)
    if fragments:
        yield "".join(fragments)


def _read_drawings(paragraph: Element, numbering: ParagraphNumbering) -> Iterator[str]:
    for element in _find_outermost(paragraph, _TEXT_BOX, _TEXT_PATH, *_OMISSIONS):
        if element.tag == _TEXT_BOX:
            yield from _read_blocks(element, numbering)
        elif element.tag == _TEXT_PATH:
            yield element.get("string", "")
        else:
            yield format_omission_notice(_OMISSIONS[element.tag])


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
    return "[equation]" if run.tag == _EQUATION else "".join(map(_read_run_child, run))


def _read_run_child(child: Element) -> str:
    if child.tag == _TEXT:
        return child.text or ""
    if child.tag == _RUBY:
        # The other child is a pronunciation guide.
        return "".join(map(_read_run, child.iterfind(f"{qn('w:rubyBase')}//{_RUN}")))
    if (field := child.find(_FORM_FIELD)) is not None:
        return _read_form_field(field)
    return _CHARACTERS.get(child.tag, "")


def _read_form_field(field: Element) -> str:
    """Return the state of a legacy check box or drop-down list, which no run holds."""
    if (box := field.find(qn("w:checkBox"))) is not None:
        path = "w:default" if get_value(box, "w:checked") is None else "w:checked"
        return "\N{BALLOT BOX WITH X}" if is_enabled(box, path) else "\N{BALLOT BOX}"
    entries = [str(entry.get(qn("w:val"), "")) for entry in field.iter(qn("w:listEntry"))]
    index = get_value(field, "w:ddList/w:result") or get_value(field, "w:ddList/w:default")
    return dict(enumerate(entries)).get(int(index or 0), "")

"""Paragraphs of a .docx file, as it prints with every tracked change accepted."""

import lzma
import re
import zipfile
import zlib
from collections.abc import Iterable, Iterator
from itertools import chain, repeat
from typing import Final, NamedTuple

from docx.document import Document
from docx.opc.constants import RELATIONSHIP_TYPE
from docx.oxml.ns import qn
from docx.oxml.parser import parse_xml

from venire.review.errors import DocumentError
from venire.review.extraction.elements import VML, Element, get_value, is_enabled, parse_integer
from venire.review.extraction.numbering import ParagraphNumbering
from venire.review.extraction.package import open_word_document
from venire.review.extraction.pagination import is_page_number
from venire.review.extraction.provenance import Extraction, SourceLine
from venire.review.extraction.repagination import separate_embedded_lines
from venire.review.extraction.styles import StyleSheet
from venire.review.extraction.symbols import format_superscript
from venire.review.extraction.visibility import TextVisibility, check_covering_shapes
from venire.review.extraction.word_covers import remove_covered_text, remove_hidden_drawings
from venire.review.extraction.word_fields import ComputedText, list_related_parts
from venire.review.extraction.word_provenance import StoredTexts
from venire.review.extraction.word_tables import Cell, Row, format_rows
from venire.review.limits import check_character_count
from venire.review.omissions import format_omission_notice

_PARAGRAPH, _RUN, _TEXT, _ROW, _CELL = map(qn, ("w:p", "w:r", "w:t", "w:tr", "w:tc"))
_TABLE, _GRAPHIC = map(qn, ("w:tbl", "a:graphicData"))
_TEXT_BOX, _EQUATION, _FORM_FIELD = map(qn, ("w:txbxContent", "m:oMath", "w:ffData"))
_UNCONVERTED_CONTENT, _DRAWING_PARAGRAPH = map(qn, ("w:altChunk", "a:p"))
_COMPATIBILITY: Final = "{http://schemas.openxmlformats.org/markup-compatibility/2006}"
_ALTERNATE_CONTENT: Final = f"{_COMPATIBILITY}AlternateContent"
# WordArt and watermarks.
_TEXT_PATH: Final = f"{VML}textpath"
_IMAGE_TAGS: Final = (qn("pic:pic"), qn("a:blip"), f"{VML}imagedata")
# A run or an equation outside any paragraph is read as a paragraph.
_BLOCK_TAGS: Final = (_PARAGRAPH, _TABLE, _ROW, _RUN, _TEXT, _EQUATION, _UNCONVERTED_CONTENT)
# Content that can hold terms and is not read. A notice follows its paragraph.
_OMISSIONS: Final = {
    **dict.fromkeys(_IMAGE_TAGS, "an image"),
    **dict.fromkeys(map(qn, ("w:contentPart", "w14:contentPart")), "handwriting"),
    _EQUATION: "an equation",
    qn("w:object"): "an embedded object",
    qn("w:subDoc"): "a linked document",
    qn("c:chart"): "a chart",
    qn("dgm:relIds"): "a diagram",
    "{http://schemas.microsoft.com/office/drawing/2014/chartex}chart": "a chart",
}
_KNOWN_GRAPHIC: Final = re.compile(
    r"/(?:wordprocessing[A-Z]\w+|picture|chart|chartex|diagram|lockedCanvas)$"
)
_DRAWING_TAGS: Final = {_TEXT_BOX, _TEXT_PATH, _DRAWING_PARAGRAPH, *_OMISSIONS}
_ID: Final = qn("w:id")
_NOTE_RELATIONSHIPS: Final = {
    qn("w:footnoteReference"): RELATIONSHIP_TYPE.FOOTNOTES,
    qn("w:endnoteReference"): RELATIONSHIP_TYPE.ENDNOTES,
}
_DELETION_TAGS: Final = (qn("w:del"), qn("w:moveFrom"))
_SKIPPED_TAGS: Final = {
    *_DELETION_TAGS,
    *map(qn, ("w:pPr", "w:rPr")),
    # A pronunciation guide.
    qn("w:rt"),
    # A second copy of a text box, for older readers.
    f"{_COMPATIBILITY}Fallback",
}
_SUBSTITUTES: Final = {
    **dict.fromkeys(map(qn, ("w:tab", "w:ptab", "w:br", "w:cr")), " "),
    qn("w:noBreakHyphen"): "-",
    _EQUATION: "[equation]",
}
# The `code` of the syntax error with which lxml reports a failed allocation.
_XML_ERR_NO_MEMORY: Final = 2
# What zipfile, lxml (SyntaxError) and python-docx raise for malformed input.
_PARSE_ERRORS: Final = (
    lzma.LZMAError,
    zipfile.BadZipFile,
    zlib.error,
    AttributeError,
    EOFError,
    KeyError,
    OSError,
    RuntimeError,
    SyntaxError,
    TypeError,
    ValueError,
)


class _Formatting(NamedTuple):
    numbering: ParagraphNumbering
    visibility: TextVisibility
    computed_text: ComputedText
    stored_texts: StoredTexts


def extract_word_lines(content: bytes) -> Extraction:
    """Return the paragraphs and table rows of the body, then notes, headers and footers."""
    source_lines, stored_texts = [], StoredTexts()
    paragraphs: list[str] = []
    character_count = 0
    try:
        for text, is_kept in _read_document(open_word_document(content), stored_texts):
            if text:
                source_lines.append(line := SourceLine(text))
                paragraphs += [line] * is_kept
                check_character_count(character_count := character_count + len(text))
    except _PARSE_ERRORS as error:
        if getattr(error, "code", None) == _XML_ERR_NO_MEMORY:
            raise MemoryError from error
        # The cause can quote a part's name, which must not control a terminal.
        message = f"the file is damaged, encrypted or not a .docx: {str(error)!r:.300}"
        raise DocumentError(message) from error
    body, running_lines = separate_embedded_lines(paragraphs)
    stored_texts.annotate_lines(source_lines)
    return Extraction(source_lines, body, body, running_lines)


def _read_document(document: Document, stored_texts: StoredTexts) -> Iterator[tuple[str, bool]]:
    """Yield each paragraph, and whether it is neither a page number nor a repeated header."""
    styles = StyleSheet(_parse_part(document, RELATIONSHIP_TYPE.STYLES))
    definitions = _parse_part(document, RELATIONSHIP_TYPE.NUMBERING)
    formatting = _Formatting(
        ParagraphNumbering(definitions=definitions, styles=styles),
        TextVisibility(styles, stored_texts.struck),
        ComputedText(document, stored_texts.replaced),
        stored_texts,
    )
    all_references = _identify_notes(document.element.iter(*_NOTE_RELATIONSHIPS))
    stored_texts.add_part(document.element)
    _prepare_text(document.element, formatting)
    check_covering_shapes(document.element)
    formatting.visibility.omissions |= remove_covered_text(
        document.element, document.part, styles, stored_texts
    )
    body = _read_blocks(document.element, formatting)
    yield from zip(chain(body, _read_notes(document, all_references, formatting)), repeat(True))
    yield from _read_running_paragraphs(document, formatting)
    stored_texts.add_comments(_parse_part(document, RELATIONSHIP_TYPE.COMMENTS))
    # A notice at each occurrence would split the sentences that continue in a list.
    omissions = formatting.visibility.omissions | formatting.computed_text.omissions
    yield from zip(map(format_omission_notice, sorted(omissions)), repeat(True))


def _prepare_text(root: Element, formatting: _Formatting) -> None:
    """Leave in the text elements of `root` what Word shows."""
    remove_hidden_drawings(root)
    formatting.computed_text.update_bound_controls(root)
    formatting.computed_text.insert_field_results(root)
    formatting.visibility.remove_hidden_and_struck_text(root)
    formatting.computed_text.replace_symbols(root)
    is_continuation, base_run = False, None
    for element in root.iter(_TEXT):
        if is_superscript := formatting.visibility.is_superscript(element.getparent(), base_run):
            text = format_superscript(element.text or "")
            # Word can split "th" into two runs.
            element.text = text.removeprefix("^") if is_continuation else text
        else:
            base_run = element.getparent()
        is_continuation = is_superscript


def _identify_notes(references: Iterable[Element]) -> set[tuple[str, str]]:
    """Return the tag and the ID of the note that each of `references` names."""
    return {(item.tag.removesuffix("Reference"), item.get(_ID)) for item in references}


def _read_notes(
    document: Document, all_references: set[tuple[str, str]], formatting: _Formatting
) -> Iterator[str]:
    """Read the footnotes and endnotes, unless their references are hidden, struck or deleted."""
    visible_references = _identify_notes(
        reference
        for reference in document.element.iter(*_NOTE_RELATIONSHIPS)
        if next(reference.iterancestors(*_DELETION_TAGS), None) is None
    )
    hidden_references = all_references - visible_references
    found_notes = set()
    for relationship_type in _NOTE_RELATIONSHIPS.values():
        root = _parse_part(document, relationship_type)
        formatting.stored_texts.add_part(root)
        for note in list(root.iter(qn("w:footnote"), qn("w:endnote"))):
            found_notes.add(key := (note.tag, note.get(_ID)))
            if key in hidden_references:
                note.clear()
        _prepare_text(root, formatting)
        yield from _read_blocks(root, formatting)
    if visible_references - found_notes:
        yield format_omission_notice("a missing footnote or endnote")


def _read_running_paragraphs(
    document: Document, formatting: _Formatting
) -> Iterator[tuple[str, bool]]:
    references = _find_shown_references(document)
    parts = dict.fromkeys(document.part.related_parts[item.get(qn("r:id"))] for item in references)
    for relationship_type in (RELATIONSHIP_TYPE.HEADER, RELATIONSHIP_TYPE.FOOTER):
        for part in list_related_parts(document.part, relationship_type):
            if part not in parts:
                formatting.stored_texts.add_part(parse_xml(part.blob), "hidden")
    seen_texts = set()
    for part in parts:
        root = parse_xml(part.blob)
        formatting.stored_texts.add_part(root)
        _prepare_text(root, formatting)
        # A logo needs no notice.
        for image in list(root.iter(*_IMAGE_TAGS)):
            image.getparent().remove(image)
        codes = root.xpath("//*[local-name()='instrText']/text() | //@*[local-name()='instr']")
        has_page_field = "PAGE" in "".join(codes).upper()
        for text in _read_blocks(root, formatting):
            # Without a field, a bare number is the same on every page.
            is_kept = not is_page_number(text) or (text.isdigit() and not has_page_field)
            yield text, is_kept and text not in seen_texts
            seen_texts.update([text] * is_kept)


def _find_shown_references(document: Document) -> Iterator[Element]:
    """Word keeps the headers and footers of first and even pages after they are switched off."""
    settings = _parse_part(document, RELATIONSHIP_TYPE.SETTINGS)
    has_even_pages = is_enabled(settings, "w:evenAndOddHeaders")
    # By tag and type. A section inherits the references that it lacks.
    references = {}
    for section in document.element.iter(qn("w:sectPr")):
        if section.getparent().tag == qn("w:sectPrChange"):
            continue
        for item in section.iterchildren(qn("w:headerReference"), qn("w:footerReference")):
            references[item.tag, item.get(qn("w:type"))] = item
        is_shown = {"first": is_enabled(section, "w:titlePg"), "even": has_even_pages}
        yield from (item for (_, kind), item in references.items() if is_shown.get(kind, True))


def _parse_part(document: Document, relationship_type: str) -> Element:
    """Return the root element of a part, or an empty element if the document lacks that part."""
    try:
        return parse_xml(document.part.part_related_by(relationship_type).blob)
    except KeyError:
        return parse_xml("<empty/>")


def _find_outermost(elements: Iterable[Element], *tags: str) -> Iterator[Element]:
    """Search `elements` for `tags`, through links, insertions and content controls."""
    for child in elements:
        if child.tag in tags:
            yield child
        elif child.tag not in _SKIPPED_TAGS:
            yield from _find_outermost(child, *tags)


def _read_blocks(elements: Iterable[Element], formatting: _Formatting) -> Iterator[str]:
    fragments: list[str] = []
    label = ""
    for block in _find_outermost(elements, *_BLOCK_TAGS):
        if block.tag == _UNCONVERTED_CONTENT:
            raise DocumentError("the file embeds unconverted content: open it in Word and save it")
        if block.tag in (_TABLE, _ROW):
            rows = _find_outermost([block] if block.tag == _ROW else block, *_BLOCK_TAGS)
            yield from format_rows([_read_row(row, formatting) for row in rows])
            continue
        fragments.append(_read_inline_text(block, formatting.stored_texts))
        # A paragraph whose mark is deleted merges into the next and takes no number.
        if not any(is_enabled(block, f"w:pPr/w:rPr/w:{tag}") for tag in ("del", "moveFrom")):
            next_label = formatting.numbering.assign_label(block)
            if not "".join(fragments).strip() and formatting.visibility.has_struck_mark(block):
                next_label = ""
            # One whose mark is hidden merges too, but is counted.
            if not formatting.visibility.has_hidden_mark(block):
                yield f"{label or next_label} {''.join(fragments)}".strip()
                fragments, label = [], ""
            elif fragments[-1]:
                label = label or next_label
        yield from _read_drawings(block, formatting)
    if fragments:
        yield f"{label} {''.join(fragments)}".strip()


def _read_drawings(paragraph: Element, formatting: _Formatting) -> Iterator[str]:
    for graphic in _find_outermost([paragraph], _GRAPHIC):
        is_known = _KNOWN_GRAPHIC.search(graphic.get("uri", ""))
        if not is_known and next(graphic.iter(*_DRAWING_TAGS), None) is None:
            yield format_omission_notice("a drawing")
    for element in _find_outermost([paragraph], *_DRAWING_TAGS):
        if element.tag == _TEXT_BOX:
            yield from _read_blocks(element, formatting)
        elif element.tag == _TEXT_PATH:
            yield formatting.stored_texts.read_text(element)
        elif element.tag == _DRAWING_PARAGRAPH:
            yield "".join(map(formatting.stored_texts.read_text, element.iter(qn("a:t"))))
        else:
            yield format_omission_notice(_OMISSIONS[element.tag])


def _read_row(row: Element, formatting: _Formatting) -> Row:
    if is_enabled(row, "w:trPr/w:del"):
        return {}
    cells: Row = {}
    column = parse_integer(get_value(row, "w:trPr/w:gridBefore"))
    for cell in _find_outermost(row, _CELL, *_BLOCK_TAGS) if row.tag == _ROW else [row]:
        paragraphs = list(filter(None, _read_blocks([cell], formatting)))
        column_count = max(parse_integer(get_value(cell, "w:tcPr/w:gridSpan")), 1)
        if paragraphs or get_value(cell, "w:tcPr/w:vMerge") in ("", "continue"):
            cells[column] = Cell(paragraphs, column_count)
        column += column_count
    return cells


def _read_inline_text(element: Element, stored_texts: StoredTexts) -> str:
    def read_children(parent: Element) -> str:
        return "".join(_read_inline_text(child, stored_texts) for child in parent)

    tag = element.tag
    if tag == _TEXT:
        return stored_texts.read_text(element)
    if tag in _SUBSTITUTES:
        return _SUBSTITUTES[tag]
    if tag == _FORM_FIELD:
        return _read_form_field(element)
    if tag == _ALTERNATE_CONTENT:
        # Word stores the text of an emoji, such as a check mark, only in the fallback.
        return next(filter(None, map(read_children, element)), "")
    is_hidden = tag == _RUN and is_enabled(element, "w:rPr/w:vanish")
    if is_hidden or tag in _SKIPPED_TAGS or tag in _DRAWING_TAGS:
        return ""
    return read_children(element)


def _read_form_field(field: Element) -> str:
    """Return the state of a legacy check box or drop-down list, which no run holds."""
    if (box := field.find(qn("w:checkBox"))) is not None:
        path = "w:default" if get_value(box, "w:checked") is None else "w:checked"
        return "\N{BALLOT BOX WITH X}" if is_enabled(box, path) else "\N{BALLOT BOX}"
    entries = [str(entry.get(qn("w:val"), "")) for entry in field.iter(qn("w:listEntry"))]
    index = get_value(field, "w:ddList/w:result") or get_value(field, "w:ddList/w:default")
    return dict(enumerate(entries)).get(parse_integer(index), "")

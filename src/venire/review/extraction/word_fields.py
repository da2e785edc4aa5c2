"""Text that Word computes when it opens a file: bound content controls, and fields."""

import re
from collections.abc import Iterator
from typing import Final

from docx.document import Document
from docx.opc.constants import RELATIONSHIP_TYPE
from docx.opc.part import Part
from docx.oxml.ns import qn
from docx.oxml.parser import parse_xml

from venire.review.extraction.elements import Element, is_enabled
from venire.review.extraction.symbols import PRIVATE_USE, UNREADABLE, decode_symbol

_TEXT, _RUN = qn("w:t"), qn("w:r")
# By the store item ID that Word reserves for it.
_PROPERTY_PARTS: Final = {
    "{6C3C8BC8-F283-45AE-878A-BAB7291924A1}": RELATIONSHIP_TYPE.CORE_PROPERTIES,
    "{6668398D-A668-4E3E-A5EB-62B293D839F1}": RELATIONSHIP_TYPE.EXTENDED_PROPERTIES,
}
_ISO_DATE: Final = re.compile(r"\d{4}-\d\d-\d\d")
_PREFIX_MAPPING: Final = re.compile(r"xmlns:(\w+)=['\"]([^'\"]+)")
# The paths that Word writes. Another expression could take any time.
_SIMPLE_PATH: Final = re.compile(r"(?:/@?(?:[^\W\d]\w*:)?[^\W\d][\w.-]*(?:\[\d+\])?)+")
# Fields that print nothing, a page number, or the state that `w:ffData` holds.
_SILENT_FIELD: Final = re.compile(
    r"\s*(?:$|(?:XE|TC|TA|RD|PRIVATE|SET|ASK|ADVANCE|ADDIN|NEXT|NEXTIF|SKIPIF|PRINT|TOC|HYPERLINK"
    r"|FORM\w+|PAGE|PAGEREF|NUMPAGES|SECTIONPAGES)\b|SEQ .*\\h)",
    re.IGNORECASE,
)
_SYMBOL_FIELD: Final = re.compile(r'\s*SYMBOL +(\d{1,5}) +\\f *"([^"]*)"(?!.*\\u)', re.IGNORECASE)
_FRACTION_FIELD: Final = re.compile(r"\s*EQ +\\f *\((\w+)[,;](\w+)\)\s*", re.IGNORECASE)
_BUTTON_FIELD: Final = re.compile(r"\s*(?:MACRO|GOTO)BUTTON +\S+ +(.*)", re.IGNORECASE)


class ComputedText:
    def __init__(self, document: Document, replaced_texts: set[Element]) -> None:
        """`replaced_texts` receives the elements whose stored text Word does not show."""
        self._replaced_texts = replaced_texts
        # The descriptions of the text that could not be computed.
        self.omissions: set[str] = set()
        self._stores = dict(_list_stores(document))
        self._roots: dict[str, Element] = {}

    def update_bound_controls(self, root: Element) -> None:
        for binding in list(root.iter("{*}dataBinding")):
            properties = binding.getparent()
            control = properties.getparent()
            # The value of a picture or a repeating section is no text.
            if any(
                properties.find(f"{{*}}{tag}") is not None
                for tag in ("picture", "repeatingSection")
            ):
                continue
            if (value := self._read_bound_value(binding)) is None:
                continue
            texts = list(control.iter(_TEXT))
            cached_text = "".join(item.text or "" for item in texts)
            text = _format_bound_value(value, properties, cached_text)
            if "".join(text.split()) == "".join(cached_text.split()):
                continue
            if not texts:
                self.omissions.add("a content control")
            self._replaced_texts.update(texts)
            for index, item in enumerate(texts):
                item.text = "" if index else text

    def insert_field_results(self, root: Element) -> None:
        """Give a result to each field that stores only its code."""
        for field in list(root.iter(qn("w:fldSimple"))):
            if field.find(f".//{_RUN}") is None:
                field.append(run := field.makeelement(_RUN))
                self._append_result(run, field.get(qn("w:instr"), ""))
        # For each open field: the parts of its code, or None once its result has started.
        codes: list[list[str] | None] = []
        for element in list(root.iter(qn("w:fldChar"), qn("w:instrText"))):
            if next(element.iterancestors(qn("w:del"), qn("w:moveFrom")), None) is not None:
                continue
            character_type = element.get(qn("w:fldCharType"))
            if character_type == "begin":
                codes.append([])
            elif codes and character_type == "end":
                if (code := codes.pop()) is not None and not any(codes):
                    self._append_result(element.getparent(), "".join(code))
            elif codes and character_type == "separate":
                codes[-1] = None
            elif codes and (code := codes[-1]) is not None:
                code.append(element.text or "")

    def replace_symbols(self, root: Element) -> None:
        """A symbol's code has a meaning only in its font."""
        for symbol in list(root.iter(qn("w:sym"))):
            if next(symbol.iterancestors(qn("w:del"), qn("w:moveFrom")), None) is not None:
                continue
            code = symbol.get(qn("w:char"), "")
            is_valid = re.fullmatch("[0-9A-Fa-f]{1,4}", code)
            text = self._decode_symbol(
                symbol.get(qn("w:font"), ""), int(code, 16) if is_valid else 0
            )
            symbol.addprevious(element := symbol.makeelement(_TEXT))
            element.text = text
        for element in root.iter(_TEXT):
            if PRIVATE_USE.search(element.text or ""):
                fonts = element.getparent().find(f"{qn('w:rPr')}/{qn('w:rFonts')}")
                font_name = "" if fonts is None else fonts.get(qn("w:ascii"), "")
                element.text = "".join(
                    self._decode_symbol(font_name, ord(item)) if PRIVATE_USE.match(item) else item
                    for item in element.text
                )

    def _decode_symbol(self, font_name: str, code: int) -> str:
        if (text := decode_symbol(font_name, code)) == UNREADABLE:
            self.omissions.add("a symbol")
        return text

    def _append_result(self, run: Element, code: str) -> None:
        if _SILENT_FIELD.match(code):
            return
        if match := _SYMBOL_FIELD.match(code):
            text = self._decode_symbol(match[2], int(match[1]))
        elif match := _FRACTION_FIELD.fullmatch(code):
            text = f" {match[1]}/{match[2]}"
        elif match := _BUTTON_FIELD.match(code):
            text = match[1]
        else:
            text = "[field]"
            self.omissions.add("a field without a stored result")
        run.append(element := run.makeelement(_TEXT))
        element.text = text

    def _read_bound_value(self, binding: Element) -> str | None:
        """Return None if the binding selects nothing, so that Word shows the stored text."""
        store_id, path = (
            binding.get(qn("w:storeItemID"), "").upper(),
            binding.get(qn("w:xpath"), ""),
        )
        if store_id not in self._stores:
            return None
        namespaces = dict(_PREFIX_MAPPING.findall(binding.get(qn("w:prefixMappings"), "")))
        if not _SIMPLE_PATH.fullmatch(path) or set(re.findall(r"(\w+):", path)) - set(namespaces):
            self.omissions.add("a content control")
            return None
        if store_id not in self._roots:
            self._roots[store_id] = parse_xml(self._stores[store_id].blob).getroottree()
        tree = self._roots[store_id]
        if not tree.xpath(f"boolean({path})", namespaces=namespaces):
            return None
        return str(tree.xpath(f"string({path})", namespaces=namespaces))


def _list_stores(document: Document) -> Iterator[tuple[str, Part]]:
    """Yield each part to which a content control can be bound, with its store item ID."""
    for store_id, relationship_type in _PROPERTY_PARTS.items():
        for part in list_related_parts(document.part.package, relationship_type):
            yield store_id, part
    for part in list_related_parts(document.part, RELATIONSHIP_TYPE.CUSTOM_XML):
        for properties in list_related_parts(part, RELATIONSHIP_TYPE.CUSTOM_XML_PROPS):
            for store_id in parse_xml(properties.blob).xpath("@*[local-name()='itemID']"):
                yield store_id.upper(), part


def list_related_parts(owner: Element, relationship_type: str) -> list[Part]:
    return [
        item.target_part
        for item in owner.rels.values()
        if item.reltype == relationship_type and not item.is_external
    ]


def _format_bound_value(value: str, properties: Element, cached_text: str) -> str:
    """Return the text that a control with `properties` shows for `value`."""
    if not value:
        return cached_text if is_enabled(properties, "w:showingPlcHdr") else ""
    if properties.find("{*}checkbox") is not None:
        return "\N{BALLOT BOX WITH X}" if value.lower() in ("true", "1") else "\N{BALLOT BOX}"
    if (date := properties.find(qn("w:date"))) is not None and _ISO_DATE.match(value):
        return cached_text if date.get(qn("w:fullDate"), "")[:10] == value[:10] else value[:10]
    for item in properties.iter(qn("w:listItem")):
        if item.get(qn("w:value")) == value:
            return str(item.get(qn("w:displayText"), value))
    if "<pkg:package" in value:
        # Rich text is stored as a whole document.
        body = parse_xml(value.encode()).find(f".//{qn('w:body')}")
        paragraphs = [] if body is None else body.iter(qn("w:p"))
        return " ".join(
            "".join(text.text or "" for text in item.iter(_TEXT)) for item in paragraphs
        )
    return value

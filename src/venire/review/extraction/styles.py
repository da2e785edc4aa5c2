"""Inheritance of Word's styles."""

from typing import Final

from docx.oxml.ns import qn

from venire.review.errors import DocumentError
from venire.review.extraction.elements import Element, get_value

# Every paragraph visits each of its base styles. A longer chain raises DocumentError.
MAX_STYLE_DEPTH: Final = 64
# By an element's tag: the path of its style's ID, and that style's type.
STYLE_REFERENCES: Final = {
    qn("w:r"): ("w:rPr/w:rStyle", "character"),
    qn("w:p"): ("w:pPr/w:pStyle", "paragraph"),
    qn("w:tbl"): ("w:tblPr/w:tblStyle", "table"),
}


class StyleSheet:
    def __init__(self, root: Element) -> None:
        self.root = root
        self._styles = {style.get(qn("w:styleId")): style for style in root.iter(qn("w:style"))}
        self._default_ids = {
            style.get(qn("w:type"), "paragraph"): style_id
            for style_id, style in self._styles.items()
            if style.get(qn("w:default")) in ("1", "true", "on")
        }

    def resolve_chain(self, style_id: str | None, style_type: str) -> dict[str | None, Element]:
        """Return by ID the style, or the default of `style_type`, and then its base styles."""
        if style_id not in self._styles:
            style_id = self._default_ids.get(style_type)
        chain: dict[str | None, Element] = {}
        while style_id in self._styles and style_id not in chain:
            if len(chain) == MAX_STYLE_DEPTH:
                raise DocumentError(f"a style inherits through more than {MAX_STYLE_DEPTH=} styles")
            chain[style_id] = self._styles[style_id]
            style_id = get_value(chain[style_id], "w:basedOn")
        return chain

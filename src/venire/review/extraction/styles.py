"""Inheritance of Word's styles."""

from functools import cache
from typing import Final

from docx.oxml.ns import qn

from venire.review.errors import DocumentError
from venire.review.extraction.elements import Element, get_attribute, get_value, parse_length

# Every paragraph visits each of its base styles. A longer chain raises DocumentError.
MAX_STYLE_DEPTH: Final = 64
# By an element's tag: the path of its style's ID, and that style's type.
STYLE_REFERENCES: Final = {
    qn("w:r"): ("w:rPr/w:rStyle", "character"),
    qn("w:p"): ("w:pPr/w:pStyle", "paragraph"),
    qn("w:tbl"): ("w:tblPr/w:tblStyle", "table"),
}
_DEFAULT_FONT_SIZE_POINTS: Final = 12
POINTS_PER_SIZE_UNIT: Final = 0.5


class StyleSheet:
    def __init__(self, root: Element) -> None:
        self.root = root
        self._styles = {style.get(qn("w:styleId")): style for style in root.iter(qn("w:style"))}
        self._default_ids = {
            style.get(qn("w:type"), "paragraph"): style_id
            for style_id, style in self._styles.items()
            if style.get(qn("w:default")) in ("1", "true", "on")
        }
        self._find_style_attribute = cache(self._search_styles)

    def resolve_attribute(self, element: Element, path: str, name: str = "w:val") -> str | None:
        """Return an attribute of a run's or a paragraph's property, which it can inherit."""
        if (value := _read_property(element, path, name)) is not None:
            return value
        references = []
        for tag, (style_path, style_type) in STYLE_REFERENCES.items():
            owner = element if element.tag == tag else next(element.iterancestors(tag), None)
            # A run that anchors a text box does not format the box's paragraphs.
            if owner is element or (owner is not None and style_type != "character"):
                references.append((get_value(owner, style_path), style_type))
        return self._find_style_attribute(tuple(references), path, name)

    def resolve_font_size(self, element: Element) -> float:
        value = self.resolve_attribute(element, "w:rPr/w:sz")
        return parse_length(value, POINTS_PER_SIZE_UNIT) or _DEFAULT_FONT_SIZE_POINTS

    def _search_styles(
        self, references: tuple[tuple[str | None, str], ...], path: str, name: str
    ) -> str | None:
        sources = [style for item in references for style in self.resolve_chain(*item).values()]
        sources += self.root.iterfind(f"{qn('w:docDefaults')}/*")
        values = (_read_property(source, path, name) for source in sources)
        return next((value for value in values if value is not None), None)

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


def _read_property(source: Element, path: str, name: str) -> str | None:
    """A missing w:val enables a Boolean property. Another missing attribute is inherited."""
    value = get_attribute(source, path, name)
    return value if name == "w:val" else value or None

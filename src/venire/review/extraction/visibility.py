"""Word's hidden and struck text, as ECMA-376 part 1, section 17.7.3 resolves run properties."""

from functools import cache
from typing import Final

from docx.oxml.ns import qn

from venire.review.errors import DocumentError
from venire.review.extraction.elements import Element, get_value, is_enabled
from venire.review.extraction.styles import StyleSheet

_PARAGRAPH, _RUN, _TABLE, _TEXT = map(qn, ("w:p", "w:r", "w:tbl", "w:t"))
# A line through a run does not strike the drawing or the text box that the run anchors.
_STRIKABLE_TAGS: Final = (
    _TEXT,
    *map(qn, ("w:sym", "w:noBreakHyphen", "w:footnoteReference", "w:endnoteReference")),
)
_SHADED_TAGS: Final = (_RUN, _PARAGRAPH, qn("w:tc"))
_STYLE_REFERENCES: Final = {
    _RUN: ("w:rPr/w:rStyle", "character"),
    _PARAGRAPH: ("w:pPr/w:pStyle", "paragraph"),
    _TABLE: ("w:tblPr/w:tblStyle", "table"),
}
# Word's automatic color turns white on dark shading, but not on a highlight.
_ILLEGIBLE_HIGHLIGHTS: Final = {("black", "AUTO"), ("black", "000000"), ("white", "FFFFFF")}


class TextVisibility:
    def __init__(self, styles: StyleSheet) -> None:
        # The descriptions of the removed text that needs a notice.
        self.omissions: set[str] = set()
        self._styles = styles
        self._hidden = _RunProperty(styles, "w:vanish", is_toggle=True)
        self._strikes = (
            _RunProperty(styles, "w:strike", is_toggle=True),
            _RunProperty(styles, "w:dstrike", is_toggle=False),
        )

    def remove_hidden_and_struck_text(self, root: Element) -> None:
        for run in list(root.iter(_RUN)):
            if self._hidden.is_set(run):
                run.getparent().remove(run)
            elif (is_struck := self._is_struck(run)) or self._has_background_color(run):
                for child in list(run.iterchildren(*_STRIKABLE_TAGS)):
                    # Such a space still separates two words.
                    if child.tag != _TEXT or (child.text or "").strip():
                        run.remove(child)
                        self.omissions.add("struck text" if is_struck else "hidden text")

    def has_hidden_mark(self, paragraph: Element) -> bool:
        return paragraph.tag == _PARAGRAPH and self._hidden.is_set(paragraph.get_or_add_pPr())

    def has_struck_mark(self, paragraph: Element) -> bool:
        return paragraph.tag == _PARAGRAPH and self._is_struck(paragraph.get_or_add_pPr())

    def _has_background_color(self, run: Element) -> bool:
        """Return whether a run is blacked out, or is white with only the page behind it."""
        color = (get_value(run, "w:rPr/w:color") or "auto").upper()
        if (highlight := get_value(run, "w:rPr/w:highlight")) not in (None, "none"):
            return (highlight, color) in _ILLEGIBLE_HIGHLIGHTS
        if color == "AUTO":
            return False
        # The nearest shading is on top.
        for owner in (run, *run.iterancestors()):
            for fill in owner.iterfind(f"./*/{qn('w:shd')}") if owner.tag in _SHADED_TAGS else ():
                if fill.get(qn("w:fill"), "auto") != "auto":
                    return bool(fill.get(qn("w:fill")).upper() == color)
            if owner.tag in (_TABLE, qn("w:txbxContent")) or self._has_shaded_style(owner):
                return False
        return color == "FFFFFF" and owner.find(qn("w:background")) is None

    def _has_shaded_style(self, owner: Element) -> bool:
        if owner.tag not in _STYLE_REFERENCES:
            return False
        path, style_type = _STYLE_REFERENCES[owner.tag]
        chain = self._styles.resolve_chain(get_value(owner, path), style_type)
        return any(style.find(f".//{qn('w:shd')}") is not None for style in chain.values())

    def _is_struck(self, owner: Element) -> bool:
        return any(strike.is_set(owner) for strike in self._strikes)


class _RunProperty:
    """A Boolean property. Two styles that set a toggle cancel each other."""

    def __init__(self, styles: StyleSheet, tag: str, *, is_toggle: bool) -> None:
        self._styles = styles
        self._path = f"w:rPr/{tag}"
        self._is_toggle = is_toggle
        self._has_style = next(styles.root.iter(qn(tag)), None) is not None
        self._is_default = is_enabled(styles.root, f"w:docDefaults/w:rPrDefault/{self._path}")
        self._is_set_by_style = cache(self._resolve_style)

    def is_set(self, owner: Element) -> bool:
        """`owner` is the parent of run properties: a run, or `w:pPr` for a paragraph's mark."""
        if get_value(owner, self._path) is not None:
            return is_enabled(owner, self._path)
        if not self._has_style:
            return False
        elements = (owner, *(next(owner.iterancestors(tag), None) for tag in (_PARAGRAPH, _TABLE)))
        style_count = sum(
            self._is_set_by_style(get_value(element, path), style_type)
            for element, (path, style_type) in zip(
                elements, _STYLE_REFERENCES.values(), strict=True
            )
            if element is not None
        )
        return self._is_default or bool(style_count % 2 if self._is_toggle else style_count)

    def _resolve_style(self, style_id: str | None, style_type: str) -> bool:
        for style in self._styles.resolve_chain(style_id, style_type).values():
            if any(is_enabled(region, self._path) for region in style.iter(qn("w:tblStylePr"))):
                raise DocumentError(
                    "a table style hides or strikes some rows or columns: save it as PDF"
                )
            if get_value(style, self._path) is not None:
                return is_enabled(style, self._path)
        return False

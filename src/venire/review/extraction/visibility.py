"""Word's hidden text, as ECMA-376 part 1, section 17.7.3 resolves the toggle `w:vanish`."""

from functools import cache
from typing import Final

from docx.oxml.ns import qn

from venire.review.errors import DocumentError
from venire.review.extraction.elements import Element, get_value, is_enabled
from venire.review.extraction.styles import StyleSheet

_PARAGRAPH, _RUN, _TABLE, _VANISH = map(qn, ("w:p", "w:r", "w:tbl", "w:vanish"))
_VANISH_PATH: Final = "w:rPr/w:vanish"


class TextVisibility:
    def __init__(self, styles: StyleSheet) -> None:
        self._styles = styles
        self._has_hidden_style = next(styles.root.iter(_VANISH), None) is not None
        self._is_default_hidden = is_enabled(
            styles.root, f"w:docDefaults/w:rPrDefault/{_VANISH_PATH}"
        )
        self._is_hidden_style = cache(self._resolve_style)

    def remove_hidden_runs(self, root: Element) -> None:
        for run in list(root.iter(_RUN)):
            if self._is_hidden(run):
                run.getparent().remove(run)

    def has_hidden_mark(self, paragraph: Element) -> bool:
        return paragraph.tag == _PARAGRAPH and self._is_hidden(paragraph.get_or_add_pPr())

    def _is_hidden(self, owner: Element) -> bool:
        """`owner` is the parent of run properties: a run, or `w:pPr` for a paragraph's mark."""
        if get_value(owner, _VANISH_PATH) is not None:
            return is_enabled(owner, _VANISH_PATH)
        if not self._has_hidden_style:
            return False
        references = (
            (owner, "w:rPr/w:rStyle", "character"),
            (next(owner.iterancestors(_PARAGRAPH), None), "w:pPr/w:pStyle", "paragraph"),
            (next(owner.iterancestors(_TABLE), None), "w:tblPr/w:tblStyle", "table"),
        )
        toggle_count = sum(
            self._is_hidden_style(get_value(element, path), style_type)
            for element, path, style_type in references
            if element is not None
        )
        return self._is_default_hidden or toggle_count % 2 == 1

    def _resolve_style(self, style_id: str | None, style_type: str) -> bool:
        for style in self._styles.resolve_chain(style_id, style_type).values():
            if any(is_enabled(region, _VANISH_PATH) for region in style.iter(qn("w:tblStylePr"))):
                raise DocumentError("a table style hides some rows or columns: save it as PDF")
            if get_value(style, _VANISH_PATH) is not None:
                return is_enabled(style, _VANISH_PATH)
        return False

"""The paragraphs of a .docx file, each with the text elements that were not read."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Final, NamedTuple

from docx.oxml.ns import qn

from venire.review.extraction.elements import VML, Element, is_enabled
from venire.review.extraction.provenance import GuessedText, OmittedText, SourceLine
from venire.review.reading import GuessReason, OmissionReason
from venire.review.splitting import count_characters, select_characters

_TEXT_PATH, _PAGE_BREAK = f"{VML}textpath", qn("w:lastRenderedPageBreak")
_TEXT_TAGS: Final = (*map(qn, ("w:t", "w:delText", "a:t", "m:t")), _TEXT_PATH)
_DELETION_TAGS: Final = (qn("w:del"), qn("w:moveFrom"))
_COMMENT_REFERENCE, _ID, _ROW = map(qn, ("w:commentReference", "w:id", "w:tr"))


class _StoredText(NamedTuple):
    element: Element
    text: str
    page: int
    root: Element
    # The reason that its position in the file gives, if it is not read.
    reason: OmissionReason | None


class StoredTexts:
    """The text elements of a file before any is removed, and those that were then read."""

    def __init__(self) -> None:
        # Elements that the caller removes as struck, or whose text it replaces by another.
        self.struck: set[Element] = set()
        self.replaced: set[Element] = set()
        # Elements that a drawing may cover, whether they are read or not.
        self.covered: set[Element] = set()
        # A drawing can also cover struck text, whose position is not estimated.
        self.has_cover = False
        self._items: list[_StoredText] = []
        self._read_texts: dict[Element, str] = {}
        self._comment_ids: set[str] = set()

    def add_part(self, root: Element, reason: OmissionReason | None = None) -> None:
        """Record the text of `root`. `reason` applies to a part that is not read."""
        # Other programs than Word record no pages.
        page = int(next(root.iter(_PAGE_BREAK), None) is not None)
        copies, deletions = set(_find_copies(root)), set(_find_deletions(root))
        for element in root.iter(_PAGE_BREAK, _COMMENT_REFERENCE, *_TEXT_TAGS):
            if element.tag == _PAGE_BREAK:
                page += element not in copies
            elif element.tag == _COMMENT_REFERENCE:
                self._comment_ids.add(element.get(_ID))
                self._items.append(_StoredText(element, "", page, root, "comment"))
            elif element not in copies and count_characters(text := _get_text(element)):
                item_reason = reason or ("deleted" if element in deletions else None)
                self._items.append(_StoredText(element, text, page, root, item_reason))

    def add_comments(self, root: Element) -> None:
        """Record the comments that no recorded part refers to."""
        for comment in root.iter(qn("w:comment")):
            if comment.get(_ID) not in self._comment_ids:
                self.add_part(comment, "comment")

    def read_text(self, element: Element) -> str:
        text = self._read_texts[element] = _get_text(element)
        return text

    def annotate_lines(self, lines: Sequence[SourceLine]) -> None:
        """`lines` must hold the results of `read_text`, in their order."""
        texts = list(map(select_characters, lines))
        stream, ends = "".join(texts), list(accumulate(map(len, texts)))
        spans, offset = {}, 0
        for element, read_text in self._read_texts.items():
            text = select_characters(read_text)
            if text and (start := stream.find(text, offset)) >= 0:
                spans[element] = start, (offset := start + len(text))
        offset = 0
        for item in self._items if lines else ():
            is_read = item.element in spans and item.element not in self.replaced
            start, offset = spans.get(item.element, (offset, offset))
            index = bisect_left(ends, offset)
            line, line_offset = lines[index], offset - ends[index] + len(texts[index])
            line.page = line.page or item.page
            guess: GuessReason | None = "covered" if item.element in self.covered else None
            if not is_read:
                reason = self._find_reason(item)
                text = item.text if reason == "struck" and not self.has_cover else ""
                line.omissions += (OmittedText(reason, line_offset, text, item.page),)
                guess = "struck" if reason == "struck" else guess
            if guess:
                line.guesses += (GuessedText(guess, None if start < offset else line_offset),)

    def _find_reason(self, item: _StoredText) -> OmissionReason:
        if item.reason:
            return item.reason
        if item.element in self.struck:
            return "struck"
        is_removed = item.root not in item.element.iterancestors()
        return "hidden" if is_removed or _get_text(item.element) != item.text else "other"


def _find_deletions(root: Element) -> Iterator[Element]:
    for element in root.iter(*_DELETION_TAGS, _ROW):
        if element.tag != _ROW or is_enabled(element, "w:trPr/w:del"):
            yield from element.iter(*_TEXT_TAGS)


def _get_text(element: Element) -> str:
    if element.tag == _TEXT_PATH:
        return str(element.get("string", ""))
    # `text` ends at the first XML comment or entity reference.
    return str(element.xpath("string()")) if len(element) else element.text or ""


def _find_copies(root: Element) -> Iterator[Element]:
    """Yield the elements of the fallbacks that repeat a text box for older readers."""
    for fallback in root.iter("{*}Fallback"):
        texts = {"".join(map(_get_text, item.iter(*_TEXT_TAGS))) for item in fallback.getparent()}
        if len(texts) == 1 and len(fallback.getparent()) > 1:
            yield from fallback.iter(_PAGE_BREAK, *_TEXT_TAGS)

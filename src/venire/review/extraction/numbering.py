"""Word's automatic paragraph numbers, which a .docx file stores as rules and not as text."""

import re
from collections import defaultdict
from itertools import islice
from string import ascii_lowercase
from typing import Final, NamedTuple

from docx.oxml.ns import qn

from venire.review.extraction.elements import Element, get_value, is_enabled, parse_integer
from venire.review.extraction.styles import StyleSheet

_PLACEHOLDER: Final = re.compile(r"%([1-9])")
_LEVEL_COUNT: Final = 9
_ROMAN_DIGITS: Final = ("", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix")
# These two bound the length of a label. A larger number is written in decimal.
_MAX_NON_DECIMAL_NUMBER: Final = 999
_MAX_TEMPLATE_LENGTH: Final = 100


class _Level(NamedTuple):
    start: int
    number_format: str
    template: str
    style_id: str | None
    # Whether every number of the label is decimal, as in "Section 2.1" under "Article II".
    is_legal: bool
    # The level restarts after a paragraph whose level index is below this.
    restart_limit: int
    is_hidden: bool


class _List(NamedTuple):
    levels: dict[int, _Level]
    # The current number by level index, shared by all lists of one abstract definition.
    counters: dict[int, int]
    # Each applies once, to the list's first paragraph at that level.
    start_overrides: dict[int, int]


class ParagraphNumbering:
    def __init__(self, *, definitions: Element, styles: StyleSheet) -> None:
        self._styles = styles
        self._lists = _parse_lists(definitions)

    def assign_label(self, paragraph: Element) -> str:
        """Count `paragraph` and return its label, or "". Call this in document order."""
        position = self._find_list_level(paragraph)
        if position is None:
            return ""
        (levels, counters, start_overrides), level_index = position
        level = levels[level_index]
        next_number = counters.get(level_index, level.start - 1) + 1
        counters[level_index] = start_overrides.pop(level_index, next_number)
        for index, other_level in levels.items():
            if index < level_index:
                counters.setdefault(index, other_level.start)
            elif level_index < min(index, other_level.restart_limit):
                counters.pop(index, None)
        if level.is_hidden:
            return ""
        if level.number_format == "bullet":
            return "\N{BULLET}"
        numbers = {
            index + 1: _format_number(counters[index], item.number_format, is_legal=level.is_legal)
            for index, item in levels.items()
            if index <= level_index
        }
        return _PLACEHOLDER.sub(lambda match: numbers.get(int(match[1]), ""), level.template)

    def _find_list_level(self, paragraph: Element) -> tuple[_List, int] | None:
        """Resolve the list and level index through the paragraph's style and its base styles."""
        styles = self._styles.resolve_chain(get_value(paragraph, "w:pPr/w:pStyle"), "paragraph")

        def get_inherited_value(path: str) -> str:
            values = (get_value(source, path) for source in (paragraph, *styles.values()))
            return next(filter(None, values), "")

        numbered_list = self._lists.get(get_inherited_value("w:pPr/w:numPr/w:numId"))
        if numbered_list is None:
            return None
        levels = numbered_list.levels
        linked_indices = (index for index, level in levels.items() if level.style_id in styles)
        index = parse_integer(
            get_inherited_value("w:pPr/w:numPr/w:ilvl"), default=max(linked_indices, default=0)
        )
        return (numbered_list, index) if index in levels else None


def _parse_lists(definitions: Element) -> dict[str, _List]:
    abstracts = {
        abstract.get(qn("w:abstractNumId")): abstract
        for abstract in definitions.iter(qn("w:abstractNum"))
    }
    list_styles = {get_value(abstract, "w:styleLink"): abstract for abstract in abstracts.values()}
    counters: defaultdict[Element, dict[int, int]] = defaultdict(dict)
    lists = {}
    for instance in definitions.iter(qn("w:num")):
        abstract = abstracts.get(get_value(instance, "w:abstractNumId"))
        if abstract is None:
            continue
        if list_style_id := get_value(abstract, "w:numStyleLink"):
            abstract = list_styles.get(list_style_id, abstract)
        start_overrides = {
            parse_integer(override.get(qn("w:ilvl"))): parse_integer(start)
            for override in instance.iter(qn("w:lvlOverride"))
            if (start := get_value(override, "w:startOverride"))
        }
        levels = _parse_levels(abstract) | _parse_levels(instance)
        lists[instance.get(qn("w:numId"))] = _List(levels, counters[abstract], start_overrides)
    return lists


def _parse_levels(parent: Element) -> dict[int, _Level]:
    return {
        parse_integer(level.get(qn("w:ilvl"))): _Level(
            start=parse_integer(get_value(level, "w:start")),
            number_format=get_value(level, ".//w:numFmt") or "decimal",
            template=(get_value(level, "w:lvlText") or "")[:_MAX_TEMPLATE_LENGTH],
            style_id=get_value(level, "w:pStyle"),
            is_legal=is_enabled(level, "w:isLgl"),
            restart_limit=parse_integer(get_value(level, "w:lvlRestart"), default=_LEVEL_COUNT),
            is_hidden=is_enabled(level, "w:rPr/w:vanish"),
        )
        for level in islice(parent.iter(qn("w:lvl")), _LEVEL_COUNT)
    }


def _format_number(number: int, number_format: str, *, is_legal: bool) -> str:
    if number_format == "none":
        return ""
    if number_format == "decimalZero":
        return f"{number:02}"
    if is_legal or not 1 <= number <= _MAX_NON_DECIMAL_NUMBER:
        return str(number)
    text = str(number)
    if number_format.endswith("Letter"):
        # Word continues "z" with "aa", "bb" and so on.
        cycle_count, letter_index = divmod(number - 1, len(ascii_lowercase))
        text = ascii_lowercase[letter_index] * (cycle_count + 1)
    elif number_format.endswith("Roman"):
        text = "".join(
            _ROMAN_DIGITS[int(digit)].translate(str.maketrans("ivx", symbols))
            for digit, symbols in zip(f"{number:03}", ("cdm", "xlc", "ivx"), strict=True)
        )
    return text.upper() if number_format.startswith("upper") else text

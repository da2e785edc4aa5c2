"""Contact details, account numbers and amounts, which are recognized by their form."""

import re
from collections.abc import Iterable, Iterator
from typing import Final

from venire.review.redaction.replacements import Kind, Replacement
from venire.review.redaction.rules import PATTERNS
from venire.review.structure import CELL_SEPARATOR

# Every repetition is bounded, so the time is linear in the length of a text.
_NUMBER_WORDS: Final = rf"(?:{PATTERNS['number_word']}|{PATTERNS['scale_word']})\b"
_NUMBER: Final = (
    rf"(?i:(?:\d(?:[\d,.'\u2019]{{0,24}}\d)?(?: \d{{3}}\b){{0,4}}(?:,\d\d\b)?"
    rf"(?:mm|m|k|bn|b)?|{_NUMBER_WORDS})"
    rf"(?:(?:[ -]|(?<=[a-z]),? and |, (?=[a-z]+ hundred)){_NUMBER_WORDS}){{0,16}}"
    r"(?: and \d\d/100)?)"
)
_CURRENCY: Final = (
    r"[$\xa2-\xa5\u20a0-\u20bf]|(?<![A-Za-z])(?:USD|EUR|GBP|CHF|JPY|CNY|RMB|CAD|AUD|NZD|HKD|SGD|INR|SEK|NOK|DKK"
    r"|PLN|BRL|MXN|ZAR|KRW|AED|ILS|NIS|Rs\.?)(?![A-Za-z])"
)
_UNIT: Final = (
    rf"(?:{_CURRENCY})(?!\d)|%|(?i:(?:(?:U\.?S\.?|United States|Canadian|Australian|Swiss) )?"
    r"(?:dollar|cent|euro|pound|pence|franc|yen|yuan|rupee|peso|kr|krone?r|kronor"
    r"|per ?cent|basis point)s?\b)"
)
_CAPITALIZED: Final = r"(?:[A-Z\xc0-\xde][\w'\u2019-]{0,30}|\d{1,3}(?:st|nd|rd|th))"
_STREET_TYPE: Final = (
    r"(?=[A-Z])(?i:street|st|avenue|ave|road|rd|boulevard|blvd|drive|dr|lane|ln|way|court|ct|place"
    r"|pl|plaza|parkway|pkwy|highway|hwy|circle|square|sq|terrace|trail|pike|turnpike|freeway|loop"
    r"|broadway|center|centre|park|close|crescent|gardens|row|quay|wharf|hill|mews)\b"
)
_PREMISES: Final = (
    r"(?:(?i:suite|ste\.?|floor|room|apt\.?|apartment|flat|p\.? ?o\.? box) #?[A-Z]?\d[\w-]{0,8}"
    r"|\d{1,3}(?i:st|nd|rd|th) (?i:floor|fl)\b)"
)
_POSTAL_CODE: Final = (
    r"(?:\d{5,6}(?:-\d{4})?|[A-Z]{1,2}\d[A-Z\d]? \d[A-Z]{2}|[A-Z]\d[A-Z] ?\d[A-Z]\d)\b"
)
_STREET: Final = (
    rf"(?:\d[\d-]{{0,6}}[A-Za-z]?|One|Two|Three),? (?:(?:[NS]\.)?{_CAPITALIZED}\.? ){{1,4}}"
    rf"{_STREET_TYPE}"
    rf"|\d{{1,5}} Broadway|{_PREMISES}"
    rf"|{_CAPITALIZED} ?(?i:stra(?:ss|\xdf)e|str\.|weg|platz|allee|gasse|straat|laan|gatan)"
    r" \d{1,4}[a-z]?"
    rf"|\d{{1,4}},? (?:[Rr]ue|[Aa]venue|[Bb]oulevard)(?: (?:de|du|la|{_CAPITALIZED})\b){{1,4}}"
    rf"|(?:Via|Calle|Avenida|Rua)(?: (?:de|del|{_CAPITALIZED})){{1,4}},? \d{{1,4}}"
)
_LOCALITY: Final = (
    rf"\.?, \d{{4,5}} {_CAPITALIZED}|(?:\.?,? {_CAPITALIZED}){{1,7}}\.?,? {_POSTAL_CODE}"
    rf"|\.?, {_CAPITALIZED}(?: {_CAPITALIZED})?"
)
_MONTH: Final = rf"(?i:{PATTERNS['month']})\.?"
_DAY: Final = r"\d\d?(?:st|nd|rd|th)?"
_DATE: Final = (
    rf"\d{{1,4}}[./-]\d\d?[./-]\d{{1,4}}|{_MONTH} {_DAY},? \d{{4}}"
    rf"|(?:{_DAY}(?:(?: day)? of)?[ -])?(?:{_MONTH},?[ -])?\d{{4}}"
)
# Up to six groups, such as "QQ 12 34 56 C" or "1:20-cv-01234 (JSR)", with at least three digits.
_IDENTIFIER: Final = (
    r"(?=(?:[^\d;]{0,8}\d){3})(?:[A-Z]{1,4}[ -]?){0,2}\d[\w:/,.-]{0,30}"
    r"(?: (?:[A-Z]{1,4}|Civ\.|\d[\w/-]{0,12})\b){0,5}"
)
# A cited provision or standard keeps its number.
_REFERENCE_END: Final = re.compile(
    r"(?:\xa7|\b(?:sections?|article|clause|rule|regulation|directive|order|part|form|code|iso|iec"
    r"|u\.?s\.?c|c\.?f\.?r|amendment))(?:[ .(),\d/-]|and|or|no|eu|ec|\([a-z]\)){0,24}$",
    re.IGNORECASE,
)
_AMOUNT_HEADER: Final = re.compile(
    rf"{_CURRENCY}|%|(?i:\b(?:price|fee|amount|cost|rate|total|salary|rent|charge|payment|value"
    r"|royalt(?:y|ie)|discount|budget)s?\b)"
)
_CELL_NUMBER: Final = re.compile(r"\d(?:[\d,.]*\d)?")
_LABEL_END: Final = r"\b(?i:[ .:#/]{1,3}(?:number|no|code|id|is)\b){0,3}[ .:#]{1,4}"
# In order of precedence. The first group of each is replaced. Currencies and units stay.
_PATTERNS: Final[tuple[tuple[Kind, str], ...]] = (
    ("email", r"(?<![\w.+'-])([\w.+'-]{1,64}@[\w-]{1,63}(?:\.[\w-]{1,63}){1,5})"),
    ("url", r"\b((?i:https?://|www\.)[!#-~]{1,240})"),
    ("date", rf"\b(?i:{PATTERNS['birth_label']})\b\D{{0,30}}?\b({_DATE})\b"),
    ("account", r"\b([A-Z]{2} ?\d\d ?\d\d ?\d\d ?[A-D])\b"),
    (
        "account",
        r"\b((?:\d:)?\d{2,4}[ -]?(?i:cv|cr|civ|bk|md|mc)\.?[ -]?\d{3,7}(?:-[A-Z]{2,4}){0,2})\b",
    ),
    ("phone", r"\+ ?\(?(\d(?:[ ()./-]{0,3}\d){6,16})"),
    ("account", r"\b([A-Z]{2}\d\d(?: ?[A-Z\d]{4}){3,7}(?: ?\d{1,3})?)\b"),
    ("amount", rf"(?:{_CURRENCY}) ?\.?({_NUMBER})"),
    ("amount", rf"\b({_NUMBER})\)? ?(?:{_UNIT})"),
    (
        "phone",
        rf"\b(?i:tel|telephone|phone|fax|facsimile|mobile|cell|call){_LABEL_END}"
        r"[+(]{0,2}(\d[\d ()./-]{5,20}\d)",
    ),
    ("phone", r"\b((?:1[ .-]\(?)?\d{3}(?:\) ?|[ .-])\d{3}[ .-]\d{4})\b"),
    (
        "account",
        r"\b(?i:account|acct|a/c|routing|ABA|sort code|SSN|EIN|VAT|tax|passport|card|policy"
        rf"|registration|company){_LABEL_END}"
        rf"((?=[A-Z-]{{0,6}}[\d-]{{4}})[A-Z\d-]{{4,34}}(?: \d{{2,8}}){{0,5}})\b",
    ),
    ("account", rf"\b(?i:SWIFT|BIC){_LABEL_END}([A-Z]{{6}}[A-Z\d]{{2,5}})\b"),
    ("address", rf"(?<![\w.])((?:{_STREET})(?:\.?,? {_PREMISES}){{0,2}}(?:{_LOCALITY})?)"),
    (
        "address",
        rf"\b((?:{_CAPITALIZED} )?{_CAPITALIZED},(?: {_CAPITALIZED}){{1,2}},? {_POSTAL_CODE})",
    ),
    (
        "amount",
        rf"(?<![\w.])(?!401k|\dM\b)(?=\d[\d,.]{{0,12}}(?:[kKmM]|MM|mm|bn)\b"
        rf"|(?i:(?:(?:\d[\d,.]{{0,12}}(?<!,)|{_NUMBER_WORDS})[ -]){{1,4}}"
        rf"(?:thousand|million|billion|{PATTERNS['scale_word']}))\b)({_NUMBER})\b",
    ),
    ("amount", r"(?<![\w.,])(\d{1,3}(?:,\d\d){0,3}(?:[, ]\d{3}){1,6}(?:\.\d{1,4})?)\b"),
    ("amount", rf"\b(?i:fee|price|sum|amount|salary|rent|deposit)(?: of| is|:) (?=\d)({_NUMBER})"),
    ("account", r"(?<![\w.-])(?!(?:19|20)\d\d[ -]|\d\d?-\d\d?-\d{4})(\d(?:[ -]?\d){6,33})\b"),
)
# These do not apply after _REFERENCE_END.
_NUMBER_PATTERNS: Final[tuple[tuple[Kind, str], ...]] = (
    (
        "account",
        rf"(?:\b(?i:number|nos?|id|docket|case|reference)\b|#)(?: is)?[ .:#]{{0,4}}({_IDENTIFIER})",
    ),
    (
        "amount",
        r"(?<![\w.,/-])(?!^\d{4}\.)((?!(?:19|20)\d\d\b)\d{4,6}(?:[.,]\d\d?)?)(?![\w/-]|\.\d)",
    ),
)
_COMPILED_PATTERNS: Final = [
    (kind, re.compile(pattern), (kind, pattern) in _NUMBER_PATTERNS)
    for kind, pattern in (*_PATTERNS, *_NUMBER_PATTERNS)
]


def find_formatted_values(texts: Iterable[str]) -> Iterator[list[Replacement]]:
    """Yield each text's candidates, which may overlap, in order of precedence."""
    amount_columns: set[int] = set()
    for text in texts:
        candidates = [
            Replacement(*match.span(1), kind)
            for kind, pattern, may_be_reference in _COMPILED_PATTERNS
            for match in pattern.finditer(text)
            if not may_be_reference
            or not _REFERENCE_END.search(text, max(match.start(1) - 40, 0), match.start(1))
        ]
        if len(cells := text.split(CELL_SEPARATOR)) > 1:
            if not any(_CELL_NUMBER.fullmatch(cell) for cell in cells):
                columns = {index for index, cell in enumerate(cells) if _AMOUNT_HEADER.search(cell)}
                amount_columns = columns or amount_columns
            candidates += _find_cell_amounts(cells, amount_columns)
        yield candidates


def _find_cell_amounts(cells: list[str], amount_columns: set[int]) -> Iterator[Replacement]:
    """A row omits its empty cells, so its last number can be left of its column."""
    offset, last_column = 0, max(amount_columns, default=0)
    is_labeled = _AMOUNT_HEADER.search(cells[0]) is not None
    for index, cell in enumerate(cells):
        is_amount = index in amount_columns or (index > 0 and is_labeled)
        if _CELL_NUMBER.fullmatch(cell) and (is_amount or index == len(cells) - 1 < last_column):
            yield Replacement(offset, offset + len(cell), "amount")
        offset += len(cell) + len(CELL_SEPARATOR)

"""Contact details, account numbers and amounts, which are recognized by their form."""

import re
from collections.abc import Iterable, Iterator
from itertools import accumulate, count
from typing import Final, NamedTuple

from venire.review.redaction.number_words import parse_number_words
from venire.review.redaction.replacements import Kind, Replacement
from venire.review.redaction.rules import PATTERNS
from venire.review.structure import CELL_SEPARATOR, SPANNED_CELL

# Every repetition is bounded, so the time is linear in the length of a text.
_NUMBER_WORDS: Final = rf"(?:{PATTERNS['number_word']}|{PATTERNS['scale_word']})\b"
_NEXT_NUMBER_WORD: Final = rf"(?:[ -]|(?<=[a-z]),? and |, (?=[a-z]+ hundred)){_NUMBER_WORDS}"
_SPELLED_NUMBER: Final = rf"(?i:{_NUMBER_WORDS}(?:{_NEXT_NUMBER_WORD}){{0,16}})"
_PERIOD_UNIT: Final = re.compile(
    rf"(?i:(?: \([\d,]{{1,12}}(?=\)))?(?:{PATTERNS['qualified_period_unit']})"
    # A number of any size is a period before these.
    rf"|(?: \((?:[\d,]{{1,12}}|{_SPELLED_NUMBER})(?=\)))?(?:(?:{PATTERNS['period_unit']})(?<=s)"
    r"|\)?[ -](?:operating|running|engine|flight|machine|man|person|labou?r)[ -]hours\b))"
    # A singular unit can describe a payment instead, as in "year-end bonus" or "day rate".
    r"(?i:(?<=s)|(?![ -](?:end|rate|fee|bonus|salary|retainer)s?\b|-(?:on|over|to)-))"
)
_NUMBER: Final = (
    rf"(?i:(?:\d(?:[\d,.'\u2019]{{0,24}}\d)?(?: \d{{3}}\b){{0,4}}(?:,\d\d\b)?(?:mm|m|k|bn|b)?"
    rf"(?:[ -](?:hundred|thousand|million|billion|{PATTERNS['scale_word']})\b){{0,3}}"
    # Words continue digits, except in "$500 forty-five days" and "$500 one-time fee".
    rf"(?:(?!(?:{_NEXT_NUMBER_WORD}){{1,16}}{_PERIOD_UNIT.pattern}| one[ -]time\b)"
    rf"(?:{_NEXT_NUMBER_WORD}){{1,16}})?|{_SPELLED_NUMBER})(?: and \d\d/100)?)"
)
_FRACTION: Final = (
    r"(?: ?[\xbc-\xbe\u2150-\u215e]|(?:(?:[ -]| and )\d\d?)?[/\u2044]\d{1,3}"
    r"|(?i:(?: and a)?[ -](?:half|(?:third|quarter|fourth|fifth|eighth|tenth)s?)))"
)
_CURRENCY: Final = (
    r"[$\xa2-\xa5\u20a0-\u20bf]|(?<![A-Za-z])(?:USD|EUR|GBP|CHF|JPY|CNY|RMB|CAD|AUD|NZD|HKD|SGD|INR|SEK|NOK|DKK"
    r"|PLN|BRL|MXN|ZAR|KRW|AED|ILS|NIS|Rs\.?)(?![A-Za-z])"
)
_UNIT: Final = (
    rf"(?:{_CURRENCY})(?!\d)|%|(?i:(?:(?:U\.?S\.?|United States|Canadian|Australian|Swiss) )?"
    r"(?:dollar|cent|euro|pound|pence|franc|yen|yuan|rupee|peso|kr|krone?r|kronor"
    r"|per ?cent|basis point)s?\b|(?<![a-z])bps\b)"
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
    r"(?:\xa7|\b(?:(?:(?:sub)?(?:section|paragraph|clause)|article|chapter|rule|regulation|directive"
    r"|schedule|exhibit)s?|annex|appendix|(?:sec|art|reg|pub\. l)\.|law|executive order|part|form"
    r"|(?<!zip )(?<!postal )(?<!access )code|iso|iec|astm|ansi|ieee|u\.?s\.?c|c\.?f\.?r|amendment"
    r"|(?-i:AS$|BS|DIN|EN|ILCS|IRS|NFPA|RFC|SI|STD|UL)))(?!,)"
    r"(?:(?:[ .(),\d/-]|and|or|no|eu|ec|\([a-z]\)|(?<=\d{3}) (?:to|through)"
    r"|(?<![a-z])[a-z](?![a-z])){0,24}| (?-i:[A-Z]{2,4})-?)$",
    re.IGNORECASE,
)
_AMOUNT_HEADER: Final = re.compile(
    rf"{_CURRENCY}|%|(?i:\b(?:price|fee|amount|cost|rate|total|salary|rent|charge|payment|value"
    r"|royalt(?:y|ie)|discount|budget)s?\b)"
)
_CELL_NUMBER: Final = re.compile(r"\d(?:[\d,.]*\d)?")
_CELL_DATE: Final = re.compile(_DATE)
_BIRTH_LABEL: Final = re.compile(rf"\b(?i:{PATTERNS['birth_label']})\b")
_DATE_HEADER: Final = re.compile(rf"\b(?i:dates?)\b|{_BIRTH_LABEL.pattern}")
_CURRENCY_END: Final = re.compile(rf"(?:{_CURRENCY}) ?$")
_LABEL_END: Final = r"\b(?i:[ .:#/]{1,3}(?:number|no|code|id|is)\b){0,3}[ .:#]{1,4}"
_LABELED_IDENTIFIER: Final = (
    r"(?:\b(?i:number|nos?|id|docket|case|reference|patent)\b|#)(?: is)?[ .:#]{0,4}"
    rf"({_IDENTIFIER})"
)
_BARE_AMOUNT: Final = (
    r"(?<![\w.,/-])(?!^\d{4}\.)((?!(?:19|20)\d\d\b)\d{4,6}(?:[.,]\d\d?)?)(?![\w-]|/[^a-z]|\.\d)"
)
_CODE_GROUP: Final = r"(?:[A-Za-z]{0,12}\d[A-Za-z\d]{0,30}|[A-Z]{1,5})\b"
# Such as "PCT/US2015/012345": four digits in a row that are no year, and more than a quantity.
_CODE: Final = (
    r"(?<!\w)(?<!\d[.,/-])(?!\d{1,30}[a-z]{0,8}\b(?![/-][A-Z\d]))"
    r"(?=[A-Za-z\d/-]{0,40}?(?<!\d)(?!(?:19|20)\d\d(?!\d))\d{4})"
    rf"({_CODE_GROUP}(?:[/-]{_CODE_GROUP}){{0,6}})"
)
_IP_ADDRESS: Final = (
    r"(?<![\w.])(?=[\d.]{0,12}\d{3})((?:\d{1,3}\.){3}(?:[12]\d\d|\d\d?))\b(?![.,]\d)"
)
_RANGE_START: Final = (
    rf"(?<![\w.,/-])(?!(?:19|20)\d\d\b)({_NUMBER})[-\u2013]{_NUMBER} ?(?:{_UNIT})(?! ?\d)"
)
# The first number is a label in "Year 1 - 5%" and "after month 12 to 7%".
_SPACED_RANGE_START: Final = (
    r"(?:\b(?:(?:per|a) |(?!(?:day|week|month|quarter|year|period|phase|stage|tier) ))"
    r"[a-z]{1,20} |[(:|] ?)"
    rf"(?!(?:19|20)\d\d\b)({_NUMBER}) (?:[-\u2013]|to) {_NUMBER} ?(?:{_UNIT})(?! ?\d)"
)
# A dash stands for no cents, as in "750,- EUR". "5.-" can also number a section.
_DASHED_AMOUNT: Final = (
    rf"(?<![\w.,])(?!^\d\d?\.)({_NUMBER})[,.][-\u2013\u2014]{{1,2}} ?(?:{_UNIT})(?! ?\d)"
)
# Words that digits repeat, as in "fifteen (15%) percent". Without the final unit, they can be
# a label, as in "Year Two (2%)". A singular currency can qualify a period: "(3) Euro-Dollar Days".
_REPEATED_AMOUNT: Final = (
    rf"\b({_SPELLED_NUMBER}{_FRACTION}?(?: and \d\d/100)?) ?\((?:US ?)?(?:{_CURRENCY})? ?"
    rf"\d[\d,.]{{0,24}}{_FRACTION}? ?%?\) ?(?i:%|per ?cent\b|(?:{_UNIT})(?<=s))"
)
# Such as "pay ten (10%)". A label, as in "year two (2%)", follows none of these words.
_RESTATED_AMOUNT: Final = re.compile(
    r"\b(?i:pays?|receives?|retains?|owns?|holds?|exceed(?:s|ing)?|be|is|an?|the|additional|of|at|by"
    r"|than|least|plus|(?:up|equal|limited|entitled) to) "
    rf"({_SPELLED_NUMBER}) ?\((?=[\d,.]{{1,24}} ?%|\D)(?:(?:US ?)?(?:{_CURRENCY}) ?)?"
    r"(\d[\d,]{0,20})(?:\.00?)? ?%?\)"
)
_PHONE_NUMBER: Final = r"\b((?:1[ .-]\(?)?\d{3}(?:\) ?|[ .-])\d{3}[ .-]\d{4})\b"
# A clause of the DFARS, such as "252.227-7014", has the form of a telephone number.
_DFARS_NUMBER: Final = re.compile(r"252\.2\d\d-7")
_DFARS_NAME: Final = re.compile(r"\b(?:DFARS?|FAR|C\.?F\.?R|(?i:acquisition regulations?))\b")
_ROW_INTERRUPTION: Final = re.compile(r"[.!?;:][\"'\u201d\u2019)\]]{0,3}$")
_DIGIT: Final = re.compile(r"\d")
# These do not apply after _REFERENCE_END.
_NUMBER_PATTERNS: Final = (
    _LABELED_IDENTIFIER,
    _IP_ADDRESS,
    _BARE_AMOUNT,
    _CODE,
    _RANGE_START,
    _SPACED_RANGE_START,
    _DASHED_AMOUNT,
)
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
    ("amount", rf"\b({_NUMBER}{_FRACTION})\)? ?(?:%|(?i:per ?cent))"),
    ("amount", rf"\b({_NUMBER})\)? ?(?:{_UNIT})"),
    ("amount", _DASHED_AMOUNT),
    ("amount", _REPEATED_AMOUNT),
    (
        "amount",
        rf"\b({_SPELLED_NUMBER} (?i:point) {_SPELLED_NUMBER})"
        rf"(?: ?\(\d{{1,3}}\.\d{{1,4}} ?%\)| ?(?:{_UNIT}))",
    ),
    (
        "amount",
        rf"(?:(?:{_CURRENCY}) ?{_NUMBER}|\d ?(?:{_UNIT})) \(({_SPELLED_NUMBER})(?i: only)?\)",
    ),
    # The ends of a range share one unit or currency.
    ("amount", _RANGE_START),
    ("amount", _SPACED_RANGE_START),
    ("amount", rf"\b(?i:between) ({_NUMBER}) and {_NUMBER} ?(?:{_UNIT})"),
    ("amount", rf"(?:{_CURRENCY}) ?{_NUMBER}[-\u2013]({_NUMBER})\b"),
    (
        "phone",
        rf"\b(?i:tel|telephone|phone|fax|facsimile|mobile|cell|call){_LABEL_END}"
        r"[+(]{0,2}(\d[\d ()./-]{5,20}\d)",
    ),
    ("phone", _PHONE_NUMBER),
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
    ("account", _LABELED_IDENTIFIER),
    ("account", _IP_ADDRESS),
    (
        "amount",
        rf"(?<![\w.])(?!401k|\dM\b)(?=\d[\d,.]{{0,12}}(?:[kKmM]|MM|mm|bn)\b"
        rf"|(?i:(?:(?:\d[\d,.]{{0,12}}(?<!,)|{_NUMBER_WORDS})[ -]){{1,4}}"
        rf"(?:thousand|million|billion|{PATTERNS['scale_word']}))\b)({_NUMBER})\b",
    ),
    ("amount", r"(?<![\w.,])(\d{1,3}(?:,\d\d){0,3}(?:[, ]\d{3}){1,6}(?:\.\d{1,4})?)\b"),
    ("amount", rf"\b(?i:fee|price|sum|amount|salary|rent|deposit)(?: of| is|:) (?=\d)({_NUMBER})"),
    (
        "account",
        r"(?<![\w.-])(?!(?:19|20)\d\d[ -]|\d\d?-\d\d?-\d{4})(\d(?:[ -]?\d){6,33})\b"
        # In a table, the last group can be the start of a date.
        rf"(?!(?<!\d{{3}})(?:-{_MONTH}-|/\d\d?/))",
    ),
    ("amount", _BARE_AMOUNT),
    ("account", _CODE),
)
_COMPILED_PATTERNS: Final = [
    (kind, re.compile(pattern), pattern in _NUMBER_PATTERNS) for kind, pattern in _PATTERNS
]


class _Cell(NamedTuple):
    column: int
    start: int
    text: str

    def build_replacement(self, kind: Kind) -> Replacement:
        return Replacement(self.start, self.start + len(self.text), kind)


def find_formatted_values(texts: Iterable[str]) -> Iterator[list[Replacement]]:
    """Yield each text's candidates, which may overlap, in order of precedence."""
    table = _Table()
    for text in texts:
        candidates = [
            Replacement(*match.span(1), kind)
            for kind, pattern, may_be_reference in _COMPILED_PATTERNS
            for match in pattern.finditer(text)
            if not (may_be_reference and _is_reference(text, match.start(1)))
            and not (pattern.pattern == _PHONE_NUMBER and _is_dfars_clause(text, match.start(1)))
        ]
        candidates += [
            Replacement(*match.span(1), "amount")
            for match in _RESTATED_AMOUNT.finditer(text)
            if parse_number_words(match[1]) == int(match[2].replace(",", ""))
        ]
        yield [*(item for item in candidates if not _is_period(text, item)), *table.add_text(text)]


class _Table:
    """The columns of the last table, whose rows are split into clauses where a sentence ends."""

    def __init__(self) -> None:
        self._amount_columns: set[int] = set()
        # The column after a last price header. It does not carry over to a later table.
        self._spanned_column: int | None = None
        self._birth_column: int | None = None
        self._column_count = 0
        self._is_first_row = True
        # The column of the last cell, if its row can continue in the next text.
        self._open_column = 0

    def add_text(self, text: str) -> list[Replacement]:
        """Return the candidates that only their column marks."""
        # A text starts with the separator if the previous cell ends with a sentence.
        padding = " " if text.startswith("| ") else ""
        values = (padding + text).split(CELL_SEPARATOR)
        if len(values) == 1:
            self._is_first_row = True
            if not _ROW_INTERRUPTION.search(text):
                self._open_column = 0
            return []
        # A row omits its trailing empty cells, so a short text can also be a row of its own.
        first_columns, column_count = [0], self._open_column + len(values)
        if padding or column_count == self._column_count:
            first_columns = [self._open_column]
        elif self._open_column and column_count < self._column_count:
            first_columns = [self._open_column, 0]
        lengths = (len(value) + len(CELL_SEPARATOR) for value in values[:-1])
        starts = list(accumulate(lengths, initial=-len(padding)))
        rows = [list(map(_Cell, count(column), starts, values)) for column in first_columns]
        self._read_header(rows[0], text)
        self._is_first_row = False
        self._open_column = rows[0][-1].column if _ROW_INTERRUPTION.search(text) else 0
        return [
            candidate
            for cells in rows
            for candidate in (*self._find_amounts(cells), *self._find_birth_date(cells))
        ]

    def _read_header(self, cells: list[_Cell], text: str) -> None:
        is_continuation = cells[0].column > 0
        is_first_header = self._is_first_row and not is_continuation and not _DIGIT.search(text)
        if is_first_header:
            self._column_count = 0
        if self._is_first_row and not is_continuation:
            self._spanned_column = None
        self._column_count = max(self._column_count, cells[-1].column + 1)
        if not any(_CELL_NUMBER.fullmatch(cell.text) for cell in cells):
            columns = {cell.column for cell in cells if _AMOUNT_HEADER.search(cell.text)}
            for cell in cells:
                if cell.text == SPANNED_CELL and cell.column - 1 in columns:
                    columns.add(cell.column)
            # The last header can span a column for the currency and one for the number.
            if (
                is_first_header
                and cells[-1].column in columns
                and not _ROW_INTERRUPTION.search(text)
            ):
                self._spanned_column = cells[-1].column + 1
            # A row of text, such as "Filter | No charge.", can resemble a header.
            if is_continuation or _ROW_INTERRUPTION.search(text):
                self._amount_columns |= columns
            elif columns:
                self._amount_columns = columns
        if (is_first_header or _DATE_HEADER.search(text)) and not any(
            _CELL_DATE.fullmatch(cell.text) for cell in cells
        ):
            birth_columns = (cell.column for cell in cells if _BIRTH_LABEL.search(cell.text))
            self._birth_column = next(
                birth_columns, self._birth_column if is_continuation else None
            )

    def _find_amounts(self, cells: list[_Cell]) -> Iterator[Replacement]:
        """A row that omits its empty cells can have its last number left of its column."""
        last_column = max(self._amount_columns, default=0)
        is_labeled = _AMOUNT_HEADER.search(cells[0].text) is not None
        for index, cell in enumerate(cells):
            if _CELL_NUMBER.fullmatch(cell.text) and (
                cell.column in self._amount_columns
                or cell.column == self._spanned_column
                or (index > 0 and is_labeled)
                or (index == len(cells) - 1 and cell.column < last_column)
            ):
                yield cell.build_replacement("amount")

    def _find_birth_date(self, cells: list[_Cell]) -> Iterator[Replacement]:
        """The kind `date` would need a label in the same clause, and `account` fits no month."""
        if self._birth_column is None:
            return
        for cell in reversed(cells):
            if cell.column <= self._birth_column and _CELL_DATE.fullmatch(cell.text):
                yield cell.build_replacement("account")
                if any(map(str.isalpha, cell.text)):
                    yield cell.build_replacement("name")
                return


def _is_dfars_clause(text: str, start: int) -> bool:
    return _DFARS_NUMBER.match(text, start) is not None and (
        _is_reference(text, start)
        or _DFARS_NAME.search(text, max(start - 500, 0), start + 100) is not None
    )


def _is_reference(text: str, start: int) -> bool:
    """The word that cites the number at `start` can be part of it, as in "ISO9001"."""
    digit = _DIGIT.search(text, start)
    end = digit.start() if digit else start
    return _REFERENCE_END.search(text, max(end - 40, 0), end) is not None


def _is_period(text: str, candidate: Replacement) -> bool:
    """The rules alone keep only the last word of "1,095 days" or "one thousand days"."""
    return (
        candidate.kind == "amount"
        and _PERIOD_UNIT.match(text, candidate.end) is not None
        and _CURRENCY_END.search(text, max(candidate.start - 5, 0), candidate.start) is None
    )

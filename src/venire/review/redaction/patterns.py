"""Contact details, account numbers and amounts, which are recognized by their form."""

import re
from collections.abc import Iterator
from typing import Final

from venire.review.redaction.replacements import Kind, Replacement
from venire.review.redaction.rules import PATTERNS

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
    rf"{_CURRENCY}|%|(?i:(?:(?:U\.?S\.?|United States|Canadian|Australian|Swiss) )?"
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
_LABEL_END: Final = r"\b(?i:[ .:#/]{1,3}(?:number|no|code|id|is)\b){0,3}[ .:#]{1,4}"
# In order of precedence. The first group of each is replaced. Currencies and units stay.
_PATTERNS: Final[tuple[tuple[Kind, str], ...]] = (
    ("email", r"(?<![\w.+'-])([\w.+'-]{1,64}@[\w-]{1,63}(?:\.[\w-]{1,63}){1,5})"),
    ("url", r"\b((?i:https?://|www\.)[!#-~]{1,240})"),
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
    ("amount", r"(?<![\w.,])(\d{1,3}(?:[, ]\d{3}){1,6}(?:\.\d{1,4})?)\b"),
    ("amount", rf"\b(?i:fee|price|sum|amount|salary|rent|deposit)(?: of| is|:) (?=\d)({_NUMBER})"),
    ("account", r"(?<![\w.-])(?!(?:19|20)\d\d[ -]|\d\d?-\d\d?-\d{4})(\d(?:[ -]?\d){6,33})\b"),
)
_COMPILED_PATTERNS: Final = [(kind, re.compile(pattern)) for kind, pattern in _PATTERNS]


def find_formatted_values(text: str) -> Iterator[Replacement]:
    """Yield candidates, which may overlap, in order of precedence."""
    for kind, pattern in _COMPILED_PATTERNS:
        for match in pattern.finditer(text):
            yield Replacement(*match.span(1), kind)

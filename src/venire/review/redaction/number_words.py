"""The value of a whole number in English words."""

import re
from typing import Final

_SMALL_NUMBERS: Final = """
zero one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen
sixteen seventeen eighteen nineteen
"""
_TENS: Final = "twenty thirty forty fifty sixty seventy eighty ninety"
_VALUES: Final = {
    **{word: value for value, word in enumerate(_SMALL_NUMBERS.split())},
    **{word: 10 * value for value, word in enumerate(_TENS.split(), start=2)},
    "and": 0,
}
_SCALES: Final = {"thousand": 10**3, "million": 10**6, "billion": 10**9}


def parse_number_words(text: str) -> int | None:
    """Return None if `text` has a word that is not part of a whole number, such as "half"."""
    total = group_value = 0
    for word in re.findall(r"\w+", text.lower()):
        if word in _VALUES:
            group_value += _VALUES[word]
        elif word == "hundred":
            group_value = 100 * (group_value or 1)
        elif word in _SCALES:
            total, group_value = total + _SCALES[word] * (group_value or 1), 0
        else:
            return None
    return total + group_value

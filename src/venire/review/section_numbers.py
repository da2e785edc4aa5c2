"""The numbers of a section's label, and their sequence. web/src/section-numbers.js is the same."""

import re
from typing import Final

ROMAN_NUMERAL: Final = re.compile("[IVXL]+")
_ROMAN_VALUES: Final = {"I": 1, "V": 5, "X": 10, "L": 50}


def parse_numbers(label: str) -> tuple[int, ...]:
    if ROMAN_NUMERAL.fullmatch(numeral := label.rpartition(" ")[2]):
        values = [_ROMAN_VALUES[letter] for letter in numeral]
        pairs = zip(values, [*values[1:], 0], strict=True)
        return (sum(-value if value < next_value else value for value, next_value in pairs),)
    return tuple(map(int, re.findall(r"\d+", label)))


def is_successor(numbers: tuple[int, ...], previous: tuple[int, ...]) -> bool:
    """Return whether `numbers` directly follows `previous`, as 2.2, 2.1.1 and 3.1 follow 2.1."""
    for index, (number, previous_number) in enumerate(zip(numbers, (*previous, 0), strict=False)):
        if number != previous_number:
            return number == previous_number + 1 and max(numbers[index + 1 :], default=0) <= 1
    return False

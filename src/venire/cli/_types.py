"""Parameter types that several commands share."""

import math
import re
from pathlib import Path
from typing import Any, Final

import click

FILE: Final = click.Path(dir_okay=False, path_type=Path)
DIRECTORY: Final = click.Path(file_okay=False, path_type=Path)
EXISTING_FILE: Final = click.Path(exists=True, dir_okay=False, path_type=Path)
EXISTING_DIRECTORY: Final = click.Path(exists=True, file_okay=False, path_type=Path)
_SECONDS_BY_UNIT: Final = {"s": 1, "m": 60, "h": 3_600, "d": 86_400}


def parse_duration_s(text: str) -> int:
    match = re.fullmatch(r"([0-9]{1,6})([smhd])", text)
    if match is None:
        raise ValueError(f"{text!r} must be an integer and a unit, such as 90s, 15m, 12h or 30d")
    return int(match[1]) * _SECONDS_BY_UNIT[match[2]]


class ModelSource(click.Path):
    """An existing model file, or a model ID in hexadecimal, which is converted to bytes."""

    def __init__(self) -> None:
        super().__init__(exists=True, dir_okay=False, path_type=Path)

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if re.fullmatch("[0-9a-fA-F]{64}", str(value)) and not Path(value).exists():
            return bytes.fromhex(value)
        return super().convert(value, param, ctx)


class FiniteFloatRange(click.FloatRange):
    """`click.FloatRange` accepts NaN, which is neither below nor above a bound."""

    def convert(
        self, value: Any, param: click.Parameter | None, ctx: click.Context | None
    ) -> float:
        number: float = super().convert(value, param, ctx)
        if not math.isfinite(number):
            self.fail(f"{number} is not a finite number", param, ctx)
        return number

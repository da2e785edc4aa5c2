"""The option that `venire review` and `venire verify` share."""

from typing import Final

import click

from venire.cli._types import FiniteFloatRange

# Measured in journal/review.md.
DEFAULT_MIN_CONFIDENCE: Final = 0.8

add_min_confidence_option: Final = click.option(
    "--min-confidence",
    type=FiniteFloatRange(0, 1),
    default=DEFAULT_MIN_CONFIDENCE,
    help='A report says "no category" for a clause whose confidence is lower.',
)

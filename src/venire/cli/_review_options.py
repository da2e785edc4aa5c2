"""The option that `venire review` and `venire verify` share."""

from typing import Final

import click

from venire.cli._types import FiniteFloatRange

add_min_confidence_option: Final = click.option(
    "--min-confidence",
    type=FiniteFloatRange(0, 1),
    show_default="the model's threshold",
    help='A report says "no category" for a clause whose confidence is lower.',
)

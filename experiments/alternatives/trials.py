"""A trial is one timed phase, with its own rate, dishonest strategy and gateway settings."""

from typing import NamedTuple

SETTINGS_VARIABLE = "ALTERNATIVE_SETTINGS_PATH"


class Trial(NamedTuple):
    rate_per_minute: float
    strategy: str
    settings: dict[str, str]


def parse_trial(text):
    """Parse `RATE:STRATEGY[:KEY=VALUE]...`."""
    rate, strategy, *assignments = text.split(":")
    return Trial(float(rate), strategy, dict(item.split("=") for item in assignments))

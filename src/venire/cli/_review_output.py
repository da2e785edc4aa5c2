"""Terminal output of the commands on reviews."""

from collections.abc import Mapping
from pathlib import Path

import click


def escape_text(text: str) -> str:
    """Escape what a terminal would hide or interpret."""
    return "".join(item if item.isprintable() else ascii(item)[1:-1] for item in text)


def print_causes(prefix: str, causes: Mapping[Path, str]) -> None:
    for path, cause in sorted(causes.items()):
        click.echo(escape_text(f"{prefix} {click.format_filename(path)}: {cause}"), err=True)

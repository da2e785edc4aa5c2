"""`venire verifier`."""

from importlib.resources import files
from pathlib import Path

import click


@click.command()
@click.option(
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    default="verifier.html",
    help="File to write.",
)
def command(output_path: Path) -> None:
    """Write the browser verifier: one HTML file that verifies bundles and answers offline."""
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.write_bytes(files("venire.review").joinpath("verifier.html").read_bytes())
    click.echo(f"Wrote {click.format_filename(output_path)}. Open it in a browser.")

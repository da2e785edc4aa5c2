"""`venire verifier`."""

import subprocess
import sys
from pathlib import Path
from typing import Final

import click

_PACKAGE_DIRECTORY: Final = Path(__file__).parents[1]
_PACKAGED_PAGE_PATH: Final = _PACKAGE_DIRECTORY / "review" / "verifier.html"
# It exists in an editable install, which has no packaged page.
_BUILD_SCRIPT_PATH: Final = _PACKAGE_DIRECTORY.parent.parent / "web" / "build.py"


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
    if _PACKAGED_PAGE_PATH.exists():
        output_path.write_bytes(_PACKAGED_PAGE_PATH.read_bytes())
    elif not _BUILD_SCRIPT_PATH.exists():
        raise click.ClickException(
            "this installation lacks the page; build venire again on a machine that reaches the "
            "npm registry, and either has Node.js or reaches conda-forge"
        )
    elif subprocess.call([sys.executable, _BUILD_SCRIPT_PATH, output_path]):
        raise click.ClickException(f"{_BUILD_SCRIPT_PATH} failed")
    click.echo(f"Wrote {click.format_filename(output_path)}. Open it in a browser.")

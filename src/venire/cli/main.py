"""The `venire` entry point. A command's module is imported only when that command runs."""

import importlib
from typing import Any, Final

import click

from venire.errors import VenireError

# Each name is a module in this package that defines `command`.
COMMAND_SUMMARIES: Final = {
    "demo": "Run a local network with dishonest nodes and verify its answers.",
    "infer": "Submit one clause and verify its certificate.",
    "review": "Classify every clause of a contract and write a verifiable report.",
    "erase": "Erase the network's copies of reviewed contracts.",
    "export": "Download the public log that verification needs.",
    "verify": "Verify answers and refusals offline.",
    "verifier": "Write the browser verifier, an HTML file that works offline.",
    "audit": "Replay an exported public log offline.",
    "status": "Show the state of a running network.",
    "plan": "Compute quorums and forgery risk, or the machines for a model.",
    "model": "Run, train or import a model locally.",
    "node": "Run a volunteer node.",
    "gateway": "Run a gateway.",
    "signer": "Run a beacon signer.",
    "log": "Run a member of the ordered log.",
    "deploy": "Deploy or change a network from an inventory file.",
    "admin": "Set up and change a deployed network.",
    "cluster": "Manage a network on this machine.",
    "bench": "Measure rate and latency under open-loop load.",
    "chaos": "Inject faults under load and check every promise.",
}
# The optional dependencies that a command needs. `verify` needs them only for a bundle.
COMMAND_EXTRAS: Final = {
    **dict.fromkeys(("review", "verify", "erase"), "review"),
    **dict.fromkeys(("model", "node", "plan"), "node"),
    **dict.fromkeys(("gateway", "signer", "log", "deploy", "admin", "audit"), "server"),
    **dict.fromkeys(("demo", "cluster", "bench", "chaos"), "server"),
}


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMAND_SUMMARIES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMAND_SUMMARIES:
            return None
        try:
            command: click.Command = importlib.import_module(f"venire.cli.{cmd_name}").command
        except ModuleNotFoundError as error:
            raise _explain_missing_module(error, cmd_name) from error
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl(list(COMMAND_SUMMARIES.items()))

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except ModuleNotFoundError as error:
            raise _explain_missing_module(error, ctx.invoked_subcommand or "") from error
        except BrokenPipeError:
            raise  # click exits silently when the reader of standard output has gone.
        except (VenireError, OSError) as error:
            raise click.ClickException(str(error)) from error


def _explain_missing_module(error: ModuleNotFoundError, command_name: str) -> click.ClickException:
    target = f".[{COMMAND_EXTRAS[command_name]}]" if command_name in COMMAND_EXTRAS else "."
    return click.ClickException(
        f"`venire {command_name}` needs the module {error.name}. "
        f"In venire's source directory, run: pip install '{target}'"
    )


@click.group(cls=LazyGroup, context_settings={"show_default": True, "max_content_width": 100})
@click.version_option(package_name="venire")
def main() -> None:
    """Model inference on untrusted machines, with a certificate for every answer."""

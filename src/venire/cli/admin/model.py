"""`venire admin model`."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from venire.cli._cluster_options import add_span_option
from venire.cli._types import DIRECTORY, EXISTING_FILE, ModelSource
from venire.cli.admin import _options
from venire.model.committee_span import describe_span_cost
from venire.protocol.policy import Policy

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator


@click.group("model")
def command() -> None:
    """Roll out a model: install, add, set-default, then retire the old one."""


@command.command("install")
@click.argument("model_source", metavar="[MODEL]", type=ModelSource(), required=False)
@click.option(
    "--model-directory",
    required=True,
    type=DIRECTORY,
    help="The gateway's model_directory.",
)
def install_model(model_source: Path | bytes | None, model_directory: Path) -> None:
    """Store a model, by default the shipped one, on a gateway's machine, and print its ID.

    MODEL is a file, or the ID of a model that this or an earlier release shipped.
    """
    from venire.model import weights

    model = weights.resolve_model(model_source)
    weights.install_model(model, model_directory)
    click.echo(model.model_id.hex())


@command.command("add")
@click.argument("model_path", metavar="MODEL", type=EXISTING_FILE)
@add_span_option
@_options.pass_administrator
def add_model(
    administrator: "Administrator", model_path: Path, segments_per_committee: int | None
) -> Policy:
    """List a model that every gateway has, so that nodes download it."""
    from venire.model.weights import load_model

    model = load_model(model_path)
    policy = administrator.add_model(model.manifest, span=segments_per_committee)
    click.echo(describe_span_cost(model.manifest, policy.get_span(model.model_id)), err=True)
    return policy


@command.command("set-name")
@click.argument("model_id")
@click.argument("name")
@_options.pass_administrator
def set_model_name(administrator: "Administrator", model_id: str, name: str) -> Policy:
    """Let requests select a listed model by NAME: lowercase letters, digits and hyphens."""
    return administrator.change_model_settings(model_id, name=name)


@command.command("set-default")
@click.argument("model_id")
@_options.pass_administrator
def set_default_model(administrator: "Administrator", model_id: str) -> Policy:
    """Bind new requests to a model, if enough nodes have it."""
    return administrator.set_default_model(model_id)


@command.command("retire")
@click.argument("model_id")
@_options.pass_administrator
def retire_model(administrator: "Administrator", model_id: str) -> Policy:
    """Unlist a model to which no pending request is bound. Its certificates stay valid."""
    return administrator.retire_model(model_id)

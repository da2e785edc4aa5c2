"""`venire admin policy`."""

from typing import TYPE_CHECKING

import click

from venire.cli._types import parse_duration_s
from venire.cli.admin import _options
from venire.cli.admin.key import print_tenants
from venire.deploy.ceremony import Ceremony
from venire.model.committee_span import describe_span_cost
from venire.protocol.policy import GatewaySpec, Policy

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator


@click.group("policy")
def command() -> None:
    """Show or change the signed policy. A change returns once it is in force."""


@command.command("show")
@_options.pass_administrator
def show_policy(administrator: "Administrator") -> None:
    """Print the policy in force."""
    policy = administrator.network.fetch_policy()
    click.echo(f"sequence      {policy.sequence}")
    click.echo(f"rules version {policy.rules_version}")
    click.echo(f"planned size  {policy.planned_size}")
    click.echo(f"pruned round  {policy.pruned_round}")
    click.echo(f"commit limit  {policy.max_commits_per_second} per second")
    click.echo(f"epoch         {policy.epoch_duration_ms} ms")
    for index, manifest in enumerate(policy.models):
        model_id = manifest.compute_model_id()
        name, span = policy.get_model_name(model_id), policy.get_span(model_id)
        suffix = ("" if index else "  default") + (f"  {span=}" if span > 1 else "")
        click.echo(f"model         {model_id.hex()}{suffix}" + (f"  {name=}" if name else ""))
    for signer in policy.signers:
        click.echo(f"signer        {signer.name}  {signer.peer_address}")
    for gateway in policy.gateways:
        addresses = f"{gateway.peer_address}  {gateway.node_address}"
        click.echo(
            f"gateway       {gateway.name}  {addresses}{'' if gateway.has_ledger else '  light'}"
        )


@command.command("set-planned-size")
@click.argument("planned_size", metavar="NODE_COUNT", type=int)
@_options.pass_administrator
def set_planned_size(administrator: "Administrator", planned_size: int) -> Policy:
    """Set the expected number of nodes.

    Quorums tolerate a fifth of this number or of the peak count of valid invites, whichever is
    larger. Lowering the number resets that peak, and ends the invites without a member that no
    longer fit, longest absent first.
    """
    return administrator.set_planned_size(planned_size)


@command.command("upgrade")
@click.option(
    "--issued-invites",
    "issued_invite_count",
    type=click.IntRange(0),
    help="Required under rules version 1: all invites issued and not revoked, used or not.",
)
@_options.pass_administrator
def upgrade_rules(administrator: "Administrator", issued_invite_count: int | None) -> Policy:
    """Start this release's ledger rules, after checking every log member, signer and gateway.

    This cannot be undone. Upgrade nodes and verifying clients first. Version 1 did not log
    unused invites, so their total is needed for the quorums to cover them.
    """
    policy = administrator.upgrade_rules(
        issued_invite_count=issued_invite_count,
        report_progress=lambda message: click.echo(message, err=True),
    )
    if (tenants := administrator.tenants.import_files()) is not None:
        click.echo("The log now holds these tenants. Any gateway could edit them, so review them:")
        print_tenants(tenants)
    return policy


@command.command("set-span")
@click.argument("span", type=click.Choice([1, 2, 3, 6]))
@click.option("--model", "model_id", help="The model's ID, if it is not the default model.")
@_options.pass_administrator
def set_span(administrator: "Administrator", span: int, model_id: str | None) -> Policy:
    """Set a model's segments_per_committee.

    Signatures, transfers and the nodes that see a request fall by this factor, and a checker's
    work per task rises by it.
    """
    policy = administrator.change_model_settings(model_id, segments_per_committee=span)
    manifests = {manifest.compute_model_id().hex(): manifest for manifest in policy.models}
    click.echo(describe_span_cost(manifests.get(model_id or "", policy.models[0]), span), err=True)
    return policy


@command.command("add-gateway")
@click.argument("name", type=_options.NAME)
@click.argument("peer_address", type=_options.ADDRESS)
@click.argument("node_address", type=_options.ADDRESS)
@click.option("--light", "is_light", is_flag=True, help="The gateway sets has_ledger = false.")
@_options.pass_administrator
def add_gateway(administrator: "Administrator", is_light: bool, **fields: str) -> Policy:
    """List a gateway, or change its addresses. Nodes connect to it by themselves."""
    return administrator.add_gateway(GatewaySpec(**fields, has_ledger=not is_light))


@command.command("retire-gateway")
@click.argument("name")
@_options.pass_locked_administrator
def retire_gateway(administrator: "Administrator", name: str) -> Policy:
    """Unlist a gateway, and revoke its certificates."""
    return administrator.retire_gateway(name)


@command.command("replace-signers")
@_options.add_ceremony_option
@click.option(
    "--force",
    "is_forced",
    is_flag=True,
    help="Switch although less than a threshold of signers are running and keep their addresses.",
)
@_options.pass_administrator
def replace_signers(administrator: "Administrator", ceremony: Ceremony, is_forced: bool) -> Policy:
    """Switch the beacon to a confirmed resharing, and revoke the removed signers' certificates."""
    return administrator.replace_signers(ceremony, is_forced=is_forced)


@command.command("prune")
@click.option("--older-than", "age_s", required=True, type=parse_duration_s, metavar="DURATION")
@_options.pass_administrator
def prune_answers(administrator: "Administrator", age_s: int) -> Policy:
    """Delete old texts and outputs from every replica, irreversibly. Request IDs stay bound."""
    policy = administrator.prune_answers(age_s=age_s)
    click.echo(f"Texts and outputs are deleted through round {policy.pruned_round}.")
    return policy

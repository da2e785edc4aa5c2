"""`venire admin dkg`."""

from pathlib import Path

import click

from venire.cli._client_options import add_gateway_options
from venire.cli._options import add_genesis_option
from venire.cli._types import FILE
from venire.cli.admin import _options
from venire.deploy.ceremony import Ceremony
from venire.deploy.dkg import Participant, Plan
from venire.files import read_json
from venire.protocol.policy import Genesis

_add_keys = click.option(
    "--keys", "keys_path", required=True, type=FILE, help="The signer's private key file."
)


@click.group("dkg")
def command() -> None:
    """Generate or reshare the beacon key: announce, plan or plan-reshare, deal, confirm.

    Each step needs the files that all earlier steps wrote to the ceremony directory.
    """


@command.command("announce")
@_options.add_ceremony_option
@_add_keys
@click.option("--name", required=True, type=_options.NAME, metavar="NAME")
@click.option(
    "--peer-address",
    required=True,
    type=_options.ADDRESS,
    metavar="HOST:PORT",
    help="Where gateways and other signers reach this signer.",
)
def announce_signer(ceremony: Ceremony, keys_path: Path, name: str, peer_address: str) -> None:
    """Publish a signer's public keys. Run by each member of the new signer set."""
    participant = ceremony.announce_signer(keys_path, name=name, peer_address=peer_address)
    click.echo(_format_participant(participant))


@command.command("plan")
@_options.add_ceremony_option
def plan_new_key(ceremony: Ceremony) -> None:
    """Fix the announced signers as the holders of a new key. Run once."""
    print_plan(ceremony.write_plan())


@command.command("plan-reshare")
@_options.add_ceremony_option
@add_genesis_option
@add_gateway_options
@click.option(
    "--dealer",
    "dealer_names",
    multiple=True,
    show_default="every present signer that has announced",
    help="A present signer that deals its share. Repeatable.",
)
def plan_resharing(
    ceremony: Ceremony,
    genesis_path: Path,
    gateway_urls: tuple[str, ...],
    ca_path: Path | None,
    dealer_names: tuple[str, ...],
) -> None:
    """Fix the announced signers as the next holders of a running network's key. Run once."""
    from venire.deploy.network import RemoteNetwork

    genesis = read_json(genesis_path, Genesis)
    signers = RemoteNetwork(genesis, gateway_urls, ca_path).fetch_policy().signers
    print_plan(ceremony.write_resharing_plan(genesis.beacon_key, signers, dealer_names))


@command.command("show")
@_options.add_ceremony_option
def show_plan(ceremony: Ceremony) -> None:
    """Print the plan's participants and hash, for the owners to compare."""
    print_plan(ceremony.read_plan())


@command.command("deal")
@_options.add_ceremony_option
@_add_keys
@click.option("--plan-hash", required=True, help="The hash on which all owners have agreed.")
def deal_shares(ceremony: Ceremony, keys_path: Path, plan_hash: str) -> None:
    """Publish an encrypted share for each participant. Run by each dealer."""
    ceremony.deal_shares(keys_path, plan_hash=plan_hash)
    click.echo("Wrote the dealing.")


@command.command("confirm")
@_options.add_ceremony_option
@_add_keys
def confirm_transcript(ceremony: Ceremony, keys_path: Path) -> None:
    """Check the dealings and store the new share. Run by each participant."""
    click.echo(f"Transcript: {ceremony.confirm_transcript(keys_path).digest.hex()}")


@command.command("delete-old-shares")
@_options.add_ceremony_option
@_add_keys
@add_genesis_option
@add_gateway_options
def delete_old_shares(
    ceremony: Ceremony,
    keys_path: Path,
    genesis_path: Path,
    gateway_urls: tuple[str, ...],
    ca_path: Path | None,
) -> None:
    """Delete the share that a resharing in force has replaced. Run by each previous signer."""
    from venire.deploy.network import RemoteNetwork

    network = RemoteNetwork(read_json(genesis_path, Genesis), gateway_urls, ca_path)
    policy = network.fetch_durable_policy()
    click.echo(f"Old shares deleted: {ceremony.delete_old_shares(keys_path, policy.signers)}")


def _format_participant(participant: Participant) -> str:
    fingerprint = participant.compute_hash()[:16].hex()
    return f"{participant.name}  {participant.peer_address}  fingerprint {fingerprint}"


def print_plan(plan: Plan) -> None:
    click.echo("\n".join(map(_format_participant, plan.list_participants())))
    click.echo(f"Dealers: {', '.join(dealer.name for dealer in plan.list_dealers())}")
    click.echo(f"Plan hash: {plan.compute_hash().hex()}")

"""`venire admin dkg`."""

from pathlib import Path

import click

from venire.deploy.ceremony import Ceremony

_add_ceremony = click.option(
    "--ceremony",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    callback=lambda context, parameter, directory: Ceremony(directory),
)
_add_keys = click.option(
    "--keys", "keys_path", required=True, type=click.Path(dir_okay=False, path_type=Path)
)


@click.group("dkg")
def command() -> None:
    """Generate the beacon key among the signers."""


@command.command("announce")
@_add_ceremony
@_add_keys
@click.option("--name", required=True)
@click.option("--peer-address", required=True)
def announce_signer(ceremony: Ceremony, keys_path: Path, name: str, peer_address: str) -> None:
    ceremony.announce_signer(keys_path, name=name, peer_address=peer_address)


@command.command("deal")
@_add_ceremony
@_add_keys
@click.option("--plan-hash", required=True)
def deal_shares(ceremony: Ceremony, keys_path: Path, plan_hash: str) -> None:
    ceremony.deal_shares(keys_path, plan_hash=plan_hash)


@command.command("confirm")
@_add_ceremony
@_add_keys
def confirm_transcript(ceremony: Ceremony, keys_path: Path) -> None:
    ceremony.confirm_transcript(keys_path)

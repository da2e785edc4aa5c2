"""`venire admin init`, `genesis` and `client-config`."""

from pathlib import Path
from typing import TextIO

import click

from venire.cli._client_options import add_gateway_options
from venire.cli._options import add_genesis_option
from venire.cli._types import DIRECTORY, EXISTING_FILE
from venire.cli.admin import _options
from venire.deploy.ceremony import Ceremony
from venire.deploy.operator import OperatorDirectory
from venire.model.committee_span import describe_imported_spans
from venire.protocol.policy import GatewaySpec


@click.command("init")
@_options.add_operator_option
def initialize_operator(operator: OperatorDirectory) -> None:
    """Create the operator key, the certificate authority and the gateways' secret."""
    operator.create_directory()
    _options.lock_directory(operator)
    operator.create_keys()
    click.echo(f"Created {operator.ca_path.parent}. Keep a private backup of it.")


@click.command("genesis")
@_options.add_operator_option
@_options.add_ceremony_option
@click.option(
    "--gateway",
    "gateways",
    required=True,
    multiple=True,
    type=click.Tuple([_options.NAME, _options.ADDRESS, _options.ADDRESS]),
    metavar="NAME PEER_ADDRESS NODE_ADDRESS",
    help="A gateway, and where replicas and nodes reach it. Repeatable.",
)
@click.option(
    "--planned-size",
    required=True,
    type=int,
    help="The expected number of nodes. Answers start once half of them have joined.",
)
@click.option("--model", "model_path", type=EXISTING_FILE, show_default="the shipped model")
def create_genesis(
    operator: OperatorDirectory,
    ceremony: Ceremony,
    gateways: tuple[tuple[str, str, str], ...],
    planned_size: int,
    model_path: Path | None,
) -> None:
    """Write genesis.json in the operator's directory, from a confirmed key ceremony."""
    from venire.deploy.genesis import write_genesis

    _options.lock_directory(operator)
    specs = [GatewaySpec(*fields) for fields in gateways]
    genesis = write_genesis(
        operator, ceremony, specs, planned_size=planned_size, model_path=model_path
    )
    for line in describe_imported_spans(genesis.policy):
        click.echo(line, err=True)
    network_id = genesis.compute_network_id()
    click.echo(f"Transcript: {ceremony.read_confirmed_transcript().digest.hex()}")
    click.echo(f"Wrote {operator.genesis_path} for network {network_id.hex()}.")


@click.command("client-config")
@add_gateway_options
@add_genesis_option
@click.option(
    "--api-key-file",
    required=True,
    type=click.File(encoding="utf-8-sig", errors="replace"),
    help="Holds the output of `venire admin key create`; - is standard input.",
)
@click.option("--output", "output_directory", required=True, type=DIRECTORY)
def write_client_config(
    genesis_path: Path,
    gateway_urls: tuple[str, ...],
    api_key_file: TextIO,
    ca_path: Path | None,
    output_directory: Path,
) -> None:
    """Write a directory that holds everything a client needs."""
    from venire.client.config import ClientConfig, parse_gateway_url
    from venire.deploy.client_files import write_client_files
    from venire.protocol.api import parse_tenant_id

    api_key = api_key_file.read().strip()
    tenant_id = parse_tenant_id(api_key)
    urls = list(map(parse_gateway_url, gateway_urls))
    config_path = output_directory / "client.json"
    write_client_files(config_path, ClientConfig(urls, api_key, genesis_path, ca_path))
    click.echo(f"Wrote {config_path} for tenant {tenant_id.hex()}.")

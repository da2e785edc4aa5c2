"""`venire admin erase`."""

import asyncio
from pathlib import Path

import click

from venire.cli._options import add_config_options
from venire.cli.admin.backup import load_replica_config
from venire.gateway.config import GatewayConfig


@click.command("erase")
@click.argument("tenant_name", metavar="TENANT")
@add_config_options
def command(tenant_name: str, config_path: Path, overrides: tuple[str, ...]) -> None:
    """Erase a tenant's texts and outputs on every replica, irreversibly.

    Run it on the machine of a gateway that keeps a ledger. Request IDs stay bound.
    """
    from venire.deploy.erasure import erase_tenant

    config = load_replica_config(GatewayConfig, config_path, overrides)
    if asyncio.run(erase_tenant(config, tenant_name)).has_version_1_requests:
        raise click.ClickException(
            f"erased the requests of {tenant_name} since the upgrade to rules_version 2. Earlier "
            "requests record no tenant: delete them by ID, or with `venire admin policy prune`."
        )
    click.echo(f"Erased every request of {tenant_name}.")

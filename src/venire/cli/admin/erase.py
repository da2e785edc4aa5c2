"""`venire admin erase`."""

from typing import TYPE_CHECKING

import click

from venire.cli.admin import _options

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator


@click.command("erase")
@click.argument("tenant_name", metavar="TENANT")
@_options.pass_administrator
def command(administrator: "Administrator", tenant_name: str) -> None:
    """Erase a tenant's texts and outputs on every replica, irreversibly. Request IDs stay bound."""
    if not administrator.tenants.erase_tenant(tenant_name):
        raise click.ClickException(
            f"erased the requests of {tenant_name} since the end of rules_version 1. Earlier "
            "requests record no tenant: delete them by ID, or with `venire admin policy prune`."
        )
    click.echo(f"Erased every request of {tenant_name}.")

"""`venire admin key`."""

from pathlib import Path

import click

from venire.cli._types import EXISTING_FILE, FILE
from venire.cli.admin import _options
from venire.gateway import tenants

_add_existing_tenants = click.option("--tenants", "tenants_path", required=True, type=EXISTING_FILE)


@click.group("key")
def command() -> None:
    """Manage API keys. Copy the tenants file to every gateway after each change."""


@command.command("create")
@click.argument("tenant_name", metavar="TENANT", type=_options.NAME)
@click.option("--tenants", "tenants_path", required=True, type=FILE)
@click.option(
    "--requests-per-minute", type=click.IntRange(1), help="The tenant's limit at each gateway."
)
def create_key(tenant_name: str, tenants_path: Path, requests_per_minute: int | None) -> None:
    """Print a new key, creating the tenant and the file if needed. Only its hash is stored."""
    click.echo(
        tenants.create_api_key(tenants_path, tenant_name, requests_per_minute=requests_per_minute)
    )


@command.command("list")
@_add_existing_tenants
def list_keys(tenants_path: Path) -> None:
    """List the tenants and the IDs of their keys."""
    for tenant in tenants.list_tenants(tenants_path):
        limit = f"{tenant.requests_per_minute}/min" if tenant.requests_per_minute else "unlimited"
        click.echo(f"{tenant.name}  tenant {tenant.tenant_id.hex()}  {limit}")
        for record in tenant.keys:
            click.echo(f"  key {record.key_id}  created {record.creation_time}")


@command.command("revoke")
@click.argument("key")
@_add_existing_tenants
def revoke_key(key: str, tenants_path: Path) -> None:
    """Revoke a key, given in full or by its ID."""
    tenants.revoke_api_key(tenants_path, key)


@command.command("limit")
@click.argument("tenant_name", metavar="TENANT")
@_add_existing_tenants
@click.option("--requests-per-minute", type=click.IntRange(1), help="At each gateway.")
@click.option("--unlimited", "is_unlimited", is_flag=True, help="Remove the limit.")
def set_rate_limit(
    tenant_name: str, tenants_path: Path, requests_per_minute: int | None, is_unlimited: bool
) -> None:
    """Set a tenant's rate limit."""
    if is_unlimited == bool(requests_per_minute):
        raise click.UsageError("Pass either --requests-per-minute or --unlimited.")
    tenants.set_rate_limit(tenants_path, tenant_name, requests_per_minute)

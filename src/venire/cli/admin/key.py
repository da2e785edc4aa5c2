"""`venire admin key`."""

from datetime import timedelta
from pathlib import Path
from typing import Any

import click

from venire.cli._types import EXISTING_FILE, FILE
from venire.cli.admin import _options
from venire.gateway import tenants

_add_existing_tenants = click.option("--tenants", "tenants_path", required=True, type=EXISTING_FILE)
_add_rate_limit = click.option(
    "--requests-per-minute", type=click.IntRange(1), help="The limit at all gateways together."
)


@click.group("key")
def command() -> None:
    """Manage tenants and API keys. A change to one gateway's tenants file reaches all gateways."""


@command.command("create")
@click.argument("tenant_name", metavar="TENANT", type=_options.NAME)
@click.option("--tenants", "tenants_path", required=True, type=FILE)
@_add_rate_limit
@click.option(
    "--expires-in",
    "lifetime_s",
    type=_options.parse_duration_s,
    metavar="DURATION",
    help="Such as 90d. By default the key does not expire.",
)
@click.option(
    "--auditor",
    "is_auditor",
    is_flag=True,
    help="Let the key read the log's request keys and every tenant's usage.",
)
def create_key(tenant_name: str, tenants_path: Path, **options: Any) -> None:
    """Print a new key, creating the tenant and the file if needed. Only its hash is stored."""
    click.echo(tenants.create_api_key(tenants_path, tenant_name, **options))


@command.command("list")
@_add_existing_tenants
def list_keys(tenants_path: Path) -> None:
    """List the tenants and the IDs of their keys."""
    for tenant in tenants.list_tenants(tenants_path):
        limit = f"{tenant.requests_per_minute}/min" if tenant.requests_per_minute else "unlimited"
        model = f"  model {tenant.default_model}" if tenant.default_model else ""
        retention = (
            f"  retention {timedelta(milliseconds=tenant.retention_ms)}"
            if tenant.retention_ms
            else ""
        )
        click.echo(f"{tenant.name}  tenant {tenant.tenant_id.hex()}  {limit}{model}{retention}")
        for record in tenant.keys:
            expiry = f"  expires {record.expiry_time}" if record.expiry_time else ""
            role = "  auditor" if record.is_auditor else ""
            click.echo(f"  key {record.key_id}  created {record.creation_time}{expiry}{role}")


@command.command("revoke")
@click.argument("key")
@_add_existing_tenants
def revoke_key(key: str, tenants_path: Path) -> None:
    """Revoke a key, given in full or by its ID."""
    tenants.revoke_api_key(tenants_path, key)


@command.command("limit")
@click.argument("tenant_name", metavar="TENANT")
@_add_existing_tenants
@_add_rate_limit
@click.option("--unlimited", "is_unlimited", is_flag=True, help="Remove the limit.")
def set_rate_limit(
    tenant_name: str, tenants_path: Path, requests_per_minute: int | None, is_unlimited: bool
) -> None:
    """Set a tenant's rate limit."""
    if is_unlimited == bool(requests_per_minute):
        raise click.UsageError("Pass either --requests-per-minute or --unlimited.")
    tenants.update_tenant(tenants_path, tenant_name, requests_per_minute=requests_per_minute)


@command.command("default-model")
@click.argument("tenant_name", metavar="TENANT")
@click.argument("model", required=False)
@_add_existing_tenants
def set_default_model(tenant_name: str, model: str | None, tenants_path: Path) -> None:
    """Set a tenant's default model by name or ID. Without MODEL, use the policy's first."""
    tenants.update_tenant(tenants_path, tenant_name, default_model=model)


@command.command("retention")
@click.argument("tenant_name", metavar="TENANT")
@click.argument("duration_s", metavar="[DURATION]", type=_options.parse_duration_s, required=False)
@_add_existing_tenants
@click.option(
    "--unlimited", "is_unlimited", is_flag=True, help="Keep requests until they are erased."
)
def set_retention(
    tenant_name: str, duration_s: int | None, tenants_path: Path, is_unlimited: bool
) -> None:
    """Erase a tenant's requests, including stored ones, at the age DURATION, such as 90d."""
    if is_unlimited == bool(duration_s):
        raise click.UsageError("Pass either a DURATION above zero or --unlimited.")
    tenants.update_tenant(
        tenants_path, tenant_name, retention_ms=duration_s * 1000 if duration_s else None
    )

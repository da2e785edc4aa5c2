"""`venire admin key`."""

from collections.abc import Iterable
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from venire.cli._types import EXISTING_FILE, parse_duration_s
from venire.cli.admin import _options

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator
    from venire.tenancy.tenants import Tenant

_add_rate_limit = click.option(
    "--requests-per-minute", type=click.IntRange(1), help="The limit at all gateways together."
)


@click.group("key")
def command() -> None:
    """Manage tenants and API keys. A change returns once no gateway can contradict it."""


@command.command("create")
@click.argument("tenant_name", metavar="TENANT", type=_options.NAME)
@_add_rate_limit
@click.option(
    "--expires-in",
    "lifetime_s",
    type=parse_duration_s,
    metavar="DURATION",
    help="Such as 90d. By default the key does not expire.",
)
@click.option(
    "--auditor",
    "is_auditor",
    is_flag=True,
    help="Let the key read the log's request keys and every tenant's usage.",
)
@_options.pass_administrator
def create_key(administrator: "Administrator", tenant_name: str, **options: Any) -> None:
    """Print a new key, creating the tenant if needed. Only its hash is stored."""
    click.echo(administrator.tenants.create_api_key(tenant_name, **options))


@command.command("list")
@_options.pass_administrator
def list_keys(administrator: "Administrator") -> None:
    """List the tenants and the IDs of their keys."""
    print_tenants(administrator.tenants.list_tenants())


def print_tenants(tenants: Iterable["Tenant"]) -> None:
    for tenant in tenants:
        limit = f"{tenant.requests_per_minute}/min" if tenant.requests_per_minute else "unlimited"
        model = f"  model {tenant.default_model}" if tenant.default_model else ""
        retention = (
            f"  retention {timedelta(milliseconds=tenant.retention_ms)}"
            if tenant.retention_ms is not None
            else ""
        )
        click.echo(f"{tenant.name}  tenant {tenant.tenant_id.hex()}  {limit}{model}{retention}")
        for record in tenant.keys:
            expiry = f"  expires {record.expiry_time}" if record.expiry_time else ""
            role = "  auditor" if record.is_auditor else ""
            click.echo(f"  key {record.key_id}  created {record.creation_time}{expiry}{role}")


@command.command("reencrypt")
@click.argument("wrong_secret_path", metavar="WRONG_SECRET_FILE", type=EXISTING_FILE)
@_options.pass_administrator
def reencrypt_tenants(administrator: "Administrator", wrong_secret_path: Path) -> None:
    """Repair tenants that an earlier release encrypted with a wrong gateway.secret.

    The operator's directory must hold the gateways' file again.
    """
    print_tenants(administrator.tenants.reencrypt_tenants(wrong_secret_path))


@command.command("revoke")
@click.argument("key")
@_options.pass_administrator
def revoke_key(administrator: "Administrator", key: str) -> None:
    """Revoke a key, given in full or by its ID."""
    administrator.tenants.revoke_api_key(key)


@command.command("limit")
@click.argument("tenant_name", metavar="TENANT")
@_add_rate_limit
@click.option("--unlimited", "is_unlimited", is_flag=True, help="Remove the limit.")
@_options.pass_administrator
def set_rate_limit(
    administrator: "Administrator",
    tenant_name: str,
    requests_per_minute: int | None,
    is_unlimited: bool,
) -> None:
    """Set a tenant's rate limit."""
    if is_unlimited == bool(requests_per_minute):
        raise click.UsageError("Pass either --requests-per-minute or --unlimited.")
    administrator.tenants.update_tenant(tenant_name, requests_per_minute=requests_per_minute)


@command.command("default-model")
@click.argument("tenant_name", metavar="TENANT")
@click.argument("model", required=False)
@_options.pass_administrator
def set_default_model(administrator: "Administrator", tenant_name: str, model: str | None) -> None:
    """Set a tenant's default model by name or ID. Without MODEL, use the policy's first."""
    policy = administrator.network.fetch_policy()
    model_ids = [manifest.compute_model_id() for manifest in policy.models]
    names = {key.hex(): policy.get_model_name(key) or key.hex() for key in model_ids}
    if model not in (None, *names, *names.values()):
        raise click.ClickException(f"{model=} is not one of {', '.join(names.values())}")
    administrator.tenants.update_tenant(tenant_name, default_model=model)


@command.command("retention")
@click.argument("tenant_name", metavar="TENANT")
@click.argument("duration_s", metavar="[DURATION]", type=parse_duration_s, required=False)
@click.option(
    "--unlimited", "is_unlimited", is_flag=True, help="Keep requests until they are erased."
)
@_options.pass_administrator
def set_retention(
    administrator: "Administrator", tenant_name: str, duration_s: int | None, is_unlimited: bool
) -> None:
    """Erase a tenant's requests, including stored ones, at the age DURATION, such as 90d."""
    if is_unlimited == bool(duration_s):
        raise click.UsageError("Pass either a DURATION above zero or --unlimited.")
    administrator.tenants.update_tenant(
        tenant_name, retention_ms=duration_s * 1000 if duration_s else None
    )
    if duration_s and administrator.network.has_version_1_requests():
        raise click.ClickException(
            f"set the retention period of {tenant_name}, but requests of rules_version 1 record no "
            "tenant, so it misses them: delete them by ID, or with `venire admin policy prune`."
        )

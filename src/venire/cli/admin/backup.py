"""`venire admin backup` and `restore`."""

import asyncio
from datetime import UTC, datetime
from pathlib import Path
from typing import TypeVar

import click

from venire.cli._options import add_config_options
from venire.cli._types import DIRECTORY
from venire.config import load_config
from venire.gateway.config import GatewayConfig
from venire.replica.config import ReplicaConfig
from venire.signer.config import SignerConfig

Config = TypeVar("Config", bound=ReplicaConfig)

_CONFIG_TYPES: dict[str, type[ReplicaConfig]] = {"gateway": GatewayConfig, "signer": SignerConfig}
_add_role = click.argument("role", type=click.Choice(list(_CONFIG_TYPES)))
_add_backup_directory = click.argument("backup_directory", type=DIRECTORY)


def load_replica_config(
    config_type: type[Config], path: Path, overrides: tuple[str, ...]
) -> Config:
    config = load_config(config_type, path, overrides)
    if isinstance(config, GatewayConfig) and not config.has_ledger:
        raise click.ClickException(
            f"{path} sets has_ledger = false; run this on a gateway that keeps a ledger"
        )
    return config


@click.command("backup")
@_add_role
@_add_backup_directory
@click.option("--full", "is_full", is_flag=True, help="Share no file with an earlier backup.")
@click.option(
    "--rotate-checks",
    "rotates_checks",
    is_flag=True,
    help="Of the files that are shared with the earlier backup, read only the longest unread.",
)
@add_config_options
def create_backup(
    role: str,
    backup_directory: Path,
    is_full: bool,
    rotates_checks: bool,
    config_path: Path,
    overrides: tuple[str, ...],
) -> None:
    """Copy the database of a gateway or signer that runs on this machine.

    Files that the latest backup beside BACKUP_DIRECTORY already holds become hard links. An
    interrupted backup resumes.
    """
    from venire.replica.backup import back_up_replica

    config = load_replica_config(_CONFIG_TYPES[role], config_path, overrides)
    options = {"is_full": is_full, "checks_all": not rotates_checks}
    report = asyncio.run(back_up_replica(config, role, backup_directory, **options))
    for path in report.damaged_paths:
        click.echo(f"Warning: {path} of an earlier backup is damaged.", err=True)
    if report.checkpoint_round:
        click.echo(
            f"Warning: {config.name} holds no round before {report.checkpoint_round + 1}, so this "
            "backup is no copy of the history. Back up a gateway that has all of it.",
            err=True,
        )
    click.echo(
        f"Wrote {backup_directory}: {report.size_bytes / 1e6:.1f} MB, "
        f"after copying {report.copied_size_bytes / 1e6:.1f} MB."
    )
    if files := report.unchecked_files:
        oldest_time = datetime.fromtimestamp(files[0].verification_time_s, UTC)
        click.echo(
            f"{sum(file.size_bytes for file in files) / 1e6:.1f} MB of it were not read again. "
            f"Earlier backups have read them since {oldest_time:%Y-%m-%d %H:%M} UTC."
        )


@click.command("restore")
@_add_role
@_add_backup_directory
@add_config_options
def restore_backup(
    role: str, backup_directory: Path, config_path: Path, overrides: tuple[str, ...]
) -> None:
    """Fill the empty data directory of a stopped gateway or signer from a backup."""
    from venire.deploy.restore import restore_replica

    config = load_replica_config(_CONFIG_TYPES[role], config_path, overrides)
    last_round = restore_replica(config, backup_directory)
    click.echo(f"Restored {config.name} to round {last_round}. It catches up when it starts.")

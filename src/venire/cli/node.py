"""`venire node`."""

import os
import signal
import threading
import time
from datetime import datetime
from pathlib import Path
from typing import Any, Final

import click
from msgspec.structs import asdict, replace

from venire.cli._options import CallbackT
from venire.cli._types import DIRECTORY, EXISTING_FILE, FiniteFloatRange
from venire.config import load_config
from venire.files import create_directory
from venire.node.config import NodeConfig, load_identity
from venire.node.signals import CONTROL_SIGNALS, LEAVE_SIGNAL, STATUS_SIGNAL
from venire.node.status import StatusReport, read_status
from venire.pidfile import acquire_pid_file, read_live_pid
from venire.protocol.encoding import format_key
from venire.protocol.messages import FINAL_STATUSES

# A running node rewrites its status file within this time of being signaled.
_STATUS_DELAY_S: Final = 0.2
_LEAVE_TIMEOUT_S: Final = 120.0


def _load_node_config(
    directory: Path | None, config_path: Path | None, overrides: tuple[str, ...]
) -> NodeConfig:
    if config_path and not directory:
        return load_config(NodeConfig, config_path, overrides)
    if config_path or overrides:
        raise click.UsageError("--set needs --config, and --config excludes --dir")
    directory = directory or Path(click.get_app_dir("venire")) / "node"
    return NodeConfig(identity_path=directory / "identity.json", data_directory=directory / "data")


def _get_pid_path(config: NodeConfig) -> Path:
    return config.identity_path.with_name(f"{config.identity_path.name}.pid")


def _serve_node(config: NodeConfig, *, is_leaving: bool = False) -> StatusReport:
    create_directory(config.identity_path.parent, mode=0o700)
    signal.pthread_sigmask(signal.SIG_BLOCK, CONTROL_SIGNALS)
    acquire_pid_file(_get_pid_path(config))
    load_identity(config)  # Reports an invalid invite before the engine is compiled.
    if is_leaving:
        os.kill(os.getpid(), LEAVE_SIGNAL)
    # The engine does not call BLAS, whose threads would spin on every core at import.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from venire.node.main import run_node
    from venire.node.node import Node

    node = Node(config)
    timer = threading.Timer(_LEAVE_TIMEOUT_S, os.kill, (os.getpid(), signal.SIGTERM))
    if is_leaving:
        timer.start()
    try:
        run_node(node, name="node")
    finally:
        timer.cancel()
    return node.report


def _leave_running_node(config: NodeConfig) -> StatusReport | None:
    """Return the final status of the running node, or None if there is none or it wrote none."""
    if not (pid := read_live_pid(_get_pid_path(config))):
        return None
    os.kill(pid, LEAVE_SIGNAL)
    deadline_s = time.monotonic() + _LEAVE_TIMEOUT_S
    while read_live_pid(_get_pid_path(config)) == pid:
        if time.monotonic() > deadline_s:
            raise click.ClickException(
                f"a majority of the gateways has not confirmed the departure within "
                f"{_LEAVE_TIMEOUT_S:.0f} s; the node (PID {pid}) keeps trying to leave"
            )
        time.sleep(_STATUS_DELAY_S)
    report = read_status(config.data_directory)
    return report if report and report.pid == pid and report.status in FINAL_STATUSES else None


def _add_location_options(callback: CallbackT) -> CallbackT:
    add_directory = click.option(
        "--dir",
        "directory",
        type=DIRECTORY,
        show_default="~/.config/venire/node on Linux",
        help="Holds the node's key, models and status.",
    )
    add_config_path = click.option(
        "--config",
        "config_path",
        type=EXISTING_FILE,
        help="TOML configuration file, instead of --dir.",
    )
    add_overrides = click.option(
        "--set", "overrides", multiple=True, metavar="KEY=VALUE", help="Override a --config field."
    )
    return add_directory(add_config_path(add_overrides(callback)))


@click.group(invoke_without_command=True, subcommand_metavar="[COMMAND]")
@click.option("--invite", envvar="VENIRE_INVITE", help="Needed at the first start only.")
@click.option(
    "--cpu-limit",
    type=FiniteFloatRange(0, 1, min_open=True),
    envvar="VENIRE_CPU_LIMIT",
    show_default="1",
    help="The average share of one core to use.",
)
@click.option(
    "--bandwidth-limit",
    "bandwidth_limit_mbit_s",
    type=FiniteFloatRange(0, min_open=True),
    envvar="VENIRE_BANDWIDTH_LIMIT_MBIT_S",
    metavar="MBIT_S",
    help="The average Mbit/s to use, for download and upload together.",
)
@click.option(
    "--memory-limit",
    envvar="VENIRE_MEMORY_LIMIT",
    metavar="SIZE",
    show_default="half of this machine's memory",
    help="The memory for the weights and scratch space of all models: 500MB, 2GiB.",
)
@click.option(
    "--hours",
    envvar="VENIRE_HOURS",
    metavar="INTERVALS",
    help="When to work, in local time: 22:00-07:00,12:00-13:00.",
)
@click.option(
    "--cache-listen",
    "cache_listen_address",
    envvar="VENIRE_CACHE_LISTEN_ADDRESS",
    metavar="HOST:PORT",
    help="Also serve as an activation cache, at an address that other nodes can reach.",
)
@click.option(
    "--allow-private-caches",
    "allows_private_caches",
    is_flag=True,
    envvar="VENIRE_ALLOWS_PRIVATE_CACHES",
    help="Also dial caches at loopback and private addresses.",
)
@_add_location_options
@click.pass_context
def command(context: click.Context, /, **options: Any) -> None:
    """Run a volunteer node until it is stopped."""
    location = {name: options.pop(name) for name in ("directory", "config_path", "overrides")}
    if context.invoked_subcommand:
        if any(location.values()):
            raise click.UsageError(f"options must follow `{context.invoked_subcommand}`")
        return
    fields = {name: value for name, value in options.items() if value}
    _serve_node(NodeConfig(**asdict(_load_node_config(**location)) | fields))


@command.command("status")
@_add_location_options
def print_status(**location: Any) -> None:
    """Show the node's membership status and contribution."""
    config = _load_node_config(**location)
    if pid := read_live_pid(_get_pid_path(config)):
        os.kill(pid, STATUS_SIGNAL)
        time.sleep(_STATUS_DELAY_S)
    report = read_status(config.data_directory)
    if report is None:
        raise click.ClickException(f"no node has reported a status in {config.data_directory}")
    membership = report.status + (f": {report.reason}" if report.reason else "")
    if report.status == "suspended":
        return_time = datetime.fromtimestamp(report.return_time_ms // 1000)
        membership += f"; it returns at {return_time}"
    rows = {
        "Process": f"running, PID {pid}" if pid else "stopped",
        "Membership" if pid else "Last membership": membership,
        "Gateways": ", ".join(report.connected_gateways if pid else ()) or "none connected",
        "Contribution": f"{report.vote_count:,} votes, {report.claim_count:,} worker claims, "
        f"{report.execution_count:,} segment runs, {report.cpu_time_s:,.1f} s of CPU",
        "Traffic": f"{report.received_bytes / 1e6:,.1f} MB received, "
        f"{report.sent_bytes / 1e6:,.1f} MB sent",
        "Pauses": f"{report.pause_count:,}"
        + (f"; now {report.pause_reason}" if pid and report.pause_reason else ""),
        "Declined tasks": f"{report.capped_task_count:,} while paused, "
        f"{report.expired_task_count:,} expired",
        "Public key": format_key(report.public_key),
        "Invite key": format_key(report.invite_key) or "unknown",
    }
    for title, text in rows.items():
        click.echo(f"{title:<17}{text}")
    for error in report.model_errors:
        click.echo(f"{'Unserved model':<17}{error}")


@command.command("leave")
@_add_location_options
def leave_network(**location: Any) -> None:
    """Leave the network. Starting the node again rejoins, unless its invite has been reissued."""
    config = replace(_load_node_config(**location), invite=None)
    if not config.identity_path.exists():
        raise click.ClickException(f"there is no node identity at {config.identity_path}")
    click.echo("Waiting for the network to record the departure.")
    report = _leave_running_node(config) or _serve_node(config, is_leaving=True)
    if report.status not in FINAL_STATUSES:
        raise click.ClickException(
            "a majority of the gateways has not confirmed the departure; run this command again"
        )
    click.echo("The node has left the network.")

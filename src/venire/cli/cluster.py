"""`venire cluster`."""

import signal
from pathlib import Path
from typing import Any, TextIO

import click
import msgspec

from venire.cli._cluster_options import (
    add_cache_count_option,
    add_gateway_count_option,
    add_gateway_overrides_option,
    add_model_option,
    add_rules_version_option,
    add_segment_time_option,
    add_signer_count_option,
    add_span_option,
    add_strategy_option,
)
from venire.cli._signals import interrupt_on_termination
from venire.cli._types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE, FiniteFloatRange
from venire.client.config import load_client_config
from venire.cluster.launcher import LocalCluster
from venire.cluster.settings import MAX_LOCAL_NODE_COUNT
from venire.model.committee_span import describe_imported_spans
from venire.protocol.policy import decode_genesis

_add_directory = click.option(
    "--dir",
    "cluster",
    required=True,
    type=DIRECTORY,
    callback=lambda context, parameter, directory: LocalCluster(directory),
    help="The cluster's directory.",
)
_add_node_count = click.option(
    "--nodes",
    "node_count",
    required=True,
    type=click.IntRange(1, MAX_LOCAL_NODE_COUNT),
    help="Node processes.",
)
_add_dishonest_share = click.option(
    "--dishonest",
    "dishonest_share",
    type=FiniteFloatRange(0, 1),
    default=0.0,
    help="The share of these nodes that is dishonest.",
)
_add_start_honest = click.option(
    "--start-honest",
    "starts_honest",
    is_flag=True,
    help="Dishonest nodes behave honestly until DIR/dishonest.switch exists.",
)
_add_names = click.argument("names", nargs=-1, required=True, metavar="NAME...")


@click.group()
def command() -> None:
    """Manage a network of real processes on this machine."""


@command.command("up")
@_add_directory
@_add_node_count
@add_gateway_count_option
@add_signer_count_option
@add_model_option
@add_span_option
@add_rules_version_option
@add_segment_time_option
@add_cache_count_option
@click.option("--node-memory-limit", metavar="SIZE", help="The --memory-limit of every node.")
@click.option("--log", "log_backend", type=click.Choice(["embedded", "etcd"]), default="embedded")
@click.option(
    "--log-members", "log_member_count", type=click.Choice([3, 5]), default=3, help="etcd members."
)
@_add_dishonest_share
@add_strategy_option
@_add_start_honest
@add_gateway_overrides_option
@click.option("--detach", is_flag=True, help="Return once all nodes serve, and keep them running.")
def start_cluster(cluster: LocalCluster, detach: bool, **options: Any) -> None:
    """Create a network, or resume a stopped one, and run it until interrupted."""
    if options["log_backend"] != "etcd" and options["log_member_count"] != 3:
        raise click.UsageError("--log-members has no effect without --log etcd.")
    interrupt_on_termination()
    cluster.create(**options)
    policy = decode_genesis(cluster.genesis_path.read_bytes()).policy
    for line in describe_imported_spans(policy):
        click.echo(line, err=True)
    cluster.up()
    click.echo(f"{options['node_count']} nodes serve {' '.join(cluster.gateway_urls)}")
    click.echo(f"Client configuration: {cluster.config_path}")
    click.echo(f"Dashboard: {cluster.gateway_urls[0]}/")
    if not detach:
        try:
            signal.pause()
        except KeyboardInterrupt:
            cluster.down()


@command.command("join")
@_add_directory
@_add_node_count
@click.option(
    "--config",
    "config_path",
    required=True,
    type=EXISTING_FILE,
    help="The network's client configuration.",
)
@click.option(
    "--invites",
    "invites_file",
    type=click.File(encoding="utf-8-sig", errors="replace"),
    help="One invite per line, including those for later `add` commands.",
)
@click.option(
    "--operator",
    "operator_directory",
    type=EXISTING_DIRECTORY,
    help="The operator's directory, to sign invites instead.",
)
@_add_dishonest_share
@add_strategy_option
@_add_start_honest
def join_network(
    cluster: LocalCluster,
    config_path: Path,
    invites_file: TextIO | None,
    operator_directory: Path | None,
    starts_honest: bool,
    **options: Any,
) -> None:
    """Run only nodes, for a network deployed elsewhere. Returns once all of them serve."""
    interrupt_on_termination()
    cluster.create_fleet(
        **msgspec.structs.asdict(load_client_config(config_path)),
        operator_directory=operator_directory,
        invites=invites_file.read().split() if invites_file else (),
        starts_honest=starts_honest,
    )
    try:
        cluster.wait_until_serving([status.name for status in cluster.add_nodes(**options)])
    except BaseException:
        cluster.down()
        raise
    click.echo(f"{options['node_count']} nodes serve {' '.join(cluster.gateway_urls)}")


@command.command("status")
@_add_directory
@click.option("--json", "is_json", is_flag=True, help="Print JSON.")
def print_status(cluster: LocalCluster, is_json: bool) -> None:
    """List the processes."""
    statuses = cluster.list_processes()
    if is_json:
        click.echo(msgspec.json.encode({"processes": statuses}, enc_hook=str))
        return
    click.echo(f"{'NAME':<14}{'ROLE':<10}{'PID':<10}STRATEGY")
    for status in statuses:
        line = f"{status.name:<14}{status.role:<10}{status.pid or 'dead':<10}"
        click.echo((line + (status.strategy or "")).rstrip())


@command.command("start")
@_add_directory
@_add_names
def start_processes(cluster: LocalCluster, names: tuple[str, ...]) -> None:
    """Restart dead processes, whatever is left in their data directories."""
    cluster.start(*names)


@command.command("add")
@_add_directory
@_add_node_count
@_add_dishonest_share
@add_strategy_option
def add_nodes(cluster: LocalCluster, **options: Any) -> None:
    """Spawn new nodes and print their names. They take the invite indices of removed ones."""
    click.echo("\n".join(status.name for status in cluster.add_nodes(**options)))


@command.command("remove")
@_add_directory
@_add_names
def remove_processes(cluster: LocalCluster, names: tuple[str, ...]) -> None:
    """Make nodes leave the network for good. Other roles are only stopped."""
    cluster.remove(*names)


@command.command("down")
@_add_directory
def stop_cluster(cluster: LocalCluster) -> None:
    """Stop every process. Keys and data are kept."""
    cluster.down()

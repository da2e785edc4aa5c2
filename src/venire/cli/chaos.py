"""`venire chaos`."""

import logging
import sys
import time
from pathlib import Path
from threading import Event
from typing import TYPE_CHECKING, Any

import click
import msgspec

from venire.cli._cluster_options import (
    add_gateway_overrides_option,
    add_rules_version_option,
    add_span_option,
)
from venire.cli._options import add_auditor_key_option
from venire.cli._signals import interrupt_on_termination
from venire.cli._types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE, FiniteFloatRange
from venire.cluster.chaos.scenarios import SCENARIOS
from venire.cluster.settings import MAX_LOCAL_NODE_COUNT

if TYPE_CHECKING:
    from venire.cluster.chaos.report import Report


def _require_empty_directory(_: click.Context, __: click.Parameter, path: Path) -> Path:
    if any(path.glob("*")):
        raise click.BadParameter(f"{path} is not empty")
    return path.resolve()


_add_output_option = click.option(
    "--output",
    "output_directory",
    required=True,
    type=DIRECTORY,
    callback=_require_empty_directory,
    help="A new directory for the history.",
)
_add_rate_option = click.option(
    "--rate",
    "rate_per_minute",
    type=FiniteFloatRange(60, 1_000_000),
    default=600,
    help="New request IDs per minute.",
)
_add_json_option = click.option(
    "--json", "is_json", is_flag=True, help="Print JSON, with null for infinity."
)


@click.group()
def command() -> None:
    """Inject faults under load, record what clients see, and check every promise.

    The exit status of `run` and `check` is 1 if a promise is violated.
    """
    if sys.platform != "linux":
        raise click.ClickException("the fault tests need Linux")


@command.command("run")
@click.argument("scenario_names", metavar="[SCENARIO]...", nargs=-1, type=click.Choice(SCENARIOS))
@click.option("--nodes", "node_count", type=click.IntRange(10, MAX_LOCAL_NODE_COUNT), default=150)
@_add_rate_option
@click.option(
    "--duration",
    "duration_s",
    type=FiniteFloatRange(1, 86_400),
    default=120,
    help="Seconds of random-faults.",
)
@click.option("--seed", default=0, help="Chooses the processes and the random faults.")
@add_rules_version_option
@add_span_option
@add_gateway_overrides_option
@_add_output_option
@_add_json_option
def run_scenarios(
    scenario_names: tuple[str, ...], output_directory: Path, is_json: bool, **options: Any
) -> None:
    """Run and check each scenario on a new local cluster with etcd. The default is all of them.

    \b
    single-failure      Kill and pause one operator process at a time.
    mass-failure        Kill 49% of nodes and a minority of each role at once.
    mass-withholding    The same, while the dishonest nodes stop replying.
    rolling-outages     Kill two disjoint minorities of the nodes in turn.
    distant-nodes       Fail a minority of each role, with round trips of up to 200 ms.
    gateway-steps       Kill a gateway after each step of a request.
    no-quorum           Pause, then kill, 92% of nodes for longer than the deadline.
    no-nodes            Kill, then pause, every node.
    outages             Stop a majority of signers or log members, then everything.
    lost-disks          Restart each role from an old and from an empty disk.
    dead-learner        Kill a log member while it rejoins, then wipe another.
    noisy-tenant        Overload with large texts, then with short deadlines.
    light-overload      Overload 12 gateways, of which 9 are light.
    light-gateways      Fail light gateways and their sources.
    failing-caches      Run dishonest caches, then kill and pause every cache.
    stalled-uploads     Hold anonymous uploads open.
    clock-jumps         Shift wall clocks. Needs libfaketime.
    wrong-start-clocks  Start each signer 100 days ahead. Needs libfaketime.
    full-disks          Fill the disks of each role. Needs root.
    partitions          Drop packets between roles. Needs root.
    isolated-gateways   Cut 2 of 5 gateways off from the nodes. Needs root.
    split-takeover      Kill a gateway while two others are partitioned. Needs root.
    random-faults       Random kills, pauses, lost disks and partitions. Needs root.
    """
    from venire.cluster.chaos.check import check_history
    from venire.cluster.chaos.run import RunOptions, prepare_environment, record_scenario

    interrupt_on_termination()
    logging.basicConfig(format="%(message)s")
    logging.getLogger("venire.cluster.chaos").setLevel(logging.INFO)
    names, failed_names = list(dict.fromkeys(scenario_names or SCENARIOS)), []
    namespaces = prepare_environment(names)
    for name in names:
        click.echo(f"\nScenario {name}", err=is_json)
        record_scenario(name, RunOptions(**options), output_directory / name, namespaces)
        report = check_history(output_directory / name)
        _print_report(report, is_json=is_json)
        if report.count_violations():
            failed_names.append(name)
    if failed_names:
        raise click.ClickException(f"promises were violated in {', '.join(failed_names)}")


@command.command("record")
@click.option(
    "--config", "config_path", required=True, type=EXISTING_FILE, help="The client configuration."
)
@click.option(
    "--other-tenant",
    "other_key_paths",
    multiple=True,
    type=EXISTING_FILE,
    help="A file with another tenant's API key, to test their isolation.",
)
@_add_rate_option
@click.option("--duration", "duration_s", type=FiniteFloatRange(1, 86_400), default=60)
@add_auditor_key_option
@_add_output_option
def record_history(
    auditor_key: str | None,
    config_path: Path,
    other_key_paths: tuple[Path, ...],
    rate_per_minute: float,
    duration_s: float,
    output_directory: Path,
) -> None:
    """Record load on a running network, while you inject the faults.

    Afterward it reads every request ID from every live gateway and exports their public logs.
    """
    from venire.client.config import load_client_config
    from venire.cluster.chaos.history import Clock
    from venire.cluster.chaos.load import START_DELAY_S, LoadConfig, record_load
    from venire.cluster.chaos.public_log import export_logs
    from venire.protocol.api import parse_tenant_id

    interrupt_on_termination()
    client = load_client_config(config_path)
    other_keys = tuple(path.read_text(encoding="utf-8-sig").strip() for path in other_key_paths)
    if len(set(map(parse_tenant_id, (client.api_key, *other_keys)))) <= len(other_keys):
        raise click.UsageError("each --other-tenant key must belong to a different tenant")
    config = LoadConfig(
        client=client,
        other_api_keys=other_keys,
        directory=output_directory,
        clock=Clock(time.time() + START_DELAY_S),
        rate_per_minute=rate_per_minute,
        duration_s=duration_s,
    )
    record_load(config, Event())
    export_logs(client, output_directory, auditor_key=auditor_key)


@command.command("check")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.option(
    "--model",
    "model_paths",
    multiple=True,
    type=EXISTING_FILE,
    help="A model file that the network ran, besides the shipped one.",
)
@_add_json_option
def check_directory(directory: Path, model_paths: tuple[Path, ...], is_json: bool) -> None:
    """Check a saved history, without the network."""
    from venire.cluster.chaos.check import check_history

    report = check_history(directory, model_paths)
    _print_report(report, is_json=is_json)
    if report.count_violations():
        raise SystemExit(1)


def _print_report(report: "Report", *, is_json: bool) -> None:
    from venire.cluster.chaos.report import render_report

    click.echo(msgspec.json.encode(report) if is_json else render_report(report))

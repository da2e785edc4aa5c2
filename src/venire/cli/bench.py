"""`venire bench`."""

import sys
from pathlib import Path
from threading import Event
from typing import TYPE_CHECKING, Any

import click
import msgspec
from click.core import ParameterSource

from venire.cli._bench_options import (
    add_fault_options,
    add_load_options,
    add_network_options,
    add_schedule_options,
    add_tenant_options,
    add_texts_option,
    combine_options,
    pop_fault_config,
    pop_workload,
)
from venire.cli._cluster_options import (
    add_cache_count_option,
    add_gateway_count_option,
    add_signer_count_option,
)
from venire.cli._signals import interrupt_on_termination
from venire.cli._types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE, FiniteFloatRange
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.schedule import Schedule
from venire.cluster.settings import MAX_LOCAL_NODE_COUNT

if TYPE_CHECKING:
    from venire.cluster.bench.report import Report

_add_report_options = combine_options(
    click.option("--json", "is_json", is_flag=True, help="Print JSON, with null for infinity."),
    click.option("--timeline", "include_timeline", is_flag=True, help="Print a row per second."),
)
_add_part_options = combine_options(
    click.option(
        "--start-at",
        "start_time_s",
        required=True,
        type=FiniteFloatRange(min=0),
        help="The Unix time at which all machines start the warm-up.",
    ),
    click.option(
        "--output",
        "output_directory",
        required=True,
        type=DIRECTORY,
        help="This machine's results.",
    ),
)
_add_client_config = click.option(
    "--config",
    "config_path",
    required=True,
    type=EXISTING_FILE,
    help="The client configuration, such as cluster.json.",
)


@click.group(invoke_without_command=True)
@add_schedule_options
@add_load_options
@add_fault_options
@add_tenant_options
@click.option(
    "--dir",
    "cluster_directory",
    type=EXISTING_DIRECTORY,
    help="Use this running cluster instead of starting one.",
)
@click.option("--nodes", "node_count", type=click.IntRange(2, MAX_LOCAL_NODE_COUNT), default=200)
@add_gateway_count_option
@add_signer_count_option
@click.option("--log", "log_backend", type=click.Choice(["embedded", "etcd"]), default="etcd")
@add_network_options
@add_cache_count_option
@click.option(
    "--output",
    "output_directory",
    type=DIRECTORY,
    help="Keep the results and the started cluster's files here.",
)
@_add_report_options
def command(
    cluster_directory: Path | None,
    output_directory: Path | None,
    is_json: bool,
    include_timeline: bool,
    **options: Any,
) -> None:
    """Start a cluster, offer open-loop load under the fault mix, and check every answer.

    The exit status is 1 if a reply is wrong, the gateways' logs differ, or an honest node is
    evicted. A report ends with INVALID RUN if the load was not sent on schedule. The subcommands
    run the same parts on separate machines.

    \b
    Scenario      Rate    Seconds
    steady        30,000  60       Poisson arrivals at each --rate in turn.
    step          30,000  30       No warm-up, and the dishonest nodes have already turned.
    idle          120     30       Lone requests. Faults are off by default.
    failover      30,000  60       A gateway, a signer and the log leader are killed.
    crashes       30,000  90       Every 30 s, a crash leaves 49% of the nodes absent for 15 s.
    bulk          6,000   30       One bulk submission beside the interactive rate.
    burst         6,000   30       The same clauses as concurrent single requests.
    overload      30,000  3 x 20   The rate, ten times the rate, and the rate again.
    noisy-tenant  6,000   3 x 20   Another tenant overloads the network in the second phase.
    """
    if sys.platform != "linux":
        raise click.ClickException("the benchmark needs Linux")
    context = click.get_current_context()
    # An interruption resumes paused nodes and stops a started cluster.
    interrupt_on_termination()
    if context.invoked_subcommand:
        _reject_options(context.params, "cannot precede a subcommand")
        return
    from venire.cluster.bench.local import run_benchmark

    is_varied = options["is_varied"]
    workload = pop_workload(options)
    faults = pop_fault_config(options, workload)
    if cluster_directory:
        _reject_options(options, "configures a new cluster, so it cannot be used with --dir")
    report = run_benchmark(
        workload,
        faults,
        cluster_directory=cluster_directory,
        cluster_options=options | {"slow_share": 1 / 3 if is_varied else 0.0},
        output_directory=output_directory,
    )
    _print_report(report, is_json=is_json, include_timeline=include_timeline)


@command.command("load")
@_add_client_config
@_add_part_options
@add_schedule_options
@add_load_options
def offer_load(
    config_path: Path, start_time_s: float, output_directory: Path, **options: Any
) -> None:
    """Offer load to a running network. --rate is this machine's share."""
    from venire.client.config import load_client_config
    from venire.cluster.bench.load import run_load
    from venire.cluster.bench.texts import load_texts

    workload = pop_workload(options)
    load_texts(workload.texts_path)
    schedule = _build_schedule(workload, start_time_s)
    run_load(load_client_config(config_path), workload, schedule, output_directory, Event())


@command.command("faults")
@click.option("--dir", "cluster_directory", required=True, type=EXISTING_DIRECTORY)
@_add_part_options
@add_schedule_options
@add_texts_option
@add_fault_options
def inject_faults(
    cluster_directory: Path, start_time_s: float, output_directory: Path, **options: Any
) -> None:
    """Apply the fault mix to this machine's nodes, and measure its processes."""
    from venire.cluster.bench.host import HostRun
    from venire.cluster.bench.results import save_result
    from venire.cluster.launcher import LocalCluster

    workload = pop_workload(options)
    faults = pop_fault_config(options, workload)
    schedule = _build_schedule(workload, start_time_s)
    host_run = HostRun(LocalCluster(cluster_directory), faults, scenario=workload.scenario)
    host_run.run(schedule, output_directory, Event())
    if costs := host_run.measure_costs(workload.texts_path):
        save_result(output_directory, costs)


@command.command("check")
@_add_client_config
@click.option(
    "--model",
    "model_paths",
    multiple=True,
    type=EXISTING_FILE,
    help="A model file that the network runs, besides the shipped one.",
)
@click.argument("directory", type=EXISTING_DIRECTORY)
def check_directory(config_path: Path, model_paths: tuple[Path, ...], directory: Path) -> None:
    """Check one machine's results against the running network's log."""
    from venire.client.config import load_client_config
    from venire.cluster.bench.check import check_results
    from venire.model.weights import DEFAULT_MODEL_PATH

    client = load_client_config(config_path)
    result = check_results(client, directory, [DEFAULT_MODEL_PATH, *model_paths])
    if result.violations:
        raise click.ClickException("\n".join(result.violations))


@command.command("report")
@click.argument("directories", nargs=-1, required=True, type=EXISTING_DIRECTORY)
@_add_report_options
def report_directories(directories: tuple[Path, ...], **options: bool) -> None:
    """Merge the checked results of all machines."""
    from venire.cluster.bench.report import build_report

    _print_report(build_report(list(dict.fromkeys(map(Path.resolve, directories)))), **options)


def _reject_options(options: dict[str, Any], reason: str) -> None:
    context = click.get_current_context()
    for parameter in context.command.params:
        name = parameter.name or ""
        if name in options and context.get_parameter_source(name) is ParameterSource.COMMANDLINE:
            raise click.UsageError(f"{parameter.opts[0]} {reason}")


def _build_schedule(workload: Workload, start_time_s: float) -> Schedule:
    schedule = Schedule(start_time_s=start_time_s, phases=workload.build_phases())
    if (offset_s := schedule.measure_offset()) > 0:
        raise click.UsageError(f"--start-at was {offset_s:.1f} s ago")
    return schedule


def _print_report(report: "Report", *, is_json: bool, include_timeline: bool) -> None:
    from venire.cluster.bench.rendering import render_report

    if is_json:
        click.echo(msgspec.json.encode(report))
    else:
        click.echo(render_report(report, include_timeline=include_timeline))
    if report.violations:
        raise SystemExit(1)

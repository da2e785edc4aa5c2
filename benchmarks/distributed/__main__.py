"""Runs `venire bench` across machines. See docs/performance-distributed.md."""

import asyncio
import json
import shlex
import signal
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from threading import Event
from typing import Any

import click
import msgspec

from benchmarks.distributed.exchange import Exchange
from benchmarks.distributed.monitor import format_mean_rates, monitor_machine, wait_until_connected
from benchmarks.distributed.network import DistributedProvisioner
from benchmarks.distributed.topology import Machine, list_hosts, parse_machines
from venire.cli._cluster_options import add_span_option
from venire.client.config import load_client_config
from venire.cluster.bench.check import check_results
from venire.cluster.bench.concurrency import run_threads
from venire.cluster.bench.crashes import find_log_leader
from venire.cluster.bench.faults import FaultConfig
from venire.cluster.bench.host import HostRun
from venire.cluster.bench.load import run_load
from venire.cluster.bench.rendering import render_report
from venire.cluster.bench.report import Report, build_report
from venire.cluster.bench.results import BenchError
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.schedule import Phase, Schedule
from venire.cluster.dishonest import STRATEGY_NAMES
from venire.cluster.launcher import LocalCluster
from venire.cluster.settings import count_light_gateways
from venire.model.weights import DEFAULT_MODEL_PATH

_START_DELAY_S = 4.0
_RAMP_SHARES = (0.1, 0.3, 0.5, 0.75, 1.0)


def build_ramped_phases(workload: Workload) -> tuple[Phase, ...]:
    """Raise the first warm-up's rate in steps, so that the HTTPS connections open gradually."""
    warm_up, *phases = workload.build_phases()
    steps = [
        msgspec.structs.replace(
            warm_up,
            duration_s=warm_up.duration_s / len(_RAMP_SHARES),
            rate_per_minute=share * warm_up.rate_per_minute,
        )
        for share in _RAMP_SHARES
    ]
    return (*steps, *phases)


class MachineRun:
    """One machine's part of a run. Every machine must call the same methods in the same order."""

    def __init__(self, machines: Sequence[Machine], index: int, directory: Path) -> None:
        self.cluster = LocalCluster(directory / "cluster")
        self.exchange = Exchange(tuple(machine.host for machine in machines), index)
        self._machines = machines
        self._machine = machines[index]
        self._directory = directory
        self._load_count = len(list_hosts(machines, "load"))
        # The first load generator's directory collects every machine's node activity and usage.
        self._host_directory = self._get_load_directory(0)

    def start_processes(self, **node_options: Any) -> None:
        self.cluster.start(*(status.name for status in self.cluster.list_processes()))
        if self._machine.node_count:
            self.cluster.add_nodes(self._machine.node_count, **node_options)
        node_count = sum(machine.node_count for machine in self._machines)
        wait_until_connected(self.cluster, self._machine, node_count)
        if self._machine is self._machines[0]:
            self.cluster.tenants.add_first_tenant("bench", self.cluster.api_key)
        self.exchange.gather_payloads()

    def run_workload(
        self, workload: Workload, *, start_duration_s: float, has_failover: bool
    ) -> Schedule:
        host_run = HostRun(self.cluster, FaultConfig(), scenario=workload.scenario)
        ready_times_s = map(float, self.exchange.gather_payloads(str(time.time()).encode()))
        schedule = Schedule(
            start_time_s=max(ready_times_s) + _START_DELAY_S, phases=build_ramped_phases(workload)
        )
        click.echo(f"The warm-up starts at Unix time {schedule.start_time_s:.1f}.", err=True)
        client = load_client_config(self.cluster.config_path)
        # Clients use the light gateways if there are any, as docs/gateway.md recommends.
        light_count = count_light_gateways(len(client.gateway_urls))
        client = msgspec.structs.replace(client, gateway_urls=client.gateway_urls[-light_count:])
        parts = [
            partial(run_load, client, workload, schedule, self._get_load_directory(index))
            for index in self._machine.list_indices("load")
        ]
        parts += [
            partial(
                host_run.run, schedule, self._host_directory, start_duration_s=start_duration_s
            ),
            partial(self._save_timeline, schedule),
        ]
        if has_failover:
            parts.append(partial(self._crash_processes, schedule))
        run_threads(parts, Event())
        self._share_results("*.*")
        return schedule

    def check_replies(self, *, has_failover: bool) -> None:
        """Each generator compares some gateways' logs. The overlaps link all of them."""
        client = load_client_config(self.cluster.config_path)
        urls = client.gateway_urls[has_failover:]
        for index in self._machine.list_indices("load"):
            own_urls = {*urls[index :: self._load_count], urls[(index + 1) % len(urls)]}
            own_client = msgspec.structs.replace(client, gateway_urls=sorted(own_urls))
            check_results(own_client, self._get_load_directory(index), [DEFAULT_MODEL_PATH])
        self._share_results("*.CheckResult")

    def print_report(self, schedule: Schedule) -> Report:
        report = build_report(list(map(self._get_load_directory, range(self._load_count))))
        (self._directory / "report.json").write_bytes(msgspec.json.encode(report))
        click.echo(render_report(report, include_timeline=False))
        for phase, start_s, end_s in schedule.iterate_phases():
            if phase.is_timed:
                click.echo(f"\nMbit/s and cores from {start_s:g} s to {end_s:g} s")
                for machine in self._machines:
                    rows = json.loads(self._get_timeline_path(machine).read_text())
                    rates = format_mean_rates(rows[int(start_s) : int(end_s)])
                    click.echo(f"  {machine.host} ({machine.node_count} nodes): {rates}")
        return report

    def _crash_processes(self, schedule: Schedule, stop: Event) -> None:
        """Kill whichever of gateway-0, signer-0 and the log's leader run on this machine."""
        offset_s, own_names = schedule.compute_timed_offset(1 / 3), self._machine.process_names
        names = [name for name in own_names if name in ("gateway-0", "signer-0")]
        # Every machine looks for the leader before any machine kills it.
        stop.wait(schedule.measure_delay(offset_s - _START_DELAY_S))
        with suppress(BenchError):
            log_names = [name for name in own_names if name.startswith("log")]
            names.append(asyncio.run(find_log_leader(self.cluster, log_names)))
        if not stop.wait(schedule.measure_delay(offset_s)):
            for name in names:
                click.echo(f"Killing {name}.", err=True)
                self.cluster.processes.send_signal(name, signal.SIGKILL)

    def _save_timeline(self, schedule: Schedule, stop: Event) -> None:
        rows = monitor_machine(self.cluster, self._machine, schedule, stop)
        self._host_directory.mkdir(parents=True, exist_ok=True)
        self._get_timeline_path(self._machine).write_text(json.dumps(rows))

    def _share_results(self, pattern: str) -> None:
        self.exchange.share_files(self._directory, self._directory.glob(f"load-*/{pattern}"))

    def _get_load_directory(self, index: int) -> Path:
        return self._directory / f"load-{index}"

    def _get_timeline_path(self, machine: Machine) -> Path:
        return self._host_directory / f"{machine.host}.json"


@click.command()
@click.argument("descriptions", nargs=-1, required=True, metavar="HOST=ITEM,ITEM...")
@click.option("--host", required=True, help="This machine's IP address.")
@click.option(
    "--dir",
    "directory",
    required=True,
    type=click.Path(resolve_path=True, path_type=Path),
    help="A new directory, with the same path on every machine.",
)
@click.option("--rate", "rates", multiple=True, type=float, default=[30_000], help="Per minute.")
@click.option("--duration", "duration_s", default=300, help="Timed seconds per rate.")
@click.option("--warm-up", "warm_up_s", default=10, help="Untimed seconds before each rate.")
@click.option("--texts", "texts_path", type=click.Path(exists=True, path_type=Path))
@click.option("--dishonest", "dishonest_share", default=0.2)
@click.option("--strategy", type=click.Choice(STRATEGY_NAMES), default="mixed")
@click.option("--set", "gateway_overrides", multiple=True, metavar="KEY=VALUE")
@click.option("--set-signer", "signer_overrides", multiple=True, metavar="KEY=VALUE")
@click.option("--set-log", "log_overrides", multiple=True, metavar="KEY=VALUE")
@click.option("--gateway-command", help="Replaces `venire` for gateways, in an experiment.")
@click.option("--cache-share", default=0.0, help="The share of nodes that are also caches.")
@click.option(
    "--failover",
    "has_failover",
    is_flag=True,
    help="Kill a ledger gateway, a signer and the log leader after a third of the first rate.",
)
@add_span_option
def main(descriptions: tuple[str, ...], host: str, directory: Path, **options: Any) -> None:
    """Start a network, load it under the standard fault mix, check every answer, and stop it.

    Run the same command on every machine; the first one prints the report. An ITEM is log,
    signer, gateway, load, or a number of nodes.
    """
    machines = parse_machines(descriptions)
    index = [machine.host for machine in machines].index(host)
    load_count = len(list_hosts(machines, "load"))
    workload = Workload(
        rates_per_minute=tuple(rate / load_count for rate in options["rates"]),
        **{name: options[name] for name in ("duration_s", "warm_up_s", "texts_path")},
    )
    run = MachineRun(machines, index, directory)
    provisioner = DistributedProvisioner(
        directory / "network",
        machines,
        cache_share=options["cache_share"],
        segments_per_committee=options["segments_per_committee"],
        **{name: value for name, value in options.items() if name.endswith("_overrides")},
    )
    directory.mkdir(mode=0o700, parents=True)
    if index == 0:
        provisioner.create_network()
    run.exchange.share_files(directory, directory.rglob("*"))
    provisioner.register_processes(run.cluster, machines[index])
    if command := options["gateway_command"]:
        for status in run.cluster.list_processes("gateway"):
            command_path = run.cluster.layout.get_command_path(status.name)
            command_path.write_text(json.dumps(shlex.split(command)))
    try:
        start_s = time.monotonic()
        run.start_processes(
            dishonest_share=options["dishonest_share"], strategy=options["strategy"]
        )
        schedule = run.run_workload(
            workload,
            start_duration_s=time.monotonic() - start_s,
            has_failover=options["has_failover"],
        )
        run.check_replies(has_failover=options["has_failover"])
    finally:
        run.cluster.down()
    if index == 0 and run.print_report(schedule).violations:
        raise SystemExit(1)


if __name__ == "__main__":
    main()

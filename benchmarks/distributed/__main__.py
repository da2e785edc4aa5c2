"""Runs `venire bench` across machines. See docs/performance-distributed.md."""

import json
import shlex
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from statistics import fmean
from threading import Event
from typing import Any

import click
import msgspec

from benchmarks.distributed.exchange import Exchange
from benchmarks.distributed.monitor import monitor_machine, wait_until_connected
from benchmarks.distributed.network import DistributedProvisioner
from benchmarks.distributed.topology import Machine, list_hosts, parse_machines
from venire.cli import _bench_options as bench_options
from venire.cli._signals import interrupt_on_termination
from venire.client.config import load_client_config
from venire.cluster.bench.check import check_results
from venire.cluster.bench.concurrency import run_threads
from venire.cluster.bench.faults import FaultConfig
from venire.cluster.bench.host import HostRun
from venire.cluster.bench.load import run_load
from venire.cluster.bench.local import estimate_start_delay_s
from venire.cluster.bench.rendering import render_report
from venire.cluster.bench.report import PhaseReport, Report, build_report
from venire.cluster.bench.results import save_result
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.schedule import Phase, Schedule
from venire.cluster.bench.tenants import NO_TENANT_KEYS, TenantKeys, create_tenants
from venire.cluster.bench.texts import load_texts
from venire.cluster.launcher import LocalCluster
from venire.cluster.settings import count_light_gateways
from venire.model.weights import DEFAULT_MODEL_PATH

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

    def __init__(
        self, machines: Sequence[Machine], index: int, directory: Path, workload: Workload
    ) -> None:
        self.cluster = LocalCluster(directory / "cluster")
        self.exchange = Exchange(tuple(machine.host for machine in machines), index)
        self._machines = machines
        self._machine = machines[index]
        self._directory = directory
        self._load_count = len(list_hosts(machines, "load"))
        self._workload = workload.split_load(self._load_count)
        self._keys = NO_TENANT_KEYS
        # The first load generator's directory collects every machine's node activity and usage.
        self._host_directory = self._get_load_directory(0)

    def start_processes(self, **node_options: Any) -> None:
        self.cluster.start(*(status.name for status in self.cluster.list_processes()))
        if self._machine.node_count:
            self.cluster.add_nodes(self._machine.node_count, **node_options)
        node_count = sum(machine.node_count for machine in self._machines)
        wait_until_connected(self.cluster, self._machine, node_count)
        self.exchange.gather_payloads()
        if self._machine is self._machines[0]:
            self.cluster.tenants.add_first_tenant("bench", self.cluster.api_key)
            self._keys = create_tenants(self.cluster, self._workload)
        payloads = self.exchange.gather_payloads(msgspec.json.encode(self._keys))
        self._keys = msgspec.json.decode(payloads[0], type=TenantKeys)

    def run_workload(self, faults: FaultConfig, *, start_duration_s: float) -> HostRun:
        workload = self._workload
        host_run = HostRun(
            self.cluster,
            faults,
            scenario=workload.scenario,
            name=self._machine.host,
            has_load=bool(self._machine.list_indices("load")),
        )
        ready_time_s = time.time() + estimate_start_delay_s(workload)
        start_time_s = max(map(float, self.exchange.gather_payloads(str(ready_time_s).encode())))
        schedule = Schedule(start_time_s=start_time_s + 1, phases=build_ramped_phases(workload))
        click.echo(
            f"The load lasts {schedule.duration_s:g} s from Unix time {schedule.start_time_s:.1f}.",
            err=True,
        )
        client = load_client_config(self.cluster.config_path)
        # Clients use the light gateways if there are any, as docs/gateway.md recommends.
        light_count = count_light_gateways(len(client.gateway_urls))
        client = msgspec.structs.replace(client, gateway_urls=client.gateway_urls[-light_count:])
        offer_load = partial(run_load, client, workload, schedule, keys=self._keys)
        parts = [
            partial(offer_load, self._get_load_directory(index), records_gateways=index == 0)
            for index in self._machine.list_indices("load")
        ]
        parts += [
            partial(
                host_run.run, schedule, self._host_directory, start_duration_s=start_duration_s
            ),
            partial(self._save_timeline, schedule),
        ]
        run_threads(parts, Event())
        self._share_results("*.NodeActivity", is_broadcast=True)
        self._share_results("*.*")
        return host_run

    def check_replies(self) -> None:
        """Each generator compares some gateways' logs. The overlaps link all of them."""
        client = load_client_config(self.cluster.config_path)
        urls = client.gateway_urls[self._workload.scenario == "failover" :]
        model_paths = [DEFAULT_MODEL_PATH, *self.cluster.layout.model_directory.glob("*.model")]
        for index in self._machine.list_indices("load"):
            own_urls = {*urls[index :: self._load_count], urls[(index + 1) % len(urls)]}
            check_results(
                msgspec.structs.replace(client, gateway_urls=sorted(own_urls)),
                self._get_load_directory(index),
                model_paths,
                other_api_keys=self._keys.list_keys(),
            )
        self._share_results("*.CheckResult")

    def measure_costs(self, host_run: HostRun) -> None:
        costs = host_run.measure_costs(self._workload.texts_path)
        assert costs is not None
        costs.units.transfer_s_per_byte = self.exchange.measure_transfer_s_per_byte(host_run.cores)
        save_result(self._host_directory, costs)
        self._share_results("*.MachineCosts")

    def write_report(self) -> Report:
        """Write report.txt and report.json from the results so far."""
        report = build_report(list(map(self._get_load_directory, range(self._load_count))))
        (self._directory / "report.json").write_bytes(msgspec.json.encode(report))
        lines = [render_report(report, include_timeline=False)]
        lines += map(self._describe_traffic, report.phases)
        (self._directory / "report.txt").write_text("\n".join(lines) + "\n")
        return report

    def _describe_traffic(self, phase: PhaseReport) -> str:
        start_s = phase.requests.start_s
        seconds = slice(int(start_s), int(start_s + phase.requests.duration_s))
        timelines = [
            (json.loads(self._get_timeline_path(machine).read_text())[seconds], machine.host)
            for machine in self._machines
        ]
        parts = []
        for direction in ("sent", "received"):
            rate, host = max(
                (fmean(row[f"{direction}_mbit"] for row in rows), host) for rows, host in timelines
            )
            parts.append(f"{direction} {rate:,.0f} by {host}")
        return f"  most Mbit/s         {', '.join(parts)}, in the phase from {start_s:g} s"

    def _save_timeline(self, schedule: Schedule, stop: Event) -> None:
        rows = monitor_machine(self.cluster, self._machine, schedule, stop)
        self._host_directory.mkdir(parents=True, exist_ok=True)
        self._get_timeline_path(self._machine).write_text(json.dumps(rows))

    def _share_results(self, pattern: str, *, is_broadcast: bool = False) -> None:
        paths = self._directory.glob(f"load-*/{pattern}")
        self.exchange.share_files(self._directory, paths, is_broadcast=is_broadcast)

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
@bench_options.add_schedule_options
@bench_options.add_load_options
@bench_options.add_tenant_options
@bench_options.add_fault_options
@bench_options.add_network_options
@click.option("--set-log", "log_overrides", multiple=True, metavar="KEY=VALUE")
@click.option("--gateway-command", help="Replaces `venire` for gateways, in an experiment.")
@click.option("--cache-share", default=0.0, help="The share of nodes that are also caches.")
def main(descriptions: tuple[str, ...], host: str, directory: Path, **options: Any) -> None:
    """Start a network, load it under the standard fault mix, check every answer, and stop it.

    Run the same command on every machine; the first one prints the report. An ITEM is log,
    signer, gateway, load, or a number of nodes. Rates and sizes are totals, except --churn and
    --processes.
    """
    interrupt_on_termination()
    machines = parse_machines(descriptions)
    index = [machine.host for machine in machines].index(host)
    workload = bench_options.pop_workload(options)
    faults = bench_options.pop_fault_config(options, workload)
    if faults.is_varied:
        raise click.UsageError("--varied needs a local cluster; use --segment-ms for slow nodes")
    run = MachineRun(machines, index, directory, workload)
    # Invalid input is reported before the network starts.
    workload.build_phases()
    load_texts(workload.texts_path)
    node_options = {name: options.pop(name) for name in ("dishonest_share", "strategy")}
    command = options.pop("gateway_command")
    provisioner = DistributedProvisioner(directory / "network", machines, **options)
    directory.mkdir(mode=0o700, parents=True)
    if index == 0:
        provisioner.create_network()
    run.exchange.share_files(directory, directory.rglob("*"))
    provisioner.register_processes(run.cluster, machines[index])
    if command:
        for status in run.cluster.list_processes("gateway"):
            command_path = run.cluster.layout.get_command_path(status.name)
            command_path.write_text(json.dumps(shlex.split(command)))
    try:
        start_s = time.monotonic()
        run.start_processes(**node_options)
        host_run = run.run_workload(faults, start_duration_s=time.monotonic() - start_s)
        if index == 0:  # A failure of the remaining steps then keeps the rates and latencies.
            run.write_report()
        run.check_replies()
    finally:
        run.cluster.down()
    run.measure_costs(host_run)
    if index == 0:
        report = run.write_report()
        click.echo((directory / "report.txt").read_text(), nl=False)
        if report.violations:
            raise SystemExit(1)


if __name__ == "__main__":
    main()

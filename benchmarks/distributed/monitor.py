"""Samples one machine's traffic, CPU time and gateways once a second."""

import asyncio
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from threading import Event

import psutil

from benchmarks.distributed.topology import Machine
from venire.client.config import load_client_config
from venire.client.status import fetch_statuses
from venire.cluster.bench.schedule import Schedule
from venire.cluster.launcher import LocalCluster
from venire.protocol.api import GatewayStatus

_STATUS_FIELDS = ("is_ready", "round", "roster_size", "serving_node_count")
_STATUS_TIMEOUT_S = 0.8
_START_TIMEOUT_S = 300


def wait_until_connected(cluster: LocalCluster, machine: Machine, node_count: int) -> None:
    """Wait for this machine's gateways only: polls from every machine would overload them."""
    for _ in range(_START_TIMEOUT_S):
        time.sleep(1)
        for process in cluster.list_processes():
            if process.pid is None:
                raise RuntimeError(cluster.layout.format_log_tail(process.name))
        ready_count = sum(
            status.is_ready and status.serving_node_count == node_count
            for status in _fetch_own_statuses(cluster, machine)
        )
        if ready_count == len(machine.list_indices("gateway")):
            return
    raise TimeoutError(f"the gateways of {machine.host} do not have {node_count=}")


def monitor_machine(
    cluster: LocalCluster, machine: Machine, schedule: Schedule, stop: Event
) -> list[dict[str, float]]:
    """Return a row per second: rates over that second, and one gateway's status at its end."""
    interface_name = next(
        name
        for name, addresses in psutil.net_if_addrs().items()
        if any(address.address == machine.host for address in addresses)
    )
    processes = _list_operator_processes(cluster)
    stop.wait(schedule.measure_delay(0))
    rows, previous = [], _read_counters(processes, interface_name)
    for offset_s in range(1, int(schedule.duration_s) + 1):
        if stop.wait(schedule.measure_delay(offset_s)):
            break
        counters = _read_counters(processes, interface_name)
        row = {name: round(value - previous[name], 3) for name, value in counters.items()}
        previous = counters
        for status in _fetch_own_statuses(cluster, machine)[:1]:
            row |= {name: getattr(status, name) for name in _STATUS_FIELDS}
        rows.append(row)
    return rows


def _fetch_own_statuses(cluster: LocalCluster, machine: Machine) -> list[GatewayStatus]:
    client, statuses = load_client_config(cluster.config_path), {}
    if urls := [client.gateway_urls[index] for index in machine.list_indices("gateway")]:
        with suppress(TimeoutError):
            call = fetch_statuses(urls, ca_path=client.ca_path)
            statuses = asyncio.run(asyncio.wait_for(call, _STATUS_TIMEOUT_S))
    return [status for status in statuses.values() if isinstance(status, GatewayStatus)]


def _list_operator_processes(cluster: LocalCluster) -> list[tuple[str, psutil.Process]]:
    processes = []
    for status in cluster.list_processes():
        if status.role != "node" and status.pid:
            process = psutil.Process(status.pid)
            processes.append((status.role, process))
            processes += [
                (f"{status.role}/{child.name()}", child)
                for child in process.children(recursive=True)
            ]
    return processes


def _read_counters(
    processes: Sequence[tuple[str, psutil.Process]], interface_name: str
) -> Counter[str]:
    traffic, times = psutil.net_io_counters(pernic=True)[interface_name], psutil.cpu_times()
    counters = Counter(
        sent_mbit=traffic.bytes_sent * 8e-6,
        received_mbit=traffic.bytes_recv * 8e-6,
        busy=times.user + times.nice + times.system + times.irq + times.softirq,
        steal=times.steal,
    )
    for name, process in processes:
        with suppress(psutil.NoSuchProcess):
            counters[name] += sum(process.cpu_times()[:2])
    return counters

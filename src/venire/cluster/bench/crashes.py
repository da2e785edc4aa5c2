"""Kills one process of each operator role at once, including the leader of the log."""

import asyncio
import signal
from contextlib import closing, nullcontext, suppress
from threading import Event
from typing import Final

from venire.cluster.bench.results import BenchError, FaultCounts
from venire.cluster.bench.schedule import Schedule
from venire.cluster.launcher import LocalCluster
from venire.config import load_config
from venire.log.config import LogMemberConfig
from venire.log.etcd.channel import CALL_ERRORS, MemberChannel, create_channel_context, messages

# The processes die at this fraction of the first timed phase.
_CRASH_FRACTION: Final = 1 / 3
_STATUS_TIMEOUT_S: Final = 2.0


def check_redundancy(cluster: LocalCluster) -> None:
    network = cluster.settings.network
    if network and min(network.gateway_count, network.signer_count, network.log_member_count) < 3:
        raise BenchError("failover needs a network with etcd, 3 gateways and 3 signers")


def open_member_channel(cluster: LocalCluster, name: str) -> MemberChannel:
    config = load_config(LogMemberConfig, cluster.layout.get_config_path(name))
    return MemberChannel(config.get_etcd_listen_address(), create_channel_context(config.tls))


async def find_log_leader(cluster: LocalCluster, names: list[str]) -> str:
    for name in names:
        with closing(open_member_channel(cluster, name)) as channel, suppress(*CALL_ERRORS):
            async with asyncio.timeout(_STATUS_TIMEOUT_S):
                status = await channel.send_request(messages.StatusRequest())
            if status.leader == status.header.member_id:
                return name
    raise BenchError(f"none of {names} is the leader of the log")


def crash_operator_processes(cluster: LocalCluster, schedule: Schedule, stop: Event) -> FaultCounts:
    """Kill whichever of gateway-0, signer-0 and the log's leader `cluster` runs. They stay dead."""
    processes = [process for process in cluster.list_processes() if process.pid]
    names = [process.name for process in processes if process.name in ("gateway-0", "signer-0")]
    members = [process.name for process in processes if process.role == "log"]
    offset_s = schedule.compute_timed_offset(_CRASH_FRACTION)
    # Every machine looks for the leader before any machine kills it.
    stop.wait(schedule.measure_delay(offset_s - _STATUS_TIMEOUT_S))
    # In a fleet, another machine may run the leader.
    with nullcontext() if cluster.settings.network else suppress(BenchError):
        names.append(asyncio.run(find_log_leader(cluster, members)))
    if stop.wait(schedule.measure_delay(offset_s)):
        return FaultCounts(counts={})
    send_signal = cluster.processes.send_signal
    return FaultCounts(
        counts={f"kills_of_{name}": int(send_signal(name, signal.SIGKILL)) for name in names}
    )

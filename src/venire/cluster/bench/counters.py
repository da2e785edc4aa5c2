"""The gateways' batch counters at the boundaries of phases."""

import asyncio
from collections import defaultdict
from threading import Event
from typing import Final

from msgspec.structs import asdict

from venire.client.config import ClientConfig
from venire.client.status import fetch_statuses
from venire.cluster.bench.results import GatewayCounters
from venire.cluster.bench.schedule import Schedule
from venire.protocol.api import GatewayStatus

# Precedes a stage's name in the counter of its duration, summed over requests.
STAGE_PREFIX: Final = "stage_ms:"


def record_counters(client: ClientConfig, schedule: Schedule, stop: Event) -> GatewayCounters:
    counters = GatewayCounters(snapshots=[])
    for boundary_s in schedule.list_boundaries():
        if stop.wait(schedule.measure_delay(boundary_s)):
            break
        statuses = asyncio.run(fetch_statuses(client.gateway_urls, ca_path=client.ca_path))
        snapshot = {}
        for status in statuses.values():
            if isinstance(status, GatewayStatus):
                snapshot[status.name] = asdict(status.counters) | status.delivery_counts
                snapshot[status.name] |= {
                    STAGE_PREFIX + name: histogram.sum_ms
                    for name, histogram in status.stage_durations.items()
                }
        counters.snapshots.append(snapshot)
    return counters


def sum_phase_counters(counters: GatewayCounters, phase_index: int) -> dict[str, float]:
    """Return the increase of each counter, over the gateways that ran for the whole phase."""
    before, after = counters.snapshots[phase_index : phase_index + 2]
    totals: dict[str, float] = defaultdict(float)
    for gateway_name in before.keys() & after.keys():
        if after[gateway_name]["batches"] > before[gateway_name]["batches"]:
            for name, value in after[gateway_name].items():
                totals[name] += value - before[gateway_name].get(name, 0)
    return totals

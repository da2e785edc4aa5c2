"""A fifth of the caches stall, corrupt or serve selectively. Then all are paused, and killed."""

import asyncio
import time
from collections import Counter
from typing import Final

from venire.client.status import fetch_statuses
from venire.cluster.chaos.trial import RecoveryError, Trial
from venire.protocol.api import GatewayStatus
from venire.protocol.limits import DEFAULT_DEADLINE_MS

# A request that waits for the end of the fault is refused.
_FAULT_DURATION_S: Final = DEFAULT_DEADLINE_MS / 1000 + 1
# Longer than a cache's third exclusion, of 160 s.
_RETURN_TIMEOUT_S: Final = 180


def run_scenario(trial: Trial) -> None:
    assert trial.cluster.settings.network is not None
    caches = [f"node-{index}" for index in range(trial.cluster.settings.network.cache_count)]
    honest = [name for name in caches if not trial.cluster.processes.get_spec(name).strategy]
    trial.cluster.switch_path.touch()
    trial.observe_service("a fifth of the caches is dishonest", _FAULT_DURATION_S)
    for description, fault in (
        ("only dishonest caches run", trial.injector.kill_processes(*honest)),
        ("every cache killed", trial.injector.kill_processes(*caches)),
        ("every cache paused", trial.injector.pause_processes(*caches)),
    ):
        start_s = trial.clock.measure_offset()
        _wait_for_cached_delivery(trial)
        with fault:
            time.sleep(_FAULT_DURATION_S)
        trial.add_expectation("service", description, start_s)
    _wait_for_cached_delivery(trial)
    if not _fetch_delivery_counts(trial)["cache_misses"]:
        trial.timeline.failures.append("cache_misses=0, so no fault reached a checker")
    trial.wait_for_recovery()


def _wait_for_cached_delivery(trial: Trial) -> None:
    """Wait for a second in which caches deliver more tasks than the gateways do."""
    for _ in range(_RETURN_TIMEOUT_S):
        initial_counts = _fetch_delivery_counts(trial)
        time.sleep(1)
        counts = _fetch_delivery_counts(trial) - initial_counts
        fallback_count = counts["fallback_tasks"]
        if counts["cached_tasks"] - fallback_count > counts["direct_tasks"] + fallback_count:
            return
    raise RecoveryError(f"caches deliver few tasks after {_RETURN_TIMEOUT_S} s: {dict(counts)}")


def _fetch_delivery_counts(trial: Trial) -> Counter[str]:
    client, counts = trial.load.client, Counter[str]()
    for status in asyncio.run(fetch_statuses(client.gateway_urls, ca_path=client.ca_path)).values():
        if isinstance(status, GatewayStatus):
            counts.update(status.delivery_counts)
    return counts

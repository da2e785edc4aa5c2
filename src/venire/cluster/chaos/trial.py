"""What a scenario uses to choose processes, wait for recovery and state its expectations."""

import asyncio
import time
from collections.abc import Sequence
from random import Random
from typing import Final

from venire.cluster.bench.crashes import find_log_leader
from venire.cluster.chaos.health import probe_readiness
from venire.cluster.chaos.history import ChaosError, Expectation, ExpectationKind, Timeline
from venire.cluster.chaos.injector import Injector
from venire.cluster.chaos.load import LoadConfig
from venire.cluster.launcher import LocalCluster
from venire.cluster.layout import Role

_RECOVERY_TIMEOUT_S: Final = 90.0
_POLL_INTERVAL_S: Final = 0.2
_SERVICE_WINDOW_S: Final = 2.0
_DRAIN_DURATION_S: Final = 1.0


class RecoveryError(ChaosError):
    """The network did not recover from a fault, so the scenario cannot continue."""


def list_names(cluster: LocalCluster, *roles: Role) -> list[str]:
    return [process.name for process in cluster.list_processes() if process.role in roles]


class Trial:
    def __init__(
        self,
        cluster: LocalCluster,
        injector: Injector,
        load: LoadConfig,
        *,
        seed: int,
        duration_s: float,
    ) -> None:
        self.cluster = cluster
        self.injector = injector
        self.load = load
        self.clock = load.clock
        self.random = Random(seed)
        # Of the scenario with random faults. Every other has a fixed length.
        self.duration_s = duration_s
        self.timeline = Timeline(faults=injector.faults)
        self.gateways = list_names(cluster, "gateway")
        self.signers = list_names(cluster, "signer")
        self.log_members = list_names(cluster, "log")
        self.replicas = [*self.gateways, *self.signers]
        self.operators = [*self.replicas, *self.log_members]

    def sample_nodes(self, share: float) -> list[str]:
        names = [node.name for node in self.cluster.list_processes("node") if node.pid]
        return self.random.sample(names, round(share * len(names)))

    def order_log_members(self) -> list[str]:
        """Return the leader, followed by the other members."""
        self.wait_until_ready()
        leader = asyncio.run(find_log_leader(self.cluster, self.log_members))
        return sorted(self.log_members, key=lambda name: name != leader)

    def add_expectation(
        self,
        kind: ExpectationKind,
        description: str,
        start_s: float,
        subjects: Sequence[str] = (),
    ) -> None:
        """Expect `kind` from `start_s` until now."""
        window = Expectation(kind, description, start_s, self.clock.measure_offset(), (*subjects,))
        self.timeline.expectations.append(window)

    def observe_window(self, kind: ExpectationKind, description: str, duration_s: float) -> float:
        """Wait for `duration_s`, expect `kind` during it, and return its start."""
        start_s = self.clock.measure_offset()
        time.sleep(duration_s)
        self.add_expectation(kind, description, start_s)
        return start_s

    def observe_service(self, description: str, duration_s: float) -> float:
        """Expect answers in a window, and let its last requests finish before the next fault."""
        start_s = self.observe_window("service", description, duration_s)
        time.sleep(_DRAIN_DURATION_S)
        return start_s

    def wait_until_ready(self, *, exempt_names: Sequence[str] = ()) -> None:
        names = [name for name in self.operators if name not in exempt_names]
        deadline_s = time.monotonic() + _RECOVERY_TIMEOUT_S
        while True:
            for name in names:
                if self.cluster.processes.get_pid(name) is None:
                    self.timeline.failures.append(
                        f"{name} exited by itself before {self.clock.measure_offset():.1f} s; "
                        + self.cluster.layout.format_log_tail(name)
                    )
                    self.cluster.start(name)
            if not (unready_name := asyncio.run(self._find_unready_name(names))):
                return
            if time.monotonic() > deadline_s:
                raise RecoveryError(
                    f"{unready_name} is not ready {_RECOVERY_TIMEOUT_S} s after "
                    f"{self.timeline.faults[-1:]}"
                )
            time.sleep(_POLL_INTERVAL_S)

    def wait_for_recovery(self) -> None:
        """Once every process reports that it is ready, every new request must be certified."""
        start_s = self.clock.measure_offset()
        self.wait_until_ready()
        description = f"all ready after {self.clock.measure_offset() - start_s:.1f} s"
        self.observe_service(description, _SERVICE_WINDOW_S)

    async def _find_unready_name(self, names: Sequence[str]) -> str | None:
        for name in names:
            if not await probe_readiness(self.cluster, name):
                return name
        return None

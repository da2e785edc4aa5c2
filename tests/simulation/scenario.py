"""One run: start a cluster, apply load and faults, stop the faults, and check every guarantee."""

from collections import Counter
from dataclasses import dataclass, replace
from random import Random
from unittest.mock import patch

from tests.simulation.checks import CHECKERS, ShareMonitor, check_memory
from tests.simulation.clients import Clients
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.faults import FAULT_NAMES, FaultInjector
from tests.simulation.loop import CURRENT_PROCESS
from venire.cluster.dishonest import REPLY_STRATEGY_NAMES
from venire.protocol.epochs import Epoch
from venire.protocol.limits import RULES_VERSION

# In virtual time. It exceeds the longest deadline of the workload.
RECOVERY_TIMEOUT_S = 45.0
_IDLE_TIMEOUT_S = 15.0
_STEP_S = 0.5


@dataclass(frozen=True, kw_only=True)
class Scenario:
    seed: int
    is_real: bool = False
    rules_version: int = RULES_VERSION
    # If so, the policy changes to version 4 this long into the load.
    upgrade_delay_s: float | None = None
    node_count: int = 10
    gateway_count: int = 3
    light_gateway_count: int = 0  # In addition to `gateway_count`.
    strategy: str | None = None
    segment_ms: float = 0.0  # Per request, on the fastest of three kinds of node.
    mean_latency_s: float = 0.002
    epoch_duration_ms: int = 400
    max_commits_per_second: int = 5_000
    # If so, gateway-0 excludes every honest node from its draws.
    has_hostile_gateway: bool = False
    requests_per_second: float = 5.0
    duration_s: float = 4.0
    # Without a warm-up, faults also hit the first rounds and the joins.
    has_warm_up: bool = True
    fault_names: tuple[str, ...] = FAULT_NAMES
    faults_per_second: float = 2.0
    mean_fault_duration_s: float = 1.0


@dataclass(frozen=True)
class Result:
    scenario: Scenario
    # By checker name. A checker that found nothing is absent.
    violations: dict[str, list[str]]
    trace_hash: str
    # From the end of the faults until every gateway has certified a new request.
    recovery_s: float
    counts: Counter


def generate_scenario(seed, *, is_real=False):
    """Vary the set of faults too: with all of them at once, few requests get far enough to fail."""
    random = Random(seed)
    is_long = random.random() < 0.1
    return Scenario(
        seed=seed,
        is_real=is_real,
        node_count=random.choice((5, 10, 10, 15, 15, 25, 25, 60)),
        gateway_count=random.choice((1, 2, 3, 3, 3, 3, 4)),
        strategy=random.choice((*REPLY_STRATEGY_NAMES, "mixed-replies")),
        mean_latency_s=random.choice((0.0003, 0.002, 0.002, 0.01, 0.03)),
        epoch_duration_ms=random.choice((200, 400, 2_000)),
        max_commits_per_second=random.choice((6, 5_000, 5_000, 5_000)),
        has_hostile_gateway=random.choice((True, False, False, False)),
        requests_per_second=2.0 if is_long else random.choice((3.0, 8.0, 15.0)),
        duration_s=random.uniform(15, 50) if is_long else random.uniform(2, 7),
        has_warm_up=random.random() < 0.85,
        fault_names=tuple(random.sample(FAULT_NAMES, random.randint(1, len(FAULT_NAMES)))),
        faults_per_second=random.choice((0.2, 1.0) if is_long else (1.0, 2.0, 5.0)),
        mean_fault_duration_s=random.choice((1.0, 12.0) if is_long else (0.05, 0.3, 1.5)),
        rules_version=(2, 2, RULES_VERSION, RULES_VERSION)[variant_index := random.randrange(4)],
        light_gateway_count=random.choice((0, 0, 1, 2)) if variant_index else 0,
    )


def generate_version_4_scenario(seed, *, is_real=False):
    """The network of an odd seed starts under version 3, and upgrades in the middle of its load."""
    scenario = generate_scenario(seed, is_real=is_real)
    if seed % 2:
        return replace(scenario, rules_version=3, upgrade_delay_s=scenario.duration_s / 2)
    return replace(scenario, rules_version=4)


def _select_eligible_sets(cluster, scenario):
    encode_excluded = Epoch.encode_excluded

    def exclude_honest_nodes(epoch, public_keys):
        if scenario.has_hostile_gateway and CURRENT_PROCESS.get().name == "gateway-0":
            nodes = cluster.list_machines("node")
            public_keys = [node.node_keys.public_key for node in nodes if not node.strategy]
        return encode_excluded(epoch, public_keys)

    return patch.object(Epoch, "encode_excluded", exclude_honest_nodes)


def run_scenario(scenario):
    with (
        SimulatedCluster(
            scenario.seed,
            is_real=scenario.is_real,
            mean_latency_s=scenario.mean_latency_s,
            planned_size=scenario.node_count,
            rules_version=scenario.rules_version,
            gateway_count=scenario.gateway_count,
            light_gateway_count=scenario.light_gateway_count,
            epoch_duration_ms=scenario.epoch_duration_ms,
            max_commits_per_second=scenario.max_commits_per_second,
        ) as cluster,
        _select_eligible_sets(cluster, scenario),
    ):
        loop, clients, monitor = cluster.loop, Clients(cluster), ShareMonitor(cluster)
        for index in range(scenario.node_count):
            cluster.add_node(
                scenario.strategy if index % 5 == 4 else None,
                segment_ms=scenario.segment_ms * (1 + index % 3),
            )
        stalls = []
        if scenario.has_warm_up and not clients.wait_for_service(timeout_s=RECOVERY_TIMEOUT_S):
            stalls.append(f"no service after the start: {clients.history[-1]}")
        counts = _apply_load(scenario, cluster, clients)
        fault_end_s = loop.now_s
        if not clients.wait_for_service(timeout_s=RECOVERY_TIMEOUT_S):
            probes = "; ".join(map(str, clients.history[-len(cluster.list_machines("gateway")) :]))
            stalls.append(f"no service {RECOVERY_TIMEOUT_S} s after the last fault: {probes}")
        recovery_s = loop.now_s - fault_end_s
        if not clients.wait_for_calls(timeout_s=RECOVERY_TIMEOUT_S):
            stalls.append("a call to a live gateway never returned")
        clients.read_outcomes(timeout_s=RECOVERY_TIMEOUT_S)
        for _ in range(int(_IDLE_TIMEOUT_S / _STEP_S)):
            if any(check_memory(cluster, clients.history)):
                loop.run_for(_STEP_S)
        violations = {
            "exceptions": list(loop.errors),
            "liveness": stalls,
            "shares": list(monitor.violations),
            **{name: list(check(cluster, clients.history)) for name, check in CHECKERS.items()},
        }
        counts.update(operation.get_status() for operation in clients.history)
        counts.update(
            type(logged.entry).__name__ + ("" if logged.is_valid else " (invalid)")
            for _, logged in cluster.read_tables("gateway-0").entries.scan()
        )
        counts["simulated seconds"] = round(loop.now_s)
        found = {name: messages for name, messages in violations.items() if messages}
        return Result(scenario, found, loop.trace_hash.hexdigest(), recovery_s, counts)


def _apply_load(scenario, cluster, clients):
    """Return the number of faults of each kind, after undoing them all."""
    injector, driver = FaultInjector(cluster), cluster.create_process("driver", "driver")
    cluster.switch_path.touch()
    driver.start_task(clients.generate_load(requests_per_second=scenario.requests_per_second))
    driver.start_service(
        injector.run(
            scenario.fault_names,
            faults_per_second=scenario.faults_per_second,
            mean_duration_s=scenario.mean_fault_duration_s,
        )
    )
    cluster.create_process("operator", "driver").start_task(injector.replace_departed_nodes())
    if scenario.upgrade_delay_s is not None:
        driver.start_task(injector.upgrade_rules(delay_s=scenario.upgrade_delay_s))
    cluster.loop.run_for(scenario.duration_s)
    if driver.exit_error:
        raise driver.exit_error
    driver.crash()
    cluster.loop.run_for(0)
    return injector.counts

"""The named scenarios. Each is a module of this package that defines `run_scenario(trial)`."""

from dataclasses import dataclass
from typing import Final


@dataclass(frozen=True, kw_only=True)
class Requirements:
    # None means that every node is honest.
    strategy: str | None = "mixed-replies"
    # Pauses, churn, and the switch of the dishonest nodes during the warm-up.
    has_fault_mix: bool = True
    has_firewall: bool = False
    has_small_disks: bool = False
    has_fake_clocks: bool = False
    # The load submits nothing to the first gateway.
    reserves_gateway: bool = False
    measures_resources: bool = False
    is_https: bool = False
    has_distant_nodes: bool = False
    cache_count: int = 0
    gateway_count: int = 3
    log_member_count: int = 3


SCENARIOS: Final = {
    "single-failure": Requirements(is_https=True),
    "mass-failure": Requirements(strategy=None, has_fault_mix=False),
    "mass-withholding": Requirements(strategy="withhold", has_fault_mix=False),
    "false-estimates": Requirements(strategy="mixed"),
    "gateway-steps": Requirements(reserves_gateway=True),
    # The fault mix would resume the nodes that this scenario pauses.
    "no-quorum": Requirements(has_fault_mix=False),
    "outages": Requirements(),
    "lost-disks": Requirements(),
    "full-disks": Requirements(has_small_disks=True),
    "clock-jumps": Requirements(has_fake_clocks=True),
    "partitions": Requirements(has_firewall=True),
    "random-faults": Requirements(has_firewall=True, measures_resources=True),
    "rolling-outages": Requirements(strategy=None, has_fault_mix=False),
    "isolated-gateways": Requirements(
        strategy=None, has_fault_mix=False, has_firewall=True, is_https=True, gateway_count=5
    ),
    "split-takeover": Requirements(has_firewall=True, gateway_count=4),
    "dead-learner": Requirements(log_member_count=5),
    "noisy-tenant": Requirements(strategy=None, has_fault_mix=False),
    "no-nodes": Requirements(strategy=None, has_fault_mix=False),
    "stalled-uploads": Requirements(is_https=True),
    "wrong-start-clocks": Requirements(has_fake_clocks=True),
    "distant-nodes": Requirements(is_https=True, has_distant_nodes=True, gateway_count=5),
    "light-gateways": Requirements(gateway_count=12),
    "light-overload": Requirements(strategy=None, has_fault_mix=False, gateway_count=12),
    # Nodes that only delay are never evicted, so their caches stay listed.
    "failing-caches": Requirements(strategy="delay", has_fault_mix=False, cache_count=10),
}

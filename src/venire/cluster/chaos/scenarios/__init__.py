"""The named scenarios. Each is a module of this package that defines `run_scenario(trial)`."""

from dataclasses import dataclass
from typing import Final


@dataclass(frozen=True, kw_only=True)
class Requirements:
    # None means that every node is honest.
    strategy: str | None = "mixed"
    # Pauses, churn, and the switch of the dishonest nodes during the warm-up.
    has_fault_mix: bool = True
    has_firewall: bool = False
    has_small_disks: bool = False
    has_fake_clocks: bool = False
    # The load submits nothing to the first gateway.
    reserves_gateway: bool = False
    measures_resources: bool = False


SCENARIOS: Final = {
    "single-failure": Requirements(),
    "mass-failure": Requirements(strategy=None, has_fault_mix=False),
    "mass-withholding": Requirements(strategy="withhold", has_fault_mix=False),
    "gateway-steps": Requirements(reserves_gateway=True),
    # The fault mix would resume the nodes that this scenario pauses.
    "no-quorum": Requirements(has_fault_mix=False),
    "outages": Requirements(),
    "lost-disks": Requirements(),
    "full-disks": Requirements(has_small_disks=True),
    "clock-jumps": Requirements(has_fake_clocks=True),
    "partitions": Requirements(has_firewall=True),
    "random-faults": Requirements(has_firewall=True, measures_resources=True),
}

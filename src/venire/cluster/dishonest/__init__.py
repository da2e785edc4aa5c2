"""Colluding dishonest nodes, for tests and benchmarks. Importing this module loads no engine."""

from pathlib import Path
from typing import TYPE_CHECKING, Final

if TYPE_CHECKING:
    from venire.node.config import NodeConfig
    from venire.node.machine import Machine
    from venire.node.node import Node

STRATEGY_NAMES: Final = (
    "withhold",
    "delay",
    "forge",
    "forge-worker",
    "equivocate",
    "bad-signature",
    "answer-probes-only",
    "intermittent",
    "mixed",
)


def create_dishonest_node(
    config: "NodeConfig", strategy: str, *, switch_path: Path, machine: "Machine | None" = None
) -> "Node":
    """Return a node that follows `strategy` while `switch_path` exists, and is otherwise honest."""
    from venire.cluster.dishonest.strategies import DishonestNode

    if strategy not in STRATEGY_NAMES:
        raise ValueError(f"{strategy=} must be one of {', '.join(STRATEGY_NAMES)}")
    return DishonestNode(config, strategy, switch_path, machine)

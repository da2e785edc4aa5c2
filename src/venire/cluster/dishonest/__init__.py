"""Colluding dishonest nodes, for tests and benchmarks. Importing this module loads no engine."""

from pathlib import Path
from typing import TYPE_CHECKING, Final

if TYPE_CHECKING:
    from venire.node.config import NodeConfig
    from venire.node.machine import Machine
    from venire.node.node import Node

WAVES_SUFFIX: Final = "-waves"
REPLY_STRATEGY_NAMES: Final = (
    "withhold",
    "delay",
    "forge",
    "forge-worker",
    "equivocate",
    "bad-signature",
    "answer-probes-only",
    "intermittent",
)
STATEMENT_STRATEGY_NAMES: Final = tuple(
    name + suffix
    for suffix in ("", WAVES_SUFFIX)
    for name in ("acknowledge-only", "postpone", "decline", "claim-fastest")
)
# In a mix, each node follows one of its strategies.
STRATEGY_MIXES: Final = {
    "mixed-replies": REPLY_STRATEGY_NAMES,
    "mixed": (*REPLY_STRATEGY_NAMES, *STATEMENT_STRATEGY_NAMES),
}
STRATEGY_NAMES: Final = (
    *REPLY_STRATEGY_NAMES,
    "mixed-replies",
    *STATEMENT_STRATEGY_NAMES,
    "feign-queue",
    "mixed",
)


def create_dishonest_node(
    config: "NodeConfig", strategy: str, *, switch_path: Path, machine: "Machine | None" = None
) -> "Node":
    """Return a node that follows `strategy` while `switch_path` exists, and is otherwise honest."""
    from venire.cluster.dishonest.node import DishonestNode

    if strategy not in STRATEGY_NAMES:
        raise ValueError(f"{strategy=} must be one of {', '.join(STRATEGY_NAMES)}")
    return DishonestNode(config, strategy, switch_path, machine)

"""How long a node's work takes. Benchmarks substitute a slower machine."""

from venire.node.backlog import STEP_MS


class Machine:
    @property
    def step_ms(self) -> float:
        return STEP_MS

    def compute_duration_ms(self, cpu_time_ms: float, execution_count: int) -> float:
        """Return the least time for which these executions keep the node busy."""
        return cpu_time_ms

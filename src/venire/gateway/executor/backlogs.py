"""Which tenants have recently had a backlog, and whether others share the pool with them."""

from collections.abc import Iterable

from venire.gateway.executor.fair_queue import FlowKey
from venire.gateway.executor.latency import MIN_TTL_MS


class Backlogs:
    """Bulk and demoted requests are a backlog. It counts until MIN_TTL_MS after it has drained."""

    def __init__(self) -> None:
        # By tenant ID and `is_bulk`: when such a request was last queued.
        self._times_ms: dict[tuple[bytes, bool], float] = {}
        # By tenant ID, in order of time: when a flow without a backlog was last queued.
        self._sparse_times_ms: dict[bytes, float] = {}

    def has_backlog(self, key: FlowKey) -> bool:
        """A tenant's bulk and its interactive requests count apart."""
        return (key.tenant_id, key.is_bulk) in self._times_ms

    def has_interactive_backlog(self) -> bool:
        return not all(is_bulk for _, is_bulk in self._times_ms)

    def is_pool_shared(self) -> bool:
        """Return whether requests without a backlog arrive beside one."""
        return bool(self._times_ms and self._sparse_times_ms)

    def record_sparse_flows(self, keys: Iterable[FlowKey], now_ms: float) -> None:
        times_ms = self._sparse_times_ms
        for key in keys:
            times_ms.pop(key.tenant_id, None)
            times_ms[key.tenant_id] = now_ms
        while times_ms and now_ms - times_ms[oldest := next(iter(times_ms))] >= MIN_TTL_MS:
            del times_ms[oldest]

    def record_demotion(self, key: FlowKey, now_ms: float) -> None:
        """A tenant's backlog does not yield to the requests that it sent before."""
        self._sparse_times_ms.pop(key.tenant_id, None)
        self._times_ms[key.tenant_id, key.is_bulk] = now_ms

    def record_queued_flows(self, keys: Iterable[FlowKey], now_ms: float) -> None:
        times_ms = self._times_ms
        times_ms.update({(key.tenant_id, key.is_bulk): now_ms for key in keys if key.is_backlog()})
        self._times_ms = {
            key: time_ms for key, time_ms in times_ms.items() if now_ms - time_ms < MIN_TTL_MS
        }

"""Prometheus metrics that every replica derives from its ledger."""

from collections.abc import Iterator

from prometheus_client import CollectorRegistry, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from venire.replica.replica import Replica


class _LedgerCollector(Collector):
    def __init__(self, replica: Replica) -> None:
        self._replica = replica

    def collect(self) -> Iterator[Metric]:
        ledger, header = self._replica.ledger, self._replica.signed_header
        for name, description, value in (
            ("signed_round", "Latest round with a beacon signature", header.round),
            ("first_round", "Oldest stored round", ledger.get_first_round()),
            ("pruned_round", "Last pruned round", ledger.membership.epoch.policy.pruned_round),
            ("log_time_seconds", "Log time of that round", header.time_ms / 1000),
            ("epoch", "Current epoch", header.epoch),
            ("roster_size", "Nodes from which committees are drawn", header.roster_size),
            ("members", "Nodes that have joined and not departed", len(ledger.membership.members)),
            ("pending_requests", "Requests without an outcome", len(ledger.requests.pending)),
            ("live_peers", "Replicas that answer polls", len(self._replica.peers.get_live_peers())),
        ):
            yield GaugeMetricFamily(f"venire_{name}", description, value)
        for name, description, value in (
            ("certified", "Requests that the network certified", ledger.counters.certified_count),
            ("refused", "Requests that the network refused", ledger.counters.refused_count),
            ("commits", "Commits, each of which draws 6 committees", ledger.counters.commit_count),
            ("evictions", "Nodes evicted on proof", ledger.counters.eviction_count),
        ):
            yield CounterMetricFamily(f"venire_{name}", description, value)


def register_replica_metrics(
    replica: Replica, registry: CollectorRegistry, *, process_namespace: str = ""
) -> None:
    registry.register(_LedgerCollector(replica))
    ProcessCollector(namespace=process_namespace, registry=registry)

"""Accumulates a gateway's measurements and assembles its status."""

from bisect import bisect_left
from collections import Counter
from typing import Final

from venire.gateway.gateway import Gateway
from venire.gateway.scheduling.batch import STAGE_NAMES
from venire.gateway.scheduling.effects import BatchReport
from venire.protocol.api import BatchCounters, DurationHistogram, GatewayStatus
from venire.protocol.limits import SECURITY_BITS, SEGMENT_COUNT

_YEARLY_RISK_BUDGET: Final = 1e-6
_BOUNDS_MS: Final = (1, 2, 5, 10, 15, 20, 30, 50, 75, 100, 150, 200, 300, 500, 1000, 2000, 10_000)


class Statistics:
    def __init__(self, gateway: Gateway, shipped_model_id: bytes) -> None:
        self._shipped_model_id = shipped_model_id
        self._gateway = gateway
        self._counters = BatchCounters()
        self._stage_durations = {
            stage: DurationHistogram(bounds_ms=_BOUNDS_MS, counts=[0] * (len(_BOUNDS_MS) + 1))
            for stage in (*STAGE_NAMES, "total")
        }
        self.response_counts: Counter[int] = Counter()
        gateway.dispatcher.batch_listeners.append(self._record_batch)

    def build_status(self) -> GatewayStatus:
        follower, registrar = self._gateway.follower, self._gateway.dispatcher.registrar
        ledger, header = follower.ledger, follower.signed_header
        membership, counters = ledger.membership, ledger.counters
        readiness_error = self._gateway.requests.find_readiness_error()
        node_counts = {
            model_id.hex(): registrar.count_serving_nodes(model_id)
            for model_id in membership.epoch.manifests
        }
        policy, live_peers = membership.epoch.policy, follower.peers.get_live_peers()
        names = {spec.name for spec in policy.signers} | {spec.name for spec in policy.gateways}
        capture_probability = counters.commit_count * SEGMENT_COUNT / 2**SECURITY_BITS
        pending_counts = ledger.requests.count_pending_by_model()
        return GatewayStatus(
            name=follower.name,
            is_ready=readiness_error is None,
            readiness_error=readiness_error,
            network_id=header.network_id,
            round=header.round,
            time_ms=header.time_ms,
            epoch=header.epoch,
            roster_size=header.roster_size,
            member_count=len(membership.members),
            dishonest_count=header.dishonest_count,
            quorum_size=(
                header.get_quorum_rule().compute_quorum_size(0) if membership.can_draw() else None
            ),
            eviction_count=counters.eviction_count,
            pending_count=pending_counts.total(),
            model_pending_counts={key.hex(): count for key, count in pending_counts.items()},
            prunable_round=self._find_prunable_round(),
            certified_count=counters.certified_count,
            refused_count=counters.refused_count,
            commit_count=counters.commit_count,
            risk_budget_share=capture_probability / _YEARLY_RISK_BUDGET,
            live_peers=sorted(live_peers),
            unreachable_peers=sorted(names - {follower.name, *live_peers}),
            serving_node_count=next(iter(node_counts.values())),
            model_node_counts=node_counts,
            installed_model_ids=self._list_installed_models(),
            counters=self._counters,
            stage_durations=self._stage_durations,
            response_counts=dict(self.response_counts),
        )

    def _find_prunable_round(self) -> int:
        ledger, header = self._gateway.follower.ledger, self._gateway.follower.signed_header
        pending_position = ledger.requests.get_oldest_pending_position()
        if pending_position is None:
            return header.round
        return bisect_left(
            range(1, header.round + 1),
            pending_position,
            key=lambda number: ledger.tables.rounds[number].header.log_position,
        )

    def _list_installed_models(self) -> list[str]:
        directory = self._gateway.config.model_directory
        paths = directory.glob("*.model") if directory else ()
        return sorted({self._shipped_model_id.hex(), *(path.stem for path in paths)})

    def _record_batch(self, report: BatchReport) -> None:
        counters = self._counters
        counters.batches += 1
        counters.commits += report.commit_count
        counters.requests += report.request_count
        counters.segments += len(report.signer_counts)
        counters.asked += sum(report.asked_counts)
        counters.signers += sum(report.signer_counts)
        durations_ms = report.stage_durations_ms
        for stage, duration_ms in (*durations_ms.items(), ("total", sum(durations_ms.values()))):
            histogram = self._stage_durations[stage]
            histogram.counts[bisect_left(_BOUNDS_MS, duration_ms)] += report.request_count
            histogram.sum_ms += duration_ms * report.request_count

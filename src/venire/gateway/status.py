"""Assembles a gateway's status."""

from bisect import bisect_left
from typing import Final

from venire.gateway.config import GatewayConfig
from venire.gateway.driver import Driver
from venire.gateway.health import Health
from venire.gateway.registrar import Registrar
from venire.gateway.response_counts import ResponseCounts
from venire.gateway.secret_file import SecretFile
from venire.gateway.store.follower import Follower
from venire.protocol.api import GatewayStatus
from venire.protocol.limits import RULES_VERSION, SECURITY_BITS, SEGMENT_COUNT

_YEARLY_RISK_BUDGET: Final = 1e-6


class StatusReporter:
    def __init__(
        self,
        config: GatewayConfig,
        *,
        follower: Follower,
        registrar: Registrar,
        driver: Driver,
        health: Health,
        response_counts: ResponseCounts,
        shipped_model_id: bytes,
        secret_file: SecretFile,
    ) -> None:
        self._secret_file = secret_file
        self._config = config
        self._follower = follower
        self._registrar = registrar
        self._driver = driver
        self._health = health
        self._response_counts = response_counts
        self._shipped_model_id = shipped_model_id

    def build_status(self) -> GatewayStatus:
        follower, registrar = self._follower, self._registrar
        ledger, header = follower.ledger, follower.signed_header
        membership, counters = ledger.membership, ledger.counters
        readiness_error = self._health.find_admission_error()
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
            secret_count=self._secret_file.generation_count,
            prunable_round=self._find_prunable_round(),
            certified_count=counters.certified_count,
            refused_count=counters.refused_count,
            commit_count=counters.commit_count,
            risk_budget_share=capture_probability / _YEARLY_RISK_BUDGET,
            live_peers=sorted(live_peers),
            replica_rules_versions={follower.name: RULES_VERSION}
            | {name: status.rules_version for name, (_, status) in live_peers.items()},
            unreachable_peers=sorted(names - {follower.name, *live_peers}),
            serving_node_count=next(iter(node_counts.values())),
            model_node_counts=node_counts,
            installed_model_ids=self._list_installed_models(),
            counters=self._driver.statistics.counters,
            delivery_counts=self._driver.sender.get_counts(),
            usable_cache_count=self._driver.sender.count_usable_caches(),
            stage_durations=self._driver.statistics.stage_durations,
            response_counts=self._response_counts.get_totals(),
            model_errors={
                model_id.hex(): error
                for model_id in self._health.serving_errors
                if (error := self._health.find_model_error(model_id))
            },
        )

    def _find_prunable_round(self) -> int:
        ledger, header = self._follower.ledger, self._follower.signed_header
        pending_position = ledger.requests.get_oldest_pending_position()
        if pending_position is None:
            return header.round
        return bisect_left(
            range(1, header.round + 1),
            pending_position,
            key=lambda number: ledger.tables.rounds[number].header.log_position,
        )

    def _list_installed_models(self) -> list[str]:
        directory = self._config.model_directory
        paths = directory.glob("*.model") if directory else ()
        return sorted({self._shipped_model_id.hex(), *(path.stem for path in paths)})

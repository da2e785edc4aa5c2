"""Assembles a gateway's status."""

import time
from collections.abc import Mapping
from typing import Final

from msgspec.structs import asdict

from venire.feed.messages import NO_RESPONSE
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.registrar import Registrar
from venire.gateway.driver import Driver
from venire.gateway.executor.effects import STAGE_NAMES
from venire.gateway.monitoring.certificates import (
    collect_expiry_times,
    describe_expiring_certificates,
)
from venire.gateway.monitoring.diagnosis import (
    UNKNOWN_STATE,
    count_members,
    diagnose_service,
    list_low_margin_roles,
    remove_symptoms,
)
from venire.gateway.monitoring.disks import describe_filling_disks
from venire.gateway.monitoring.health import HUNG_CHILD_ERROR, Health
from venire.gateway.monitoring.latency import (
    RECENT_WINDOW_S,
    TimedLog,
    compute_latency,
    explain_slow_batches,
    group_traces,
)
from venire.gateway.monitoring.links import derive_dashboard_urls
from venire.gateway.monitoring.overview import Overview
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.gateway.monitoring.traffic import MAX_WINDOW_S, TrafficHistory
from venire.gateway.source.rounds import RemoteStore
from venire.protocol.api import (
    Diagnosis,
    GatewayStatus,
    ModelLatency,
    NetworkStatus,
    RoleName,
    RoleStatus,
)
from venire.protocol.eligibility import compute_eligible_floor
from venire.protocol.threshold import compute_threshold
from venire.tenancy.secret_file import SecretFile

# A failed request affects the diagnosis for this long.
_FAILURE_WINDOW_S: Final = 10
# Until its first signed round, a gateway allows its peers this long to answer their first poll.
_STARTUP_TIMEOUT_S: Final = 5


class StatusReporter:
    def __init__(
        self,
        config: GatewayConfig,
        *,
        store: RemoteStore,
        registrar: Registrar,
        driver: Driver,
        health: Health,
        response_counts: ResponseCounts,
        shipped_model_id: bytes,
        secret_file: SecretFile,
        log: TimedLog,
    ) -> None:
        self._log = log
        self._secret_file = secret_file
        self._start_time_s = time.monotonic()
        self._config = config
        self._store = store
        self._registrar = registrar
        self._driver = driver
        self._health = health
        self._response_counts = response_counts
        self._shipped_model_id = shipped_model_id
        self._api_ports: dict[str, int] = {}  # The latest reports, even of gateways that are down.
        self.statistics = driver.statistics
        self.history = TrafficHistory(
            store, driver.statistics, response_counts, config.data_directory
        )

    def build_overview(self, network: NetworkStatus | None) -> Overview:
        roles, latencies = self._describe_roles(), self._list_model_latencies()
        traffic = self.history.compute_recent_traffic(MAX_WINDOW_S, (*STAGE_NAMES, "total"))
        self._api_ports |= self._store.get_api_ports()
        return Overview(
            name=self._config.name,
            time_ms=traffic.time_ms,
            diagnosis=self._diagnose_service(roles, latencies),
            model_latencies=latencies,
            roles=remove_symptoms(roles, is_current=self._store.is_current()),
            low_margin_roles=list_low_margin_roles(roles),
            dashboard_urls=derive_dashboard_urls(
                self._store.get_epoch().policy.gateways,
                self._api_ports,
                own_name=self._config.name,
                is_https=self._config.https is not None,
            ),
            disk_forecasts_s=self._store.get_disk_forecasts(),
            certificate_expiry_times_s=self._collect_expiry_times(),
            node_state_counts=self._driver.count_members_by_state(),
            reported_node_count=self._count_reported_nodes(),
            is_current=self._store.is_current(),
            network=network,
            last_minute=traffic,
            rejection_counts=self._response_counts.get_rejection_totals(),
        )

    def build_status(self, network: NetworkStatus) -> GatewayStatus:
        name, epoch = self._config.name, self._store.get_epoch()
        readiness_error = self._health.find_readiness_error()
        node_counts = {
            key.hex(): self._registrar.count_serving_nodes(key) for key in epoch.manifests
        }
        names = {spec.name for spec in epoch.policy.signers} | {
            spec.name for spec in epoch.policy.gateways
        }
        roles, latencies = self._describe_roles(), self._list_model_latencies()
        return GatewayStatus(
            **asdict(network),
            name=name,
            roles=remove_symptoms(roles, is_current=self._store.is_current()),
            diagnosis=self._diagnose_service(roles, latencies),
            model_latencies=latencies,
            is_ready=readiness_error is None,
            readiness_error=readiness_error,
            secret_count=self._secret_file.generation_count,
            live_peers=sorted(network.replica_rules_versions.keys() - {name}),
            unreachable_peers=sorted(names - {name, *network.replica_rules_versions}),
            serving_node_count=next(iter(node_counts.values())),
            model_node_counts=node_counts,
            node_state_counts=self._driver.count_members_by_state(),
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

    def _describe_roles(self) -> dict[RoleName, RoleStatus]:
        """A role whose state this gateway cannot observe is omitted."""
        epoch, peer_errors = self._store.get_epoch(), self._find_peer_errors()
        policy, model_id = epoch.policy, next(iter(epoch.manifests))
        log_errors = self._store.log.find_member_errors()
        roles: dict[RoleName, RoleStatus] = {
            "log_members": count_members(log_errors, required_count=len(log_errors) // 2 + 1)
        }
        if all(spec.name in peer_errors for spec in policy.signers):
            roles["signers"] = count_members(
                {spec.name: peer_errors[spec.name] for spec in policy.signers},
                required_count=compute_threshold(len(policy.signers)),
            )
        # By `has_ledger`.
        errors: dict[bool, dict[str, str | None]] = {True: {}, False: {}}
        for spec in policy.gateways:
            errors[spec.has_ledger][spec.name] = peer_errors.get(spec.name, UNKNOWN_STATE)
        errors[self._config.has_ledger][self._config.name] = self._find_own_error(model_id)
        roles["gateways"] = count_members(errors[True], required_count=1)
        roles["light_gateways"] = count_members(errors[False], required_count=0)
        nodes = RoleStatus(
            total_count=len(epoch.roster),
            healthy_count=self._driver.count_eligible_nodes(model_id)
            - self._count_reported_nodes(),
            required_count=self._driver.executor.detector.count_required_nodes(),
        )
        # The required count follows from a signed header. A hung relay makes its nodes time out.
        may_be_symptom = nodes.margin < 0 and self._health.has_stalled_relay_or_verifier
        if self._driver.executor.has_handled_round and not may_be_symptom:
            roles["nodes"] = nodes
        if epoch.reference_size:
            roles["roster"] = RoleStatus(
                total_count=epoch.reference_size,
                healthy_count=len(epoch.roster),
                required_count=compute_eligible_floor(epoch.reference_size),
            )
        return roles

    def _find_peer_errors(self) -> dict[str, str | None]:
        """Omit the peers that have not yet had the time to respond to this gateway."""
        errors = self._store.find_peer_errors()
        uptime_s = time.monotonic() - self._start_time_s
        if self._driver.executor.has_handled_round or uptime_s > _STARTUP_TIMEOUT_S:
            return errors
        return {name: error for name, error in errors.items() if error != NO_RESPONSE}

    def _count_reported_nodes(self) -> int:
        """Each gateway pings a part of the roster, and learns of the rest from failure reports."""
        model_id = next(iter(self._store.get_epoch().manifests))
        return self._driver.executor.detector.count_reported_nodes(model_id)

    def _find_own_error(self, model_id: bytes) -> str | None:
        health = self._health
        if error := health.find_model_error(model_id):
            return error
        is_settling = model_id in health.served_model_ids or model_id in health.degraded_model_ids
        return None if is_settling else "batches are not settling"

    def _list_model_latencies(self) -> list[ModelLatency]:
        policy, latencies = self._store.get_epoch().policy, []
        groups = group_traces(self.statistics.list_traces(RECENT_WINDOW_S))
        for (model_id, is_background), traces in sorted(groups.items()):
            latency, cause = compute_latency(traces), None
            normal_ms = None if is_background else self.history.compute_normal_p99_ms(model_id)
            if normal_ms:
                cause = explain_slow_batches(traces, normal_p99_ms=normal_ms, log=self._log)
            item = ModelLatency(
                model=policy.get_model_name(model_id) or model_id.hex(),
                is_background=is_background,
                p50_ms=latency.p50_ms or 0,
                p99_ms=latency.p99_ms or 0,
                normal_p99_ms=normal_ms,
                slow_cause=cause,
            )
            latencies.append(item)
        return latencies

    def _diagnose_service(
        self, roles: Mapping[RoleName, RoleStatus], latencies: list[ModelLatency]
    ) -> Diagnosis:
        health, policy = self._health, self._store.get_epoch().policy
        (default_id, default_error), *others = health.serving_errors.items()
        errors = [
            f"model {policy.get_model_name(model_id) or model_id.hex()}: {error}"
            for model_id, error in others
            if error and error != default_error
        ]
        if (error := health.find_readiness_error()) and not health.find_model_error(default_id):
            errors.append(error)
        if default_id in health.degraded_model_ids:
            errors.append(f"{self._config.name}: {HUNG_CHILD_ERROR}")
        return diagnose_service(
            roles,
            self.history.compute_recent_traffic(_FAILURE_WINDOW_S),
            name=self._config.name,
            is_current=self._store.is_current(),
            log_error=self._store.log.latest_error,
            other_errors=errors + describe_filling_disks(self._store.get_disk_forecasts()),
            latencies=latencies,
            certificate_errors=describe_expiring_certificates(
                self._collect_expiry_times(), now_s=time.time()
            ),
        )

    def _collect_expiry_times(self) -> dict[str, int]:
        return collect_expiry_times(self._store, self._config.name, self._config.tls)

    def _list_installed_models(self) -> list[str]:
        directory = self._config.model_directory
        paths = directory.glob("*.model") if directory else ()
        return sorted({self._shipped_model_id.hex(), *(path.stem for path in paths)})

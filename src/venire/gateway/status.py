"""Assembles a gateway's status."""

from msgspec.structs import asdict

from venire.gateway.config import GatewayConfig
from venire.gateway.driver import Driver
from venire.gateway.health import Health
from venire.gateway.registrar import Registrar
from venire.gateway.response_counts import ResponseCounts
from venire.gateway.secret_file import SecretFile
from venire.gateway.store.interface import Store
from venire.protocol.api import GatewayStatus, NetworkStatus


class StatusReporter:
    def __init__(
        self,
        config: GatewayConfig,
        *,
        store: Store,
        registrar: Registrar,
        driver: Driver,
        health: Health,
        response_counts: ResponseCounts,
        shipped_model_id: bytes,
        secret_file: SecretFile,
    ) -> None:
        self._secret_file = secret_file
        self._config = config
        self._store = store
        self._registrar = registrar
        self._driver = driver
        self._health = health
        self._response_counts = response_counts
        self._shipped_model_id = shipped_model_id

    def build_status(self, network: NetworkStatus) -> GatewayStatus:
        name, epoch = self._config.name, self._store.get_epoch()
        readiness_error = self._health.find_readiness_error()
        node_counts = {
            key.hex(): self._registrar.count_serving_nodes(key) for key in epoch.manifests
        }
        names = {spec.name for spec in epoch.policy.signers} | {
            spec.name for spec in epoch.policy.gateways
        }
        return GatewayStatus(
            **asdict(network),
            name=name,
            is_ready=readiness_error is None,
            readiness_error=readiness_error,
            secret_count=self._secret_file.generation_count,
            live_peers=sorted(network.replica_rules_versions.keys() - {name}),
            unreachable_peers=sorted(names - {name, *network.replica_rules_versions}),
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

    def _list_installed_models(self) -> list[str]:
        directory = self._config.model_directory
        paths = directory.glob("*.model") if directory else ()
        return sorted({self._shipped_model_id.hex(), *(path.stem for path in paths)})

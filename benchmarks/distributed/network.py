"""Provisions a throwaway network on one machine, and registers each machine's part of it."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from benchmarks.distributed.topology import Machine, list_hosts
from venire.cluster.launcher import LocalCluster
from venire.cluster.layout import Layout, ProcessSpec
from venire.cluster.provisioning import Provisioner, load_named_models
from venire.cluster.settings import NetworkSettings, count_light_gateways
from venire.config import load_config, write_config
from venire.files import write_json
from venire.gateway.config import GatewayConfig
from venire.log.config import LogMemberConfig
from venire.model.weights import install_model
from venire.tenancy.tenants import generate_api_key
from venire.transport.dialing import parse_address

_FIRST_PORT = 7040
_EPOCH_DURATION_MS = 2_000


class DistributedProvisioner(Provisioner):
    def __init__(
        self,
        directory: Path,
        machines: Sequence[Machine],
        *,
        gateway_overrides: tuple[str, ...],
        signer_overrides: tuple[str, ...],
        log_overrides: tuple[str, ...],
        cache_share: float,
        segments_per_committee: int | None,
        model_paths: Sequence[Path],
        segment_ms: float,
        rules_version: int,
    ) -> None:
        self._models = load_named_models(model_paths)
        self._segment_ms = segment_ms
        self._machines = machines
        self._log_overrides = log_overrides
        self._cache_share = cache_share
        self._api_key_path = directory / "api.key"
        settings = NetworkSettings(
            first_port=_FIRST_PORT,
            planned_size=sum(machine.node_count for machine in machines),
            gateway_count=len(list_hosts(machines, "gateway")),
            light_gateway_count=count_light_gateways(len(list_hosts(machines, "gateway"))),
            signer_count=len(list_hosts(machines, "signer")),
            log_backend="etcd",
            log_member_count=len(list_hosts(machines, "log")),
            epoch_duration_ms=_EPOCH_DURATION_MS,
            # Each machine chooses these when it adds its nodes.
            dishonest_share=0,
            strategy="",
            gateway_overrides=gateway_overrides,
            signer_overrides=signer_overrides,
            segments_per_committee=segments_per_committee,
            rules_version=rules_version,
        )
        super().__init__(Layout(directory), settings)

    def create_network(self) -> None:
        self._layout.directory.mkdir(parents=True)
        write_json(self._layout.genesis_path, self.create_genesis(self._models), is_public=True)
        for spec in self.configure_roles():
            if spec.role == "log":
                path = self._layout.get_config_path(spec.name)
                write_config(path, load_config(LogMemberConfig, path, self._log_overrides))
        self._api_key_path.write_text(generate_api_key())
        # Each machine installs the models from its own files, which spares copying them.
        shutil.rmtree(self._layout.model_directory)

    def register_processes(self, cluster: LocalCluster, machine: Machine) -> None:
        cluster.create_fleet(
            gateway_urls=list(map(self.get_gateway_url, range(self._settings.gateway_count))),
            genesis_path=self._layout.genesis_path,
            api_key=self._api_key_path.read_text(),
            ca_path=self._layout.operator_directory / "ca.pem",
            operator_directory=self._layout.operator_directory,
            cache_addresses=machine.list_cache_addresses(self._cache_share),
            segment_ms=self._segment_ms,
            starts_honest=True,
        )
        self._layout.model_directory.mkdir()
        for model in self._models.values():
            install_model(model, self._layout.model_directory)
        shutil.copytree(self._layout.directory, cluster.directory, dirs_exist_ok=True)
        for name in machine.process_names:
            if (role := name.split("-")[0]) != "load":
                cluster.processes.register_process(ProcessSpec(name=name, role=role))

    def get_address(self, purpose: str, index: int) -> str:
        host = list_hosts(self._machines, purpose.split("-")[0])[index]
        return f"{host}:{parse_address(super().get_address(purpose, index))[1]}"

    def get_gateway_url(self, index: int) -> str:
        return f"https://{self.get_address('gateway-api', index)}"

    def configure_gateway(self, index: int) -> ProcessSpec:
        spec = super().configure_gateway(index)
        path = self._layout.get_config_path(spec.name)
        tls = load_config(GatewayConfig, path, ()).tls
        overrides = [
            f"https.certificate_path={tls.certificate_path}",
            f"https.key_path={tls.key_path}",
        ]
        write_config(path, load_config(GatewayConfig, path, overrides))
        return spec

    def _compute_child_count(self) -> int:
        """Return the default of a deployed gateway or signer, whatever this machine's size."""
        return 3

    def _list_cache_addresses(self) -> list[str]:
        share = self._cache_share
        return [item for machine in self._machines for item in machine.list_cache_addresses(share)]

    def _list_hosts(self, name: str) -> list[str]:
        return [machine.host for machine in self._machines if name in machine.process_names]

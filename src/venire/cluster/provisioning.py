"""Creates the keys and configuration files of a local network, with the deployment code."""

import os
import subprocess
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from venire.cluster.layout import ClusterError, Layout, ProcessSpec
from venire.cluster.ports import HOST, format_address, format_cache_address
from venire.cluster.settings import NetworkSettings
from venire.config import load_config, write_config
from venire.deploy.ceremony import Ceremony
from venire.deploy.dkg import Transcript
from venire.deploy.operator import OperatorDirectory, build_policy
from venire.gateway.config import GatewayConfig, HttpsFiles
from venire.log.config import LogClientConfig, LogMemberConfig, LogPeer
from venire.model.committee_span import get_default_span
from venire.model.weights import (
    DEFAULT_MODEL_PATH,
    Model,
    derive_model_name,
    install_model,
    load_model,
)
from venire.protocol.limits import MAX_MODEL_COUNT
from venire.protocol.policy import GatewaySpec, Genesis, ModelSettings
from venire.signer.config import SignerConfig
from venire.transport.authority import issue_tls_files
from venire.transport.tls import TlsFiles


def load_named_models(paths: Sequence[Path]) -> dict[str, Model]:
    models = {derive_model_name(path): load_model(path) for path in paths}
    if len({model.model_id for model in models.values()}) < len(paths):
        raise ClusterError("two --model files have the same name or the same content")
    if len(models) >= MAX_MODEL_COUNT:
        raise ClusterError(
            f"got {len(models)} --model files, expected at most {MAX_MODEL_COUNT - 1}"
        )
    return models


class Provisioner:
    def __init__(self, layout: Layout, settings: NetworkSettings) -> None:
        self._layout = layout
        self._settings = settings
        self._operator = OperatorDirectory(layout.operator_directory)

    def create_genesis(self, models: Mapping[str, Model] | None = None) -> Genesis:
        """List `models` under their names, and then the shipped model."""
        settings = self._settings
        self._operator.create_keys()
        transcript = self._run_ceremony()
        models, shipped = dict(models or {}), load_model()
        for model in models.values():
            install_model(model, self._layout.model_directory)
        if all(model.model_id != shipped.model_id for model in models.values()):
            models.setdefault(derive_model_name(DEFAULT_MODEL_PATH), shipped)
        policy = build_policy(
            sequence=0,
            rules_version=settings.rules_version,
            models=tuple(model.manifest for model in models.values()),
            model_settings=tuple(
                ModelSettings(
                    model.model_id,
                    name,
                    settings.segments_per_committee or get_default_span(model.manifest),
                )
                for name, model in models.items()
            ),
            caches=tuple(f"http://{address}" for address in self._list_cache_addresses()),
            planned_size=settings.planned_size,
            epoch_duration_ms=settings.epoch_duration_ms,
            signers=transcript.signers,
            gateways=tuple(map(self.build_gateway_spec, range(settings.gateway_count))),
        )
        return self._operator.create_genesis(transcript.beacon_key, policy)

    def configure_roles(self) -> list[ProcessSpec]:
        settings = self._settings
        return [
            *map(self._configure_log_member, range(settings.log_member_count)),
            *map(self.configure_signer, range(settings.signer_count)),
            *map(self.configure_gateway, range(settings.gateway_count)),
        ]

    def get_address(self, purpose: str, index: int) -> str:
        return format_address(self._settings.first_port, purpose, index)

    def get_gateway_url(self, index: int) -> str:
        scheme = "https" if self._settings.is_https else "http"
        return f"{scheme}://{self.get_address('gateway-api', index)}"

    def build_gateway_spec(self, index: int) -> GatewaySpec:
        return GatewaySpec(
            f"gateway-{index}",
            peer_address=self.get_address("gateway-peer", index),
            node_address=self.get_address("gateway-node", index),
            has_ledger=index < self._settings.gateway_count - self._settings.light_gateway_count,
        )

    def configure_gateway(self, index: int) -> ProcessSpec:
        spec = self.build_gateway_spec(index)
        fields = self._build_replica_fields("gateway", index)
        https = HttpsFiles(fields["tls"].certificate_path, fields["tls"].key_path)
        config = GatewayConfig(
            **fields,
            https=https if self._settings.is_https else None,
            api_listen_address=self.get_address("gateway-api", index),
            node_listen_address=spec.node_address,
            secret_path=self._operator.gateway_secret_path,
            model_directory=self._layout.model_directory,
            has_ledger=spec.has_ledger,
            frontend_count=max(2, self._compute_child_count()),
            relay_count=self._compute_child_count(),
        )
        self._layout.model_directory.mkdir(exist_ok=True)
        self._write_config(config, self._settings.gateway_overrides)
        return ProcessSpec(name=config.name, role="gateway")

    def configure_signer(self, index: int) -> ProcessSpec:
        config = SignerConfig(
            **self._build_replica_fields("signer", index),
            keys_path=self._layout.get_signer_keys_path(f"signer-{index}"),
            monitoring_address=self.get_address("signer-monitoring", index),
        )
        self._write_config(config, self._settings.signer_overrides)
        return ProcessSpec(name=config.name, role="signer")

    def _configure_log_member(self, index: int) -> ProcessSpec:
        peer = self._list_log_peers()[index]
        config = LogMemberConfig(
            backend=self._settings.log_backend,
            name=peer.name,
            listen_address=self.get_address("log-client", index),
            data_directory=self._layout.get_data_directory(peer.name),
            state_directory=self._layout.get_key_directory(peer.name) / "state",
            tls=self._issue_tls_files("log", peer.name),
            members=self._list_log_peers(),
            signer_count=self._settings.signer_count,
        )
        write_config(self._layout.get_config_path(peer.name), config)
        return ProcessSpec(name=peer.name, role="log")

    def _write_config(self, config: GatewayConfig | SignerConfig, overrides: Sequence[str]) -> None:
        path = self._layout.get_config_path(config.name)
        write_config(path, config)
        if overrides:
            write_config(path, load_config(type(config), path, overrides))

    def _list_log_peers(self) -> tuple[LogPeer, ...]:
        return tuple(
            LogPeer(
                f"log-{index}",
                etcd_address=self.get_address("log-etcd", index),
                peer_address=self.get_address("log-peer", index),
            )
            for index in range(self._settings.log_member_count)
        )

    def _build_replica_fields(self, role: str, index: int) -> dict[str, Any]:
        name = f"{role}-{index}"
        member_indices = range(self._settings.log_member_count)
        addresses = tuple(self.get_address("log-client", member) for member in member_indices)
        return {
            "name": name,
            "genesis_path": self._layout.genesis_path,
            "data_directory": self._layout.get_data_directory(name),
            "tls": self._issue_tls_files(role, name),
            "log": LogClientConfig(addresses),
            "peer_listen_address": self.get_address(f"{role}-peer", index),
            "verifier_count": self._compute_child_count(),
        }

    def _compute_child_count(self) -> int:
        """Return a replica's number of relays or verifiers: one per 8 cores and per 100 nodes."""
        core_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count()
        return max(1, min(3, (core_count or 1) // 8, self._settings.planned_size // 100))

    def _issue_tls_files(self, role: str, name: str) -> TlsFiles:
        authority = self._operator.read_keys().authority
        directory = self._layout.get_key_directory(name)
        hosts = self._list_hosts(name)
        files = issue_tls_files(authority, directory, role=role, name=name, hosts=hosts)
        self._operator.record_certificate(files.certificate_path.read_text(), role=role, name=name)
        return files

    def _list_cache_addresses(self) -> list[str]:
        indices = range(self._settings.cache_count)
        return [format_cache_address(self._settings.first_port, index) for index in indices]

    def _list_hosts(self, name: str) -> list[str]:
        return [HOST]

    def _run_ceremony(self) -> Transcript:
        indices = range(self._settings.signer_count)
        ceremony = Ceremony(self._layout.ceremony_directory)
        self._run_signer_steps(
            ["announce", f"--name=signer-{index}", "--peer-address", address]
            for index in indices
            for address in [self.get_address("signer-peer", index)]
        )
        plan_hash = ceremony.write_plan().compute_hash().hex()
        self._run_signer_steps(["deal", "--plan-hash", plan_hash] for _ in indices)
        self._run_signer_steps(["confirm"] for _ in indices)
        return ceremony.read_confirmed_transcript()

    def _run_signer_steps(self, arguments_by_signer: Iterable[list[str]]) -> None:
        """Run one `venire admin dkg` process per signer, so that none sees two shares."""
        processes = [
            subprocess.Popen(
                [
                    *(sys.executable, "-m", "venire", "admin", "dkg", *arguments),
                    f"--ceremony={self._layout.ceremony_directory}",
                    f"--keys={self._layout.get_signer_keys_path(f'signer-{index}')}",
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )
            for index, arguments in enumerate(arguments_by_signer)
        ]
        messages = [process.communicate()[1] for process in processes]
        for index, process in enumerate(processes):
            if process.returncode:
                raise ClusterError(f"key generation failed for signer-{index}: {messages[index]}")

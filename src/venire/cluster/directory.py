"""Creates the directory of a local cluster: its keys, settings and process specifications."""

import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Final

import msgspec
from msgspec.structs import replace

from venire.client.config import load_client_config
from venire.cluster import ports
from venire.cluster.dishonest import STRATEGY_NAMES
from venire.cluster.fork_client import HoldPort, send_request
from venire.cluster.layout import ClusterError, Layout, ProcessSpec, Role
from venire.cluster.processes import ProcessStatus, ProcessTable
from venire.cluster.settings import ClusterSettings, NetworkSettings, count_light_gateways
from venire.deploy.invites import issue_invites
from venire.deploy.operator import OperatorDirectory
from venire.files import read_json, write_json
from venire.protocol.invitation import decode_invitation
from venire.protocol.limits import DISHONEST_DIVISOR, RULES_VERSION
from venire.runtime import Item

if TYPE_CHECKING:
    from venire.deploy.tenants import TenantAdministrator

_INVITE_VALIDITY_S: Final = 365 * 86_400
# For fsync calls and for spawn requests, which both wait outside this process.
_THREAD_COUNT: Final = 8


class ClusterDirectory:
    def __init__(self, directory: Path | str) -> None:
        self.directory = Path(directory).resolve()
        self.layout = Layout(self.directory)
        self.genesis_path = self.layout.genesis_path
        self.config_path = self.layout.client_config_path
        self.switch_path = self.layout.switch_path
        self.processes = ProcessTable(self.layout)

    @cached_property
    def settings(self) -> ClusterSettings:
        self._check_exists()
        return read_json(self.layout.settings_path, ClusterSettings)

    @property
    def gateway_urls(self) -> list[str]:
        return load_client_config(self.config_path).gateway_urls

    @property
    def api_key(self) -> str:
        return load_client_config(self.config_path).api_key

    @property
    def tenants(self) -> "TenantAdministrator":
        """Its methods need a running network."""
        from venire.deploy.network import RemoteNetwork
        from venire.deploy.tenants import TenantAdministrator

        if self.settings.operator_directory is None:
            raise ClusterError("changing tenants needs the operator's directory")
        operator = OperatorDirectory(self.directory / self.settings.operator_directory)
        config = load_client_config(self.config_path)
        network = RemoteNetwork(operator.read_genesis(), config.gateway_urls, config.ca_path)
        return TenantAdministrator(operator, network)

    def create(
        self,
        node_count: int,
        *,
        gateway_count: int = 3,
        light_gateway_count: int | None = None,
        signer_count: int = 5,
        log_backend: str = "embedded",
        log_member_count: int = 3,
        dishonest_share: float = 0.0,
        strategy: str = "mixed",
        starts_honest: bool = False,
        planned_size: int | None = None,
        epoch_duration_ms: int = 2_000,
        gateway_overrides: Sequence[str] = (),
        signer_overrides: Sequence[str] = (),
        is_https: bool = False,
        segments_per_committee: int | None = None,
        cache_count: int = 0,
        slow_share: float = 0.0,
        segment_ms: float = 0.0,
        node_memory_limit: str | None = None,
        model_paths: Sequence[Path] = (),
        rules_version: int = RULES_VERSION,
    ) -> None:
        """Write the keys and configuration of a new network. `LocalCluster.up` starts it.

        With `starts_honest`, dishonest nodes behave honestly until `switch_path` exists. Overrides
        have the form of `--set`. A stopped cluster with the same options is kept as it is.
        """
        from venire.cluster.provisioning import Provisioner, load_named_models
        from venire.log.etcd.install import find_or_install_etcd
        from venire.tenancy.tenants import generate_api_key

        strategies = assign_strategies(node_count, dishonest_share, strategy)
        if cache_count > node_count:
            raise ClusterError(f"{cache_count=} exceeds {node_count=}; every cache is a node")
        models = load_named_models(model_paths)
        for name, model in models.items():
            if model.manifest.has_windows and rules_version < 4:
                raise ClusterError(f"the model {name} needs --rules-version 4")
        if light_gateway_count is None:
            light_gateway_count = count_light_gateways(gateway_count)
        fields = {
            "first_port": 0,
            "planned_size": planned_size or max(node_count, 2),
            "gateway_count": gateway_count,
            "light_gateway_count": light_gateway_count,
            "signer_count": signer_count,
            "log_backend": log_backend,
            "log_member_count": log_member_count if log_backend == "etcd" else 1,
            "epoch_duration_ms": epoch_duration_ms,
            "dishonest_share": dishonest_share,
            "strategy": strategy,
            "gateway_overrides": gateway_overrides,
            "signer_overrides": signer_overrides,
            "is_https": is_https,
            "segments_per_committee": segments_per_committee,
            "cache_count": cache_count,
            "slow_share": slow_share,
            "node_memory_limit": node_memory_limit,
            "rules_version": rules_version,
            "model_ids": [model.model_id.hex() for model in models.values()],
        }
        try:
            network = msgspec.convert(fields, NetworkSettings)
        except msgspec.ValidationError as error:
            raise ClusterError(f"invalid cluster options: {error}") from error
        if log_backend == "etcd":
            find_or_install_etcd()
        if self.layout.settings_path.exists():
            self._check_resumable(network, segment_ms)
            return
        with self._initialize_directory(starts_honest=starts_honest):
            network = replace(network, first_port=self._reserve_ports())
            provisioner = Provisioner(self.layout, network)
            write_json(self.genesis_path, provisioner.create_genesis(models), is_public=True)
            for spec in provisioner.configure_roles():
                self.processes.register_process(spec)
            self._write_settings(
                ClusterSettings(
                    network=network, operator_directory="operator", segment_ms=segment_ms
                ),
                gateway_urls=list(map(provisioner.get_gateway_url, range(gateway_count))),
                api_key=generate_api_key(),
                ca_path=self.layout.operator_directory / "ca.pem" if is_https else None,
            )
            self._register_nodes(strategies)

    def create_fleet(
        self,
        *,
        gateway_urls: Sequence[str],
        genesis_path: Path,
        api_key: str = "",
        ca_path: Path | None = None,
        operator_directory: Path | None = None,
        invites: Sequence[str] = (),
        cache_addresses: Sequence[str] = (),
        segment_ms: float = 0.0,
        starts_honest: bool = False,
    ) -> None:
        """Prepare the directory so that `add_nodes` joins a network that runs elsewhere."""
        if bool(invites) == bool(operator_directory):
            raise ClusterError("a fleet needs either invites or the operator's directory")
        for invite in invites:
            decode_invitation(invite)
        settings = ClusterSettings(
            operator_directory=str(operator_directory.resolve()) if operator_directory else None,
            invites=tuple(invites),
            cache_addresses=tuple(cache_addresses),
            segment_ms=segment_ms,
        )
        with self._initialize_directory(starts_honest=starts_honest):
            shutil.copyfile(genesis_path, self.genesis_path)
            self._write_settings(
                settings, gateway_urls=gateway_urls, api_key=api_key, ca_path=ca_path
            )

    def list_processes(self, role: Role | None = None) -> list[ProcessStatus]:
        """Return the processes, except removed nodes that have exited."""
        self._check_exists()
        return [status for status in self.processes.list_statuses() if role in (None, status.role)]

    def _check_resumable(self, network: NetworkSettings, segment_ms: float) -> None:
        stored = self.settings.network
        if any(status.pid for status in self.list_processes()):
            raise ClusterError(f"the cluster in {self.directory} is already running")
        if stored and network.segments_per_committee is None:
            network = replace(network, segments_per_committee=stored.segments_per_committee)
        if (
            stored is None
            or replace(network, first_port=stored.first_port) != stored
            or segment_ms != self.settings.segment_ms
        ):
            raise ClusterError(
                f"{self.directory} holds a cluster with other options ({self.layout.settings_path}"
                "); repeat them to resume it, or use another directory"
            )

    def _check_exists(self) -> None:
        if not self.layout.settings_path.exists():
            raise ClusterError(f"{self.directory} holds no cluster; run `venire cluster up` first")

    @contextmanager
    def _initialize_directory(self, *, starts_honest: bool) -> Iterator[None]:
        """Claim the empty directory, and empty it again if the body fails."""
        self.directory.mkdir(parents=True, exist_ok=True)
        if any(self.directory.iterdir()):
            raise ClusterError(f"{self.directory} is not empty; a new cluster needs its own")
        self.layout.run_directory.mkdir(mode=0o700)
        with self.layout.hold_lock("lifecycle"):
            try:
                self.layout.spec_directory.mkdir(mode=0o700)
                if not starts_honest:
                    self.switch_path.touch()
                yield
            except BaseException:
                self.processes.stop_all_processes()
                for path in self.directory.iterdir():
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
                raise

    def _write_settings(
        self,
        settings: ClusterSettings,
        *,
        gateway_urls: Sequence[str],
        api_key: str,
        ca_path: Path | None = None,
    ) -> None:
        client_config = {
            "gateway_urls": gateway_urls,
            "api_key": api_key,
            "genesis_path": str(self.genesis_path),
        }
        if ca_path:
            client_config["ca_path"] = str(shutil.copyfile(ca_path, self.directory / "ca.pem"))
        write_json(self.config_path, client_config)
        write_json(self.layout.settings_path, settings)

    def _reserve_ports(self) -> int:
        """The block of a stopped cluster is taken only if no other is free."""
        for port in sorted(ports.iterate_blocks(), key=ports.is_block_reserved):
            if send_request(self.layout, HoldPort(port)) is None and ports.is_block_unused(port):
                ports.reserve_block(port, self.directory)
                return port
        raise ClusterError("no block of loopback ports outside the ephemeral range is free")

    def _register_nodes(self, strategies: Sequence[str | None]) -> list[ProcessSpec]:
        path = self.layout.node_counter_path
        with self.layout.hold_lock("node-counter"):
            first_index = read_json(path, int) if path.exists() else 0
            invites = self._obtain_invites(first_index, strategies)
            write_json(path, first_index + len(strategies))
        specs = [
            ProcessSpec(name=f"node-{index}", role="node", strategy=strategy, invite=invite)
            for index, (strategy, invite) in enumerate(
                zip(strategies, invites, strict=True), first_index
            )
        ]
        run_concurrently(self.processes.register_process, specs)
        return specs

    def _obtain_invites(self, first_index: int, strategies: Sequence[str | None]) -> Sequence[str]:
        count = len(strategies)
        if self.settings.operator_directory:
            operator = OperatorDirectory(self.directory / self.settings.operator_directory)
            policy = operator.read_genesis().policy
            replaced_keys = self._reclaim_invites(strategies)
            return issue_invites(
                operator,
                policy,
                count=count,
                validity_s=_INVITE_VALIDITY_S,
                replaced_keys=replaced_keys,
                groups=group_new_invites(
                    {index: strategies[index] for index, key in enumerate(replaced_keys) if not key}
                ),
            )
        invites = self.settings.invites[first_index : first_index + count]
        if len(invites) < count:
            raise ClusterError(f"cannot add {count} nodes with {len(invites)} unused invites")
        return invites

    def _reclaim_invites(self, strategies: Sequence[str | None]) -> list[bytes | None]:
        """Return, for each new node, the invite key of a removed node that it replaces, if any."""
        directory = self.layout.spec_directory
        names = {path.stem for path in directory.glob("*.removed")}
        names -= {path.stem for path in directory.glob("*.reissued")}
        invite_keys: list[bytes | None] = []
        for spec in match_predecessors(
            strategies, list(map(self.processes.get_spec, sorted(names)))
        ):
            if spec and spec.invite:
                (directory / f"{spec.name}.reissued").touch()
                invite_keys.append(decode_invitation(spec.invite).invite.invite_key)
            else:
                invite_keys.append(None)
        return invite_keys


def group_new_invites(strategies: dict[int, str | None]) -> list[list[int]]:
    """Deal node indices into groups of at least five, with the dishonest ones spread evenly.

    A group's invites count together, so a dishonest node gains nothing by joining first.
    """
    indices = sorted(strategies, key=lambda index: strategies[index] is None)
    group_count = max(len(indices) // DISHONEST_DIVISOR, 1)
    return [indices[start::group_count] for start in range(group_count)]


def match_predecessors(
    strategies: Sequence[str | None], removed: Sequence[ProcessSpec]
) -> list[ProcessSpec | None]:
    """Pair new nodes with removed ones of their kind, so that the dishonest share does not rise.

    For each dishonest node that needs a new index, four honest ones get a new index too.
    """
    dishonest = [spec for spec in removed if spec.strategy]
    honest_count = strategies.count(None)
    unmatched_count = max(len(strategies) - honest_count - len(dishonest), 0)
    match_count = max(honest_count - (DISHONEST_DIVISOR - 1) * unmatched_count, 0)
    honest = [spec for spec in removed if not spec.strategy][:match_count]
    candidates = {False: iter(honest), True: iter(dishonest)}
    return [next(candidates[strategy is not None], None) for strategy in strategies]


def run_concurrently(function: Callable[[Item], None], items: Iterable[Item]) -> None:
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        list(executor.map(function, items))


def assign_strategies(node_count: int, dishonest_share: float, strategy: str) -> list[str | None]:
    """Return each node's strategy, with the dishonest nodes spread evenly among the honest."""
    if not 0 <= dishonest_share <= 1:
        raise ClusterError(f"{dishonest_share=} must be between 0 and 1")
    dishonest_count = round(node_count * dishonest_share)
    if dishonest_count and strategy not in STRATEGY_NAMES:
        raise ClusterError(f"{strategy=} must be one of {', '.join(STRATEGY_NAMES)}")
    return [
        strategy if (index + 1) * dishonest_count % node_count < dishonest_count else None
        for index in range(node_count)
    ]

"""The inventory file: every machine of a network, from which all configurations derive."""

import ipaddress
from collections import Counter
from collections.abc import Iterator
from typing import Annotated, Any, Final, Literal, NamedTuple, TypeAlias, get_args

import msgspec
from msgspec import Meta, Struct

from venire.protocol.policy import GatewaySpec
from venire.transport.authority import DNS_LABEL_PATTERN, parse_host
from venire.transport.dialing import parse_address

Role: TypeAlias = Literal["log", "signer", "gateway"]
Settings: TypeAlias = dict[Role, dict[str, Any]]
Label: TypeAlias = Annotated[str, Meta(pattern=rf"^{DNS_LABEL_PATTERN}\Z")]
_Port: TypeAlias = Annotated[int, Meta(ge=1, le=65_535)]

# The offset from `first_port` of each port, and the role that listens on it.
_PORTS: Final = {
    "etcd": (0, "log"),
    "log": (1, "log"),
    "etcd-peer": (2, "log"),
    "signer": (3, "signer"),
    "monitoring": (4, "signer"),
    "gateway": (5, "gateway"),
    "node": (6, "gateway"),
}


class Machine(Struct, frozen=True, kw_only=True):
    # The IP address or DNS name at which the other machines reach this one.
    host: str
    # The names of the processes that it runs.
    log: Label | None = None
    signer: Label | None = None
    gateway: Label | None = None
    # Where clients and nodes reach its gateway. Default: `host`.
    public_host: str | None = None
    # The IP address to bind. Default: `host` if that is an IP address and there is no
    # `public_host`, and otherwise every IPv4 address.
    listen_host: str | None = None
    first_port: _Port = 7000
    https_port: _Port = 8443
    # By role, fields of its configuration file. They override those of the inventory.
    settings: Settings = {}

    def get_address(self, purpose: str) -> str:
        host = self.public_host if self.public_host and purpose in ("node", "https") else self.host
        return self._format_address(host, purpose)

    def get_listen_address(self, purpose: str) -> str:
        if purpose == "monitoring":
            return self._format_address("127.0.0.1", purpose)
        own_host = self.host if _is_ip_address(self.host) and not self.public_host else "0.0.0.0"
        return self._format_address(self.listen_host or own_host, purpose)

    def list_hosts(self) -> list[str]:
        return list(filter(None, (self.host, self.public_host)))

    def list_addresses(self) -> list[str]:
        purposes = [purpose for purpose, (_, role) in _PORTS.items() if getattr(self, role)]
        return list(map(self.get_address, purposes + ["https"] * bool(self.gateway)))

    def _format_address(self, host: str, purpose: str) -> str:
        port = self.https_port if purpose == "https" else self.first_port + _PORTS[purpose][0]
        return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


class Process(NamedTuple):
    role: Role
    name: str
    machine_name: str
    machine: Machine


class Inventory(Struct, frozen=True, kw_only=True):
    version: Literal[1] = 1
    # Where the machines reach the operator's while `venire deploy apply` runs.
    enrollment_address: str
    # The expected number of nodes.
    planned_size: Annotated[int, Meta(ge=2)]
    machines: dict[Label, Machine]
    settings: Settings = {}

    def __post_init__(self) -> None:
        addresses = [self.enrollment_address]
        for name, machine in self.machines.items():
            if not machine.list_addresses():
                raise ValueError(f"machine {name} names no log, signer or gateway")
            for host in machine.list_hosts():
                parse_host(host)
            addresses += machine.list_addresses()
        for address in addresses:
            parse_address(address)
        names = [process.name for process in self.iterate_processes()]
        [(value, count)] = Counter(names + addresses).most_common(1)
        if count > 1:
            raise ValueError(f"{value} is used {count} times")
        for role in get_args(Role):
            if not any(self.iterate_processes(role)):
                raise ValueError(f"no machine names a {role}")

    def iterate_processes(self, *roles: Role) -> Iterator[Process]:
        for role in roles or get_args(Role):
            for machine_name, machine in sorted(self.machines.items()):
                if name := getattr(machine, role):
                    yield Process(role, name, machine_name, machine)

    def get_addresses(self, role: Role) -> dict[str, str]:
        """Return the address at which replicas reach each process of `role`, by its name."""
        return {item.name: item.machine.get_address(role) for item in self.iterate_processes(role)}

    def list_gateway_specs(self) -> list[GatewaySpec]:
        return [
            GatewaySpec(
                name,
                machine.get_address("gateway"),
                machine.get_address("node"),
                has_ledger=self._merge_gateway_settings(machine).get("has_ledger") is not False,
            )
            for _, name, _, machine in self.iterate_processes("gateway")
        ]

    def list_gateway_urls(self) -> list[str]:
        gateways = self.iterate_processes("gateway")
        return [f"https://{gateway.machine.get_address('https')}" for gateway in gateways]

    def has_public_https(self) -> bool:
        """Return whether every gateway serves HTTPS with a certificate of another authority."""
        machines = [process.machine for process in self.iterate_processes("gateway")]
        return all("https" in self._merge_gateway_settings(machine) for machine in machines)

    def _merge_gateway_settings(self, machine: Machine) -> dict[str, Any]:
        return _merge_tables(self.settings.get("gateway", {}), machine.settings.get("gateway", {}))

    def build_config(self, process: Process) -> str:
        """Return the process's configuration file, whose paths are relative to its directory."""
        role, name, _, machine = process
        key_files = {"certificate_path": "tls/certificate.pem", "key_path": "tls/key.pem"}
        table: dict[str, Any] = {
            "name": name,
            "data_directory": "data",
            "tls": {"ca_path": "tls/ca.pem", **key_files},
        }
        if role == "log":
            table |= self._build_log_fields(machine)
        else:
            members = self.iterate_processes("log")
            table["genesis_path"] = "genesis.json"
            table["peer_listen_address"] = machine.get_listen_address(role)
            table["log"] = {"addresses": [item.machine.get_address("log") for item in members]}
        if role == "signer":
            table["keys_path"] = "keys.json"
            table["monitoring_address"] = machine.get_listen_address("monitoring")
        if role == "gateway":
            table["secret_path"] = "gateway.secret"
            table["model_directory"] = "models"
            table["node_listen_address"] = machine.get_listen_address("node")
            table["api_listen_address"] = machine.get_listen_address("https")
            table["https"] = key_files
        for settings in (self.settings, machine.settings):
            table = _merge_tables(table, settings.get(role, {}))
        return msgspec.toml.encode(table).decode()

    def _build_log_fields(self, machine: Machine) -> dict[str, Any]:
        members = [
            {
                "name": member.name,
                "etcd_address": member.machine.get_address("etcd"),
                "peer_address": member.machine.get_address("etcd-peer"),
            }
            for member in self.iterate_processes("log")
        ]
        return {
            "backend": "etcd" if len(members) > 1 else "embedded",
            "listen_address": machine.get_listen_address("log"),
            "etcd_listen_address": machine.get_listen_address("etcd"),
            "peer_listen_address": machine.get_listen_address("etcd-peer"),
            "state_directory": "state",
            "signer_count": len(list(self.iterate_processes("signer"))),
            "members": members,
        }


def _merge_tables(base: dict[str, Any], changes: dict[str, Any]) -> dict[str, Any]:
    merged = base | changes
    for key in base.keys() & changes.keys():
        if isinstance(base[key], dict) and isinstance(changes[key], dict):
            merged[key] = _merge_tables(base[key], changes[key])
    return merged


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True

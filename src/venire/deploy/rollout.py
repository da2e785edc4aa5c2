"""The operator's side of `venire deploy`: brings a new or running network to its inventory."""

import tempfile
import time
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import Final

import msgspec

from venire.client.config import ClientConfig, load_client_config
from venire.config import ConfigError, load_config
from venire.deploy.ceremony import PLAN_FILE_NAME, Ceremony, format_file_name
from venire.deploy.changes import Administrator
from venire.deploy.client_files import write_client_files
from venire.deploy.enrollment import (
    POLL_INTERVAL_S,
    Assignment,
    EnrollmentServer,
    Mailbox,
    ProcessAssignment,
)
from venire.deploy.errors import DeploymentError
from venire.deploy.genesis import write_genesis
from venire.deploy.inventory import Inventory, Process
from venire.deploy.keyrings import load_checked_keyring
from venire.deploy.network import RemoteNetwork
from venire.deploy.operator import OperatorDirectory
from venire.deploy.rotation import rotate_gateway_secret
from venire.deploy.services import CONFIG_TYPES
from venire.files import read_json, write_file_atomically, write_json
from venire.gateway.secret_file import read_secrets, seal_secrets
from venire.protocol.policy import Policy

_INVITE_VALIDITY_S: Final = 7 * 86_400
_REPORT_INTERVAL_S: Final = 15.0


class Rollout:
    """An interrupted rollout can be repeated. It then has new tokens and a new key ceremony."""

    def __init__(
        self,
        inventory: Inventory,
        operator: OperatorDirectory,
        report: Callable[[str], None],
        *,
        renewed_machines: Collection[str] = (),
        reshares_key: bool = False,
    ) -> None:
        if unknown_names := set(renewed_machines) - inventory.machines.keys():
            raise DeploymentError(f"the inventory has no machine {', '.join(unknown_names)}")
        self._inventory = inventory
        self._operator = operator
        self._report = report
        self._renewed_machines = renewed_machines
        self._directory = operator.ca_path.parent
        self._applied_path = self._directory / "applied-inventory.json"
        self._https_ca_path = None if inventory.has_public_https() else operator.ca_path
        self._applied: Inventory | None = None
        self._policy: Policy | None = None
        self._has_new_authority = operator.pending_authority_path.exists()
        if self._applied_path.exists():
            self._applied = read_json(self._applied_path, Inventory)
            _check_log_members(inventory, self._applied)
        if self._has_new_authority and operator.genesis_path.exists():
            if reshares_key or self._applied not in (None, inventory):
                raise DeploymentError("apply the new CA first, with the previous inventory")
            # No gateway has a certificate of this CA yet, so the policy cannot be fetched.
            self._policy = operator.read_genesis().policy
            self._renewed_machines = inventory.machines.keys()
        elif self._applied:
            self._policy = self._create_administrator().network.fetch_policy()
        elif operator.genesis_path.exists():
            self._policy = self._find_policy()
        signers, listed = _list_signers(inventory), self._policy.signers if self._policy else ()
        # An interrupted rollout may have changed the policy without deleting the old shares.
        self._has_ceremony = not (self._has_new_authority and self._policy) and (
            reshares_key
            or signers != {(spec.name, spec.peer_address) for spec in listed}
            or signers != _list_signers(self._applied or inventory)
        )
        names = {process.name for process in inventory.iterate_processes()}
        previous = self._applied.iterate_processes() if self._applied else ()
        self._removed_processes = [process for process in previous if process.name not in names]
        self._processes = list(filter(self._is_changed, inventory.iterate_processes()))
        self._mailboxes = {process.machine_name: Mailbox() for process in self._processes}
        has_gateway = any(process.role == "gateway" for process in self._processes)
        if self._applied and self._policy and has_gateway and not self._has_new_authority:
            network = self._create_administrator().network
            load_checked_keyring(operator.gateway_secret_path, network, self._policy)

    def run(self, listen_address: str) -> None:
        if not self._operator.is_initialized():
            self._operator.create_keys()
        server = EnrollmentServer(self._inventory.enrollment_address)
        with server.serve_in_thread(listen_address), tempfile.TemporaryDirectory() as directory:
            self._send_assignments(server)
            ceremony = Ceremony(Path(directory))
            if self._has_ceremony:
                self._relay_ceremony(ceremony)
            if self._policy is None:
                specs, size = self._inventory.list_gateway_specs(), self._inventory.planned_size
                write_genesis(self._operator, ceremony, specs, planned_size=size)
            self._send_network_files()
            self._start_machines()
            self._write_client_config()
            self._change_policy(ceremony)
            write_json(self._applied_path, self._inventory)
            self._operator.pending_authority_path.unlink(missing_ok=True)
            self._broadcast_file("in-force", b"")
            self._wait_for_file("finished", self._mailboxes)
        for old in self._removed_processes:
            self._report(f"Stop {old.name} on {old.machine_name}, and erase its directory.")
        self._report(f"The network matches the inventory. Back up {self._directory} privately.")

    def _find_policy(self) -> Policy:
        """The network was set up by other commands, or its first rollout was interrupted."""
        network = self._create_administrator().network
        try:
            is_running = any(status.round for status in network.fetch_statuses())
        except DeploymentError:
            is_running = False
        return network.fetch_policy() if is_running else network.genesis.policy

    def _create_administrator(self) -> Administrator:
        inventories = filter(None, (self._applied, self._inventory))
        urls = list({url: None for item in inventories for url in item.list_gateway_urls()})
        network = RemoteNetwork(self._operator.read_genesis(), urls, self._https_ca_path)
        return Administrator(self._operator, network)

    def _find_applied_process(self, process: Process) -> Process | None:
        """Return the same process at the same hosts, unless its certificate is to be renewed."""
        if self._applied and process.machine_name not in self._renewed_machines:
            hosts = process.machine.list_hosts()
            for old in self._applied.iterate_processes(process.role):
                if (old.name, old.machine.list_hosts()) == (process.name, hosts):
                    return old
        return None

    def _is_changed(self, process: Process) -> bool:
        old = self._find_applied_process(process)
        if not (self._applied and old) or (process.role == "signer" and self._has_ceremony):
            return True
        return self._applied.build_config(old) != self._inventory.build_config(process)

    def _write_client_config(self) -> None:
        path = self._directory / "client.json"
        if path.exists():
            api_key = load_client_config(path).api_key
        else:
            api_key = self._create_administrator().tenants.create_api_key("operator")
        urls, genesis_path = self._inventory.list_gateway_urls(), self._operator.genesis_path
        write_client_files(path, ClientConfig(urls, api_key, genesis_path, self._https_ca_path))

    def _send_assignments(self, server: EnrollmentServer) -> None:
        if self._mailboxes:
            self._report("Run each command on its machine. Send the tokens privately.")
        for machine_name, mailbox in sorted(self._mailboxes.items()):
            processes = [
                ProcessAssignment(
                    process.role,
                    process.name,
                    self._inventory.build_config(process),
                    process.machine.get_address(process.role),
                    renews_certificate=self._find_applied_process(process) is None,
                )
                for process in self._processes
                if process.machine_name == machine_name
            ]
            assignment = Assignment(
                ca_pem=self._operator.ca_path.read_text(),
                processes=processes,
                has_ceremony=self._has_ceremony,
                gateway_urls=self._inventory.list_gateway_urls(),
                has_public_https=self._inventory.has_public_https(),
            )
            mailbox.sent["assignment"] = msgspec.json.encode(assignment)
            self._report(f"  {machine_name}: venire deploy join {server.create_token(mailbox)}")

    def _relay_ceremony(self, ceremony: Ceremony) -> None:
        signers = {item.name: item for item in self._inventory.iterate_processes("signer")}

        def relay_files(kind: str, names: Collection[str]) -> None:
            self._wait_for_file(kind, [signers[name].machine_name for name in names])
            for name in names:
                content = self._mailboxes[signers[name].machine_name].received[kind]
                (ceremony.directory / format_file_name(kind, name)).write_bytes(content)
                self._broadcast_file(format_file_name(kind, name), content)

        relay_files("announcement", signers)
        if {item.participant.name for item in ceremony.read_announcements()} != signers.keys():
            raise DeploymentError("a signer announced another name than the inventory gives it")
        if self._policy is None:
            plan = ceremony.write_plan()
        else:
            beacon_key = self._operator.read_genesis().beacon_key
            plan = ceremony.write_resharing_plan(beacon_key, self._policy.signers)
        self._broadcast_file(PLAN_FILE_NAME, (ceremony.directory / PLAN_FILE_NAME).read_bytes())
        relay_files("dealing", [dealer.name for dealer in plan.list_dealers()])
        relay_files("confirmation", signers)

    def _send_network_files(self) -> None:
        self._wait_for_file("certified", self._mailboxes)
        secrets = read_secrets(self._operator.gateway_secret_path)
        for role, name, machine_name, _ in self._processes:
            if role == "gateway":
                certificate = self._operator.read_latest_certificate(role=role, name=name)
                files = self._mailboxes[machine_name].sent
                files["secrets"] = seal_secrets(secrets, [certificate])
        self._broadcast_file("genesis", self._operator.genesis_path.read_bytes())

    def _start_machines(self) -> None:
        """Processes that are not running start together. The others restart one at a time."""
        self._wait_for_file("configured", self._mailboxes)
        running = [name for name, box in self._mailboxes.items() if "running" in box.received]
        if self._has_new_authority:
            running = []  # A restarted log member cannot reach one that has the previous CA.
        for names in (self._mailboxes.keys() - running, *([name] for name in running)):
            for name in names:
                self._mailboxes[name].sent["start"] = b""
            self._wait_for_file("ready", names)

    def _change_policy(self, ceremony: Ceremony) -> None:
        administrator, inventory = self._create_administrator(), self._inventory
        self._complete_removals(administrator)
        specs = {spec.name: spec for spec in inventory.list_gateway_specs()}
        if self._has_new_authority:
            # A gateway that a holder of the previous keys listed has no certificate to revoke.
            policy = administrator.network.fetch_policy()
            known_specs = tuple(spec for spec in policy.gateways if spec.name in specs)
            administrator.change_policy(policy, gateways=known_specs or tuple(specs.values()))
        for spec in specs.values():
            administrator.add_gateway(spec)
        if self._policy and self._has_ceremony:
            # Every new signer has reported that it is ready.
            administrator.replace_signers(ceremony, is_forced=True)
        for spec in administrator.network.fetch_policy().gateways:
            if spec.name not in specs:
                administrator.retire_gateway(spec.name)
        if self._applied and self._applied.planned_size != inventory.planned_size:
            administrator.set_planned_size(inventory.planned_size)
        path, count = self._directory / "invites.txt", inventory.planned_size
        has_members = any(status.member_count for status in administrator.network.fetch_statuses())
        if not (self._applied or has_members or path.exists()):
            invites = administrator.issue_invites(count, validity_s=_INVITE_VALIDITY_S)
            write_file_atomically(path, "".join(f"{invite}\n" for invite in invites).encode())
            self._report(f"Send one line of {path} to each volunteer within 7 days.")

    def _complete_removals(self, administrator: Administrator) -> None:
        """An interrupted rollout may have unlisted a process without withdrawing its keys."""
        policy = administrator.network.fetch_policy()
        names = {spec.name for spec in policy.signers} | {spec.name for spec in policy.gateways}
        for role, name, _, _ in self._removed_processes:
            if name not in names:
                administrator.revoke_certificates(role=role, name=name)
                if role == "gateway" and policy.rules_version > 1:
                    rotate_gateway_secret(administrator)

    def _broadcast_file(self, file_name: str, content: bytes) -> None:
        for mailbox in self._mailboxes.values():
            mailbox.sent[file_name] = content

    def _wait_for_file(self, file_name: str, machine_names: Iterable[str]) -> None:
        """Issue the requested certificates until each machine has sent `file_name`."""
        names, report_time_s = sorted(machine_names), time.monotonic() + _REPORT_INTERVAL_S
        while names := [name for name in names if file_name not in self._mailboxes[name].received]:
            self._issue_certificates()
            if time.monotonic() > report_time_s:
                report_time_s += _REPORT_INTERVAL_S
                self._report(f"Waiting at step {file_name!r} for {', '.join(names)}.")
            time.sleep(POLL_INTERVAL_S)

    def _issue_certificates(self) -> None:
        for role, name, machine_name, machine in self._processes:
            mailbox = self._mailboxes[machine_name]
            request = mailbox.received.get(f"request-{role}")
            if request and f"chain-{role}" not in mailbox.sent:
                chain_pem = self._operator.issue_chain(
                    request.decode(errors="replace"),
                    role=role,
                    name=name,
                    hosts=machine.list_hosts(),
                )
                mailbox.sent[f"chain-{role}"] = chain_pem.encode()
                self._report(f"Issued the certificate of {name}.")


def _list_signers(inventory: Inventory) -> set[tuple[str, str]]:
    signers = inventory.iterate_processes("signer")
    return {(signer.name, signer.machine.get_address("signer")) for signer in signers}


def check_configs(inventory: Inventory) -> None:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "config.toml"
        for process in inventory.iterate_processes():
            path.write_text(inventory.build_config(process))
            try:
                load_config(CONFIG_TYPES[process.role], path)
            except ConfigError as error:
                cause = str(error).removeprefix(f"{path}: ")
                raise DeploymentError(f"invalid settings for {process.name}: {cause}") from error


def _check_log_members(inventory: Inventory, applied: Inventory) -> None:
    names, expected_names = (
        sorted(member.name for member in item.iterate_processes("log"))
        for item in (inventory, applied)
    )
    if names != expected_names:
        raise DeploymentError(
            f"the log members must stay {', '.join(expected_names)}; to replace one, give its "
            "name to another machine"
        )

"""The operator's side of `venire deploy`: brings a new or running network to its inventory."""

import tempfile
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from pathlib import Path
from typing import Final, Literal

import msgspec
from msgspec.structs import replace

from venire.client.config import ClientConfig, load_client_config
from venire.client.errors import GatewayError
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
from venire.deploy.inventory import Inventory, Process, Role
from venire.deploy.keyrings import load_checked_keyring
from venire.deploy.moves import (
    check_gateway_moves,
    check_log_moves,
    check_log_restarts,
    check_signer_moves,
)
from venire.deploy.network import RemoteNetwork
from venire.deploy.operator import OperatorDirectory
from venire.deploy.rotation import rotate_gateway_secret
from venire.deploy.services import CONFIG_TYPES
from venire.files import read_json, write_file_atomically, write_json
from venire.protocol.api import GatewayStatus
from venire.protocol.policy import Policy
from venire.protocol.threshold import compute_threshold
from venire.tenancy.secret_file import read_secrets, seal_secrets

_INVITE_VALIDITY_S: Final = 7 * 86_400
_REPORT_INTERVAL_S: Final = 15.0
# A revocation reaches etcd on every log member within about this time.
_REVOCATION_DELAY_S: Final = 2.0


class _Attempts(msgspec.Struct, frozen=True, kw_only=True):
    """What the rollouts since the last complete one may have changed."""

    version: Literal[1]
    inventories: tuple[Inventory, ...] = ()
    renewed_machines: frozenset[str] = frozenset()
    # Signers may hold shares that no policy lists.
    has_resharing: bool = False
    # Signers that have the applied inventory's files, but may run with earlier ones.
    deferred_names: frozenset[str] = frozenset()


def apply_inventory(
    inventory: Inventory,
    operator: OperatorDirectory,
    report: Callable[[str], None],
    *,
    listen_address: str,
    renewed_machines: Collection[str] = (),
    reshares_key: bool = False,
    trust_data: bool = False,
) -> None:
    """A new CA is distributed first, because no other change can connect without it."""
    if unknown_names := set(renewed_machines) - inventory.machines.keys():
        raise DeploymentError(f"the inventory has no machine {', '.join(unknown_names)}")
    if operator.pending_authority_path.exists() and operator.genesis_path.exists():
        rollout = Rollout(
            inventory, operator, report, has_new_authority=True, trust_data=trust_data
        )
        rollout.run(listen_address)
        renewed_machines = set(renewed_machines) - rollout.list_machine_names()
    rollout = Rollout(
        inventory, operator, report, renewed_machines=renewed_machines, reshares_key=reshares_key
    )
    if keyless_machines := rollout.run(listen_address):
        raise DeploymentError(
            f"the signer on {', '.join(keyless_machines)} has no keys, or an old share; repeat the "
            "command with --reshare"
        )
    if rollout.deferred_names:
        report(f"Next, {', '.join(sorted(rollout.deferred_names))} may need a restart.")
        rollout = Rollout(inventory, operator, report)
        rollout.run(listen_address)
    if rollout.deferred_names:
        raise DeploymentError(
            f"{', '.join(sorted(rollout.deferred_names))} cannot restart while other signers are "
            "stopped; start or replace those, and repeat the command"
        )
    report(f"The network matches the inventory. Back up {operator.ca_path.parent} privately.")


class Rollout:
    """A rollout completes or undoes the interrupted ones, with new tokens and a new key ceremony.

    With `has_new_authority`, it only renews and restarts the processes that `inventory` keeps.
    """

    def __init__(
        self,
        inventory: Inventory,
        operator: OperatorDirectory,
        report: Callable[[str], None],
        *,
        renewed_machines: Collection[str] = (),
        reshares_key: bool = False,
        has_new_authority: bool = False,
        trust_data: bool = False,
    ) -> None:
        self._inventory = inventory
        self._operator = operator
        self._report = report
        self._has_new_authority = has_new_authority
        self._trust_data = trust_data
        self._directory = operator.ca_path.parent
        self._applied_path = self._directory / "applied-inventory.json"
        self._attempts_path = self._directory / "incomplete-apply.json"
        self._applied: Inventory | None = None
        self._attempts = _Attempts(version=1)
        self._policy: Policy | None = None
        if self._attempts_path.exists():
            self._attempts = read_json(self._attempts_path, _Attempts)
        if self._applied_path.exists():
            self._applied = read_json(self._applied_path, Inventory)
            check_log_moves(inventory, self._list_previous_inventories())
        self._renewed_machines = self._attempts.renewed_machines.union(renewed_machines)
        self._has_ceremony = False
        # Signers that may need a restart, which the others cannot confirm during this rollout.
        self.deferred_names: frozenset[str] = frozenset()
        self._removed_processes: list[Process] = []
        self._statuses: Sequence[GatewayStatus] = ()
        if has_new_authority:
            self._plan_authority_change()
        else:
            self._plan_changes(reshares_key=reshares_key)
        self._mailboxes = {process.machine_name: Mailbox() for process in self._processes}

    def list_machine_names(self) -> set[str]:
        return set(self._mailboxes)

    def run(self, listen_address: str) -> list[str]:
        """Return the machines whose signer has no keys, or lacks the share in force."""
        if not self._operator.is_initialized():
            self._operator.create_keys()
        server = EnrollmentServer(self._inventory.enrollment_address)
        with server.serve_in_thread(listen_address), tempfile.TemporaryDirectory() as directory:
            self._send_assignments(server)
            if self._has_new_authority:
                self._check_machines()
            self._wait_for_file("certified", self._mailboxes)
            self._record_attempt(has_resharing=self._has_ceremony and self._policy is not None)
            ceremony = Ceremony(Path(directory))
            if self._has_ceremony:
                self._relay_ceremony(ceremony)
            if self._policy is None:
                specs, size = self._inventory.list_gateway_specs(), self._inventory.planned_size
                write_genesis(self._operator, ceremony, specs, planned_size=size)
            self._send_network_files()
            self._start_machines()
            self._write_client_config()
            if self._has_new_authority:
                self._unlist_unknown_gateways()
            else:
                self._change_policy(ceremony)
            self._broadcast_file("in-force", b"")
            self._wait_for_file("finished", self._mailboxes)
        for old in self._removed_processes:
            self._report(f"Stop {old.name} on {old.machine_name}, and erase its directory.")
        keyless = [
            name
            for name, mailbox in self._mailboxes.items()
            if mailbox.received.keys() & {"lacks-keys", "lacks-share"}
        ]
        if not self._has_new_authority:
            write_json(self._applied_path, self._inventory)
            if self.deferred_names:
                attempts = _Attempts(version=1, deferred_names=self.deferred_names)
                write_json(self._attempts_path, attempts)
            else:
                self._attempts_path.unlink(missing_ok=True)
        else:
            self._record_remaining_work(has_resharing=bool(keyless))
        self._operator.pending_authority_path.unlink(missing_ok=True)
        return keyless

    def _record_remaining_work(self, *, has_resharing: bool) -> None:
        """After a new CA, the next rollout does this, even if it belongs to a later command."""
        processes = self._inventory.iterate_processes()
        omitted = [item for item in processes if item not in self._processes]
        # A lost log member stays in the inventory until it can move, so nothing may wait for it.
        log_machines = {item.machine_name for item in omitted if item.role == "log"}
        omitted_machines = {item.machine_name for item in omitted} - log_machines
        attempts = replace(
            self._attempts,
            renewed_machines=self._attempts.renewed_machines | omitted_machines,
            has_resharing=self._attempts.has_resharing or has_resharing,
        )
        write_json(self._attempts_path, attempts)

    def _plan_authority_change(self) -> None:
        """A machine that the inventory drops or gives a new host may be lost, so it is omitted."""
        # No gateway has a certificate of this CA yet, so the policy cannot be fetched.
        self._policy = self._operator.read_genesis().policy
        kept = set(map(_get_placement, self._inventory.iterate_processes()))
        if self._applied:
            address = self._inventory.enrollment_address
            self._inventory = replace(self._applied, enrollment_address=address)
        self._renewed_machines = frozenset(self._inventory.machines)
        processes = list(self._inventory.iterate_processes())
        self._processes = [item for item in processes if _get_placement(item) in kept]
        ledger_names = {
            spec.name for spec in self._inventory.list_gateway_specs() if spec.has_ledger
        }
        counts = Counter(process.role for process in processes)
        kept_counts = Counter(process.role for process in self._processes)
        if (
            2 * kept_counts["log"] <= counts["log"]
            or kept_counts["signer"] < compute_threshold(counts["signer"])
            or ledger_names.isdisjoint(process.name for process in self._processes)
        ):
            raise DeploymentError("apply the new CA first, with the previous inventory")

    def _plan_changes(self, *, reshares_key: bool) -> None:
        inventory, previous_inventories = self._inventory, self._list_previous_inventories()
        statuses: Sequence[GatewayStatus] | None = None
        if self._operator.genesis_path.exists():
            self._policy = self._operator.read_genesis().policy
            network = self._find_network()
            if self._applied or _is_running(network):
                try:
                    self._policy, statuses = network.fetch_policy(), network.fetch_statuses()
                except GatewayError:
                    # The network may have stopped for lack of the certificates to be renewed.
                    is_unchanged = all(item == inventory for item in previous_inventories)
                    has_resharing = reshares_key or self._attempts.has_resharing
                    if has_resharing or not (
                        self._applied and is_unchanged and self._renewed_machines
                    ):
                        self._report(
                            "This change needs a running network. If a signer or log member "
                            "waits for others that are lost permanently, first run it with "
                            "--trust-data, unless its disk was restored from a copy."
                        )
                        raise
                    self._processes = list(filter(self._is_changed, inventory.iterate_processes()))
                    return
        addresses, listed = inventory.get_addresses("signer"), self._policy and self._policy.signers
        self._has_ceremony = (
            reshares_key
            or self._attempts.has_resharing
            or addresses != {spec.name: spec.peer_address for spec in listed or ()}
            or addresses != (self._applied or inventory).get_addresses("signer")
        )
        kept = {(process.role, process.name) for process in inventory.iterate_processes()}
        previous = {
            (process.role, process.name): process
            for item in previous_inventories
            for process in item.iterate_processes()
        }
        self._removed_processes = [item for key, item in previous.items() if key not in kept]
        self._processes = list(filter(self._is_changed, inventory.iterate_processes()))
        if self._policy and statuses is not None:
            self._statuses = statuses
            self._plan_restarts(self._policy, statuses)
            check_gateway_moves(inventory, self._policy, statuses)
        has_gateway = any(process.role == "gateway" for process in self._processes)
        if self._applied and self._policy and has_gateway:
            load_checked_keyring(self._operator.gateway_secret_path, network, self._policy)

    def _plan_restarts(self, policy: Policy, statuses: Sequence[GatewayStatus]) -> None:
        """Refuse a new change that needs an impossible restart, and defer an interrupted one's.

        After an interruption, a signer may have either configuration, so no inventory avoids it.
        """
        assigned_names = {process.name for process in self._processes}
        members = filter(self._has_new_config, self._inventory.iterate_processes("log"))
        check_log_restarts(
            self._inventory,
            statuses,
            restarted_names={item.name for item in members},
            assigned_names=assigned_names,
        )
        signers = list(filter(self._has_new_config, self._inventory.iterate_processes("signer")))
        names = {item.name for item in signers if not any(self._compare_configs(item))}
        blocked_names = check_signer_moves(
            self._inventory, policy, statuses, restarted_names=names, assigned_names=assigned_names
        )
        self.deferred_names = frozenset(item.name for item in signers if item.name in blocked_names)

    def _list_previous_inventories(self) -> list[Inventory]:
        """Each machine may have the files of any of these."""
        return list(filter(None, (self._applied, *self._attempts.inventories)))

    def _record_attempt(self, *, has_resharing: bool = False) -> None:
        """Call this before a machine receives a certificate, a share or a configuration."""
        if self._has_new_authority:
            return
        others = (item for item in self._attempts.inventories if item != self._inventory)
        attempts = _Attempts(
            version=1,
            inventories=(*others, self._inventory),
            renewed_machines=self._renewed_machines,
            has_resharing=self._attempts.has_resharing or has_resharing,
            deferred_names=self._attempts.deferred_names,
        )
        write_json(self._attempts_path, attempts)

    def _create_administrator(self) -> Administrator:
        return Administrator(self._operator, self._create_network(self._get_https_ca_path()))

    def _create_network(self, ca_path: Path | None) -> RemoteNetwork:
        inventories = (*self._list_previous_inventories(), self._inventory)
        urls = list({url: None for item in inventories for url in item.list_gateway_urls()})
        return RemoteNetwork(self._operator.read_genesis(), urls, ca_path)

    def _find_network(self) -> RemoteNetwork:
        """Until they restart, the gateways may have the other kind of HTTPS certificate."""
        ca_path = self._get_https_ca_path()
        network = self._create_network(ca_path)
        other = self._create_network(None if ca_path else self._operator.ca_path)
        # Public authorities are trusted only if an inventory has relied on them.
        was_public = any(item.has_public_https() for item in self._list_previous_inventories())
        if (was_public or not ca_path) and not _is_running(network) and _is_running(other):
            return other
        return network

    def _get_https_ca_path(self) -> Path | None:
        return None if self._inventory.has_public_https() else self._operator.ca_path

    def _renews_certificate(self, process: Process) -> bool:
        """An interrupted rollout that moved or removed the process may have revoked it."""
        if not self._applied or process.machine_name in self._renewed_machines:
            return True
        previous = [_find_process(item, process) for item in self._list_previous_inventories()]
        hosts = process.machine.list_hosts()
        if not all(old and old.machine.list_hosts() == hosts for old in previous):
            return True
        return len({old.machine_name for old in previous if old}) > 1

    def _is_changed(self, process: Process) -> bool:
        if self._renews_certificate(process) or (process.role == "signer" and self._has_ceremony):
            return True
        return self._has_new_config(process)

    def _has_new_config(self, process: Process) -> bool:
        is_deferred = process.name in self._attempts.deferred_names
        return is_deferred or not all(self._compare_configs(process))

    def _compare_configs(self, process: Process) -> list[bool]:
        """Return for each previous inventory whether it configures `process` as this one does."""
        config = self._inventory.build_config(process)
        return [
            (old := _find_process(item, process)) is not None and item.build_config(old) == config
            for item in self._list_previous_inventories()
        ]

    def _write_client_config(self) -> None:
        path = self._directory / "client.json"
        if path.exists():
            api_key = load_client_config(path).api_key
        else:
            api_key = self._create_administrator().tenants.create_api_key("operator")
        urls, genesis_path = self._inventory.list_gateway_urls(), self._operator.genesis_path
        config = ClientConfig(urls, api_key, genesis_path, self._get_https_ca_path())
        write_client_files(path, config)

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
                    renews_certificate=self._renews_certificate(process),
                    defers_restart=process.name in self.deferred_names,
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
                starts_stopped_first=not self._has_new_authority,
                source_addresses={
                    spec.name: spec.peer_address
                    for spec in self._inventory.list_gateway_specs()
                    if spec.has_ledger
                },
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

        self._wait_for_file("share-keys", [item.machine_name for item in signers.values()])
        relay_files("announcement", signers)
        if {item.participant.name for item in ceremony.read_announcements()} != signers.keys():
            raise DeploymentError("a signer announced another name than the inventory gives it")
        if self._policy is None:
            plan = ceremony.write_plan()
        else:
            beacon_key = self._operator.read_genesis().beacon_key
            # A signer on an old disk has its clock key, but not the share in force.
            dealer_names = tuple(
                spec.name
                for spec in self._policy.signers
                if (item := signers.get(spec.name))
                and spec.share_key in self._mailboxes[item.machine_name].received["share-keys"]
            )
            plan = ceremony.write_resharing_plan(beacon_key, self._policy.signers, dealer_names)
        self._broadcast_file(PLAN_FILE_NAME, (ceremony.directory / PLAN_FILE_NAME).read_bytes())
        relay_files("dealing", [dealer.name for dealer in plan.list_dealers()])
        relay_files("confirmation", signers)

    def _send_network_files(self) -> None:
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
        approved_roles = self._approve_unconfirmable_roles() if self._has_new_authority else []
        self._check_keyless_signers()
        self._add_light_gateways()
        self._revoke_moved_log_members()
        self._broadcast_file("start-stopped", b"")
        for names in (self._mailboxes.keys() - running, *([name] for name in running)):
            for name in names:
                self._mailboxes[name].sent["start"] = " ".join(approved_roles).encode()
            self._wait_for_file("ready", names)
            self._wait_for_file("started", running)

    def _check_keyless_signers(self) -> None:
        """The plan expected every assigned signer to start, but one without keys does not."""
        signers = [item for item in self._processes if item.role == "signer"]
        keyless_names = {
            item.name
            for item in signers
            if "lacks-keys" in self._mailboxes[item.machine_name].received
        }
        if not (keyless_names and self._policy and self._statuses):
            return
        started_names = {item.name for item in signers} - keyless_names
        blocked_names = check_signer_moves(
            self._inventory,
            self._policy,
            self._statuses,
            restarted_names=set(),
            assigned_names=started_names,
        )
        restarted_names = {item.name for item in signers if self._has_new_config(item)}
        if waiting_names := blocked_names & started_names & restarted_names - self.deferred_names:
            raise DeploymentError(
                f"{', '.join(sorted(waiting_names))} would restart and wait for "
                f"{', '.join(sorted(keyless_names))}, whose keys are lost; repeat the command "
                "with --reshare"
            )

    def _add_light_gateways(self) -> None:
        """A light gateway gets no source, or exits, unless the policy lists it as light."""
        if not (self._policy and self._statuses):
            return
        listed_names = {spec.name for spec in self._policy.gateways if not spec.has_ledger}
        for spec in self._inventory.list_gateway_specs():
            if not spec.has_ledger and spec.name not in listed_names:
                Administrator(self._operator, self._find_network()).add_gateway(spec)

    def _revoke_moved_log_members(self) -> None:
        """Otherwise the old process restarts after its removal, and removes its replacement."""
        previous = [item.get_addresses("log") for item in self._list_previous_inventories()]
        chains = [
            self._mailboxes[machine_name].sent.get("chain-log", b"").decode()
            for role, name, machine_name, machine in self._processes
            if role == "log"
            and {item.get(name) for item in previous} - {machine.get_address("log")}
        ]
        crl_pem = "".join("".join(chain.partition("-----BEGIN X509 CRL")[1:]) for chain in chains)
        if crl_pem and self._statuses:
            if not self._find_network().submit_revocations(crl_pem):
                raise DeploymentError("no gateway stored the moved log member's revocation")
            time.sleep(_REVOCATION_DELAY_S)

    def _check_machines(self) -> None:
        """Refuse a new CA before any certificate is issued, which a running etcd may reject.

        A machine reports its stopped processes before it requests its first certificate.
        """
        first_roles = {item.machine_name: item.role for item in reversed(self._processes)}
        for role in sorted(set(first_roles.values())):
            names = [name for name, first_role in first_roles.items() if first_role == role]
            self._wait_for_file(f"request-{role}", names, issues_certificates=False)
        self._approve_unconfirmable_roles()

    def _approve_unconfirmable_roles(self) -> list[str]:
        if (roles := self._list_unconfirmable_roles()) and not self._trust_data:
            raise DeploymentError(
                f"too few running processes remain to confirm that the disks of {roles} are "
                "current; start the stopped ones or, if no disk was restored from a copy, repeat "
                "the command with --trust-data"
            )
        return roles

    def _list_unconfirmable_roles(self) -> list[str]:
        """Return the roles that lost so many processes that the others cannot confirm a restart.

        A lost process can be replaced only after the change of the CA, which restarts all others.
        """
        counts = Counter(process.role for process in self._inventory.iterate_processes())
        if self._policy and not self._applied:
            # The inventory may omit signers, and only the genesis policy is known. With
            # `trust_data`, assume as many omitted ones as the others can serve without.
            assumed_count = 2 * counts["signer"] - 1 if self._trust_data else counts["signer"]
            counts["signer"] = max(assumed_count, len(self._policy.signers))
        started_counts = Counter(process.role for process in self._processes)
        started_counts["signer"] -= sum(
            "lacks-keys" in mailbox.received for mailbox in self._mailboxes.values()
        )
        file_names: dict[Role, str] = {"log": "lacks-log", "signer": "lacks-store"}
        for role, file_name in file_names.items():
            if started_counts[role] < counts[role]:
                # An empty disk confirms nothing. Even a running process may find it corrupt.
                empty_count = sum(file_name in box.received for box in self._mailboxes.values())
                started_counts[role] -= max(empty_count, self._trust_data)
        return [
            role
            for role in file_names
            if started_counts[role] < counts[role]
            and started_counts[role] - 1 <= counts[role] - compute_threshold(counts[role])
        ]

    def _unlist_unknown_gateways(self) -> None:
        """A gateway that a holder of the previous keys listed has no certificate to revoke.

        The next rollout retires any other that the inventory lacks.
        """
        administrator = self._create_administrator()
        specs = {spec.name: spec for spec in self._inventory.list_gateway_specs()}
        policy = administrator.network.fetch_policy()
        known_specs = tuple(
            spec
            for spec in policy.gateways
            if spec.name in specs or self._operator.is_known_process(role="gateway", name=spec.name)
        )
        administrator.change_policy(policy, gateways=known_specs or tuple(specs.values()))

    def _change_policy(self, ceremony: Ceremony) -> None:
        administrator, inventory = self._create_administrator(), self._inventory
        listed_policy = administrator.network.fetch_policy()
        specs = {spec.name: spec for spec in inventory.list_gateway_specs()}
        for spec in specs.values():
            administrator.add_gateway(spec)
        if self._policy and self._has_ceremony:
            # Every new signer has reported that it is ready.
            administrator.replace_signers(ceremony, is_forced=True)
        listed_specs = administrator.network.fetch_policy().gateways
        if retired_names := [spec.name for spec in listed_specs if spec.name not in specs]:
            administrator.retire_gateway(*retired_names)
        self._complete_removals(administrator, listed_policy)
        sizes = {item.planned_size for item in self._list_previous_inventories()}
        if not self._applied or sizes != {inventory.planned_size}:
            administrator.set_planned_size(inventory.planned_size)
        path, count = self._directory / "invites.txt", inventory.planned_size
        has_members = any(status.member_count for status in administrator.network.fetch_statuses())
        if not (self._applied or has_members or path.exists()):
            with administrator.issue_invites(count, validity_s=_INVITE_VALIDITY_S) as invites:
                write_file_atomically(path, "".join(f"{invite}\n" for invite in invites).encode())
            self._report(f"Send one line of {path} to each volunteer within 7 days.")

    def _complete_removals(self, administrator: Administrator, policy: Policy) -> None:
        """An interrupted rollout may have left its keys to a process that `policy` lacks."""
        names = {spec.name for spec in policy.signers} | {spec.name for spec in policy.gateways}
        for role, name, _, _ in self._removed_processes:
            if name not in names and self._operator.is_known_process(role=role, name=name):
                administrator.revoke_removed_process(role=role, name=name)
                if role == "gateway":
                    rotate_gateway_secret(administrator)

    def _broadcast_file(self, file_name: str, content: bytes) -> None:
        for mailbox in self._mailboxes.values():
            mailbox.sent[file_name] = content

    def _wait_for_file(
        self, file_name: str, machine_names: Iterable[str], *, issues_certificates: bool = True
    ) -> None:
        """Issue the requested certificates until each machine has sent `file_name`."""
        names, report_time_s = sorted(machine_names), time.monotonic() + _REPORT_INTERVAL_S
        while names := [name for name in names if file_name not in self._mailboxes[name].received]:
            if issues_certificates:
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
                self._record_attempt()
                chain_pem = self._operator.issue_chain(
                    request.decode(errors="replace"),
                    role=role,
                    name=name,
                    hosts=machine.list_hosts(),
                )
                mailbox.sent[f"chain-{role}"] = chain_pem.encode()
                self._report(f"Issued the certificate of {name}.")


def _get_placement(process: Process) -> tuple[str, str, str]:
    return process.name, process.machine_name, process.machine.host


def _find_process(inventory: Inventory, process: Process) -> Process | None:
    processes = inventory.iterate_processes(process.role)
    return next((item for item in processes if item.name == process.name), None)


def _is_running(network: RemoteNetwork) -> bool:
    """The network was set up by other commands, or its first rollout was interrupted."""
    try:
        return any(status.round for status in network.fetch_statuses())
    except DeploymentError:
        return False


def check_configs(inventory: Inventory) -> None:
    if not any(spec.has_ledger for spec in inventory.list_gateway_specs()):
        raise DeploymentError("every gateway has has_ledger = false, expected one with a ledger")
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "config.toml"
        for process in inventory.iterate_processes():
            path.write_text(inventory.build_config(process))
            try:
                load_config(CONFIG_TYPES[process.role], path)
            except ConfigError as error:
                cause = str(error).removeprefix(f"{path}: ")
                raise DeploymentError(f"invalid settings for {process.name}: {cause}") from error

"""A machine's side of `venire deploy`. Its private keys are generated here and never sent."""

import os
import shutil
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec

from venire.config import load_config
from venire.deploy.ceremony import PLAN_FILE_NAME, Ceremony, format_file_name
from venire.deploy.certificates import TlsDirectory
from venire.deploy.dkg import Plan
from venire.deploy.enrollment import Assignment, EnrollmentClient, ProcessAssignment
from venire.deploy.errors import DeploymentError
from venire.deploy.network import RemoteNetwork
from venire.deploy.services import is_process_ready, is_share_missing, restart_unit
from venire.files import create_directory, write_file_atomically
from venire.gateway.config import GatewayConfig
from venire.gateway.source.addresses import SourceAddresses
from venire.log.config import LogMemberConfig
from venire.protocol.policy import Genesis, decode_genesis
from venire.restart_approval import (
    consume_restart_approval,
    has_restart_approval,
    write_restart_approval,
)
from venire.signer.config import SignerConfig, load_signer_keys
from venire.tenancy.secret_file import unseal_secrets, write_secrets

_PROBE_INTERVAL_S: Final = 0.1


class MachineSetup:
    """Each role has a subdirectory of `directory`. An interrupted run can be repeated."""

    def __init__(self, token: str, directory: Path, report: Callable[[str], None]) -> None:
        self._client = EnrollmentClient(token)
        self._directory = directory
        self._report = report
        self._keys_path = directory / "signer/keys.json"
        self._session_directory = directory / f"enrollment-{self._client.session_id}"
        self._ceremony = Ceremony(self._session_directory)
        self._running_roles: set[str] = set()
        create_directory(directory, mode=0o700)
        with _switch_to_owner(directory):
            self._client.persist_claim(self._session_directory / "claim")
        content = self._client.receive_file("assignment")
        self._assignment = msgspec.json.decode(content, type=Assignment)

    def run(self, approve_plan: Callable[[Plan], None], *, uses_systemd: bool) -> None:
        """`approve_plan` must raise unless the signers' owners agree on the plan."""
        processes = self._assignment.processes
        is_signer = any(process.role == "signer" for process in processes)
        has_ceremony = self._assignment.has_ceremony and is_signer
        with _switch_to_owner(self._directory):
            for process in processes:
                self._check_directory(process)
                # A new CA restarts all processes together.
                if not (self._assignment.starts_stopped_first or has_ceremony):
                    self._report_stopped_voter(process)
            for process in processes:
                self._install_certificate(process)
            self._client.send_file("certified")
            self._report("Waiting for the other machines.")
            beacon_key = self._run_ceremony(processes, approve_plan) if has_ceremony else None
            genesis_content = self._client.receive_file("genesis")
            genesis = decode_genesis(genesis_content)
            if beacon_key not in (None, genesis.beacon_key):
                raise DeploymentError("the genesis file lacks the beacon key of the ceremony")
            for process in processes:
                self._write_files(process, genesis_content)
        if is_signer:
            config = load_config(SignerConfig, self._directory / "signer/config.toml")
            if not config.keys_path.exists():
                self._client.send_file("lacks-keys")
                self._report("The signer has no keys, so it starts only after a resharing.")
                processes = [process for process in processes if process.role != "signer"]
            elif config.get_new_store_path().exists():
                self._client.send_file("lacks-store")
        self._client.send_file("configured")
        roles: list[str] = [process.role for process in processes]
        started_roles = []
        if self._assignment.starts_stopped_first:
            self._client.receive_file("start-stopped")
            started_roles = self._start_stopped_voters(roles, uses_systemd=uses_systemd)
            self._client.send_file("started")
        approved_roles = self._client.receive_file("start").decode().split()
        deferred_roles = self._running_roles & {
            process.role for process in processes if process.defers_restart
        }
        remaining_roles = [role for role in roles if role not in {*started_roles, *deferred_roles}]
        self._start_processes(remaining_roles, approved_roles, uses_systemd=uses_systemd)
        self._wait_until_ready(roles)
        # An approval that a running process has not used would disable the check of a later start.
        for role in {"log", "signer"}.intersection(roles):
            consume_restart_approval(self._get_approval_directory(role))
        if "signer" in roles and not has_ceremony and is_share_missing(config):
            self._client.send_file("lacks-share")
            self._report("The signer has an old share, so it signs only after a resharing.")
        self._client.send_file("ready")
        self._client.receive_file("in-force")
        with _switch_to_owner(self._directory):
            if has_ceremony and self._ceremony.read_plan().resharing:
                self._delete_old_shares(genesis)
            self._client.send_file("finished")
            for directory in self._directory.glob("enrollment-*"):
                shutil.rmtree(directory)
        self._report(f"Running: {', '.join(process.name for process in processes) or 'nothing'}.")

    def _check_directory(self, process: ProcessAssignment) -> None:
        directory = self._directory / process.role
        config_path = directory / "config.toml"
        if TlsDirectory(directory / "tls").read_ca_pem() not in (None, self._assignment.ca_pem):
            # `install_chain` rejects a CA that does not succeed the installed one.
            if not process.renews_certificate:
                raise DeploymentError(f"{directory} belongs to another network")
            write_file_atomically(directory / "restart-pending", b"")
        if config_path.exists():
            name = msgspec.toml.decode(config_path.read_text(encoding="utf-8-sig")).get("name")
            if name != process.name:
                raise DeploymentError(f"{directory} belongs to {name}, expected {process.name}")
            if is_process_ready(process.role, config_path):
                self._running_roles.add(process.role)
                self._client.send_file("running")

    def _report_stopped_voter(self, process: ProcessAssignment) -> None:
        """Only its start shows whether its disk is empty or corrupt, so it may confirm no other."""
        if process.role in self._running_roles:
            return
        if process.role == "log":
            self._client.send_file("lacks-log")
        elif process.role == "signer":
            keys_path = Path(msgspec.toml.decode(process.config)["keys_path"]).expanduser()
            has_keys = (self._directory / "signer" / keys_path).exists()
            self._client.send_file("lacks-store" if has_keys else "lacks-keys")

    def _install_certificate(self, process: ProcessAssignment) -> None:
        directory = self._directory / process.role / "tls"
        chain_path = self._session_directory / f"chain-{process.role}"
        if (directory / "certificate.pem").exists() and not process.renews_certificate:
            return
        tls = TlsDirectory(directory)
        if not chain_path.exists():
            tls.create_request()
            self._client.send_file(f"request-{process.role}", tls.request_path.read_bytes())
            self._download_files([chain_path.name])
        if tls.request_path.exists():
            tls.install_chain(chain_path)

    def _run_ceremony(
        self, processes: Iterable[ProcessAssignment], approve_plan: Callable[[Plan], None]
    ) -> bytes:
        """Return the beacon key."""
        signer = next(process for process in processes if process.role == "signer")
        ceremony, keys_path = self._ceremony, self._keys_path

        def upload_file(kind: str) -> None:
            path = ceremony.directory / format_file_name(kind, signer.name)
            self._client.send_file(kind, path.read_bytes())

        own = ceremony.announce_signer(
            keys_path, name=signer.name, peer_address=signer.peer_address
        )
        share_keys = load_signer_keys(keys_path).index_shares()
        if not (ceremony.directory / PLAN_FILE_NAME).exists():
            self._client.send_file("share-keys", b"".join(share_keys))
        upload_file("announcement")
        self._download_files([PLAN_FILE_NAME])
        plan = ceremony.read_plan()
        if own not in plan.list_participants():
            raise DeploymentError(f"the plan does not list the keys that {own.name} announced")
        approve_plan(plan)
        dealer_names = [dealer.name for dealer in plan.list_dealers()]
        if signer.name in dealer_names:
            ceremony.deal_shares(keys_path, plan_hash=plan.compute_hash().hex())
            upload_file("dealing")
        self._download_files(format_file_name("dealing", name) for name in dealer_names)
        transcript = ceremony.confirm_transcript(keys_path)
        upload_file("confirmation")
        return transcript.beacon_key

    def _write_files(self, process: ProcessAssignment, genesis_content: bytes) -> None:
        directory = self._directory / process.role
        if process.role != "log":
            path, genesis = directory / "genesis.json", decode_genesis(genesis_content)
            if path.exists() and decode_genesis(path.read_bytes()) != genesis:
                raise DeploymentError(f"{path} defines another network")
            write_file_atomically(path, genesis_content, mode=0o644)
        if process.role == "gateway":
            sealed, key_path = self._client.receive_file("secrets"), directory / "tls/key.pem"
            if not (secrets := unseal_secrets(sealed, key_path)):
                raise DeploymentError(
                    f"{key_path} is not the key of {process.name}'s latest certificate; the "
                    "operator must pass --renew for this machine"
                )
            write_secrets(directory / "gateway.secret", secrets)
            create_directory(directory / "models")
        path, content = directory / "config.toml", process.config.encode()
        previous_content = path.read_bytes() if path.exists() else b""
        # Until `venire admin policy upgrade`, that file may be the only copy of the tenants.
        tenants_path = msgspec.toml.decode(previous_content.decode("utf-8-sig")).get("tenants_path")
        if tenants_path and (directory / Path(tenants_path).expanduser()).exists():
            table = {"tenants_path": tenants_path} | msgspec.toml.decode(content)
            content = msgspec.toml.encode(table)
        if previous_content != content:
            write_file_atomically(directory / "restart-pending", b"")
            if previous_content:
                write_file_atomically(directory / "previous-config.toml", previous_content)
            write_file_atomically(path, content)
        if (
            process.role == "gateway"
            and not (config := load_config(GatewayConfig, path)).has_ledger
        ):
            # Every gateway of the genesis file may have been retired.
            create_directory(config.data_directory, mode=0o700)
            SourceAddresses(config.data_directory).add_addresses(self._assignment.source_addresses)

    def _get_approval_directory(self, role: str) -> Path:
        path = self._directory / role / "config.toml"
        if role == "log":
            return load_config(LogMemberConfig, path).state_directory
        return load_config(SignerConfig, path).data_directory

    def _approve_restart(self, role: str) -> None:
        with _switch_to_owner(self._directory):
            write_restart_approval(self._get_approval_directory(role))
        self._report(f"Too few machines remain to confirm that the {role}'s disk is current.")

    def _start_stopped_voters(self, roles: Iterable[str], *, uses_systemd: bool) -> list[str]:
        """Start and return the stopped log member and signer beside a running process.

        The machine's turn comes too late for them: those that restart before it wait for them.
        """
        stopped_roles = [
            role
            for role in roles
            if self._running_roles and role in {"log", "signer"} - self._running_roles
            if not is_process_ready(role, self._directory / role / "config.toml")
        ]
        self._start_processes(stopped_roles, (), uses_systemd=uses_systemd)
        # Each needs the others' confirmation before it can confirm theirs, so none may restart yet.
        self._wait_until_ready(stopped_roles)
        return stopped_roles

    def _start_processes(
        self, roles: Iterable[str], approved_roles: Collection[str], *, uses_systemd: bool
    ) -> None:
        for role in roles:
            path = self._directory / role / "config.toml"
            marker_path = path.with_name("restart-pending")
            was_ready = is_process_ready(role, path)
            if marker_path.exists() or not was_ready:
                if role in approved_roles:
                    self._approve_restart(role)
                if uses_systemd:
                    restart_unit(role)
                    self._report(f"Started venire@{role}. Waiting until it is ready.")
                else:
                    self._report(f"Start or restart: venire {role} --config {path}")
                    if role in approved_roles:
                        # The others' restarts also fail the previous process's probe for a time.
                        while has_restart_approval(self._get_approval_directory(role)):
                            time.sleep(_PROBE_INTERVAL_S)
                    else:
                        while was_ready and is_process_ready(role, path):
                            time.sleep(_PROBE_INTERVAL_S)
                marker_path.unlink(missing_ok=True)

    def _wait_until_ready(self, roles: Iterable[str]) -> None:
        for role in roles:
            while not is_process_ready(role, self._directory / role / "config.toml"):
                time.sleep(_PROBE_INTERVAL_S)

    def _delete_old_shares(self, genesis: Genesis) -> None:
        participants = self._ceremony.read_plan().list_participants()
        self._download_files(format_file_name("confirmation", item.name) for item in participants)
        has_public_https = self._assignment.has_public_https
        ca_path = None if has_public_https else self._directory / "signer/tls/ca.pem"
        network = RemoteNetwork(genesis, self._assignment.gateway_urls, ca_path)
        self._ceremony.delete_old_shares(self._keys_path, network.fetch_durable_policy().signers)
        self._report(
            f"Delete every earlier backup of {self._keys_path}: old shares can still sign."
        )

    def _download_files(self, names: Iterable[str]) -> None:
        for name in names:
            write_file_atomically(self._session_directory / name, self._client.receive_file(name))


@contextmanager
def _switch_to_owner(directory: Path) -> Iterator[None]:
    """Make root act as the owner of `directory`, so that the service can read the new files."""
    user_id, group_id, status = os.geteuid(), os.getegid(), directory.stat()
    if user_id == 0:
        os.setegid(status.st_gid)
        os.seteuid(status.st_uid)
    try:
        yield
    finally:
        os.seteuid(user_id)
        os.setegid(group_id)

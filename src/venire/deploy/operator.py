"""The operator's directory: its signing key, its certificate authority and the genesis file."""

import fcntl
import os
import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Final, Literal

import msgspec
from cryptography import x509

from venire.deploy.errors import DeploymentError
from venire.files import create_directory, read_json, write_file_atomically, write_json
from venire.protocol import ed25519
from venire.protocol.encoding import Record
from venire.protocol.limits import RULES_VERSION
from venire.protocol.policy import Genesis, Policy
from venire.tenancy.keyring import SECRET_SIZE_BYTES
from venire.tenancy.secret_file import write_secrets
from venire.transport.authority import (
    Authority,
    create_authority,
    create_successor,
    issue_certificate,
    issue_crl,
)

# The revocations of this many certificates fit one message of the log.
MAX_CERTIFICATE_COUNT: Final = 2_000


class OperatorKeys(Record, frozen=True, kw_only=True):
    version: Literal[1]
    operator_secret: ed25519.Key
    authority: Authority


def build_policy(**fields: object) -> Policy:
    """Return a policy that meets the constraints that replicas apply when they decode it."""
    fields.setdefault("rules_version", RULES_VERSION)
    try:
        return msgspec.json.decode(msgspec.json.encode(fields), type=Policy)
    except msgspec.ValidationError as error:
        raise DeploymentError(f"invalid policy: {error}") from error


class OperatorDirectory:
    def __init__(self, directory: Path) -> None:
        self._keys_path = directory / "operator-keys.json"
        self._issued_directory = directory / "issued"
        self.ca_path = directory / "ca.pem"
        self.gateway_secret_path = directory / "gateway.secret"
        self.genesis_path = directory / "genesis.json"
        # Exists while a rotation of the operator key is incomplete.
        self.next_secret_path = directory / "next-operator.secret"
        # Exists from a replacement of the CA until `venire deploy apply` has distributed it.
        self.pending_authority_path = directory / "ca-pending"
        # Holds the invites of each command that has not delivered them yet.
        self.pending_invites_directory = directory / "pending-invites"

    @contextmanager
    def hold_lock(self, report: Callable[[str], None]) -> Iterator[None]:
        """A command that writes to the directory holds this from before its first read."""
        directory = self._keys_path.parent
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                report(f"Waiting for another command that changes {directory}.")
                fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)

    def is_initialized(self) -> bool:
        return self._keys_path.exists() or self.genesis_path.exists()

    def create_directory(self) -> None:
        create_directory(self._keys_path.parent, mode=0o700)

    def create_keys(self) -> None:
        if self.is_initialized():
            raise DeploymentError(f"{self._keys_path.parent} is already initialized")
        keys = OperatorKeys(
            version=1, operator_secret=ed25519.generate_secret_key(), authority=create_authority()
        )
        self.create_directory()
        write_file_atomically(self.ca_path, keys.authority.certificate_pem.encode(), mode=0o644)
        if not self.gateway_secret_path.exists():
            write_secrets(self.gateway_secret_path, [secrets.token_bytes(SECRET_SIZE_BYTES)])
        write_json(self._keys_path, keys)

    def read_keys(self) -> OperatorKeys:
        return read_json(self._keys_path, OperatorKeys)

    def replace_operator_secret(self, secret: bytes) -> None:
        keys = msgspec.structs.replace(self.read_keys(), operator_secret=secret)
        write_json(self._keys_path, keys)

    def replace_authority(self) -> None:
        """Forget the earlier certificates, which a process that has the new CA rejects."""
        keys = self.read_keys()
        authority = create_successor(keys.authority)
        write_file_atomically(self.pending_authority_path, b"")
        write_json(self._keys_path, msgspec.structs.replace(keys, authority=authority))
        write_file_atomically(self.ca_path, authority.certificate_pem.encode(), mode=0o644)
        for path in list(self._issued_directory.glob("*/*/*.pem")):
            path.unlink()

    def is_known_process(self, *, role: str, name: str) -> bool:
        """Return whether this CA or an earlier one has issued a certificate to the process."""
        return name in {path.name for path in (self._issued_directory / role).glob("*")}

    def issue_chain(self, request_pem: str, *, role: str, name: str, **options: Any) -> str:
        """Return a new certificate, the CA's chain, and revocations of its earlier ones."""
        authority = self.read_keys().authority
        certificate_pem = issue_certificate(authority, request_pem, role=role, name=name, **options)
        crl_pem = self.issue_revocations(role=role, name=name)
        self.record_certificate(certificate_pem, role=role, name=name)
        chain_pem = certificate_pem + authority.certificate_pem + authority.cross_certificates_pem
        return chain_pem + crl_pem

    def read_latest_certificate(self, *, role: str, name: str) -> x509.Certificate:
        # The validity period has a resolution of one second.
        modification_times = {
            x509.load_pem_x509_certificate(path.read_bytes()): path.stat().st_mtime_ns
            for path in (self._issued_directory / role / name).glob("*.pem")
        }
        if not modification_times:
            raise DeploymentError(f"the operator's directory has no certificate of {role} {name}")
        return max(
            modification_times,
            key=lambda item: (item.not_valid_before_utc, modification_times[item]),
        )

    def read_certificates(self, *, role: str, name: str) -> list[x509.Certificate]:
        paths = (self._issued_directory / role / name).glob("*.pem")
        return [x509.load_pem_x509_certificate(path.read_bytes()) for path in paths]

    def record_certificate(self, certificate_pem: str, *, role: str, name: str) -> None:
        """Keep a copy of a certificate before it is released, so that it can be revoked."""
        if len(list(self._issued_directory.glob("*/*/*.pem"))) >= MAX_CERTIFICATE_COUNT:
            raise DeploymentError(f"this CA has issued {MAX_CERTIFICATE_COUNT=} certificates")
        serial_number = x509.load_pem_x509_certificate(certificate_pem.encode()).serial_number
        path = self._issued_directory / role / name / f"{serial_number:x}.pem"
        write_file_atomically(path, certificate_pem.encode())

    def issue_revocations(self, *, role: str, name: str) -> str:
        """Return a PEM CRL for each certificate that has been issued to a process."""
        authority = self.read_keys().authority
        certificates = self.read_certificates(role=role, name=name)
        return "".join(issue_crl(authority, [item.serial_number]) for item in certificates)

    def create_genesis(self, beacon_key: bytes, policy: Policy) -> Genesis:
        operator_key = ed25519.derive_public_key(self.read_keys().operator_secret)
        genesis = Genesis(
            version=1, beacon_key=beacon_key, operator_key=operator_key, policy=policy
        )
        if self.genesis_path.exists() and self.read_genesis() != genesis:
            raise DeploymentError(f"{self.genesis_path} already defines another network")
        write_json(self.genesis_path, genesis, is_public=True)
        return genesis

    def read_genesis(self) -> Genesis:
        return read_json(self.genesis_path, Genesis)

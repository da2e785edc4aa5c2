"""Revoked certificates: a grow-only set of X.509 revocation lists (CRLs), one per certificate.

The CA signs each CRL, so any peer may forward one, and none can undo a revocation.
"""

import asyncio
import hashlib
import logging
import os
from functools import cached_property
from pathlib import Path
from typing import Final
from weakref import WeakKeyDictionary

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding

from venire.files import write_file_atomically
from venire.runtime import sleep_aligned
from venire.transport.authority import is_issued_by
from venire.transport.framing import FrameConnection
from venire.transport.tls import RELOAD_INTERVAL_S, TlsError

logger = logging.getLogger(__name__)

# The route at which a gateway serves its set, and the size of the largest set that a CA issues.
REVOCATIONS_PATH: Final = "/v1/revocations"
MAX_PEM_SIZE_BYTES: Final = 1024 * 1024
_CRL_END: Final = "-----END X509 CRL-----"


class RevocationSet:
    """Stored in `revocations.pem`, in the directory of `ca_path`."""

    def __init__(self, ca_path: Path, *, skips_unreadable_file: bool = False) -> None:
        self._ca_path = ca_path
        self._path = ca_path.with_name("revocations.pem")
        self._crls_by_serial: dict[int, str] = {}
        self._issuers_by_serial: dict[int, x509.Certificate] = {}
        self._connections: WeakKeyDictionary[FrameConnection, int] = WeakKeyDictionary()
        # Equal for sets with the same serial numbers.
        self.digest = b""
        self._synchronized_state = ("", self.digest)
        try:
            self.synchronize_file()
        except PermissionError as error:
            if not skips_unreadable_file:
                raise
            logger.warning("Cannot read the stored revocations: %s", error)

    @cached_property
    def _authorities(self) -> list[x509.Certificate]:
        """TLS trusts every certificate of `ca_path`, so each may revoke those that it issued."""
        return x509.load_pem_x509_certificates(self._ca_path.read_bytes())

    def list_serial_numbers(self) -> list[int]:
        return sorted(self._crls_by_serial)

    def encode_pem(self) -> str:
        return "".join(f"{text}\n" for text in self._crls_by_serial.values())

    def is_revoked_peer(self, transport: asyncio.BaseTransport) -> bool:
        """A replaced CA cannot revoke its successor's certificates by their serial numbers."""
        is_checked = self._crls_by_serial and transport.get_extra_info("peercert")
        if not is_checked or _get_serial_number(transport) not in self._crls_by_serial:
            return False
        data = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        issuer = self._issuers_by_serial[_get_serial_number(transport)]
        return is_issued_by(x509.load_der_x509_certificate(data), issuer)

    def admit_connection(self, connection: FrameConnection) -> None:
        """Raise TlsError if the peer's certificate is revoked. A later revocation aborts it."""
        serial_number = _get_serial_number(connection.transport)
        if self.is_revoked_peer(connection.transport):
            raise TlsError(f"the peer's certificate {serial_number:x} is revoked")
        self._connections[connection] = serial_number

    def merge_pem(self, pem: str, *, skips_other_issuers: bool = False) -> None:
        """Add the CRLs in `pem`. If a new one is invalid, add none and raise TlsError."""
        new_crls = {}
        for text in _split_crls(pem).difference(self._crls_by_serial.values()):
            serial_number, crl = _parse_crl(text)
            if serial_number in self._crls_by_serial:
                continue
            if issuer := self._find_issuer(crl):
                new_crls[serial_number] = crl, issuer
            elif not skips_other_issuers:
                raise TlsError("a revocation is not signed by this network's CA")
        if not new_crls:
            return
        for serial_number, (crl, issuer) in new_crls.items():
            self._issuers_by_serial[serial_number] = issuer
            self._crls_by_serial[serial_number] = crl.public_bytes(Encoding.PEM).decode().strip()
        self.digest = hashlib.sha256(str(self.list_serial_numbers()).encode()).digest()
        logger.info("loaded revocations", extra={"revoked_count": len(self._crls_by_serial)})
        for connection, serial_number in list(self._connections.items()):
            if (
                serial_number in new_crls
                and connection.is_open
                and self.is_revoked_peer(connection.transport)
            ):
                connection.abort()

    def _find_issuer(self, crl: x509.CertificateRevocationList) -> x509.Certificate | None:
        for authority in self._authorities:
            key = authority.public_key()
            if isinstance(key, ec.EllipticCurvePublicKey) and crl.is_signature_valid(key):
                return authority
        return None

    def synchronize_file(self) -> None:
        """Make both this set and its file hold their union."""
        pem = self._path.read_text(errors="replace") if self._path.exists() else ""
        if (pem, self.digest) == self._synchronized_state:
            return
        try:
            # The file may date from before `ca.pem` was replaced.
            self.merge_pem(pem, skips_other_issuers=True)
        except TlsError as error:
            raise TlsError(f"cannot load {self._path}: {error}") from error
        if self._crls_by_serial.keys() - {_parse_crl(text)[0] for text in _split_crls(pem)}:
            pem = self.encode_pem()
            # The CRLs are public, and other users' clients may share `ca_path`.
            status = self._ca_path.stat()
            is_shared = status.st_mode & 0o044 or status.st_uid != os.geteuid()
            write_file_atomically(self._path, pem.encode(), mode=0o644 if is_shared else 0o600)
        self._synchronized_state = (pem, self.digest)

    async def follow_file(self) -> None:
        while True:
            await self.poll_file()

    async def poll_file(self) -> None:
        await sleep_aligned(RELOAD_INTERVAL_S)
        try:
            self.synchronize_file()
        except (OSError, TlsError) as error:
            logger.warning("cannot synchronize the revocations", extra={"error": error})


def _get_serial_number(transport: asyncio.BaseTransport) -> int:
    return int(transport.get_extra_info("peercert")["serialNumber"], 16)


def _split_crls(pem: str) -> set[str]:
    return {text.lstrip() + _CRL_END for text in pem.split(_CRL_END)[:-1]}


def _parse_crl(pem: str) -> tuple[int, x509.CertificateRevocationList]:
    try:
        crl = x509.load_pem_x509_crl(pem.encode())
        [revoked] = crl
        return revoked.serial_number, crl
    except (ValueError, x509.InvalidVersion) as error:
        raise TlsError("a revocation is not a PEM CRL of one certificate") from error

"""TLS 1.3 contexts and peer identities.

An identity is a DNS name in the certificate and is independent of the address: each operator
certificate names `<role>.venire` and `<name>.<role>.venire`.
"""

import asyncio
import logging
import ssl
from pathlib import Path
from typing import Final

import msgspec

from venire.errors import VenireError
from venire.runtime import sleep_aligned

logger = logging.getLogger(__name__)

IDENTITY_DOMAIN: Final = "venire"
OPERATOR_ROLES: Final = ("gateway", "signer", "log")
RELOAD_INTERVAL_S: Final = 0.5


class TlsError(VenireError):
    """A certificate, key or identity is missing or invalid."""


class TlsFiles(msgspec.Struct, frozen=True):
    ca_path: Path
    certificate_path: Path
    key_path: Path


def format_identity(role: str, name: str | None = None) -> str:
    """Return the `server_hostname` of one process, or of any process of `role`."""
    return f"{role}.{IDENTITY_DOMAIN}" if name is None else f"{name}.{role}.{IDENTITY_DOMAIN}"


def get_peer_identity(transport: asyncio.BaseTransport) -> tuple[str, str]:
    """Return the `(role, name)` of the peer's verified certificate, or raise TlsError."""
    certificate = transport.get_extra_info("peercert") or {}
    for kind, value in certificate.get("subjectAltName", ()):
        match kind, value.split("."):
            case "DNS", [name, role, domain] if domain == IDENTITY_DOMAIN:
                return role, name
    raise TlsError("the peer presented no operator certificate")


def get_peer_expiry_time_s(transport: asyncio.BaseTransport) -> int:
    """Return the Unix time at which the peer's verified certificate expires."""
    return int(ssl.cert_time_to_seconds(transport.get_extra_info("peercert")["notAfter"]))


def create_server_context(files: TlsFiles, *, require_client_certificate: bool) -> ssl.SSLContext:
    context = _create_context(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0
    _load_files(context, files)
    if require_client_certificate:
        context.verify_mode = ssl.CERT_REQUIRED
    return context


def create_client_context(files: TlsFiles) -> ssl.SSLContext:
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT)
    _load_files(context, files)
    return context


def create_anonymous_client_context(ca_pem: str) -> ssl.SSLContext:
    """Return a context that verifies the server and presents no certificate."""
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(cadata=ca_pem)
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise TlsError(f"ca_pem is not a PEM certificate: {error}") from error
    return context


async def reload_certificates(
    files: TlsFiles, *contexts: ssl.SSLContext, poll_interval_s: float = RELOAD_INTERVAL_S
) -> None:
    """Load `files` into `contexts` whenever they change. Runs until it is cancelled.

    Established connections are unaffected. A CA that is removed from `files.ca_path` stays trusted
    until the process restarts, because OpenSSL cannot remove it from a context.
    """
    loaded_contents = None
    while True:
        try:
            contents = [path.read_bytes() for path in msgspec.structs.astuple(files)]
            if contents != loaded_contents:
                # A failed load leaves a context without a key, so a scratch context goes first.
                for context in (_create_context(ssl.PROTOCOL_TLS_CLIENT), *contexts):
                    _load_files(context, files)
                loaded_contents = contents
                logger.info("loaded certificate", extra={"path": files.certificate_path})
        except (OSError, TlsError) as error:
            logger.warning("keeping the previous certificate", extra={"error": error})
        await sleep_aligned(poll_interval_s)


def _create_context(protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.hostname_checks_common_name = False
    return context


def _load_files(context: ssl.SSLContext, files: TlsFiles) -> None:
    try:
        context.load_verify_locations(files.ca_path)
    except OSError as error:
        raise TlsError(f"cannot load CA certificate {files.ca_path}: {error}") from error
    try:
        context.load_cert_chain(files.certificate_path, files.key_path)
    except OSError as error:
        raise TlsError(
            f"cannot load certificate {files.certificate_path} with key {files.key_path}: {error}"
        ) from error

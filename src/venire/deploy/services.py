"""A deployed process as its own machine sees it: its systemd unit and its readiness."""

import http.client
import socket
import subprocess
from collections.abc import Collection
from contextlib import closing, suppress
from http import HTTPStatus
from pathlib import Path
from typing import Final

import msgspec

from venire.config import load_config
from venire.deploy.enrollment import create_unverified_context
from venire.deploy.errors import DeploymentError
from venire.gateway.config import GatewayConfig
from venire.log.config import LogMemberConfig
from venire.protocol.api import LogHead
from venire.signer.config import MISSING_SHARE_STATUS, READY_STATUS, SignerConfig
from venire.transport.dialing import parse_address

CONFIG_TYPES: Final[dict[str, type[msgspec.Struct]]] = {
    "log": LogMemberConfig,
    "signer": SignerConfig,
    "gateway": GatewayConfig,
}
_PROBE_TIMEOUT_S: Final = 5.0


def restart_unit(role: str) -> None:
    for action in ("enable", "restart"):
        command = ["systemctl", action, f"venire@{role}"]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode:
            raise DeploymentError(f"`{' '.join(command)}` failed: {result.stderr.strip()}")


def is_process_ready(role: str, config_path: Path) -> bool:
    """A gateway counts as ready once it follows the beacon, because nodes join it only later.

    So does a signer without the share in force, because a resharing takes effect only later.
    """
    config, context = load_config(CONFIG_TYPES[role], config_path), create_unverified_context()
    try:
        match config:
            case LogMemberConfig(backend="embedded"):
                socket.create_connection(parse_address(config.listen_address)).close()
            case LogMemberConfig():
                context.load_cert_chain(config.tls.certificate_path, config.tls.key_path)
                address = config.get_etcd_listen_address()
                _fetch_route(http.client.HTTPSConnection(address, context=context), "/health")
            case SignerConfig(monitoring_address=str(address)):
                return _fetch_signer_status(address) in (READY_STATUS, MISSING_SHARE_STATUS)
            case GatewayConfig(api_listen_address=address):
                connection = http.client.HTTPSConnection(address, context=context)
                content = _fetch_route(connection, "/v1/log/head")
                return msgspec.json.decode(content, type=LogHead).is_current
    except (OSError, http.client.HTTPException, msgspec.DecodeError):
        return False
    return True


def is_share_missing(config: SignerConfig) -> bool:
    """Return whether the running signer reports that it lacks the share that the policy lists."""
    with suppress(OSError, http.client.HTTPException, msgspec.DecodeError):
        if address := config.monitoring_address:
            return _fetch_signer_status(address) == MISSING_SHARE_STATUS
    return False


def _fetch_signer_status(address: str) -> str | None:
    statuses = HTTPStatus.OK, HTTPStatus.SERVICE_UNAVAILABLE
    content = _fetch_route(http.client.HTTPConnection(address), "/readyz", statuses)
    return msgspec.json.decode(content, type=dict[str, str]).get("status")


def _fetch_route(
    connection: http.client.HTTPConnection,
    path: str,
    expected_statuses: Collection[int] = (HTTPStatus.OK,),
) -> bytes:
    with closing(connection):
        connection.timeout = _PROBE_TIMEOUT_S
        connection.request("GET", path)
        response = connection.getresponse()
        if response.status not in expected_statuses:
            raise http.client.HTTPException(f"{path} returned HTTP {response.status}")
        return response.read()

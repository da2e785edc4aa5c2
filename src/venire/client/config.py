"""The client's settings, and their file, such as a local cluster's cluster.json."""

import ssl
from pathlib import Path
from typing import Annotated

import msgspec
from yarl import URL

from venire.client.errors import GatewayError
from venire.errors import VenireError
from venire.protocol.api import is_loopback_host


class ClientConfigError(VenireError):
    """A client's configuration is invalid."""


class ClientConfig(msgspec.Struct, frozen=True):
    gateway_urls: Annotated[list[str], msgspec.Meta(min_length=1)]
    api_key: str
    genesis_path: Path
    # The authority of the gateways' HTTPS certificates, unless the system trusts it.
    ca_path: Path | None = None


def load_client_config(config_path: Path) -> ClientConfig:
    """Relative paths are resolved against the directory of `config_path`."""
    try:
        config = msgspec.json.decode(
            config_path.read_text(encoding="utf-8-sig"),
            type=ClientConfig,
            dec_hook=lambda _, value: config_path.parent / value,
        )
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise ClientConfigError(f"cannot read configuration {config_path}: {error}") from error
    config.gateway_urls[:] = map(parse_gateway_url, config.gateway_urls)
    return config


def parse_gateway_url(url: str) -> str:
    try:
        parsed = URL(url)
    except ValueError:
        parsed = URL()
    if parsed.scheme not in ("http", "https") or not parsed.host or parsed.user:
        raise GatewayError(f"gateway URL {url!r} must have the form https://host:port")
    return str(parsed).rstrip("/")


def require_private_transport(url: str) -> None:
    """Call it before an API key or a text is sent to the gateway at `url`."""
    parsed = URL(parse_gateway_url(url))
    if parsed.scheme == "http" and not is_loopback_host(parsed.host or ""):
        raise ClientConfigError(f"{url} is not a loopback address, so it must use https")


def create_https_context(ca_path: Path | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_path)
    except OSError as error:
        raise ClientConfigError(f"cannot load CA certificate {ca_path}: {error}") from error

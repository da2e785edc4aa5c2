"""The client's configuration file, such as a local cluster's cluster.json."""

from pathlib import Path
from typing import Annotated

import msgspec

from venire.errors import VenireError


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
        return msgspec.json.decode(
            config_path.read_text(encoding="utf-8-sig"),
            type=ClientConfig,
            dec_hook=lambda _, value: config_path.parent / value,
        )
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise ClientConfigError(f"cannot read configuration {config_path}: {error}") from error

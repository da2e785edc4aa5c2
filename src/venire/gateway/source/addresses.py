"""Keeps the ledger gateways' addresses across restarts. Those of the genesis file may be gone."""

import logging
from pathlib import Path
from typing import Final

import msgspec

from venire.files import write_file_atomically
from venire.protocol.epochs import Epoch

SOURCES_FILE_NAME: Final = "sources-v1.json"

logger = logging.getLogger(__name__)


class SourceAddresses:
    """The addresses are only hints, because TLS authenticates a source. No disk error is fatal."""

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / SOURCES_FILE_NAME
        self._stored: dict[str, str] = {}
        try:
            self._stored = msgspec.json.decode(self._path.read_bytes(), type=dict[str, str])
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError, UnicodeError) as error:
            logger.warning("cannot read the sources", extra={"path": self._path, "error": error})

    def update_addresses(self, epoch: Epoch) -> dict[str, str]:
        """Return the addresses by name. `epoch` is the genesis epoch until a source is reached."""
        addresses = {spec.name: spec.peer_address for spec in epoch.policy.list_ledger_gateways()}
        if epoch.number == 0:
            return addresses | self._stored
        self._store_addresses(addresses)
        return addresses

    def add_addresses(self, addresses: dict[str, str]) -> None:
        self._store_addresses(self._stored | addresses)

    def _store_addresses(self, addresses: dict[str, str]) -> None:
        if addresses != self._stored:
            self._stored = dict(addresses)
            try:
                write_file_atomically(self._path, msgspec.json.encode(addresses) + b"\n")
            except OSError as error:
                logger.warning("cannot store the sources", extra={"error": error})

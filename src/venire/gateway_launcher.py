"""Starts a gateway, and its archive if `has_ledger` is set. Neither package imports the other."""

import asyncio
import logging
from functools import partial
from pathlib import Path
from typing import Final

from venire.archive.archive import ArchiveConfig
from venire.archive.main import fork_archive
from venire.feed.lease import Lease
from venire.gateway.config import GatewayConfig
from venire.gateway.main import serve_gateway
from venire.gateway.source.connection import ArchiveExitedError
from venire.ledger.store_errors import StoreError
from venire.replica import recovery
from venire.runtime import tune_garbage_collector

logger = logging.getLogger(__name__)

_LEASE_POLL_INTERVAL_S: Final = 1.0


def run_gateway(config: GatewayConfig) -> None:
    tune_garbage_collector()
    fields = {name: getattr(config, name) for name in ArchiveConfig.__struct_fields__}
    archive_socket = fork_archive(ArchiveConfig(**fields)) if config.has_ledger else None
    try:
        serve_gateway(config, archive_socket, partial(_delete_former_stores, config.data_directory))
    except ArchiveExitedError as error:
        if error.needs_restart:
            recovery.restart_process()
        raise


async def _delete_former_stores(data_directory: Path, lease: Lease) -> None:
    """Erasure no longer reaches what this gateway stored while it had an archive."""
    for directory in recovery.list_stores(data_directory):
        # A lease proves that the present policy lists this gateway as a light one.
        while not lease.is_valid():
            await asyncio.sleep(_LEASE_POLL_INTERVAL_S)
        try:
            await asyncio.to_thread(recovery.delete_store, directory)
            logger.info("deleted the former store", extra={"directory": directory})
        except (OSError, StoreError) as error:
            logger.error("cannot delete the former store", extra={"error": error})

"""Background work on a replica's files: syncing, pruning, moving, purging and scrubbing."""

import asyncio
import logging
import random
import shutil
from collections.abc import Callable
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Final

from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore
from venire.ledger.store_errors import IncompletePurgeError, StoreError
from venire.ledger.sweeps import drop_pruned_outputs, drop_version_1_copies
from venire.protocol.header import Header
from venire.replica.messages import SnapshotTaken
from venire.replica.peers import InboundPeer
from venire.runtime import BackgroundTasks, run_together

logger = logging.getLogger(__name__)

# Erased bytes leave the files of every current replica within this time.
ERASURE_DEADLINE_S: Final = 60.0
# A purge flushes every memtable, so the erasures of this interval share one.
_PURGE_INTERVAL_S: Final = ERASURE_DEADLINE_S / 4
_SYNC_INTERVAL_S: Final = 2.0
_MOVE_INTERVAL_S: Final = 10.0
# A backup copies the latest files within this time, for which no purge runs.
_SNAPSHOT_DURATION_S: Final = 20.0
# Each step of these two scans takes a few milliseconds at most. At 30,000 requests a minute, the
# store grows by about one step of the checksum scan each second.
_SCRUB_STEP_INTERVAL_S: Final = 0.05
_SWEEP_STEP_INTERVAL_S: Final = 0.005
# A pause follows each pass of the checksum scan, so that a small store gets one step a second.
_SCRUB_PAUSE_PER_STEP_S: Final = 1.0 - _SCRUB_STEP_INTERVAL_S
_MAX_SCRUB_PAUSE_S: Final = 24 * 3600.0


class StoreMaintenance:
    def __init__(
        self,
        store: RocksStore,
        ledger: Ledger,
        data_directory: Path,
        get_signed_header: Callable[[], Header],
    ) -> None:
        self._store = store
        self._ledger = ledger
        self._get_signed_header = get_signed_header
        # A crash of release 0.4.0 or earlier leaves these hard links, which keep erased payloads.
        for name in ("snapshot", "snapshot.tmp"):
            shutil.rmtree(data_directory / name, ignore_errors=True)
        self._purge_lock = asyncio.Lock()
        self._tasks = BackgroundTasks()
        self._pruned_round = 0
        # Through this position, entries, payloads and beacon signatures are synced to disk.
        self.durable_position = 0

    async def run(self) -> None:
        await run_together(
            self._tasks.run(),
            self._sync_store(),
            self._move_payloads(),
            self._purge_store(),
            self._scrub_store(),
            self._drop_old_items(),
        )

    def start_snapshot(self, peer: InboundPeer) -> None:
        self._tasks.start(self._hold_snapshot(peer))

    def prune_payloads(self) -> None:
        ledger, tables = self._ledger, self._ledger.tables
        policy = ledger.epochs.get_epoch(self._get_signed_header().epoch).policy
        if policy.pruned_round > self._pruned_round:
            self._pruned_round = policy.pruned_round
            stop = ledger.get_pruned_position(policy) + 1
            for table in (
                tables.payloads,
                tables.payload_gaps,
                tables.due_reseals,
                tables.tenant_chunks,
                tables.tenant_masks,
                tables.erased_accepts,
            ):
                self._store.delete_range(table.encode_key(0), table.encode_key(stop))
            ledger.erasures.needs_purge = True

    async def _hold_snapshot(self, peer: InboundPeer) -> None:
        """Keep the files consistent without the WAL, until the backup has copied the new ones."""
        async with self._purge_lock:
            self.prune_payloads()
            try:
                await self._store.purge_in_thread()
            except StoreError as error:
                # If the store itself has failed, its next write ends the replica.
                logger.error("cannot take a snapshot", extra={"error": error})
                peer.abort()
                return
            peer.send_message(SnapshotTaken())
            with suppress(TimeoutError):
                async with asyncio.timeout(_SNAPSHOT_DURATION_S):
                    await peer.wait_closed()

    async def _sync_store(self) -> None:
        while True:
            self.prune_payloads()
            position = self._get_signed_header().log_position
            if gap := next(self._ledger.tables.payload_gaps.scan(), None):
                position = min(position, int.from_bytes(gap[0]) - 1)
            await self._store.sync_in_thread()
            self.durable_position = position
            await asyncio.sleep(_SYNC_INTERVAL_S)

    async def _move_payloads(self) -> None:
        while True:
            await asyncio.sleep(_MOVE_INTERVAL_S)
            try:
                is_behind = True
                while is_behind:
                    async with self._purge_lock:
                        is_behind = await self._store.move_payloads()
            except IncompletePurgeError as error:
                logger.error("cannot move payloads", extra={"error": error})

    async def _purge_store(self) -> None:
        while True:
            if self._ledger.erasures.needs_purge:
                self._ledger.erasures.needs_purge = False
                try:
                    async with self._purge_lock:
                        await self._store.purge_in_thread()
                except IncompletePurgeError as error:
                    logger.error("cannot purge", extra={"error": error})
                    self._ledger.erasures.needs_purge = True
                await asyncio.sleep(_PURGE_INTERVAL_S * random.uniform(0.5, 1))
            await asyncio.sleep(_SYNC_INTERVAL_S)

    async def _scrub_store(self) -> None:
        """Find damage to old blocks while the other replicas still have intact copies."""
        while True:
            pause_s = 0.0
            for _ in self._store.verify_checksums():
                pause_s += _SCRUB_PAUSE_PER_STEP_S
                await asyncio.sleep(_SCRUB_STEP_INTERVAL_S)
            logger.info("finished a pass of the checksum scan")
            await asyncio.sleep(min(pause_s, _MAX_SCRUB_PAUSE_S))

    async def _drop_old_items(self) -> None:
        while True:
            if self._get_signed_header().rules_version > 1:
                for _ in chain(
                    drop_pruned_outputs(self._ledger), drop_version_1_copies(self._ledger)
                ):
                    await asyncio.sleep(_SWEEP_STEP_INTERVAL_S)
            await asyncio.sleep(_SYNC_INTERVAL_S)

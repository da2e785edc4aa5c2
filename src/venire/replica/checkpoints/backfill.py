"""Fetches the rounds before the checkpoint from which an archive started.

A second ledger catches up from round 1 in a store of its own, and then replaces the first. So every
erasure has been applied before an old payload is served, and no rule runs backward.
"""

import asyncio
import logging
import shutil
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Final

import msgspec

from venire.files import sync_directory
from venire.ledger.history import StoredRound
from venire.ledger.ledger import Ledger
from venire.ledger.ranges import RoundRange
from venire.ledger.rocks import RocksStore, delete_store_files
from venire.ledger.store_errors import CorruptStoreError, IncompletePurgeError
from venire.protocol.header import Header
from venire.protocol.policy import Genesis
from venire.replica.catch_up import FETCH_DELAY_S, CatchUp
from venire.replica.peers import PeerMesh
from venire.replica.processes import ProcessPool
from venire.replica.transfer import StagedRange
from venire.runtime import run_until_first

logger = logging.getLogger(__name__)

# Below the store's directory, which may be a volume of its own. Each name is the next stage.
_BACKFILL_NAME: Final = "backfill"
_COMPLETE_NAME: Final = "backfill-complete"
_MOVING_NAME: Final = "backfill-moving"
_MOVE_INTERVAL_S: Final = 10.0


class _Receiver:
    def __init__(self, genesis: Genesis, store: RocksStore) -> None:
        self.store = store
        self.ledger = Ledger(genesis, store)
        self.signed_header = self.ledger.header

    def is_current(self) -> bool:
        return False

    def install_staged_range(self, staged: StagedRange) -> None:
        self.store.ingest_rows(staged.staged_rows)
        round_range = msgspec.msgpack.decode(staged.encoded_range, type=RoundRange)
        self.signed_header = self.ledger.install_range(round_range).header

    async def store_rounds(self, rounds: list[StoredRound]) -> None:
        if rounds:
            self.signed_header = self.ledger.install_rounds(rounds).header


async def backfill_store(
    store_directory: Path,
    genesis: Genesis,
    peers: PeerMesh,
    pool: ProcessPool,
    *,
    is_complete: Callable[[Header], bool],
) -> None:
    """Return once the new store's header satisfies `is_complete`. The next start adopts it."""

    async def wait_for_completion() -> None:
        while not is_complete(receiver.signed_header):
            await asyncio.sleep(FETCH_DELAY_S / 4)
        store.sync()

    directory = store_directory / _BACKFILL_NAME
    while True:
        try:
            with closing(RocksStore(directory)) as store:
                receiver = _Receiver(genesis, store)
                logger.info("backfilling", extra={"round": receiver.signed_header.round})
                await run_until_first(
                    CatchUp(receiver, peers, pool).run(),
                    _move_payloads(store),
                    wait_for_completion(),
                )
            commit_backfill(store_directory)
            return
        except CorruptStoreError as error:
            logger.error("restarting the backfill", extra={"error": error})
            await asyncio.to_thread(shutil.rmtree, directory)


async def _move_payloads(store: RocksStore) -> None:
    """The first purge after the restart removes what has been erased meanwhile."""
    while True:
        await asyncio.sleep(_MOVE_INTERVAL_S)
        with suppress(IncompletePurgeError):  # That purge reports it.
            while await store.move_payloads():
                pass


def commit_backfill(store_directory: Path) -> None:
    (store_directory / _BACKFILL_NAME).rename(store_directory / _COMPLETE_NAME)
    sync_directory(store_directory)


def adopt_backfilled_store(store_directory: Path) -> None:
    """Replace the closed store with a committed backfill. A later call resumes after a crash."""
    complete, moving = store_directory / _COMPLETE_NAME, store_directory / _MOVING_NAME
    if complete.exists():
        delete_store_files(store_directory)
        complete.rename(moving)
        sync_directory(store_directory)
    if moving.exists():
        for path in list(moving.iterdir()):
            path.replace(store_directory / path.name)
        sync_directory(store_directory)
        moving.rmdir()


def delete_backfill(store_directory: Path) -> None:
    """Erasure would not reach an abandoned one."""
    shutil.rmtree(store_directory / _BACKFILL_NAME, ignore_errors=True)

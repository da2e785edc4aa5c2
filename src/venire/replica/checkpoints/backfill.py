"""Fetches the rounds before the checkpoint from which an archive started.

A second ledger catches up from the first unpruned round in a store of its own, and then replaces
the first. So every erasure has been applied before an old payload is served, and no rule runs
backward.
"""

import asyncio
import logging
import shutil
from collections.abc import Callable
from contextlib import closing
from itertools import islice
from pathlib import Path
from typing import Final

import msgspec

from venire.files import sync_directory
from venire.ledger.history import StoredRound
from venire.ledger.ledger import Ledger
from venire.ledger.ranges import RoundRange
from venire.ledger.rocks import RocksStore, delete_store_files
from venire.ledger.store_errors import CorruptStoreError, IncompletePurgeError
from venire.protocol.entries import Erase, ErasureTarget
from venire.protocol.header import Header
from venire.protocol.policy import Genesis
from venire.replica.catch_up import FETCH_DELAY_S, CatchUp
from venire.replica.checkpoints.pruned_start import skip_pruned_rounds
from venire.replica.checkpoints.start import STALL_TIMEOUT_S
from venire.replica.peers import PeerMesh
from venire.replica.processes import ProcessPool
from venire.replica.transfer import StagedRange
from venire.runtime import run_until_first

logger = logging.getLogger(__name__)

# Below the store's directory, which may be a volume of its own. Each name is the next stage.
_BACKFILL_NAME: Final = "backfill"
_COMPLETE_NAME: Final = "backfill-complete"
_MOVING_NAME: Final = "backfill-moving"
_PURGE_INTERVAL_S: Final = 10.0
_ENTRIES_PER_STEP: Final = 256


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
    live_ledger: Ledger,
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

    async def follow_pruning() -> None:
        stalled_header = None
        while True:
            pruned_position = live_ledger.get_pruned_position()
            header = receiver.ledger.header
            if stalled_header in (None, header) and header.log_position < pruned_position:
                with catch_up.pause_fetches():
                    await skip_pruned_rounds(
                        receiver.ledger, peers, pool, pruned_position=pruned_position
                    )
                    receiver.signed_header = receiver.ledger.header
            stalled_header = receiver.ledger.header
            await asyncio.sleep(STALL_TIMEOUT_S)

    directory = store_directory / _BACKFILL_NAME
    while True:
        try:
            with closing(RocksStore(directory, stages_in_parent=True)) as store:
                receiver = _Receiver(live_ledger.genesis, store)
                catch_up = CatchUp(receiver, peers, pool)
                logger.info("backfilling", extra={"round": receiver.signed_header.round})
                await run_until_first(
                    follow_pruning(),
                    catch_up.run(),
                    _purge_payloads(receiver, live_ledger),
                    wait_for_completion(),
                )
            commit_backfill(store_directory)
            return
        except CorruptStoreError as error:
            logger.error("restarting the backfill", extra={"error": error})
            await asyncio.to_thread(shutil.rmtree, directory)


async def _purge_payloads(receiver: _Receiver, live_ledger: Ledger) -> None:
    """Apply the live ledger's erasures early, because the backfill may need hours to reach them."""
    ledger, store = receiver.ledger, receiver.store
    position, targets = live_ledger.history_start.log_position, list[ErasureTarget]()
    pruned_position = 0
    while True:
        await asyncio.sleep(_PURGE_INTERVAL_S)
        stop = live_ledger.header.log_position + 1
        while rows := list(
            islice(live_ledger.tables.entries.scan(range(position + 1, stop)), _ENTRIES_PER_STEP)
        ):
            for _, logged in rows:
                if logged.is_valid and isinstance(logged.entry, Erase):
                    targets += (
                        item
                        for item in logged.entry.targets
                        if item.accept_position < logged.position
                    )
            position = rows[-1][1].position
            await asyncio.sleep(0)
        targets = await _erase_targets(ledger, targets)
        if pruned_position < (
            due_position := min(live_ledger.get_pruned_position(), ledger.header.log_position)
        ):
            pruned_position, payloads = due_position, ledger.tables.payloads
            store.delete_range(payloads.encode_key(0), payloads.encode_key(pruned_position + 1))
            ledger.erasures.needs_purge = True
        try:
            if ledger.erasures.needs_purge:
                ledger.erasures.needs_purge = False
                await store.purge_in_thread()
            while await store.move_payloads():
                pass
        except IncompletePurgeError as error:
            logger.error("cannot purge the backfill", extra={"error": error})
            ledger.erasures.needs_purge = True


async def _erase_targets(ledger: Ledger, targets: list[ErasureTarget]) -> list[ErasureTarget]:
    """Return those whose `Accept`, or one of whose outputs, the ledger does not hold yet."""
    remaining = []
    for target in targets:
        position = target.accept_position
        if position > ledger.header.log_position or position in ledger.requests.open_accepts:
            remaining.append(target)
        else:
            ledger.erasures.erase_targets([target], source=position)
            ledger.erasures.finish_round()
            ledger.tables.buffer.flush()  # The ledger installs only whole rounds.
            await asyncio.sleep(0)
    return remaining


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

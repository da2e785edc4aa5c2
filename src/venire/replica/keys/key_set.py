"""Decides which keys an entry binds, without blocking the loop, and keeps the worker up to date.

A key is bound if it is in the worker's store or in the overlay. The store is read ahead of time,
while the entry waits for its verdict or its round, and the overlay when the entry is applied.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any, Final, NamedTuple

from venire.ledger.key_shards import SHARD_COUNT, ShardChain, get_shard_start
from venire.ledger.keys import (
    KEY_PREFIX_SIZE_BYTES,
    KeyBatch,
    KeyOverlay,
    build_key_batch,
    select_key_batches,
)
from venire.ledger.ledger import CompletedRound, Ledger
from venire.protocol.entries import Accept, Entry, LoggedEntry
from venire.protocol.header import Header
from venire.replica.keys.store import KeyProgress, KeyStore
from venire.replica.keys.worker import KeyWorker
from venire.runtime import run_together

logger = logging.getLogger(__name__)

KEY_SET_RULES_VERSION: Final = 4
# Lookups queue behind a commit or a step of the fill, so each takes about 10 ms at most.
_STEP_KEY_COUNT: Final = 2048
_STEP_ENTRY_COUNT: Final = 512
_COMMIT_INTERVAL_S: Final = 1.0
# A restart repeats the entries since the last save, which also follows each checkpoint.
_SAVE_INTERVAL_S: Final = 60.0
_MAX_UNSAVED_KEY_COUNT: Final = 300_000
_SCRUB_INTERVAL_S: Final = 2.0
_SCRUB_ROW_COUNT: Final = 4096


class _Lookup(NamedTuple):
    batch: KeyBatch
    committed_position: int  # The result covers the bindings through this position.
    stored_masks: asyncio.Future[list[int]]


class KeySet:
    def __init__(
        self,
        ledger: Ledger,
        directory: Path,
        *,
        get_signed_header: Callable[[], Header],
        sync_ledger: Callable[[], Awaitable[None]],
    ) -> None:
        self._ledger = ledger
        self._get_signed_header = get_signed_header
        self._sync_ledger = sync_ledger
        self._loop = asyncio.get_running_loop()
        self.worker = KeyWorker(directory, ledger.network_id)
        self._overlay = KeyOverlay()
        self._lookups: dict[int, _Lookup] = {}  # By log position.
        self.progress = KeyProgress(0, 0, {})
        # The overlay and the store together hold every binding through this position.
        self.position = 0
        self._evicted_position = 0
        # The files may hold the state of this position, and of no later one.
        self.saved_position = 0
        self._unsaved_key_count = 0
        self._first_position = 0  # When the store was opened or replaced.
        self._is_open = False
        # Whether the set has reached the ledger. Before version 4, it then stays a second behind.
        self.is_filled = False
        self._work_event = asyncio.Event()
        self._progress_event = asyncio.Event()
        self._lock = asyncio.Lock()
        ledger.get_keys_hash = lambda position: self.progress.keys_hashes[position]

    async def run(self) -> None:
        await self.worker.start()
        await run_together(self.worker.wait_for_failure(), self._follow_ledger())

    def start_lookup(self, position: int, entry: Entry) -> None:
        """An entry may turn out invalid, or never be applied."""
        if isinstance(entry, Accept) and self._is_required() and self._is_complete():
            self._get_lookup(build_key_batch(position, entry))

    async def prepare_entries(self, entries: Sequence[LoggedEntry]) -> None:
        """Return once `apply_entry` can take `entries`, which belong to the open round.

        That holds until the caller next awaits anything.
        """
        while self._is_required():
            position = self._ledger.position
            batches = list(select_key_batches(item for item in entries if item.position > position))
            due_position = self._ledger.checkpoints.get_due_position(self._ledger.header.round + 1)
            if (batches and not self._is_complete()) or not (
                due_position is None or due_position in self.progress.keys_hashes
            ):
                await self._wait_for_progress()
                continue
            futures = [self._get_lookup(batch).stored_masks for batch in batches]
            if all(future.done() for future in futures):
                return
            await asyncio.wait(futures)

    def apply_entry(self, logged: LoggedEntry, payload: bytes) -> CompletedRound | None:
        """Apply a prepared entry to the ledger."""
        ledger, bound_mask = self._ledger, None
        is_live = self._is_required() and self._is_complete()
        if self._is_required() and logged.is_valid and isinstance(logged.entry, Accept):
            lookup = self._lookups.pop(logged.position)
            assert is_live and lookup.committed_position >= self._evicted_position
            bound_mask = self._overlay.insert_keys(lookup.batch, *lookup.stored_masks.result())
        completed = ledger.apply_entry(logged, payload, bound_mask=bound_mask)
        if completed and is_live:
            self.position = completed.header.log_position
        return completed

    def discard_open_round(self) -> None:
        self._overlay.rewind(self._ledger.header.log_position)

    def handle_signed_round(self) -> None:
        if self._is_required() and (
            len(self._overlay) >= 2 * _STEP_KEY_COUNT or self._find_next_checkpoint()
        ):
            self._work_event.set()

    async def find_bound_keys(self, request_keys: Sequence[bytes], position: int) -> set[bytes]:
        """Return those of `request_keys` that were bound through a position that is committed."""
        assert position <= self.progress.position
        batch = KeyBatch(position + 1, [key[:KEY_PREFIX_SIZE_BYTES] for key in request_keys])
        (mask,) = await self.worker.submit(KeyStore.find_stored_masks, [batch])
        return {key for index, key in enumerate(request_keys) if mask >> index & 1}

    def is_blocking(self) -> bool:
        """Return whether the rules need the set, and it lacks keys of the completed rounds."""
        return self._is_required() and not self._is_complete()

    async def wait_until_complete(self) -> None:
        while self.is_blocking():
            await self._wait_for_progress()

    @asynccontextmanager
    async def replace_store(self) -> AsyncIterator[Callable[..., Awaitable[None]]]:
        """Empty the set, and yield a function that fills it with a checkpoint's verified shards.

        The ledger must reach that checkpoint within the context.
        """

        async def import_shards(rows: list[Any], chains: list[ShardChain], position: int) -> None:
            self._adopt_store(
                await self.worker.submit(KeyStore.import_shards, rows, chains, position)
            )

        await self._wait_until_open()
        async with self._lock:
            self._is_open = self.is_filled = False
            self.position, self.progress = 0, KeyProgress(0, 0, {})
            await self.worker.submit(KeyStore.clear)
            yield import_shards

    async def is_lost(self) -> bool:
        """Return whether the set was opened empty, or too old for the stored rounds to fill it."""
        await self._wait_until_open()
        return self._first_position < max(self._ledger.history_start.log_position, 1)

    async def _wait_until_open(self) -> None:
        while not self._is_open:
            await self._wait_for_progress()

    def _is_required(self) -> bool:
        return self._ledger.header.rules_version >= KEY_SET_RULES_VERSION

    def _is_complete(self) -> bool:
        return self._is_open and self.position >= self._ledger.header.log_position

    async def _wait_for_progress(self) -> None:
        self._work_event.set()
        self._progress_event.clear()
        await self._progress_event.wait()

    def _get_lookup(self, batch: KeyBatch) -> _Lookup:
        """Start one, unless the overlay holds all that the previous one can have missed."""
        lookup = self._lookups.get(batch.position)
        if not (
            lookup and lookup.committed_position >= self._evicted_position and lookup.batch == batch
        ):
            future = self.worker.submit(KeyStore.find_stored_masks, [batch])
            lookup = self._lookups[batch.position] = _Lookup(batch, self.progress.position, future)
        return lookup

    async def _follow_ledger(self) -> None:
        max_position = self._get_signed_header().log_position
        self._adopt_store(await self.worker.submit(KeyStore.open, max_position))
        await run_together(self._update_store(), self._scrub_store())

    def _adopt_store(self, progress: KeyProgress) -> None:
        self.progress, self._overlay, self._lookups = progress, KeyOverlay(), {}
        self.position = self.saved_position = self._evicted_position = progress.position
        self._first_position, self._is_open = progress.position, True
        self._progress_event.set()

    async def _update_store(self) -> None:
        save_s = self._loop.time() + _SAVE_INTERVAL_S
        while True:
            self._work_event.clear()
            async with self._lock:
                has_more = await self._fill_step()
                checkpoint_count = len(self.progress.keys_hashes)
                has_more |= await self._commit_step()
                if (
                    len(self.progress.keys_hashes) > checkpoint_count
                    or self._loop.time() >= save_s
                    or self._unsaved_key_count >= _MAX_UNSAVED_KEY_COUNT
                ):
                    await self._save_store()
                    save_s = self._loop.time() + _SAVE_INTERVAL_S
            if not has_more:
                with suppress(TimeoutError):
                    async with asyncio.timeout(_COMMIT_INTERVAL_S):
                        await self._work_event.wait()

    async def _fill_step(self) -> bool:
        """Insert the keys of stored entries. Return whether more of them remain."""
        last_position = self._ledger.header.log_position
        if self.position < self._ledger.history_start.log_position:
            return False  # Only `replace_store` can fill it.
        if self.position < last_position:
            rows = self._ledger.tables.entries.scan(range(self.position + 1, last_position + 1))
            batches, position = _read_step(logged for _, logged in rows)
            del rows  # It pins the store's files.
            masks = await self.worker.submit(KeyStore.find_stored_masks, batches) if batches else []
            for batch, mask in zip(batches, masks, strict=True):
                self._overlay.insert_keys(batch, mask)
            self.position = position
            self._progress_event.set()
        self.is_filled |= self.position >= last_position
        return self.position < last_position

    def _find_next_checkpoint(self) -> int | None:
        """Return the position of the first signed checkpoint that the store has not reached."""
        last_position = self._get_signed_header().log_position
        positions = self._ledger.checkpoints.list_positions()
        return next(
            (item for item in positions if self.progress.position < item <= last_position), None
        )

    async def _commit_step(self) -> bool:
        """Store the next keys of signed rounds. Return whether more of them remain."""
        previous_position, checkpoint_position = (
            self.progress.position,
            self._find_next_checkpoint(),
        )
        last_position = min(self.position, self._get_signed_header().log_position)
        position = min(last_position, checkpoint_position or last_position)
        if position <= previous_position:
            return False
        batches, key_count = [], 0
        for batch in self._overlay.batches:
            if previous_position < batch.position <= position:
                batches.append(batch)
                if (key_count := key_count + len(batch.prefixes)) >= _STEP_KEY_COUNT:
                    position = batch.position
                    break
        self.progress = await self.worker.submit(
            KeyStore.commit_batches, batches, position, position == checkpoint_position
        )
        self._unsaved_key_count += key_count
        self._evict_batches(previous_position)
        self._progress_event.set()
        return position < last_position

    def _evict_batches(self, position: int) -> None:
        """The overlay keeps the latest commit, so that few lookups must be repeated."""
        overlay = self._overlay
        if overlay.batches and overlay.batches[0].position <= position:
            overlay.evict_batches(position)
            self._evicted_position = position
        applied_position = self._ledger.header.log_position
        self._lookups = {key: item for key, item in self._lookups.items() if key > applied_position}

    async def _save_store(self) -> None:
        await self._sync_ledger()  # A store that is ahead of the ledger would be discarded.
        positions = self._ledger.checkpoints.list_positions()
        self.saved_position, self._unsaved_key_count = self.progress.position, 0
        self.progress = await self.worker.submit(KeyStore.save_state, positions)

    async def _scrub_store(self) -> None:
        """Find damage to old blocks before a lookup or a peer needs them."""
        start, stop = b"", get_shard_start(SHARD_COUNT)
        while True:
            await asyncio.sleep(_SCRUB_INTERVAL_S)
            page = await self.worker.submit(KeyStore.read_records, 0, start, stop, _SCRUB_ROW_COUNT)
            start = page.next_start or b""
            if not start:
                await asyncio.sleep(_SAVE_INTERVAL_S)


def _read_step(entries: Iterable[LoggedEntry]) -> tuple[list[KeyBatch], int]:
    """Return the batches of the first of `entries`, and the position of the last of those."""
    batches: list[KeyBatch] = []
    key_count = 0
    for entry_count, logged in enumerate(entries, 1):
        for batch in select_key_batches([logged]):
            batches.append(batch)
            key_count += len(batch.prefixes)
        if key_count >= _STEP_KEY_COUNT or entry_count >= _STEP_ENTRY_COUNT:
            break
    return batches, logged.position

"""Locates each tenant's stored requests, so that erasing one tenant reads no other's payloads.

An archive derives it from its payloads, in the background. No peer receives it, and without the
gateway secret its rows can be neither read nor linked to each other. It has one row for each tenant
of a *chunk* of consecutive payloads, so it only grows at its end, and pruning deletes its start.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from typing import Final

import msgspec

from venire.archive.follower import Follower
from venire.cpu_budget import CpuBudget
from venire.ledger.ledger import Ledger
from venire.ledger.schema import TENANT_INDEX_CURSOR
from venire.protocol.payloads import decode_mask, encode_mask
from venire.runtime import split_chunks
from venire.tenancy.keyring import Keyring, UnreadablePayloadError

_BUILD_INTERVAL_S: Final = 10.0
# A chunk ends at either limit. At 30,000 requests a minute, that is after about five minutes.
_PAYLOADS_PER_CHUNK: Final = 16_384
_MASKS_PER_CHUNK: Final = 65_536
# This many payloads or rows take about a millisecond.
_ITEMS_PER_STEP: Final = 32
_TAG_SIZE_BYTES: Final = 16

_ROW_DECODER: Final = msgspec.msgpack.Decoder(list[tuple[int, bytes]])


def read_tenant_masks(keyring: Keyring, payload: bytes) -> dict[bytes, int]:
    """Return the mask of each tenant's requests. The payload of a `Settle` lists no tenants."""
    with suppress(UnreadablePayloadError):
        return keyring.open_inputs(payload).tenant_masks
    return {}


def scan_payloads(
    ledger: Ledger, positions: range, step_size: int
) -> Iterator[list[tuple[int, bytes]]]:
    """No iterator of the store stays open between two steps."""
    while rows := [
        (int.from_bytes(key), payload)
        for key, payload in islice(ledger.tables.payloads.scan(positions), step_size)
    ]:
        yield rows
        positions = range(rows[-1][0] + 1, positions.stop)


class _OpenChunk:
    def __init__(self, previous_end: int) -> None:
        self.previous_end = self.position = previous_end
        self.bitmaps: defaultdict[bytes, list[tuple[int, bytes]]] = defaultdict(list)
        self._payload_count = self._mask_count = 0

    def add_payload(self, position: int, tenant_masks: dict[bytes, int]) -> None:
        for tenant_id, mask in tenant_masks.items():
            self.bitmaps[tenant_id].append((position, encode_mask(mask)))
        self.position = position
        self._payload_count += 1
        self._mask_count += len(tenant_masks)

    def is_full(self) -> bool:
        return self._payload_count >= _PAYLOADS_PER_CHUNK or self._mask_count >= _MASKS_PER_CHUNK


class TenantIndex:
    """A chunk is named by its *end*, the log position of its last payload."""

    def __init__(self, ledger: Ledger, keyring: Keyring) -> None:
        self._ledger = ledger
        self._keyring = keyring
        self._chunk = _OpenChunk(0)
        self._budget = CpuBudget()

    def find_chunk_end(self, position: int) -> int | None:
        """Return None if no chunk covers `position` yet."""
        row = next(self._ledger.tables.tenant_chunks.scan_from(position), None)
        return row and int.from_bytes(row[0])

    def read_masks(self, chunk_end: int, tenant_id: bytes) -> list[tuple[int, int]]:
        """Return the position and the mask of each `Accept` of the chunk with such requests."""
        bitmaps = self._read_row(self._derive_key(chunk_end, tenant_id))
        return [(position, decode_mask(bitmap)) for position, bitmap in bitmaps]

    def _read_row(self, key: bytes) -> list[tuple[int, bytes]]:
        record = self._ledger.tables.tenant_masks.get(key)
        return _ROW_DECODER.decode(self._keyring.decrypt_record(record)) if record else []

    def _encode_row(self, bitmaps: list[tuple[int, bytes]]) -> bytes:
        return self._keyring.encrypt_record(msgspec.msgpack.encode(bitmaps))

    def delete_masks(self, chunk_end: int, tenant_id: bytes) -> None:
        self._ledger.tables.tenant_masks.discard(self._derive_key(chunk_end, tenant_id))

    def _derive_key(self, chunk_end: int, tenant_id: bytes) -> bytes:
        prefix = chunk_end.to_bytes(8)
        tag = self._keyring.derive_record_key(TENANT_INDEX_CURSOR + prefix + tenant_id)
        return prefix + tag[:_TAG_SIZE_BYTES]

    async def run(self, follower: Follower) -> None:
        while True:
            await asyncio.sleep(_BUILD_INTERVAL_S)
            while follower.can_write() and await self.extend_chunk():
                pass
            await self.remove_erased_accepts()

    async def remove_erased_accepts(self) -> None:
        """Rewrite the rows that list a wholly erased `Accept`. The next rounds write them."""
        tables, start = self._ledger.tables, 0
        while row := next(tables.erased_accepts.scan_from(start), None):
            if (chunk_end := self.find_chunk_end(start := int.from_bytes(row[0]))) is None:
                return
            marks = tables.erased_accepts.list_keys(range(start, chunk_end + 1))
            positions, start = set(map(int.from_bytes, marks)), chunk_end + 1
            keys = [key for key, _ in tables.tenant_masks.scan_encoded(range(chunk_end, start))]
            for step_keys in split_chunks(keys, _ITEMS_PER_STEP):
                await asyncio.sleep(0)
                if self._ledger.tables is not tables:
                    return  # A reload has discarded the buffered rows, and the marks remain.
                for key in step_keys:
                    self._remove_positions(key, positions)
            for mark in marks:
                del tables.erased_accepts[mark]

    def _remove_positions(self, key: bytes, positions: set[int]) -> None:
        with suppress(UnreadablePayloadError):  # Its secret has been retired.
            bitmaps = self._read_row(key)
            if not (kept := [item for item in bitmaps if item[0] not in positions]):
                self._ledger.tables.tenant_masks.discard(key)
            elif len(kept) < len(bitmaps):
                self._ledger.tables.tenant_masks[key] = self._encode_row(kept)

    async def extend_chunk(self) -> bool:
        """Return whether the chunk has become full. A restart repeats only the open one."""
        ledger, tables = self._ledger, self._ledger.tables
        if ledger.membership.epoch.policy.secret_generation not in self._keyring.fingerprints:
            return False  # Its payloads would seem to list no tenants.
        if (previous_end := tables.cursors.get(TENANT_INDEX_CURSOR)) is None:
            tables.cursors[TENANT_INDEX_CURSOR] = 0
        if previous_end != self._chunk.previous_end:
            self._chunk = _OpenChunk(previous_end or 0)
        chunk, stop = self._chunk, ledger.header.log_position + 1
        if gap := next(tables.payload_gaps.scan(), None):
            stop = min(stop, int.from_bytes(gap[0]))
        steps = scan_payloads(ledger, range(chunk.position + 1, stop), _ITEMS_PER_STEP)
        while not chunk.is_full():
            async with self._budget.acquire_slice(is_busy=bool(ledger.requests.pending)):
                if (rows := next(steps, None)) is None:
                    return False
                for position, payload in rows:
                    chunk.add_payload(position, read_tenant_masks(self._keyring, payload))
        marks = tables.erased_accepts.list_keys(range(chunk.previous_end + 1, chunk.position + 1))
        records, erased_positions = {}, set(map(int.from_bytes, marks))
        for items in split_chunks(list(chunk.bitmaps.items()), _ITEMS_PER_STEP):
            for tenant_id, bitmaps in items:
                if kept := [item for item in bitmaps if item[0] not in erased_positions]:
                    records[self._derive_key(chunk.position, tenant_id)] = self._encode_row(kept)
            await asyncio.sleep(0)
        # The next round writes these together. A reload discards them, and earlier ones too.
        if ledger.tables is tables:
            for key, record in records.items():
                tables.tenant_masks[key] = record
            tables.tenant_chunks[chunk.position] = True
            tables.cursors[TENANT_INDEX_CURSOR] = chunk.position
        return True

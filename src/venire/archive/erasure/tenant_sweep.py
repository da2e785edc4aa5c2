"""Finds the requests that have become due for erasure.

Tenants whose erasure is up to date share one scan of the payloads. The others have a *backlog*, as
after `admin erase` or a shorter retention period. A sweep takes a part of each backlog, so that the
next one soon follows, and reads that part from the index as far as that is built.
"""

import asyncio
import math
from bisect import bisect_left
from collections.abc import AsyncIterator, Iterable, Sequence
from functools import cache
from itertools import count
from typing import Final, TypeAlias

from venire.archive.erasure.round_ages import RoundAges
from venire.archive.erasure.tenant_index import TenantIndex, read_tenant_masks, scan_payloads
from venire.archive.reads.public_log import find_round
from venire.ledger.erasure import compute_tenant_cursor_name
from venire.ledger.ledger import Ledger
from venire.runtime import split_chunks
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import Tenant

# The position of an `Accept`, and the mask of its due requests.
Masks: TypeAlias = list[tuple[int, int]]

# A replica's loop applies an entry for this many payloads within about 10 ms.
PAYLOADS_PER_STEP: Final = 128
_STEP_INTERVAL_S: Final = 0.001
# A longer range of due log times is a backlog.
_MAX_SHARED_RANGE_MS: Final = 60_000
# A sweep spends about this long on the index, and as long on the backlogs that it does not cover.
_BACKLOG_DURATION_S: Final = 1.0
# This many lookups in the index take about a millisecond.
_LOOKUPS_PER_STEP: Final = 16


def _merge_ranges(ranges: Iterable[range]) -> list[range]:
    merged: list[range] = []
    for item in sorted(filter(None, ranges), key=lambda item: item.start):
        if merged and item.start <= merged[-1].stop:
            merged[-1] = range(merged[-1].start, max(merged[-1].stop, item.stop))
        else:
            merged.append(item)
    return merged


class TenantSweep:
    """Covers each tenant's requests from its cursor toward its cutoff at the present log time."""

    def __init__(
        self, ledger: Ledger, tenants: Sequence[Tenant], round_ages: RoundAges, index: TenantIndex
    ) -> None:
        self._ledger = ledger
        self._tenants = tenants
        self._index = index
        self._time_ms = time_ms = ledger.time_ms
        self._find_position = cache(self._search_position)
        self._find_chunk_end = cache(index.find_chunk_end)
        # The ends of chunks, each with the tenants whose rows may then have become useless.
        self._visited_chunks: list[tuple[int, Sequence[bytes]]] = []
        # Whether a part of a backlog is left for the next sweep.
        self.has_remainder = False
        # By tenant ID: the log times of the requests to erase.
        self._times_ms: dict[bytes, range] = {}
        for tenant in tenants:
            expiry_ms = 0
            if tenant.retention_ms is not None:
                expiry_ms = round_ages.find_cutoff_ms(tenant.retention_ms, log_time_ms=time_ms)
            if before_ms := min(max(expiry_ms, tenant.erased_before_ms), time_ms):
                erased_ms = ledger.tables.cursors.get(compute_tenant_cursor_name(tenant.tenant_id))
                if times_ms := range(erased_ms or 0, before_ms):
                    self._times_ms[tenant.tenant_id] = times_ms

    def find_incomplete_cutoff_ms(self) -> int:
        """Return the latest `erased_before_ms` that `scan_masks` has not reached, or 0."""
        cutoffs_ms = (
            tenant.erased_before_ms
            for tenant in self._tenants
            if tenant.erased_before_ms
            > self._times_ms.get(tenant.tenant_id, range(self._time_ms)).stop
        )
        return max(cutoffs_ms, default=0)

    def has_same_settings(self, tenants: Sequence[Tenant]) -> bool:
        """Compare only what this sweep depends on, so that other changes do not restart it."""

        def collect_settings(tenants: Sequence[Tenant]) -> set[tuple[bytes, int | None, int]]:
            return {
                (tenant.tenant_id, tenant.retention_ms, tenant.erased_before_ms)
                for tenant in tenants
                if tenant.tenant_id in self._times_ms
            }

        return tenants is self._tenants or (
            collect_settings(tenants) == collect_settings(self._tenants)
        )

    async def scan_masks(self, keyring: Keyring) -> AsyncIterator[Masks]:
        """Each of the lists fits one `Erase`."""
        masks: Masks = []
        async for due_masks in self._find_masks(keyring):
            masks += due_masks
            while len(masks) >= PAYLOADS_PER_STEP:
                yield masks[:PAYLOADS_PER_STEP]
                del masks[:PAYLOADS_PER_STEP]
                await asyncio.sleep(0)
        yield masks

    async def store_cursors(self) -> None:
        """Record that everything from `scan_masks` is erased."""
        for tenant_id, times_ms in self._times_ms.items():
            self._ledger.tables.cursors[compute_tenant_cursor_name(tenant_id)] = times_ms.stop
        for chunk_end, tenant_ids in self._visited_chunks:
            time_ms = self._find_time_ms(chunk_end)
            for chunk in split_chunks(tenant_ids, _LOOKUPS_PER_STEP):
                for tenant_id in chunk:
                    if time_ms in self._times_ms[tenant_id]:
                        self._index.delete_masks(chunk_end, tenant_id)
                await asyncio.sleep(0)

    async def _find_masks(self, keyring: Keyring) -> AsyncIterator[Masks]:
        current_ids, indexed_ids, unindexed_ids = [], list[bytes](), list[bytes]()
        for tenant_id, times_ms in self._times_ms.items():
            if len(times_ms) <= _MAX_SHARED_RANGE_MS:
                current_ids.append(tenant_id)
            else:
                (indexed_ids if self._is_indexed(times_ms.start) else unindexed_ids).append(
                    tenant_id
                )
                await asyncio.sleep(0)
        async for masks in self._scan_payloads(keyring, current_ids, duration_s=math.inf):
            yield masks
        for tenant_id in indexed_ids:
            async for masks in self._read_index(tenant_id, _BACKLOG_DURATION_S / len(indexed_ids)):
                yield masks
        async for masks in self._scan_payloads(keyring, unindexed_ids, _BACKLOG_DURATION_S):
            yield masks

    def _is_indexed(self, time_ms: int) -> bool:
        """Return whether the index covers every round of `time_ms`, so that it can advance."""
        return self._find_chunk_end(self._find_position(time_ms + 1)) is not None

    async def _read_index(self, tenant_id: bytes, duration_s: float) -> AsyncIterator[Masks]:
        times_ms, get_time_s = self._times_ms[tenant_id], asyncio.get_running_loop().time
        positions, end_time_s = self._find_positions(times_ms), get_time_s() + duration_s
        position, first_stop = positions.start, self._find_position(times_ms.start + 1)
        for chunk_count in count(1):
            if position >= positions.stop:
                return
            chunk_end = self._find_chunk_end(position)
            if chunk_end is None or (get_time_s() >= end_time_s and position > first_stop):
                self._limit_times([tenant_id], self._find_time_ms(position))
                return
            if masks := self._index.read_masks(chunk_end, tenant_id):
                self._visited_chunks.append((chunk_end, [tenant_id]))
                yield [item for item in masks if item[0] in positions]
            if masks or chunk_count % _LOOKUPS_PER_STEP == 0:
                await asyncio.sleep(_STEP_INTERVAL_S)
            position = chunk_end + 1

    async def _scan_payloads(
        self, keyring: Keyring, tenant_ids: Sequence[bytes], duration_s: float
    ) -> AsyncIterator[Masks]:
        get_time_s = asyncio.get_running_loop().time
        end_time_s = get_time_s() + duration_s
        all_times_ms = {tenant_id: self._times_ms[tenant_id] for tenant_id in tenant_ids}

        def read_due_mask(position: int, payload: bytes) -> int:
            due_mask = 0
            for tenant_id, mask in read_tenant_masks(keyring, payload).items():
                times_ms = all_times_ms.get(tenant_id)
                if times_ms and position < self._find_position(times_ms.stop):
                    due_mask |= mask
            return due_mask

        for times_ms in _merge_ranges(all_times_ms.values()):
            positions = self._find_positions(times_ms)
            # The index would cover a long range, so this one holds few ends.
            chunk_end = self._find_chunk_end(positions.start)
            while chunk_end is not None and chunk_end < positions.stop:
                self._visited_chunks.append((chunk_end, tenant_ids))
                chunk_end = self._find_chunk_end(chunk_end + 1)
            for rows in scan_payloads(self._ledger, positions, PAYLOADS_PER_STEP):
                yield [(row[0], mask) for row in rows if (mask := read_due_mask(*row))]
                await asyncio.sleep(_STEP_INTERVAL_S)
                if (
                    get_time_s() >= end_time_s
                    and (stop_ms := self._find_time_ms(rows[-1][0])) > times_ms.start
                ):
                    self._limit_times(tenant_ids, stop_ms)
                    return
            await asyncio.sleep(0)

    def _limit_times(self, tenant_ids: Iterable[bytes], stop_ms: int) -> None:
        """Leave the rounds from `stop_ms` on to the next sweep."""
        self.has_remainder = True
        for tenant_id in tenant_ids:
            start_ms, old_stop_ms = self._times_ms[tenant_id].start, self._times_ms[tenant_id].stop
            self._times_ms[tenant_id] = range(start_ms, max(start_ms, min(old_stop_ms, stop_ms)))

    def _find_positions(self, times_ms: range) -> range:
        return range(self._find_position(times_ms.start), self._find_position(times_ms.stop))

    def _search_position(self, time_ms: int) -> int:
        """Return the first log position after the rounds that precede `time_ms`."""
        rounds = self._ledger.tables.rounds
        numbers = range(1, self._ledger.header.round + 1)
        start_round = self._ledger.history_start.round
        number = bisect_left(
            numbers, time_ms, start_round, key=lambda item: rounds[item].header.time_ms
        )
        return rounds[number].header.log_position + 1

    def _find_time_ms(self, position: int) -> int:
        """Return the time of the round that holds `position`."""
        return self._ledger.get_header(find_round(self._ledger, position)).time_ms

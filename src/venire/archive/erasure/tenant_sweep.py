"""Finds the requests that have become due for erasure, with one scan for all tenants."""

import asyncio
from bisect import bisect_left
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from itertools import islice
from typing import Final

from venire.archive.erasure.round_ages import RoundAges
from venire.ledger.erasure import compute_tenant_cursor_name
from venire.ledger.ledger import Ledger
from venire.tenancy.keyring import Keyring, UnreadablePayloadError
from venire.tenancy.tenants import Tenant

# A replica's loop applies an entry for this many payloads within about 10 ms.
PAYLOADS_PER_STEP: Final = 128
_STEP_INTERVAL_S: Final = 0.001


def _merge_ranges(ranges: Iterable[range]) -> list[range]:
    merged: list[range] = []
    for item in sorted(filter(None, ranges), key=lambda item: item.start):
        if merged and item.start <= merged[-1].stop:
            merged[-1] = range(merged[-1].start, max(merged[-1].stop, item.stop))
        else:
            merged.append(item)
    return merged


class TenantSweep:
    """Covers each tenant's requests from its cursor to its cutoff at the present log time."""

    def __init__(self, ledger: Ledger, tenants: Sequence[Tenant], round_ages: RoundAges) -> None:
        self._ledger = ledger
        self._tenants = tenants
        time_ms = ledger.time_ms
        # Whether log time has reached every tenant's `erased_before_ms`.
        self.covers_all_cutoffs = all(tenant.erased_before_ms <= time_ms for tenant in tenants)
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

    async def scan_masks(self, keyring: Keyring) -> AsyncIterator[list[tuple[int, int]]]:
        """Yield lists of an `Accept`'s position and its due requests. Each fits one `Erase`."""
        find_position, masks = cache(self._find_position), []

        def read_due_mask(position: int, payload: bytes) -> int:
            due_mask = 0
            with suppress(UnreadablePayloadError):  # The payload of a `Settle` lists no tenants.
                for tenant_id, mask in keyring.open_inputs(payload).tenant_masks.items():
                    times_ms = self._times_ms.get(tenant_id)
                    if times_ms and position < find_position(times_ms.stop):
                        due_mask |= mask
            return due_mask

        for times_ms in _merge_ranges(self._times_ms.values()):
            positions = range(find_position(times_ms.start), find_position(times_ms.stop))
            for rows in self._scan_payloads(positions):
                masks += [(row[0], mask) for row in rows if (mask := read_due_mask(*row))]
                if len(masks) >= PAYLOADS_PER_STEP:
                    yield masks[:PAYLOADS_PER_STEP]
                    del masks[:PAYLOADS_PER_STEP]
                await asyncio.sleep(_STEP_INTERVAL_S)
            await asyncio.sleep(0)
        yield masks

    def store_cursors(self) -> None:
        """Record that everything from `scan_masks` is erased."""
        for tenant_id, times_ms in self._times_ms.items():
            self._ledger.tables.cursors[compute_tenant_cursor_name(tenant_id)] = times_ms.stop

    def _scan_payloads(self, positions: range) -> Iterator[list[tuple[int, bytes]]]:
        """No iterator of the store stays open between two steps."""
        while rows := [
            (int.from_bytes(key), payload)
            for key, payload in islice(
                self._ledger.tables.payloads.scan(positions), PAYLOADS_PER_STEP
            )
        ]:
            yield rows
            positions = range(rows[-1][0] + 1, positions.stop)

    def _find_position(self, time_ms: int) -> int:
        """Return the first log position after the rounds that precede `time_ms`."""
        rounds = self._ledger.tables.rounds
        numbers = range(1, self._ledger.header.round + 1)
        number = bisect_left(numbers, time_ms, key=lambda number: rounds[number].header.time_ms)
        return rounds[number].header.log_position + 1

"""Reports each tenant's requests and text by month. Every gateway publishes what it has bound."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from copy import deepcopy
from typing import Final

from msgspec.structs import replace

from venire.archive.follower import Follower
from venire.archive.retired_usage import RetiredUsage
from venire.archive.usage_counter import EntryUsage, Totals, UnpublishedUsage, add_totals
from venire.feed.errors import UnavailableError
from venire.feed.interface import RoundUpdate
from venire.feed.records import (
    WITNESS_SEPARATOR,
    SharedRecords,
    UsageRecord,
    UsageWrite,
    derive_usage_key,
)
from venire.feed.upgrades import UNPUBLISHED_USAGE_DETAIL
from venire.log.interface import RecordTooLargeError
from venire.protocol.api import MonthlyUsage, UsageReport
from venire.protocol.header import Header
from venire.runtime import run_together
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import Tenant

# The scan of a whole history can take hours, and most of its entries are already published.
_SCAN_TIMEOUT_S: Final = 5.0
# More than the gateways' interval of publication, and less than their timeout of a call.
_PUBLICATION_TIMEOUT_S: Final = 13.0
_RETIRED_INTERVAL_S: Final = 5.0
# The log keeps every version of a record, so each holds only a part of the tenants.
_SHARD_COUNT: Final = 16


def compute_shard(tenant_id: bytes) -> int:
    return tenant_id[0] % _SHARD_COUNT


class UsageMeter:
    """Usage is the sum of the shared records, and of the bindings after each record's position."""

    def __init__(self, follower: Follower, keyring: Keyring) -> None:
        self._follower = follower
        self._records = SharedRecords(follower, keyring)
        self._keys: dict[tuple[str, str, int], bytes] = {}
        self._retired = RetiredUsage(follower, self._records)
        self._unpublished = UnpublishedUsage(follower, keyring, self._is_obsolete)

    def handle_round(self, update: RoundUpdate) -> None:
        self._records.handle_round(update)
        self._unpublished.handle_round(update)

    async def run(self) -> None:
        await run_together(self._unpublished.run(), self._publish_retired_usage())

    async def _publish_retired_usage(self) -> None:
        while True:
            await asyncio.sleep(_RETIRED_INTERVAL_S)
            if not self._follower.can_write() or self._follower.is_backfilling():
                continue
            rows = [
                (position, row)
                for position, row in self._unpublished.rows.items()
                if position <= self._unpublished.position
                and self._retired.is_retired(row.gateway)
                and not self._is_published(position, row)
            ]
            if rows:
                await self._publish_first_month(rows)

    async def _publish_first_month(self, rows: list[tuple[int, EntryUsage]]) -> None:
        """Only one write follows from `rows`, because another archive may publish meanwhile."""
        key, totals, last_position = (rows[0][1].gateway, rows[0][1].month), Totals[bytes](), 0
        for position, row in rows:
            if (row.gateway, row.month) == key:
                tenant_ids = self._iterate_unpublished_tenants(position, row)
                add_totals(totals, {tenant_id: row.totals[tenant_id] for tenant_id in tenant_ids})
                last_position = max(last_position, position)
        with suppress(UnavailableError, RecordTooLargeError):
            await self._retired.publish_totals(*key, totals, position=last_position)

    async def wait_for_scan(self) -> None:
        """Raise UnavailableError if a report could still omit unpublished usage."""
        if not await self._wait_while(self._unpublished.is_scan_pending, _SCAN_TIMEOUT_S):
            raise UnavailableError("the gateway is still counting the usage of its catch-up")

    def require_erasable_payloads(self, positions: Iterable[int]) -> None:
        """Raise UnavailableError if an erasure at one of `positions` could lose a count.

        An `Accept` has its billing data in its payload, which a catch-up omits once it is erased.
        """
        if any(map(self._needs_payload, positions)):
            raise UnavailableError(UNPUBLISHED_USAGE_DETAIL)

    def find_unpublished_position(self) -> int:
        """Return the first log position whose usage may be unpublished."""
        rows, end_position = self._unpublished.rows, self._unpublished.position + 1
        positions = (item for item in sorted(rows) if not self._is_published(item, rows[item]))
        return min(next(positions, end_position), end_position)

    async def wait_for_publication(self, header: Header) -> bool:
        """Return whether the usage through `header` is published. Wait unless it is overdue."""
        age_s = (self._follower.ledger.time_ms - header.time_ms) / 1000
        return await self._wait_while(
            lambda: self.find_unpublished_position() <= header.log_position,
            _PUBLICATION_TIMEOUT_S - age_s,
        )

    async def wait_for_erasable_payloads(self, positions: Iterable[int]) -> None:
        """Like `require_erasable_payloads`, after a wait for the gateways' next publications."""
        positions = list(filter(self._needs_payload, positions))
        await self._wait_while(
            lambda: any(map(self._needs_payload, positions)), _PUBLICATION_TIMEOUT_S
        )
        self.require_erasable_payloads(positions)

    async def _wait_while(self, predicate: Callable[[], bool], timeout_s: float) -> bool:
        """Return whether `predicate` has become false."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._follower.wait_until(lambda: not predicate())
        return not predicate()

    def build_report(self, tenants: Sequence[Tenant]) -> UsageReport:
        self._unpublished.scan_entries()
        rows = [
            EntryUsage(stored.gateway, stored.value.month, totals, witness)
            for stored in self._records.iterate_values()
            if isinstance(stored.value, UsageRecord)
            for witness, totals in [
                ("", stored.value.totals),
                *stored.value.witnessed_totals.items(),
            ]
        ]
        # By tenant ID, month and gateway.
        totals: dict[bytes, defaultdict[str, Totals[str]]] = {
            tenant.tenant_id: defaultdict(dict) for tenant in tenants
        }

        def add_row(row: EntryUsage, tenant_ids: Iterable[bytes]) -> None:
            name = row.gateway + WITNESS_SEPARATOR + row.witness if row.witness else row.gateway
            for tenant_id in filter(totals.__contains__, tenant_ids):
                add_totals(totals[tenant_id][row.month], {name: row.totals[tenant_id]})

        for row in rows:
            add_row(row, row.totals)
        for position, row in self._retired.iterate_rows():
            # A gateway that was listed again has published them itself.
            add_row(row, self._iterate_later_tenants(position, row))
        for position, row in self._unpublished.rows.items():
            add_row(row, self._iterate_unpublished_tenants(position, row))
        return UsageReport(
            [
                MonthlyUsage(
                    tenant.name,
                    tenant.tenant_id.hex(),
                    month,
                    request_count=sum(count for count, _ in by_gateway.values()),
                    text_size_bytes=sum(size_bytes for _, size_bytes in by_gateway.values()),
                    by_gateway=by_gateway,
                )
                for tenant in tenants
                for month, by_gateway in sorted(totals[tenant.tenant_id].items())
            ]
        )

    def list_writes(self, gateway: str) -> list[UsageWrite]:
        """Return the new values of the records of `gateway`."""
        if not self._unpublished.scan_entries():
            return []
        writes: dict[tuple[str, int], UsageWrite] = {}
        for position, row in self._unpublished.rows.items():
            if row.gateway != gateway:
                continue
            for tenant_id in self._iterate_unpublished_tenants(position, row):
                month, shard = key = row.month, compute_shard(tenant_id)
                if key not in writes:
                    version, stored = self._get_record(gateway, month, shard)
                    record = replace(
                        deepcopy(stored or UsageRecord(month, {})),
                        position=self._unpublished.position,
                    )
                    writes[key] = UsageWrite(shard, version, record)
                record = writes[key].record
                add_totals(
                    record.witnessed_totals.setdefault(row.witness, {})
                    if row.witness
                    else record.totals,
                    {tenant_id: row.totals[tenant_id]},
                )
        return list(writes.values())

    def _get_record(self, gateway: str, month: str, shard: int) -> tuple[int, UsageRecord | None]:
        """Return the version, and no record if another gateway has written it before its owner."""
        if (key := self._keys.get((gateway, month, shard))) is None:
            key = derive_usage_key(self._records, gateway, month, shard)
            self._keys[gateway, month, shard] = key
        version, value, writer = self._records.get_value(key)
        return version, value if writer == gateway and isinstance(value, UsageRecord) else None

    def _iterate_unpublished_tenants(self, position: int, row: EntryUsage) -> Iterator[bytes]:
        if position > self._retired.get_position(row.gateway, row.month):
            yield from self._iterate_later_tenants(position, row)

    def _iterate_later_tenants(self, position: int, row: EntryUsage) -> Iterator[bytes]:
        """Yield those for which the gateway's own record ends before `position`."""
        for tenant_id in row.totals:
            _, record = self._get_record(row.gateway, row.month, compute_shard(tenant_id))
            if record is None or record.position < position:
                yield tenant_id

    def _is_published(self, position: int, row: EntryUsage) -> bool:
        return not any(self._iterate_unpublished_tenants(position, row))

    def _is_obsolete(self, position: int, row: EntryUsage) -> bool:
        """A retired gateway may be listed again, and then publishes its unpruned rows itself."""
        if position <= self._follower.ledger.get_pruned_position():
            return self._is_published(position, row)
        return not any(self._iterate_later_tenants(position, row))

    def _needs_payload(self, position: int) -> bool:
        row = self._unpublished.find_payload_row(position)
        return row is not None and not self._is_published(position, row)

"""Counts each tenant's requests and text by month. Every gateway publishes what it has bound."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime
from typing import Final, TypeAlias, TypeVar

from venire.gateway.errors import UnavailableError
from venire.gateway.store.records import SharedRecords, UsageRecord
from venire.gateway.tenancy.bindings import BilledRequest, OwnBindings
from venire.gateway.tenancy.directory import TenantDirectory
from venire.ledger.ledger import CompletedRound
from venire.protocol.api import MonthlyUsage, UsageReport

Key = TypeVar("Key")
# The requests and their bytes of text.
_Totals: TypeAlias = dict[Key, tuple[int, int]]

_PUBLISH_INTERVAL_S: Final = 10.0
# The log keeps every version of a record, so each holds only a part of the tenants.
_SHARD_COUNT: Final = 16


class UsageMeter:
    def __init__(
        self,
        gateway_name: str,
        records: SharedRecords,
        tenant_directory: TenantDirectory,
        bindings: OwnBindings,
    ) -> None:
        self._bindings = bindings
        self._tenant_directory = tenant_directory
        self._gateway_name = gateway_name
        self._records = records
        # By record key: the increments since the last write, and a write that is not yet confirmed.
        self._increments: dict[bytes, UsageRecord] = {}
        self._writes: dict[bytes, tuple[int, UsageRecord]] = {}
        self._lock = asyncio.Lock()

    def handle_round(self, completed: CompletedRound) -> None:
        self._record_requests(self._bindings.take_round_bindings(completed))

    def _record_requests(self, requests: Iterable[BilledRequest]) -> None:
        sizes: defaultdict[bytes, list[int]] = defaultdict(list)
        for request in requests:
            sizes[request.tenant_id].append(request.text_size_bytes)
        for tenant_id, sizes_bytes in sizes.items():
            month = f"{datetime.fromtimestamp(self._bindings.time_ms / 1000, UTC):%Y-%m}"
            label = f"usage/{self._gateway_name}/{month}/{tenant_id[0] % _SHARD_COUNT}".encode()
            key = self._records.derive_key(label, is_owned=True)
            increment = self._increments.setdefault(key, UsageRecord(month, {}))
            _add_totals(increment.totals, {tenant_id: (len(sizes_bytes), sum(sizes_bytes))})

    def build_report(self, tenant_id: bytes | None) -> UsageReport:
        """Report on one tenant, or on all for None."""
        unconfirmed = [
            increment
            for key, (version, increment) in self._writes.items()
            if self._get_own_version(key) == version
        ]
        records = [(stored.gateway, stored.value) for stored in self._records.iterate_values()]
        records += (
            (self._gateway_name, item) for item in (*unconfirmed, *self._increments.values())
        )
        # By tenant ID, month and gateway.
        totals: defaultdict[bytes, dict[str, _Totals[str]]] = defaultdict(dict)
        for gateway, record in records:
            if isinstance(record, UsageRecord):
                for counted_id, counts in record.totals.items():
                    if tenant_id in (None, counted_id):
                        _add_totals(
                            totals[counted_id].setdefault(record.month, {}), {gateway: counts}
                        )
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
                for tenant in self._tenant_directory.tenants
                for month, by_gateway in sorted(totals[tenant.tenant_id].items())
            ]
        )

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_PUBLISH_INTERVAL_S)
            await self.publish_usage()

    async def publish_usage(self) -> None:
        self._record_requests(self._bindings.take_stored_bindings())
        if self._records.is_shared():
            async with self._lock:
                await asyncio.gather(*map(self._write_record, self._increments | self._writes))

    def _get_own_version(self, key: bytes) -> int:
        """Return 0 if another gateway has written `key` before its owner."""
        stored = self._records.get_value(key)
        return stored.version if stored.gateway == self._gateway_name else 0

    async def _write_record(self, key: bytes) -> None:
        """An unconfirmed write is repeated unchanged, so that it counts exactly once."""
        (version, stored, _), own_version = self._records.get_value(key), self._get_own_version(key)
        if key not in self._writes:
            self._writes[key] = own_version, self._increments.pop(key)
        previous_version, increment = self._writes[key]
        totals = dict(stored.totals) if own_version and isinstance(stored, UsageRecord) else {}
        _add_totals(totals, increment.totals)
        with suppress(UnavailableError):
            if own_version != previous_version or await self._records.put_value(
                key, UsageRecord(increment.month, totals), previous_version=version
            ):
                del self._writes[key]


def _add_totals(totals: _Totals[Key], addends: _Totals[Key]) -> None:
    for key, (request_count, size_bytes) in addends.items():
        total_count, total_size_bytes = totals.get(key, (0, 0))
        totals[key] = total_count + request_count, total_size_bytes + size_bytes

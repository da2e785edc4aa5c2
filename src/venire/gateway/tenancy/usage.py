"""Counts each tenant's requests and text by month. Every gateway publishes what it has bound."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime
from typing import Final

from venire.gateway.errors import UnavailableError
from venire.gateway.executor.request import Request
from venire.gateway.store.records import SharedRecords, UsageRecord
from venire.gateway.tenancy.directory import TenantDirectory
from venire.protocol.api import MonthlyUsage, UsageReport

_PUBLISH_INTERVAL_S: Final = 10.0
# The log keeps every version of a record, so each holds only a part of the tenants.
_SHARD_COUNT: Final = 16


class UsageMeter:
    def __init__(
        self, gateway_name: str, records: SharedRecords, tenant_directory: TenantDirectory
    ) -> None:
        self._tenant_directory = tenant_directory
        self._gateway_name = gateway_name
        self._records = records
        # By label: the increments since the last write, and a write that is not yet confirmed.
        self._increments: dict[bytes, UsageRecord] = {}
        self._writes: dict[bytes, tuple[int, UsageRecord]] = {}
        self._lock = asyncio.Lock()

    def record_requests(self, requests: Iterable[Request], *, time_ms: int) -> None:
        sizes: defaultdict[bytes, list[int]] = defaultdict(list)
        for request in requests:
            sizes[request.tenant_id].append(len(request.text))
        for tenant_id, sizes_bytes in sizes.items():
            month = f"{datetime.fromtimestamp(time_ms / 1000, UTC):%Y-%m}"
            label = f"usage/{self._gateway_name}/{month}/{tenant_id[0] % _SHARD_COUNT}".encode()
            increment = self._increments.setdefault(label, UsageRecord(month, {}))
            _add_totals(increment.totals, {tenant_id: (len(sizes_bytes), sum(sizes_bytes))})

    def build_report(self, tenant_id: bytes | None) -> UsageReport:
        """Report on one tenant, or on all for None."""
        unconfirmed = [
            increment
            for label, (version, increment) in self._writes.items()
            if self._records.get_value(label).version == version
        ]
        months: defaultdict[str, dict[bytes, tuple[int, int]]] = defaultdict(dict)
        published = (stored.value for stored in self._records.iterate_values())
        for record in (*published, *unconfirmed, *self._increments.values()):
            if isinstance(record, UsageRecord):
                _add_totals(months[record.month], record.totals)
        return UsageReport(
            [
                MonthlyUsage(tenant.name, tenant.tenant_id.hex(), month, *totals[tenant.tenant_id])
                for tenant in self._tenant_directory.tenants
                if tenant_id in (None, tenant.tenant_id)
                for month, totals in sorted(months.items())
                if tenant.tenant_id in totals
            ]
        )

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_PUBLISH_INTERVAL_S)
            await self.publish_usage()

    async def publish_usage(self) -> None:
        if self._records.is_shared():
            async with self._lock:
                await asyncio.gather(*map(self._write_record, self._increments | self._writes))

    async def _write_record(self, label: bytes) -> None:
        """An unconfirmed write is repeated unchanged, so that it counts exactly once."""
        version, stored, _ = self._records.get_value(label)
        if label not in self._writes:
            self._writes[label] = version, self._increments.pop(label)
        previous_version, increment = self._writes[label]
        with suppress(UnavailableError):
            if version == previous_version:
                totals = dict(stored.totals) if isinstance(stored, UsageRecord) else {}
                _add_totals(totals, increment.totals)
                record = UsageRecord(increment.month, totals)
                await self._records.put_value(label, record, previous_version=version)
            del self._writes[label]


def _add_totals(
    totals: dict[bytes, tuple[int, int]], addends: dict[bytes, tuple[int, int]]
) -> None:
    for tenant_id, (request_count, size_bytes) in addends.items():
        total_count, total_size_bytes = totals.get(tenant_id, (0, 0))
        totals[tenant_id] = total_count + request_count, total_size_bytes + size_bytes

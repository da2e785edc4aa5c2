"""The network's tenants: the union of all gateways' tenants files, which each one publishes."""

import asyncio
import logging
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from venire.gateway.errors import UnavailableError
from venire.gateway.store.interface import Store
from venire.gateway.store.records import SharedRecords, TenantsRecord
from venire.gateway.tenants import Tenant, TenantsError, list_tenants, merge_tenants
from venire.runtime import run_together

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S: Final = 0.2


class TenantDirectory:
    def __init__(self, tenants_path: Path, store: Store, records: SharedRecords) -> None:
        self._tenants_path = tenants_path
        self._store = store
        self._records = records
        self._file_version = self._read_file_version()
        self._file_tenants = list_tenants(tenants_path)
        self._sources: object = None
        self._merge_sources()

    def list_tenants(self) -> list[Tenant]:
        self._merge_sources()
        return self.tenants

    def get_rate_limit(self, tenant_id: bytes) -> int | None:
        return self._rate_limits.get(tenant_id)

    async def run(self) -> None:
        await run_together(self._follow_sources(), self._publish_file())

    async def _follow_sources(self) -> None:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            try:
                if (file_version := self._read_file_version()) != self._file_version:
                    self._file_version = file_version
                    self._file_tenants = list_tenants(self._tenants_path)
            except (OSError, TenantsError) as error:
                logger.error("keeping the previous API keys", extra={"error": error})
            self._merge_sources()

    async def _publish_file(self) -> None:
        name, published_tenants = self._store.name, None
        label = f"tenants/{name}".encode()
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            file_tenants = self._file_tenants
            if file_tenants is published_tenants or not (
                self._store.is_current() and self._records.is_shared()
            ):
                continue
            version, stored = self._records.get_value(label)
            previous = stored.tenants if isinstance(stored, TenantsRecord) else []
            # An older copy of the file thus undoes no revocation.
            record = TenantsRecord(name, merge_tenants([*file_tenants, *_remove_keys(previous)]))
            with suppress(UnavailableError):
                if record.tenants == previous or await self._records.put_value(
                    label, record, previous_version=version
                ):
                    published_tenants = file_tenants

    def _read_file_version(self) -> tuple[int, int, int] | None:
        with suppress(FileNotFoundError):
            metadata = self._tenants_path.stat()
            return metadata.st_ino, metadata.st_ctime_ns, metadata.st_size
        return None

    def _merge_sources(self) -> None:
        records = [
            item for item in self._records.iterate_values() if isinstance(item, TenantsRecord)
        ]
        peer_names = {spec.name for spec in self._store.get_epoch().policy.gateways}
        peer_names.discard(self._store.name)
        if (sources := (self._file_tenants, records, peer_names)) == self._sources:
            return
        self._sources, tenants = sources, list(self._file_tenants)
        for record in records:
            # The keys of a retired gateway's file end with it. Its revocations and settings stay.
            tenants += (
                record.tenants if record.gateway in peer_names else _remove_keys(record.tenants)
            )
        self.tenants = merge_tenants(tenants)
        self._rate_limits = {item.tenant_id: item.requests_per_minute for item in self.tenants}


def _remove_keys(tenants: list[Tenant]) -> list[Tenant]:
    return [replace(tenant, keys=[]) for tenant in tenants]

"""Writes this gateway's usage records, whose new values its source computes."""

import asyncio
from contextlib import suppress
from typing import Final

import msgspec

from venire.feed.calls import ListUsageWrites
from venire.feed.errors import RequestError
from venire.feed.records import SharedRecords, UsageWrite, derive_usage_key
from venire.gateway.source.calls import RemoteCalls
from venire.log.interface import RecordTooLargeError

_PUBLISH_INTERVAL_S: Final = 10.0


class UsagePublisher:
    """Keeps no state. Each write is a compare-and-set, so a stale or repeated one has no effect."""

    def __init__(self, gateway_name: str, records: SharedRecords, operations: RemoteCalls) -> None:
        self._gateway_name = gateway_name
        self._records = records
        self._operations = operations

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_PUBLISH_INTERVAL_S)
            await self.publish_usage()

    async def publish_usage(self) -> None:
        with suppress(RequestError, msgspec.DecodeError, UnicodeError):
            body = await self._operations.perform_operation(
                ListUsageWrites(self._gateway_name), is_authenticated=True
            )
            writes = msgspec.msgpack.decode(body, type=list[UsageWrite])
            await asyncio.gather(*map(self._write_record, writes))

    async def _write_record(self, write: UsageWrite) -> None:
        key = derive_usage_key(self._records, self._gateway_name, write.record.month, write.shard)
        with suppress(RequestError, RecordTooLargeError):
            await self._records.put_value(
                key, write.record, previous_version=write.previous_version
            )

"""The counts that a retired gateway did not publish. Any archive publishes them in its place."""

from collections.abc import Iterator
from copy import deepcopy
from typing import NamedTuple, TypeAlias

from venire.archive.follower import Follower
from venire.archive.usage_counter import EntryUsage, Totals, add_totals
from venire.feed.records import WITNESS_SEPARATOR, RetiredUsageRecord, SharedRecords

# A retired gateway and a month.
_Key: TypeAlias = tuple[str, str]


class _StoredRecord(NamedTuple):
    record: RetiredUsageRecord
    writer: str


class RetiredUsage:
    """Each record includes the previous one, so only that with the highest position counts.

    A record of a listed gateway is ignored until its position is pruned. Otherwise one gateway
    could hide another's counts.
    """

    def __init__(self, follower: Follower, records: SharedRecords) -> None:
        self._follower = follower
        self._records = records
        self._round = -1
        self._latest_records: dict[_Key, _StoredRecord] = {}

    def is_retired(self, gateway: str) -> bool:
        return not self._follower.get_epoch().policy.has_gateway(gateway)

    def get_position(self, gateway: str, month: str) -> int:
        """Return the log position through which the counts of `gateway` are published, or 0."""
        stored = self._get_latest_records().get((gateway, month))
        return stored.record.position if stored else 0

    def iterate_rows(self) -> Iterator[tuple[int, EntryUsage]]:
        """Yield each with the position of its record."""
        for record, writer in self._get_latest_records().values():
            for witness, totals in record.witnessed_totals.items():
                names = WITNESS_SEPARATOR.join(dict.fromkeys([witness, writer]))
                yield record.position, EntryUsage(record.gateway, record.month, totals, names)

    async def publish_totals(
        self, gateway: str, month: str, totals: Totals[bytes], *, position: int
    ) -> None:
        """`totals` are the counts after `get_position`, through `position`."""
        name, stored = self._follower.name, self._get_latest_records().get((gateway, month))
        witnessed_totals = deepcopy(stored.record.witnessed_totals) if stored else {}
        add_totals(witnessed_totals.setdefault(name, {}), totals)
        label = f"retired-usage/{gateway}/{month}".encode()
        key = self._records.derive_key(label, owner=name)
        await self._records.put_value(
            key,
            RetiredUsageRecord(gateway, month, position, witnessed_totals),
            previous_version=self._records.get_value(key).version,
        )

    def _get_latest_records(self) -> dict[_Key, _StoredRecord]:
        if self._round != (round_number := self._follower.ledger.header.round):
            pruned_position = self._follower.ledger.get_pruned_position()
            candidates = [
                _StoredRecord(stored.value, stored.gateway)
                for stored in self._records.iterate_values()
                if isinstance(stored.value, RetiredUsageRecord)
                and (
                    self.is_retired(stored.value.gateway)
                    or stored.value.position <= pruned_position
                )
            ]
            candidates.sort(key=lambda item: (item.record.position, item.writer))
            self._round = round_number
            self._latest_records = {
                (item.record.gateway, item.record.month): item for item in candidates
            }
        return self._latest_records

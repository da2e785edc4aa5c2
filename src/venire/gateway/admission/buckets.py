"""Derives every tenant's token bucket from the gateways' `RateRecord`s. No I/O.

Each view adds the latest records to a base that lacks at most one record of each gateway. That is
usually the previous view. After a restart or a missed record, it is another gateway's snapshot.
Without one, every bucket is assumed to be as empty as the emptiest. Tokens are measured in the time
in which a bucket refills them.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Set
from operator import itemgetter
from typing import Final, NamedTuple

from venire.clock import MAX_ROUND_TIME_LAG_MS
from venire.feed.records import RateRecord

CAPACITY_US: Final = 60_000_000
# After this time a record's holds end. They count as spent, because its gateway may have crashed.
HOLD_DURATION_US: Final = 10_000_000
# How long a gateway waits for a snapshot, before it keeps its estimate.
_SNAPSHOT_TIMEOUT_US: Final = 2_000_000


class StoredRecord(NamedTuple):
    version: int
    record: RateRecord


class _Claim(NamedTuple):
    priority: tuple[int, str]  # Its time and its gateway.
    size_us: int


class _Base(NamedTuple):
    revisions: Mapping[str, int]
    full_times_us: Mapping[bytes, int]
    estimate_end_us: int = 0

    def can_add_records(self, records: Mapping[str, StoredRecord]) -> bool:
        return all(
            item.version <= self.revisions.get(name, 0) // 2 + 1 for name, item in records.items()
        )


def list_holds(record: RateRecord, tenant_ids: Collection[bytes]) -> dict[bytes, int]:
    return {key: size_us for key in tenant_ids if (size_us := record.get_hold_us(key))}


class SharedBuckets:
    """The view of the gateway `name`, without its own holds and unpublished tokens."""

    def __init__(
        self,
        name: str,
        records: Mapping[str, StoredRecord],
        *,
        listed_names: Set[str],
        tenant_ids: Collection[bytes],
        now_us: int,
        round_time_us: float = math.inf,
        previous: "SharedBuckets | None" = None,
    ) -> None:
        """No hold expires after `round_time_us`, because a later round may have replaced it."""
        self._name = name
        self.records, self.tenant_ids = records, tenant_ids
        # By gateway: twice the version of its record, plus 1 if the holds have counted as spent.
        self.revisions: dict[str, int] = {}
        # When the next hold ends, which outdates this view.
        self.expiry_time_us = now_us + HOLD_DURATION_US
        # By tenant ID: the other gateways' claims, and their holds in excess of the default.
        self.claims: defaultdict[bytes, list[_Claim]] = defaultdict(list)
        self._extra_holds_us: Counter[bytes] = Counter()
        self._default_hold_us = 0
        # This gateway's estimate of log time may lag, so the records' own times bound the debts.
        latest_time_us = max([now_us, *(record.time_us for _, record in records.values())])
        self._max_time_us = min(latest_time_us, now_us + 1000 * MAX_ROUND_TIME_LAG_MS) + CAPACITY_US
        base = self._choose_base(previous, listed_names, now_us)
        # Until this time, `full_times_us` is only an upper bound, which a snapshot would replace.
        self.estimate_end_us = base.estimate_end_us
        debits = []
        for gateway, (version, record) in records.items():
            base_revision = base.revisions.get(gateway, 0)
            expiry_time_us = record.time_us + HOLD_DURATION_US
            is_charged = base_revision == 2 * version + 1
            has_expired = gateway != name and expiry_time_us <= min(now_us, round_time_us)
            self.revisions[gateway] = 2 * version + (is_charged or has_expired)
            if base_revision < 2 * version:
                debits.append((record.time_us - record.debit_age_us, record.spent_us))
            if has_expired and not is_charged:
                debits.append((expiry_time_us, list_holds(record, tenant_ids)))
            elif gateway != name and not is_charged:
                self._add_holds(gateway, record)
                self.expiry_time_us = min(self.expiry_time_us, expiry_time_us)
        # By tenant ID: when its bucket is full again.
        self.full_times_us = dict(base.full_times_us)
        for time_us, sizes_us in sorted(debits, key=itemgetter(0)):
            for key, size_us in sizes_us.items():
                if key not in tenant_ids:
                    continue
                full_time_us = max(self.full_times_us.get(key, 0), time_us) + size_us
                self.full_times_us[key] = min(full_time_us, self._max_time_us)

    def get_debt_us(self, tenant_id: bytes, now_us: int) -> int:
        return max(self.full_times_us.get(tenant_id, 0) - now_us, 0)

    def get_held_us(self, tenant_id: bytes) -> int:
        return self._default_hold_us + self._extra_holds_us[tenant_id]

    def sum_claims_us(self, tenant_id: bytes, *, before_time_us: int | None = None) -> int:
        """Sum all claims, or those that win against one of this gateway at `before_time_us`."""
        return sum(
            claim.size_us
            for claim in self.claims.get(tenant_id, ())
            if before_time_us is None or claim.priority < (before_time_us, self._name)
        )

    def _choose_base(
        self, previous: "SharedBuckets | None", listed_names: Set[str], now_us: int
    ) -> _Base:
        base = _Base({}, {})
        if previous and previous.revisions.keys() <= listed_names:
            base = _Base(previous.revisions, previous.full_times_us, previous.estimate_end_us)
        elif previous:  # A retired gateway may have emptied the buckets.
            base = _Base(previous.revisions, {})
        is_usable = base.can_add_records(self.records)
        if is_usable and now_us >= base.estimate_end_us:
            return base
        for _, record in self.records.values():
            if (snapshot := record.snapshot) and snapshot.revisions.keys() <= listed_names:
                full_times_us = {
                    key: min(record.time_us + debt_us, self._max_time_us)
                    for key, debt_us in snapshot.debts_us.items()
                    if key in self.tenant_ids
                }
                if (other := _Base(snapshot.revisions, full_times_us)).can_add_records(
                    self.records
                ):
                    return other
        if is_usable:
            return base
        # The record that was built from the longest prefix of the log lacks only the latest ones.
        time_us = max(record.time_us + record.max_debt_us for _, record in self.records.values())
        return _Base(
            {name: 2 * (item.version - 1) for name, item in self.records.items()},
            dict.fromkeys(self.tenant_ids, min(time_us, self._max_time_us)),
            now_us + _SNAPSHOT_TIMEOUT_US,
        )

    def _add_holds(self, gateway: str, record: RateRecord) -> None:
        self._default_hold_us += record.default_hold_us
        for tenant_id, hold in record.holds.items():
            self._extra_holds_us[tenant_id] += hold.size_us - record.default_hold_us
            if hold.claim_us and tenant_id in self.tenant_ids:
                self.claims[tenant_id].append(_Claim((hold.claim_time_us, gateway), hold.claim_us))

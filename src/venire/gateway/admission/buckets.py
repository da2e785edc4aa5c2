"""Computes every tenant's token bucket from the latest `RateRecord` of each gateway. No I/O.

A gateway writes its next record only once it has seen its previous one in the log. So the record
that was built from the longest prefix of the log lacks at most the latest record of each gateway,
and no reader needs any history. Tokens are measured in the time in which a bucket refills them.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Set
from operator import itemgetter
from typing import Final, NamedTuple

from venire.feed.records import RateRecord

CAPACITY_US: Final = 60_000_000
# After this time a record's holds end. They count as spent, because its gateway may have crashed.
HOLD_DURATION_US: Final = 10_000_000


class StoredRecord(NamedTuple):
    version: int
    record: RateRecord


class _Claim(NamedTuple):
    priority: tuple[int, str]  # Its time and its gateway.
    size_us: int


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
    ) -> None:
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

        def rank_record(record: RateRecord) -> tuple[int, int]:
            revisions = [record.revisions.get(gateway, 0) for gateway in records]
            return sum(revision // 2 for revision in revisions), sum(revisions)

        # A retired gateway may have emptied the buckets in every record that includes its own.
        bases = [
            item.record for item in records.values() if item.record.revisions.keys() <= listed_names
        ]
        base = max(bases, key=rank_record, default=None)
        debits = [(base.time_us, base.debts_us)] if base else []
        later_debits = []
        for gateway, (version, record) in records.items():
            base_revision = base.revisions.get(gateway, 0) if base else 0
            expiry_time_us = record.time_us + HOLD_DURATION_US
            is_charged = base_revision > 2 * version
            has_expired = gateway != name and expiry_time_us <= now_us
            self.revisions[gateway] = 2 * version + (is_charged or has_expired)
            if base_revision < 2 * version:
                later_debits.append((record.time_us, record.spent_us))
            if has_expired and not is_charged:
                later_debits.append((expiry_time_us, list_holds(record, tenant_ids)))
            elif gateway != name and not is_charged:
                self._add_holds(gateway, record)
                self.expiry_time_us = min(self.expiry_time_us, expiry_time_us)
        # By tenant ID: when its bucket is full again.
        self.full_times_us: dict[bytes, int] = {}
        for time_us, sizes_us in debits + sorted(later_debits, key=itemgetter(0)):
            for key, size_us in sizes_us.items():
                full_time_us = max(self.full_times_us.get(key, 0), time_us) + size_us
                self.full_times_us[key] = min(full_time_us, now_us + CAPACITY_US)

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

    def _add_holds(self, gateway: str, record: RateRecord) -> None:
        self._default_hold_us += record.default_hold_us
        for tenant_id, hold in record.holds.items():
            self._extra_holds_us[tenant_id] += hold.size_us - record.default_hold_us
            if hold.claim_us and tenant_id in self.tenant_ids:
                self.claims[tenant_id].append(_Claim((hold.claim_time_us, gateway), hold.claim_us))

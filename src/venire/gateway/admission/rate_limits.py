"""Tenants' rate limits. Gateways lease submission tokens from one bucket in a shared record."""

import math
import time
from collections import Counter
from typing import Final, NamedTuple

from venire.feed.errors import OverloadedError
from venire.feed.interface import Store
from venire.feed.records import RateRecord, SharedRecords
from venire.feed.tenant_directory import TenantDirectory
from venire.transport.rates import TokenBucket

_MINUTE_MS: Final = 60_000
# A client may poll each request that it submits this many times, at each gateway.
_READS_PER_SUBMISSION: Final = 10
# The gateways together lease this share of a minute's tokens in advance, so that requests seldom
# wait for a lease. A burst can exceed the limit by as much.
_RESERVE_SHARE: Final = 0.05


class _SharedBucket(NamedTuple):
    version: int
    full_time_ms: float
    token_count: float


class RateLimits:
    def __init__(
        self, store: Store, records: SharedRecords, tenant_directory: TenantDirectory
    ) -> None:
        self._store = store
        self._records = records
        self._tenant_directory = tenant_directory
        # By tenant ID and limit, so that a changed limit discards the tokens of the previous one.
        self._leased_counts: Counter[tuple[bytes, int]] = Counter()
        self._read_buckets: dict[tuple[bytes, int], TokenBucket] = {}

    def take_read_token(self, tenant_id: bytes) -> None:
        if (limit := self._tenant_directory.get_rate_limit(tenant_id)) is None:
            return
        limit *= _READS_PER_SUBMISSION
        bucket = self._read_buckets.setdefault(
            (tenant_id, limit), TokenBucket(tokens_per_second=limit / 60, capacity=limit)
        )
        if not bucket.take_token(time.monotonic()):
            raise _build_error(limit, "reads", missing_count=1 - bucket.token_count)

    def take_submission_token(self, tenant_id: bytes, count: int = 1) -> bool:
        """Take `count` tokens or none. Return False if a lease is needed first.

        Raise OverloadedError if that lease would be too small.
        """
        if (limit := self._tenant_directory.get_rate_limit(tenant_id)) is None:
            return True
        if count > limit:
            raise OverloadedError(
                f"the call has {count} new texts, so it can never fit the tenant's limit of "
                f"{limit} requests per minute: split it",
                _MINUTE_MS // 1000,
            )
        required_count = count - self._leased_counts[tenant_id, limit]
        if required_count <= 0:
            self._leased_counts[tenant_id, limit] -= count
            return True
        if (missing_count := self._count_missing_tokens(tenant_id, limit, required_count)) > 0:
            raise _build_error(limit, "requests", missing_count=missing_count)
        return False

    def has_surplus(self, tenant_id: bytes) -> bool:
        """Return whether this gateway holds more tokens than its reserve."""
        if (limit := self._tenant_directory.get_rate_limit(tenant_id)) is None:
            return False
        return self._leased_counts[tenant_id, limit] > self._compute_reserve(limit)

    def needs_lease(self, tenant_id: bytes) -> bool:
        """Return whether half of this gateway's reserve is used, and can be replaced."""
        limit = self._tenant_directory.get_rate_limit(tenant_id)
        return (
            limit is not None
            and 2 * self._leased_counts[tenant_id, limit] < self._compute_reserve(limit)
            and self._count_missing_tokens(tenant_id, limit) <= 0
        )

    async def lease_tokens(self, tenant_id: bytes, request_count: int) -> None:
        """Try once to hold tokens for `request_count` requests and the reserve, and no more."""
        if (limit := self._tenant_directory.get_rate_limit(tenant_id)) is None:
            return
        bucket = self._read_bucket(tenant_id, limit)
        required_count = request_count + self._compute_reserve(limit)
        available_count = max(int(bucket.token_count), 0)
        count = min(required_count - self._leased_counts[tenant_id, limit], available_count)
        if not count:
            return
        # If the write is not confirmed, neither leased nor returned tokens may be used.
        self._leased_counts[tenant_id, limit] += min(count, 0)
        record = RateRecord(max(bucket.full_time_ms + count * _MINUTE_MS / limit, 0))
        is_written = await self._records.put_value(
            self._derive_key(tenant_id), record, previous_version=bucket.version
        )
        self._leased_counts[tenant_id, limit] += max(count if is_written else -count, 0)

    def _compute_reserve(self, limit: int) -> int:
        return int(limit * _RESERVE_SHARE / len(self._store.get_epoch().policy.gateways))

    def _count_missing_tokens(self, tenant_id: bytes, limit: int, required_count: int = 1) -> float:
        """A lease has a minimum size, which bounds the appends of a tenant above its limit."""
        min_count = max(required_count, self._compute_reserve(limit) // 2)
        return min_count - self._read_bucket(tenant_id, limit).token_count

    def _read_bucket(self, tenant_id: bytes, limit: int) -> _SharedBucket:
        version, record, gateway = self._records.get_value(self._derive_key(tenant_id))
        if not self._store.get_epoch().policy.has_gateway(gateway):
            record = None  # A retired gateway may have emptied the bucket for years.
        time_ms = self._store.estimate_log_time_ms()
        full_time_ms = max(record.full_time_ms if isinstance(record, RateRecord) else 0, time_ms)
        return _SharedBucket(
            version, full_time_ms, limit * (1 - (full_time_ms - time_ms) / _MINUTE_MS)
        )

    def _derive_key(self, tenant_id: bytes) -> bytes:
        return self._records.derive_key(b"rate/" + tenant_id)


def _build_error(limit: int, unit: str, *, missing_count: float) -> OverloadedError:
    detail = f"the tenant exceeded its limit of {limit} {unit} per minute"
    return OverloadedError(detail, math.ceil(min(missing_count * 60 / limit, 60)))

"""Tenants' rate limits: one token bucket per tenant for all gateways, and one record per gateway.

A gateway's record announces a *hold* on each bucket: the tokens that it may spend before its next
record. It spends them only after it has seen that record in the log, and only while the bucket also
covers the other gateways' holds. Of any two gateways, the one that wrote later sees the other's
hold, so no token is spent twice. The default hold serves a tenant below its limit without a wait.
A larger burst *claims* more, and the other gateways then reduce their holds.

See journal/rate-limits.md.
"""

import asyncio
import math
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Final

from venire.feed.errors import OverloadedError, RequestError, UnavailableError
from venire.feed.interface import RoundUpdate
from venire.feed.read_limits import ReadLimits, build_limit_error
from venire.feed.records import BucketSnapshot, RateRecord, SharedRecords, TokenHold
from venire.feed.tenant_directory import TenantDirectory
from venire.feed.upgrades import has_old_rules
from venire.gateway.admission.buckets import (
    CAPACITY_US,
    HOLD_DURATION_US,
    SharedBuckets,
    StoredRecord,
    list_holds,
)
from venire.gateway.source.rounds import RemoteStore
from venire.log.interface import RecordTooLargeError
from venire.runtime import run_together, sleep_aligned

# A gateway's default hold, which is also what its crash costs a tenant, and that of all gateways.
_MAX_DEFAULT_HOLD_US: Final = CAPACITY_US // 10
_MAX_TOTAL_DEFAULT_HOLD_US: Final = CAPACITY_US // 2
# During a claim, the holds shrink with fewer unclaimed tokens, and cover at most 2/3 of them.
_AMPLE_TOKENS_US: Final = 3 * _MAX_TOTAL_DEFAULT_HOLD_US // 2
# A gateway writes its record at the first interval, and at the second while holds must change.
WRITE_INTERVAL_S: Final = 3.0
MIN_WRITE_INTERVAL_S: Final = 0.2
_POLL_INTERVAL_S: Final = 0.05
_MIN_SNAPSHOT_INTERVAL_US: Final = 1_000_000
# It covers the claim's write and the other gateways' writes, also across continents.
_CLAIM_TIMEOUT_US: Final = 3_000_000
# Granted tokens stay claimed for this long after a submission, while others are still queued.
_GRANT_DURATION_US: Final = 300_000
# The gateways' estimates of log time can differ by a signer's tick.
_CLOCK_MARGIN_US: Final = 300_000


@dataclass(slots=True)
class _Claim:
    time_us: int
    size_us: int = 0
    release_time_us: int = 0
    # The keys of the waiting submissions, and the tokens that they need.
    request_keys: set[bytes] = field(default_factory=set)
    demand_us: int = 0
    min_cost_us: int = 0  # Of one of them.
    # Its result is the error of those submissions, or None if they may try again.
    future: asyncio.Future[RequestError | None] | None = None

    def wake_submissions(self, now_us: int, error: RequestError | None = None) -> None:
        if self.future and not self.future.done():
            self.future.set_result(error)
        self.request_keys, self.demand_us, self.future = set(), 0, None
        self.release_time_us = now_us + _GRANT_DURATION_US


def derive_rate_key(records: SharedRecords, gateway: str) -> bytes:
    return records.derive_key(f"rate-2/{gateway}".encode(), owner=gateway)


class RateLimits:
    def __init__(
        self, store: RemoteStore, records: SharedRecords, tenant_directory: TenantDirectory
    ) -> None:
        self._store = store
        self._records = records
        self._tenant_directory = tenant_directory
        self._read_limits = ReadLimits(tenant_directory)
        self._record_keys: dict[str, bytes] = {}
        self._buckets = SharedBuckets(store.name, {}, listed_names=set(), tenant_ids=(), now_us=0)
        # The stored record, unless this process has no count of what was spent under it.
        self._confirmed: StoredRecord | None = None
        self._unconfirmed: StoredRecord | None = None  # The record that is being written.
        self._spent_us: Counter[bytes] = Counter()  # By tenant ID, since the stored record.
        self._debit_time_us = 0  # That of the next record.
        self._claims: dict[bytes, _Claim] = {}
        self._write_event = asyncio.Event()
        self._write_lock = asyncio.Lock()
        self._snapshot_time_us = 0  # When this gateway last wrote one.
        self._is_draining = False

    def take_read_token(self, tenant_id: bytes) -> None:
        self._read_limits.take_token(tenant_id)

    def take_submission_tokens(self, tenant_id: bytes, request_key: bytes, count: int) -> bool:
        """Take `count` tokens or none. Return False if the caller must `wait_for_tokens` first.

        Raise OverloadedError if the bucket has too few. Submissions with one `request_key` share
        their claim.
        """
        if (limit := self._tenant_directory.rate_limits.get(tenant_id)) is None:
            return True
        if count > limit:
            raise OverloadedError(
                f"the call has {count} new texts, so it can never fit the tenant's limit of "
                f"{limit} requests per minute: split it",
                CAPACITY_US // 1_000_000,
            )
        cost_us, now_us = count * CAPACITY_US // limit, self._read_time_us()
        claim = self._claims.get(tenant_id)
        if cost_us <= self._count_usable_tokens(tenant_id, now_us):
            written_us = (
                self._unconfirmed.record.spent_us.get(tenant_id, 0) if self._unconfirmed else 0
            )
            unwritten_us = self._spent_us[tenant_id] - written_us
            self._debit_time_us = max(self._debit_time_us, now_us - unwritten_us)
            self._spent_us[tenant_id] += cost_us
            if claim:
                claim.size_us = max(claim.size_us - cost_us, claim.demand_us)
                claim.release_time_us = now_us + _GRANT_DURATION_US
            if 2 * self._count_own_tokens(tenant_id, now_us) < self._spent_us[tenant_id]:
                self._write_event.set()
            return True
        claim = claim or _Claim(now_us)
        if request_key not in claim.request_keys:
            # Another gateway may withdraw its claim, so only spent tokens are a reason to reject.
            available_us = self._count_tokens(tenant_id, now_us) - claim.demand_us
            if cost_us > available_us and not self._is_estimating(now_us):
                raise build_limit_error(limit, "requests", delay_s=(cost_us - available_us) / 1e6)
            claim.request_keys.add(request_key)
            claim.min_cost_us = min(claim.min_cost_us, cost_us) if claim.demand_us else cost_us
            claim.demand_us += cost_us
            claim.size_us = self._compute_claim_size_us(tenant_id, claim, now_us)
            self._claims[tenant_id] = claim
            self._write_event.set()
        return False

    async def wait_for_tokens(self, tenant_id: bytes) -> None:
        """Return once the submissions that got False should try again, or raise their error."""
        if (claim := self._claims.get(tenant_id)) and claim.request_keys:
            claim.future = claim.future or asyncio.get_running_loop().create_future()
            if error := await claim.future:
                raise error

    def handle_round(self, update: RoundUpdate) -> None:
        """A record has only changes, so none may be skipped when rounds arrive in a burst."""
        if self._tenant_directory.rate_limits:
            self._load_records(1000 * update.completed.header.time_ms)

    async def release_holds(self) -> None:
        """Called before a shutdown, so that the holds do not count as spent."""
        self._is_draining = True
        await self._write_record()

    async def run(self) -> None:
        await run_together(self._follow_records(), self._write_records())

    async def _follow_records(self) -> None:
        while True:
            has_limits = self._claims or self._tenant_directory.rate_limits
            await sleep_aligned(_POLL_INTERVAL_S * (1 if has_limits else 2))
            if self._claims or self._is_active():
                self._load_records()
                self._resolve_claims()
                if self._confirmed is None or self._is_exchange_due():
                    self._write_event.set()

    async def _write_records(self) -> None:
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(WRITE_INTERVAL_S - MIN_WRITE_INTERVAL_S):
                    await self._write_event.wait()
            self._write_event.clear()
            await asyncio.gather(self._write_record(), asyncio.sleep(MIN_WRITE_INTERVAL_S))

    async def _write_record(self) -> None:
        async with self._write_lock:
            if not self._is_active():
                return
            # The record omits the debts of unknown tenants, so these must be as new as the records.
            self._tenant_directory.update()
            self._load_records()
            key = self._get_record_key(self._store.name)
            version, record = self._records.get_value(key).version, self._build_record()
            self._unconfirmed = StoredRecord(version + 1, record)
            try:
                with suppress(UnavailableError, RecordTooLargeError):
                    await self._records.put_value(key, record, previous_version=version)
                self._load_records()
            finally:
                if self._unconfirmed:  # It may still reach the log, with smaller holds.
                    self._confirmed = self._unconfirmed = None
            self._resolve_claims()

    def _is_active(self) -> bool:
        store, has_limits = self._store, bool(self._tenant_directory.rate_limits)
        return has_limits and store.is_current() and not has_old_rules(store.get_epoch().policy)

    def _is_estimating(self, now_us: int) -> bool:
        return now_us < self._buckets.estimate_end_us

    def _is_snapshot_due(self, now_us: int) -> bool:
        is_requested = any(
            record.needs_snapshot and now_us < record.time_us + HOLD_DURATION_US
            for name, (_, record) in self._buckets.records.items()
            if name != self._store.name
        )
        is_allowed = now_us >= self._snapshot_time_us + _MIN_SNAPSHOT_INTERVAL_US
        return (self._is_draining or (is_requested and is_allowed)) and not self._is_estimating(
            now_us
        )

    def _is_exchange_due(self) -> bool:
        """Return whether a snapshot must be written, or a request for one be made or withdrawn."""
        now_us, stored = self._read_time_us(), self._unconfirmed or self._confirmed
        is_asking = stored is not None and stored.record.needs_snapshot
        return is_asking != self._is_estimating(now_us) or (
            not self._is_draining and self._is_snapshot_due(now_us)
        )

    def _load_records(self, round_time_us: float = math.inf) -> None:
        records, now_us = {}, self._read_time_us()
        names = [spec.name for spec in self._store.get_epoch().policy.gateways]
        for name in names:
            version, record, writer = self._records.get_value(self._get_record_key(name))
            if writer == name and isinstance(record, RateRecord):
                records[name] = StoredRecord(version, record)
        previous, tenant_ids = self._buckets, self._tenant_directory.rate_limits
        if (
            records != previous.records
            or tenant_ids is not previous.tenant_ids
            or min(now_us, round_time_us) >= previous.expiry_time_us
        ):
            self._buckets = SharedBuckets(
                self._store.name,
                records,
                listed_names=set(names),
                tenant_ids=tenant_ids,
                now_us=now_us,
                round_time_us=round_time_us,
                previous=previous,
            )
        stored = records.get(self._store.name)
        if stored and stored == self._unconfirmed:
            self._spent_us -= Counter(stored.record.spent_us)
            self._confirmed, self._unconfirmed = stored, None
        elif stored != self._confirmed:
            self._confirmed = None
        if self._buckets is not previous and any(map(self._is_blocking, self._buckets.claims)):
            self._write_event.set()

    def _build_record(self) -> RateRecord:
        buckets, now_us = self._buckets, self._read_time_us()
        tenant_ids = self._tenant_directory.rate_limits
        if self._confirmed is None:
            self._spent_us = Counter(self._list_unaccounted_holds(now_us))
            self._debit_time_us = now_us
        debts_us = {
            key: time_us - now_us
            for key, time_us in buckets.full_times_us.items()
            if time_us > now_us and key in tenant_ids
        }
        default_hold = TokenHold(self._compute_default_hold_us())
        holds = {
            key: hold
            for key in sorted({*self._claims, *buckets.claims})
            if key in tenant_ids
            and (hold := self._build_hold(key, default_hold.size_us, now_us)) != default_hold
        }
        snapshot = None
        if self._is_snapshot_due(now_us):
            snapshot, self._snapshot_time_us = BucketSnapshot(buckets.revisions, debts_us), now_us
        return RateRecord(
            now_us,
            dict(self._spent_us),
            holds,
            default_hold.size_us,
            max_debt_us=max(debts_us.values(), default=0),
            snapshot=snapshot,
            needs_snapshot=self._is_estimating(now_us),
            debit_age_us=max(now_us - self._debit_time_us - _CLOCK_MARGIN_US, 0),
        )

    def _list_unaccounted_holds(self, now_us: int) -> dict[bytes, int]:
        """Return the stored record's holds, unless another gateway has charged them."""
        name = self._store.name
        stored = self._buckets.records.get(name)
        if stored is None or self._buckets.revisions[name] % 2:
            return {}
        if now_us > stored.record.time_us + HOLD_DURATION_US + CAPACITY_US:
            return {}  # They have been refilled.
        return list_holds(stored.record, self._tenant_directory.rate_limits)

    def _build_hold(self, tenant_id: bytes, default_hold_us: int, now_us: int) -> TokenHold:
        claim = self._claims.get(tenant_id)
        claim_us, claim_time_us = (claim.size_us, claim.time_us) if claim else (0, 0)
        claimed_us = claim_us + self._buckets.sum_claims_us(tenant_id)
        spare_us = min(max(self._count_tokens(tenant_id, now_us) - claimed_us, 0), _AMPLE_TOKENS_US)
        size_us = claim_us + default_hold_us * spare_us // _AMPLE_TOKENS_US
        return TokenHold(size_us, claim_us, claim_time_us)

    def _is_blocking(self, tenant_id: bytes) -> bool:
        """Return whether this gateway should reduce its hold for another gateway's claim."""
        now_us, held_us = self._read_time_us(), self._buckets.get_held_us(tenant_id)
        own_us = self._count_own_tokens(tenant_id, now_us)
        return (
            own_us + held_us > self._count_tokens(tenant_id, now_us)
            and self._build_hold(tenant_id, self._compute_default_hold_us(), now_us).size_us
            < own_us
        )

    def _resolve_claims(self) -> None:
        now_us = self._read_time_us()
        for tenant_id, claim in list(self._claims.items()):
            size_us = self._compute_claim_size_us(tenant_id, claim, now_us)
            if size_us != claim.size_us:
                self._write_event.set()
            claim.size_us = size_us
            hold = self._confirmed and self._confirmed.record.holds.get(tenant_id)
            logged_us = hold.claim_us if hold and hold.claim_time_us == claim.time_us else 0
            # Submissions that have arrived since the claim's write may need another write.
            required_us = min(claim.demand_us, logged_us or claim.demand_us)
            if not claim.request_keys:
                if not claim.size_us or now_us >= claim.release_time_us:
                    del self._claims[tenant_id]
                    self._write_event.set()
            elif required_us <= self._count_usable_tokens(tenant_id, now_us):
                claim.time_us = now_us
                claim.wake_submissions(now_us)
            elif claim.demand_us > self._count_tokens(
                tenant_id, now_us
            ) and not self._is_estimating(now_us):
                claim.wake_submissions(now_us)
            elif now_us > claim.time_us + _CLAIM_TIMEOUT_US:
                error = (
                    OverloadedError("another gateway holds the tenant's remaining tokens")
                    if self._confirmed and self._confirmed.record.time_us >= claim.time_us
                    else UnavailableError("the log did not confirm the claim on the rate limit")
                )
                self._claims.pop(tenant_id).wake_submissions(now_us, error)

    def _count_tokens(self, tenant_id: bytes, now_us: int) -> int:
        debt_us = self._buckets.get_debt_us(tenant_id, now_us)
        return CAPACITY_US - debt_us - self._spent_us[tenant_id]

    def _count_own_tokens(self, tenant_id: bytes, now_us: int) -> int:
        """Return the rest of this gateway's hold, whether or not the present write succeeds."""
        if self._confirmed is None or now_us >= self._confirmed.record.time_us + HOLD_DURATION_US:
            return 0
        size_us = self._confirmed.record.get_hold_us(tenant_id)
        if self._unconfirmed:
            record = self._unconfirmed.record
            size_us = min(
                size_us, record.spent_us.get(tenant_id, 0) + record.get_hold_us(tenant_id)
            )
        return size_us - self._spent_us[tenant_id]

    def _count_usable_tokens(self, tenant_id: bytes, now_us: int) -> int:
        unheld_us = self._count_tokens(tenant_id, now_us) - self._buckets.get_held_us(tenant_id)
        return min(unheld_us, self._count_own_tokens(tenant_id, now_us))

    def _compute_claim_size_us(self, tenant_id: bytes, claim: _Claim, now_us: int) -> int:
        """Return as much of the claim as the earlier ones of other gateways leave."""
        claimed_us = self._buckets.sum_claims_us(tenant_id, before_time_us=claim.time_us)
        claimable_us = self._count_tokens(tenant_id, now_us) - claimed_us
        is_useful = claimable_us >= claim.min_cost_us
        return min(max(claim.size_us, claim.demand_us), claimable_us) if is_useful else 0

    def _compute_default_hold_us(self) -> int:
        share_us = _MAX_TOTAL_DEFAULT_HOLD_US // len(self._store.get_epoch().policy.gateways)
        return 0 if self._is_draining else min(share_us, _MAX_DEFAULT_HOLD_US)

    def _get_record_key(self, gateway: str) -> bytes:
        if gateway not in self._record_keys:
            self._record_keys[gateway] = derive_rate_key(self._records, gateway)
        return self._record_keys[gateway]

    def _read_time_us(self) -> int:
        return 1000 * self._store.estimate_log_time_ms()

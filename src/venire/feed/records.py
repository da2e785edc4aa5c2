"""Encrypted values that all gateways share through the log, with compare-and-set writes."""

import asyncio
from collections.abc import Iterator
from typing import Annotated, Final, NamedTuple, TypeAlias

import msgspec

from venire.feed.errors import UnavailableError
from venire.feed.interface import RecordStore, RoundUpdate
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord
from venire.protocol.encoding import Name, Uint
from venire.protocol.entries import PutRecord, derive_owner_prefix
from venire.protocol.messages import Message
from venire.tenancy.keyring import Keyring, Month, UnreadablePayloadError
from venire.tenancy.tenants_file import TenantsRecord

_WRITE_TIMEOUT_S: Final = 3.0
# The gateway that counted a payload, and then each gateway that passed the count on.
WITNESS_SEPARATOR: Final = " via "
_Witnesses: TypeAlias = Annotated[
    str, msgspec.Meta(pattern=r"^[a-z0-9][a-z0-9-]{0,62}( via [a-z0-9][a-z0-9-]{0,62}){0,63}\Z")
]


class TokenHold(NamedTuple):
    """The tokens of one tenant that a gateway may spend before it publishes its next record."""

    size_us: Uint
    claim_us: Uint = 0  # The part of `size_us` for which submissions wait.
    claim_time_us: Uint = 0  # The earliest of conflicting claims wins.


class BucketSnapshot(NamedTuple):
    # By gateway: how far `debts_us` includes its records, as in `SharedBuckets.revisions`.
    revisions: dict[str, Uint]
    debts_us: dict[bytes, Uint]  # By tenant ID: the tokens that its bucket lacks.


class RateRecord(Message, frozen=True, tag="rate/2"):
    """One gateway's change to the tenants' token buckets. See `gateway/admission/buckets.py`.

    A number of tokens is given as the time in which a bucket refills them.
    """

    time_us: Uint  # Log time.
    spent_us: dict[bytes, Uint]  # By tenant ID, since the gateway's previous record.
    holds: dict[bytes, TokenHold]
    default_hold_us: Uint  # For every tenant that is not in `holds`.
    # Both describe the buckets before `spent_us`. The log keeps every record, so a snapshot is
    # written only for a gateway that needs one.
    max_debt_us: Uint = 0
    snapshot: BucketSnapshot | None = None
    needs_snapshot: bool = False
    # Debiting `spent_us` this long before `time_us` empties each bucket at least as much as its
    # submissions did. A full bucket would otherwise lose the refill until the record.
    debit_age_us: Uint = 0

    def get_hold_us(self, tenant_id: bytes) -> int:
        hold = self.holds.get(tenant_id)
        return self.default_hold_us if hold is None else hold.size_us


class UsageRecord(Message, frozen=True, tag="usage/1"):
    """By tenant ID: the requests and the bytes of text that one gateway bound in `month`."""

    month: Month
    totals: dict[bytes, tuple[Uint, Uint]]
    position: Uint = 0  # The log position through which `totals` counts. Stored ones may lack it.
    # By their witnesses: further totals that, up to 0.4.0, only other gateways could count.
    witnessed_totals: dict[_Witnesses, dict[bytes, tuple[Uint, Uint]]] = msgspec.field(
        default_factory=dict
    )


class RetiredUsageRecord(Message, frozen=True, tag="retired-usage/1"):
    """What the retired `gateway` bound in `month` through `position`, beyond its own records."""

    gateway: Name
    month: Month
    position: Uint
    # By the archive that counted them, and then as in `UsageRecord`.
    witnessed_totals: dict[Name, dict[bytes, tuple[Uint, Uint]]]


RecordValue: TypeAlias = TenantsRecord | RateRecord | UsageRecord | RetiredUsageRecord

_DECODER: Final[msgspec.msgpack.Decoder[RecordValue]] = msgspec.msgpack.Decoder(RecordValue)


class VersionedValue(NamedTuple):
    version: int
    value: RecordValue | None  # None if the record is absent or unreadable.
    gateway: str = ""  # Its writer, as the log authenticated it.


class SharedRecords:
    def __init__(self, store: RecordStore, keyring: Keyring) -> None:
        self._store = store
        self._keyring = keyring
        self._decoded_rows: dict[bytes, tuple[SharedRecord, VersionedValue]] = {}
        self._verdicts: dict[PutRecord, asyncio.Future[bool]] = {}

    def derive_key(self, label: bytes, *, owner: str = "") -> bytes:
        """Once the gateway `owner` has written the record, no other one can replace it."""
        prefix = derive_owner_prefix(owner) if owner else b""
        return prefix + self._keyring.derive_record_key(label)[len(prefix) :]

    def get_value(self, key: bytes) -> VersionedValue:
        if row := self._store.get_records().get(key):
            return self._decode_row(key, row)
        return VersionedValue(0, None)

    def iterate_values(self) -> Iterator[VersionedValue]:
        rows = self._store.get_records().items()
        return (self._decode_row(key, row) for key, row in rows if key != TENANTS_RECORD_KEY)

    async def put_value(self, key: bytes, value: RecordValue, *, previous_version: int) -> bool:
        """Return False if another write followed `previous_version` first."""
        data = self._keyring.encrypt_record(msgspec.msgpack.encode(value))
        entry = PutRecord(
            gateway=self._store.name, key=key, version=previous_version + 1, value=data
        )
        self._verdicts[entry] = asyncio.get_running_loop().create_future()
        try:
            await self._store.append_entry(entry)
            async with asyncio.timeout(_WRITE_TIMEOUT_S):
                return await self._verdicts[entry]
        except TimeoutError:
            raise UnavailableError("the log did not confirm a shared record") from None
        finally:
            del self._verdicts[entry]

    def handle_round(self, update: RoundUpdate) -> None:
        for logged in update.completed.entries if self._verdicts else ():
            if isinstance(logged.entry, PutRecord):
                verdict = self._verdicts.get(logged.entry)
                if verdict is not None and not verdict.done():
                    verdict.set_result(logged.is_valid)

    def _decode_row(self, key: bytes, row: SharedRecord) -> VersionedValue:
        # A light gateway's sources can send different rows of one version.
        cached = self._decoded_rows.get(key)
        if cached is None or cached[0] != row:
            try:
                value = _DECODER.decode(self._keyring.decrypt_record(row.value))
            except UnreadablePayloadError:  # Its secret may still arrive.
                return VersionedValue(row.version, None)
            except (msgspec.DecodeError, UnicodeError, RecursionError):
                value = None
            cached = self._decoded_rows[key] = row, VersionedValue(row.version, value, row.gateway)
        return cached[1]


class UsageWrite(NamedTuple):
    shard: Uint
    previous_version: Uint
    record: UsageRecord


def derive_usage_key(records: SharedRecords, gateway: str, month: str, shard: int) -> bytes:
    """Stored records under the label `usage/` have no position, so they are only read."""
    return records.derive_key(f"usage-2/{gateway}/{month}/{shard}".encode(), owner=gateway)

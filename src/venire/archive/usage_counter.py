"""Derives usage from the `Accept` entries in the ledger."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from itertools import islice
from typing import Final, NamedTuple, TypeAlias, TypeVar

import msgspec

from venire.archive.follower import Follower
from venire.cpu_budget import CpuBudget
from venire.feed.interface import RoundUpdate
from venire.feed.records import WITNESS_SEPARATOR, UsageRecord
from venire.feed.upgrades import has_old_rules
from venire.ledger.ledger import Ledger
from venire.ledger.schema import USAGE_CURSOR
from venire.protocol.entries import Accept, Bind, LoggedEntry
from venire.protocol.payloads import iterate_indices
from venire.protocol.requests import TENANT_ID_SIZE_BYTES
from venire.replica.messages import MAX_USAGE_ROW_COUNT, ErasedUsage, ListErasedUsage
from venire.replica.peers import RECONNECT_TIMEOUT_S
from venire.tenancy.keyring import Keyring, UnreadablePayloadError

Key = TypeVar("Key")
# The requests and their bytes of text.
Totals: TypeAlias = dict[Key, tuple[int, int]]

_SCAN_INTERVAL_S: Final = 1.0
_ROWS_PER_STEP: Final = 64
# How long a missing gateway suspends the publications after a catch-up. Rows accumulate meanwhile.
_RECOVERY_TIMEOUT_S: Final = 30.0


class EntryUsage(NamedTuple):
    gateway: str
    month: str
    totals: Totals[bytes]  # By tenant ID.
    witness: str = ""  # The gateways that counted it and passed it on, if the payload was missing.


def add_totals(totals: Totals[Key], addends: Totals[Key]) -> None:
    for key, (request_count, size_bytes) in addends.items():
        total_count, total_size_bytes = totals.get(key, (0, 0))
        totals[key] = total_count + request_count, total_size_bytes + size_bytes


def count_bindings(ledger: Ledger, keyring: Keyring, logged: LoggedEntry) -> EntryUsage | None:
    """Count the requests that `logged` has bound. Return None unless it has billing data."""
    entry, position = logged.entry, logged.position
    if not (logged.is_valid and isinstance(entry, Accept)):
        return None
    payload = None if isinstance(entry, Bind) else ledger.tables.payloads.get(position)
    try:
        billing = keyring.read_billing(entry, payload or b"")
    except UnreadablePayloadError:
        return None
    # An itemized payload drops the text of each key that an earlier entry has bound.
    uncertain_mask = ledger.erasures.get_dropped_mask(position) if entry.items_hash else -1
    sizes_bytes, unbound_mask = billing.text_sizes_bytes, 0
    for index in iterate_indices(uncertain_mask % 2 ** len(sizes_bytes)):
        state = ledger.requests.get_state(entry.request_keys[index])
        if state is None or (state.accept_position, state.accept_index) != (position, index):
            unbound_mask |= 1 << index
    totals: Totals[bytes] = {}
    for tenant_id, tenant_mask in billing.tenant_masks.items():
        mask = tenant_mask & ~unbound_mask
        if mask.bit_count() == len(sizes_bytes):
            totals[tenant_id] = len(sizes_bytes), sum(sizes_bytes)
        elif mask:
            size_bytes = sum(map(sizes_bytes.__getitem__, iterate_indices(mask)))
            totals[tenant_id] = mask.bit_count(), size_bytes
    return EntryUsage(entry.gateway, billing.month, totals)


class UnpublishedUsage:
    """The usage of each `Accept` of any gateway, until that gateway has published it.

    It is stored, because an erasure can delete the payload before then.
    """

    def __init__(
        self, follower: Follower, keyring: Keyring, is_published: Callable[[int, EntryUsage], bool]
    ) -> None:
        self._follower = follower
        self._ledger = follower.ledger
        self._keyring = keyring
        self._is_published = is_published
        # Every entry through this log position is counted, and some later ones.
        self.position = self._ledger.tables.cursors.get(USAGE_CURSOR) or 0
        self._header = self._ledger.header  # Of the latest round that was handled.
        self.rows: dict[int, EntryUsage] = {}  # By log position.
        self._unstored_positions: set[int] = set()
        # Rise with each catch-up, and once the peers were asked for what it may have omitted.
        self._catch_up_count, self._recovered_count = 1, 0
        self._catch_up_position = self._header.log_position
        # The round that a peer must have for its answer to be complete, and the peers that had it.
        self._catch_up_round = self._header.round
        self._answered_names: set[str] = set()
        self._recovery_end_s = math.inf
        for key, data in self._ledger.tables.unpublished_usage.scan():
            with suppress(UnreadablePayloadError):
                row = msgspec.msgpack.decode(keyring.decrypt_record(data), type=EntryUsage)
                self.rows[int.from_bytes(key)] = row

    def handle_round(self, update: RoundUpdate) -> None:
        """Count a round's entries before a later round can erase them."""
        previous, self._header = self._header, update.completed.header
        # A gateway that stays current also fetches rounds, whose erased payloads are omitted.
        if not (update.is_single_round and self._follower.is_current()) or any(
            map(self._is_payload_missing, update.completed.entries)
        ):
            self._catch_up_position = self._header.log_position
            self._invalidate_answers()
        if not update.is_single_round or has_old_rules(update.epoch.policy):
            return
        for logged in update.completed.entries:
            self._count_entry(logged)
        is_next = (
            self._header.round == previous.round + 1 and previous.log_position <= self.position
        )
        if is_next and self._follower.is_current():
            self.position = max(self.position, self._header.log_position)
        self._store_rows()

    def scan_entries(self) -> bool:
        """Count a few of the entries that no round has shown. Return whether none is left."""
        tables, end_position = self._ledger.tables, self._ledger.header.log_position
        # The payloads of a catch-up may have gaps until the gateway is current.
        if self.position < end_position and self._follower.is_current():
            if self.is_scan_pending():  # An erasure since the latest query may precede the scan.
                self._invalidate_answers()
                self._recovery_end_s = math.inf
            # A `Bind` counts without its payload, which may be gone.
            table = tables.entries if self._ledger.header.rules_version >= 4 else tables.payloads
            rows = table.scan_encoded(range(self.position + 1, end_position + 1))
            positions = [int.from_bytes(key) for key, _ in islice(rows, _ROWS_PER_STEP)]
            for position in positions:
                self._count_entry(tables.entries[position])
            self.position = positions[-1] if len(positions) == _ROWS_PER_STEP else end_position
            self._store_rows()
        return self.position >= end_position

    def is_scan_pending(self) -> bool:
        """Return whether `scan_entries` has entries of a catch-up to count."""
        return self.position < self._catch_up_position and self._follower.is_current()

    def _invalidate_answers(self) -> None:
        self._catch_up_count += 1
        self._catch_up_round, self._answered_names = self._ledger.header.round, set()

    def is_recovered(self) -> bool:
        return self._recovered_count == self._catch_up_count

    async def run(self) -> None:
        budget, ledger = CpuBudget(), self._ledger
        # A header of rules version 1 would cover the stored rows.
        await self._follower.wait_until(
            lambda: not has_old_rules(self._follower.get_epoch().policy)
        )
        while True:
            await asyncio.sleep(_SCAN_INTERVAL_S)
            while self._follower.is_current():
                async with budget.acquire_slice(is_busy=bool(ledger.requests.pending)):
                    if self.scan_entries():
                        break
            await self.recover_erased_rows()
            for position in [key for key, row in self.rows.items() if self._is_published(key, row)]:
                del self.rows[position], ledger.tables.unpublished_usage[position]
                self._unstored_positions.discard(position)
            self._store_rows()
            ledger.tables.cursors[USAGE_CURSOR] = self.position

    def _is_payload_missing(self, logged: LoggedEntry) -> bool:
        """An `Accept` that has bound no request loses its payload at once, and has no usage."""
        entry, position = logged.entry, logged.position
        return (
            logged.is_valid
            and isinstance(entry, Accept)
            and not isinstance(entry, Bind)
            and not self._ledger.tables.payloads.get(position)
            and any(
                state is not None and state.accept_position == position
                for state in map(self._ledger.requests.get_state, entry.request_keys)
            )
        )

    def list_erased_rows(self) -> list[bytes]:
        pruned_position, erasures = self._ledger.get_pruned_position(), self._ledger.erasures
        records = (
            msgspec.msgpack.encode(
                UsageRecord(row.month, {}, position, {row.witness: row.totals})
                if row.witness
                else UsageRecord(row.month, row.totals, position)
            )
            for position, row in self.rows.items()
            if position <= pruned_position or erasures.get_dropped_mask(position)
        )
        return list(islice(records, MAX_USAGE_ROW_COUNT))

    async def recover_erased_rows(self) -> None:
        """A catch-up omits erased payloads, but the other gateways may have counted them."""
        follower, now_s = self._follower, asyncio.get_running_loop().time()
        if self.is_recovered() or not follower.is_current():
            self._recovery_end_s = math.inf
            return
        self._recovery_end_s = min(self._recovery_end_s, now_s + _RECOVERY_TIMEOUT_S)
        catch_up_count, answered_names = self._catch_up_count, self._answered_names
        specs = follower.get_epoch().policy.list_ledger_gateways()
        names = [spec.name for spec in specs if spec.name != follower.name]
        for name in names:
            if name not in answered_names and await self._query_gateway(name):
                answered_names.add(name)
        if answered_names.issuperset(names) or now_s >= self._recovery_end_s:
            self._recovered_count = max(self._recovered_count, catch_up_count)
            self._recovery_end_s = math.inf

    async def _query_gateway(self, name: str) -> bool:
        """Return whether gateway `name` has no further rows for the latest catch-up."""
        if (live_peer := self._follower.peers.get_live_peers().get(name)) is None:
            return False
        peer, status = live_peer
        response = await peer.send_query(ListErasedUsage(), timeout_s=RECONNECT_TIMEOUT_S)
        if not isinstance(response, ErasedUsage):
            return False
        for data in response.rows:
            with suppress(msgspec.DecodeError, UnicodeError, RecursionError):
                self._add_peer_record(name, msgspec.msgpack.decode(data, type=UsageRecord))
        return status.signed_round >= self._catch_up_round

    def _add_peer_record(self, name: str, record: UsageRecord) -> None:
        """A count that gateway `name` only passes on is kept under its name too."""
        if not record.witnessed_totals:
            self._add_witnessed_row(name, record)
        policy = self._follower.get_epoch().policy
        for witness, totals in record.witnessed_totals.items():
            names = dict.fromkeys([*witness.split(WITNESS_SEPARATOR), name])
            if all(map(policy.has_gateway, names)):
                self._add_witnessed_row(
                    WITNESS_SEPARATOR.join(names),
                    UsageRecord(record.month, totals, record.position),
                )

    def _add_witnessed_row(self, witness: str, record: UsageRecord) -> None:
        tables, position = self._ledger.tables, record.position
        logged = tables.entries.get(position)
        if (
            logged
            and logged.is_valid
            and isinstance(logged.entry, Accept)
            and not isinstance(logged.entry, Bind)
            and logged.entry.items_hash  # A stored row may sum the entries of rules version 1.
            and position not in self.rows
            and tables.payloads.get(position) is None
            and all(len(tenant_id) == TENANT_ID_SIZE_BYTES for tenant_id in record.totals)
            and sum(count for count, _ in record.totals.values()) <= len(logged.entry.request_keys)
        ):
            row = EntryUsage(logged.entry.gateway, record.month, record.totals, witness)
            if not self._is_published(position, row):
                self.rows[position] = row
                self._unstored_positions.add(position)

    def _count_entry(self, logged: LoggedEntry) -> None:
        position = logged.position
        if position <= self.position or position in self.rows:
            return
        row = count_bindings(self._ledger, self._keyring, logged)
        if row is None or self._is_published(position, row):
            return
        self.rows[position] = row
        self._unstored_positions.add(position)

    def _store_rows(self) -> None:
        """The next round writes them."""
        while self._unstored_positions:
            position = self._unstored_positions.pop()
            data = self._keyring.encrypt_record(msgspec.msgpack.encode(self.rows[position]))
            self._ledger.tables.unpublished_usage[position] = data

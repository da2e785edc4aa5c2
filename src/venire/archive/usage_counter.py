"""Derives usage from the `Accept` entries in the ledger."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from itertools import islice
from typing import Final, NamedTuple, TypeAlias, TypeVar

import msgspec

from venire.archive.follower import Follower
from venire.cpu_budget import CpuBudget
from venire.feed.interface import RoundUpdate
from venire.feed.upgrades import has_old_rules
from venire.ledger.ledger import Ledger
from venire.ledger.schema import USAGE_CURSOR
from venire.protocol.entries import Accept, Bind, LoggedEntry
from venire.protocol.payloads import iterate_indices
from venire.tenancy.keyring import Keyring, UnreadablePayloadError

Key = TypeVar("Key")
# The requests and their bytes of text.
Totals: TypeAlias = dict[Key, tuple[int, int]]

_SCAN_INTERVAL_S: Final = 1.0
_ROWS_PER_STEP: Final = 64


class EntryUsage(NamedTuple):
    gateway: str
    month: str
    totals: Totals[bytes]  # By tenant ID.
    witness: str = ""  # In a row that 0.4.0 stored: the gateways that counted it and passed it on.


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

    It is stored, so that a restart need not scan the history for it.
    """

    def __init__(
        self, follower: Follower, keyring: Keyring, is_obsolete: Callable[[int, EntryUsage], bool]
    ) -> None:
        self._follower = follower
        self._ledger = follower.ledger
        self._keyring = keyring
        self._is_obsolete = is_obsolete
        # Every entry through this log position is counted, and some later ones.
        self.position = self._ledger.tables.cursors.get(USAGE_CURSOR) or 0
        self._header = self._ledger.header  # Of the latest round that was handled.
        self.rows: dict[int, EntryUsage] = {}  # By log position.
        self._unstored_positions: set[int] = set()
        self._catch_up_position = self._header.log_position
        for key, data in self._ledger.tables.unpublished_usage.scan():
            with suppress(UnreadablePayloadError):
                row = msgspec.msgpack.decode(keyring.decrypt_record(data), type=EntryUsage)
                self.rows[int.from_bytes(key)] = row

    def handle_round(self, update: RoundUpdate) -> None:
        """Count a round's entries before a later round can erase them."""
        previous, self._header = self._header, update.completed.header
        if not (update.is_single_round and self._follower.is_current()):
            self._catch_up_position = self._header.log_position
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
        return self.position < self._catch_up_position

    def find_payload_row(self, position: int) -> EntryUsage | None:
        """Return the usage that only the payload at `position` records, unless it is obsolete."""
        if position <= self.position and position not in self.rows:
            return None
        logged = self._ledger.tables.entries.get(position)
        if logged is None or isinstance(logged.entry, Bind):
            return None
        return self.rows.get(position) or count_bindings(self._ledger, self._keyring, logged)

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
            for position in [key for key, row in self.rows.items() if self._is_obsolete(key, row)]:
                del self.rows[position], ledger.tables.unpublished_usage[position]
                self._unstored_positions.discard(position)
            self._store_rows()
            ledger.tables.cursors[USAGE_CURSOR] = self.position

    def _count_entry(self, logged: LoggedEntry) -> None:
        position = logged.position
        if position <= self.position or position in self.rows:
            return
        row = count_bindings(self._ledger, self._keyring, logged)
        if row is None or self._is_obsolete(position, row):
            return
        self.rows[position] = row
        self._unstored_positions.add(position)

    def _store_rows(self) -> None:
        """The next round writes them."""
        while self._unstored_positions:
            position = self._unstored_positions.pop()
            data = self._keyring.encrypt_record(msgspec.msgpack.encode(self.rows[position]))
            self._ledger.tables.unpublished_usage[position] = data

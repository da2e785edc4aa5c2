"""Everything that a replica stores. A changed row or prefix needs a new STORE_VERSION.

A version 1 header covers the encoded entries and state rows of its round. Later ones cover no row.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import Any, Final, Literal, cast

import msgspec
from msgspec import Struct

from venire.ledger.store import (
    OUTCOME_PREFIX,
    PAYLOAD_PREFIX,
    KeyValueStore,
    ResidentTable,
    Table,
    WriteBuffer,
)
from venire.protocol.encoding import ZERO_HASH, Uint, hash_fields
from venire.protocol.entries import ChangePolicy, ClockReading, LoggedEntry, PublicRound
from venire.protocol.epochs import EpochRecord
from venire.protocol.header import Header

# The record that holds the latest `ChangeTenants`, with its round as the version. No `PutRecord`
# has a key of this size.
TENANTS_RECORD_KEY: Final = b"tenants"

# This cursor exists once an archive has started its index of tenants.
TENANT_INDEX_CURSOR: Final = b"tenant-index"
# Through this log position, an archive has counted the usage.
USAGE_CURSOR: Final = b"usage"

_ENTRY_PREFIX: Final = b"e"
_GAP_PREFIX: Final = b"G"


class _Row(Struct, frozen=True, array_like=True, gc=False):
    pass


class PendingRequest(_Row, frozen=True):
    """Never stored. It is derived from `open_accepts` when it is read."""

    input_commitment: bytes
    accept_position: int
    accept_index: int
    model_id: bytes
    deadline_ms: int
    gateway: str


class Outcome(_Row, frozen=True):
    input_commitment: bytes
    accept_position: int
    accept_index: int
    round: int
    outcome_index: int
    settle_position: int | None  # None for a refusal.
    leaf_index: int


class CommitLocation(_Row, frozen=True):
    round: int
    commitment_index: int
    expiry_ms: int


class Round(_Row, frozen=True):
    header: Header
    commitments: tuple[bytes, ...]
    outcome_leaves: tuple[bytes, ...]  # Empty from version 2. See `Ledger.get_outcome_tree`.


class Member(_Row, frozen=True):
    """From version 2, every field has its default."""

    return_time_ms: int = 0  # The member is suspended until this log time.
    suspension_count: int = 0
    is_banned: bool = False
    # The latest absence report that no second gateway has confirmed.
    reporter: str = ""
    report_time_ms: int = 0


class InviteState(_Row, frozen=True):
    index: int
    expiry_ms: int
    absence_position: int  # The log position at which it was issued or its last member left.
    use_count: int = 0  # How often a member has left with it.
    member_key: bytes = b""

    def is_unused(self) -> bool:
        return not self.member_key and not self.use_count


class SharedRecord(_Row, frozen=True):
    version: Uint
    value: bytes
    gateway: str  # Its last writer, or empty for the operator.


@lru_cache(2)  # Each round needs it, and the value holds every tenant.
def compute_tenants_hash(row: SharedRecord | None) -> bytes:
    """Return `RoundEffects.tenants_hash` for the record under `TENANTS_RECORD_KEY`."""
    return hash_fields("tenants", row.version, row.value) if row else ZERO_HASH


class Departure(_Row, frozen=True):
    reason: Literal["left", "revoked", "evicted"]
    position: int


class VoidRow(_Row, frozen=True):
    time_ms: int
    request_keys: tuple[bytes, ...]
    tenant_keys: tuple[bytes, ...]


class Checkpoint(_Row, frozen=True):
    log_position: int
    manifest_hash: bytes


class HistoryStart(_Row, frozen=True):
    """The checkpoint through which a store lacks the rounds. The default is a whole history."""

    round: int = 0
    log_position: int = 0
    # Of what the checkpoint refers to: its oldest draw, and its oldest open `Accept`.
    first_draw_round: int = 0
    first_entry_position: int = 0
    # Whether the lacking rounds are pruned, or known to be held by all archives.
    is_replicated: bool = True


class EpochsHash(_Row, frozen=True):
    """A running hash of the first `epoch_count` epoch records, which outlast their rounds."""

    epoch_count: int = 0
    head: bytes = ZERO_HASH

    def add_record(self, record: EpochRecord) -> "EpochsHash":
        head = hash_fields("epochs", self.head, msgspec.msgpack.encode(record))
        return EpochsHash(self.epoch_count + 1, head)


class Version4State(_Row, frozen=True):
    """It is not part of `Counters`, whose encoding the headers of version 1 cover."""

    # The log position and time at which an earlier network started version 4.
    start_position: int = 0
    start_time_ms: int = 0
    # The log position of the policy's `pruned_round` at that time.
    pruned_position: int = 0
    # The log position of the latest void that has been dropped.
    void_horizon: int = 0


class Counters(Struct, kw_only=True, array_like=True):
    """The state that is neither in the latest header nor in a table."""

    round: int = 0
    round_tokens: int = 0
    commits_this_second: int = 0
    commit_count: int = 0
    certified_count: int = 0
    refused_count: int = 0
    eviction_count: int = 0
    start_time_ms: int = 0
    next_epoch_time_ms: int = 0
    # The most valid invites, or members under version 1, since `planned_size` last fell.
    peak_count: int = 0
    reference_size: int


class Tables:
    def __init__(self, store: KeyValueStore) -> None:
        self.buffer = buffer = WriteBuffer(store)
        # A signer learns a round's signature while a later round is open.
        self._signature_buffer = WriteBuffer(store)
        # Single rows under key 0.
        self.counters = Table(buffer, b"c", Counters)
        self.signed_round = Table(self._signature_buffer, b"z", int)
        # Under the empty key: the latest valid change, which is in force from the next epoch.
        self.policy_change = ResidentTable(Table(buffer, b"l", ChangePolicy))
        # Under the empty key, unless every field has its default.
        self.version_4_state = ResidentTable(Table(buffer, b"N", Version4State))
        # By round number. Round 0 is derived from the genesis file and has no signature.
        self.rounds = Table(buffer, b"r", Round)
        self.signatures = Table(self._signature_buffer, b"s", bytes)
        self.state_changes = Table(buffer, b"u", bytes)
        # By log position.
        self.entries = Table(buffer, _ENTRY_PREFIX, LoggedEntry)
        self.payloads = Table(buffer, PAYLOAD_PREFIX, bytes)
        # The bitmap of a payload's dropped items. See `venire.ledger.erasure`.
        self.dropped_items = Table(buffer, b"D", bytes)
        # Links a `Reseal` and its target both ways. The payload is stored at the target.
        self.reseals = Table(buffer, b"S", int)
        # Payloads that hold a dropped item until a gateway reseals them.
        self.due_reseals = Table(buffer, b"U", bool)
        # Payloads that a peer did not send in full, with the round to fetch again.
        self.payload_gaps = Table(buffer, _GAP_PREFIX, int)
        self.settled_commits = Table(buffer, b"t", CommitLocation)
        # The log time of each `Accept` that has a pending request.
        self.open_accepts = Table(buffer, b"p", int)
        # From version 4, the bitmap of its pending requests.
        self.pending_masks = Table(buffer, b"P", bytes)
        # For each `Accept` of version 4, the rounds that hold its outcomes.
        self.outcome_rounds = Table(buffer, b"O", list[int])
        # The entries that void keys. See `venire.ledger.voids`.
        self.voids = Table(buffer, b"V", VoidRow)
        # By request key. See `OutcomeIndex`.
        self.outcomes = Table(buffer, OUTCOME_PREFIX, cast("type[Outcome | int]", Outcome | int))
        # By name: how far one of this replica's background scans has come.
        self.cursors = Table(buffer, b"X", int)
        # By log position, at gateways only, and encrypted. See `venire.archive.usage_counter`.
        self.unpublished_usage = Table(buffer, b"B", bytes)
        # By a chunk's last log position, at gateways only. See `erasure.tenant_index`.
        self.tenant_chunks = Table(buffer, b"H", bool)
        self.tenant_masks = Table(buffer, b"T", bytes)
        # By log position: the wholly erased `Accept` entries that those rows may still list.
        self.erased_accepts = Table(buffer, b"Z", bool)
        # By commitment.
        self.open_commits = ResidentTable(Table(buffer, b"k", CommitLocation))
        # By gateway name: its part of `commits_this_second`.
        self.commit_counts = ResidentTable(Table(buffer, b"C", int))
        # By clock key.
        self.clocks = ResidentTable(Table(buffer, b"w", ClockReading))
        # From version 2, the log time at which the reading was applied.
        self.clock_times = ResidentTable(Table(buffer, b"W", int))
        # By record key.
        self.records = ResidentTable(Table(buffer, b"R", SharedRecord))
        # By node key.
        self.key_invites = Table(buffer, b"K", bytes)
        self.members = ResidentTable(Table(buffer, b"m", Member))
        self.departures = Table(buffer, b"d", Departure)
        # By invite key: the valid invites of version 2.
        self.invites = ResidentTable(Table(buffer, b"I", InviteState))
        # The key of the node that used it under version 1, or no bytes if it has ended.
        self.spent_invites = Table(buffer, b"i", bytes)
        # By epoch number.
        self.epochs = Table(buffer, b"h", EpochRecord)
        # By eviction index: the log position of the proof.
        self.evictions = Table(buffer, b"v", int)
        # See `venire.ledger.checkpoints`. By round number, by hash, by a row's full key, and key 0.
        self.checkpoints = Table(buffer, b"1", Checkpoint)
        self.checkpoint_pages = Table(buffer, b"2", bytes)
        self.changed_rows = Table(buffer, b"3", bool)
        self.history_start = Table(buffer, b"4", HistoryStart)
        # Under key 0, as of the latest checkpoint.
        self.epochs_hash = Table(buffer, b"E", EpochsHash)
        # The checkpoints at which pruning can end. By round number, and by that and a page's hash.
        self.retained_checkpoints = Table(buffer, b"5", Checkpoint)
        self.retained_pages = Table(buffer, b"6", bytes)

    def list_tables(self) -> list[Table[Any]]:
        values = (getattr(value, "table", value) for value in vars(self).values())
        return [value for value in values if isinstance(value, Table)]

    def list_history_tables(self) -> list[Table[Any]]:
        """These grow with the rounds, so `venire.ledger.pruning` deletes their rows by range."""
        return [
            *(self.rounds, self.signatures, self.state_changes, self.entries, self.epochs),
            *(self.payloads, self.dropped_items, self.reseals, self.settled_commits),
            *(self.outcomes, self.outcome_rounds, self.retained_checkpoints, self.retained_pages),
            *(self.tenant_chunks, self.tenant_masks),
        ]

    def list_large_state_tables(self) -> list[Table[Any]]:
        """With `list_small_state_rows`, this is the state that the rules of version 4 read."""
        resident = (self.records.table, self.members.table, self.invites.table)
        return [*resident, self.key_invites, self.departures, self.spent_invites, self.evictions]

    def list_small_state_rows(
        self, open_positions: Sequence[int]
    ) -> list[tuple[Table[Any], Iterable[bytes | int]]]:
        """A scan would pass the tombstones of most of these tables, so their keys are listed."""
        resident: list[ResidentTable[Any]] = [
            self.policy_change,
            self.version_4_state,
            self.clocks,
            self.clock_times,
            self.open_commits,
            self.commit_counts,
        ]
        return [
            (self.counters, [0]),
            (self.epochs_hash, [0]),
            (self.open_accepts, open_positions),
            (self.pending_masks, open_positions),
            (self.voids, self.voids.list_keys()),
            *((item.table, item.rows) for item in resident),
        ]

    def get_policy_change(self) -> ChangePolicy | None:
        return self.policy_change.rows.get(b"")

    def get_version_4_state(self) -> Version4State:
        return self.version_4_state.rows.get(b"") or Version4State()

    def encode_state_changes(self) -> bytes:
        """Return the open round's writes other than its entries and payloads, in key order."""
        changes, prefixes = self.buffer.changes, _ENTRY_PREFIX + PAYLOAD_PREFIX + _GAP_PREFIX
        return msgspec.msgpack.encode(
            {key: changes[key] for key in sorted(changes) if key[0] not in prefixes}
        )

    def apply_state_changes(self, state_changes: bytes) -> None:
        self.buffer.changes.update(msgspec.msgpack.decode(state_changes))

    def list_changes(self) -> dict[bytes, bytes | None]:
        return self.buffer.changes | self._signature_buffer.changes

    def write_signature(self, round_number: int, signature: bytes, *, with_round: bool) -> None:
        """Store the signature of the round that follows the signed round.

        `with_round` flushes that round in the same atomic write; otherwise it is already flushed.
        """
        if with_round:
            self._signature_buffer.changes.update(self.buffer.changes)
            self.buffer.changes.clear()
        self.signatures[round_number] = signature
        self.signed_round[0] = round_number
        self._signature_buffer.flush()

    def read_public_round(self, round_number: int) -> PublicRound:
        """Return a round between 1 and the signed round."""
        header = self.rounds[round_number].header
        first_position = self.rounds[round_number - 1].header.log_position + 1
        rows = self.entries.scan(range(first_position, header.log_position + 1))
        return PublicRound(header, self.signatures[round_number], tuple(row for _, row in rows))

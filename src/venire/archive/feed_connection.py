"""An archive's end of the connection to one gateway, which is its own or another."""

from collections.abc import Callable
from itertools import filterfalse
from typing import Any, Final, NamedTuple

import msgspec

from venire.archive.follower import Follower
from venire.archive.key_lookups import KeyLookups
from venire.archive.reads.barriers import LedgerReads
from venire.archive.round_index import IndexedRound, RoundIndex
from venire.archive.takeover import Takeover
from venire.feed import messages as feed
from venire.feed.calls import Caller, Cancel, Perform, Read, Result, Results
from venire.feed.interface import RoundUpdate
from venire.ledger.history import read_lagged_signature
from venire.ledger.schema import TENANTS_RECORD_KEY, Outcome, PendingRequest
from venire.protocol.entries import (
    Accept,
    ChangeTenants,
    LoggedEntry,
    Settle,
    redact_round,
)
from venire.protocol.epochs import Epoch, list_required_epochs
from venire.protocol.header import Header, SignedHeader
from venire.runtime import BackgroundTasks
from venire.transport.batching import BatchSender
from venire.transport.messaging import MessageConnection

# A round that does not concern the subscriber is sent only after this much log time.
_IDLE_INTERVAL_MS: Final = 100


class FeedParts(NamedTuple):
    follower: Follower
    round_index: RoundIndex
    takeover: Takeover
    reads: LedgerReads
    tasks: BackgroundTasks
    handle_call: Callable[[Caller, Read | Cancel | Perform], None]


class FeedConnection(MessageConnection[Any]):
    def __init__(self, parts: FeedParts, name: str) -> None:
        size_bytes = feed.MAX_FEED_BUFFER_SIZE_BYTES
        super().__init__(max_frame_size_bytes=size_bytes, max_buffer_size_bytes=size_bytes)
        self._parts = parts
        self._follower = parts.follower
        self.name = name
        self.status: feed.LightHeartbeat | None = None  # The latest one.
        self.silent_interval_count = 0
        self._sender = BatchSender(self)
        # The latest round that the subscriber has, or None without a subscription.
        self._round: int | None = None
        # Of the latest message in this subscription.
        self._epoch: Epoch | None = None
        self._time_ms = 0
        self._lookups = KeyLookups(name, parts.follower, parts.tasks, self._send_or_abort)

    def is_live(self) -> bool:
        return self.silent_interval_count <= feed.MAX_SILENT_INTERVAL_COUNT

    def handle_message(self, message: feed.LightMessage) -> None:
        parts, self.silent_interval_count = self._parts, 0
        if isinstance(message, feed.Calls):
            for read in message.appended_reads:
                parts.reads.start_read(self, read, is_appended=True)
            for call in message.calls:
                parts.handle_call(self, call)
        elif isinstance(message, feed.LookUpKeys):
            self._lookups.start_lookup(message)
        elif isinstance(message, feed.Subscribe):
            self._subscribe_gateway(message.after_round)
        else:
            parts.takeover.abandon_accepts(self.name, message.abandoned_positions)
            self._handle_heartbeat(message)

    def send_heartbeat(self, heartbeat: feed.LedgerHeartbeat) -> None:
        self.send_message(heartbeat)
        self.silent_interval_count += 1

    def _handle_heartbeat(self, heartbeat: feed.LightHeartbeat) -> None:
        self.status = heartbeat

    def _subscribe_gateway(self, after_round: int | None) -> None:
        self._round, self._epoch = after_round, None
        rounds = self._parts.round_index.rounds
        if not after_round or rounds[0].update.completed.header.round > after_round:
            self.send_round(rounds[-1], follows_gap=True)
        else:
            for indexed in rounds:
                self.send_round(indexed)

    def send_result(self, result: Result) -> None:
        if not self._sender.add_item(result, Results):
            self.abort()

    def send_round(self, indexed: IndexedRound, *, follows_gap: bool = False) -> None:
        (completed, signature, epoch, _), by_gateway = indexed.update, indexed.entries_by_gateway
        header = completed.header
        follows_gap |= not indexed.update.is_single_round
        if not self.is_open or self._round is None or header.round <= self._round:
            return
        entries = by_gateway.get(self.name, []) + by_gateway.get(None, [])
        is_due = epoch is not self._epoch or header.time_ms >= self._time_ms + _IDLE_INTERVAL_MS
        finished_keys = indexed.finished_keys_by_gateway.get(self.name, [])
        unbound_keys = self._list_unbound_keys(entries)
        taken_keys = self._lookups.pop_taken_keys(completed.bound_keys, entries, unbound_keys)
        if not (is_due or follows_gap or entries or finished_keys or taken_keys or indexed.records):
            return
        ledger, records, previous = self._follower.ledger, self._follower.get_records(), self._epoch
        numbers = list_required_epochs(epoch.number)
        if previous:
            numbers = range(max(numbers.start, previous.number + 1), numbers.stop)
        new_keys = (
            () if not numbers else epoch.find_changed_keys(previous) if previous else epoch.roster
        )
        effects, lagged_signature = self._read_effects(header)
        self._round, self._epoch, self._time_ms = header.round, epoch, header.time_ms
        self._send_or_abort(
            feed.FeedRound(
                signed_header=SignedHeader(header, signature),
                entries=entries,
                commitments=completed.commitments,
                unbound_keys=unbound_keys,
                finished_keys=finished_keys + self._list_settled_keys(entries, finished_keys),
                epoch_records=[ledger.tables.epochs[number] for number in numbers],
                invite_keys={
                    key: ledger.membership.get_invite_key(key) or b"" for key in sorted(new_keys)
                },
                records=indexed.records if previous else dict(records),
                outcome_leaves=self._list_outcome_leaves(indexed.update, entries),
                follows_gap=follows_gap,
                taken_keys=taken_keys,
                settled_leaves={
                    logged.position: leaf
                    for logged in entries
                    if (leaf := completed.settled_leaves.get(logged.position))
                },
                effects=effects,
                lagged_signature=lagged_signature,
            )
        )

    def _list_outcome_leaves(
        self, update: RoundUpdate, entries: list[LoggedEntry]
    ) -> tuple[bytes, ...]:
        settles = [logged for logged in entries if isinstance(logged.entry, Settle)]
        tree = self._follower.read_unerased_outcomes(update, settles) if settles else None
        return (
            tuple(tree.leaves) if tree and len(tree.leaves) <= feed.MAX_OUTCOME_LEAF_COUNT else ()
        )

    def _read_effects(self, header: Header) -> tuple[bytes, bytes]:
        """Return what a subscriber needs in order to check its tenants against `header`."""
        return b"", b""

    def _list_unbound_keys(self, entries: list[LoggedEntry]) -> list[bytes]:
        get_state = self._follower.ledger.requests.get_state
        return [
            key
            for logged in entries
            if isinstance(entry := logged.entry, Accept)
            and not self._follower.uses_all_items(logged)
            for key, commitment in zip(entry.request_keys, entry.input_commitments, strict=True)
            if not _is_bound_by(get_state(key), logged.position, entry, commitment)
        ]

    def _list_settled_keys(
        self, entries: list[LoggedEntry], known_keys: list[bytes]
    ) -> list[bytes]:
        """Return the other keys of the `Settle` entries that have an outcome.

        A `Settle` does not finish a key that is unbound, or bound to another text or model.
        """
        get_state, known_set = self._follower.ledger.requests.get_state, set(known_keys)
        keys: list[bytes] = []
        for logged in entries:
            if isinstance(logged.entry, Settle) and not known_set.issuperset(
                logged.entry.request_keys
            ):
                other_keys = filterfalse(known_set.__contains__, logged.entry.request_keys)
                if self._follower.uses_all_items(logged):
                    keys += other_keys
                else:
                    keys += (key for key in other_keys if isinstance(get_state(key), Outcome))
        return keys

    def _send_or_abort(self, message: object) -> None:
        if not self.send_message(message):
            self.abort()


class PeerFeedConnection(FeedConnection):
    """Another gateway, which has connected to the peer port."""

    decoder = msgspec.msgpack.Decoder(feed.LightMessage)

    def __init__(self, parts: FeedParts, name: str) -> None:
        super().__init__(parts, name)
        self._tenants_round = 0  # That of the latest `TenantsProof`.

    def send_round(self, indexed: IndexedRound, *, follows_gap: bool = False) -> None:
        self._send_tenants_proof()
        super().send_round(indexed, follows_gap=follows_gap)

    def handle_open(self) -> None:
        self._follower.peers.revocations.admit_connection(self)

    def handle_close(self) -> None:
        self._follower.light_statuses.pop(self.name, None)

    def send_heartbeat(self, heartbeat: feed.LedgerHeartbeat) -> None:
        super().send_heartbeat(heartbeat)
        if not self.is_live():
            self._follower.light_statuses.pop(self.name, None)
        is_listed = self._follower.get_epoch().policy.has_gateway(self.name)
        if self.silent_interval_count > feed.RECONNECT_INTERVAL_COUNT or not is_listed:
            self.abort()

    def _handle_heartbeat(self, heartbeat: feed.LightHeartbeat) -> None:
        self._follower.light_statuses[self.name] = heartbeat
        super()._handle_heartbeat(heartbeat)
        self._send_tenants_proof()

    def _read_effects(self, header: Header) -> tuple[bytes, bytes]:
        tables = self._follower.ledger.tables
        # A checkpoint has neither of its own round, and its archive is not current yet.
        if header.rules_version < 4 or header.round < self._follower.ledger.get_first_round():
            return b"", b""
        return tables.state_changes[header.round], read_lagged_signature(tables, header.round)

    def _send_tenants_proof(self) -> None:
        """It needs no subscription, and precedes the `FeedRound` that has the same change."""
        row, tables = (
            self._follower.get_records().get(TENANTS_RECORD_KEY),
            self._follower.ledger.tables,
        )
        if row is None or not self.is_open or self._follower.signed_header.rules_version >= 4:
            return
        if self._tenants_round < row.version <= self._follower.signed_header.round:
            self._tenants_round = row.version
            self._send_or_abort(
                feed.TenantsProof(
                    msgspec.msgpack.decode(row.value, type=ChangeTenants),
                    redact_round(tables.read_public_round(row.version)),
                    tables.rounds[row.version - 1].header,
                )
            )


def _is_bound_by(
    state: PendingRequest | Outcome | None, position: int, entry: Accept, commitment: bytes
) -> bool:
    """An equal binding by the same gateway also counts while it is pending."""
    if isinstance(state, PendingRequest):
        return (state.gateway, state.input_commitment, state.model_id) == (
            entry.gateway,
            commitment,
            entry.model_id,
        )
    return state is not None and state.accept_position == position

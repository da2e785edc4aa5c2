"""Applies log entries in order and cuts rounds. Every header is a pure function of the log."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final

from venire.errors import VenireError
from venire.ledger.history import (
    MAX_ROUND_ENTRY_COUNT,
    StoredRound,
    compute_changes_hash,
    read_lagged_signature,
)
from venire.ledger.membership import Membership
from venire.ledger.requests import RequestRegistry
from venire.ledger.schema import CommitLocation, Counters, Departure, Round, Tables
from venire.ledger.store import KeyValueStore
from venire.protocol import entries
from venire.protocol.encoding import ZERO_HASH
from venire.protocol.entries import LoggedEntry
from venire.protocol.epochs import Epoch, EpochHistory
from venire.protocol.evidence import compute_commitment_leaf
from venire.protocol.header import Header
from venire.protocol.limits import SETTLE_WINDOW_MS
from venire.protocol.merkle import MerkleTree
from venire.protocol.policy import Genesis
from venire.protocol.quorum import compute_dishonest_count
from venire.protocol.threshold import compute_threshold

# A token bucket in log time bounds rounds to 500 a second. Without a token, entries wait for
# the next advance of log time and share its round.
ROUND_INTERVAL_MS: Final = 2
MAX_ROUND_TOKENS: Final = 250
HEARTBEAT_INTERVAL_MS: Final = 400


class ForeignStoreError(VenireError):
    """A store belongs to another network than the genesis file."""


@dataclass(frozen=True, slots=True)
class CompletedRound:
    header: Header
    entries: list[LoggedEntry]
    commitments: tuple[bytes, ...]
    bound_keys: list[bytes]
    finished_keys: list[bytes]


def build_commitment_tree(commitments: tuple[bytes, ...]) -> MerkleTree:
    return MerkleTree([compute_commitment_leaf(commitment) for commitment in commitments])


class Ledger:
    def __init__(self, genesis: Genesis, store: KeyValueStore) -> None:
        self.genesis = genesis
        self.network_id = genesis.compute_network_id()
        self._store = store
        self.epochs = EpochHistory(lambda number: self.tables.epochs.get(number))
        self._load_state()

    def _load_state(self) -> None:
        self.tables: Tables = Tables(self._store)
        self.counters = self.tables.counters.get(0) or self._initialize_store()
        self.header = self.tables.rounds[self.counters.round].header
        if self.header.network_id != self.network_id:
            raise ForeignStoreError(
                f"the data directory belongs to network {self.header.network_id.hex()}, "
                f"but the genesis file is for network {self.network_id.hex()}"
            )
        epoch = self.epochs.get_epoch(self.header.epoch)
        self.membership = Membership(self.tables, self.counters, epoch)
        self.requests = RequestRegistry(self.tables, self.counters)
        self.position = self.header.log_position
        self.time_ms = self.header.time_ms
        self._log_hash = self.header.log_hash
        self._open_round()

    def _initialize_store(self) -> Counters:
        epoch = Epoch(0, (), self.genesis.policy)
        header = Header(
            network_id=self.network_id,
            round=0,
            previous_hash=ZERO_HASH,
            log_position=0,
            log_hash=ZERO_HASH,
            time_ms=0,
            epoch=0,
            roster_root=epoch.roster_root,
            roster_size=0,
            dishonest_count=compute_dishonest_count(epoch.policy.planned_size),
            policy_hash=epoch.policy_hash,
            commitments_root=ZERO_HASH,
            outcomes_root=ZERO_HASH,
            changes_hash=ZERO_HASH,
        )
        self.tables.epochs[0] = epoch.build_record(None)
        self.tables.rounds[0] = Round(header, (), ())
        self.tables.counters[0] = counters = Counters(reference_size=epoch.policy.planned_size)
        self.tables.buffer.flush()
        return counters

    def get_operator_key(self) -> bytes:
        """A rotation applies from its entry on, without waiting for an epoch."""
        return self.membership.get_latest_policy().operator_key or self.genesis.operator_key

    def _open_round(self) -> None:
        self._entries: list[LoggedEntry] = []
        self._commitments: list[bytes] = []
        self._is_round_requested = False
        self.requests.bound_keys = []
        self.requests.outcome_leaves = {}

    def apply_entry(self, logged: LoggedEntry, payload: bytes) -> CompletedRound | None:
        """Apply the next log entry, and return the round that it completes, if any.

        `logged.is_valid` must come from `venire.ledger.validation` in the present state, or from
        a signed round. `payload` is empty if the entry has none or if it has been pruned.
        The caller flushes `tables.buffer` after each completed round and at no other time, so
        that a restart resumes from a round boundary. Fewer than SIGNATURE_LAG_ROUND_COUNT
        completed rounds may lack their signature.
        """
        assert logged.position > self.position, (logged.position, self.position)
        self.position = logged.position
        self._log_hash = logged.extend_log_hash(self._log_hash, self.header.rules_version)
        self._entries.append(logged)
        self.tables.entries[logged.position] = logged
        if logged.is_valid:
            if payload:
                self.tables.payloads[logged.position] = payload
            self._apply_valid_entry(logged.entry)
        if self._is_round_requested and self.counters.round_tokens > 0:
            self.counters.round_tokens -= 1
        elif len(self._entries) < MAX_ROUND_ENTRY_COUNT:
            return None
        return self._cut_round()

    def install_rounds(self, rounds: Sequence[StoredRound]) -> CompletedRound:
        """Store verified `rounds` in one atomic write, without applying their entries.

        They follow `header`, which must be signed, and supersede the open round. The result
        summarizes them as one round that binds every pending request, and that omits the
        commitments and the entries with a payload.
        """
        assert rounds[0].header.round == self.header.round + 1
        tables, logged_entries = self.tables, []
        tables.buffer.changes.clear()
        for stored in rounds:
            number = stored.header.round
            for entry in stored.entries:
                tables.entries.put_encoded(entry.position, entry.data)
                if entry.payload:
                    tables.payloads[entry.position] = entry.payload
                else:
                    logged_entries.append(entry.decode_entry())
            tables.apply_state_changes(stored.state_changes)
            tables.state_changes[number] = stored.state_changes
            tables.rounds[number] = Round(stored.header, stored.commitments, stored.outcome_leaves)
            tables.signatures[number] = stored.signature
        finished_keys = tables.outcomes.list_buffered_keys()
        tables.write_signature(rounds[-1].header.round, rounds[-1].signature, with_round=True)
        self._load_state()
        return CompletedRound(
            self.header, logged_entries, (), list(self.requests.pending), finished_keys
        )

    def _apply_valid_entry(self, entry: entries.Entry) -> None:
        match entry:
            case entries.Accept():
                self.requests.bind_requests(entry, position=self.position, time_ms=self.time_ms)
            case entries.Commit():
                self._open_commit(entry.commitment)
            case entries.Settle():
                location = self.tables.open_commits.pop(entry.evidence.compute_commitment())
                self.tables.settled_commits[self.position] = location
                self.requests.certify_requests(entry, position=self.position)
            case entries.Tick():
                self.tables.clocks[entry.clock_key] = entry.reading
                self._advance_time()
            case entries.Join():
                self.membership.add_member(entry)
            case entries.Leave():
                self.membership.remove_member(entry.public_key, Departure("left", self.position))
            case entries.Revoke():
                self.membership.revoke_invite(entry, self.position)
            case entries.ReportAbsence():
                self.membership.record_absence(entry, self.time_ms)
            case entries.Ban():
                self.membership.ban_members(entry, self.time_ms)
            case entries.Evict():
                self.membership.evict_member(entry.public_key, self.position)
            case entries.ChangePolicy():
                self.tables.policy_change[b""] = entry
        if isinstance(entry, entries.Commit | entries.Settle | entries.Sync):
            self._is_round_requested = True

    def _open_commit(self, commitment: bytes) -> None:
        self.tables.open_commits[commitment] = CommitLocation(
            self.counters.round + 1, len(self._commitments), self.time_ms + SETTLE_WINDOW_MS
        )
        self._commitments.append(commitment)
        self.counters.commits_this_second += 1
        self.counters.commit_count += 1

    def _advance_time(self) -> None:
        signers, counters = self.membership.epoch.policy.signers, self.counters
        readings = (self.tables.clocks.rows.get(signer.clock_key) for signer in signers)
        times_ms = sorted(reading.time_ms if reading else 0 for reading in readings)
        time_ms = times_ms[-compute_threshold(len(signers))]
        if time_ms <= self.time_ms:
            return
        new_tokens = time_ms // ROUND_INTERVAL_MS - self.time_ms // ROUND_INTERVAL_MS
        counters.round_tokens = min(counters.round_tokens + new_tokens, MAX_ROUND_TOKENS)
        counters.start_time_ms = counters.start_time_ms or time_ms
        if time_ms // 1000 > self.time_ms // 1000:
            counters.commits_this_second = 0
            for commitment, location in list(self.tables.open_commits.rows.items()):
                if location.expiry_ms < time_ms:
                    self.tables.open_commits.pop(commitment)
        self.time_ms = time_ms
        self.requests.refuse_expired_requests(time_ms)
        self.membership.advance_epoch(time_ms)
        self.epochs.add_epoch(self.membership.epoch)
        if not self.membership.can_draw():
            # The open round will pin a roster that is too small for its commits.
            for commitment in self.tables.open_commits.rows.keys() & self._commitments:
                self.tables.open_commits.pop(commitment)
            self._commitments.clear()
        if (
            self.requests.outcome_leaves
            or self.membership.epoch.number != self.header.epoch
            or time_ms - self.header.time_ms >= HEARTBEAT_INTERVAL_MS
        ):
            self._is_round_requested = True

    def _cut_round(self) -> CompletedRound:
        epoch, requests = self.membership.epoch, self.requests
        commitments, leaves = tuple(self._commitments), tuple(requests.outcome_leaves.values())
        self.counters.round += 1
        self.tables.counters[0] = self.counters
        encoded_entries = tuple(
            self.tables.entries.get_buffered_encoding(logged.position) for logged in self._entries
        )
        state_changes = self.tables.encode_state_changes()
        self.header = header = Header(
            network_id=self.network_id,
            round=self.counters.round,
            previous_hash=self.header.compute_hash(),
            log_position=self.position,
            log_hash=self._log_hash,
            time_ms=self.time_ms,
            epoch=epoch.number,
            roster_root=epoch.roster_root,
            roster_size=len(epoch.roster),
            dishonest_count=compute_dishonest_count(self.counters.reference_size),
            policy_hash=epoch.policy_hash,
            commitments_root=build_commitment_tree(commitments).root,
            outcomes_root=MerkleTree(leaves).root,
            changes_hash=compute_changes_hash(
                encoded_entries=encoded_entries,
                commitments=commitments,
                outcome_leaves=leaves,
                state_changes=state_changes,
                lagged_signature=read_lagged_signature(self.tables, self.counters.round),
            ),
        )
        self.tables.rounds[header.round] = Round(header, commitments, leaves)
        self.tables.state_changes[header.round] = state_changes
        completed = CompletedRound(
            header, self._entries, commitments, requests.bound_keys, list(requests.outcome_leaves)
        )
        self._open_round()
        return completed

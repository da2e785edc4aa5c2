"""Applies log entries in order and cuts rounds. Every header is a pure function of the log."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import groupby
from typing import Final, NamedTuple

import msgspec

from venire.errors import VenireError
from venire.ledger.checkpoints import Checkpoints, get_next_checkpoint_round
from venire.ledger.erasure import Erasures, PayloadChange, build_voided_change, get_absent_mask
from venire.ledger.history import (
    MAX_ROUND_ENTRY_COUNT,
    StoredRound,
    compute_changes_hash,
    read_lagged_signature,
)
from venire.ledger.key_shards import MemoryKeyHasher
from venire.ledger.membership import Membership
from venire.ledger.outcomes import OutcomeIndex
from venire.ledger.ranges import RoundRange, delete_uninstalled_rows, index_run, split_rounds
from venire.ledger.requests import RequestRegistry
from venire.ledger.schema import (
    TENANTS_RECORD_KEY,
    CommitLocation,
    Counters,
    HistoryStart,
    Round,
    SharedRecord,
    Tables,
    Version4State,
    VoidRow,
    compute_tenants_hash,
)
from venire.ledger.store import KeyValueStore
from venire.ledger.voids import Voids
from venire.protocol import entries
from venire.protocol.certificate import LeafBitmap
from venire.protocol.effects import (
    OutcomeRun,
    compute_effects_hash,
    encode_effects,
)
from venire.protocol.encoding import ZERO_HASH, Uint
from venire.protocol.entries import LoggedEntry
from venire.protocol.epochs import EpochHistory, build_genesis_epoch
from venire.protocol.evidence import compute_commitment_leaf
from venire.protocol.header import Header
from venire.protocol.limits import SETTLE_WINDOW_MS
from venire.protocol.merkle import MerklePath, MerkleTree
from venire.protocol.policy import Genesis, Policy, check_rules_version
from venire.protocol.quorum import compute_dishonest_count
from venire.protocol.threshold import compute_threshold

# A token bucket in log time bounds rounds to 500 a second. Without a token, entries wait for
# the next advance of log time and share its round.
ROUND_INTERVAL_MS: Final = 2
MAX_ROUND_TOKENS: Final = 250
HEARTBEAT_INTERVAL_MS: Final = 400
# From version 2, a clock reading counts for this much log time, or three of a signer's ticks.
# Signers whose clocks were wrong at different times thus never form a threshold.
READING_LIFETIME_MS: Final = 1_000
# Replies are assembled within a few rounds of their outcome.
_CACHED_TREE_COUNT: Final = 64
# A round is signed, and its commits are settled, within about a second.
_CACHED_HEADER_COUNT: Final = 512
_BATCH_TYPES: Final = (entries.Accept, entries.Settle)
_PAYLOAD_CHANGE_TYPES: Final = (*_BATCH_TYPES, entries.Erase, entries.Reseal)


class ForeignStoreError(VenireError):
    """A store belongs to another network than the genesis file."""


class SettledLeaf(NamedTuple):
    """The outcome leaf of a settlement of version 4."""

    certified: LeafBitmap
    outcome_index: Uint
    path: MerklePath


@dataclass(frozen=True, slots=True)
class CompletedRound:
    header: Header
    entries: list[LoggedEntry]
    commitments: tuple[bytes, ...]
    bound_keys: list[bytes]
    finished_keys: list[bytes]
    # By the position of each `Settle` that has certified a request.
    settled_leaves: Mapping[int, SettledLeaf] = field(default_factory=dict)
    # Only a round that a ledger has cut has these. The gateway is the one that bound the keys.
    finished_keys_by_gateway: Mapping[str, list[bytes]] = field(default_factory=dict)
    outcome_runs: Sequence[OutcomeRun] = ()


def build_commitment_tree(commitments: tuple[bytes, ...]) -> MerkleTree:
    return MerkleTree([compute_commitment_leaf(commitment) for commitment in commitments])


def _get_range_key(stored: StoredRound) -> tuple[int, int]:
    return stored.header.rules_version, get_next_checkpoint_round(stored.header.round)


class Ledger:
    def __init__(
        self, genesis: Genesis, store: KeyValueStore, *, has_outcome_index: bool = True
    ) -> None:
        """Without `has_outcome_index`, the requests of version 4 get no row each.

        `requests.get_state` then forgets their outcomes, and `apply_entry` needs `bound_mask`.
        """
        self.genesis = genesis
        self._has_outcome_index = has_outcome_index
        self.network_id = genesis.compute_network_id()
        self._store = store
        self._outcome_trees: dict[int, MerkleTree] = {}
        self._pruned_header = (0, 0)
        self._recent_headers: dict[int, Header] = {}
        self.epochs = EpochHistory(lambda number: self.tables.epochs.get(number))
        hasher = MemoryKeyHasher()
        # Takes a checkpoint's position. A replica replaces this with its key set's function.
        self.get_keys_hash: Callable[[int], bytes] = lambda position: hasher.compute_keys_hash(
            self.tables, position
        )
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
        check_rules_version(self.header.rules_version)
        delete_uninstalled_rows(self.tables, self.header)
        epoch = self.epochs.get_epoch(self.header.epoch)
        self.membership = Membership(self.tables, self.counters, epoch)
        self.outcomes = OutcomeIndex(self.tables)
        self.erasures = Erasures(self.tables, self.outcomes)
        self.requests = RequestRegistry(
            self.tables,
            self.counters,
            self.outcomes,
            rules_version=self.header.rules_version,
            has_outcome_index=self._has_outcome_index,
        )
        self.voids = Voids(self.tables)
        self.checkpoints = Checkpoints(self.tables)
        self.history_start = self.tables.history_start.get(0) or HistoryStart()
        self.outcomes.set_first_round(self.get_first_round())
        self.position = self.header.log_position
        self.time_ms = self.header.time_ms
        self._log_hash = self.header.log_hash
        self._open_round()

    def _initialize_store(self) -> Counters:
        epoch = build_genesis_epoch(self.genesis.policy)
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
            rules_version=epoch.policy.rules_version,
        )
        self.tables.epochs[0] = epoch.build_record(None)
        self.tables.rounds[0] = Round(header, (), ())
        self.tables.counters[0] = counters = Counters(reference_size=epoch.policy.planned_size)
        self.tables.buffer.flush()
        return counters

    def get_operator_key(self) -> bytes:
        """A rotation applies from its entry on, without waiting for an epoch."""
        return self.membership.get_latest_policy().operator_key or self.genesis.operator_key

    def get_first_round(self) -> int:
        """Return the first stored round. The header before it is stored too."""
        return self.history_start.round + 1

    def set_history_start(self, start: HistoryStart) -> None:
        """This is written at once, apart from the open round."""
        self._store.write({self.tables.history_start.encode_key(0): msgspec.msgpack.encode(start)})
        self.history_start = start
        self.outcomes.set_first_round(start.round + 1)

    def get_header(self, round_number: int) -> Header:
        """Return the header of a completed round."""
        return self._recent_headers.get(round_number) or self.tables.rounds[round_number].header

    def get_outcome_tree(self, round_number: int) -> MerkleTree:
        """Return the tree of a completed round's `outcomes_root`."""
        if round_number in self._outcome_trees:
            return self._outcome_trees[round_number]
        row = self.tables.rounds[round_number]
        if row.header.rules_version == 1:
            return MerkleTree(row.outcome_leaves)
        return MerkleTree(self.outcomes.compute_leaves(round_number, row.header.outcomes_root))

    def get_pruned_position(self, policy: Policy | None = None) -> int:
        """Return the log position through which `policy`, or the epoch's, erases every request."""
        policy = policy or self.membership.epoch.policy
        if policy.rules_version >= 4:
            return max(policy.pruned_position, self.tables.get_version_4_state().pruned_position)
        if (number := policy.pruned_round) != self._pruned_header[0]:
            self._pruned_header = (number, self.tables.rounds[number].header.log_position)
        return self._pruned_header[1]

    def get_erased_mask(self, accept_position: int) -> int:
        """Return the bit mask of the requests of an `Accept` whose text is no longer kept."""
        if accept_position <= self.get_pruned_position():
            return -1
        return self.erasures.get_dropped_mask(accept_position)

    def _open_round(self) -> None:
        self._entries: list[LoggedEntry] = []
        self._commitments: list[bytes] = []
        self._payload_changes: list[PayloadChange] = []
        self._is_round_requested = False
        self.requests.open_round(self.header.rules_version)

    def apply_entry(
        self, logged: LoggedEntry, payload: bytes, *, bound_mask: int | None = None
    ) -> CompletedRound | None:
        """Apply the next log entry, and return the round that it completes, if any.

        `logged.is_valid` must come from `venire.ledger.validation` in the present state, or from
        a signed round. `payload` is empty if the entry has none or if it has been pruned.
        The caller flushes `tables.buffer` after each completed round and at no other time, so
        that a restart resumes from a round boundary. Fewer than SIGNATURE_LAG_ROUND_COUNT
        completed rounds may lack their signature.

        For a valid `Accept`, `bound_mask` marks the keys that the key set has just inserted. With
        None, the keys are looked up in the outcome rows.
        """
        assert logged.position > self.position, (logged.position, self.position)
        entry = entries.restrict_entry(logged.entry, self.header.rules_version, payload)
        if entry is not logged.entry:
            logged = LoggedEntry(logged.position, entry, is_valid=False)
        elif logged.is_deferred and self.header.rules_version < 4:
            logged = LoggedEntry(logged.position, entry, logged.is_valid)
        self.position = logged.position
        self._log_hash = logged.extend_log_hash(self._log_hash, self.header.rules_version)
        self._entries.append(logged)
        self.tables.entries[logged.position] = logged
        if logged.is_valid:
            self._add_payload(self._payload_changes, self.counters.round + 1, logged, payload)
            previous_time_ms = self.time_ms
            self._apply_valid_entry(logged.entry)
            self._apply_request_rules(logged.entry, previous_time_ms, bound_mask)
        if (
            (self._is_round_requested and self.counters.round_tokens > 0 and not logged.is_deferred)
            or len(self._entries) >= MAX_ROUND_ENTRY_COUNT
            # All entries of a round follow the rules of the previous header.
            or self.membership.epoch.policy.rules_version != self.header.rules_version
        ):
            return self._cut_round()
        return None

    def install_rounds(self, rounds: Sequence[StoredRound]) -> CompletedRound:
        """Store verified `rounds` without applying the rules for requests.

        They follow `header`, which must be signed, and supersede the open round. The rounds of
        one rules version and checkpoint interval are one atomic write. The result summarizes them
        as one round that binds every pending request, and that omits the commitments, `Accept`
        and `Settle`.
        """
        assert rounds[0].header.round == self.header.round + 1
        logged_entries: list[LoggedEntry] = []
        finished_keys: list[bytes] = []
        for (rules_version, _), group in groupby(rounds, _get_range_key):
            check_rules_version(rules_version)
            self.discard_open_round()
            stored_rounds = list(group)
            if rules_version == 1:
                completed = self._install_version_1_rounds(stored_rounds)
            else:
                decoded = [stored.decode_entries() for stored in stored_rounds]
                round_range, rows = split_rounds(stored_rounds, decoded)
                self.tables.buffer.changes.update(rows)
                completed = self.install_range(round_range)
            logged_entries += completed.entries
            finished_keys += completed.finished_keys
        return CompletedRound(self.header, logged_entries, (), completed.bound_keys, finished_keys)

    def install_checkpoint(
        self,
        manifest: bytes,
        pages: Sequence[bytes],
        signatures: Sequence[bytes],
        *,
        is_pruned: bool = False,
    ) -> CompletedRound:
        """Replace the state with a verified checkpoint that follows `header`."""
        self.discard_open_round()
        self.checkpoints.install_pages(manifest, pages, signatures, is_pruned=is_pruned)
        self._recent_headers.clear()
        self._load_state()
        return CompletedRound(self.header, [], (), list(self.requests.pending), [])

    def discard_open_round(self) -> None:
        if self._entries:
            self._load_state()

    def install_range(self, round_range: RoundRange) -> CompletedRound:
        """Like `install_rounds`, once no round is open and the range's rows are readable."""
        tables, counters, closed_accepts = self.tables, self.counters, round_range.closed_accepts
        assert not self._entries and round_range.rounds[0].header.round == counters.round + 1
        last_header = round_range.rounds[-1].header
        assert last_header.round <= get_next_checkpoint_round(counters.round + 1)
        logged_entries, open_positions, finished_keys = [], [], round_range.finished_keys
        for remainder in round_range.rounds:
            for item in remainder.entries:
                if isinstance(item, LoggedEntry):
                    logged_entries.append(item)
                    if item.is_valid:
                        self.position = item.position
                        self._apply_valid_entry(item.entry)
                elif isinstance(item, tuple):
                    self._settle_commit(*item)
                elif item not in closed_accepts:
                    tables.open_accepts[item] = self.time_ms
                    open_positions.append(item)
            self._adopt_header(remainder.header)
        self._open_round()
        counters.certified_count += round_range.certified_count
        counters.refused_count += round_range.refused_count
        tables.counters[0] = counters
        for number, run in round_range.earlier_runs:
            accept = self.outcomes.get_accept(run.accept_position)
            finished_keys += index_run(tables, accept, run, round_number=number)
        for position, numbers in round_range.outcome_rounds.items():
            if position > tables.get_version_4_state().start_position:
                self.outcomes.add_rounds(position, numbers)
        self.requests.install_effects(
            open_positions,
            closed_accepts=closed_accepts,
            bound_bitmaps=round_range.bound_bitmaps,
            finished_bitmaps=round_range.finished_bitmaps,
        )
        used_masks = dict.fromkeys(round_range.fully_used_positions, -1)
        self._apply_erasures(round_range.payload_changes, used_masks, self.header.rules_version)
        self.checkpoints.finish_rounds(self.header, self.requests.open_accepts)
        tables.write_signature(counters.round, round_range.last_signature, with_round=True)
        return CompletedRound(
            self.header, logged_entries, (), list(self.requests.pending), finished_keys
        )

    def _install_version_1_rounds(self, rounds: Sequence[StoredRound]) -> CompletedRound:
        tables, logged_entries = self.tables, []
        payload_changes: list[PayloadChange] = []
        for stored in rounds:
            number = stored.header.round
            for entry, logged in zip(stored.entries, stored.decode_entries(), strict=True):
                tables.entries.put_encoded(entry.position, entry.data)
                if logged.is_valid:
                    self._add_payload(payload_changes, number, logged, entry.payload)
                if not isinstance(logged.entry, _BATCH_TYPES):
                    logged_entries.append(logged)
            tables.apply_state_changes(stored.state_changes)
            tables.rounds[number] = Round(stored.header, stored.commitments, stored.outcome_leaves)
            tables.state_changes[number] = stored.state_changes
            tables.signatures[number] = stored.signature
        finished_keys = tables.outcomes.list_buffered_keys()
        self._apply_erasures(payload_changes, {}, rules_version=1)
        tables.write_signature(number, stored.signature, with_round=True)
        self._load_state()
        return CompletedRound(
            self.header, logged_entries, (), list(self.requests.pending), finished_keys
        )

    def _add_payload(
        self,
        payload_changes: list[PayloadChange],
        round_number: int,
        logged: LoggedEntry,
        payload: bytes,
    ) -> None:
        entry = logged.entry
        if isinstance(entry, _PAYLOAD_CHANGE_TYPES):
            payload_changes.append(PayloadChange(round_number, logged.position, entry, payload))
            if payload and not isinstance(entry, entries.Reseal):
                self.tables.payloads[logged.position] = payload

    def _apply_erasures(
        self,
        payload_changes: list[PayloadChange],
        used_masks: Mapping[int, int],
        rules_version: int,
    ) -> None:
        for round_number, position, entry, payload in payload_changes:
            if isinstance(entry, _BATCH_TYPES) and get_absent_mask(entry, payload):
                self.erasures.check_completeness(position, round_number=round_number)
        # A replica of version 1 rejects a transfer that omits a payload.
        if rules_version > 1:
            self.erasures.apply_rounds(
                payload_changes,
                used_masks,
                pruned_position=self.get_pruned_position(),
            )
        self.erasures.finish_round()

    def _adopt_header(self, header: Header) -> None:
        """End the open round with its signed header, instead of computing that."""
        self.tables.rounds[header.round] = Round(header, tuple(self._commitments), ())
        self._count_round()
        self.header, self.position, self._log_hash = header, header.log_position, header.log_hash
        self._commitments = []

    def _apply_request_rules(
        self, entry: entries.Entry, previous_time_ms: int, bound_mask: int | None
    ) -> None:
        if isinstance(entry, entries.Accept):
            binding = self.requests.bind_requests(
                entry,
                position=self.position,
                time_ms=self.time_ms,
                bound_mask=bound_mask,
                voided_mask=self.voids.find_voided_mask(entry)
                if isinstance(entry, entries.Bind)
                else 0,
            )
            if binding.voided_mask:
                self._payload_changes.append(build_voided_change(self.counters.round + 1, binding))
        elif isinstance(entry, entries.Settle):
            self.requests.certify_requests(entry, position=self.position)
        elif self.time_ms > previous_time_ms:
            self.requests.refuse_expired_requests(self.time_ms)
            self._is_round_requested |= bool(self.requests.finished_keys)

    def _apply_valid_entry(self, entry: entries.Entry) -> None:
        """Apply every rule but those for requests."""
        match entry:
            case entries.Commit():
                self._open_commit(entry)
                self._is_round_requested = True
            case entries.Settle():
                self._settle_commit(self.position, entry.evidence.compute_commitment())
            case entries.Sync():
                self._is_round_requested = True
            case entries.Tick():
                self.tables.clocks[entry.clock_key] = entry.reading
                if self.header.rules_version > 1:
                    self.tables.clock_times[entry.clock_key] = self.time_ms
                self._advance_time()
            case entries.PutRecord():
                self.tables.records[entry.key] = SharedRecord(
                    entry.version, entry.value, entry.gateway
                )
                self._is_round_requested = True
            case entries.ChangeTenants():
                record = SharedRecord(self.counters.round + 1, entry.encode(), "")
                self.tables.records[TENANTS_RECORD_KEY] = record
                if entry.voided_keys:
                    self.voids.add_row(self.position, VoidRow(self.time_ms, (), entry.voided_keys))
                self._is_round_requested = True
            case entries.Void():
                self.voids.add_row(self.position, VoidRow(self.time_ms, entry.request_keys, ()))
                self._is_round_requested = True
            case entries.Join():
                self.membership.add_member(entry, self.position)
            case entries.Leave():
                self.membership.apply_leave(entry, self.position)
            case entries.Issue():
                self.membership.issue_invites(entry, self.position)
            case entries.Revoke():
                self.membership.revoke_invite(entry.invite_key, self.position)
            case entries.ReportAbsence() | entries.Ban():
                self.membership.suspend_members(entry, self.time_ms)
            case entries.Evict():
                self.membership.evict_member(entry.public_key, self.position)
            case entries.ChangePolicy():
                self.tables.policy_change[b""] = entry

    def _open_commit(self, entry: entries.Commit) -> None:
        counters = self.counters
        self.tables.open_commits[entry.commitment] = CommitLocation(
            counters.round + 1, len(self._commitments), self.time_ms + SETTLE_WINDOW_MS
        )
        self._commitments.append(entry.commitment)
        counters.commits_this_second += 1
        counters.commit_count += 1
        if entry.gateway:
            counts, name = self.tables.commit_counts, entry.gateway.encode()
            counts[name] = counts.rows.get(name, 0) + 1

    def _settle_commit(self, position: int, commitment: bytes) -> None:
        self.tables.settled_commits[position] = self.tables.open_commits.pop(commitment)
        self._is_round_requested = True

    def _get_reading_ms(self, clock_key: bytes) -> int:
        """Return 0 if the signer has no reading, or if that has lapsed."""
        reading = self.tables.clocks.rows.get(clock_key)
        age_ms = self.time_ms - self.tables.clock_times.rows.get(clock_key, 0)
        has_lapsed = self.header.rules_version > 1 and age_ms > READING_LIFETIME_MS
        return 0 if reading is None or has_lapsed else reading.time_ms

    def _advance_time(self) -> None:
        signers, counters = self.membership.epoch.policy.signers, self.counters
        times_ms = sorted([self._get_reading_ms(signer.clock_key) for signer in signers])
        time_ms = times_ms[-compute_threshold(len(signers))]
        if time_ms <= self.time_ms:
            return
        new_tokens = time_ms // ROUND_INTERVAL_MS - self.time_ms // ROUND_INTERVAL_MS
        counters.round_tokens = min(counters.round_tokens + new_tokens, MAX_ROUND_TOKENS)
        counters.start_time_ms = counters.start_time_ms or time_ms
        if time_ms // 1000 > self.time_ms // 1000:
            counters.commits_this_second = 0
            for name in list(self.tables.commit_counts.rows):
                self.tables.commit_counts.pop(name)
            for commitment, location in list(self.tables.open_commits.rows.items()):
                if location.expiry_ms < time_ms:
                    self.tables.open_commits.pop(commitment)
        self.time_ms = time_ms
        self.membership.advance_epoch(time_ms)
        self.epochs.add_epoch(self.membership.epoch)
        self.voids.drop_expired_rows(time_ms)
        if self.header.rules_version < 4 <= (policy := self.membership.epoch.policy).rules_version:
            pruned = self.tables.rounds[policy.pruned_round].header
            self.tables.version_4_state[b""] = Version4State(
                self.position, time_ms, pruned.log_position
            )
        if not self.membership.can_draw():
            # The open round will pin a roster that is too small for its commits.
            for commitment in self.tables.open_commits.rows.keys() & self._commitments:
                self.tables.open_commits.pop(commitment)
            self._commitments.clear()
        if (
            self.membership.epoch.number != self.header.epoch
            or time_ms - self.header.time_ms >= HEARTBEAT_INTERVAL_MS
        ):
            self._is_round_requested = True

    def _count_round(self) -> None:
        counters = self.counters
        counters.round += 1
        if self._is_round_requested or self.membership.epoch.policy.rules_version > 1:
            counters.round_tokens = max(counters.round_tokens - 1, 0)

    def _cut_round(self) -> CompletedRound:
        epoch, requests, tables = self.membership.epoch, self.requests, self.tables
        commitments = tuple(self._commitments)
        self._count_round()
        tables.counters[0] = self.counters
        leaves = tuple(requests.finish_round(epoch.policy.rules_version))
        outcome_tree = MerkleTree(leaves)
        effects = requests.collect_effects()
        if state_hash := self.checkpoints.compute_due_hash(self.counters.round, self.get_keys_hash):
            effects = effects._replace(state_hash=state_hash)
        lagged_signature = read_lagged_signature(tables, self.counters.round)
        if epoch.policy.rules_version == 1:
            state_changes = tables.encode_state_changes()
            changes_hash = compute_changes_hash(
                encoded_entries=tuple(
                    tables.entries.get_buffered_encoding(item.position) for item in self._entries
                ),
                commitments=commitments,
                outcome_leaves=leaves,
                state_changes=state_changes,
                lagged_signature=lagged_signature,
            )
        else:
            tenants_hash = compute_tenants_hash(tables.records.rows.get(TENANTS_RECORD_KEY))
            effects = effects._replace(tenants_hash=tenants_hash)
            state_changes, leaves = encode_effects(effects, epoch.policy.rules_version), ()
            changes_hash = compute_effects_hash(state_changes, lagged_signature)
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
            outcomes_root=outcome_tree.root,
            changes_hash=changes_hash,
            rules_version=epoch.policy.rules_version,
        )
        if requests.finished_keys:
            self._outcome_trees[header.round] = outcome_tree
            if len(self._outcome_trees) > _CACHED_TREE_COUNT:
                del self._outcome_trees[next(iter(self._outcome_trees))]
        self._recent_headers[header.round] = header
        if len(self._recent_headers) > _CACHED_HEADER_COUNT:
            del self._recent_headers[next(iter(self._recent_headers))]
        self.tables.rounds[header.round] = Round(header, commitments, leaves)
        self.tables.state_changes[header.round] = state_changes
        used_masks = self.erasures.compute_used_masks(
            self._payload_changes, effects.bindings, effects.outcome_runs
        )
        self._apply_erasures(self._payload_changes, used_masks, header.rules_version)
        self.checkpoints.finish_rounds(header, requests.open_accepts)
        completed = CompletedRound(
            header,
            self._entries,
            commitments,
            requests.bound_keys,
            list(requests.finished_keys),
            {
                position: SettledLeaf(certified, index, outcome_tree.get_path(index))
                for position, (certified, index) in requests.get_settled_leaves().items()
            },
            requests.finished_keys_by_gateway,
            effects.outcome_runs,
        )
        self._open_round()
        return completed

"""Keeps the latest rounds, each divided by the gateways that its parts concern."""

from collections import OrderedDict, defaultdict, deque
from typing import Final, NamedTuple

from venire.archive.follower import Follower
from venire.feed import messages as feed
from venire.feed.interface import RoundUpdate
from venire.ledger.ledger import CompletedRound
from venire.ledger.pending import OpenAccept
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord
from venire.protocol.entries import (
    Accept,
    ChangeTenants,
    Commit,
    Evict,
    LoggedEntry,
    PutRecord,
    Settle,
    Void,
)
from venire.protocol.limits import SETTLE_WINDOW_MS

# Round 0 has none. Only the archive's own gateway gets that round, and it verifies no signature.
_GENESIS_SIGNATURE: Final = bytes(48)


class IndexedRound(NamedTuple):
    update: RoundUpdate
    entries_by_gateway: dict[str | None, list[LoggedEntry]]  # None concerns every gateway.
    finished_keys_by_gateway: dict[str, list[bytes]]
    # The shared records as this round left them. The ledger may already hold later versions.
    records: dict[bytes, SharedRecord]


class RoundIndex:
    def __init__(self, follower: Follower) -> None:
        self._follower = follower
        self.rounds: deque[IndexedRound] = deque(maxlen=feed.REPLAYED_ROUND_COUNT)
        # By commitment: its gateway, and the log time after which it cannot be settled.
        self._commits: OrderedDict[bytes, tuple[str | None, int]] = OrderedDict()
        # Installed rounds name no gateways, but leave these as they were before. Some are closed.
        self._accepts: list[OpenAccept] = []
        # The pending requests of other gateways that the archive's own gateway has taken over.
        self.adopted_keys: set[bytes] = set()
        header = follower.signed_header
        signature = follower.ledger.tables.signatures.get(header.round) or _GENESIS_SIGNATURE
        self.add_round(
            RoundUpdate(
                CompletedRound(header, [], (), [], []), signature, follower.get_epoch(), False
            )
        )

    def add_round(self, update: RoundUpdate) -> IndexedRound:
        self.rounds.append(self._index_round(update))
        return self.rounds[-1]

    def _index_round(self, update: RoundUpdate) -> IndexedRound:
        entries: defaultdict[str | None, list[LoggedEntry]] = defaultdict(list)
        rows = self._follower.get_records()
        records = {} if update.is_single_round else dict(rows)
        commits, time_ms = self._commits, update.completed.header.time_ms
        for logged in update.completed.entries:
            match entry := logged.entry:
                case Commit() | Accept() | PutRecord():
                    entries[entry.gateway].append(logged)
                    if isinstance(entry, Commit) and logged.is_valid:
                        commits[entry.commitment] = entry.gateway, time_ms + SETTLE_WINDOW_MS
                    elif isinstance(entry, PutRecord) and logged.is_valid:
                        records[entry.key] = SharedRecord(entry.version, entry.value, entry.gateway)
                case Settle() if commit := commits.get(entry.evidence.compute_commitment()):
                    entries[commit[0]].append(logged)
                case ChangeTenants() if logged.is_valid:
                    records[TENANTS_RECORD_KEY] = rows[TENANTS_RECORD_KEY]
                case Evict() | Void() if logged.is_valid:
                    entries[None].append(logged)
        while commits and next(iter(commits.values()))[1] < time_ms:
            commits.popitem(last=False)
        return IndexedRound(update, entries, self._group_finished_keys(update), records)

    def _group_finished_keys(self, update: RoundUpdate) -> dict[str, list[bytes]]:
        completed, open_accepts = update.completed, self._follower.ledger.requests.open_accepts
        groups = defaultdict(list, completed.finished_keys_by_gateway)
        is_installed = bool(completed.finished_keys and not groups) or not update.is_single_round
        if not is_installed and len(self._accepts) < 2 * len(open_accepts) + 1024:
            positions = (logged.position for logged in completed.entries)
            self._accepts += filter(None, map(open_accepts.get, positions))
        else:
            finished_keys = set(() if groups else completed.finished_keys)
            for accept in self._accepts if finished_keys else ():
                groups[accept.gateway] += filter(finished_keys.__contains__, accept.pending_indices)
            self._accepts = [*open_accepts.values()]
        if self.adopted_keys:
            keys = [*filter(self.adopted_keys.__contains__, completed.finished_keys)]
            self.adopted_keys.difference_update(keys)
            groups[self._follower.name] = groups[self._follower.name] + keys
        return groups

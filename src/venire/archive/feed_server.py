"""Serves light gateways: their share of each round, their reads and their operations."""

import asyncio
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from itertools import filterfalse
from typing import Final, NamedTuple

import msgspec

from venire.archive.follower import Follower
from venire.archive.reads.barriers import LedgerReads
from venire.archive.takeover import Takeover
from venire.feed import messages as feed
from venire.feed.calls import CallHandler, Result, Results
from venire.feed.interface import RoundUpdate
from venire.ledger.schema import TENANTS_RECORD_KEY, Outcome, PendingRequest
from venire.protocol.entries import (
    Accept,
    ChangeTenants,
    Commit,
    Evict,
    LoggedEntry,
    PutRecord,
    Settle,
    redact_round,
)
from venire.protocol.epochs import Epoch, list_required_epochs
from venire.protocol.header import SignedHeader
from venire.protocol.limits import SETTLE_WINDOW_MS
from venire.replica.messages import FindUnboundKeys, UnboundKeys
from venire.runtime import run_together
from venire.transport.batching import BatchSender
from venire.transport.messaging import MessageConnection

# A round that does not concern the subscriber is sent only after this much log time.
_IDLE_INTERVAL_MS: Final = 100


class _IndexedRound(NamedTuple):
    update: RoundUpdate
    entries_by_gateway: dict[str | None, list[LoggedEntry]]  # None concerns every gateway.
    finished_keys_by_gateway: dict[str, list[bytes]]
    record_keys: list[bytes]


class FeedServer:
    def __init__(
        self,
        follower: Follower,
        reads: LedgerReads,
        takeover: Takeover,
        handler: CallHandler,
        get_erased_round: Callable[[], int | None],
    ) -> None:
        self.follower = follower
        self.reads = reads
        self.takeover = takeover
        self.handler = handler
        self._get_erased_round = get_erased_round
        self.rounds: deque[_IndexedRound] = deque(maxlen=feed.REPLAYED_ROUND_COUNT)
        self._connections: dict[str, _FeedConnection] = {}
        # By commitment: its gateway, and the log time after which it cannot be settled.
        self._commits: OrderedDict[bytes, tuple[str | None, int]] = OrderedDict()
        # By the key of each pending request that is known here: the gateway that bound it.
        self._origins: dict[bytes, str] = {}

    def handle_round(self, update: RoundUpdate) -> None:
        if all(spec.has_ledger for spec in update.epoch.policy.gateways):
            self.rounds.clear()
            return
        self.rounds.append(self._index_round(update))
        for connection in self._connections.values():
            connection.send_round(self.rounds[-1])

    async def run(self) -> None:
        try:
            await run_together(self._accept_connections(), self._send_heartbeats())
        finally:
            for connection in self._connections.values():
                connection.abort()

    async def send_query(
        self, name: str, query: FindUnboundKeys, *, timeout_s: float
    ) -> UnboundKeys | None:
        """Return None unless the light gateway `name` answers. Calls must not overlap."""
        connection = self._connections[name]
        connection.response = asyncio.get_running_loop().create_future()
        if connection.send_message(query):
            with suppress(TimeoutError):
                return await asyncio.wait_for(connection.response, timeout_s)
        connection.abort()  # A late response would be taken for that of the next query.
        return None

    async def _accept_connections(self) -> None:
        while True:
            peer = await self.follower.feed_peers.get()
            if not (peer.is_open and peer.role == "gateway" and self._is_listed(peer.name)):
                peer.abort()
                continue
            if previous := self._connections.get(peer.name):
                previous.abort()
            peer.handle_close()
            connection = self._connections[peer.name] = _FeedConnection(self, peer.name)
            peer.transport.set_protocol(connection)
            connection.connection_made(peer.transport)

    async def _send_heartbeats(self) -> None:
        follower = self.follower
        while True:
            await asyncio.sleep(feed.HEARTBEAT_INTERVAL_S)
            if not self._connections:
                continue
            names = [*follower.list_serving_peers(), *[follower.name] * follower.is_serving]
            heartbeat = feed.LedgerHeartbeat(
                follower.is_current(),
                names,
                follower.find_peer_errors(),
                follower.get_outcome_counts(),
                supports_lookups=True,
                erased_round=self._get_erased_round(),
                api_ports=follower.get_api_ports(),
            )
            for name, connection in self._connections.items():
                connection.send_message(heartbeat)
                connection.silent_interval_count += 1
                if connection.silent_interval_count > feed.MAX_SILENT_INTERVAL_COUNT:
                    follower.light_statuses.pop(name, None)
                is_silent = connection.silent_interval_count > feed.RECONNECT_INTERVAL_COUNT
                if is_silent or not self._is_listed(name):
                    connection.abort()

    def _is_listed(self, name: str) -> bool:
        return self.follower.get_epoch().policy.has_gateway(name)

    def _index_round(self, update: RoundUpdate) -> _IndexedRound:
        entries: defaultdict[str | None, list[LoggedEntry]] = defaultdict(list)
        record_keys = [] if update.is_single_round else list(self.follower.get_records())
        commits, time_ms = self._commits, update.completed.header.time_ms
        for logged in update.completed.entries:
            match entry := logged.entry:
                case Commit() | Accept() | PutRecord():
                    entries[entry.gateway].append(logged)
                    if isinstance(entry, Commit) and logged.is_valid:
                        commits[entry.commitment] = entry.gateway, time_ms + SETTLE_WINDOW_MS
                    elif isinstance(entry, PutRecord) and logged.is_valid:
                        record_keys.append(entry.key)
                case Settle() if commit := commits.get(entry.evidence.compute_commitment()):
                    entries[commit[0]].append(logged)
                case ChangeTenants() if logged.is_valid:
                    record_keys.append(TENANTS_RECORD_KEY)
                case Evict() if logged.is_valid:
                    entries[None].append(logged)
        while commits and next(iter(commits.values()))[1] < time_ms:
            commits.popitem(last=False)
        return _IndexedRound(update, entries, self._group_finished_keys(update), record_keys)

    def _group_finished_keys(self, update: RoundUpdate) -> dict[str, list[bytes]]:
        open_accepts, origins = self.follower.ledger.requests.open_accepts, self._origins
        positions = (logged.position for logged in update.completed.entries)
        for position in positions if update.is_single_round else open_accepts:
            if accept := open_accepts.get(position):
                origins |= dict.fromkeys(accept.pending_indices, accept.gateway)
        groups: defaultdict[str, list[bytes]] = defaultdict(list)
        for key in filter(origins.__contains__, update.completed.finished_keys):
            groups[origins.pop(key)].append(key)
        return groups


class _FeedConnection(MessageConnection[feed.LightMessage]):
    decoder = msgspec.msgpack.Decoder(feed.LightMessage)

    def __init__(self, server: FeedServer, name: str) -> None:
        size_bytes = feed.MAX_FEED_BUFFER_SIZE_BYTES
        super().__init__(max_frame_size_bytes=size_bytes, max_buffer_size_bytes=size_bytes)
        self._server = server
        self._follower = server.follower
        self._name = name
        self.silent_interval_count = 0
        self.response: asyncio.Future[UnboundKeys] | None = None
        self._sender = BatchSender(self)
        # The latest round that the subscriber has, or None without a subscription.
        self._round: int | None = None
        # Of the latest message in this subscription.
        self._epoch: Epoch | None = None
        self._time_ms = 0
        self._tenants_round = 0  # That of the latest `TenantsProof`.

    def handle_open(self) -> None:
        self._follower.peers.revocations.admit_connection(self)

    def handle_close(self) -> None:
        self._follower.light_statuses.pop(self._name, None)

    def handle_message(self, message: feed.LightMessage) -> None:
        server, self.silent_interval_count = self._server, 0
        if isinstance(message, feed.Calls):
            for read in message.appended_reads:
                server.reads.start_read(self, read, is_appended=True)
            for call in message.calls:
                server.handler.handle_call(self, call)
        elif isinstance(message, feed.LookUpKeys):
            keys = self._list_bound_keys(message.request_keys)
            self._send_or_abort(feed.BoundKeys(message.lookup_id, keys))
        elif isinstance(message, UnboundKeys):
            if self.response and not self.response.done():
                self.response.set_result(message)
        elif isinstance(message, feed.Subscribe):
            self._round, self._epoch = message.after_round, None
            rounds = list(server.rounds)
            if rounds and rounds[0].update.completed.header.round > (self._round or 0):
                rounds = rounds[-1:]
            for indexed in rounds:
                self.send_round(indexed)
        else:
            self._follower.light_statuses[self._name] = message
            server.takeover.abandon_accepts(self._name, message.abandoned_positions)
            self._send_tenants_proof()

    def send_result(self, result: Result) -> None:
        if not self._sender.add_item(result, Results):
            self.abort()

    def send_round(self, indexed: _IndexedRound) -> None:
        (completed, signature, epoch, _), by_gateway = indexed.update, indexed.entries_by_gateway
        header = completed.header
        self._send_tenants_proof()
        if not self.is_open or self._round is None or header.round <= self._round:
            return
        entries = by_gateway.get(self._name, []) + by_gateway.get(None, [])
        is_due = epoch is not self._epoch or header.time_ms >= self._time_ms + _IDLE_INTERVAL_MS
        finished_keys = indexed.finished_keys_by_gateway.get(self._name, [])
        if not (is_due or entries or finished_keys or indexed.record_keys):
            return
        ledger, records, previous = self._follower.ledger, self._follower.get_records(), self._epoch
        numbers = list_required_epochs(epoch.number)
        if previous:
            numbers = range(max(numbers.start, previous.number + 1), numbers.stop)
        new_keys = (
            () if not numbers else epoch.find_changed_keys(previous) if previous else epoch.roster
        )
        self._round, self._epoch, self._time_ms = header.round, epoch, header.time_ms
        self._send_or_abort(
            feed.FeedRound(
                signed_header=SignedHeader(header, signature),
                entries=entries,
                commitments=completed.commitments,
                unbound_keys=self._list_unbound_keys(entries),
                finished_keys=finished_keys + self._list_settled_keys(entries, finished_keys),
                epoch_records=[ledger.tables.epochs[number] for number in numbers],
                invite_keys={
                    key: ledger.membership.get_invite_key(key) or b"" for key in sorted(new_keys)
                },
                records={
                    key: records[key] for key in (indexed.record_keys if previous else records)
                },
                outcome_leaves=self._list_outcome_leaves(indexed.update, entries),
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

    def _send_tenants_proof(self) -> None:
        """It needs no subscription, and precedes the `FeedRound` that has the same change."""
        row, tables = (
            self._follower.get_records().get(TENANTS_RECORD_KEY),
            self._follower.ledger.tables,
        )
        if row is None or not self.is_open:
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

    def _list_bound_keys(self, keys: tuple[bytes, ...]) -> tuple[bytes, ...]:
        """The subscriber may have lost its own pending requests, which a retry then restores."""
        ledger = self._follower.ledger
        pending, outcomes = ledger.requests.pending, ledger.tables.outcomes.get_many(keys)
        return tuple(
            key
            for key, outcome in zip(keys, outcomes, strict=True)
            if outcome is not None or (key in pending and pending[key].gateway != self._name)
        )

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
            if isinstance(logged.entry, Settle):
                other_keys = filterfalse(known_set.__contains__, logged.entry.request_keys)
                if self._follower.uses_all_items(logged):
                    keys += other_keys
                else:
                    keys += (key for key in other_keys if isinstance(get_state(key), Outcome))
        return keys

    def _send_or_abort(self, message: feed.LedgerMessage) -> None:
        if not self.send_message(message):
            self.abort()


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

"""A gateway's view of the network, which its source sends, and its access to the log."""

import asyncio
import logging
import math
from collections import deque
from collections.abc import AsyncIterator, Collection, Coroutine, Mapping, Sequence
from typing import Any, Final

from msgspec.structs import replace

from venire.clock import RemoteClock
from venire.config import ConfigError
from venire.errors import VenireError
from venire.feed import messages as feed
from venire.feed.interface import OutcomeCounts, RoundUpdate
from venire.feed.lease import Lease
from venire.feed.local import Adopt
from venire.feed.messages import NO_RESPONSE
from venire.feed.tenant_directory import find_latest_row
from venire.gateway.config import GatewayConfig
from venire.gateway.source.selection import Sources
from venire.ledger.ledger import CompletedRound
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord, compute_tenants_hash
from venire.log.client import LogClient
from venire.log.interface import LogUnavailableError
from venire.protocol import bls
from venire.protocol.effects import compute_effects_hash, decode_effects
from venire.protocol.encoding import ZERO_HASH
from venire.protocol.entries import (
    Accept,
    Commit,
    Entry,
    LoggedEntry,
    Settle,
    Sync,
    Void,
    encode_record,
)
from venire.protocol.epochs import Epoch, EpochHistory, build_genesis_epoch
from venire.protocol.errors import VerificationError
from venire.protocol.limits import RULES_VERSION
from venire.protocol.merkle import MerkleTree
from venire.protocol.policy import Genesis
from venire.replica.messages import Announcement
from venire.replica.peers import STALL_TIMEOUT_S
from venire.replica.pools import VerifierPools, preload_roster_keys
from venire.runtime import run_together, sleep_aligned
from venire.transport.dialing import parse_address
from venire.transport.tls import get_peer_expiry_time_s

logger = logging.getLogger(__name__)

_ABANDONED_POSITION_COUNT: Final = 64
# A source can thus misstate log time by this much at most.
_VERIFICATION_INTERVAL_MS: Final = 500


class RemoteStore:
    def __init__(
        self, config: GatewayConfig, genesis: Genesis, sources: Sources, pools: VerifierPools
    ) -> None:
        self.name = config.name
        # Each heartbeat reports them.
        self.is_serving = False
        self.served_model_ids: tuple[bytes, ...] = ()
        self.is_congested = False
        self._api_port = parse_address(config.api_listen_address)[1]
        # By the public key of each roster member.
        self.invite_keys: dict[bytes, bytes] = {}
        # Every heartbeat repeats them, so that each ledger gateway learns of them.
        self.abandoned_positions: deque[int] = deque(maxlen=_ABANDONED_POSITION_COUNT)
        self._genesis = genesis
        self._sources = sources
        self._pools = pools
        self.log = LogClient(config.log, config.tls)
        self.lease = Lease(self.log)
        self._loop = asyncio.get_running_loop()
        self._epoch = build_genesis_epoch(genesis.policy)
        self._records: dict[bytes, SharedRecord] = {}
        self._signed_tenants: SharedRecord | None = None  # The latest that a header commits to.
        self._outcome_leaves: tuple[bytes, ...] = ()  # Of the latest round.
        self._log_clock = RemoteClock()
        self._applied_signatures: deque[bytes] = deque(maxlen=feed.REPLAYED_ROUND_COUNT)
        self._verified_time_ms = 0
        self._round_time_s = -math.inf
        self._can_append = False
        # One appended commit that the source has not delivered yet, and the time of its append.
        self._awaited_commit: Commit | None = None
        self._commit_time_s = math.inf
        if sources.archive and (stored := sources.archive.stored_round):
            self._update_epoch(stored)
            self._records = sources.archive.records
            sources.latest_round = stored.signed_header.header.round

    def is_advancing(self) -> bool:
        return self._loop.time() - self._round_time_s < STALL_TIMEOUT_S

    def is_current(self) -> bool:
        source = self._sources.selected
        has_current_source = bool(source and source.heartbeat.is_current)
        return self.is_advancing() and self._can_append and has_current_source

    def get_epoch(self) -> Epoch:
        return self._epoch

    def get_records(self) -> Mapping[bytes, SharedRecord]:
        return self._records

    def get_trusted_tenants(self) -> SharedRecord | None:
        archive = self._sources.archive
        own_row = archive.records.get(TENANTS_RECORD_KEY) if archive else None
        return find_latest_row(own_row, self._signed_tenants)

    def list_serving_peers(self) -> Collection[str]:
        source = self._sources.selected
        return set(source.heartbeat.serving_names if source else ()) - {self.name}

    def find_peer_errors(self) -> dict[str, str | None]:
        """While the beacon is stalled there is no source, but archives still report why."""
        if connections := self._sources.list_live_connections():
            return (self._sources.selected or connections[0]).heartbeat.peer_errors
        return {spec.name: NO_RESPONSE for spec in self._epoch.policy.list_ledger_gateways()}

    def get_peer_expiry_times(self) -> dict[str, int]:
        if archive := self._sources.archive:
            return archive.peer_expiry_times_s
        connections = self._sources.list_live_connections()
        return {item.name: get_peer_expiry_time_s(item.transport) for item in connections}

    def get_disk_forecasts(self) -> dict[str, int]:
        heartbeats = [item.heartbeat for item in self._sources.list_live_connections()]
        return dict(pair for item in heartbeats for pair in item.disk_forecasts_s.items())

    def get_api_ports(self) -> dict[str, int]:
        heartbeats = [item.heartbeat for item in self._sources.list_live_connections()]
        return {name: port for item in heartbeats for name, port in item.api_ports.items()}

    def get_outcome_counts(self) -> OutcomeCounts | None:
        source = self._sources.selected
        return source.heartbeat.outcome_counts if source and self.is_current() else None

    def estimate_log_time_ms(self) -> int:
        return int(self._log_clock.estimate_time_ms())

    def read_unerased_outcomes(
        self, update: RoundUpdate, settles: Sequence[LoggedEntry]
    ) -> MerkleTree | None:
        """The source has checked all `Settle` entries of this gateway in the round."""
        tree = MerkleTree(self._outcome_leaves)
        is_valid = tree.root == update.completed.header.outcomes_root and self.lease.is_valid()
        return tree if is_valid else None

    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool:
        if isinstance(entry, Commit) and self._awaited_commit is None:
            self._awaited_commit = entry
        elif isinstance(entry, Settle) and (archive := self._sources.archive) and archive.is_live():
            archive.send_message(Announcement(entry))
        try:
            await self.log.append(encode_record(entry, payload))
            self._can_append = True
        except LogUnavailableError:
            self._can_append = False
        if entry is self._awaited_commit:
            self._commit_time_s = self._loop.time()
            if not self._can_append:
                self._clear_awaited_commit()
        return self._can_append

    def _clear_awaited_commit(self) -> None:
        self._awaited_commit, self._commit_time_s = None, math.inf

    async def follow_rounds(self) -> AsyncIterator[RoundUpdate | Adopt]:
        while True:
            source, message = await self._sources.rounds.get()
            if isinstance(message, Adopt):
                yield message
                continue
            source.add_records(message)
            if source is not self._sources.selected or not source.is_open:
                continue
            header, is_own = message.signed_header.header, source is self._sources.archive
            if is_own and header.epoch < self._epoch.number:
                continue  # Another archive has been further.
            try:
                is_verified = is_own or await self._verify_round(message, source.records)
                self._update_epoch(message)
            except VenireError as error:
                logger.warning("invalid round", extra={"source": source.name, "error": error})
                self._sources.penalize_source(source)
                source.abort()
                continue
            if is_verified:
                self._round_time_s, policy = self._loop.time(), self._epoch.policy
                self.lease.handle_round(
                    header, policy=policy, is_listed=policy.has_gateway(self.name)
                )
            self._records, self._outcome_leaves = source.records, message.outcome_leaves
            yield self._apply_round(message)

    async def run(self, *coroutines: Coroutine[Any, Any, None]) -> None:
        try:
            await run_together(
                self._pools.beacon.run(),
                self._pools.general.run(),
                preload_roster_keys(self._pools.general, lambda: self._epoch.roster),
                self._sources.run(),
                self._maintain_sources(),
                self._probe_log(),
                *coroutines,
            )
        finally:
            await self.log.close()

    async def _maintain_sources(self) -> None:
        sources, selection_time_s = self._sources, 0.0
        while True:
            positions = list(self.abandoned_positions)
            sources.send_heartbeat(
                feed.LightHeartbeat(
                    self.is_serving,
                    RULES_VERSION,
                    positions,
                    self._api_port,
                    supports_proofs=True,
                    served_model_ids=self.served_model_ids,
                    is_congested=self.is_congested,
                    gateway_round=self.lease.applied_round,
                )
            )
            source, now_s = sources.selected, self._loop.time()
            progress_time_s = min(self._round_time_s, self._commit_time_s)
            timeout_s = STALL_TIMEOUT_S * sources.get_timeout_factor()
            is_stalled = now_s - max(progress_time_s, selection_time_s) > timeout_s
            if is_stalled and source and source is not sources.archive:
                sources.penalize_source(source)
                source.abort()
            sources.select_source(self._epoch)
            if sources.selected is not source:
                selection_time_s = now_s
                self._clear_awaited_commit()
            await sleep_aligned(feed.HEARTBEAT_INTERVAL_S)

    async def _probe_log(self) -> None:
        while True:
            if not self._can_append:
                await self.append_entry(Sync(ZERO_HASH))
            await sleep_aligned(feed.HEARTBEAT_INTERVAL_S)

    async def _verify_round(
        self, message: feed.FeedRound, records: Mapping[bytes, SharedRecord]
    ) -> bool:
        """Return whether the header is proven, and its tenants are known. Only some are checked.

        A policy carries secrets and addresses, so each epoch is checked against the beacon.
        """
        header, signature = message.signed_header.header, message.signed_header.signature
        if not (
            header.time_ms > self._verified_time_ms + _VERIFICATION_INTERVAL_MS
            or header.epoch != self._epoch.number
            or TENANTS_RECORD_KEY in message.records
            or any(isinstance(logged.entry, Void) for logged in message.entries)
            or self.lease.awaits_header(header)
        ):
            return False
        if header.epoch < self._epoch.number or not await self._pools.beacon.submit(
            bls.verify_signature, self._genesis.beacon_key, header.compute_hash(), signature
        ):
            raise VerificationError(f"round {header.round} is stale or has no valid signature")
        self._verified_time_ms = header.time_ms
        if header.rules_version < 4:
            if self._sources.archive:
                raise VerificationError(f"round {header.round} does not commit to the tenants")
            return True
        if compute_effects_hash(message.effects, message.lagged_signature) != header.changes_hash:
            raise VerificationError(f"round {header.round} has other effects")
        row = records.get(TENANTS_RECORD_KEY)
        if compute_tenants_hash(row) == decode_effects(message.effects).tenants_hash:
            self._signed_tenants = find_latest_row(self._signed_tenants, row)
            return True
        return False  # An honest source has already sent a later change, whose round follows.

    def _update_epoch(self, message: feed.FeedRound) -> None:
        header = message.signed_header.header
        if header.epoch != self._epoch.number:
            history = EpochHistory({record.epoch: record for record in message.epoch_records}.get)
            history.add_epoch(self._epoch)
            self._epoch = history.get_pinned_epoch(header)
        for public_key, invite_key in message.invite_keys.items():
            if public_key in self._epoch.indices:
                self.invite_keys[public_key] = invite_key
            else:
                self.invite_keys.pop(public_key, None)

    def _apply_round(self, message: feed.FeedRound) -> RoundUpdate:
        specs = () if self._sources.archive else self._epoch.policy.gateways
        if any(spec.name == self.name and spec.has_ledger for spec in specs):
            raise ConfigError(
                f"{self.name} has has_ledger=false, but the policy counts on its ledger"
            )
        header = message.signed_header.header
        self._sources.latest_round = header.round
        self._log_clock.add_reading(header.time_ms)
        # A new source may repeat rounds. Unlike a round number, a signature cannot be predicted.
        if message.signed_header.signature in self._applied_signatures:
            message = replace(message, entries=[], unbound_keys=[], finished_keys=[], taken_keys=())
        elif message.entries:
            self._applied_signatures.append(message.signed_header.signature)
        unbound_keys = set(message.unbound_keys)
        bound_keys = list(message.taken_keys)
        finished_keys = [*message.unbound_keys, *message.finished_keys, *message.taken_keys]
        for logged in message.entries:
            if isinstance(logged.entry, Accept):
                bound_keys += (key for key in logged.entry.request_keys if key not in unbound_keys)
            elif logged.entry == self._awaited_commit:
                self._clear_awaited_commit()
        completed = CompletedRound(
            header,
            message.entries,
            message.commitments,
            bound_keys,
            finished_keys,
            message.settled_leaves,
        )
        return RoundUpdate(
            completed, message.signed_header.signature, self._epoch, not message.follows_gap
        )

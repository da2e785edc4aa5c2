"""An archive's replica. It applies only signed rounds, so all that it holds may be served."""

import asyncio
import logging
import math
import secrets
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import suppress
from typing import Final

from msgspec.structs import replace

from venire.archive.erasure.round_ages import RoundAges
from venire.archive.peer_errors import SignerMonitor, find_gateway_errors
from venire.archive.signer_selection import MAX_ROUND_TRIP_MS, SignerSelection
from venire.clock import RemoteClock
from venire.feed.errors import UnavailableError
from venire.feed.interface import OutcomeCounts, RoundUpdate
from venire.feed.lease import LEASE_WAIT_S, Lease
from venire.feed.messages import LightHeartbeat
from venire.feed.upgrades import OLD_PEER_DETAIL, has_old_rules
from venire.ledger.freshness import ReadingBaseline
from venire.ledger.history import MAX_ROUND_ENTRY_COUNT
from venire.ledger.ledger import CompletedRound
from venire.ledger.schema import (
    TENANTS_RECORD_KEY,
    USAGE_CURSOR,
    HistoryStart,
    Outcome,
    PendingRequest,
    SharedRecord,
)
from venire.log.interface import LogRecord
from venire.protocol.encoding import HASH_SIZE_BYTES, format_key
from venire.protocol.entries import Entry, Evict, LoggedEntry, Sync
from venire.protocol.epochs import Epoch
from venire.protocol.header import Header
from venire.protocol.limits import MAX_GATEWAY_COUNT
from venire.protocol.merkle import MerkleTree
from venire.protocol.payloads import decode_mask
from venire.protocol.policy import Policy
from venire.replica.checkpoints import backfill
from venire.replica.config import STORE_DIRECTORY_NAME, ReplicaConfig
from venire.replica.messages import (
    OpenFeed,
    Proposal,
    Query,
    Share,
    Status,
)
from venire.replica.peers import InboundPeer
from venire.replica.pools import VerifierPools
from venire.replica.pruning import delete_old_rounds, select_pruned_start
from venire.replica.recovery import RestartRequiredError
from venire.replica.replica import Replica
from venire.runtime import run_together, sleep_aligned

logger = logging.getLogger(__name__)

_MAX_BUFFERED_RECORD_COUNT: Final = 4 * MAX_ROUND_ENTRY_COUNT
# Two seconds at the highest rate of rounds. A catch-up cannot stay much closer to the beacon.
_MAX_BACKFILL_LAG_ROUND_COUNT: Final = 1024
_BARRIER_TIMEOUT_S: Final = 3.0
# Each barrier costs the network a round, so concurrent readers share one. The gap after a
# barrier equals its duration, up to this limit, so barriers become rarer under load.
_MAX_BARRIER_GAP_S: Final = 0.1
# Rounds can continue while log time stands still. It is stale once no second of it has passed for
# this long, and a request that was bound then would look older than it is.
_LOG_TIME_TIMEOUT_S: Final = 5.0
# Beyond this age of its latest round, light gateways prefer an archive that is not as late.
_MAX_LAG_MS: Final = 500


class Follower(Replica):
    def __init__(self, config: ReplicaConfig, pools: VerifierPools) -> None:
        super().__init__(config, pools)
        # As its own gateway last reported them.
        self.is_serving = False
        self.api_port = self.gateway_round = 0
        self.needs_restart = False
        self.proposed_rules_version = 0
        self.lease = Lease(self.log)
        # The light gateways that have just connected, and the latest heartbeat of the live ones.
        self.feed_peers: asyncio.Queue[InboundPeer] = asyncio.Queue(MAX_GATEWAY_COUNT)
        self.light_statuses: dict[str, LightHeartbeat] = {}
        # Its consumer never waits for anything else, so it is emptied in each loop iteration.
        self._updates: asyncio.Queue[RoundUpdate] = asyncio.Queue()
        self._updated_round = self.signed_header.round
        self._barrier_event = asyncio.Event()
        self._barrier_waiters: list[asyncio.Future[None]] = []
        self._waiters_by_nonce: dict[bytes, list[asyncio.Future[None]]] = {}
        self._log_clock = RemoteClock()
        # The latest whole second of log time, and when it arrived.
        self._log_second, self._log_second_time_s = 0, -math.inf
        self.round_ages = RoundAges()
        self._signer_monitor = SignerMonitor(self.ledger)
        self._selection = SignerSelection(self._has_threshold, self._send_selection)

    def get_status(self) -> Status:
        return replace(
            super().get_status(),
            is_serving=self.is_serving,
            api_port=self.api_port,
            gateway_round=self.gateway_round,
        )

    def is_current(self) -> bool:
        is_time_advancing = self._loop.time() - self._log_second_time_s < _LOG_TIME_TIMEOUT_S
        return super().is_current() and is_time_advancing

    def measure_lag_ms(self) -> float:
        """Return the age of the latest round, which grows if this archive or the beacon is slow."""
        return self._log_clock.estimate_time_ms() - self.ledger.time_ms

    def is_lagging(self) -> bool:
        return self.measure_lag_ms() > _MAX_LAG_MS

    def can_write(self) -> bool:
        """Return whether this gateway may execute, count and erase requests."""
        return self.is_current() and not has_old_rules(self.get_epoch().policy)

    def may_omit_rounds(self, policy: Policy) -> bool:
        """Signers may have dropped rounds because this archive holds them."""
        return self.ledger.header.round < self._min_skipped_round_count

    def is_backfilling(self) -> bool:
        """Return whether this archive started from a checkpoint, and lacks the earlier rounds."""
        return not self.ledger.history_start.is_replicated

    def require_history(self, state: PendingRequest | Outcome | None = None) -> None:
        """Raise UnavailableError while backfilling, unless `state` follows the checkpoint."""
        start_position = self.ledger.history_start.log_position
        if self.is_backfilling() and (state is None or state.accept_position <= start_position):
            raise UnavailableError(
                f"this gateway is still fetching the history before log position {start_position}"
            )

    async def find_pruned_keys(self, request_keys: Sequence[bytes]) -> set[bytes]:
        """Return those of `request_keys` that were bound in rounds which pruning has deleted."""
        start = self.ledger.history_start
        if not (start.round and start.is_replicated and request_keys):
            return set()
        if self.key_set.progress.position < start.log_position:
            raise UnavailableError("this gateway is still fetching the set of bound IDs")
        return await self.key_set.find_bound_keys(request_keys, start.log_position)

    def get_epoch(self) -> Epoch:
        return self.ledger.membership.epoch

    def get_records(self) -> Mapping[bytes, SharedRecord]:
        return self.ledger.tables.records.rows

    def get_trusted_tenants(self) -> SharedRecord | None:
        return self.get_records().get(TENANTS_RECORD_KEY)

    async def follow_rounds(self) -> AsyncIterator[RoundUpdate]:
        """Yield each signed round to one consumer. The ledger may already hold later rounds."""
        while True:
            yield await self._updates.get()

    def uses_all_items(self, logged: LoggedEntry) -> bool:
        """Return whether an `Accept` has bound, or a `Settle` certified, each of its requests.

        It is also false after the erasure of one.
        """
        return logged.is_valid and not self.ledger.erasures.get_dropped_mask(logged.position)

    def read_unerased_outcomes(
        self, update: RoundUpdate, settles: Sequence[LoggedEntry]
    ) -> MerkleTree | None:
        """Return None unless, under the lease, `settles` certified only unerased requests."""

        def has_no_erasure(logged: LoggedEntry) -> bool:
            if update.completed.header.rules_version < 4:
                return self.uses_all_items(logged)
            leaf = update.completed.settled_leaves.get(logged.position)
            dropped_mask = self.ledger.erasures.get_dropped_mask(logged.position)
            return not (leaf and dropped_mask & decode_mask(leaf.certified))

        if (
            update.is_single_round
            and self.lease.is_valid()
            and update.epoch.policy.pruned_round == self.get_epoch().policy.pruned_round
            and all(map(has_no_erasure, settles))
        ):
            return self.ledger.get_outcome_tree(update.completed.header.round)
        return None

    def get_gateway_statuses(self) -> dict[str, Status]:
        """Return the status of each other gateway that answers polls."""
        peers, policy = self.peers.get_live_peers(), self.ledger.membership.epoch.policy
        return {spec.name: peers[spec.name][1] for spec in policy.gateways if spec.name in peers}

    def list_complete_archives(self) -> list[str] | None:
        """Return the live archives with every unpruned round, or None if no signer lacks one."""
        policy, peers = self.get_epoch().policy, self.peers.get_live_peers()
        first_rounds = [
            peers[spec.name][1].first_round for spec in policy.signers if spec.name in peers
        ]
        if (
            policy.rules_version < 4
            or max(first_rounds, default=math.inf) <= policy.pruned_round + 1
        ):
            return None
        min_round = self.signed_header.round - _MAX_BACKFILL_LAG_ROUND_COUNT
        statuses = self.get_gateway_statuses() | {self.name: self.get_status()}
        return sorted(
            name
            for name, status in statuses.items()
            if status.durable_position and status.signed_round >= min_round
        )

    def get_serving_reports(self) -> dict[str, bool]:
        """Return whether each other live gateway reports that it is serving."""
        return {name: report.is_serving for name, report in self._get_gateway_reports().items()}

    def get_peer_transports(self) -> dict[str, asyncio.Transport]:
        return {name: peer.transport for name, (peer, _) in self.peers.get_live_peers().items()}

    def get_disk_forecasts(self) -> dict[str, int]:
        return {
            name: status.disk_full_in_s
            for name, (_, status) in self.peers.get_live_peers().items()
            if status.disk_full_in_s is not None
        } | {self.name: self.disk_forecast.full_in_s}

    def get_api_ports(self) -> dict[str, int]:
        reports = self._get_gateway_reports().items()
        return {name: report.api_port for name, report in reports} | {self.name: self.api_port}

    def _get_gateway_reports(self) -> dict[str, Status | LightHeartbeat]:
        return {**self.get_gateway_statuses(), **self.light_statuses}

    def list_serving_peers(self) -> list[str]:
        return [name for name, is_serving in self.get_serving_reports().items() if is_serving]

    def find_peer_errors(self) -> dict[str, str | None]:
        signer_errors = self._signer_monitor.find_errors(
            live_names=self.peers.get_live_peers(),
            excluded_names=self._shares.list_excluded_signers(now_s=self._loop.time()),
            is_current=self.is_current(),
        )
        serving_reports = self.get_serving_reports() | {self.name: self.is_serving}
        reports = self._get_gateway_reports().items()
        return (
            signer_errors
            | find_gateway_errors(self.get_epoch().policy, serving_reports)
            | {
                name: OLD_PEER_DETAIL
                for name, report in reports
                if report.rules_version < 4 and not report.supports_queries
            }
        )

    def get_outcome_counts(self) -> OutcomeCounts | None:
        counters = self.ledger.counters
        counts = OutcomeCounts(counters.certified_count, counters.refused_count)
        return counts if self.is_current() else None

    def estimate_log_time_ms(self) -> int:
        """Extrapolate from the freshest header seen. Meaningful only if `is_current`."""
        return int(self._log_clock.estimate_time_ms())

    async def wait_for_barrier(self) -> None:
        """Return once the ledger holds every entry that was durable when this call began."""
        waiter: asyncio.Future[None] = self._loop.create_future()
        self._barrier_waiters.append(waiter)
        self._barrier_event.set()
        try:
            async with asyncio.timeout(_BARRIER_TIMEOUT_S):
                await waiter
        except TimeoutError:
            raise UnavailableError("the log or the beacon did not answer in time") from None

    async def wait_out_leases(self) -> None:
        """Return once no gateway serves stored data from before the present signed round.

        A light gateway stores none, so the confirmations of the others end the wait early.
        """
        round_number = self.signed_header.round
        names = {spec.name for spec in self.get_epoch().policy.list_ledger_gateways()} - {self.name}

        def has_all_confirmations() -> bool:
            statuses = self.get_gateway_statuses().items()
            return names <= {name for name, item in statuses if item.signed_round >= round_number}

        await self._wait_for_confirmations(has_all_confirmations)

    async def wait_for_gateways(self, round_number: int) -> None:
        """Return once no gateway admits a request without having the round `round_number`."""

        def has_all_confirmations() -> bool:
            rounds = {
                name: item.gateway_round for name, item in self._get_gateway_reports().items()
            }
            rounds[self.name] = self.gateway_round
            specs = self.get_epoch().policy.gateways
            return all(rounds.get(spec.name, 0) >= round_number for spec in specs)

        await self._wait_for_confirmations(has_all_confirmations)

    async def _wait_for_confirmations(self, has_all_confirmations: Callable[[], bool]) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(LEASE_WAIT_S):
                await self.wait_until(
                    lambda: not self.lease.may_have_retired_holder() and has_all_confirmations()
                )

    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool:
        is_durable = await super().append_entry(entry, payload)
        # Rounds can still arrive from peers while this gateway is cut off from the log.
        self._has_caught_up &= is_durable
        return is_durable

    async def append_barriers(self) -> None:
        while True:
            await self._barrier_event.wait()
            self._barrier_event.clear()
            self._waiters_by_nonce = {
                nonce: waiters
                for nonce, waiters in self._waiters_by_nonce.items()
                if not all(waiter.done() for waiter in waiters)
            }
            nonce = secrets.token_bytes(HASH_SIZE_BYTES)
            waiters, self._barrier_waiters = self._barrier_waiters, []
            self._waiters_by_nonce[nonce] = waiters
            start_s = self._loop.time()
            await self.append_entry(Sync(nonce))
            await asyncio.wait(waiters[-1:], timeout=_MAX_BARRIER_GAP_S)
            await asyncio.sleep(min(self._loop.time() - start_s, _MAX_BARRIER_GAP_S))

    async def monitor_catch_up(self) -> None:
        while True:
            with suppress(UnavailableError):
                await self.wait_for_barrier()
                await self._wait_for_fresh_log_time()
                await self.wait_for_barrier()
                await self._finish_catch_up()
                logger.info("caught up", extra={"round": self.signed_header.round})
                await self._wait_while_current()
                logger.warning("lost the log, the beacon or the signers' clock readings")

    async def _wait_for_fresh_log_time(self) -> None:
        """The ledger has just reached the end of the log."""
        try:
            async with asyncio.timeout(_LOG_TIME_TIMEOUT_S):
                await self.wait_until(ReadingBaseline(self.ledger).is_log_time_fresh)
        except TimeoutError:
            logger.warning("too few signers append clock readings")
            raise UnavailableError("log time is stale") from None
        self._log_second_time_s = self._loop.time()

    def _restart_process(self) -> None:
        self.needs_restart = True  # The command is that of the gateway, which restarts both.

    async def _adjust_history(self) -> None:
        await run_together(
            delete_old_rounds(self, self._select_start, has_outcome_index=True),
            self._backfill_store(),
        )

    def _select_start(self) -> HistoryStart:
        """No archive could count the usage of a deleted entry, so that must be published."""
        tables = self.ledger.tables
        position = tables.cursors.get(USAGE_CURSOR) or 0
        if position > self.ledger.history_start.log_position < self.ledger.get_pruned_position():
            if row := next(tables.unpublished_usage.scan_encoded(None), None):
                position = min(position, int.from_bytes(row[0]) - 1)
            return select_pruned_start(self, max_position=position)
        return self.ledger.history_start

    async def _backfill_store(self) -> None:
        def is_complete(header: Header) -> bool:
            # At the next start, a key set that is ahead of the store would be discarded.
            return (
                header.round + _MAX_BACKFILL_LAG_ROUND_COUNT >= self.signed_header.round
                and header.log_position >= self.key_set.saved_position
            )

        directory = self._data_directory / STORE_DIRECTORY_NAME
        if not self.is_backfilling():
            backfill.delete_backfill(directory)
        while not (self.is_backfilling() and self.is_current()):
            await sleep_aligned(self._poll_interval_s)
        await backfill.backfill_store(
            directory, self.ledger, self.peers, self.pools.general, is_complete=is_complete
        )
        raise RestartRequiredError(
            "the backfill is complete, and its store replaces the present one"
        )

    def _handle_share(self, signer_name: str, share: Share) -> bool:
        self._signer_monitor.record_share(signer_name, self._loop.time())
        self.proposed_rules_version = share.proposal.header.rules_version
        is_stored = super()._handle_share(signer_name, share)
        self._selection.handle_share(signer_name, share.proposal.header.round, is_stored=is_stored)
        return is_stored

    def _has_threshold(self, round_number: int) -> bool:
        signers = self.get_signers_after(self.signed_header)
        return bool(self._shares.find_agreement(round_number, signers, now_s=self._loop.time()))

    def _update_standby(self) -> None:
        peers = self.peers.get_live_peers() if self.is_current() else {}
        names = {
            name for name, (peer, _) in peers.items() if peer.round_trip_ms <= MAX_ROUND_TRIP_MS
        }
        names.difference_update(self._shares.list_excluded_signers(now_s=self._loop.time()))
        self._selection.select_signers(self.get_signers_after(self.signed_header), names)
        self._send_selection()

    def _send_selection(self) -> None:
        self.peers.set_standby_signers(self._selection.standby_names, self.signed_header.round)

    def _handle_query(self, peer: InboundPeer, query: Query) -> None:
        if isinstance(query, OpenFeed) and self.feed_peers.full():
            peer.abort()
        elif isinstance(query, OpenFeed):
            self.feed_peers.put_nowait(peer)
        else:
            super()._handle_query(peer, query)

    def _get_subscription_position(self) -> int:
        self._records.clear()
        return self.ledger.position

    async def _handle_records(self, records: list[LogRecord]) -> None:
        self._records += (record for record in records if record.position > self.ledger.position)
        self._progress_event.set()
        await self.wait_until(lambda: len(self._records) < _MAX_BUFFERED_RECORD_COUNT)

    def _get_round_entries(
        self, proposal: Proposal, after_position: int
    ) -> list[tuple[LoggedEntry, bytes]] | None:
        return self._records.decode_round(proposal, after_position)

    def _advance_signed_header(self, header: Header, completed: CompletedRound | None) -> None:
        super()._advance_signed_header(header, completed)
        self._selection.handle_signed_round(header.round)

    def _handle_new_round(self, completed: CompletedRound) -> None:
        self._records.discard_records(through_position=self.ledger.position)
        self._log_clock.add_reading(self.ledger.time_ms)
        if (log_second := self.ledger.time_ms // 1000) > self._log_second:
            self._log_second, self._log_second_time_s = log_second, self._loop.time()
            self.round_ages.add_reading(self.ledger.time_ms)
        policy = self.get_epoch().policy
        self.lease.handle_round(
            completed.header, policy=policy, is_listed=policy.has_gateway(self.name)
        )
        signature = self.ledger.tables.signatures[completed.header.round]
        is_single_round = completed.header.round == self._updated_round + 1
        self._updated_round = completed.header.round
        self._updates.put_nowait(
            RoundUpdate(completed, signature, self.get_epoch(), is_single_round)
        )
        for logged in completed.entries:
            if isinstance(logged.entry, Sync):
                for waiter in self._waiters_by_nonce.pop(logged.entry.nonce, ()):
                    if not waiter.done():
                        waiter.set_result(None)
            elif isinstance(logged.entry, Evict) and logged.is_valid:
                self._log_eviction(logged.entry.public_key)

    def _log_eviction(self, public_key: bytes) -> None:
        invite_key = self.ledger.membership.get_invite_key(public_key) or b""
        keys = {"node_key": format_key(public_key), "invite_key": format_key(invite_key)}
        logger.info("node evicted", extra=keys)

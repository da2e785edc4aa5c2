"""A durable ledger whose rounds gain their beacon signatures from signers or from peers."""

import asyncio
import logging
import math
import shutil
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Iterator, Sequence
from contextlib import aclosing
from itertools import islice
from typing import Any, Final, NamedTuple

import msgspec

from venire.errors import VenireError
from venire.ledger.history import StoredRound
from venire.ledger.ledger import CompletedRound
from venire.ledger.ranges import RoundRange
from venire.ledger.store_errors import CorruptStoreError, DiskFullError
from venire.log.client import LogClient
from venire.log.interface import LogRecord, LogTrimmedError, LogUnavailableError
from venire.protocol.entries import Entry, LoggedEntry, Settle, encode_record
from venire.protocol.header import Header, SignedHeader
from venire.protocol.limits import RULES_VERSION
from venire.protocol.policy import Policy, SignerSpec, decode_genesis
from venire.protocol.threshold import recover_signatures
from venire.replica import messages, recovery
from venire.replica.catch_up import FETCH_DELAY_S, CatchUp
from venire.replica.checkpoints import serving
from venire.replica.checkpoints.start import follow_checkpoints
from venire.replica.config import KEYS_DIRECTORY_NAME, STORE_DIRECTORY_NAME, ReplicaConfig
from venire.replica.disk_forecast import DiskForecast
from venire.replica.gaps import fill_payload_gaps
from venire.replica.keys.key_set import KeySet
from venire.replica.maintenance import StoreMaintenance
from venire.replica.messages import Proposal, Status
from venire.replica.peers import POLL_INTERVAL_S, STALL_TIMEOUT_S, InboundPeer, PeerMesh
from venire.replica.pools import VerifierPools, preload_roster_keys
from venire.replica.records import PendingRecords
from venire.replica.shares import ShareCollector
from venire.replica.transfer import StagedRange, collect_transfer
from venire.runtime import BackgroundTasks, run_together, sleep_aligned
from venire.transport.messaging import PeerError

logger = logging.getLogger(__name__)

# Building a transfer blocks the sender's loop, so each peer gets a bounded rate of them.
_TRANSFER_INTERVAL_S: Final = 0.02
# A receiver asks for nothing while it installs a range, and may use that time afterward.
_TRANSFER_CREDIT_S: Final = 0.5
# Replaying fewer rounds costs less than reloading the ledger.
_MIN_INSTALLED_ROUND_COUNT: Final = 16
_REPLAYED_ROUNDS_PER_LOOP_ITERATION: Final = 32
# Rounds that arrive during one recovery share the next. With one round per job and loop
# iteration, a busy replica falls behind the beacon.
_MAX_RECOVERED_ROUND_COUNT: Final = 16
_GAP_CHECK_INTERVAL_S: Final = 2.0


class LogContradictionError(VenireError):
    """The log disagrees with a signed header. The replica halts, so no fork gets signed."""

    def __init__(self, header: Header) -> None:
        super().__init__(
            f"the log contradicts the header of round {header.round} "
            f"at log_position={header.log_position}; it has lost or changed entries"
        )


class _AgreedRound(NamedTuple):
    header: Header
    shares: dict[int, bytes]  # Unverified, by signer index.
    entries: list[tuple[LoggedEntry, bytes]]


class Replica(ABC):
    _poll_interval_s = POLL_INTERVAL_S
    _has_outcome_index = True

    def __init__(self, config: ReplicaConfig, pools: VerifierPools) -> None:
        self.name = config.name
        self.pools = pools
        genesis = decode_genesis(config.genesis_path.read_bytes())
        self._data_directory = config.data_directory
        self.store, self.ledger = recovery.open_ledger(
            genesis, config.data_directory, has_outcome_index=self._has_outcome_index
        )
        tables = self.ledger.tables
        self.signed_header = tables.rounds[tables.signed_round.get(0) or 0].header
        self.log = LogClient(config.log, config.tls)
        self.peers = PeerMesh(config, self._handle_query, self._handle_share)
        self._loop = asyncio.get_running_loop()
        self._shares = ShareCollector(self.signed_header.round)
        self.catch_up = CatchUp(self, self.peers, pools.general)
        self.key_set = KeySet(
            self.ledger,
            config.data_directory / KEYS_DIRECTORY_NAME,
            get_signed_header=lambda: self.signed_header,
            sync_ledger=self.store.sync_in_thread,
        )
        self._min_skipped_round_count = config.min_skipped_round_count
        self._response_tasks = BackgroundTasks()
        self._records = PendingRecords()
        self._progress_event = asyncio.Event()
        self._maintenance = StoreMaintenance(
            self.store, self.ledger, config.data_directory, lambda: self.signed_header
        )
        self.disk_forecast = DiskForecast(config.data_directory / STORE_DIRECTORY_NAME)
        self._last_round_s = -math.inf
        self._has_caught_up = False

    @abstractmethod
    def _get_subscription_position(self) -> int:
        """Return the log position after which `_handle_records` expects records."""

    @abstractmethod
    async def _handle_records(self, records: list[LogRecord]) -> None: ...

    @abstractmethod
    def _get_round_entries(
        self, proposal: Proposal, after_position: int
    ) -> list[tuple[LoggedEntry, bytes]] | None:
        """Return the entries and payloads that the ledger lacks, or None if not yet received."""

    @abstractmethod
    def _handle_new_round(self, completed: CompletedRound) -> None:
        """Called after storing a signed round that the ledger had not cut, or installing many."""

    @abstractmethod
    def _update_standby(self) -> None:
        """Decide again which signers stand by, or whether this one does."""

    @abstractmethod
    def may_omit_rounds(self, policy: Policy) -> bool:
        """Return whether this replica may start from a checkpoint."""

    @abstractmethod
    async def _adjust_history(self) -> None:
        """Fetch the omitted rounds that this role needs, or drop those that it does not."""

    async def run(self, *coroutines: Coroutine[Any, Any, None]) -> None:
        """Run the replica beside `coroutines`, and close it when all of them have ended."""
        logger.info("starting", extra={"signed_round": self.signed_header.round})
        restart_cause: VenireError | None = None
        try:
            await run_together(
                self.pools.beacon.run(),
                self.pools.general.run(),
                self.peers.run(),
                self._poll_peers(),
                self._follow_log(),
                self._follow_beacon(),
                self.catch_up.run(),
                self.key_set.run(),
                follow_checkpoints(self, min_round_count=self._min_skipped_round_count),
                self._adjust_history(),
                self._response_tasks.run(),
                self._maintenance.run(),
                self.disk_forecast.run(self.is_current),
                self._fill_gaps(),
                self._delete_quarantined_stores(),
                preload_roster_keys(
                    self.pools.general,
                    # The rosters that a catch-up passes through are of no use.
                    lambda: self.ledger.membership.epoch.roster if self._has_caught_up else (),
                ),
                *coroutines,
            )
        except DiskFullError as error:
            restart_cause = error if recovery.has_free_space(self._data_directory) else None
            raise
        except (CorruptStoreError, recovery.RestartRequiredError) as error:
            restart_cause = error
            raise
        finally:
            await self.log.close()
            try:
                self.store.close()
            finally:
                if cause := self.store.corruption or restart_cause:
                    logger.error("restarting", extra={"error": cause})
                    self._restart_process()

    def _restart_process(self) -> None:
        recovery.restart_process()

    def get_status(self) -> Status:
        key_set, start = self.key_set, self.ledger.history_start
        return Status(
            signed_round=self.signed_header.round,
            durable_position=self._maintenance.durable_position if start.is_replicated else 0,
            key_position=key_set.position,
            has_filled_keys=key_set.is_filled,
            checkpoint_round=serving.find_offered_round(
                self.ledger, key_set, self.signed_header.round
            ),
            first_round=self.ledger.get_first_round(),
            rules_version=RULES_VERSION,
            clock_ms=max(int(time.time() * 1000), self.ledger.time_ms),
            disk_full_in_s=self.disk_forecast.full_in_s,
        )

    def is_current(self) -> bool:
        return self._has_caught_up and self.is_beacon_advancing() and not self.store.corruption

    def is_beacon_advancing(self) -> bool:
        return self._loop.time() - self._last_round_s < STALL_TIMEOUT_S

    def get_signers_after(self, header: Header) -> tuple[SignerSpec, ...]:
        """Return the signers of the round that follows `header`."""
        return self.ledger.epochs.get_epoch(header.epoch).policy.signers

    def announce_entry(self, entry: Settle) -> None:
        signers = self.get_signers_after(self.signed_header)
        self.peers.announce_entry(entry, signers, self._loop.time())

    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool:
        """Return True once `entry` is durable, or False if that is unknown."""
        if isinstance(entry, Settle):
            self.announce_entry(entry)
        try:
            await self.log.append(encode_record(entry, payload))
        except LogUnavailableError:
            return False
        return True

    async def wait_until(self, is_satisfied: Callable[[], bool]) -> None:
        while not is_satisfied():
            await asyncio.sleep(POLL_INTERVAL_S / 5)

    async def _wait_while_current(self) -> None:
        while self.is_current():
            await sleep_aligned(self._poll_interval_s)
        self._has_caught_up = False

    async def _apply_signed_round(
        self, signed: SignedHeader, entries: Sequence[tuple[LoggedEntry, bytes]]
    ) -> None:
        if signed.header.round == self.ledger.header.round + 1:
            await self.key_set.prepare_entries([logged for logged, _ in entries])
        header, tables = signed.header, self.ledger.tables
        if header.round != self.signed_header.round + 1:
            return  # It arrived both as shares and in a transfer.
        completed = None
        for logged, payload in entries:
            if logged.position > self.ledger.position:
                completed = self.key_set.apply_entry(logged, payload)
        if (
            self.ledger.header.round < header.round
            or self.ledger.get_header(header.round) != header
        ):
            raise LogContradictionError(header)
        tables.write_signature(header.round, signed.signature, with_round=completed is not None)
        self._advance_signed_header(header, completed)

    def install_staged_range(self, staged: StagedRange) -> None:
        self.ledger.discard_open_round()
        self.key_set.discard_open_round()
        self.store.ingest_rows(staged.staged_rows)
        round_range = msgspec.msgpack.decode(staged.encoded_range, type=RoundRange)
        completed = self.ledger.install_range(round_range)
        self._advance_signed_header(completed.header, completed)

    def install_checkpoint(self, offer: messages.CheckpointOffer, pages: Sequence[bytes]) -> None:
        """Replace the ledger's state with a later, authentic one, whose keys the key set holds."""
        completed = self.ledger.install_checkpoint(offer.manifest, pages, offer.signatures)
        self._advance_signed_header(completed.header, completed)

    async def store_rounds(self, rounds: list[StoredRound]) -> None:
        """A current replica replays each round, because its batches in flight need every draw.

        A signer also compares each round that it has already cut.
        """
        for index, stored in enumerate(rounds):
            if (
                stored.header.round - 1 == self.signed_header.round == self.ledger.header.round
                and (
                    len(rounds) - index >= _MIN_INSTALLED_ROUND_COUNT or self.key_set.is_blocking()
                )
                and not self.is_current()
            ):
                self.key_set.discard_open_round()
                completed = self.ledger.install_rounds(rounds[index:])
                self._advance_signed_header(completed.header, completed)
                return
            entries = [(entry.decode_entry(), entry.payload) for entry in stored.entries]
            await self._apply_signed_round(SignedHeader(stored.header, stored.signature), entries)
            if self.is_current() and (index + 1) % _REPLAYED_ROUNDS_PER_LOOP_ITERATION == 0:
                await asyncio.sleep(0)

    def _advance_signed_header(self, header: Header, completed: CompletedRound | None) -> None:
        self._shares.advance_round(header.round)
        self.signed_header = header
        self.key_set.handle_signed_round()
        # The round that was in flight when the process was paused must not hide that pause.
        self._has_caught_up &= self.is_beacon_advancing()
        self._last_round_s = self._loop.time()
        self._progress_event.set()
        if completed is not None:
            self._handle_new_round(completed)

    def _handle_share(self, signer_name: str, share: messages.Share) -> bool:
        self._progress_event.set()
        return self._shares.add_share(signer_name, share)

    def _handle_query(self, peer: InboundPeer, query: messages.Query) -> None:
        match query:
            case messages.Poll():
                peer.signed_round, peer.allows_standby = query.signed_round, query.allows_standby
                peer.send_message(self.get_status())
            case (
                messages.FetchRounds()
                | messages.FetchCheckpoint()
                | messages.FetchPages()
                | messages.FetchEpochs()
                | messages.FetchKeys()
            ) if not peer.is_transfer_pending:
                peer.is_transfer_pending = True
                self._response_tasks.start(self._send_transfer(peer, query))
            case messages.TakeSnapshot() if peer.name == self.name:
                self._maintenance.start_snapshot(peer)
            case _:
                raise PeerError(f"unexpected {type(query).__name__} from {peer.name}")

    async def _send_transfer(
        self, peer: InboundPeer, query: messages.FetchRounds | messages.CheckpointQuery
    ) -> None:
        await asyncio.sleep(peer.budget.next_transfer_s - self._loop.time())
        if not peer.is_open:
            return
        due_s = max(peer.budget.next_transfer_s, self._loop.time() - _TRANSFER_CREDIT_S)
        peer.budget.next_transfer_s = due_s + _TRANSFER_INTERVAL_S
        ledger, signed_round = self.ledger, self.signed_header.round
        if isinstance(query, messages.FetchRounds):
            peer.send_message(await collect_transfer(ledger, query, signed_round))
        else:
            peer.send_message(await serving.answer_query(ledger, self.key_set, signed_round, query))
        peer.is_transfer_pending = False

    async def _poll_peers(self) -> None:
        interval_s = self._poll_interval_s
        while True:
            if self.store.corruption:
                raise self.store.corruption  # A request handler may have met and handled it.
            self._update_standby()
            self.peers.poll_peers(
                self._list_policies(), self.signed_header.round, interval_s, is_idle=self._is_idle()
            )
            self._progress_event.set()
            await sleep_aligned(interval_s)

    def _is_idle(self) -> bool:
        """Return whether this replica awaits nothing from the peers of its own role."""
        return False

    def _list_policies(self) -> list[Policy]:
        """Replicas of the next policy are dialed early, and those of the signed one are kept."""
        signed_policy = self.ledger.epochs.get_epoch(self.signed_header.epoch).policy
        return [signed_policy, self.ledger.membership.get_latest_policy()]

    async def _follow_log(self) -> None:
        trimmed_position = 0
        while True:
            position = self._get_subscription_position()
            # Otherwise `_catch_up` brings the ledger to a position that the log still holds.
            if trimmed_position <= self.ledger.position:
                position = max(position, trimmed_position)
            try:
                async with aclosing(self.log.subscribe(position)) as batches:
                    async for records in batches:
                        await self._handle_records(records)
            except LogTrimmedError as error:
                trimmed_position = error.trimmed_position
            await asyncio.sleep(FETCH_DELAY_S)

    async def _follow_beacon(self) -> None:
        while True:
            await self._progress_event.wait()
            self._progress_event.clear()
            signers = self.get_signers_after(self.signed_header)
            if not (
                rounds := list(islice(self._iterate_agreed_rounds(), _MAX_RECOVERED_ROUND_COUNT))
            ):
                continue
            for agreed in rounds:
                for logged, _ in agreed.entries:
                    self.key_set.start_lookup(logged.position, logged.entry)
            result = await self.pools.beacon.submit(
                recover_signatures,
                self.ledger.genesis.beacon_key,
                [signer.share_key for signer in signers],
                [(agreed.header.compute_hash(), agreed.shares) for agreed in rounds],
            )
            signatures, invalid_indices = result or ([], [])
            for agreed, signature in zip(rounds, signatures, strict=False):
                await self._apply_signed_round(
                    SignedHeader(agreed.header, signature), agreed.entries
                )
            if invalid_indices:
                names = [signers[index].name for index in invalid_indices]
                logger.warning("invalid beacon shares", extra={"signers": names})
                self._shares.exclude_signers(names, now_s=self._loop.time())
                self._progress_event.set()

    def _iterate_agreed_rounds(self) -> Iterator[_AgreedRound]:
        """End with the first round of a new epoch, after which the signers may differ."""
        previous, signers = self.signed_header, self.get_signers_after(self.signed_header)
        while previous.epoch == self.signed_header.epoch and (
            agreement := self._shares.find_agreement(
                previous.round + 1, signers, now_s=self._loop.time()
            )
        ):
            proposal, shares = agreement
            if (entries := self._get_round_entries(proposal, previous.log_position)) is None:
                return
            yield _AgreedRound(proposal.header, shares, entries)
            previous = proposal.header

    async def _finish_catch_up(self) -> None:
        """A subclass calls this on reaching the end of the log."""
        await self.key_set.wait_until_complete()
        await fill_payload_gaps(self.ledger, self.peers)
        self._has_caught_up = True

    async def _fill_gaps(self) -> None:
        while True:
            await asyncio.sleep(_GAP_CHECK_INTERVAL_S)
            if self.is_current():
                await fill_payload_gaps(self.ledger, self.peers)

    async def _delete_quarantined_stores(self) -> None:
        for directory in recovery.list_quarantined_stores(self._data_directory):
            await self.wait_until(self.is_current)
            await self.store.sync_in_thread()
            await asyncio.to_thread(shutil.rmtree, directory)

"""Validates entries, and releases a share of each round once that round is on disk.

While every archive allows it, a signer stands by: it applies rounds only once they are signed, with
the verdicts of those who signed them, as an archive does.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Coroutine, Iterable
from contextlib import closing, suppress
from functools import lru_cache
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from venire.config import ConfigError
from venire.files import InvalidFileError
from venire.ledger.history import SIGNATURE_LAG_ROUND_COUNT
from venire.ledger.ledger import CompletedRound
from venire.ledger.validation import SignatureCheck, list_signature_checks
from venire.log.interface import LogError, LogRecord, LogUnavailableError
from venire.protocol import bls
from venire.protocol.entries import Entry, LoggedEntry, Settle, Tick, decode_record, restrict_entry
from venire.protocol.header import Header
from venire.protocol.policy import Policy
from venire.replica.messages import Announcement, Poll, Proposal, Query, Share, Status
from venire.replica.peers import SIGNER_POLL_INTERVAL_S, InboundPeer
from venire.replica.pools import VerifierPools
from venire.replica.replica import LogContradictionError, Replica
from venire.replica.shares import RESENT_ROUND_COUNT, SHARE_WINDOW_ROUND_COUNT
from venire.runtime import run_together
from venire.signer.admission import Admission
from venire.signer.clock import append_clock_readings, wait_for_confirmed_offset
from venire.signer.config import SignerConfig, load_signer_keys
from venire.signer.dropping import drop_archived_rounds, has_enough_archives
from venire.signer.guard import HeaderGuard
from venire.signer.trimming import vote_for_trims
from venire.transport.messaging import encode_message

logger = logging.getLogger(__name__)

_MAX_QUEUED_ENTRY_COUNT: Final = 64
# No request waits for a signer to learn a signature. It receives shares with the answer to each
# poll, or once this many are due, and verifies their rounds together.
_MAX_UNSENT_SHARE_COUNT: Final = SIGNATURE_LAG_ROUND_COUNT // 4
# Announcements bypass the log's quota, so each gateway may have one for this many open commits.
MAX_ANNOUNCED_COMMIT_COUNT: Final = 8
# A signer stops standing by when its latest signed round is this old, or this many records wait.
_MAX_STANDBY_LAG_S: Final = 2.5 * SIGNER_POLL_INTERVAL_S
_MAX_STANDBY_RECORD_COUNT: Final = 2 * _MAX_QUEUED_ENTRY_COUNT


class _QueuedEntry(NamedTuple):
    position: int
    entry: Entry
    payload: bytes
    is_deferred: bool | None


class _EncodedShare(NamedTuple):
    message: Share
    frame: bytes


def _build_proposal(header: Header, entries: Iterable[LoggedEntry]) -> Proposal:
    return Proposal(header, tuple(logged.position for logged in entries if not logged.is_valid))


class Signer(Replica):
    _poll_interval_s = SIGNER_POLL_INTERVAL_S
    _has_outcome_index = False

    def __init__(self, config: SignerConfig, pools: VerifierPools, *, trust_data: bool) -> None:
        super().__init__(config, pools)
        self._keys_path = config.keys_path
        keys = load_signer_keys(config.keys_path)
        self._clock_secret = keys.clock_secret
        self._secret_shares = keys.index_shares()
        self._queue: asyncio.Queue[_QueuedEntry] = asyncio.Queue(_MAX_QUEUED_ENTRY_COUNT)
        # A queued entry has up to two checks, and the rest is for announced ones.
        self._start_check = lru_cache(3 * _MAX_QUEUED_ENTRY_COUNT)(self._submit_check)
        # By gateway name.
        self._announced_commitments: defaultdict[str, set[bytes]] = defaultdict(set)
        self._get_share = lru_cache(SHARE_WINDOW_ROUND_COUNT)(self._sign_round)
        self._guard = HeaderGuard(config.data_directory, config.name)
        self._admission = Admission(self, config.get_new_store_path(), trust_data=trust_data)
        self.is_clock_confirmed = False
        self._synced_round = 0
        # By round number, for the rounds that this process has cut and that may lack a signature.
        self._cut_proposals: dict[int, Proposal] = {}
        self._round_event = asyncio.Event()
        self._signature_event = asyncio.Event()
        self.is_standby = False
        self._activation_event = asyncio.Event()
        self._queue_lock = asyncio.Lock()
        self._queued_position = 0  # Of the latest record that has left `_records` for `_queue`.

    async def serve(self, *coroutines: Coroutine[Any, Any, None]) -> None:
        with closing(self._guard):
            await self.run(
                self._apply_entries(),
                self._follow_activations(),
                self._start_signing(),
                self._append_ticks(),
                vote_for_trims(self),
                *coroutines,
            )

    def get_status(self) -> Status:
        header = self.ledger.header
        return replace(
            super().get_status(),
            last_round=(header.round, header.compute_hash()),
            is_waiting=self._admission.is_waiting,
            has_new_store=self._admission.has_new_store,
        )

    def may_omit_rounds(self, policy: Policy) -> bool:
        return has_enough_archives(policy)

    def is_share_missing(self) -> bool:
        """A signer that the policy does not list yet needs no share."""
        try:
            for signer in self.get_signers_after(self.ledger.header):
                if signer.name == self.name:
                    self._get_secret_share(signer.share_key)
        except (ConfigError, InvalidFileError):
            return True
        return False

    async def _adjust_history(self) -> None:
        await drop_archived_rounds(self)

    def _get_subscription_position(self) -> int:
        # Reading the last applied record again detects a log that was rewound and rewritten.
        self._records.clear()
        return max(self.ledger.position - 1, 0)

    async def _handle_records(self, records: list[LogRecord]) -> None:
        self._records += records
        if self.is_standby:
            self._update_standby()
        await self._queue_records()

    async def _queue_records(self) -> None:
        async with self._queue_lock:
            while self._records and not self.is_standby:
                record = self._records.popleft()
                position = self._queued_position = record.position
                entry, payload = decode_record(record.data)
                if position > self.ledger.position and not isinstance(entry, Tick):
                    # Earlier entries may still change the checks, but they seldom do.
                    self._start_checks(entry)
                    self.key_set.start_lookup(position, entry)
                await self._queue.put(_QueuedEntry(position, entry, payload, record.is_deferred))

    def _update_standby(self) -> None:
        archives = [peer for peer in self.peers.inbound.values() if peer.role == "gateway"]
        was_standby, self.is_standby = (
            self.is_standby,
            (
                bool(archives)
                and all(peer.allows_standby for peer in archives)
                and self.is_current()
                and self._loop.time() - self._last_round_s < _MAX_STANDBY_LAG_S
                and len(self._records) < _MAX_STANDBY_RECORD_COUNT
            ),
        )
        if was_standby and not self.is_standby:
            self._activation_event.set()

    async def _follow_activations(self) -> None:
        while True:
            await self._activation_event.wait()
            self._activation_event.clear()
            self._round_event.set()  # It has withheld its shares.
            await self._queue_records()

    def _handle_announcement(self, gateway_name: str, entry: Settle) -> None:
        """Verify `entry` while the log writes it. Only the logged entry can use the result."""
        open_commits = self.ledger.tables.open_commits.rows
        commitments = self._announced_commitments[gateway_name]
        commitments -= commitments.difference(open_commits)
        commitment = entry.evidence.compute_commitment()
        if (
            commitment in open_commits
            and commitment not in commitments
            and len(commitments) < MAX_ANNOUNCED_COMMIT_COUNT
        ):
            commitments.add(commitment)
            self._start_checks(entry)

    def _submit_check(self, check: SignatureCheck) -> asyncio.Future[bool | None]:
        return self.pools.general.submit(check.function, *check.arguments)

    def _start_checks(self, entry: Entry) -> list[asyncio.Future[bool | None]] | None:
        checks = list_signature_checks(self.ledger, entry)
        return None if checks is None else list(map(self._start_check, checks))

    async def _validate_entry(self, entry: Entry) -> bool:
        if isinstance(entry, Tick):
            # One Ed25519 verification costs this loop less than a job for another process.
            checks = list_signature_checks(self.ledger, entry)
            return checks is not None and all(check.function(*check.arguments) for check in checks)
        verdicts = self._start_checks(entry)
        return verdicts is not None and all([await verdict for verdict in verdicts])

    async def _apply_entries(self) -> None:
        while True:
            position, entry, payload, is_deferred = await self._queue.get()
            while position > self.ledger.position and not self._can_cut_round():
                self._signature_event.clear()
                await self._signature_event.wait()
            if is_deferred is None and self.ledger.header.rules_version >= 4:
                # The signers of an upgraded member would cut other rounds.
                raise LogError("rules version 4 needs a release after 0.4.0 at every log member")
            if position > self.ledger.position:
                is_valid = await self._validate_entry(entry)
                new_entry = LoggedEntry(position, entry, is_valid, bool(is_deferred))
                await self.key_set.prepare_entries([new_entry])
            if position <= self.ledger.history_start.log_position:
                continue
            if position <= self.ledger.position:
                logged = self.ledger.tables.entries.get(position)
                if logged is None or logged.entry not in (entry, restrict_entry(entry, 2, payload)):
                    raise LogContradictionError(self.ledger.header)
            elif completed := self.key_set.apply_entry(new_entry, payload):
                self.ledger.tables.buffer.flush()
                header, proposals = completed.header, self._cut_proposals
                proposals[header.round] = _build_proposal(header, completed.entries)
                if len(proposals) > SIGNATURE_LAG_ROUND_COUNT:
                    del proposals[next(iter(proposals))]
                self._handle_new_round(completed)

    def _is_idle(self) -> bool:
        has_all_signatures = self.ledger.header.round == self.signed_header.round
        return has_all_signatures and self.is_current() and not self.is_standby

    def _can_cut_round(self) -> bool:
        return self.ledger.header.round - self.signed_header.round < SIGNATURE_LAG_ROUND_COUNT

    def _advance_signed_header(self, header: Header, completed: CompletedRound | None) -> None:
        super()._advance_signed_header(header, completed)
        self._signature_event.set()

    def _get_round_entries(
        self, proposal: Proposal, after_position: int
    ) -> list[tuple[LoggedEntry, bytes]] | None:
        if self.ledger.position >= proposal.header.log_position:
            return []
        # `_records` must continue the ledger, so no entry may be left in `_queue`.
        if self.is_standby and self.ledger.position >= self._queued_position:
            return self._records.decode_round(proposal, after_position)
        return None

    def _handle_new_round(self, completed: CompletedRound) -> None:
        if self.is_standby:
            self._records.discard_records(through_position=self.ledger.position)
        self._round_event.set()
        self._progress_event.set()

    async def _start_signing(self) -> None:
        """Catch up with the other signers and with the log, whatever the disk held."""
        await self._read_end_position()  # With a rewound log, the peers' rounds are unreachable.
        await self._admission.wait_for_confirmations()
        end_position = await self._read_end_position()
        # After an outage, the rest of the log may wait for this signer's own shares.
        await self.wait_until(
            lambda: self.ledger.position >= end_position or not self._can_cut_round()
        )
        logger.info("signing", extra={"round": self.ledger.header.round})
        await run_together(self._sign_rounds(), self._monitor_catch_up(end_position))

    async def _monitor_catch_up(self, end_position: int) -> None:
        def has_reached_end() -> bool:
            return self.ledger.position >= end_position and self.is_beacon_advancing()

        while True:
            await self.wait_until(has_reached_end)
            await self._finish_catch_up()
            await self._wait_while_current()
            await self.wait_until(self.is_beacon_advancing)
            end_position = await self._read_end_position()

    async def _sign_rounds(self) -> None:
        while True:
            self._round_event.clear()
            last_round = self.ledger.header.round
            first_round = max(self._synced_round, self.signed_header.round) + 1
            if self._queue.empty():
                self.store.sync()  # No entry waits for the loop, and a thread would add 0.5 ms.
            else:
                # The rounds that are cut during this fsync share the next one.
                await self.store.start_sync()
            self._synced_round = last_round
            for peer in self.peers.inbound.values():
                unsent_count = last_round - peer.last_shared_round
                if peer.role == "gateway" or unsent_count >= _MAX_UNSENT_SHARE_COUNT:
                    self._send_shares(peer)
            # With its own shares, a bare threshold of signers needs no gateway to advance.
            with suppress(ConfigError, InvalidFileError):  # `_encode_shares` logs these.
                for share in filter(None, map(self._get_share, range(first_round, last_round + 1))):
                    self._handle_share(self.name, share.message)
            await self._round_event.wait()

    async def _read_end_position(self) -> int:
        header, end_position = self.ledger.header, None
        while end_position is None:
            with suppress(LogUnavailableError):
                end_position = await self.log.get_end_position()
        if end_position < header.log_position:
            raise LogContradictionError(header)
        return end_position

    def _handle_query(self, peer: InboundPeer, query: Query) -> None:
        if isinstance(query, Announcement) and peer.role == "gateway":
            self._handle_announcement(peer.name, query.entry)
        else:
            super()._handle_query(peer, query)
        if isinstance(query, Poll) and peer.role == "gateway":
            self._update_standby()
            # One share shows the archive that this signer could take over.
            if self.is_standby:
                peer.send_frame(self._encode_shares([self._synced_round]))
        if isinstance(query, Poll):
            self._send_shares(peer)

    def _send_shares(self, peer: InboundPeer) -> None:
        if peer.signed_round is None or (
            self.is_standby and self.ledger.header.round == self.signed_header.round
        ):
            return
        oldest_round = max(
            self.signed_header.round - RESENT_ROUND_COUNT, self.ledger.history_start.round
        )
        start = max(peer.last_shared_round, peer.signed_round, oldest_round)
        stop = min(self._synced_round, peer.signed_round + SHARE_WINDOW_ROUND_COUNT)
        if (frames := self._encode_shares(range(start + 1, stop + 1))) and peer.send_frame(frames):
            peer.last_shared_round = stop

    def _encode_shares(self, round_numbers: Iterable[int]) -> bytes:
        try:
            shares = list(map(self._get_share, round_numbers))
        except (ConfigError, InvalidFileError) as error:
            logger.error("cannot sign", extra={"error": error})
            return b""
        return b"".join([share.frame for share in shares if share])

    def _sign_round(self, round_number: int) -> _EncodedShare | None:
        """Return None if the policy or the guard rules out a share of `round_number`."""
        previous = self.ledger.get_header(round_number - 1)
        signers = {signer.name: signer for signer in self.get_signers_after(previous)}
        if self.name not in signers:
            return None
        header = self.ledger.get_header(round_number)
        if not self._guard.record_header(header):
            return None
        proposal = self._cut_proposals.get(round_number)
        if proposal is None:
            positions = range(previous.log_position + 1, header.log_position + 1)
            rows = self.ledger.tables.entries.scan(positions)
            proposal = _build_proposal(header, (logged for _, logged in rows))
        secret_share = self._get_secret_share(signers[self.name].share_key)
        share = Share(proposal, bls.sign_message(secret_share, header.compute_hash()))
        return _EncodedShare(share, encode_message(share))

    def _get_secret_share(self, share_key: bytes) -> int:
        if share_key not in self._secret_shares:
            self._secret_shares = load_signer_keys(self._keys_path).index_shares()
        if share_key not in self._secret_shares:
            raise ConfigError(f"{self._keys_path} lacks the share that the policy lists")
        return self._secret_shares[share_key]

    async def _append_ticks(self) -> None:
        offset_s = await wait_for_confirmed_offset(self)
        self.is_clock_confirmed = True
        await append_clock_readings(self, self._clock_secret, offset_s=offset_s)

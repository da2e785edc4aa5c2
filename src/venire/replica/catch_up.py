"""Fetches missing signed rounds from all peers in parallel, and verifies them in order."""

import asyncio
import logging
import math
import random
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from statistics import median_low
from typing import Final, Protocol

from venire.ledger.checkpoints import get_next_checkpoint_round
from venire.ledger.history import StoredRound
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore
from venire.protocol.header import Header
from venire.replica.messages import MAX_TRANSFER_PART_COUNT, EncodedTransfer, FetchRounds
from venire.replica.peers import OutboundPeer, PeerMesh
from venire.replica.processes import ProcessPool
from venire.replica.shares import RESENT_ROUND_COUNT
from venire.replica.transfer import (
    StagedRange,
    decode_rounds,
    verify_first_rounds,
    verify_later_rounds,
)
from venire.runtime import BackgroundTasks, run_together, sleep_aligned

logger = logging.getLogger(__name__)

# A round that a peer has held for this long is fetched instead of awaited.
FETCH_DELAY_S: Final = 0.2
_QUERY_TIMEOUT_S: Final = 5.0
# Each fetch costs about 20 ms of signature checks and 20 syncs, which these amortize.
_FETCH_SIZE_BYTES: Final = 32 * 1024 * 1024
_MAX_FETCH_ROUND_COUNT: Final = 4096
_FIRST_FETCH_ROUND_COUNT: Final = 256
# Fetches wait in memory for their turn.
_MAX_BUFFERED_SIZE_BYTES: Final = 7 * _FETCH_SIZE_BYTES
# A fetch sends no query after this time.
_MAX_FETCH_DURATION_S: Final = 2.0
# A transfer has several parts only if each part of the peer's previous one took at most this long.
_FAST_PART_DURATION_S: Final = 0.25
# After a late, failed or invalid fetch, a peer is asked only for what no other is fetching.
_DEMOTION_S: Final = 30.0
# A smaller fetch is not worth table files of its own.
_MIN_STAGED_SIZE_BYTES: Final = 1024 * 1024


@dataclass(slots=True)
class _Source:
    """What is known of a peer across its connections."""

    round_count: int  # Of its next fetch.
    demoted_until_s: float = 0.0
    is_busy: bool = False
    query_duration_s: float | None = None  # Of its latest transfer.
    part_count: int = 1  # Of its next transfer.


@dataclass(slots=True, eq=False)
class _Fetch:
    """Consecutive rounds from one peer, which is therefore to blame for any inconsistency."""

    peer_name: str
    round_numbers: range
    deadline_s: float  # Afterward, another peer repeats it.
    frames: list[bytes] = field(default_factory=list)  # Each is an encoded `Transfer`.
    round_count: int = 0
    staged: StagedRange | None = None
    size_bytes: int = 0
    is_complete: bool = False


class _Receiver(Protocol):
    ledger: Ledger
    store: RocksStore
    signed_header: Header

    def is_current(self) -> bool: ...

    def install_staged_range(self, staged: StagedRange) -> None:
        """Take authentic rounds that follow the ledger's last one, which is signed."""

    async def store_rounds(self, rounds: list[StoredRound]) -> None:
        """Take authentic rounds that follow the signed header."""


class CatchUp:
    def __init__(self, receiver: _Receiver, peers: PeerMesh, pool: ProcessPool) -> None:
        self._receiver = receiver
        self._peers = peers
        self._pool = pool
        self._loop = asyncio.get_running_loop()
        self._tasks = BackgroundTasks()
        self._sources: defaultdict[str, _Source] = defaultdict(
            lambda: _Source(_FIRST_FETCH_ROUND_COUNT)
        )
        self._fetches: list[_Fetch] = []
        self._completion_event = asyncio.Event()
        # By peer name: the signed round that it reported at least FETCH_DELAY_S ago.
        self._due_rounds: dict[str, int] = {}
        self._pause_count = 0

    async def run(self) -> None:
        try:
            await run_together(self._tasks.run(), self._watch_peers(), self._apply_fetches())
        finally:
            for fetch in self._fetches:
                self._discard_staged_rows(fetch.staged)

    @contextmanager
    def pause_fetches(self) -> Iterator[None]:
        self._pause_count += 1
        try:
            yield
        finally:
            self._pause_count -= 1

    async def _watch_peers(self) -> None:
        while True:
            peers = self._peers.get_live_peers()
            last_round = median_low(
                [status.signed_round for _, status in peers.values()] or [math.inf]
            )
            # Signers resend the shares of only a few rounds, so a longer gap is not awaited.
            is_far_behind = last_round - self._receiver.signed_header.round > RESENT_ROUND_COUNT
            await sleep_aligned(FETCH_DELAY_S / 8 if is_far_behind else FETCH_DELAY_S)
            self._due_rounds = {name: status.signed_round for name, (_, status) in peers.items()}
            self._start_fetches()
            self._completion_event.set()  # Shares may have closed the gap before a fetch.

    def _is_demoted(self, peer_name: str) -> bool:
        return self._sources[peer_name].demoted_until_s > self._loop.time()

    def _demote_peer(self, fetch: _Fetch, reason: str) -> None:
        if not self._is_demoted(fetch.peer_name):
            logger.warning("demoting a peer", extra={"peer": fetch.peer_name, "reason": reason})
        self._sources[fetch.peer_name].demoted_until_s = self._loop.time() + _DEMOTION_S
        self._due_rounds.pop(fetch.peer_name, None)

    def _start_fetches(self) -> None:
        if self._pause_count:
            return
        peers, signed_round = self._peers.get_live_peers(), self._receiver.signed_header.round
        names = [name for name in peers if self._due_rounds.get(name, 0) > signed_round]
        random.shuffle(names)
        # If even the fastest peer is slow, repeating a fetch would only load the link further.
        durations_s = (self._sources[name].query_duration_s for name in peers)
        timeout_s = _MAX_FETCH_DURATION_S + 2 * min(filter(None, durations_s), default=0.0)
        for name in sorted(names, key=self._is_demoted):
            source, (peer, status) = self._sources[name], peers[name]
            numbers = self._find_missing_rounds(name, status.signed_round)[: source.round_count]
            is_stored = status.first_round <= numbers.start <= self._due_rounds[name]
            if numbers and is_stored and not source.is_busy:
                fetch = _Fetch(name, numbers, self._loop.time() + timeout_s)
                source.is_busy = True
                self._fetches.append(fetch)
                self._tasks.start(self._run_fetch(fetch, peer))

    def _find_missing_rounds(self, peer_name: str, last_round: int) -> range:
        """Return the first rounds through `last_round` that no reliable fetch will deliver."""
        is_demoted, now_s = self._is_demoted(peer_name), self._loop.time()
        expected_ranges = [
            fetch.round_numbers
            for fetch in self._fetches
            if fetch.is_complete
            or (now_s < fetch.deadline_s and (is_demoted or not self._is_demoted(fetch.peer_name)))
        ]
        next_round = start = self._receiver.signed_header.round + 1
        stop = last_round + 1
        for numbers in sorted(expected_ranges, key=lambda numbers: numbers.start):
            if start < numbers.start:
                stop = min(stop, numbers.start)
                break
            start = max(start, numbers.stop)
        size_bytes = sum(max(fetch.size_bytes, _FETCH_SIZE_BYTES) for fetch in self._fetches)
        # The next round is exempt from the limit, because every other fetch waits for it.
        is_allowed = start == next_round or size_bytes < _MAX_BUFFERED_SIZE_BYTES
        # The ledger can take a checkpoint only at the end of an installed range.
        stop = min(stop, get_next_checkpoint_round(start) + 1)
        return range(start, stop if is_allowed else start)

    async def _run_fetch(self, fetch: _Fetch, peer: OutboundPeer) -> None:
        await self._download_rounds(fetch, peer)
        if self._loop.time() > fetch.deadline_s:
            self._demote_peer(fetch, "its transfer is slow")
        fetch.round_numbers, fetch.deadline_s = fetch.round_numbers[: fetch.round_count], math.inf
        # The peer's next fetch overlaps the verification of this one.
        self._sources[fetch.peer_name].is_busy = False
        if fetch.round_count:
            self._start_fetches()
        receiver = self._receiver
        is_bulk = fetch.size_bytes >= _MIN_STAGED_SIZE_BYTES and not receiver.is_current()
        if result := await self._pool.submit(
            verify_later_rounds,
            fetch.frames,
            receiver.ledger.genesis.beacon_key,
            receiver.store.stage_rows if is_bulk else None,
            discard_result=self._discard_staged_rows if is_bulk else None,
        ):
            fetch.staged = result if isinstance(result, StagedRange) else None
            fetch.is_complete = True
            self._completion_event.set()
        else:
            self._demote_peer(fetch, "it sent no validly signed rounds")
            self._fetches.remove(fetch)
        self._start_fetches()

    def _discard_staged_rows(self, result: StagedRange | bool | None) -> None:
        """No erasure reaches the payloads in staged files."""
        if isinstance(result, StagedRange):
            try:
                self._receiver.store.discard_rows(result.staged_rows)
            except OSError as error:  # In the pool's callback, it would close a child's socket.
                logger.error("cannot delete staged rows", extra={"error": error})

    async def _download_rounds(self, fetch: _Fetch, peer: OutboundPeer) -> None:
        source = self._sources[fetch.peer_name]
        end_s = self._loop.time() + _MAX_FETCH_DURATION_S
        while (
            (numbers := fetch.round_numbers[fetch.round_count :])
            and fetch.size_bytes < 2 * _FETCH_SIZE_BYTES
            and (start_s := self._loop.time()) <= end_s
        ):
            query = FetchRounds(numbers[0], numbers[-1], source.part_count)
            transfer = await peer.send_query(query, timeout_s=_QUERY_TIMEOUT_S)
            if not isinstance(transfer, EncodedTransfer) or not 0 < len(transfer.rounds) <= len(
                numbers
            ):
                self._demote_peer(fetch, "it did not send the rounds that it reported")
                return
            fetch.frames.append(peer.response_frame)
            fetch.round_count += len(transfer.rounds)
            fetch.size_bytes += len(peer.response_frame)
            round_count = fetch.round_count * _FETCH_SIZE_BYTES // fetch.size_bytes + 1
            source.round_count = min(round_count, _MAX_FETCH_ROUND_COUNT)
            source.query_duration_s = self._loop.time() - start_s
            is_fast = source.query_duration_s <= _FAST_PART_DURATION_S * source.part_count
            source.part_count = MAX_TRANSFER_PART_COUNT if is_fast else 1

    async def _apply_fetches(self) -> None:
        while True:
            await self._completion_event.wait()
            self._completion_event.clear()
            for fetch in sorted(self._fetches, key=lambda fetch: fetch.round_numbers.start):
                if fetch.staged:
                    await self._receiver.store.wait_for_move()
                known_count = self._receiver.signed_header.round + 1 - fetch.round_numbers.start
                if fetch.is_complete and known_count >= 0:
                    if known_count < fetch.round_count:
                        await self._apply_fetch(fetch, known_count)
                    self._discard_staged_rows(fetch.staged)
                    self._fetches.remove(fetch)
                    self._start_fetches()
                    await asyncio.sleep(0)

    async def _apply_fetch(self, fetch: _Fetch, known_count: int) -> None:
        receiver, tables = self._receiver, self._receiver.ledger.tables
        previous = tables.rounds[fetch.round_numbers.start - 1].header
        if not verify_first_rounds(fetch.frames, tables, previous):
            self._demote_peer(fetch, "its rounds do not match their headers")
        elif fetch.staged and previous == receiver.ledger.header and not receiver.is_current():
            receiver.install_staged_range(fetch.staged)
        else:
            await receiver.store_rounds(decode_rounds(fetch.frames)[known_count:])

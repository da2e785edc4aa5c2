"""Fetches a checkpoint from all peers. Each part is checked, so one honest peer is enough."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any, Final, Generic, NamedTuple, TypeVar

from venire.ledger.checkpoints import decode_page, hash_page
from venire.ledger.key_shards import (
    RECORD_SIZE_BYTES,
    SHARD_COUNT,
    KeyDigest,
    ShardChain,
    get_shard_start,
)
from venire.ledger.ledger import Ledger
from venire.replica import messages
from venire.replica.checkpoints.verification import StagedShards, stage_shards, verify_offer
from venire.replica.peers import OutboundPeer, PeerMesh
from venire.replica.processes import ProcessPool
from venire.runtime import cancel_tasks, split_chunks

logger = logging.getLogger(__name__)

Part = TypeVar("Part")
Result = TypeVar("Result")

_QUERY_TIMEOUT_S: Final = 5.0
_OFFER_TIMEOUT_S: Final = 1.0
_POLL_INTERVAL_S: Final = 0.05
# A peer is not asked for this long after it has failed, and twice as long after each further time.
_FIRST_BACKOFF_S: Final = 0.5
_MAX_BACKOFF_S: Final = 30.0
# While one part is verified, the peer sends the next.
_PARTS_PER_PEER: Final = 2
# Verifying and staging this many takes about 0.15 s. A larger shard is a part of its own.
_PART_RECORD_COUNT: Final = 131_072
# Peers delete the pages of an old checkpoint.
_PAGE_TIMEOUT_S: Final = 15.0


class ImportedKeys(NamedTuple):
    staged_rows: list[Any]
    chains: list[ShardChain]


class _ParallelFetch(Generic[Part, Result]):
    """Once every part is in flight, idle peers repeat those, so a slow peer delays nothing."""

    def __init__(
        self,
        peers: PeerMesh,
        parts: Sequence[Part],
        fetch_part: Callable[[OutboundPeer, Part], Awaitable[Result | None]],
    ) -> None:
        self._peers, self._parts, self._fetch_part = peers, parts, fetch_part
        self._loop = asyncio.get_running_loop()
        self._results: dict[int, Result] = {}
        self._missing_indices = dict.fromkeys(range(len(parts)))
        # The peer's name and the part's index of each running fetch.
        self._fetches: dict[asyncio.Future[Result | None], tuple[str, int]] = {}
        self._failure_counts: Counter[str] = Counter()
        self._retry_times_s: dict[str, float] = {}

    async def run(self, *, stall_timeout_s: float = math.inf) -> list[Result] | None:
        """Return None if no part arrives for `stall_timeout_s`."""
        progress_s = self._loop.time()
        try:
            while self._missing_indices:
                if self._loop.time() - progress_s > stall_timeout_s:
                    return None
                self._start_fetches()
                if not self._fetches:
                    await asyncio.sleep(_POLL_INTERVAL_S)
                    continue
                await asyncio.wait(
                    self._fetches, timeout=_POLL_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                )
                for task in [task for task in self._fetches if task.done()]:
                    if self._record_result(*self._fetches.pop(task), task.result()):
                        progress_s = self._loop.time()
        finally:
            await cancel_tasks(*self._fetches)  # type: ignore[arg-type]
        return [self._results[index] for index in range(len(self._parts))]

    def _start_fetches(self) -> None:
        for name, (peer, status) in self._peers.get_live_peers().items():
            if not status.checkpoint_round or self._retry_times_s.get(name, 0) > self._loop.time():
                continue
            own_indices = {index for other, index in self._fetches.values() if other == name}
            if len(own_indices) < _PARTS_PER_PEER:
                counts = Counter(index for _, index in self._fetches.values())
                indices = [index for index in self._missing_indices if index not in own_indices]
                if (index := min(indices, key=counts.__getitem__, default=None)) is not None:
                    task = asyncio.ensure_future(self._fetch_part(peer, self._parts[index]))
                    self._fetches[task] = (name, index)

    def _record_result(self, peer_name: str, index: int, result: Result | None) -> bool:
        if result is None:
            logger.warning("a peer sent no valid part of a checkpoint", extra={"peer": peer_name})
            backoff_s = _FIRST_BACKOFF_S * 2 ** min(self._failure_counts[peer_name], 8)
            self._retry_times_s[peer_name] = self._loop.time() + min(backoff_s, _MAX_BACKOFF_S)
            self._failure_counts[peer_name] += 1
            return False
        self._results.setdefault(index, result)
        self._missing_indices.pop(index, None)
        return True


async def send_query(peer: OutboundPeer, query: messages.Query) -> messages.Response | None:
    """Without the shield, the next query would get the response to a cancelled one."""
    return await asyncio.shield(peer.send_query(query, timeout_s=_QUERY_TIMEOUT_S))


async def fetch_authentic_offer(
    peer: OutboundPeer, query: messages.FetchCheckpoint, pool: ProcessPool, ledger: Ledger
) -> messages.CheckpointOffer | None:
    offer = await send_query(peer, query)
    if isinstance(offer, messages.CheckpointOffer) and await pool.submit(
        verify_offer, offer, ledger.network_id, ledger.genesis.beacon_key
    ):
        return offer
    return None


async def fetch_offer(
    peers: Sequence[OutboundPeer], pool: ProcessPool, ledger: Ledger
) -> messages.CheckpointOffer | None:
    """Return the latest authentic offer of those that arrive soon after the first."""

    async def fetch_one(peer: OutboundPeer) -> messages.CheckpointOffer | None:
        offer = await fetch_authentic_offer(peer, messages.FetchCheckpoint(), pool, ledger)
        return offer if offer and offer.digest else None

    tasks = [asyncio.create_task(fetch_one(peer)) for peer in peers]
    try:
        for task in asyncio.as_completed(tasks):
            if await task:
                await asyncio.wait(tasks, timeout=_OFFER_TIMEOUT_S)
                break
        offers = filter(None, (task.result() for task in tasks if task.done()))
        return max(offers, key=lambda offer: offer.signed.header.round, default=None)
    finally:
        await cancel_tasks(*tasks)


async def fetch_peer_pages(
    peer: OutboundPeer, page_hashes: Sequence[bytes], retained_round: int = 0
) -> list[bytes] | None:
    pages: list[bytes] = []
    while remaining := tuple(page_hashes[len(pages) :][: messages.MAX_QUERY_PAGE_COUNT]):
        response = await send_query(peer, messages.FetchPages(remaining, retained_round))
        if not isinstance(response, messages.Pages) or not response.pages:
            return None
        if tuple(map(hash_page, response.pages)) != remaining[: len(response.pages)]:
            return None
        pages += response.pages
    return pages


async def fetch_pages(peers: PeerMesh, manifest: bytes) -> list[bytes] | None:
    parts = list(split_chunks(list(decode_page(manifest).values()), messages.MAX_QUERY_PAGE_COUNT))
    fetch = _ParallelFetch(peers, parts, fetch_peer_pages)
    results = await fetch.run(stall_timeout_s=_PAGE_TIMEOUT_S)
    return [page for pages in results for page in pages] if results else None


def _group_shards(record_counts: Sequence[int]) -> Iterator[range]:
    start = total_count = 0
    for index, record_count in enumerate(record_counts):
        if total_count and record_count and total_count + record_count > _PART_RECORD_COUNT:
            yield range(start, index)
            start, total_count = index, 0
        total_count += record_count
    yield range(start, SHARD_COUNT)


async def fetch_keys(
    peers: PeerMesh,
    pool: ProcessPool,
    digest: KeyDigest,
    *,
    position: int,
    stage_rows: Callable[..., Any],
) -> ImportedKeys:
    """A peer can send the key set of any position that it has passed, so this never gives up."""

    async def fetch_part(peer: OutboundPeer, shards: range) -> StagedShards | None:
        record_counts = digest.record_counts[shards.start : shards.stop]
        pages, missing_size_bytes = [], RECORD_SIZE_BYTES * sum(record_counts)
        start: bytes | None = get_shard_start(shards.start)
        while start is not None and missing_size_bytes > 0:
            query = messages.FetchKeys(position, start, get_shard_start(shards.stop))
            if not isinstance(response := await send_query(peer, query), messages.KeyRecords):
                return None
            if response.records:
                pages.append(response.records)
            missing_size_bytes -= len(response.records)
            start = response.next_start
        shard_hashes = digest.shard_hashes[shards.start : shards.stop]
        records = b"".join(pages)
        staged = await pool.submit(stage_shards, records, record_counts, shard_hashes, stage_rows)
        if staged is None:
            logger.warning("rejected shards of the key set", extra={"first_shard": shards.start})
        return staged

    if not any(digest.record_counts):
        return ImportedKeys([], [ShardChain()] * SHARD_COUNT)
    results = await _ParallelFetch(
        peers, list(_group_shards(digest.record_counts)), fetch_part
    ).run()
    assert results is not None
    chains = [chain for result in results for chain in result.chains]
    return ImportedKeys([result.staged_rows for result in results], chains)

"""Starts a replica that is far behind, or a lost key set, from a checkpoint."""

import asyncio
import logging
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from typing import Final, Protocol

from venire.ledger.checkpoints import open_pages
from venire.ledger.history import SIGNATURE_LAG_ROUND_COUNT
from venire.ledger.ledger import Ledger
from venire.protocol.epochs import EpochHistory
from venire.protocol.header import Header
from venire.protocol.policy import Policy
from venire.replica.catch_up import FETCH_DELAY_S, CatchUp
from venire.replica.checkpoints import download
from venire.replica.keys.key_set import KeySet
from venire.replica.messages import CheckpointOffer
from venire.replica.peers import PeerMesh
from venire.replica.pools import VerifierPools
from venire.runtime import sleep_aligned

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_S: Final = 1.0
# After this long without a new round, the peers may have pruned the next one.
STALL_TIMEOUT_S: Final = 3.0
# Fetching this many keys takes as long as replaying a round.
_KEYS_PER_ROUND: Final = 500


class _Receiver(Protocol):
    ledger: Ledger
    signed_header: Header
    key_set: KeySet
    peers: PeerMesh
    pools: VerifierPools
    catch_up: CatchUp

    def is_current(self) -> bool: ...

    def may_omit_rounds(self, policy: Policy) -> bool:
        """Return whether this replica may lack the rounds before a checkpoint."""

    def install_checkpoint(self, offer: CheckpointOffer, pages: Sequence[bytes]) -> None: ...


async def follow_checkpoints(receiver: _Receiver, *, min_round_count: int) -> None:
    """Use a checkpoint that saves the replay of `min_round_count` rounds, or that is needed."""
    ledger, key_set, get_time_s = receiver.ledger, receiver.key_set, asyncio.get_running_loop().time
    is_long = ledger.history_start.round or ledger.header.round >= min_round_count

    def get_min_round() -> int:
        # Another checkpoint replaces the whole key set.
        key_count = ledger.counters.certified_count + ledger.counters.refused_count
        return ledger.header.round + max(min_round_count, key_count // _KEYS_PER_ROUND)

    # Only this attempt pauses the replay before an offer is proven, so a lie delays it once.
    with receiver.catch_up.pause_fetches():
        while not receiver.peers.get_live_peers() and not receiver.is_current():
            await asyncio.sleep(FETCH_DELAY_S / 8)
        await asyncio.sleep(FETCH_DELAY_S / 2)  # The other peers answer meanwhile.
        # The checkpoint whose policy has last forbidden this replica to skip rounds without need.
        declined_round = await _try_checkpoint(receiver, get_min_round())
    is_key_set_lost = bool(is_long and ledger.checkpoints.rows and await key_set.is_lost())
    header, progress_s = ledger.header, get_time_s()
    while True:
        is_key_set_lost &= not key_set.is_filled
        await sleep_aligned(FETCH_DELAY_S if is_key_set_lost else _RETRY_INTERVAL_S)
        if is_key_set_lost and await _restore_key_set(receiver):
            is_key_set_lost = False
        if ledger.header is not header:
            header, progress_s = ledger.header, get_time_s()
        if receiver.is_current():
            continue
        min_round = get_min_round()
        if get_time_s() - progress_s >= STALL_TIMEOUT_S:
            await _try_checkpoint(receiver, min_round, is_stalled=True)
            progress_s = get_time_s()
        else:
            min_round = max(min_round, declined_round + 1)
            declined_round = await _try_checkpoint(receiver, min_round) or declined_round


async def _try_checkpoint(receiver: _Receiver, min_round: int, *, is_stalled: bool = False) -> int:
    """Return the round of a checkpoint that has been fetched and declined, or 0."""
    ledger = receiver.ledger
    needed_round = ledger.header.round + 1 if is_stalled else min_round
    offer = await _fetch_offer(receiver, min_round=needed_round)
    if offer is None or offer.signed.header.round - SIGNATURE_LAG_ROUND_COUNT < needed_round:
        return 0
    with receiver.catch_up.pause_fetches():
        if (pages := await download.fetch_pages(receiver.peers, offer.manifest)) is None:
            return 0
        tables, header = open_pages(pages)
        policy = EpochHistory(tables.epochs.get).get_epoch(header.epoch).policy
        is_pruned = is_stalled and ledger.header.log_position < policy.pruned_position
        if not (is_pruned or (header.round >= min_round and receiver.may_omit_rounds(policy))):
            return header.round
        async with _import_keys(receiver, offer, header.log_position):
            # The log may have brought the ledger as far meanwhile.
            if ledger.header.round < header.round:
                receiver.install_checkpoint(offer, pages)
    logger.info("started from a checkpoint", extra={"round": header.round})
    return 0


async def _restore_key_set(receiver: _Receiver) -> bool:
    """Fetching a lost key set is 10 times faster than filling it from the stored rounds."""
    ledger, key_set = receiver.ledger, receiver.key_set
    offer = await _fetch_offer(receiver, min_round=min(ledger.checkpoints.rows))
    number = offer.signed.header.round - SIGNATURE_LAG_ROUND_COUNT if offer else 0
    row = ledger.checkpoints.rows.get(number)
    # The stored rounds must continue the set.
    first = max(key_set.position + 1, ledger.history_start.log_position)
    if offer and row and first <= row.log_position <= receiver.signed_header.log_position:
        async with _import_keys(receiver, offer, row.log_position):
            return True
    return False


async def _fetch_offer(receiver: _Receiver, *, min_round: int) -> CheckpointOffer | None:
    peers = receiver.peers.get_live_peers().values()
    sources = [peer for peer, status in peers if status.checkpoint_round >= min_round]
    return await download.fetch_offer(sources, receiver.pools.general, receiver.ledger)


@asynccontextmanager
async def _import_keys(
    receiver: _Receiver, offer: CheckpointOffer, position: int
) -> AsyncIterator[None]:
    """The key set does not follow the ledger within the context."""
    assert offer.digest is not None
    logger.info("fetching the key set", extra={"key_count": sum(offer.digest.record_counts)})
    async with receiver.key_set.replace_store() as import_shards:
        keys = await download.fetch_keys(
            receiver.peers,
            receiver.pools.general,
            offer.digest,
            position=position,
            stage_rows=receiver.key_set.worker.stage_rows,
        )
        await import_shards(*keys, position)
        yield

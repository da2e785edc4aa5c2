"""Starts a nearly empty replica, or a lost key set, from a checkpoint instead of the history."""

import asyncio
import logging
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from typing import Final, Protocol

from venire.ledger.checkpoints import decode_page
from venire.ledger.history import SIGNATURE_LAG_ROUND_COUNT
from venire.ledger.ledger import Ledger
from venire.ledger.schema import Tables
from venire.ledger.store import NullStore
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


async def start_from_checkpoint(receiver: _Receiver, *, min_round_count: int) -> None:
    """Return once the replica has started from one, or holds `min_round_count` rounds anyway.

    A checkpoint must save the replay of as many.
    """
    ledger, peers = receiver.ledger, receiver.peers
    if ledger.header.round >= min_round_count:
        return
    # Only this attempt holds back the replay before an offer is proven, so a lie delays it once.
    with receiver.catch_up.pause_fetches():
        while not peers.get_live_peers() and not receiver.is_current():
            await asyncio.sleep(FETCH_DELAY_S / 8)
        await asyncio.sleep(FETCH_DELAY_S / 2)  # The other peers answer meanwhile.
        is_finished = await _try_checkpoint(receiver, min_round_count)
    while not is_finished and ledger.header.round < min_round_count and not receiver.is_current():
        is_finished = await _try_checkpoint(receiver, min_round_count)
        await sleep_aligned(0 if is_finished else _RETRY_INTERVAL_S)


async def _try_checkpoint(receiver: _Receiver, min_round_count: int) -> bool:
    """Return False if a later attempt may succeed."""
    min_round = receiver.ledger.header.round + min_round_count
    offer = await _fetch_offer(receiver, min_round=min_round)
    if offer is None or offer.signed.header.round - SIGNATURE_LAG_ROUND_COUNT < min_round:
        return False
    with receiver.catch_up.pause_fetches():
        return await _download_checkpoint(receiver, offer)


async def _download_checkpoint(receiver: _Receiver, offer: CheckpointOffer) -> bool:
    """Return False if the pages are unavailable."""
    if (pages := await download.fetch_pages(receiver.peers, offer.manifest)) is None:
        return False
    tables = Tables(NullStore())
    for page in pages:
        tables.buffer.changes.update(decode_page(page))
    header = tables.rounds[tables.counters[0].round].header
    if not receiver.may_omit_rounds(EpochHistory(tables.epochs.get).get_epoch(header.epoch).policy):
        return True
    async with _import_keys(receiver, offer, header.log_position):
        # The log may have brought the ledger as far meanwhile.
        if receiver.ledger.header.round < header.round:
            receiver.install_checkpoint(offer, pages)
    logger.info("started from a checkpoint", extra={"round": header.round})
    return True


async def restore_key_set(receiver: _Receiver, *, min_round_count: int) -> None:
    """Fetch a lost key set, unless the stored rounds fill it first. Fetching is 10 times faster."""
    ledger, key_set = receiver.ledger, receiver.key_set
    is_long = ledger.history_start.round or ledger.header.round >= min_round_count
    if not (is_long and ledger.checkpoints.rows and await key_set.is_lost()):
        return
    while not key_set.is_filled:
        await sleep_aligned(FETCH_DELAY_S)
        offer = await _fetch_offer(receiver, min_round=min(ledger.checkpoints.rows))
        number = offer.signed.header.round - SIGNATURE_LAG_ROUND_COUNT if offer else 0
        row = ledger.checkpoints.rows.get(number)
        if (
            offer
            and row
            and key_set.position < row.log_position <= receiver.signed_header.log_position
        ):
            async with _import_keys(receiver, offer, row.log_position):
                return


async def _fetch_offer(receiver: _Receiver, *, min_round: int) -> CheckpointOffer | None:
    peers = receiver.peers.get_live_peers().values()
    sources = [peer for peer, status in peers if status.checkpoint_round >= min_round]
    return await download.fetch_offer(sources, receiver.pools.general, receiver.ledger)


@asynccontextmanager
async def _import_keys(
    receiver: _Receiver, offer: CheckpointOffer, position: int
) -> AsyncIterator[None]:
    """The key set does not follow the ledger within the context."""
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

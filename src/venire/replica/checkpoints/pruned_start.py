"""Starts a backfill at a retained checkpoint, because the peers may have pruned all before it."""

import logging
import random

import msgspec

from venire.ledger.checkpoints import decode_page, open_pages
from venire.ledger.history import SIGNATURE_LAG_ROUND_COUNT
from venire.ledger.ledger import Ledger
from venire.ledger.schema import EpochsHash
from venire.protocol.epochs import EpochRecord
from venire.replica import messages
from venire.replica.checkpoints import download
from venire.replica.peers import OutboundPeer, PeerMesh
from venire.replica.processes import ProcessPool

logger = logging.getLogger(__name__)


async def skip_pruned_rounds(
    ledger: Ledger, peers: PeerMesh, pool: ProcessPool, *, pruned_position: int
) -> None:
    """Ask each peer in turn, until one has sent a later checkpoint and every epoch before it."""
    sources = [peer for peer, _ in peers.get_live_peers().values()]
    random.shuffle(sources)
    query = messages.FetchCheckpoint(pruned_position)
    for peer in sources:
        if (offer := await download.fetch_authentic_offer(peer, query, pool, ledger)) is None:
            continue
        number = offer.signed.header.round - SIGNATURE_LAG_ROUND_COUNT
        page_hashes = list(decode_page(offer.manifest).values())
        if number <= ledger.header.round or not (
            pages := await download.fetch_peer_pages(peer, page_hashes, number)
        ):
            continue
        tables, header = open_pages(pages)
        if (
            header.log_position <= pruned_position
            and await _fetch_epochs(peer, ledger, tables.epochs_hash[0])
            and number > ledger.header.round
        ):
            ledger.install_checkpoint(offer.manifest, pages, offer.signatures, is_pruned=True)
            logger.info("skipped the pruned rounds", extra={"round": number})
            return


async def _fetch_epochs(peer: OutboundPeer, ledger: Ledger, expected: EpochsHash) -> bool:
    """Rejected records stay beyond the ledger's epoch, where nothing reads them."""
    epochs_hash = EpochsHash()
    while missing_count := expected.epoch_count - epochs_hash.epoch_count:
        response = await download.send_query(peer, messages.FetchEpochs(epochs_hash.epoch_count))
        if not isinstance(response, messages.Pages) or not response.pages:
            return False
        rows: dict[bytes, bytes | None] = {}
        for number, data in enumerate(response.pages[:missing_count], epochs_hash.epoch_count):
            try:
                record = msgspec.msgpack.decode(data, type=EpochRecord)
            except (msgspec.DecodeError, UnicodeError, RecursionError):
                return False
            epochs_hash = epochs_hash.add_record(record)
            if number > ledger.header.epoch:
                rows[ledger.tables.epochs.encode_key(number)] = msgspec.msgpack.encode(record)
        ledger.tables.buffer.store.write(rows)
    return epochs_hash == expected

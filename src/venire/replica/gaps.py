"""Fetches payloads that a peer omitted from a transfer although they were never erased.

An erasure follows its payload in the log, so only a replica that has caught up can tell.
"""

import asyncio
import logging
import random
from typing import Final

from venire.ledger.ledger import Ledger
from venire.replica.messages import MAX_TRANSFER_ROUND_COUNT, EncodedTransfer, FetchRounds
from venire.replica.peers import OutboundPeer, PeerMesh
from venire.replica.transfer import decode_rounds

logger = logging.getLogger(__name__)

_QUERY_TIMEOUT_S: Final = 2.0


async def fill_payload_gaps(ledger: Ledger, peers: PeerMesh) -> None:
    """Ask the live peers in turn for each gap. A slow transfer continues beside the next one."""
    start, sources = 0, [peer for peer, _ in peers.get_live_peers().values()]
    random.shuffle(sources)
    fetches: dict[OutboundPeer, asyncio.Task[bool]] = {}

    async def fill_gap(position: int, query: FetchRounds) -> None:
        unasked = list(sources)
        while ledger.tables.payload_gaps.get(position) and (unasked or fetches):
            if source := next((peer for peer in unasked if peer not in fetches), None):
                unasked.remove(source)
                fetches[source] = asyncio.create_task(_fetch_payloads(ledger, source, query))
            await asyncio.wait(
                fetches.values(), timeout=_QUERY_TIMEOUT_S, return_when=asyncio.FIRST_COMPLETED
            )
            for source in [peer for peer, fetch in fetches.items() if fetch.done()]:
                sources.remove(source)
                if fetches.pop(source).result():
                    sources.append(source)
                elif source in unasked:
                    unasked.remove(source)

    try:
        while sources and (gap := _find_gap(ledger, start)):
            start, round_number = gap
            if ledger.header.rules_version > 1:
                # The sender may have finished a scan of `venire.ledger.sweeps` before this replica.
                pruned_position = ledger.get_pruned_position()
                ledger.erasures.drop_unused_items(
                    start, round_number=round_number, pruned_position=pruned_position
                )
            # Release 0.2.0 also recorded a gap for an empty payload.
            ledger.erasures.check_completeness(start, round_number=round_number)
            last_round = round_number + MAX_TRANSFER_ROUND_COUNT - 1
            await fill_gap(start, FetchRounds(round_number, last_round))
            if ledger.tables.payload_gaps.get(start):
                logger.warning("no live peer has a payload", extra={"position": start})
            start += 1
    finally:
        for source, fetch in fetches.items():
            fetch.cancel()
            source.abort()  # The next query would get the response to this one.


async def _fetch_payloads(ledger: Ledger, source: OutboundPeer, query: FetchRounds) -> bool:
    """Return whether `source` answered."""
    transfer = await source.send_query(query, timeout_s=_QUERY_TIMEOUT_S)
    if not isinstance(transfer, EncodedTransfer):
        return False
    for stored in decode_rounds([source.response_frame]):
        for entry in stored.entries:
            if entry.payload and entry.position > ledger.get_pruned_position():
                ledger.erasures.fill_gap(entry.position, entry.payload)
    return True


def _find_gap(ledger: Ledger, start: int) -> tuple[int, int] | None:
    """Return the first position from `start` with a gap, and the round that has its payload."""
    gaps = ledger.tables.payload_gaps
    for key, _ in gaps.scan(
        range(max(start, ledger.get_pruned_position() + 1), ledger.position + 1)
    ):
        # A scan does not see the open round's deletions.
        if round_number := gaps.get(key):
            return int.from_bytes(key), round_number
    return None

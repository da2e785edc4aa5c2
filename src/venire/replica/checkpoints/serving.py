"""Answers a peer that starts from a checkpoint."""

from typing import Final

from venire.ledger.checkpoints import list_signed_rounds
from venire.ledger.history import SIGNATURE_LAG_ROUND_COUNT
from venire.ledger.ledger import Ledger
from venire.protocol.header import SignedHeader
from venire.replica import messages
from venire.replica.keys.key_set import KeySet
from venire.replica.keys.store import KeyStore

# About 13 ms of the worker's time, for which this replica's own lookups wait.
_PAGE_RECORD_COUNT: Final = 16_384


def find_offered_round(ledger: Ledger, key_set: KeySet, signed_round: int) -> int:
    """Return the latest checkpoint to which a signed header commits, or 0."""
    return max(
        (
            number
            for number, row in ledger.checkpoints.rows.items()
            if number + SIGNATURE_LAG_ROUND_COUNT <= signed_round
            and row.log_position in key_set.progress.keys_hashes
        ),
        default=0,
    )


async def answer_query(
    ledger: Ledger, key_set: KeySet, signed_round: int, query: messages.CheckpointQuery
) -> messages.Response:
    match query:
        case messages.FetchCheckpoint():
            return await _build_offer(ledger, key_set, signed_round) or messages.Unavailable()
        case messages.FetchPages():
            pages, size_bytes = [], 0
            for page_hash in query.page_hashes:
                page = ledger.tables.checkpoint_pages.get(page_hash)
                if page is None or size_bytes >= messages.TRANSFER_SIZE_BYTES:
                    break
                pages.append(page)
                size_bytes += len(page)
            return messages.Pages(pages)
        case messages.FetchKeys() if query.position <= key_set.progress.position:
            arguments = (query.position, query.start, query.stop, _PAGE_RECORD_COUNT)
            record_page = await key_set.worker.submit(KeyStore.read_records, *arguments)
            return messages.KeyRecords(*record_page)
    return messages.Unavailable()


async def _build_offer(
    ledger: Ledger, key_set: KeySet, signed_round: int
) -> messages.CheckpointOffer | None:
    if not (number := find_offered_round(ledger, key_set, signed_round)):
        return None
    tables, row = ledger.tables, ledger.checkpoints.rows[number]
    later_round = number + SIGNATURE_LAG_ROUND_COUNT
    signed = SignedHeader(tables.rounds[later_round].header, tables.signatures[later_round])
    effects, manifest = (
        tables.state_changes[later_round],
        tables.checkpoint_pages[row.manifest_hash],
    )
    signatures = tuple(tables.signatures[item] for item in list_signed_rounds(number))
    digest = await key_set.worker.submit(KeyStore.get_digest, row.log_position)
    if digest is None:
        return None
    return messages.CheckpointOffer(signed, effects, manifest, signatures, digest)

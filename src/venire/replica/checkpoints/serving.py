"""Answers a peer that starts from a checkpoint."""

from collections.abc import Iterable
from typing import Final

import msgspec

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
        case messages.FetchCheckpoint(max_position=None):
            if number := find_offered_round(ledger, key_set, signed_round):
                offer, row = build_offer(ledger, number), ledger.checkpoints.rows[number]
                if digest := await key_set.worker.submit(KeyStore.get_digest, row.log_position):
                    return msgspec.structs.replace(offer, digest=digest)
        case messages.FetchCheckpoint(max_position=int(max_position)):
            number = ledger.checkpoints.find_retained_round(
                min_round=ledger.history_start.round, max_position=max_position
            )
            if 0 < number <= signed_round - SIGNATURE_LAG_ROUND_COUNT:
                return build_offer(ledger, number)
        case messages.FetchPages():
            read_page, number = ledger.checkpoints.read_page, query.retained_round
            return _collect_pages(read_page(number, item) for item in query.page_hashes)
        case messages.FetchEpochs():
            numbers = range(query.first_epoch, query.first_epoch + messages.MAX_QUERY_PAGE_COUNT)
            records = map(ledger.tables.epochs.get, numbers)
            return _collect_pages(
                msgspec.msgpack.encode(item) if item else None for item in records
            )
        case messages.FetchKeys() if query.position <= key_set.progress.position:
            arguments = (query.position, query.start, query.stop, _PAGE_RECORD_COUNT)
            record_page = await key_set.worker.submit(KeyStore.read_records, *arguments)
            return messages.KeyRecords(*record_page)
    return messages.Unavailable()


def _collect_pages(all_pages: Iterable[bytes | None]) -> messages.Pages:
    pages, size_bytes = [], 0
    for page in all_pages:
        if page is None or size_bytes >= messages.TRANSFER_SIZE_BYTES:
            break
        pages.append(page)
        size_bytes += len(page)
    return messages.Pages(pages)


def build_offer(ledger: Ledger, round_number: int) -> messages.CheckpointOffer:
    tables, later_round = ledger.tables, round_number + SIGNATURE_LAG_ROUND_COUNT
    return messages.CheckpointOffer(
        SignedHeader(tables.rounds[later_round].header, tables.signatures[later_round]),
        tables.state_changes[later_round],
        ledger.checkpoints.read_manifest(round_number),
        tuple(tables.signatures[item] for item in list_signed_rounds(round_number)),
        digest=None,
    )

"""Headers cover the bytes of a checkpoint's rows, so a release that changes one would fork.

If this fails, keep the old encoding for checkpoints. See journal/checkpoints.md.
"""

from pathlib import Path

import msgspec

from tests.support.store import MemoryStore
from venire.ledger.checkpoints import Checkpoints, decode_page, list_signed_rounds
from venire.ledger.key_shards import ShardChains
from venire.ledger.keys import KeyBatch
from venire.ledger.schema import Tables

VECTOR_PATH = Path(__file__).with_name("checkpoint.json")


def test_checkpoint_of_the_committed_rows_has_the_committed_hash():
    vector = msgspec.json.decode(VECTOR_PATH.read_bytes())
    rows = {bytes.fromhex(key): bytes.fromhex(value) for key, value in vector["rows"].items()}
    tables, chains = Tables(MemoryStore(rows)), ShardChains()
    number = tables.counters[0].round
    open_positions = list(map(int.from_bytes, tables.open_accepts.list_keys()))
    state_tables = [*tables.list_large_state_tables(), *dict(tables.list_small_state_rows([]))]
    assert all(table.list_keys() for table in state_tables)
    del tables.epochs_hash[0]  # The checkpoint computes it from the epoch records.
    checkpoints = Checkpoints(tables)
    checkpoints.finish_rounds(tables.rounds[number].header, open_positions)
    manifest = decode_page(tables.checkpoint_pages[checkpoints.rows[number].manifest_hash])
    pages = [decode_page(tables.checkpoint_pages[page_hash]) for page_hash in manifest.values()]
    assert {key: row for page in pages for key, row in page.items()} == rows
    for item in list_signed_rounds(number):
        tables.signatures[item] = item.to_bytes(48)
    chains.add_batches(KeyBatch(position, [position.to_bytes(16)]) for position in range(1, 20))
    state_hash = checkpoints.compute_due_hash(
        number + 64, lambda _: chains.compute_digest().compute_hash()
    )
    assert state_hash.hex() == vector["state_hash"]

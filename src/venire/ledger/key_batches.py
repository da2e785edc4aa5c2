"""Reads from stored rounds what each entry has inserted into the key set."""

from collections.abc import Iterator

from venire.ledger.keys import KeyBatch
from venire.ledger.schema import Tables
from venire.protocol.entries import Accept


def read_key_batches(tables: Tables, positions: range) -> Iterator[KeyBatch]:
    """Yield the batches of the flushed entries within `positions`, in the order of the log."""
    for _, logged in tables.entries.scan(positions):
        if logged.is_valid and isinstance(logged.entry, Accept):
            yield KeyBatch(logged.position, b"".join(logged.entry.request_keys), -1)

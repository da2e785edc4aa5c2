"""Copies of the state that the rules read, from which an empty replica can start.

A checkpoint is a set of pages, each a sorted map of rows, and a manifest of their hashes. The
header SIGNATURE_LAG_ROUND_COUNT rounds later commits to it. Besides the latest checkpoints, a few
older ones are *retained*, because a pruned history must start at one. See journal/checkpoints.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, Final

import msgspec

from venire.ledger.history import SIGNATURE_LAG_ROUND_COUNT
from venire.ledger.schema import TENANTS_RECORD_KEY, Checkpoint, EpochsHash, HistoryStart, Tables
from venire.ledger.store import NullStore, Table
from venire.protocol.encoding import hash_fields
from venire.protocol.epochs import list_required_epochs
from venire.protocol.header import Header

CHECKPOINT_RULES_VERSION: Final = 4
# This bounds what a replica replays after it starts from a checkpoint.
CHECKPOINT_INTERVAL_ROUND_COUNT: Final = 4096
# A peer that has just chosen a checkpoint can fetch its pages during two more intervals.
_KEPT_CHECKPOINT_COUNT: Final = 3
# The next retained checkpoint follows after one round per this many bytes of the previous one.
# That is a tenth of an idle round's size.
_RETAINED_BYTES_PER_ROUND: Final = 80
_RETENTION_CURSOR: Final = b"retained-checkpoint"

_PAGE_DECODER: Final = msgspec.msgpack.Decoder(dict[bytes, bytes])


def get_next_checkpoint_round(round_number: int) -> int:
    """Return the first round from `round_number` on that is a checkpoint, under version 4."""
    return round_number + -round_number % CHECKPOINT_INTERVAL_ROUND_COUNT


def list_signed_rounds(checkpoint_round: int) -> range:
    """Return the rounds whose signatures the headers after a checkpoint cover."""
    return range(checkpoint_round - SIGNATURE_LAG_ROUND_COUNT + 1, checkpoint_round + 1)


def compute_state_hash(
    *, manifest_hash: bytes, signatures: Sequence[bytes], keys_hash: bytes
) -> bytes:
    """The first half can be checked without the key set."""
    return hash_fields("state", manifest_hash, tuple(signatures)) + keys_hash


def hash_page(page: bytes) -> bytes:
    return hash_fields("checkpoint-page", page)


def decode_page(page: bytes) -> dict[bytes, bytes]:
    """A manifest is a page too. It maps the name of each other page to that page's hash."""
    return _PAGE_DECODER.decode(page)


def select_public_pages(manifest: bytes) -> dict[bytes, bytes]:
    """Return the hash of each page that names no request and no tenant, by the page's name."""
    tables = Tables(NullStore())
    private: list[Table[Any]] = [tables.entries, tables.open_accepts, tables.pending_masks]
    prefixes = [table.encode_key(b"") for table in (*private, tables.voids, tables.records.table)]
    return {
        name: page_hash
        for name, page_hash in decode_page(manifest).items()
        # The page of the tenants' round has a longer name than that of the other rounds.
        if name[:1] not in prefixes and not (name[1:] and name[:1] == tables.rounds.encode_key(b""))
    }


def list_exported_pages(manifest: bytes, *, is_redacted: bool) -> list[bytes]:
    """Return the hashes of the pages that the public log serves."""
    return list((select_public_pages if is_redacted else decode_page)(manifest).values())


def open_pages(pages: Iterable[bytes]) -> tuple[Tables, Header]:
    """Return the rows of a checkpoint's pages, and its header."""
    tables = Tables(NullStore())
    for page in pages:
        tables.buffer.changes.update(decode_page(page))
    return tables, tables.rounds[tables.counters[0].round].header


def _encode_page(rows: Mapping[bytes, bytes]) -> bytes:
    return msgspec.msgpack.encode(dict(sorted(rows.items())))


def _encode_rows(table: Table[Any], keys: Iterable[bytes | int]) -> dict[bytes, bytes]:
    """A stored row may have the encoding of an earlier release, so each is encoded again."""
    return {table.encode_key(key): msgspec.msgpack.encode(table[key]) for key in keys}


class Checkpoints:
    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        # The tables that are too large to encode at each checkpoint, by their prefix.
        self._large_tables: dict[bytes, Table[Any]] = {
            table.encode_key(b""): table for table in tables.list_large_state_tables()
        }
        self._records_prefix = tables.records.table.encode_key(b"")
        # By round number, in ascending order. Read-only for callers.
        self.rows = {int.from_bytes(key): row for key, row in tables.checkpoints.scan()}

    def list_positions(self) -> list[int]:
        return [row.log_position for row in self.rows.values()]

    def get_due_position(self, round_number: int) -> int | None:
        """Return the position of the checkpoint to which the header of `round_number` commits."""
        row = self.rows.get(round_number - SIGNATURE_LAG_ROUND_COUNT)
        return row.log_position if row else None

    def compute_due_hash(self, round_number: int, get_keys_hash: Callable[[int], bytes]) -> bytes:
        """Return the `state_hash` of a round, which is empty unless a checkpoint is due."""
        number = round_number - SIGNATURE_LAG_ROUND_COUNT
        if (row := self.rows.get(number)) is None:
            return b""
        return compute_state_hash(
            manifest_hash=row.manifest_hash,
            signatures=[self._tables.signatures[item] for item in list_signed_rounds(number)],
            keys_hash=get_keys_hash(row.log_position),
        )

    def find_expiring_round(self) -> int:
        """Return the checkpoint that the next one will replace, or 0."""
        return min(self.rows) if len(self.rows) == _KEPT_CHECKPOINT_COUNT else 0

    def find_retained_round(self, *, min_round: int, max_position: int) -> int:
        """Return the latest retained checkpoint within these inclusive bounds, or 0."""
        number = 0
        for key, row in self._tables.retained_checkpoints.scan_from(min_round):
            if row.log_position > max_position:
                break
            number = int.from_bytes(key)
        return number

    def get_row(self, round_number: int) -> Checkpoint:
        return self.rows.get(round_number) or self._tables.retained_checkpoints[round_number]

    def read_page(self, round_number: int, page_hash: bytes) -> bytes | None:
        """Any of the latest checkpoints may supply the page too."""
        return self._tables.checkpoint_pages.get(page_hash) or self._tables.retained_pages.get(
            round_number.to_bytes(8) + page_hash
        )

    def read_manifest(self, round_number: int) -> bytes:
        manifest = self.read_page(round_number, self.get_row(round_number).manifest_hash)
        assert manifest is not None
        return manifest

    def build_history_start(self, round_number: int, *, is_replicated: bool) -> HistoryStart:
        tables, row = self._tables, self.get_row(round_number)
        manifest = decode_page(self.read_manifest(round_number))

        def list_numbers(table: Table[Any]) -> list[int]:
            page_hash = manifest.get(table.encode_key(b""))
            page = page_hash and self.read_page(round_number, page_hash)
            return [int.from_bytes(key[1:]) for key in decode_page(page)] if page else []

        return HistoryStart(
            round_number,
            row.log_position,
            first_draw_round=min(list_numbers(tables.rounds)),
            first_entry_position=min([row.log_position + 1, *list_numbers(tables.open_accepts)]),
            is_replicated=is_replicated,
        )

    def install_pages(
        self,
        manifest: bytes,
        pages: Iterable[bytes],
        signatures: Sequence[bytes],
        *,
        is_pruned: bool,
    ) -> None:
        """Replace the state with that of an authentic checkpoint, in one write.

        The rows of earlier rounds remain until `venire.ledger.pruning` deletes them.
        """
        tables, changes = self._tables, self._tables.buffer.changes
        for table in set(tables.list_tables()).difference(tables.list_history_tables()):
            changes.update(dict.fromkeys(map(table.encode_key, table.list_keys())))
        for page in pages:
            changes.update(decode_page(page))
            self._store_page(page)
        header = tables.rounds[tables.counters[0].round].header
        row = Checkpoint(header.log_position, self._store_page(manifest))
        tables.checkpoints[header.round] = self.rows[header.round] = row
        tables.history_start[0] = self.build_history_start(header.round, is_replicated=is_pruned)
        self._retain_checkpoint(header.round)
        # An omitted round may have erased a pending request, so none of their outputs is kept.
        for key in tables.open_accepts.list_keys():
            tables.dropped_items[key] = tables.pending_masks[key]
        for number, signature in zip(list_signed_rounds(header.round), signatures, strict=True):
            changes[tables.signatures.encode_key(number)] = msgspec.msgpack.encode(signature)
        changes[tables.signed_round.encode_key(0)] = msgspec.msgpack.encode(header.round)
        tables.buffer.flush()

    def finish_rounds(self, header: Header, open_positions: Iterable[int]) -> None:
        """The buffer holds every write of the rounds through `header` since the previous call."""
        if header.rules_version < CHECKPOINT_RULES_VERSION:
            return
        tables = self._tables
        if self.rows:
            keys = [key for key in tables.buffer.changes if key[:1] in self._large_tables]
            tables.changed_rows.put_many(keys, True)
        if get_next_checkpoint_round(header.round) == header.round:
            self._add_checkpoint(header, list(open_positions))

    def _add_checkpoint(self, header: Header, open_positions: list[int]) -> None:
        tables = self._tables
        epochs_hash = tables.epochs_hash.get(0) or EpochsHash()
        for number in range(epochs_hash.epoch_count, header.epoch + 1):
            epochs_hash = epochs_hash.add_record(tables.epochs[number])
        tables.epochs_hash[0] = epochs_hash
        previous = self._read_manifest(self.rows[max(self.rows)]) if self.rows else {}
        manifest = {name: item for name, item in previous.items() if name[:1] in self._large_tables}
        pages = dict(self._iterate_changed_pages(previous))
        commit_rounds = {location.round for location in tables.open_commits.rows.values()}
        pages[tables.rounds.encode_key(b"")] = _encode_rows(
            tables.rounds, {header.round, *commit_rounds}
        )
        for table, keys in tables.list_small_state_rows(open_positions):
            pages[table.encode_key(b"")] = _encode_rows(table, keys)
        first_epoch = tables.rounds[min(commit_rounds, default=header.round)].header.epoch
        for name, read_rows in self._iterate_constant_pages(header, open_positions, first_epoch):
            if name in previous:
                manifest[name] = previous[name]
            else:
                pages[name] = read_rows()
        for name, rows in pages.items():
            manifest.pop(name, None)
            if rows:
                manifest[name] = self._store_page(_encode_page(rows))
        row = Checkpoint(header.log_position, self._store_page(_encode_page(manifest)))
        self.rows[header.round] = tables.checkpoints[header.round] = row
        if len(self.rows) > _KEPT_CHECKPOINT_COUNT:
            self._delete_oldest_checkpoint()
        if header.round >= (tables.cursors.get(_RETENTION_CURSOR) or 0):
            self._retain_checkpoint(header.round)

    def _retain_checkpoint(self, round_number: int) -> None:
        """Each has its own copy of the pages, so one range of keys deletes it."""
        tables, row, size_bytes = self._tables, self.rows[round_number], 0
        for page_hash in (row.manifest_hash, *self._read_manifest(row).values()):
            page = tables.checkpoint_pages[page_hash]
            tables.retained_pages[round_number.to_bytes(8) + page_hash] = page
            size_bytes += len(page)
        tables.retained_checkpoints[round_number] = row
        tables.cursors[_RETENTION_CURSOR] = round_number + size_bytes // _RETAINED_BYTES_PER_ROUND

    def _iterate_constant_pages(
        self, header: Header, open_positions: list[int], first_epoch: int
    ) -> Iterator[tuple[bytes, Callable[[], dict[bytes, bytes]]]]:
        """Each of these is encoded only for its first checkpoint. Its rows may be dropped later."""
        tables, signed_rounds = self._tables, []
        if record := tables.records.rows.get(TENANTS_RECORD_KEY):
            # The operator accepts the tenants only with the signed round that changed them.
            yield (
                tables.rounds.encode_key(record.version),
                partial(self._encode_round, record.version),
            )
            if record.version not in list_signed_rounds(header.round):
                signed_rounds.append(record.version)
        groups: list[tuple[Table[Any], Iterable[int]]] = [
            # An installed range has its signatures in the main buffer.
            (Table(tables.buffer, tables.signatures.encode_key(b""), bytes), signed_rounds),
            (tables.entries, open_positions),
            (tables.epochs, range(list_required_epochs(first_epoch).start, header.epoch + 1)),
        ]
        for table, numbers in groups:
            for number in numbers:
                yield table.encode_key(number), partial(_encode_rows, table, [number])

    def _encode_round(self, round_number: int) -> dict[bytes, bytes]:
        tables, numbers = self._tables, (round_number - 1, round_number)
        start, stop = (tables.rounds[number].header.log_position + 1 for number in numbers)
        entry_keys = tables.entries.list_keys(range(start, stop))
        return _encode_rows(tables.rounds, numbers) | _encode_rows(tables.entries, entry_keys)

    def _iterate_changed_pages(
        self, previous: Mapping[bytes, bytes]
    ) -> Iterator[tuple[bytes, dict[bytes, bytes]]]:
        tables, keys_by_name = self._tables, defaultdict(list)
        if previous:
            row_keys = tables.changed_rows.list_keys()
            for row_key in row_keys:
                del tables.changed_rows[row_key]
        else:
            tables_by_prefix = self._large_tables.items()
            row_keys = [head + key for head, table in tables_by_prefix for key in table.list_keys()]
        for row_key in row_keys:
            is_record = row_key[:1] == self._records_prefix  # Each can be 512 KiB.
            keys_by_name[row_key if is_record else row_key[:1] + row_key[-1:]].append(row_key)
        for name, page_keys in keys_by_name.items():
            table = self._large_tables[name[:1]]
            rows = decode_page(tables.checkpoint_pages[previous[name]]) if name in previous else {}
            for row_key in page_keys:
                if (row := table.get(row_key[1:])) is None:
                    rows.pop(row_key, None)
                else:
                    rows[row_key] = msgspec.msgpack.encode(row)
            yield name, rows

    def _store_page(self, page: bytes) -> bytes:
        self._tables.checkpoint_pages[page_hash := hash_page(page)] = page
        return page_hash

    def _read_manifest(self, row: Checkpoint) -> dict[bytes, bytes]:
        return decode_page(self._tables.checkpoint_pages[row.manifest_hash])

    def _delete_oldest_checkpoint(self) -> None:
        oldest = self.rows.pop(number := min(self.rows))
        del self._tables.checkpoints[number]
        page_hashes = {oldest.manifest_hash, *self._read_manifest(oldest).values()}
        for row in self.rows.values():
            page_hashes.difference_update(self._read_manifest(row).values())
        for page_hash in page_hashes:
            del self._tables.checkpoint_pages[page_hash]

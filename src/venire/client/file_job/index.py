"""Which line of the output answers which record, in a temporary SQLite database.

A line's *position* counts the output's replies from 0. Equal records are paired in order with the
replies to them, so the output may have any order, and the input may have changed since.
"""

import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Final, Literal, NamedTuple, TypeAlias

from venire.client.file_job.records import Record
from venire.client.file_job.request_ids import iterate_origins, list_aliases

Outcome: TypeAlias = Literal["certified", "too_long", "refused"]

_SCHEMA: Final = """
PRAGMA journal_mode = OFF;
PRAGMA cache_size = -16000;
CREATE TABLE records (record_index INTEGER PRIMARY KEY, id_hash, input_hash, fields_hash);
CREATE TABLE aliases (alias_hash PRIMARY KEY, id_hash) WITHOUT ROWID;
CREATE TABLE replies (
    position INTEGER PRIMARY KEY, id_hash, input_hash, fields_hash, outcome, request_id
);
CREATE TABLE placements (
    record_index INTEGER PRIMARY KEY, position, outcome, request_id, has_stale_fields
);
CREATE TABLE moved_lines (record_index INTEGER PRIMARY KEY, line);
"""
# A certified reply precedes the refusals, of which the latest is first.
_PLACE_REPLIES: Final = """
INSERT INTO placements
SELECT record_index, position, outcome, request_id, record.fields_hash != reply.fields_hash
FROM (
    SELECT *, row_number() OVER (PARTITION BY id_hash ORDER BY record_index) AS rank FROM records
) AS record JOIN (
    SELECT *, row_number() OVER (
        PARTITION BY id_hash
        ORDER BY outcome = 'refused', CASE outcome WHEN 'refused' THEN -position ELSE position END
    ) AS rank FROM replies WHERE position < ?
) AS reply USING (id_hash, rank)
ORDER BY record_index
"""
_HASH_SIZE_BYTES: Final = 12
# Of a row as Python objects.
_ROW_SIZE_BYTES: Final = 250


class ReplyRow(NamedTuple):
    id_hash: bytes
    input_hash: bytes
    fields_hash: bytes
    outcome: Outcome
    request_id: str | None  # None for a record's first ID, unless that is refused.


def hash_value(value: bytes) -> bytes:
    return sha256(value).digest()[:_HASH_SIZE_BYTES] if value else b""


@dataclass
class RecordRows:
    records: list[tuple[int, bytes, bytes, bytes]] = field(default_factory=list)
    aliases: list[tuple[bytes, bytes]] = field(default_factory=list)

    def estimate_size_bytes(self) -> int:
        return _ROW_SIZE_BYTES * (len(self.records) + len(self.aliases))

    def add_record(self, index: int, record: Record) -> None:
        id_hash = hash_value(record.request_id.encode())
        self.records.append(
            (index, id_hash, hash_value(record.encode_input()), hash_value(record.fields))
        )
        for alias in list_aliases(record.request_id):
            self.aliases.append((hash_value(alias.encode()), id_hash))


class JobIndex:
    def __init__(self) -> None:
        # The file is unlinked, so a killed job leaves nothing behind.
        self._database = sqlite3.connect("")
        self._database.executescript(_SCHEMA)
        # The leading records that have no rows, because a checkpoint covers them.
        self.skipped_count = self._skipped_too_long_count = 0

    def close(self) -> None:
        self._database.close()

    def add_replies(self, rows: Sequence[ReplyRow], first_position: int) -> None:
        self._database.executemany(
            "INSERT INTO replies VALUES (?, ?, ?, ?, ?, ?)",
            [(position, *row) for position, row in enumerate(rows, first_position)],
        )

    def skip_records(self, record_count: int, *, too_long_count: int) -> None:
        """Replace the matching if all saved replies are the first records', and none is refused."""
        self.skipped_count, self._skipped_too_long_count = record_count, too_long_count

    def add_records(self, rows: RecordRows) -> None:
        self._database.executemany("INSERT INTO records VALUES (?, ?, ?, ?)", rows.records)
        self._database.executemany("INSERT OR IGNORE INTO aliases VALUES (?, ?)", rows.aliases)

    def find_conflicting_record(self) -> int | None:
        """Return the first record that repeats an ID with another text. It ends `add_records`."""
        self._database.execute("CREATE INDEX records_by_id ON records (id_hash, input_hash)")
        return self._fetch_number(
            """
            SELECT min(record_index) FROM (
                SELECT record_index, input_hash != first_value(input_hash) OVER (
                    PARTITION BY id_hash ORDER BY record_index
                ) AS differs FROM records WHERE id_hash IN (
                    SELECT id_hash FROM records GROUP BY id_hash
                    HAVING min(input_hash) != max(input_hash)
                )
            ) WHERE differs
            """
        )

    def find_record_id_hash(self, request_id: str, input_hash: bytes | None) -> bytes | None:
        """Identify the record of which `request_id` is an attempt. None matches any input."""
        for origin in iterate_origins(request_id):
            for (id_hash,) in self._database.execute(
                """
                SELECT id_hash FROM records
                WHERE id_hash IN (:id, (SELECT id_hash FROM aliases WHERE alias_hash = :id))
                    AND (:input IS NULL OR input_hash = :input) LIMIT 1
                """,
                {"id": hash_value(origin.encode()), "input": input_hash},
            ):
                return bytes(id_hash)
        return None

    def find_foreign_reply(self) -> int | None:
        """Link each retry to its record, and return the first position that matches no record."""
        for position, request_id, input_hash in self._database.execute(
            "SELECT position, request_id, input_hash FROM replies WHERE request_id IS NOT NULL"
        ):
            if id_hash := self.find_record_id_hash(request_id, input_hash):
                self._database.execute(
                    "UPDATE replies SET id_hash = ? WHERE position = ?", (id_hash, position)
                )
        return self._fetch_number(
            """
            SELECT min(position) FROM replies WHERE NOT EXISTS (
                SELECT 1 FROM records
                WHERE id_hash = replies.id_hash AND input_hash = replies.input_hash
            )
            """
        )

    def place_replies(self, position_count: int) -> None:
        """Pair the records with the replies before `position_count`."""
        if position_count:
            self._database.execute(_PLACE_REPLIES, (position_count,))

    def shrink_cache(self) -> None:
        """After the matching, rows are read and written in order."""
        self._database.executescript("PRAGMA cache_size = -1000; PRAGMA shrink_memory;")

    def place_new_replies(self, rows: Iterable[tuple[int, int, Outcome]]) -> None:
        """Each row has a record's index, and the position and the outcome of its reply."""
        self._database.executemany(
            "INSERT OR REPLACE INTO placements VALUES (?, ?, ?, NULL, FALSE)", rows
        )

    def list_placements(self, indices: range) -> dict[int, str | None]:
        """Return, for each record with a saved reply, the request ID if that is a refusal."""
        return dict(
            self._database.execute(
                """
                SELECT record_index, CASE outcome WHEN 'refused' THEN request_id END
                FROM placements WHERE record_index >= ? AND record_index < ?
                """,
                (indices.start, indices.stop),
            )
        )

    def count_outcomes(self) -> dict[Outcome, int]:
        query = "SELECT sum(outcome = 'certified'), sum(outcome = 'too_long'), count(*)"
        row = self._database.execute(f"{query} FROM placements").fetchone()
        certified_count, too_long_count, total_count = (count or 0 for count in row)
        refused_count = total_count - certified_count - too_long_count
        certified_count += self.skipped_count - self._skipped_too_long_count
        too_long_count += self._skipped_too_long_count
        return {"certified": certified_count, "too_long": too_long_count, "refused": refused_count}

    def is_output_final(self, position_count: int) -> bool:
        """Return whether each line is placed, in order, and has its record's present fields."""
        rows = self._database.execute(
            "SELECT position, has_stale_fields FROM placements ORDER BY record_index"
        )
        count = self.skipped_count
        for count, row in enumerate(rows, start=self.skipped_count + 1):
            if row != (count - 1, False):
                return False
        return count == position_count

    def is_output_prefix(self, position_count: int) -> bool:
        """Return whether the lines are the final ones of the first `position_count` records."""
        query = "SELECT max(record_index) FROM placements"
        return (
            self._fetch_number(query) in (None, position_count - 1)
            and self.is_output_final(position_count)
            and not self.count_outcomes()["refused"]
        )

    def iterate_placed_lines(
        self, lines: Iterable[bytes], *, is_moved: bool
    ) -> Iterator[tuple[int, bytes]]:
        """Yield the record index of the lines that are in order, or else of the other ones."""
        numbered_lines, last_index = enumerate(lines), -1
        for position, index in self._database.execute(
            "SELECT position, record_index FROM placements ORDER BY position"
        ):
            line = next(line for number, line in numbered_lines if number == position)
            if (index < last_index) == is_moved:
                yield index, line
            last_index = max(index, last_index)

    def sort_lines(self, lines: Iterable[tuple[int, bytes]]) -> Iterator[tuple[int, bytes]]:
        for row in lines:
            self._database.execute("INSERT INTO moved_lines VALUES (?, ?)", row)
        return self._database.execute("SELECT * FROM moved_lines ORDER BY record_index")

    def _fetch_number(self, query: str) -> int | None:
        number: int | None = self._database.execute(query).fetchone()[0]
        return number

"""Checks a job's whole input before anything is submitted, in blocks that workers can take."""

import codecs
import sys
from collections.abc import Generator, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Final, NamedTuple

from venire.client.file_job.records import (
    InputOptions,
    Record,
    RequestRecord,
    check_record,
    encode_records,
)
from venire.client.tasks import take_items
from venire.model.datasets import DatasetError, is_csv_path, parse_json_lines, read_records
from venire.protocol.api import InvalidRequestError

if TYPE_CHECKING:
    from venire.client.asynchronous import AsyncClient

# The blocks depend only on the file, because a checkpoint has their digest.
_BLOCK_SIZE_BYTES: Final = 512 * 1024


class CheckSettings(NamedTuple):
    options: InputOptions
    id_prefix: str


class RecordBlock(NamedTuple):
    data: bytes  # For `RecordSpool`.
    record_count: int
    has_own_ids: bool
    # What is wrong with the record that follows. As a value, it is raised in the input's order.
    error: DatasetError | InvalidRequestError | None


@dataclass
class CheckRecords:
    settings: CheckSettings
    # Either lines of JSON, or records of a CSV file, whose rows only a sequential reader can find.
    data: bytes
    first_line_number: int
    records: list[RequestRecord]

    def get_size_bytes(self) -> int:
        return len(self.data) + sum(map(_measure_record, self.records))

    async def run(self, client: "AsyncClient") -> tuple[RecordBlock, int]:
        options, id_prefix = self.settings
        records: list[Record] = []
        first_error: DatasetError | InvalidRequestError | None = None
        lines = (line.decode("utf-8", "surrogateescape") for line in self.data.splitlines(True))
        parsed_records = parse_json_lines(lines, RequestRecord, self.first_line_number)
        try:
            for parsed in self.records or parsed_records:
                records.append(check_record(parsed, options, id_prefix))
        except (DatasetError, InvalidRequestError) as error:
            first_error = error
        data = encode_records(records)
        has_own_ids = not all(record.has_generated_id for record in records)
        return RecordBlock(data, len(records), has_own_ids, first_error), len(data)


def iterate_check_tasks(path: Path, settings: CheckSettings) -> Generator[CheckRecords, None, None]:
    if is_csv_path(path):
        records = read_records(path, RequestRecord)
        while block := take_items(records, sys.maxsize, _measure_record, _BLOCK_SIZE_BYTES):
            yield CheckRecords(settings, b"", 0, block)
        return
    line_number = 1
    for data in _iterate_line_blocks(path):
        yield CheckRecords(settings, data, line_number, [])
        line_number += data.count(b"\n")
        if b"\r" in data:
            line_number += data.count(b"\r") - data.count(b"\r\n")


def _iterate_line_blocks(path: Path) -> Iterator[bytes]:
    """Yield whole lines, which end with LF, CR or both."""
    with path.open("rb") as file:
        parts = [file.read(len(codecs.BOM_UTF8)).removeprefix(codecs.BOM_UTF8)]
        while chunk := file.read(_BLOCK_SIZE_BYTES):
            # An LF may follow the chunk's last CR.
            if end := (chunk.rfind(b"\n") + 1 or chunk.rfind(b"\r", 0, -1) + 1):
                yield b"".join([*parts, memoryview(chunk)[:end]])
                parts.clear()
            parts.append(chunk[end:])
    if rest := b"".join(parts):
        yield rest


def _measure_record(record: RequestRecord) -> int:
    return len(record.text) + len(record.fields)

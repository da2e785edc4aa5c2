"""Checks a job's whole input before anything is submitted, in blocks that workers can take."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Final, NamedTuple

from venire.client.file_job.index import RecordRows
from venire.client.file_job.records import (
    InputOptions,
    Record,
    RequestRecord,
    check_record,
    encode_records,
)
from venire.client.tasks import TaskFactory, take_items
from venire.model.datasets import (
    DatasetError,
    is_csv_path,
    open_records,
    parse_json_lines,
    read_records,
)
from venire.protocol.api import InvalidRequestError

if TYPE_CHECKING:
    from venire.client.asynchronous import AsyncClient

_BLOCK_SIZE_BYTES: Final = 1024 * 1024


class CheckSettings(NamedTuple):
    options: InputOptions
    id_prefix: str
    # Generated IDs cannot conflict, so only a resumed job needs their rows.
    is_resumed: bool


class RecordBlock(NamedTuple):
    data: bytes  # For `RecordSpool`.
    record_count: int
    rows: RecordRows
    # What is wrong with the record that follows. As a value, it is raised in the input's order.
    error: DatasetError | InvalidRequestError | None


@dataclass
class CheckRecords:
    settings: CheckSettings
    # Either lines of JSON, or records of a CSV file, whose rows only a sequential reader can find.
    lines: list[str]
    first_line_number: int
    records: list[RequestRecord]

    def get_size_bytes(self) -> int:
        return sum(map(len, self.lines)) + sum(map(_measure_record, self.records))

    async def run(self, client: "AsyncClient") -> tuple[RecordBlock, int]:
        (options, id_prefix, is_resumed), rows = self.settings, RecordRows()
        records: list[Record] = []
        first_error: DatasetError | InvalidRequestError | None = None
        parsed_records = parse_json_lines(self.lines, RequestRecord, self.first_line_number)
        try:
            for index, parsed in enumerate(self.records or parsed_records):
                records.append(record := check_record(parsed, options, id_prefix))
                if is_resumed or not record.has_generated_id:
                    rows.add_record(index, record)
        except (DatasetError, InvalidRequestError) as error:
            first_error = error
        data = encode_records(records)
        return RecordBlock(data, len(records), rows, first_error), len(data)


@contextmanager
def open_input(path: Path, settings: CheckSettings) -> Iterator[TaskFactory[RecordBlock]]:
    """Yield the factory of the tasks that check the file."""
    line_number = 1

    def take_lines(max_count: int) -> CheckRecords | None:
        nonlocal line_number
        lines = take_items(file, max_count, len, _BLOCK_SIZE_BYTES)
        line_number += len(lines)
        return CheckRecords(settings, lines, line_number - len(lines), []) if lines else None

    def take_records(max_count: int) -> CheckRecords | None:
        block = take_items(records, max_count, _measure_record, _BLOCK_SIZE_BYTES)
        return CheckRecords(settings, [], 0, block) if block else None

    if is_csv_path(path):
        records = read_records(path, RequestRecord)
        yield take_records
    else:
        with open_records(path) as file:
            yield take_lines


def _measure_record(record: RequestRecord) -> int:
    return len(record.text) + len(record.fields)

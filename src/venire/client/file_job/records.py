"""A job's input. It is read once, so it may be a pipe or change while the job runs."""

import json
import pickle
import re
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from hashlib import sha256
from itertools import islice
from pathlib import Path
from typing import Any, Final, NamedTuple, Self, TypeVar

import msgspec
import zstandard

from venire.client.file_job.request_ids import generate_request_id
from venire.client.reply_files import MAX_FIELDS_SIZE_BYTES
from venire.model.datasets import TextRecord
from venire.protocol.api import InvalidRequestError, Submission
from venire.protocol.inputs import ModelInput

RecordT = TypeVar("RecordT")

_FIELDS_ENCODER: Final = msgspec.json.Encoder(decimal_format="number")
_SURROGATE: Final = re.compile("[\ud800-\udfff]")


class RequestRecord(TextRecord):
    request_id: str | int | None = None
    fields: bytes = b""  # The other fields as a JSON object, if there are any.

    def __post_init__(self) -> None:
        # A model has a closest label for any input, which would read as a result.
        if not self.text.strip():
            raise ValueError("`text` is empty: fill it in or delete the record")

    @classmethod
    def list_columns(cls) -> dict[str, bool]:
        return {"text": True, "request_id": False}

    @classmethod
    def from_row(cls, row: Mapping[str, object]) -> Self:
        fields = dict(row)
        members = {name: fields.pop(name) for name in ("text", "request_id") if name in row}
        record = super().from_row(members)
        if fields:
            try:
                record.fields = _FIELDS_ENCODER.encode(fields)
            except UnicodeEncodeError:
                record.fields = _FIELDS_ENCODER.encode(_replace_surrogates(fields))
        return record


class InputOptions(NamedTuple):
    query: str | None = None  # For every record.
    query_field: str | None = None  # The field that holds each record's own query.
    truncate: bool = False


class Record(NamedTuple):
    request_id: str
    text: str
    query: str | None
    truncate: bool
    fields: bytes
    has_generated_id: bool

    def get_size_bytes(self) -> int:
        return len(self.text) + len(self.query or "") + len(self.fields)

    def encode_input(self) -> bytes:
        return ModelInput(self.text, self.query, self.truncate).encode()


class RecordSpool:
    """A compressed copy of the records, in a file without a name."""

    def __init__(self, directory: Path) -> None:
        self._file = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115
        self._block_count = 0
        self._hash = sha256()
        self.record_count = 0

    def close(self) -> None:
        self._file.close()

    def append_block(self, data: bytes, record_count: int) -> None:
        """`data` is a result of `encode_records`."""
        pickle.dump((data, record_count), self._file)
        self._hash.update(data)
        self._block_count += 1
        self.record_count += record_count

    def compute_digest(self) -> bytes:
        """It is equal for equal records in equal blocks."""
        return self._hash.digest()

    def iterate_blocks(self) -> Iterator[tuple[bytes, int]]:
        """Yield the arguments of each `append_block`. A later iteration ends this one."""
        self._file.seek(0)
        for _ in range(self._block_count):
            yield pickle.load(self._file)

    def iterate_records(self, first_index: int = 0) -> Iterator[Record]:
        for data, record_count in self.iterate_blocks():
            if first_index < record_count:
                yield from islice(decode_records(data, Record), first_index, None)
            first_index = max(first_index - record_count, 0)


def encode_records(records: Sequence[tuple[object, ...]]) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(records), level=1)


def decode_records(data: bytes, record_type: type[RecordT]) -> list[RecordT]:
    return msgspec.msgpack.decode(zstandard.decompress(data), type=list[record_type])  # type: ignore[valid-type]


def check_record(record: RequestRecord, options: InputOptions, id_prefix: str) -> Record:
    text, fields, (query, query_field, truncate) = record.text, record.fields, options
    if len(fields) > MAX_FIELDS_SIZE_BYTES:
        raise InvalidRequestError(
            f"its other fields have {len(fields)} bytes, expected at most {MAX_FIELDS_SIZE_BYTES}"
        )
    if query_field is not None:
        query = json.loads(fields or "{}").get(query_field)
        if not (isinstance(query, str) and query.strip()):
            raise InvalidRequestError(f"its field {query_field!r} holds no query")
    is_generated = record.request_id in (None, "")
    request_id = "generated" if is_generated else str(record.request_id)
    Submission(request_id, text, query=query).check_limits()
    if is_generated:
        request_id = generate_request_id(id_prefix, ModelInput(text, query, truncate).encode())
    return Record(request_id, text, query, truncate, fields, is_generated)


def _replace_surrogates(value: Any) -> Any:
    """An escape such as \\ud83d, which is half of a character, has no UTF-8."""
    if isinstance(value, dict):
        return {_replace_surrogates(key): _replace_surrogates(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(_replace_surrogates, value))
    return _SURROGATE.sub("\ufffd", value) if isinstance(value, str) else value

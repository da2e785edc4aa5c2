"""The work on a block of records or of saved replies, which a worker process can do."""

from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING, Final, NamedTuple

from venire.client.bulk import BulkOptions
from venire.client.compression import LineCompressor
from venire.client.errors import GatewayError, PrunedError
from venire.client.file_job.index import Outcome, RecordRows, ReplyRow, hash_value
from venire.client.file_job.output import ForeignOutputError
from venire.client.file_job.records import Record, decode_records, encode_records
from venire.client.file_job.request_ids import find_prefix, renew_request_id
from venire.client.reply_files import decode_saved_reply, encode_saved_reply
from venire.protocol.api import Submission
from venire.protocol.certificate import Certificate, Reply
from venire.protocol.errors import VerificationError

if TYPE_CHECKING:
    from venire.client.asynchronous import AsyncClient

# A job whose records were erased this many times before their answers were saved gives up.
_MAX_RENEWAL_COUNT: Final = 64


class MissingRecord(NamedTuple):
    record_index: int
    record: Record
    request_id: str  # Of its next attempt.

    def get_size_bytes(self) -> int:
        return self.record.get_size_bytes()


@dataclass
class AnsweredBlock:
    frame: bytes  # Compressed JSON Lines.
    outcomes: list[tuple[int, Outcome]]  # With the record index, for each line of `frame`.
    errors: list[GatewayError]
    model_ids: set[bytes]


class SubmitRecords:
    def __init__(self, records: list[MissingRecord], options: BulkOptions) -> None:
        # As objects, a full window would take 25 MB of the parent, which keeps each task.
        self._data = encode_records(records)
        self._size_bytes = sum(map(MissingRecord.get_size_bytes, records))
        self._options = options

    def get_size_bytes(self) -> int:
        return self._size_bytes

    async def run(self, client: "AsyncClient") -> tuple[AnsweredBlock, int]:
        lines, outcomes = LineCompressor(), dict[int, Outcome]()
        errors, model_ids = dict[int, GatewayError](), set[bytes]()
        items, (deadline_ms, model, _) = decode_records(self._data, MissingRecord), self._options
        line_indices = {item.record_index: index for index, item in enumerate(items)}

        def store_result(
            items: list[MissingRecord], index: int, result: Reply | GatewayError
        ) -> None:
            record_index, record, _ = items[index]
            if isinstance(result, Reply):
                lines.add_line(
                    line_indices[record_index], encode_saved_reply(result, record.fields)
                )
                outcomes[record_index] = _get_outcome(result)
                errors.pop(record_index, None)
                if isinstance(result.certificate, Certificate):
                    model_ids.add(result.certificate.evidence.model_id)
            else:
                errors[record_index] = result

        for _ in range(_MAX_RENEWAL_COUNT):
            submissions = [
                Submission(
                    request_id, record.text, deadline_ms, model, record.query, record.truncate
                )
                for _, record, request_id in items
            ]
            await client.submit_chunk(submissions, self._options, partial(store_result, items))
            # Only the user may replace an ID of their own.
            items = [
                MissingRecord(index, record, renew_request_id(record.request_id, request_id))
                for index, record, request_id in items
                if record.has_generated_id and isinstance(errors.get(index), PrunedError)
            ]
            if not items:
                break
        frame, ordered_errors = lines.finish_frame(), [errors[index] for index in sorted(errors)]
        return AnsweredBlock(frame, sorted(outcomes.items()), ordered_errors, model_ids), len(frame)


@dataclass
class IndexRecords:
    data: bytes  # A block of `RecordSpool`.
    first_index: int
    # Generated IDs cannot conflict, so only a job with saved replies needs their rows.
    includes_generated_ids: bool

    def get_size_bytes(self) -> int:
        return len(self.data)

    async def run(self, client: "AsyncClient") -> tuple[RecordRows, int]:
        rows = RecordRows()
        for index, record in enumerate(decode_records(self.data, Record), self.first_index):
            if self.includes_generated_ids or not record.has_generated_id:
                rows.add_record(index, record)
        return rows, rows.estimate_size_bytes()


@dataclass
class CheckedBlock:
    rows: list[ReplyRow] = field(default_factory=list)
    model_ids: set[bytes] = field(default_factory=set)
    id_prefix: str | None = None


@dataclass
class CheckSavedReplies:
    """Rejects replies that are altered, or from another network, tenant or model."""

    lines: list[bytes]
    first_position: int
    output_name: str
    model: str | None

    def get_size_bytes(self) -> int:
        return sum(map(len, self.lines))

    async def run(self, client: "AsyncClient") -> tuple[CheckedBlock, int]:
        block, replies = CheckedBlock(), []
        for number, line in enumerate(self.lines, start=self.first_position + 1):
            try:
                reply, fields = decode_saved_reply(line)
            except VerificationError as error:
                raise ForeignOutputError(f"{self.output_name}, reply {number}: {error}") from None
            replies.append(reply)
            request_id, outcome = reply.request_id, _get_outcome(reply)
            model_input = reply.get_input().encode()
            block.id_prefix = block.id_prefix or find_prefix(request_id, model_input)
            if isinstance(reply.certificate, Certificate):
                block.model_ids.add(reply.certificate.evidence.model_id)
            block.rows.append(
                ReplyRow(
                    hash_value(request_id.encode()),
                    hash_value(model_input),
                    hash_value(fields),
                    outcome,
                    request_id if outcome == "refused" or "~" in request_id else None,
                )
            )
        await client.verify_replies(replies, model=self.model)
        return block, 0


def _get_outcome(reply: Reply) -> Outcome:
    if reply.output is None:
        return "refused"
    return "too_long" if reply.output.error else "certified"

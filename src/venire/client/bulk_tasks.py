"""The tasks of `infer_many` and `iterate_replies`."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Final, NamedTuple

import msgspec

from venire.client.bulk import BulkOptions
from venire.client.compression import LineCompressor, decompress_frame
from venire.client.errors import GatewayError
from venire.client.tasks import take_items
from venire.protocol.api import InvalidRequestError, Submission
from venire.protocol.certificate import Reply

if TYPE_CHECKING:
    from venire.client.asynchronous import AsyncClient

# With its IDs and JSON, a task of this much text usually fits one call.
TASK_SIZE_BYTES: Final = 400 * 1024

_REPLY_DECODER: Final = msgspec.json.Decoder(Reply)


def check_submissions(submissions: Iterable[Submission]) -> Iterator[Submission]:
    for index, submission in enumerate(submissions):
        try:
            submission.check_limits()
        except InvalidRequestError as error:
            raise InvalidRequestError(f"request at index {index}: {error}") from None
        yield submission


def take_submissions(submissions: Iterator[Submission], max_count: int) -> list[Submission]:
    return take_items(submissions, max_count, _measure_submission, TASK_SIZE_BYTES)


def _measure_submission(submission: Submission) -> int:
    return len(submission.text) + len(submission.query or "")


@dataclass
class _SubmissionTask:
    submissions: list[Submission]
    options: BulkOptions

    def get_size_bytes(self) -> int:
        return sum(map(_measure_submission, self.submissions))


@dataclass
class CallbackTask(_SubmissionTask):
    """Passes each result on as it arrives, so it cannot run in a worker."""

    first_index: int
    handle_result: Callable[[int, Reply | GatewayError], None]

    async def run(self, client: "AsyncClient") -> tuple[None, int]:
        def handle_result(index: int, result: Reply | GatewayError) -> None:
            self.handle_result(self.first_index + index, result)

        await client.submit_chunk(self.submissions, self.options, handle_result)
        return None, 0


class EncodedResults(NamedTuple):
    """Compressed JSON Lines take a tenth of the memory of objects, and are faster to pickle."""

    frame: bytes
    errors: dict[int, GatewayError]  # By the index of the submission.

    def iterate_replies(self) -> Iterator[Reply]:
        lines = decompress_frame(self.frame).splitlines()
        yield from map(_REPLY_DECODER.decode, lines[: min(self.errors, default=None)])
        if self.errors:
            raise self.errors[min(self.errors)]


class EncodingTask(_SubmissionTask):
    async def run(self, client: "AsyncClient") -> tuple[EncodedResults, int]:
        lines, errors = LineCompressor(), {}

        def store_result(index: int, result: Reply | GatewayError) -> None:
            if isinstance(result, Reply):
                lines.add_line(index, msgspec.json.encode(result))
            else:
                errors[index] = result

        await client.submit_chunk(self.submissions, self.options, store_result)
        frame = lines.finish_frame()
        return EncodedResults(frame, errors), len(frame)

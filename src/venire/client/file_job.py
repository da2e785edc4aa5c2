"""Certifies every record of a file. The output file is also the state from which a job resumes."""

import json
import os
import re
import secrets
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final

import msgspec

from venire.client.bulk import derive_request_id
from venire.client.synchronous import Client
from venire.errors import VenireError
from venire.files import write_file_atomically
from venire.model.datasets import DatasetError, TextRecord, read_records
from venire.protocol.api import InvalidRequestError, Submission
from venire.protocol.certificate import Reply, decode_reply
from venire.protocol.encoding import hash_fields
from venire.protocol.errors import VerificationError

_GENERATED_ID_PREFIX: Final = "file-"
_REPLY_PREFIX: Final = b'{"request_id":"'
# The start of a reply, through its request ID or through the end of a truncated one.
_REPLY_HEAD: Final = re.compile(re.escape(_REPLY_PREFIX) + rb'(?:[^"\\]|\\.)*+(?:(")|\\?\Z)')
# How many resubmissions of one record are recognized in an output file.
_MAX_ATTEMPT_COUNT: Final = 64


class ForeignOutputError(VenireError):
    """The output file holds data that this job did not write, so it is left unchanged."""


class RequestRecord(TextRecord):
    request_id: str | int | None = None

    def __post_init__(self) -> None:
        # A model has a closest label for any input, which would read as a result.
        if not self.text.strip():
            raise ValueError("`text` is empty: fill it in or delete the record")


class FileJob:
    def __init__(self, input_path: Path, output_path: Path) -> None:
        self._output_path = output_path
        self._output_version = _read_file_version(output_path)
        stored, truncated_id = _read_stored_replies(output_path)
        self.submissions = _read_submissions(input_path, _choose_id_prefix(stored, truncated_id))
        # By record index.
        self.replies: dict[int, Reply] = {}
        stored_texts = {reply.text for reply in stored.values()}
        for index, submission in enumerate(self.submissions):
            if submission.text in stored_texts and (reply := _find_reply(submission, stored)):
                self.replies[index] = reply
        foreign_ids = stored.keys() - {reply.request_id for reply in self.replies.values()}
        if truncated_id is not None and not any(
            truncated_id in _iterate_attempt_ids(item.request_id) for item in self.submissions
        ):
            foreign_ids.add(truncated_id)
        if foreign_ids:
            raise ForeignOutputError(
                f"{output_path} has a reply to {min(foreign_ids)!r}, which matches no record of "
                f"{input_path}; choose another output file"
            )

    def run(
        self,
        client: Client,
        *,
        deadline_ms: int,
        model: str | None,
        advance_progress: Callable[[int], None],
    ) -> None:
        """Append replies as they arrive, and finally put them in the order of the records."""
        # This rejects stored replies that are altered, or from another network, tenant or model.
        client.verify_replies(list(self.replies.values()), model=model)
        request_ids = {
            index: derive_request_id(reply.request_id) if reply else submission.request_id
            for index, submission in enumerate(self.submissions)
            if (reply := self.replies.get(index)) is None or reply.status == "refused"
        }
        indices = list(request_ids)
        self._write_ordered_replies()
        try:
            with self._output_path.open("ab", buffering=0) as file:

                def store_reply(submission_index: int, reply: Reply) -> None:
                    advance_progress(indices[submission_index] not in self.replies)
                    self.replies[indices[submission_index]] = reply
                    file.write(msgspec.json.encode(reply) + b"\n")
                    self._output_version = _read_file_version(file.fileno())

                client.infer_many(
                    [self.submissions[index].text for index in indices],
                    request_ids=request_ids.values(),
                    deadline_ms=deadline_ms,
                    model=model,
                    handle_reply=store_reply,
                )
        finally:
            self._write_ordered_replies()

    def _write_ordered_replies(self) -> None:
        if _read_file_version(self._output_path) != self._output_version:
            raise ForeignOutputError(
                f"another process has changed {self._output_path}; choose another output file"
            )
        replies = [self.replies[index] for index in sorted(self.replies)]
        write_file_atomically(self._output_path, msgspec.json.Encoder().encode_lines(replies))
        self._output_version = _read_file_version(self._output_path)


def _read_file_version(file: Path | int) -> tuple[int, int] | None:
    """Return the inode and the size, one of which a replacement or an append changes."""
    try:
        status = os.fstat(file) if isinstance(file, int) else file.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size


def _read_stored_replies(output_path: Path) -> tuple[dict[str, Reply], str | None]:
    """Return the latest attempts by request ID, and the ID of a reply that a crash truncated."""
    if not output_path.exists():
        return {}, None
    if not output_path.is_file():
        raise ForeignOutputError(f"{output_path} is not a regular file")
    replies, truncated_id = {}, None
    with output_path.open("rb") as file:
        for line_number, line in enumerate(file, start=1):
            try:
                reply = decode_reply(line)
                replies[reply.request_id] = reply
            except VerificationError as error:
                try:
                    truncated_id = _parse_truncated_id(line) if line.strip() else None
                except ValueError:
                    raise ForeignOutputError(
                        f"{output_path}, line {line_number}: {error}; choose another output file"
                    ) from error
    latest_replies = {
        request_id: reply
        for request_id, reply in replies.items()
        if reply.status == "certified"
        or not _find_reply(Submission(derive_request_id(request_id), reply.text), replies)
    }
    return latest_replies, truncated_id


def _parse_truncated_id(line: bytes) -> str | None:
    """Return the request ID, or None if `line` ends before the ID does.

    Raise ValueError unless `line` is the beginning of a single reply, and has no newline.
    """
    if _REPLY_PREFIX.startswith(line):
        return None
    head = _REPLY_HEAD.match(line)
    if head is None or line.endswith(b"\n"):
        raise ValueError("the line is not a truncated reply")
    try:
        json.JSONDecoder().raw_decode(line.decode(errors="replace"))
    except (json.JSONDecodeError, RecursionError):
        return json.loads(head[0] + b"}")["request_id"] if head[1] else None
    raise ValueError("the line starts with a complete JSON value")


def _choose_id_prefix(stored: dict[str, Reply], truncated_id: str | None) -> str:
    for request_id, reply in stored.items():
        prefix = request_id.partition("/")[0]
        if request_id.startswith(_generate_request_id(prefix, reply.text)):
            return prefix
    if truncated_id and truncated_id.startswith(_GENERATED_ID_PREFIX):
        return truncated_id.partition("/")[0]
    return _GENERATED_ID_PREFIX + secrets.token_hex(8)


def _generate_request_id(prefix: str, text: str) -> str:
    return f"{prefix}/{hash_fields('file record', prefix, text)[:16].hex()}"


def _read_submissions(input_path: Path, id_prefix: str) -> list[Submission]:
    submissions, texts = [], dict[str, str]()
    for number, record in enumerate(read_records(input_path, RequestRecord), start=1):
        request_id = str(record.request_id)
        if record.request_id in (None, ""):
            request_id = _generate_request_id(id_prefix, record.text)
        submissions.append(Submission(request_id, record.text))
        try:
            submissions[-1].check_limits()
        except InvalidRequestError as error:
            raise DatasetError(f"{input_path}, record {number}: {error}") from error
        if texts.setdefault(request_id, record.text) != record.text:
            raise DatasetError(
                f"{input_path}, record {number}: an earlier record has {request_id=} "
                "and another text"
            )
    if not submissions:
        raise DatasetError(f"{input_path} holds no record")
    return submissions


def _find_reply(submission: Submission, stored: dict[str, Reply]) -> Reply | None:
    """Return the reply to `submission` or to one of its resubmissions."""
    for request_id in _iterate_attempt_ids(submission.request_id):
        if (reply := stored.get(request_id)) and reply.text == submission.text:
            return reply
    return None


def _iterate_attempt_ids(request_id: str) -> Iterator[str]:
    for _ in range(_MAX_ATTEMPT_COUNT):
        yield request_id
        request_id = derive_request_id(request_id)

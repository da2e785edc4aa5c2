"""Certifies every record of a file. The output file is also the state from which a job resumes."""

import itertools
import json
import os
import re
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final

import msgspec

from venire.client.bulk import derive_request_id
from venire.client.errors import GatewayError, PrunedError
from venire.client.synchronous import Client
from venire.errors import VenireError
from venire.files import create_directory, lock_output, write_file_atomically
from venire.model.datasets import DatasetError, TextRecord, read_records
from venire.protocol.api import InvalidRequestError, Submission
from venire.protocol.certificate import Certificate, Reply, decode_reply
from venire.protocol.encoding import hash_fields
from venire.protocol.errors import VerificationError

_GENERATED_ID_PREFIX: Final = "file-"
_REPLY_PREFIX: Final = b'{"request_id":"'
# The start of a reply, through its request ID or through the end of a truncated one.
_REPLY_HEAD: Final = re.compile(re.escape(_REPLY_PREFIX) + rb'(?:[^"\\]|\\.)*+(?:(")|\\?\Z)')
# Exceeds the number of resubmission suffixes that fit into one request ID.
_MAX_ATTEMPT_COUNT: Final = 64
# A longer ID is not extended, because a hash of it would not identify its record.
_MAX_EXTENSIBLE_ID_SIZE_BYTES: Final = 200
# The ID that replaces one that is erased or too long: the record's stem, and a tag.
_RENEWED_ID: Final = re.compile(r"(.*)~[0-9a-f]{16}(?:~retry)*", re.DOTALL)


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
        self._id_prefix = _choose_id_prefix(stored, truncated_id)
        self.submissions = _read_submissions(input_path, self._id_prefix)
        # By record index.
        self.replies: dict[int, Reply] = {}
        stored_texts = {reply.text for reply in stored.values()}
        renewed_ids = defaultdict[str | None, list[str]](list)
        for request_id in stored:
            renewed_ids[_parse_stem(request_id)].append(request_id)
        foreign_ids = set(stored)
        for index, submission in enumerate(self.submissions):
            if submission.text not in stored_texts:
                continue
            for request_id in itertools.chain(
                _iterate_attempt_ids(submission.request_id),
                renewed_ids.get(_compute_stem(submission.request_id), ()),
            ):
                if (reply := stored.get(request_id)) and reply.text == submission.text:
                    self.replies[index] = reply
                    foreign_ids.discard(request_id)
                    if reply.status == "certified":
                        break
        if truncated_id is not None and not any(
            _parse_stem(truncated_id) == _compute_stem(item.request_id)
            or truncated_id in _iterate_attempt_ids(item.request_id)
            for item in self.submissions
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
        model_ids = {
            reply.certificate.evidence.model_id.hex()
            for reply in self.replies.values()
            if isinstance(reply.certificate, Certificate)
        }
        if len(model_ids) == 1:
            # A name or the tenant's default may denote another model by now.
            [model] = model_ids
        request_ids = {
            index: _choose_retry_id(submission, reply) if reply else submission.request_id
            for index, submission in enumerate(self.submissions)
            if (reply := self.replies.get(index)) is None or reply.status == "refused"
        }
        self._write_ordered_replies()
        try:
            with self._output_path.open("ab", buffering=0) as file:

                def submit_records(request_ids: dict[int, str]) -> None:
                    indices = list(request_ids)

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

                try:
                    submit_records(request_ids)
                except PrunedError as error:
                    if not error.results:
                        raise
                    submit_records(self._renew_erased_ids(request_ids, error.results))
        finally:
            self._write_ordered_replies()

    def _renew_erased_ids(
        self, request_ids: dict[int, str], results: list[Reply | GatewayError]
    ) -> dict[int, str]:
        """Return the IDs of the failed records. Only the user may replace an ID of their own."""
        failed_ids, tag = {}, secrets.token_hex(8)
        for (index, request_id), result in zip(request_ids.items(), results, strict=True):
            record_id, text = self.submissions[index].request_id, self.submissions[index].text
            if isinstance(result, GatewayError):
                is_generated = record_id == _generate_request_id(self._id_prefix, text)
                is_renewed = is_generated and isinstance(result, PrunedError)
                failed_ids[index] = f"{record_id}~{tag}" if is_renewed else request_id
        return failed_ids

    def _write_ordered_replies(self) -> None:
        replies = [self.replies[index] for index in sorted(self.replies)]
        content = msgspec.json.Encoder().encode_lines(replies)
        path = self._output_path.resolve()
        create_directory(path.parent)
        # No other job may replace the file between the check and the replacement.
        with lock_output(path):
            if _read_file_version(path) != self._output_version:
                raise ForeignOutputError(
                    f"another process has changed {self._output_path}; choose another output file"
                )
            write_file_atomically(path, content)
            self._output_version = _read_file_version(path)


def _read_file_version(file: Path | int) -> tuple[int, int] | None:
    """Return the inode and the size, one of which a replacement or an append changes."""
    try:
        status = os.fstat(file) if isinstance(file, int) else file.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size


def _read_stored_replies(output_path: Path) -> tuple[dict[str, Reply], str | None]:
    """Return the replies by request ID, and the ID of a reply that a crash truncated."""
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
    return replies, truncated_id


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


def _choose_retry_id(submission: Submission, refusal: Reply) -> str:
    """Return a deterministic ID from which a later run can still identify `submission`."""
    stem, refused_id = _compute_stem(submission.request_id), refusal.request_id
    if refused_id.startswith(stem) and len(refused_id.encode()) <= _MAX_EXTENSIBLE_ID_SIZE_BYTES:
        return derive_request_id(refused_id)
    return f"{stem}~{hash_fields('file retry', refused_id)[:8].hex()}"


def _compute_stem(record_id: str) -> str:
    if len(record_id.encode()) <= _MAX_EXTENSIBLE_ID_SIZE_BYTES:
        return record_id
    return hash_fields("file stem", record_id).hex()


def _parse_stem(request_id: str) -> str | None:
    match = _RENEWED_ID.fullmatch(request_id)
    return match[1] if match else None


def _iterate_attempt_ids(request_id: str) -> Iterator[str]:
    for _ in range(_MAX_ATTEMPT_COUNT):
        yield request_id
        request_id = derive_request_id(request_id)

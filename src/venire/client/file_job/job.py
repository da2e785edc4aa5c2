"""Certifies every record of a file. The output is also the state from which a job resumes."""

import ctypes
import heapq
import sqlite3
from collections.abc import Generator, Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Final, NamedTuple, Protocol

from venire.client.asynchronous import DEFAULT_RESUBMISSION_COUNT
from venire.client.bulk import BulkOptions
from venire.client.bulk_tasks import TASK_SIZE_BYTES
from venire.client.errors import GatewayError
from venire.client.file_job import request_ids
from venire.client.file_job.checkpoint import Checkpoint, CheckpointFile
from venire.client.file_job.index import JobIndex, Outcome
from venire.client.file_job.output import ForeignOutputError, OutputFile
from venire.client.file_job.reading import CheckSettings, iterate_check_tasks
from venire.client.file_job.records import InputOptions, RecordSpool
from venire.client.file_job.tasks import (
    AnsweredBlock,
    CheckSavedReplies,
    IndexRecords,
    MissingRecord,
    SubmitRecords,
)
from venire.client.reply_files import replace_fields
from venire.client.synchronous import Client
from venire.client.tasks import Result, TaskFactory, take_items
from venire.client.workers import WorkerPool
from venire.errors import VenireError
from venire.files import (
    InvalidFileError,
    create_directory,
    lock_output,
    read_json,
    write_json,
)
from venire.model.datasets import DatasetError

_SAVED_BLOCK_SIZE_BYTES: Final = 2 * 1024 * 1024
_PLACEMENT_PAGE_SIZE: Final = 4_096
_TYPICAL_RECORD_SIZE_BYTES: Final = 400


class ProgressListener(Protocol):
    def start_stage(self, label: str, *, total: int | None = None, done: int = 0) -> None: ...

    def advance(self, count: int) -> None: ...


class JobSummary(NamedTuple):
    record_count: int
    outcome_counts: dict[Outcome, int]
    # The error of the first record that has no reply, such as a conflict.
    first_error: GatewayError | None


@dataclass
class _SavedPrefix:
    """Kept beside the output while a job runs, which may be killed before it saves a reply."""

    id_prefix: str
    model: str | None


def run_file_job(
    client: Client,
    input_path: Path,
    output_path: Path,
    *,
    input_options: InputOptions = InputOptions(),  # noqa: B008
    deadline_ms: int,
    model: str | None,
    progress: ProgressListener,
) -> JobSummary:
    """Append the replies that `output_path` lacks, and then put it in the order of the records."""
    output = OutputFile(output_path)
    create_directory(directory := output.path.parent)
    with ExitStack() as stack:
        try:
            stack.enter_context(lock_output(output.path, is_blocking=False))
        except BlockingIOError:
            raise ForeignOutputError(f"another process is writing {output_path}") from None
        index = stack.enter_context(closing(JobIndex()))
        spool = stack.enter_context(closing(RecordSpool(directory)))
        options = BulkOptions(deadline_ms, model, DEFAULT_RESUBMISSION_COUNT)
        workers = stack.enter_context(client.open_workers())
        checkpoints = CheckpointFile(output, client.compute_tag, model)
        job = _FileJob(client, workers, output, checkpoints, index, spool, options, progress)
        try:
            return job.run(input_path, input_options)
        except sqlite3.OperationalError as error:
            raise VenireError(
                f"cannot write the job's index: {error}. Set TMPDIR to a directory with free space."
            ) from error


@dataclass
class _FileJob:
    client: Client
    workers: WorkerPool | None
    output: OutputFile
    checkpoints: CheckpointFile
    index: JobIndex
    spool: RecordSpool
    options: BulkOptions
    progress: ProgressListener
    model_ids: set[bytes] = field(default_factory=set)  # Of the saved replies.

    def run(self, input_path: Path, input_options: InputOptions) -> JobSummary:
        prefix_path = self.output.get_sibling_path("job")
        if checkpoint := self.checkpoints.load_checkpoint():
            id_prefix = checkpoint.id_prefix
        else:
            id_prefix = self._check_saved_replies() or self._choose_prefix(prefix_path)
        has_own_ids = self._read_input(input_path, CheckSettings(input_options, id_prefix))
        if checkpoint and checkpoint.input_digest == self.spool.compute_digest():
            self.index.skip_records(
                checkpoint.reply_count, too_long_count=checkpoint.too_long_count
            )
            self.model_ids.update(checkpoint.model_ids)
        else:
            if checkpoint:
                self._check_saved_replies()
            if has_own_ids or self.output.get_size_bytes():
                self._index_records(input_path)
                self._match_saved_replies(input_path)
                self.client.stop_workers(self.workers)
        self.index.shrink_cache()
        _release_free_memory()
        write_json(prefix_path, _SavedPrefix(id_prefix, self.options.model))
        self.output.repair_end()
        first_error = self._submit_missing_records(id_prefix)
        if not self.index.is_output_final(self.output.reply_count):
            self.progress.start_stage("Sorting replies", total=self.spool.record_count)
            self.output.replace_lines(self._iterate_final_lines())
        self.checkpoints.path.unlink(missing_ok=True)
        prefix_path.unlink(missing_ok=True)
        return JobSummary(self.spool.record_count, self.index.count_outcomes(), first_error)

    def _run_tasks(
        self, create_task: TaskFactory[Result], item_count: int = 0
    ) -> "closing[Generator[Result, None, None]]":
        return closing(
            self.client.run_tasks(
                create_task,
                self.workers,
                deadline_ms=self.options.deadline_ms,
                item_count=item_count,
            )
        )

    def _check_saved_replies(self) -> str | None:
        """Return the prefix of their generated IDs."""
        self.progress.start_stage("Verifying saved replies")
        lines, taken_count = self.output.iterate_lines(), 0

        def create_task(max_count: int) -> CheckSavedReplies | None:
            nonlocal taken_count
            if not (block := take_items(lines, max_count, len, _SAVED_BLOCK_SIZE_BYTES)):
                return None
            task = CheckSavedReplies(block, taken_count, self.output.name, self.options.model)
            taken_count += len(block)
            return task

        id_prefix, position = None, 0
        item_count = self.output.estimate_reply_count()
        with self._run_tasks(create_task, item_count) as blocks:
            for block in blocks:
                self.index.add_replies(block.rows, position)
                position += len(block.rows)
                id_prefix = id_prefix or block.id_prefix
                self.model_ids |= block.model_ids
                self.progress.advance(len(block.rows))
        return id_prefix or request_ids.find_prefix(self.output.truncated_id or "", None)

    def _choose_prefix(self, prefix_path: Path) -> str:
        with suppress(InvalidFileError):
            saved = read_json(prefix_path, _SavedPrefix)
            # With another model, the IDs would conflict.
            if self.output.reply_count or saved.model == self.options.model:
                return saved.id_prefix
        return request_ids.create_prefix()

    def _read_input(self, input_path: Path, settings: CheckSettings) -> bool:
        """Return whether any record has a request ID of its own."""
        self.progress.start_stage("Reading records")
        tasks, has_own_ids = iterate_check_tasks(input_path, settings), False
        item_count = input_path.stat().st_size // _TYPICAL_RECORD_SIZE_BYTES
        with closing(tasks), self._run_tasks(lambda _: next(tasks, None), item_count) as blocks:
            for block in blocks:
                self.spool.append_block(block.data, block.record_count)
                has_own_ids |= block.has_own_ids
                self.progress.advance(block.record_count)
                if block.error:
                    is_parsed = not isinstance(block.error, DatasetError)
                    prefix = f"record {self.spool.record_count + 1}: " * is_parsed
                    raise DatasetError(f"{input_path}, {prefix}{block.error}")
        if not self.spool.record_count:
            raise DatasetError(f"{input_path} holds no record")
        return has_own_ids

    def _index_records(self, input_path: Path) -> None:
        self.progress.start_stage("Indexing records")

        def iterate_tasks() -> Iterator[IndexRecords]:
            first_index = 0
            for data, record_count in self.spool.iterate_blocks():
                yield IndexRecords(data, first_index, self.output.get_size_bytes() > 0)
                first_index += record_count

        tasks = iterate_tasks()
        with self._run_tasks(lambda _: next(tasks, None), self.spool.record_count) as blocks:
            for rows in blocks:
                self.index.add_records(rows)
                self.progress.advance(len(rows.records))
        if (index := self.index.find_conflicting_record()) is not None:
            request_id = next(self.spool.iterate_records(index)).request_id
            raise DatasetError(
                f"{input_path}, record {index + 1}: an earlier record has {request_id=} "
                "and another text"
            )

    def _match_saved_replies(self, input_path: Path) -> None:
        self.progress.start_stage("Matching saved replies to records")
        position, truncated_id = self.index.find_foreign_reply(), self.output.truncated_id
        if position is not None or (
            truncated_id is not None and not self.index.find_record_id_hash(truncated_id, None)
        ):
            subject = "the last line" if position is None else f"reply {position + 1}"
            raise ForeignOutputError(
                f"{subject} of {self.output.name} matches no record of {input_path}"
            )
        self.index.place_replies(self.output.reply_count)

    def _submit_missing_records(self, id_prefix: str) -> GatewayError | None:
        if len(self.model_ids) == 1:
            # A name or the tenant's default may denote another model by now.
            self.options = self.options._replace(model=min(self.model_ids).hex())
        counts, checkpoint = self.index.count_outcomes(), None
        if self.index.is_output_prefix(reply_count := self.output.reply_count):
            digest, model_ids = self.spool.compute_digest(), sorted(self.model_ids)[:2]
            checkpoint = Checkpoint(id_prefix, digest, reply_count, counts["too_long"], model_ids)
        done_count = counts["certified"] + counts["too_long"]
        self.progress.start_stage("Certifying", total=self.spool.record_count, done=done_count)
        records, output, first_error = self._iterate_missing_records(), self.output, None

        def create_task(max_count: int) -> SubmitRecords | None:
            items = take_items(records, max_count, MissingRecord.get_size_bytes, TASK_SIZE_BYTES)
            return SubmitRecords(items, self.options) if items else None

        item_count = self.spool.record_count - done_count
        with self._run_tasks(create_task, item_count) as blocks:
            for block in blocks:
                self.index.place_new_replies(
                    (index, position, outcome)
                    for position, (index, outcome) in enumerate(block.outcomes, output.reply_count)
                )
                data = output.convert_frame(block.frame)
                if checkpoint := checkpoint and _advance_checkpoint(checkpoint, block):
                    self.checkpoints.save_checkpoint(checkpoint, data)
                output.append_block(data, reply_count=len(block.outcomes))
                first_error = first_error or next(iter(block.errors), None)
                self.progress.advance(len(block.outcomes) + len(block.errors))
        output.append_block(b"", reply_count=0, is_last=True)
        return first_error

    def _iterate_missing_records(self) -> Iterator[MissingRecord]:
        placements: dict[int, str | None] = {}
        first_index = self.index.skipped_count
        for index, record in enumerate(self.spool.iterate_records(first_index), first_index):
            if index % _PLACEMENT_PAGE_SIZE == 0:
                placements = self.index.list_placements(range(index, index + _PLACEMENT_PAGE_SIZE))
            if index not in placements:
                yield MissingRecord(index, record, record.request_id)
            elif refused_id := placements[index]:
                retry_id = request_ids.choose_retry_id(record.request_id, refused_id)
                yield MissingRecord(index, record, retry_id)

    def _iterate_final_lines(self) -> Iterator[bytes]:
        """Read the output twice. Only the lines that are out of order pass through the index."""
        moved_lines = self.index.sort_lines(
            self.index.iterate_placed_lines(self.output.iterate_lines(), is_moved=True)
        )
        other_lines = self.index.iterate_placed_lines(self.output.iterate_lines(), is_moved=False)
        records = zip(count(), self.spool.iterate_records())
        for index, line in heapq.merge(moved_lines, other_lines):
            record = next(record for number, record in records if number == index)
            yield replace_fields(line, record.fields)
            self.progress.advance(1)


def _release_free_memory() -> None:
    """glibc would keep up to 80 MB of the earlier stages, while the workers need the most."""
    with suppress(AttributeError):
        ctypes.CDLL(None).malloc_trim(0)


def _advance_checkpoint(checkpoint: Checkpoint, block: AnsweredBlock) -> Checkpoint | None:
    """Return None if a later run has to submit one of the block's records again."""
    outcomes = [outcome for _, outcome in block.outcomes]
    if block.errors or "refused" in outcomes:
        return None
    return checkpoint._replace(
        reply_count=checkpoint.reply_count + len(outcomes),
        too_long_count=checkpoint.too_long_count + outcomes.count("too_long"),
        model_ids=sorted(block.model_ids.union(checkpoint.model_ids))[:2],
    )

"""The work on one file. A task returns the cause of its file's failure as a string."""

import asyncio
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Final, Protocol

from venire.client import AsyncClient
from venire.files import InvalidFileError, write_file_atomically
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.review.bundle import Bundle
from venire.review.certification import certify_document
from venire.review.document import Document, read_document
from venire.review.errors import DocumentError, IncompleteReviewError, RedactionError
from venire.review.findings import Finding
from venire.review.outputs import OutputPaths
from venire.review.questions import plan_questions
from venire.review.redaction import Redaction, redact_texts
from venire.review.redaction.detection import compile_name_pattern
from venire.review.spreadsheet import render_rows
from venire.review.summaries import StoredSummary, store_summary, summarize_review

# A process reads one file at a time, so that its first is submitted early.
_READER: Final = ThreadPoolExecutor(1)
_FILE_ERRORS: Final = (
    DocumentError,
    IncompleteReviewError,
    InvalidFileError,
    OSError,
    RedactionError,
)


class ProgressSink(Protocol):
    def start_stage(self, label: str, *, total: int | None = None, done: int = 0) -> None: ...

    def advance(self, count: int) -> None: ...


class NoProgress:
    def start_stage(self, label: str, *, total: int | None = None, done: int = 0) -> None:
        pass

    def advance(self, count: int) -> None:
        pass


@dataclass(frozen=True, kw_only=True)
class ReviewOptions:
    """The options of `venire review`."""

    model: str | None = None
    questions: Sequence[str] = ()
    question_model: str | None = None
    min_confidence: float | None = None
    has_redaction: bool = True
    names: Sequence[str] = ()
    encoding: str = "utf-8"
    deadline_ms: int = DEFAULT_BULK_DEADLINE_MS

    def __post_init__(self) -> None:
        if isinstance(self.names, str) or (self.names and not self.has_redaction):
            raise ValueError("names must be a sequence of strings, and needs has_redaction")
        if isinstance(self.questions, str):
            raise ValueError("questions must be a sequence of strings, not one string")
        for name in filter(str.strip, self.names):
            for question in filter(compile_name_pattern(name).search, self.questions):
                raise RedactionError(f"{question=} would disclose {name=}: it is sent as written")


@dataclass(frozen=True)
class NameSearch:
    path: Path
    options: ReviewOptions

    async def run(self, _client: object) -> set[str] | str:
        """Return the members of `options.names` that the file has."""
        try:
            document = await asyncio.wrap_future(
                _READER.submit(read_document, self.path, encoding=self.options.encoding)
            )
        except _FILE_ERRORS as error:
            return str(error)
        patterns = {name: compile_name_pattern(name) for name in self.options.names}
        return {name for name in patterns if any(map(patterns[name].search, document.clauses))}


@dataclass(frozen=True)
class Preview:
    path: Path
    options: ReviewOptions

    async def run(self, _client: object) -> list[str] | str:
        """Return the texts that a review would submit."""
        try:
            _, clauses = await _prepare_document(self.path, self.options)
        except _FILE_ERRORS as error:
            return str(error)
        return [*(clause.redacted_text for clause in clauses), *self.options.questions]


@dataclass(frozen=True)
class Review:
    path: Path
    options: ReviewOptions
    output_paths: OutputPaths
    settings_hash: bytes
    # Its path in the room. A file that is reviewed alone gets neither rows nor a stored summary.
    room_path: Path | None
    progress: ProgressSink

    async def run(self, client: AsyncClient) -> StoredSummary | str:
        summaries = []

        def store_room_outputs(bundle: Bundle, findings: list[Finding]) -> None:
            summary = summarize_review(bundle, findings)
            if self.room_path is None:
                summaries.append(StoredSummary(summary, self.settings_hash, ()))
                return
            name = os.fsencode(self.room_path.as_posix()).decode(errors="replace")
            write_file_atomically(self.output_paths.rows, render_rows(name, bundle, findings))
            summaries.append(store_summary(summary, self.settings_hash, self.output_paths))

        try:
            self.progress.start_stage("Reading the contract")
            document, clauses = await _prepare_document(self.path, self.options)
            questions, label, total = None, "Certifying clauses", len(clauses)
            if self.options.questions:
                assert self.options.question_model is not None
                model_id = bytes.fromhex(self.options.question_model)
                questions = plan_questions(model_id, self.options.questions, clauses)
                label, total = f"{label} and answers", total + questions.answer_count
            self.progress.start_stage(label, total=total)
            await certify_document(
                client,
                document,
                clauses,
                self.output_paths,
                deadline_ms=self.options.deadline_ms,
                advance_progress=self.progress.advance,
                model=self.options.model,
                questions=questions,
                min_confidence=self.options.min_confidence,
                handle_stored=store_room_outputs,
            )
        except _FILE_ERRORS as error:
            return str(error)
        return summaries[0]


async def _prepare_document(path: Path, options: ReviewOptions) -> tuple[Document, list[Redaction]]:
    return await asyncio.wrap_future(_READER.submit(_read_and_redact, path, options))


def _read_and_redact(path: Path, options: ReviewOptions) -> tuple[Document, list[Redaction]]:
    document = read_document(path, encoding=options.encoding)
    if options.has_redaction:
        clauses = redact_texts(document.clauses, names=options.names)
    else:
        clauses = [Redaction(clause, ()) for clause in document.clauses]
    # A placeholder can be longer than the text that it replaces.
    for number, clause in enumerate(clauses, start=1):
        if (size_bytes := len(clause.redacted_text.encode())) > MAX_TEXT_SIZE_BYTES:
            raise DocumentError(
                f"clause {number} has {size_bytes=} after redaction, more than "
                f"{MAX_TEXT_SIZE_BYTES=}: split it into sentences in a copy of the file"
            )
    return document, clauses

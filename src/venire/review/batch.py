"""Review of a file or a directory, in which one file's failure does not stop the others."""

import asyncio
import os
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, NamedTuple

from venire.client import AsyncClient
from venire.files import InvalidFileError
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.review.certification import certify_document
from venire.review.discovery import select_files
from venire.review.document import Document, read_document
from venire.review.errors import DocumentError, IncompleteReviewError, RedactionError
from venire.review.findings import list_findings, list_warnings
from venire.review.outputs import OutputPaths, get_output_paths
from venire.review.redaction import Redaction
from venire.runtime import run_together

# Enough short contracts to fill the network's batches. It bounds the replies held in memory.
_CONCURRENT_DOCUMENT_COUNT: Final = 16
# Each extraction process can use MAX_EXTRACTION_MEMORY_BYTES.
_EXTRACTION_PROCESS_COUNT: Final = min(4, os.cpu_count() or 1)


class ReviewResult(NamedTuple):
    report_path: Path
    clause_count: int
    categorized_count: int
    unread_count: int
    warnings: list[str]


class ReviewBatch:
    def __init__(
        self,
        output_directory: Path,
        *,
        min_confidence: float | None,
        deadline_ms: int,
        model: str | None,
    ) -> None:
        self.clause_count = 0
        self.results: list[ReviewResult] = []
        self.failures: dict[Path, str] = {}
        self.skipped_paths: dict[Path, str] = {}
        self._output_directory = output_directory
        self._min_confidence = min_confidence
        self._deadline_ms = deadline_ms
        self._model = model
        self._pending: deque[tuple[Path, Document, list[Redaction], OutputPaths]] = deque()

    def read_documents(
        self,
        source_path: Path,
        *,
        encoding: str,
        redact_clauses: Callable[[list[str]], list[Redaction]],
    ) -> None:
        """Split and redact the file at `source_path`, or each supported file under it."""
        root, paths, self.skipped_paths, self.failures = select_files(source_path)
        if not paths and not self.failures:
            raise DocumentError(
                f"{source_path} holds no .txt, .docx or .pdf file outside hidden directories"
            )

        def read_or_record_failure(path: Path) -> tuple[Document, list[Redaction]] | None:
            try:
                document = read_document(path, encoding=encoding)
                return document, _check_sizes(redact_clauses(document.clauses))
            except (DocumentError, RedactionError, OSError) as error:
                self.failures[path] = str(error)
                return None

        with ThreadPoolExecutor(_EXTRACTION_PROCESS_COUNT) as executor:
            documents = list(executor.map(read_or_record_failure, paths))
        for path, document in zip(paths, documents, strict=True):
            if document is not None:
                output_paths = get_output_paths(self._output_directory / path.relative_to(root))
                self._pending.append((path, *document, output_paths))
                self.clause_count += len(document[1])

    def list_pending_clauses(self) -> list[tuple[Path, list[Redaction]]]:
        """Return each document that was read and is not yet reviewed."""
        return [(path, clauses) for path, _, clauses, _ in self._pending]

    async def review_documents(
        self, client: AsyncClient, advance_progress: Callable[[int], None]
    ) -> None:
        worker_count = _CONCURRENT_DOCUMENT_COUNT
        await run_together(
            *(self._run_worker(client, advance_progress) for _ in range(worker_count))
        )

    async def _run_worker(
        self, client: AsyncClient, advance_progress: Callable[[int], None]
    ) -> None:
        while self._pending:
            path, document, clauses, output_paths = self._pending.popleft()
            try:
                bundle = await certify_document(
                    client,
                    document,
                    clauses,
                    output_paths,
                    deadline_ms=self._deadline_ms,
                    advance_progress=advance_progress,
                    model=self._model,
                    min_confidence=self._min_confidence,
                )
            except (IncompleteReviewError, InvalidFileError, OSError) as error:
                self.failures[path] = str(error)
                continue
            findings = await asyncio.to_thread(
                list_findings, bundle, document, min_confidence=self._min_confidence
            )
            self.results.append(
                ReviewResult(
                    report_path=output_paths.report,
                    clause_count=len(findings),
                    categorized_count=sum(finding.category is not None for finding in findings),
                    unread_count=sum(finding.closest_label is None for finding in findings),
                    warnings=list_warnings(findings),
                )
            )


def _check_sizes(clauses: list[Redaction]) -> list[Redaction]:
    """A placeholder can be longer than the text that it replaces."""
    for number, clause in enumerate(clauses, start=1):
        if (size_bytes := len(clause.redacted_text.encode())) > MAX_TEXT_SIZE_BYTES:
            raise DocumentError(
                f"clause {number} has {size_bytes=} after redaction, more than "
                f"{MAX_TEXT_SIZE_BYTES=}: split it into sentences in a copy of the file"
            )
    return clauses

"""Review of a file or a directory, in which one file's failure does not stop the others."""

import asyncio
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Final, NamedTuple

from venire.client import AsyncClient
from venire.review.certification import certify_document
from venire.review.discovery import list_files
from venire.review.document import DOCUMENT_SUFFIXES, Document, read_document
from venire.review.errors import DocumentError, IncompleteReviewError
from venire.review.outputs import OutputPaths, get_output_paths, write_reports
from venire.review.structure import list_omissions
from venire.runtime import run_together

# Enough short contracts to fill the network's batches. It bounds the replies held in memory.
_CONCURRENT_DOCUMENT_COUNT: Final = 16
# Such a file is probably a contract, so it fails the command instead of being skipped.
_UNSUPPORTED_SUFFIXES: Final = (".doc", ".docm", ".odt", ".pages", ".rtf", ".wpd")


class ReviewResult(NamedTuple):
    report_path: Path
    clause_count: int
    categorized_count: int
    omissions: list[str]


class ReviewBatch:
    def __init__(self, output_directory: Path, *, min_confidence: float, deadline_ms: int) -> None:
        self.clause_count = 0
        self.results: list[ReviewResult] = []
        self.failures: dict[Path, str] = {}
        self.skipped_paths: list[Path] = []
        self._output_directory = output_directory
        self._min_confidence = min_confidence
        self._deadline_ms = deadline_ms
        self._pending: deque[tuple[Path, Document, OutputPaths]] = deque()

    def read_documents(self, source_path: Path, *, encoding: str) -> None:
        """Split the file at `source_path`, or each supported file under it."""
        root, paths = source_path.parent, [source_path]
        if source_path.is_dir():
            root, paths = source_path, []
            for path in list_files(root):
                is_document = path.suffix.lower() in DOCUMENT_SUFFIXES + _UNSUPPORTED_SUFFIXES
                (paths if is_document else self.skipped_paths).append(path)
        if not paths:
            raise DocumentError(f"{source_path} holds no .txt, .docx or .pdf file")
        for path in paths:
            try:
                document = read_document(path, encoding=encoding)
            except (DocumentError, OSError) as error:
                self.failures[path] = str(error)
            else:
                output_paths = get_output_paths(self._output_directory / path.relative_to(root))
                self._pending.append((path, document, output_paths))
                self.clause_count += len(document.clauses)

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
            path, document, output_paths = self._pending.popleft()
            try:
                bundle = await certify_document(
                    client,
                    document,
                    output_paths,
                    deadline_ms=self._deadline_ms,
                    advance_progress=advance_progress,
                )
            except IncompleteReviewError as error:
                self.failures[path] = str(error)
                continue
            findings = await asyncio.to_thread(
                write_reports, bundle, output_paths, min_confidence=self._min_confidence
            )
            self.results.append(
                ReviewResult(
                    report_path=output_paths.report,
                    clause_count=len(findings),
                    categorized_count=sum(finding.category is not None for finding in findings),
                    omissions=list_omissions(document.clauses),
                )
            )

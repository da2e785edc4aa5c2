"""Review of a file or a directory, in which one file's failure does not stop the others."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from importlib.metadata import version
from pathlib import Path

from venire.client import AsyncClient
from venire.protocol.encoding import hash_fields
from venire.review.bundle import BUNDLE_VERSION
from venire.review.certification import pin_model, pin_question_model
from venire.review.discovery import Selection, select_files
from venire.review.errors import DocumentError, RedactionError
from venire.review.outputs import get_output_paths
from venire.review.pipeline import run_tasks
from venire.review.room import store_room
from venire.review.summaries import StoredSummary, Summary, load_summary
from venire.review.tasks import NameSearch, NoProgress, Preview, ProgressSink, Review, ReviewOptions


@dataclass
class BatchResult:
    """Each key is the path of a file or a directory under the source."""

    summaries: dict[Path, Summary] = field(default_factory=dict)
    report_paths: dict[Path, Path] = field(default_factory=dict)
    failures: dict[Path, str] = field(default_factory=dict)
    skipped_paths: dict[Path, str] = field(default_factory=dict)
    # Only for a directory of which a file was reviewed.
    room_id: bytes | None = None


async def review_contracts(
    client: AsyncClient,
    source_path: Path | str,
    output_directory: Path | str,
    options: ReviewOptions | None = None,
    *,
    progress: ProgressSink | None = None,
    result: BatchResult | None = None,
) -> BatchResult:
    """Review the file at `source_path`, or each supported file under it, as `venire review` does.

    `result` is filled as files finish, so its owner has them even after an error.
    """
    source_path, output_directory = Path(source_path), Path(output_directory)
    options, result = options or ReviewOptions(), result or BatchResult()
    progress, is_room = progress or NoProgress(), source_path.is_dir()
    root, paths, *_ = _select_documents(source_path, result)
    options = replace(options, model=await pin_model(client, options.model))
    if options.questions:
        model_id = await pin_question_model(client, options.question_model, options.questions)
        options = replace(options, question_model=model_id)
    settings_hash = _hash_settings(client, options)
    tasks = [
        Review(
            path,
            options,
            get_output_paths(output_directory / path.relative_to(root)),
            settings_hash,
            room_path=path.relative_to(root) if is_room else None,
            progress=NoProgress() if is_room else progress,
        )
        for path in paths
    ]
    # Progress counts kilobytes, because the files are not reviewed in a random order.
    sizes_kb = {path: _measure_size_kb(path) for path in paths}
    stored: dict[Path, StoredSummary] = {}

    def record_result(task: Review, outcome: StoredSummary | str) -> None:
        if isinstance(outcome, str):
            result.failures[task.path] = outcome
        else:
            stored[task.path], result.summaries[task.path] = outcome, outcome.summary
            result.report_paths[task.path] = task.output_paths.report
        progress.advance(sizes_kb[task.path] if is_room else 0)

    def record_finished_reviews() -> None:
        def load_task_summary(task: Review) -> StoredSummary | None:
            return load_summary(task.path, task.output_paths, settings_hash, task.options.model)

        with ThreadPoolExecutor() as executor:
            for task, summary in zip(tasks, executor.map(load_task_summary, tasks), strict=True):
                if summary:
                    record_result(task, summary)

    if is_room:
        progress.start_stage("Checking finished contracts, kB")
        await asyncio.to_thread(record_finished_reviews)
    # A finished review shows that the same names have passed this check.
    if not stored:
        await _check_names_occur(paths, options, progress)
    pending = [task for task in tasks if task.path not in stored]
    pending.sort(key=lambda task: sizes_kb[task.path])
    total_kb = sum(sizes_kb[task.path] for task in pending)
    progress.start_stage(f"Reviewing {len(pending)} of {len(tasks)} contracts, kB", total=total_kb)
    # The smallest file is first, for an early result. Then the largest, for a short tail.
    await run_tasks(pending[:1] + pending[:0:-1], client, record_result)
    if is_room and stored:
        progress.start_stage("Writing the room's table, index and manifest")
        outcomes = {
            path.relative_to(root): item for path, item in (stored | result.failures).items()
        }
        result.room_id = await store_room(client, output_directory, outcomes, options.deadline_ms)
    return result


async def preview_contracts(
    source_path: Path,
    options: ReviewOptions,
    result: BatchResult,
    handle_texts: Callable[[Path, list[str]], None],
) -> None:
    """Pass the texts that a review would submit to `handle_texts`, in the order of their paths."""
    paths = sorted(_select_documents(source_path, result).document_paths)
    await _check_names_occur(paths, options, NoProgress())
    remaining_paths = paths[::-1]
    outcomes: dict[Path, list[str] | str] = {}

    def record_texts(task: Preview, outcome: list[str] | str) -> None:
        outcomes[task.path] = outcome
        while remaining_paths and remaining_paths[-1] in outcomes:
            if isinstance(outcome := outcomes.pop(path := remaining_paths.pop()), str):
                result.failures[path] = outcome
            else:
                handle_texts(path, outcome)

    await run_tasks([Preview(path, options) for path in paths], None, record_texts)


def _select_documents(source_path: Path, result: BatchResult) -> Selection:
    selection = select_files(source_path)
    if not selection.document_paths and not selection.failures:
        raise DocumentError(
            f"{source_path} holds no .txt, .docx or .pdf file outside hidden directories"
        )
    result.skipped_paths |= selection.skipped_paths
    result.failures |= selection.failures
    return selection


def _hash_settings(client: AsyncClient, options: ReviewOptions) -> bytes:
    return hash_fields(
        "review-settings",
        *(version("venire"), BUNDLE_VERSION, client.genesis, client.tenant_id),
        ascii((options.has_redaction, sorted(options.names), options.encoding)),
        repr(options.min_confidence),
        *(options.question_model or "", *options.questions) * bool(options.questions),
    )


def _measure_size_kb(path: Path) -> int:
    try:
        return path.stat().st_size // 1000 + 1
    except OSError:
        return 1  # Its task reports the error.


async def _check_names_occur(
    paths: list[Path], options: ReviewOptions, progress: ProgressSink
) -> None:
    """A misspelled name would leave the intended one in the text, so nothing is sent before."""
    if not (missing_names := set(options.names)):
        return
    readable_paths = []

    def record_names(task: NameSearch, outcome: set[str] | str) -> bool:
        if not isinstance(outcome, str):
            readable_paths.append(task.path)
            missing_names.difference_update(outcome)
        progress.advance(1)
        return not missing_names

    progress.start_stage("Searching contracts for the names", total=len(paths))
    await run_tasks([NameSearch(path, options) for path in paths], None, record_names)
    if readable_paths and missing_names:
        raise RedactionError(
            f"--redact-name {min(missing_names)!r} occurs in no clause: check its spelling"
        )

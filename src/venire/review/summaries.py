"""The record of a finished review, with which a later run skips its file without parsing it."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec

from venire.files import InvalidFileError, read_json, write_file_atomically
from venire.protocol.encoding import Hash, Record
from venire.review.bundle import Bundle
from venire.review.document import hash_file
from venire.review.findings import Finding, list_warnings
from venire.review.outputs import OutputPaths
from venire.review.passages import list_passages


class Summary(Record, frozen=True):
    """It holds no text of the contract."""

    review_id: Hash
    model_id: Hash
    document_sha256: Hash
    clause_count: int
    guess_count: int
    unread_count: int
    category_counts: dict[str, int]
    warnings: list[str]
    # By question, in their order.
    passage_counts: tuple[int, ...] = ()


class StoredSummary(Record, frozen=True):
    summary: Summary
    # Covers whatever else than the file and the model determines the outputs.
    settings_hash: Hash
    output_hashes: tuple[Hash, ...]


def summarize_review(bundle: Bundle, findings: Sequence[Finding]) -> Summary:
    counts = Counter(item.question_index for item in list_passages(bundle))
    return Summary(
        review_id=bundle.compute_review_id(),
        model_id=bundle.list_certificates()[0].evidence.model_id,
        document_sha256=bundle.document.sha256,
        clause_count=len(findings),
        guess_count=sum(bool(finding.guesses) for finding in findings),
        unread_count=sum(finding.closest_label is None for finding in findings),
        category_counts=dict(Counter(item.category for item in findings if item.category)),
        warnings=list_warnings(findings),
        passage_counts=tuple(counts[index] for index in range(len(bundle.list_questions()))),
    )


def hash_outputs(paths: OutputPaths) -> tuple[bytes, ...]:
    return tuple(map(hash_file, (paths.bundle, paths.report, paths.spreadsheet, paths.rows)))


def store_summary(summary: Summary, settings_hash: bytes, paths: OutputPaths) -> StoredSummary:
    stored = StoredSummary(summary, settings_hash, hash_outputs(paths))
    write_file_atomically(paths.summary, msgspec.json.encode(stored))
    return stored


def load_summary(
    path: Path, paths: OutputPaths, settings_hash: bytes, model_id: str | None
) -> StoredSummary | None:
    """Return None unless the file at `path`, the settings and the outputs are all unchanged."""
    try:
        stored = read_json(paths.summary, StoredSummary)
        is_current = (
            stored.settings_hash == settings_hash
            and model_id in (None, stored.summary.model_id.hex())
            and path.is_file()
            and stored.summary.document_sha256 == hash_file(path)
            and stored.output_hashes == hash_outputs(paths)
        )
    except (InvalidFileError, OSError):
        return None
    return stored if is_current else None

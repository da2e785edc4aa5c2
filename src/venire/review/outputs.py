"""The names of a review's output files, and their writing."""

import hashlib
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from venire.files import lock_output, write_file_atomically
from venire.review.bundle import Bundle, read_bundle
from venire.review.document import Document, hash_file
from venire.review.errors import BundleError
from venire.review.findings import Finding, list_findings
from venire.review.report import render_report
from venire.review.spreadsheet import render_csv

BUNDLE_SUFFIX: Final = ".bundle.json"
# A file name has at most 255 bytes. An archived bundle has the longest suffix, of 29.
_MAX_STEM_SIZE_BYTES: Final = 255 - 29


class OutputPaths(NamedTuple):
    report: Path
    spreadsheet: Path
    bundle: Path
    checkpoint: Path
    # Only a room's contracts have these.
    rows: Path
    summary: Path


def get_output_paths(prefix: Path) -> OutputPaths:
    suffixes = (".html", ".csv", BUNDLE_SUFFIX, ".checkpoint.json", ".jsonl", ".summary.json")
    stem = _shorten_name(prefix.name)
    return OutputPaths(*(prefix.with_name(stem + suffix) for suffix in suffixes))


def _shorten_name(name: str) -> str:
    """Replace the end of a name above _MAX_STEM_SIZE_BYTES by a hash of the whole name."""
    if len(encoded_name := os.fsencode(name)) <= _MAX_STEM_SIZE_BYTES:
        return name
    tag = f"~{hashlib.sha256(encoded_name).hexdigest()[:16]}"
    while len(os.fsencode(name + tag)) > _MAX_STEM_SIZE_BYTES:
        name = name[:-1]
    return name + tag


def write_reports(
    bundle: Bundle,
    paths: OutputPaths,
    document: Document | None = None,
    *,
    min_confidence: float | None,
) -> list[Finding]:
    """Write the HTML and CSV forms of a verified bundle, and return its findings."""
    findings = list_findings(bundle, document, min_confidence=min_confidence)
    report = render_report(bundle, findings, document, min_confidence=min_confidence)
    write_file_atomically(paths.report, report)
    write_file_atomically(paths.spreadsheet, render_csv(findings, bundle.list_questions()))
    return findings


def store_review(
    bundle: Bundle,
    paths: OutputPaths,
    document: Document,
    *,
    is_reused: bool,
    handle_stored: Callable[[Bundle, list[Finding]], None] | None,
    min_confidence: float | None,
) -> None:
    """Write a verified bundle and its reports, and keep the files of any other review at `paths`.

    `is_reused` means that `bundle` was read from `paths`. Another command can have moved it since.
    No other command changes `paths` before `handle_stored` returns.
    """
    with lock_output(paths.bundle):
        if not (is_reused and _read_review_id(paths.bundle) == bundle.compute_review_id()):
            _archive_review(paths)
            write_file_atomically(paths.bundle, msgspec.json.encode(bundle))
        findings = write_reports(bundle, paths, document, min_confidence=min_confidence)
        if handle_stored:
            handle_stored(bundle, findings)


def _read_review_id(bundle_path: Path) -> bytes | None:
    try:
        return read_bundle(bundle_path).compute_review_id()
    except (FileNotFoundError, BundleError):
        return None


def _archive_review(paths: OutputPaths) -> None:
    """The files may be the only evidence for another document of the same name."""
    if paths.bundle.exists():
        infix = hash_file(paths.bundle).hex()[:16]
        for path in (paths.bundle, paths.report, paths.spreadsheet):
            with suppress(FileNotFoundError):
                path.rename(path.with_suffix(f".{infix}{path.suffix}"))

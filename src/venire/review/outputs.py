"""The names of a review's output files, and the writing of its reports."""

from pathlib import Path
from typing import Final, NamedTuple

from venire.files import write_file_atomically
from venire.review.bundle import Bundle
from venire.review.findings import Finding, list_findings
from venire.review.report import render_report
from venire.review.spreadsheet import render_csv

BUNDLE_SUFFIX: Final = ".bundle.json"


class OutputPaths(NamedTuple):
    report: Path
    spreadsheet: Path
    bundle: Path
    checkpoint: Path


def get_output_paths(prefix: Path) -> OutputPaths:
    suffixes = (".html", ".csv", BUNDLE_SUFFIX, ".checkpoint.json")
    return OutputPaths(*(prefix.with_name(prefix.name + suffix) for suffix in suffixes))


def write_reports(
    bundle: Bundle, paths: OutputPaths, *, min_confidence: float | None
) -> list[Finding]:
    """Write the HTML and CSV forms of a verified bundle, and return its findings."""
    findings = list_findings(bundle, min_confidence=min_confidence)
    report = render_report(bundle, findings, min_confidence=min_confidence)
    write_file_atomically(paths.report, report)
    write_file_atomically(paths.spreadsheet, render_csv(findings))
    return findings

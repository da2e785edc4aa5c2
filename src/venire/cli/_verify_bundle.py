"""`venire verify` for a review bundle."""

from collections import Counter
from pathlib import Path

import click

from venire.protocol.policy import decode_genesis
from venire.review.bundle import read_bundle, verify_bundle, verify_document
from venire.review.errors import BundleError
from venire.review.findings import list_findings, list_warnings
from venire.review.passages import list_passages
from venire.review.reading import REASONS


def verify_bundle_file(
    bundle_path: Path,
    *,
    genesis_path: Path,
    tenant_id: bytes | None,
    document_path: Path | None,
    report_directory: Path | None,
    min_confidence: float | None,
    model: str | None = None,
) -> None:
    if bundle_path == Path("-"):
        raise click.UsageError("Standard input can hold only answers, which need --log.")
    genesis = decode_genesis(genesis_path.read_bytes())
    try:
        bundle = verify_bundle(read_bundle(bundle_path), genesis, tenant_id=tenant_id, model=model)
        document = verify_document(bundle, document_path) if document_path else None
    except BundleError as error:
        hint = ". To verify answers, pass --log." if error.step == "format" else ""
        raise click.ClickException(f"{error}{hint}") from error
    if document_path:
        click.echo(f"Document  {bundle.document.name!r}")
        click.echo(f"SHA-256   {bundle.document.sha256.hex()}")
    else:
        # An equal hash would suggest that the clauses are that file's, which only the file shows.
        click.echo(f"Document  {bundle.document.name!r} (the submitter's claim, not checked)")
    click.echo(f"Review ID {bundle.compute_review_id().hex()}")
    click.echo(f"Tenant    {bundle.list_certificates()[0].tenant_id.hex()}")
    batches = bundle.summarize_batches()
    for description in dict.fromkeys(batch.format_model() for batch in batches):
        click.echo(f"Model     {description}")
    spans = " and ".join(sorted({str(batch.span) for batch in batches}))
    eligible_count = min(batch.eligible_count for batch in batches)
    click.echo(
        f"Draws     at least {eligible_count} eligible nodes, segments_per_committee {spans}"
    )
    has_struck_text = document is not None and document.clauses != bundle.list_clauses()
    document = None if has_struck_text else document
    findings = list_findings(bundle, document)
    if not (unproven_count := sum(not finding.is_proven for finding in findings)):
        click.echo(f"Verified all {len(findings)} clauses and their order.")
    if questions := bundle.list_questions():
        click.echo(
            f"Verified that {len(questions)} questions were asked about all clauses, and the "
            f"{len(list_passages(bundle))} passages that answer them."
        )
    kind_counts = Counter(item.kind for clause in bundle.clauses for item in clause.replacements)
    if kind_counts:
        counts = ", ".join(f"{kind} {count}" for kind, count in kind_counts.most_common())
        click.echo(f"The certified texts differ from them only by these replacements: {counts}.")
    if has_struck_text:
        click.echo(
            "The clauses are the file's, but include its struck text, which the bundle's release "
            "read as part of the contract. Review the file again."
        )
    elif document_path:
        click.echo(f"The hash and the clauses match {click.format_filename(document_path)}.")
    else:
        click.echo("The clauses were not compared with the original file: pass --document.")
    if bundle.reading and bundle.reading.omissions:
        reasons = {omission.reason for omission in bundle.reading.omissions}
        titles = (title for reason, title in REASONS.omissions.items() if reason in reasons)
        click.echo(f"The bundle lists omitted text: {', '.join(titles).lower()}.")
    for warning in list_warnings(findings):
        click.echo(warning)
    if report_directory:
        # Only this needs a dependency that a client install lacks.
        from venire.review.outputs import BUNDLE_SUFFIX, get_output_paths, write_reports

        # The document's name is the sender's choice, so it must not become a path.
        paths = get_output_paths(report_directory / bundle_path.name.removesuffix(BUNDLE_SUFFIX))
        write_reports(bundle, paths, document, min_confidence=min_confidence)
        click.echo(f"Wrote {click.format_filename(paths.report)} and its CSV.")
    if unproven_count:
        raise click.ClickException(f"{unproven_count} of {len(findings)} clauses are not proven")

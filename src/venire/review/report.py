"""The HTML form of a review."""

from collections.abc import Sequence
from datetime import UTC, datetime
from functools import cache

import jinja2

from venire.review.bundle import Bundle
from venire.review.categories import CATEGORIES, format_category, format_confidence
from venire.review.findings import Finding, list_warnings


def render_report(
    bundle: Bundle, findings: Sequence[Finding], *, min_confidence: float | None = None
) -> bytes:
    """Return a page without scripts or external resources. `bundle` must have been verified."""
    certificates = bundle.list_certificates()
    models = {batch.format_model(): batch for batch in bundle.summarize_batches()}
    manifests = [batch.manifest for batch in models.values()]
    categories: dict[str, list[Finding]] = {
        label: [] for manifest in manifests for label in manifest.labels
    }
    for finding in findings:
        if finding.category is not None:
            categories[finding.category].append(finding)
    time_ms = max(certificate.outcome.header.time_ms for certificate in certificates)
    page = _load_template().render(
        document=bundle.document,
        review_id=bundle.compute_review_id(),
        network_id=certificates[0].outcome.header.network_id,
        tenant_id=certificates[0].tenant_id,
        models=list(models),
        unreliable_labels={
            label
            for batch in models.values()
            for label in CATEGORIES.unreliable_labels.get(batch.model_id.hex(), ())
        },
        certified_at=datetime.fromtimestamp(time_ms / 1000, UTC),
        findings=findings,
        found_categories={label: items for label, items in categories.items() if items},
        other_labels=[label for label, items in categories.items() if not items],
        candidates=_select_candidates(findings),
        warnings=list_warnings(findings),
        redactions=[
            (finding, bundle.replies[finding.clause_number - 1].text)
            for finding in findings
            if finding.clause.replacements
        ],
        min_confidence=manifests[0].min_confidence if min_confidence is None else min_confidence,
        has_custom_threshold=min_confidence is not None,
    )
    return page.encode()


def _select_candidates(findings: Sequence[Finding]) -> dict[str, Finding]:
    """Return for each label that is no clause's category its best clause, or else a heading."""
    found_labels = {finding.category for finding in findings}
    return {
        finding.closest_label: finding
        for finding in sorted(findings, key=lambda item: (not item.is_heading, item.confidence))
        if finding.confidence >= CATEGORIES.min_candidate_confidence
        and finding.is_proven
        and finding.closest_label is not None
        and finding.closest_label not in found_labels
        and (finding.heading_category or not finding.is_heading)
    }


@cache
def _load_template() -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("venire.review"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters["category"] = format_category
    environment.filters["confidence"] = format_confidence
    return environment.get_template("report.html")

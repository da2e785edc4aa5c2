"""The HTML form of a review."""

from base64 import b64encode
from collections.abc import Sequence
from datetime import UTC, datetime
from functools import cache

import jinja2

from venire.review.bundle import Bundle
from venire.review.categories import CATEGORIES, format_category, format_confidence
from venire.review.document import Document
from venire.review.findings import Finding, get_reading, list_warnings
from venire.review.passages import list_passages
from venire.review.reading import REASONS, PageImage


def render_report(
    bundle: Bundle,
    findings: Sequence[Finding],
    document: Document | None = None,
    *,
    min_confidence: float | None = None,
) -> bytes:
    """Return a page without scripts or external resources. `bundle` must have been verified.

    Only `document`, which must have its clauses, has the images of pages.
    """
    certificates = bundle.list_certificates()
    models = {batch.format_model(): batch for batch in bundle.summarize_batches()}
    manifests = [batch.manifest for batch in models.values()]
    categories: dict[str, list[Finding]] = {label: [] for label in manifests[0].labels}
    for finding in findings:
        if finding.category is not None:
            categories[finding.category].append(finding)
    time_ms = max(certificate.outcome.header.time_ms for certificate in certificates)
    reading, passages = get_reading(bundle, document), list_passages(bundle)
    page = load_template("report.html").render(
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
        questions=[
            (text, [item for item in passages if item.question_index == index])
            for index, text in enumerate(bundle.list_questions())
        ],
        found_categories={label: items for label, items in categories.items() if items},
        other_labels=[label for label, items in categories.items() if not items],
        candidates=_select_candidates(findings),
        omissions=reading
        and {
            reason: items
            for reason in REASONS.omissions
            if (items := [item for item in reading.omissions if item.reason == reason])
        },
        omission_titles=REASONS.omissions,
        guess_groups=(
            guess_groups := _group_guesses(findings, document.images if document else ())
        ),
        group_numbers={
            finding.clause_number: number
            for number, (_, items) in reversed(list(enumerate(guess_groups, start=1)))
            for finding in items
        },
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


def _group_guesses(
    findings: Sequence[Finding], images: Sequence[PageImage]
) -> list[tuple[PageImage | None, list[Finding]]]:
    """Return each image with its findings, and then the guessed findings without one."""
    groups: list[tuple[PageImage | None, list[Finding]]] = [
        (image, [findings[index] for index in image.clause_indices]) for image in images
    ]
    indices = {index for image in images for index in image.clause_indices}
    others = [item for index, item in enumerate(findings) if item.guesses and index not in indices]
    return [*groups, (None, others)] if others else groups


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
def load_template(name: str) -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("venire.review"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters["base64"] = lambda content: b64encode(content).decode()
    environment.filters["category"] = format_category
    environment.filters["confidence"] = format_confidence
    return environment.get_template(name)

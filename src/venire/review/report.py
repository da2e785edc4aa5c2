"""The HTML form of a review."""

from collections.abc import Sequence
from datetime import UTC, datetime
from functools import cache
from typing import Final

import jinja2

from venire.protocol.epochs import EpochHistory
from venire.review.bundle import Bundle
from venire.review.findings import Finding
from venire.review.omissions import list_omissions

# The summary links a category that was not identified to its closest clause of at least this
# confidence. With the shipped model about half of these links are right.
_MIN_CANDIDATE_CONFIDENCE: Final = 0.5
# The shipped model's labels that do not read well with spaces for underscores.
_CATEGORY_TITLES: Final = {
    "anti_assignment": "Anti-assignment",
    "ip_ownership_assignment": "IP ownership assignment",
    "joint_ip_ownership": "Joint IP ownership",
    "non_compete": "Non-compete",
    "post_termination_services": "Post-termination services",
    "revenue_profit_sharing": "Revenue or profit sharing",
    "rofr_rofo_rofn": "Right of first refusal, offer or negotiation",
}


def render_report(bundle: Bundle, findings: Sequence[Finding], *, min_confidence: float) -> bytes:
    """Return a page without scripts or external resources. `bundle` must have been verified."""
    certificates = bundle.list_certificates()
    epochs = EpochHistory({record.epoch: record for record in bundle.epochs}.get)
    model_epochs = {item.evidence.model_id: item.draw.header.epoch for item in certificates}
    categories: dict[str, list[Finding]] = {
        label: []
        for model_id, epoch in model_epochs.items()
        for label in epochs.get_epoch(epoch).manifests[model_id].labels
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
        model_ids=list(model_epochs),
        certified_at=datetime.fromtimestamp(time_ms / 1000, UTC),
        findings=findings,
        found_categories={label: items for label, items in categories.items() if items},
        other_labels=[label for label, items in categories.items() if not items],
        candidates=_select_candidates(findings),
        omissions=list_omissions(bundle.list_clauses()),
        min_confidence=min_confidence,
    )
    return page.encode()


def _select_candidates(findings: Sequence[Finding]) -> dict[str, Finding]:
    """Return by label the most confident clause that has it as its closest label."""
    return {
        finding.closest_label: finding
        for finding in sorted(findings, key=lambda finding: finding.confidence)
        if finding.confidence >= _MIN_CANDIDATE_CONFIDENCE and not finding.is_heading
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
    environment.filters["category"] = _format_category
    return environment.get_template("report.html")


def _format_category(label: str) -> str:
    return _CATEGORY_TITLES.get(label, label[:1].upper() + label[1:].replace("_", " "))

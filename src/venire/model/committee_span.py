"""The committee span that a model gets by default, and what each span costs."""

from typing import Final, Literal

from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.manifest import ModelManifest
from venire.protocol.policy import Policy

# A worker, and the quorum of a large pool in which no checker is absent.
_NODES_PER_COMMITTEE: Final = 34
# The mean of CUAD's clauses.
_CLAUSE_SIZE_BYTES: Final = 350


def get_default_span(manifest: ModelManifest) -> Literal[1, 6]:
    """An imported model's activations are too large to send at every boundary."""
    return 6 if manifest.profile else 1


def estimate_egress_bytes(manifest: ModelManifest, span: int) -> int:
    """Return the uncompressed inputs that a gateway sends for one clause, without caches."""
    boundary_count = SEGMENT_COUNT // span - 1
    activation_size = manifest.estimate_activation_size(_CLAUSE_SIZE_BYTES)
    return _NODES_PER_COMMITTEE * (_CLAUSE_SIZE_BYTES + boundary_count * activation_size)


def describe_span_cost(manifest: ModelManifest, span: int) -> str:
    def describe_span(value: int) -> str:
        macs = value * manifest.estimate_segment_macs(_CLAUSE_SIZE_BYTES)
        return (
            f"{estimate_egress_bytes(manifest, value) / 1e3:,.0f} kB to "
            f"{_NODES_PER_COMMITTEE * SEGMENT_COUNT // value} nodes, which each run "
            f"{macs / 1e6:,.0f} million multiply-accumulates"
        )

    other_span = 1 if span == SEGMENT_COUNT else SEGMENT_COUNT
    return (
        f"At span {span}, a gateway sends for a typical clause about {describe_span(span)}. "
        f"At span {other_span} it would be {describe_span(other_span)}."
    )


def describe_imported_spans(policy: Policy) -> list[str]:
    """Return one line for each imported model of a new network, whose models all have names."""
    manifests = {manifest.compute_model_id(): manifest for manifest in policy.models}
    return [
        f"{settings.name}: {describe_span_cost(manifest, settings.segments_per_committee)}"
        for settings in policy.model_settings
        if (manifest := manifests[settings.model_id]).profile
    ]

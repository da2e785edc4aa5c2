"""A request as the executor sees it, and the limits of one batch."""

from dataclasses import dataclass
from typing import Final

from venire.protocol.limits import (
    MAX_BATCH_RESULT_SIZE_BYTES,
    MAX_BATCH_SIZE,
    MAX_BATCH_TEXT_SIZE_BYTES,
    SEGMENT_COUNT,
)
from venire.protocol.manifest import ModelManifest
from venire.protocol.messages import MAX_TASK_DATA_SIZE_BYTES

# Costs are milliseconds per segment on a reference core: see journal/version-2-measurements.md.
# Only their ratios matter, because `latency` measures the real pool.
TASK_OVERHEAD_MS: Final = 0.7
_MACS_PER_MS: Final = 150e6
_BYTES_PER_MS: Final = 200e3
# A larger batch would save under 6% of its cost, and delay every request in it.
FULL_BATCH_COST_MS: Final = 16 * TASK_OVERHEAD_MS
# A waiting request is shed or bound after this share of its time. The rest is left for the log.
UNBOUND_TIME_SHARE: Final = 0.9


@dataclass(slots=True, eq=False, kw_only=True)
class Request:
    key: bytes
    salt: bytes
    input_commitment: bytes
    text: bytes
    model_id: bytes
    deadline_ms: int  # In log time.
    tenant_id: bytes = b""
    is_bulk: bool = False
    # A bulk item that can be shed. It follows those of its call that are bound on arrival.
    is_behind_backlog: bool = False
    # The executor sets these fields.
    arrival_time_ms: float = 0.0
    cost_ms: float = 0.0
    is_active: bool = True
    is_demoted: bool = False  # To the background, because its tenant had a backlog.


def estimate_cost_ms(manifest: ModelManifest, text_size_bytes: int) -> float:
    """Return a request's mean cost per segment.

    It is at least the request's share of each protocol limit, so that requests whose costs sum
    to FULL_BATCH_COST_MS or less always fit one task, one claim and one log entry.
    """
    inner_count = SEGMENT_COUNT - 1
    size_bytes = text_size_bytes + inner_count * manifest.estimate_activation_size(text_size_bytes)
    compute_ms = manifest.estimate_segment_macs(text_size_bytes) / _MACS_PER_MS
    limit_share = max(
        1 / (MAX_BATCH_SIZE + 0.5),
        text_size_bytes / MAX_BATCH_TEXT_SIZE_BYTES,
        compute_max_output_size(manifest, text_size_bytes) / MAX_TASK_DATA_SIZE_BYTES,
        manifest.compute_max_result_size(text_size_bytes) / MAX_BATCH_RESULT_SIZE_BYTES,
    )
    return max(
        compute_ms + size_bytes / SEGMENT_COUNT / _BYTES_PER_MS, limit_share * FULL_BATCH_COST_MS
    )


def compute_max_output_size(manifest: ModelManifest, text_size_bytes: int) -> int:
    """Return the most bytes that any segment can return for one text."""
    return max(
        manifest.compute_max_activation_size(text_size_bytes),
        manifest.compute_max_result_size(text_size_bytes),
    )

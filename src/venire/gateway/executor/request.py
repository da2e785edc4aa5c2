"""A request as the executor sees it, and its cost."""

from dataclasses import dataclass, field
from itertools import count
from typing import Final

from venire.protocol.limits import (
    MAX_BATCH_RESULT_SIZE_BYTES,
    MAX_BATCH_SIZE,
    MAX_BATCH_TEXT_SIZE_BYTES,
    MAX_CERTIFIED_BATCH_SIZE,
    SEGMENT_COUNT,
)
from venire.protocol.manifest import ModelManifest
from venire.protocol.messages import MAX_TASK_DATA_SIZE_BYTES

# A cost is the milliseconds that the pool's median node spends on one segment. These figures are
# those of a reference core (journal/version-2-measurements.md), and `loads` measures the pool's.
TASK_OVERHEAD_MS: Final = 0.7
REFERENCE_MACS_PER_MS: Final = 150e6
_BYTES_PER_MS: Final = 200e3
# The least cost of a batch that reaches a limit of the protocol. Its overhead is then 6%.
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
    # The log position of the gateway's latest header at the admission. A later void erases it.
    admitted_position: int = 0
    is_bulk: bool = False
    # A bulk item that can be shed. It follows those of its call that are bound on arrival.
    is_behind_backlog: bool = False
    # Batches keep this order, as `Accept` entries do, so a replica applies whole runs of outcomes.
    sequence_number: int = field(default_factory=count().__next__)
    # The executor sets these fields.
    arrival_time_ms: float = 0.0
    segment_macs: int = 0
    reference_ms: float = 0.0  # The time of one segment's arithmetic on the reference core.
    cost_ms: float = 0.0
    # Requests whose shares sum to 1 or less fit one task, one claim and one log entry.
    batch_share: float = 0.0
    is_active: bool = True
    is_demoted: bool = False  # Whether it has been part of a backlog.

    def set_cost(self, manifest: ModelManifest, slowdown: float, rules_version: int = 3) -> None:
        """`slowdown` is the pool's, against the reference core."""
        text_size = len(self.text)
        size_bytes = text_size + (SEGMENT_COUNT - 1) * manifest.estimate_activation_size(text_size)
        self.segment_macs = manifest.estimate_input_macs(self.text)
        self.reference_ms = self.segment_macs / REFERENCE_MACS_PER_MS
        output_share = max(
            compute_max_output_size(manifest, text_size) / MAX_TASK_DATA_SIZE_BYTES,
            manifest.compute_max_result_size(text_size) / MAX_BATCH_RESULT_SIZE_BYTES,
        )
        text_share = text_size / MAX_BATCH_TEXT_SIZE_BYTES
        self.batch_share = max(1 / (MAX_BATCH_SIZE + 0.5), text_share, output_share)
        self.cost_ms = max(
            slowdown * self.reference_ms + size_bytes / SEGMENT_COUNT / _BYTES_PER_MS,
            self.batch_share * FULL_BATCH_COST_MS,
        )
        # A batch of several `Bind` entries costs less per request, but takes longer.
        if self.is_bulk and rules_version >= 4:
            text_share *= MAX_BATCH_SIZE / MAX_CERTIFIED_BATCH_SIZE
            self.batch_share = max(1 / (MAX_CERTIFIED_BATCH_SIZE + 0.5), text_share, output_share)


def compute_max_output_size(manifest: ModelManifest, text_size_bytes: int) -> int:
    """Return the most bytes that any segment can return for one text."""
    return max(
        manifest.compute_max_activation_size(text_size_bytes),
        manifest.compute_max_result_size(text_size_bytes),
    )

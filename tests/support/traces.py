"""Batch traces for tests of their consumers."""

from venire.gateway.executor.effects import STAGE_NAMES
from venire.gateway.monitoring.traces import BatchTrace

MODEL_ID = bytes(32)


def build_trace(**fields):
    """A field that is named after a stage sets its duration. The default is 10 ms."""
    stages_ms = {stage: fields.pop(stage, 10) for stage in STAGE_NAMES}
    defaults = {
        "sequence": 1,
        "time_ms": 0,
        "model_id": MODEL_ID,
        "is_background": False,
        "request_count": 1,
        "commit_count": 1,
        "max_queue_ms": stages_ms["queue"],
        "half_votes_ms": 1,
        "most_votes_ms": 1,
        "last_vote": "slow_member",
        "committee_count": 6,
        "signer_count": 180,
        "skipped_count": 12,
        "unused_count": 18,
        "abandoned_count": 0,
        "worker_count": 12,
        "excluded_count": 0,
    }
    return BatchTrace(stages_ms=stages_ms, total_ms=sum(stages_ms.values()), **defaults | fields)

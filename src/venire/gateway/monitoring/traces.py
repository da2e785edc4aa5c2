"""The document of `/v1/batches`: where each recent batch spent its time and its executions."""

from typing import Final

from msgspec import Struct

from venire.gateway.executor.effects import LastVote

TRACE_WINDOW_S: Final = 10
# A trace has about 500 bytes of JSON, so a page stays near 1 MB.
MAX_TRACE_COUNT: Final = 2_048


class BatchTrace(Struct, frozen=True, kw_only=True, gc=False):
    sequence: int  # Counts the batches that this gateway process has settled.
    time_ms: int  # Of the settlement, by the gateway's wall clock.
    model_id: bytes
    is_background: bool
    request_count: int
    commit_count: int
    stages_ms: dict[str, float]  # The queue's is the mean over the requests.
    total_ms: float
    max_queue_ms: float
    # From the draw until half and 90% of the quorums' votes had arrived. The last ends "check".
    half_votes_ms: float
    most_votes_ms: float
    last_vote: LastVote
    committee_count: int
    # The tasks of all committees. Skipped ones rank before a quorum's last signer, unused ones
    # after it, and abandoned ones belong to earlier commits.
    signer_count: int
    skipped_count: int
    unused_count: int
    abandoned_count: int
    worker_count: int
    excluded_count: int  # Roster members outside the eligible set.


class TracePage(Struct, frozen=True, kw_only=True):
    traces: list[BatchTrace]  # Of the last TRACE_WINDOW_S, newest first.
    excluded: bytes  # The newest batch's little-endian bitmap of invite indices.

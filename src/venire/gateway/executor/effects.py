"""What the executor asks its driver to do. Any effect may be lost; none may be altered."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Final, Literal, TypeAlias

from venire.gateway.executor.announcements import BatchAnnouncement
from venire.protocol.entries import Entry
from venire.protocol.messages import Task

STAGE_NAMES: Final = ("queue", "execute", "draw", "check", "verify", "settle")

# Why the last needed vote of a batch came when it did:
#   slow_member        an initial member replied before its timeout
#   late_member        an initial member replied after its timeout
#   extension          the member was asked after the draw's first tasks
#   invalid_signature  an earlier quorum held an invalid signature
LastVote: TypeAlias = Literal["slow_member", "late_member", "extension", "invalid_signature"]


@dataclass(frozen=True, slots=True)
class SendTask:
    """The driver calls `Executor.handle_cached_delivery` if it uses a cache for any recipient."""

    task: Task
    public_keys: list[bytes]


@dataclass(frozen=True, slots=True)
class CancelTask:
    task_id: int
    public_keys: list[bytes]


@dataclass(frozen=True, slots=True)
class SendPings:
    """The driver passes each answer to `Executor.handle_ping_reply`."""

    public_keys: list[bytes]


@dataclass(frozen=True, slots=True)
class PrepareInputs:
    """About `recipient_count` checkers will get the inputs of `task` after the batch's draw."""

    task: Task
    recipient_count: int


@dataclass(frozen=True, slots=True)
class AnnounceBatch:
    """The other gateways' drivers pass it to `Executor.handle_announcement`."""

    announcement: BatchAnnouncement


@dataclass(frozen=True, slots=True)
class BindRequests:
    """The round of their `Accept` tells a light gateway that another one has settled them."""

    request_keys: list[bytes]


@dataclass(frozen=True, slots=True)
class AppendEntry:
    """The driver calls `Executor.handle_append_failure` if the append is not confirmed."""

    entry: Entry
    payload: bytes = b""


@dataclass(frozen=True, slots=True)
class RunJob:
    """The driver passes the pure `function(*arguments)` to `Executor.handle_job_result`."""

    job_id: int
    function: Callable[..., Any]
    arguments: tuple[Any, ...]


@dataclass(frozen=True, slots=True, kw_only=True)
class BatchReport:
    """Measurements of a settled batch, which `monitoring.batches` aggregates."""

    model_id: bytes
    is_background: bool
    request_count: int
    commit_count: int
    # By the members of STAGE_NAMES. The queue's is the mean over the requests.
    stage_durations_ms: dict[str, float]
    max_queue_ms: float
    worker_task_count: int
    abandoned_task_count: int  # Sent to the committees of earlier commits.
    # The remaining fields describe the commit that settled.
    excluded: bytes
    vote_times_ms: list[float]  # From the draw to each vote of every quorum, in any order.
    last_vote: LastVote
    # Per committee. Skipped members were asked, and rank before the last signer.
    asked_counts: list[int]
    signer_counts: list[int]
    skipped_counts: list[int]


Effect: TypeAlias = (
    SendTask
    | CancelTask
    | SendPings
    | PrepareInputs
    | AnnounceBatch
    | BindRequests
    | AppendEntry
    | RunJob
    | BatchReport
)

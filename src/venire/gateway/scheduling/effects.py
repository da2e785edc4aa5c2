"""What the scheduler asks its driver to do. Any effect may be lost; none may be altered."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeAlias

from venire.protocol.entries import Entry
from venire.protocol.messages import Task


@dataclass(frozen=True, slots=True)
class SendTask:
    task: Task
    public_keys: list[bytes]


@dataclass(frozen=True, slots=True)
class AppendEntry:
    """The driver calls `Scheduler.handle_append_failure` if the append is not confirmed."""

    entry: Entry
    payload: bytes = b""


@dataclass(frozen=True, slots=True)
class RunJob:
    """The driver passes `function(*arguments)` to `Scheduler.handle_job_result`."""

    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    handle_result: Callable[[Any], None]


@dataclass(frozen=True, slots=True)
class FlushAccepts:
    """A batch has started, so the `Accept` entries of its requests must not wait any longer."""


@dataclass(frozen=True, slots=True, kw_only=True)
class BatchReport:
    """Measurements of a settled batch. Stages are queue, execute, draw, check, verify, settle."""

    request_count: int
    commit_count: int
    stage_durations_ms: dict[str, float]
    # Per segment, for the commit that settled.
    asked_counts: list[int]
    signer_counts: list[int]


Effect: TypeAlias = SendTask | AppendEntry | RunJob | FlushAccepts | BatchReport

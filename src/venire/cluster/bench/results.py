"""The files of a results directory. A file's suffix is the name of its type."""

import secrets
from collections import defaultdict
from collections.abc import Iterable, Iterator
from enum import IntEnum
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from venire.cluster.bench.schedule import Schedule
from venire.errors import VenireError
from venire.gateway.monitoring.traces import BatchTrace


class BenchError(VenireError):
    """The benchmark cannot run, or its results are unreadable."""


class Outcome(IntEnum):
    TIMEOUT = 0
    CERTIFIED = 1
    REFUSED = 2
    REJECTED = 3  # HTTP 429.
    ERROR = 4  # Any other 4xx status.


class Result(Struct, kw_only=True):
    version: Literal[1] = 1


class Samples(Result, kw_only=True):
    """One load process's requests, in the order of their scheduled offsets."""

    schedule: Schedule
    offsets_s: list[float]
    # From the scheduled time to the first write to a connection, and to the outcome.
    lags_s: list[float]
    latencies_s: list[float]
    outcomes: bytes
    retry_count: int
    is_background: bool = False
    # The part of each lag before the request had to wait for a connection. Empty for bulk calls.
    loop_lags_s: list[float] = []


class BulkResult(Result, kw_only=True):
    request_count: int
    certified_count: int
    start_s: float
    duration_s: float


class Replies(Result, kw_only=True):
    # The submitted request ID, the submitted text and the body of the 200 response.
    items: list[tuple[str, str, bytes]]


class GatewayCounters(Result, kw_only=True):
    # At each phase boundary, the cumulative counters of each gateway that responded.
    snapshots: list[dict[str, dict[str, float]]]


class ExcludedSample(NamedTuple):
    offset_s: float  # Of the commit.
    bitmap: bytes


class GatewayTraces(Result, kw_only=True):
    traces: list[BatchTrace]
    excluded_samples: list[ExcludedSample]


class MachineUsage(Result, kw_only=True):
    # Cumulative CPU seconds at each phase boundary, by role and by state of the machine.
    role_cpu_s: list[dict[str, float]]
    machine_cpu_s: list[dict[str, float]]
    name: str = ""
    roles: tuple[str, ...] = ()  # Except "node".
    node_count: int = 0
    mean_vote_count: float = 0.0  # Of the honest nodes that ran throughout.
    core_count: int = 0
    # What the honest nodes of an emulated pool can run, without the paused share.
    emulated_segments_per_s: float = 0.0


class UnitCosts(Struct, kw_only=True):
    """CPU times with all cores busy, and the mean sizes of one request."""

    # Of one segment of one request.
    dot_products_s: float
    kernel_s: float
    root_s: float
    decryption_s_per_byte: float
    transfer_s_per_byte: float  # At both ends.
    signature_s: float
    verification_s: float  # Of all signatures of a batch.
    text_size_bytes: float
    activation_size_bytes: float  # Compressed.


class MachineCosts(Result, kw_only=True):
    name: str
    model_id: bytes
    span: int
    units: UnitCosts


class NodeSummary(Struct, kw_only=True):
    name: str
    public_key: bytes
    strategy: str | None
    # None unless the node ran from the start of the run to its end.
    vote_count: int | None
    # Each (segment index, input root) for which it signed a wrong output.
    forgeries: set[tuple[int, bytes]]
    pauses_s: list[tuple[float, float]] = []  # The offsets of each pause's start and end.


class NodeActivity(Result, kw_only=True):
    nodes: list[NodeSummary]
    pss_sizes_bytes: list[int]
    start_duration_s: float | None

    def list_honest_vote_counts(self) -> list[int]:
        counts = (node.vote_count for node in self.nodes if not node.strategy)
        return [count for count in counts if count is not None]


class FaultCounts(Result, kw_only=True):
    counts: dict[str, int]


class CheckResult(Result, kw_only=True):
    counts: dict[str, int]
    violations: list[str]
    unevicted_names: list[str]
    invite_indices: dict[bytes, int] = {}  # Of the directory's nodes, by public key.


ResultT = TypeVar("ResultT", bound=Result)


def save_result(directory: Path, result: Result, *, file_stem: str | None = None) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / f"{file_stem or secrets.token_hex(8)}.{type(result).__name__}"
    path.write_bytes(msgspec.msgpack.encode(result))


def iterate_results(directories: Iterable[Path], result_type: type[ResultT]) -> Iterator[ResultT]:
    for directory in directories:
        for path in sorted(directory.glob(f"*.{result_type.__name__}")):
            try:
                yield msgspec.msgpack.decode(path.read_bytes(), type=result_type)
            except msgspec.DecodeError as error:
                raise BenchError(f"cannot read {path}: {error}") from error


def save_replies(directory: Path, items: Iterable[tuple[float, str, str, bytes]]) -> None:
    """Store (offset, request ID, text, body) `items` in one subdirectory per second.

    A batch's replies arrive together, so the process that checks one subdirectory verifies their
    common evidence once, whichever load processes received them.
    """
    groups = defaultdict(list)
    for offset_s, request_id, text, body in items:
        groups[int(offset_s)].append((request_id, text, body))
    for second, group in groups.items():
        save_result(directory / "replies" / f"{second:06}", Replies(items=group))


def list_reply_directories(directory: Path) -> list[Path]:
    return sorted(directory.glob("replies/*"))

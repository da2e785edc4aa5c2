"""The files of a history: what clients sent and received, and what a scenario did and expects.

Times are offsets in seconds from `Session.start_time_s`, on the monotonic clock. Each request ID
belongs to one process, so the calls for an ID are ordered by a single clock.
"""

import time
from hashlib import sha256
from pathlib import Path
from typing import Final, Literal, TypeAlias

from msgspec import Struct, field

from venire.cluster.bench.results import Result
from venire.errors import VenireError

# The status of a call that failed, timed out or was cancelled. It may still take effect.
NO_RESPONSE: Final = 0
MODEL_READINESS_PATH: Final = "/v2/models/venire/ready"
GENESIS_NAME: Final = "genesis.json"
# The replies of one interval share batches, whose evidence one process then verifies once.
CHUNK_INTERVAL_S: Final = 2
# A scenario starts after this much load.
WARM_UP_S: Final = 5.0

ExpectationKind: TypeAlias = Literal[
    "delay",
    "overload delay",
    "isolation",
    "resumption",
    "service",
    "refusal",
    "outage",
    "takeover",
    "ready",
    "unready",
    "live",
    "model ready",
    "model unready",
    "monitoring",
]


class ChaosError(VenireError):
    """A fault test cannot run, or its history is incomplete."""


class Call(Struct, kw_only=True, array_like=True, gc=False):
    """One HTTP exchange about one request ID."""

    start_s: float
    end_s: float = 0.0
    gateway_url: str
    tenant_id: bytes
    request_id: str
    # Both are None for a GET.
    text_hash: bytes | None = None
    deadline_ms: int | None = None
    # Whether it is part of the reads that follow the load.
    is_final: bool = False
    status: int = NO_RESPONSE
    content_type: str = ""
    has_retry_after: bool = False
    body_hash: bytes = b""
    # Whether the body is one line of a bulk response, which has no headers of its own.
    is_bulk_line: bool = False


class Operation(Struct, array_like=True, gc=False):
    """A blocking request with failover, from its scheduled time to its outcome or timeout."""

    start_s: float
    end_s: float
    request_id: str
    is_certified: bool


class Probe(Struct, array_like=True, gc=False):
    start_s: float
    end_s: float
    name: str
    path: str
    status: int


class Chunk(Result, kw_only=True):
    calls: list[Call] = field(default_factory=list)
    operations: list[Operation] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    # Each distinct body is stored once, with the first call that received it.
    bodies: dict[bytes, bytes] = field(default_factory=dict)


class Session(Result, kw_only=True):
    """Written by a load process when it has finished."""

    start_time_s: float  # Unix time.
    # The start of each of its request IDs and texts.
    id_prefix: str
    # The gateways from which it tried to read every ID after the load.
    live_gateway_urls: list[str]


class Fault(Struct):
    description: str
    start_s: float
    end_s: float


class Expectation(Struct):
    """What clients must observe in a window, given the faults that were in force."""

    kind: ExpectationKind
    description: str
    start_s: float
    end_s: float
    # Process names for probes, or request IDs for a takeover.
    subjects: tuple[str, ...] = ()


class Timeline(Result, kw_only=True):
    faults: list[Fault] = field(default_factory=list)
    expectations: list[Expectation] = field(default_factory=list)
    # Processes that exited by themselves or did not recover.
    failures: list[str] = field(default_factory=list)


class Clock:
    def __init__(self, start_time_s: float) -> None:
        self.start_time_s = start_time_s
        self._origin_s = time.monotonic() - (time.time() - start_time_s)

    def measure_offset(self) -> float:
        return time.monotonic() - self._origin_s


def hash_content(content: bytes) -> bytes:
    return sha256(content).digest()[:16]


def get_chunk_directory(directory: Path, offset_s: float) -> Path:
    return directory / "calls" / f"{int(offset_s // CHUNK_INTERVAL_S):06}"


def list_chunk_directories(directory: Path) -> list[Path]:
    return sorted(directory.glob("calls/*"))

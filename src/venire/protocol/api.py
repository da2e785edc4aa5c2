"""The bodies and limits of a gateway's HTTP API, apart from `Reply`."""

import ipaddress
import re
from typing import Annotated, Final, Literal, TypeAlias

from msgspec import Meta, Struct

from venire.errors import VenireError
from venire.protocol.encoding import Hash, Uint
from venire.protocol.entries import ChangeTenants, LoggedEntry, PublicEntry
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import (
    MAX_DEADLINE_MS,
    MAX_QUERY_SIZE_BYTES,
    MAX_REQUEST_ID_SIZE_BYTES,
    MAX_TEXT_SIZE_BYTES,
)
from venire.protocol.manifest import ModelManifest
from venire.protocol.policy import Policy

MAX_BULK_REQUEST_COUNT: Final = 1_000
# Decoding a body of this size blocks a gateway's loop for several milliseconds.
MAX_BULK_BODY_SIZE_BYTES: Final = 1024 * 1024
DEFAULT_BULK_DEADLINE_MS: Final = 600_000
# Records per response of the public log.
MAX_LOG_PAGE_SIZE: Final = 1_024


class InvalidRequestError(VenireError):
    """A request is outside the API's limits, so it was not submitted."""


class InvalidApiKeyError(VenireError):
    """A string does not have the form of an API key."""


class Submission(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    request_id: str
    text: str
    deadline_ms: int | None = None
    model: str | None = None  # A name, or an ID in hex. The default is the tenant's.
    query: str | None = None
    truncate: bool = False

    def get_input(self) -> ModelInput:
        return ModelInput(self.text, self.query, self.truncate)

    def check_limits(self) -> None:
        check_request_id(self.request_id)
        _check_size("text", self.text, MAX_TEXT_SIZE_BYTES)
        if self.query is not None:
            _check_size("query", self.query, MAX_QUERY_SIZE_BYTES)
        if self.deadline_ms is not None and not 1 <= self.deadline_ms <= MAX_DEADLINE_MS:
            raise InvalidRequestError(f"deadline_ms must be between 1 and {MAX_DEADLINE_MS}")


class BulkSubmission(Struct, frozen=True, forbid_unknown_fields=True):
    requests: Annotated[list[Submission], Meta(min_length=1, max_length=MAX_BULK_REQUEST_COUNT)]


class Problem(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """An RFC 9457 error. In a bulk response, `index` and `request_id` identify its item."""

    type: str
    title: str
    status: int
    detail: str
    index: int | None = None
    request_id: str | None = None
    # Repeats `detail` where Open Inference Protocol and OpenAI clients read it.
    error: str | dict[str, str] | None = None
    ready: bool | None = None  # False on a readiness route of the Open Inference Protocol.


class ModelDescription(Struct, frozen=True, kw_only=True):
    """A superset of OpenAI's model object."""

    id: str  # The name, or `model_id` for a model without one.
    model_id: str
    is_default: bool
    segments_per_committee: int
    manifest: ModelManifest
    object: str = "model"
    created: int = 0
    owned_by: str = "venire"


class ModelList(Struct, frozen=True):
    data: list[ModelDescription]
    object: str = "list"


class MonthlyUsage(Struct, frozen=True):
    tenant: str
    tenant_id: str
    month: str  # YYYY-MM in UTC.
    request_count: int
    text_size_bytes: int
    # Both totals, by the gateway that counted them, on whose word they rest.
    by_gateway: dict[str, tuple[int, int]]


class UsageReport(Struct, frozen=True):
    usage: list[MonthlyUsage]


class AppliedEntry(Struct, frozen=True):
    """The entry is part of the ledger as of `round`."""

    round: int


class SweepProgress(Struct, frozen=True, array_like=True):
    """Of the tenants as of `round`, each erasure with a later cutoff than this one is complete."""

    round: Uint
    incomplete_cutoff_ms: Uint  # 0 if all are complete.

    def covers_erasure(self, round_number: int, cutoff_ms: int) -> bool:
        return self.round >= round_number and self.incomplete_cutoff_ms < cutoff_ms


class GatewayProgress(Struct, frozen=True, kw_only=True):
    name: str
    # No process of the gateway serves stored data or accepts API keys as of an earlier round.
    round: Uint
    sweep: SweepProgress | None = None  # None if no archive of the gateway can erase.
    # Always None here, so that the `admin erase` of 0.4.0, which voids nothing, cannot succeed.
    erased_round: Uint | None = None


class StoredTenants(Struct, frozen=True):
    name: str
    # The latest change of the tenants and its round, or None and 0.
    round: Uint
    entry: ChangeTenants | None
    # Without an entry: the encrypted tenants of the gateways' files.
    file_record: bytes
    # Of the gateway's secrets, by generation.
    secret_fingerprints: list[bytes] = []


class RevocationLists(Struct, frozen=True, forbid_unknown_fields=True):
    """X.509 CRLs of one certificate each."""

    pem: str


class StoredRevocations(Struct, frozen=True):
    """`gateway` has stored the revocations durably, and forwards them to every log member."""

    gateway: str


class LogHead(Struct, frozen=True, kw_only=True):
    """The end of the public log. If `is_current`, it covers every reply of every gateway."""

    network_id: Hash
    round: Uint
    epoch: Uint
    is_current: bool


class Policies(Struct, frozen=True, kw_only=True):
    """`latest` is in force from the next epoch, and a change must follow its sequence."""

    latest: Policy
    in_force: Policy


class CheckpointPart(Struct, frozen=True):
    """A line of the checkpoint at which a pruned history starts."""

    round: Uint
    part_count: Uint
    # The first is the manifest with its proof, and each other one a page without requests.
    data: bytes


class EvictionProof(Struct, frozen=True, kw_only=True):
    """An `Evict` entry and the `Settle` entry whose quorum contradicts it."""

    index: Uint
    eviction: LoggedEntry
    settlement: PublicEntry | None  # None from rules version 4, whose eviction holds the evidence.
    time_ms: int | None = None  # The log time of the eviction's round.
    invite_key: Hash | None = None


class DurationHistogram(Struct, kw_only=True):
    """`counts[i]` is the number of requests in `(bounds_ms[i - 1], bounds_ms[i]]`.

    The last count has no upper bound.
    """

    bounds_ms: tuple[float, ...]
    counts: list[int]
    sum_ms: float = 0.0


class BatchCounters(Struct, kw_only=True):
    """Totals over the batches that one gateway process has settled."""

    batches: int = 0
    commits: int = 0
    requests: int = 0
    segments: int = 0
    asked: int = 0
    signers: int = 0


class NetworkStatus(Struct, frozen=True, kw_only=True):
    """The network as of one ledger's latest round."""

    network_id: Hash
    round: int
    time_ms: int
    epoch: int
    roster_size: int
    member_count: int
    dishonest_count: int
    # Signers required when no committee member is skipped, or None if the roster is too small.
    quorum_size: int | None
    eviction_count: int
    pending_count: int
    model_pending_counts: dict[str, int]  # By model ID in hex.
    # The highest `pruned_round` that would delete no pending request and no overdue usage.
    prunable_round: int
    certified_count: int
    refused_count: int
    commit_count: int
    # The capture probability of all committees drawn since genesis, divided by 1e-6.
    risk_budget_share: float
    # By name: the latest ledger rules that this gateway and each live peer support.
    replica_rules_versions: dict[str, int] = {}
    # The live archives that hold every unpruned round. None if the signers hold those too.
    complete_archives: list[str] | None = None
    # By name: the percentage of the log in the key set of each of those that has yet to fill it.
    key_set_fill_percents: dict[str, int] = {}


RoleName: TypeAlias = Literal[
    "signers", "log_members", "gateways", "light_gateways", "nodes", "roster"
]


class RoleStatus(Struct, frozen=True, kw_only=True):
    """The members of a role as one gateway observes them. Answers need `required_count`."""

    total_count: int
    healthy_count: int
    required_count: int
    errors: dict[str, str | None] = {}  # By name, for each of the operator's processes.

    @property
    def margin(self) -> int:
        return self.healthy_count - self.required_count


class Diagnosis(Struct, frozen=True):
    """Whether clients get answers, and each reason why not."""

    severity: Literal["ok", "warning", "critical"]
    summary: str
    causes: list[str]


class ModelLatency(Struct, frozen=True, kw_only=True):
    """The requests of one model and class that a gateway has settled in the last 30 s."""

    model: str  # The name, or the ID in hex.
    is_background: bool
    p50_ms: float
    p99_ms: float
    # The median over the last hour. None in the background, or until there are enough samples.
    normal_p99_ms: float | None
    slow_cause: str | None  # Unless None, the latency is far above normal.

    def format_times(self) -> str:
        normal = f" (normally {self.normal_p99_ms:,.0f} ms)" if self.normal_p99_ms else ""
        return f"p50 {self.p50_ms:,.0f} ms, p99 {self.p99_ms:,.0f} ms{normal}"


class GatewayStatus(NetworkStatus, frozen=True, kw_only=True):
    name: str
    is_ready: bool
    readiness_error: str | None
    # A light gateway reports the peers of its source.
    live_peers: list[str]
    unreachable_peers: list[str]
    # Connected roster members that run the model of new requests, and by model ID in hex.
    serving_node_count: int
    model_node_counts: dict[str, int]
    installed_model_ids: list[str]  # The models that nodes can download, in hex.
    counters: BatchCounters
    # By stage, and "total" for the sum of the stages.
    stage_durations: dict[str, DurationHistogram]
    # By HTTP status. Each rejected item of a bulk call also counts.
    response_counts: dict[int, int]
    # By model ID in hex: why this gateway cannot certify that model's requests now.
    model_errors: dict[str, str] = {}
    # The generations of the gateway secret that this gateway holds.
    secret_count: int = 1
    # Totals of this process: sent_bytes, direct_tasks, cached_tasks, cache_misses, fallback_tasks.
    delivery_counts: dict[str, int] = {}
    usable_cache_count: int = 0
    roles: dict[RoleName, RoleStatus] = {}
    diagnosis: Diagnosis | None = None
    node_state_counts: dict[str, int] = {}  # Roster members by their state at this gateway.
    model_latencies: list[ModelLatency] = []


def check_request_id(request_id: str) -> None:
    _check_size("request_id", request_id, MAX_REQUEST_ID_SIZE_BYTES)
    if not request_id:
        raise InvalidRequestError("request_id must not be empty")


def is_loopback_host(host: str) -> bool:
    """Plain HTTP may carry API keys and texts only to such a host."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def format_api_key(tenant_id: bytes, secret: bytes) -> str:
    return f"venire_{tenant_id.hex()}_{secret.hex()}"


def parse_tenant_id(api_key: str) -> bytes:
    match = re.fullmatch(r"venire_([0-9a-f]{32})_[0-9a-f]+", api_key)
    if match is None:
        raise InvalidApiKeyError("the API key must have the form venire_<tenant ID>_<secret>")
    return bytes.fromhex(match[1])


def _check_size(field_name: str, value: object, max_size_bytes: int) -> None:
    if not isinstance(value, str):
        raise InvalidRequestError(f"{field_name} has type {type(value).__name__}, expected str")
    try:
        size_bytes = len(value.encode())
    except UnicodeEncodeError:
        raise InvalidRequestError(f"{field_name} contains an unpaired surrogate") from None
    if size_bytes > max_size_bytes:
        raise InvalidRequestError(
            f"{field_name} has {size_bytes} bytes of UTF-8, expected at most {max_size_bytes}"
        )

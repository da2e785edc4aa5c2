"""The documents that the dashboard displays."""

from typing import Final

from msgspec import Struct

from venire.protocol.api import Diagnosis, ModelLatency, NetworkStatus, RoleName, RoleStatus

SAMPLE_INTERVAL_S: Final = 5
HISTORY_SAMPLE_COUNT: Final = 3600 // SAMPLE_INTERVAL_S


class Latency(Struct, frozen=True, kw_only=True):
    """Only a sample that an earlier release has stored can lack a percentile."""

    mean_ms: float
    p50_ms: float | None = None
    p99_ms: float | None


class Traffic(Struct, frozen=True, kw_only=True):
    """Requests per minute during the `duration_ms` that end at the wall-clock `time_ms`."""

    time_ms: int
    duration_ms: int
    # The whole network's outcomes, or None if the gateway was not following the log.
    certified: int | None
    refused: int | None
    # The period of both rates, which excludes an outage and can include time before a restart.
    outcome_duration_ms: int | None = None
    # The network's totals of both at `time_ms`.
    outcome_counts: tuple[int, int] | None
    # This gateway's rejections with HTTP 429 and 503.
    overloaded: int
    unavailable: int
    latencies: dict[str, Latency]  # By stage. Empty if this gateway settled no request.
    # In a sample of the history: the p99 of each model's foreground unless it was slow, by the
    # start of the model's ID.
    normal_p99s_ms: dict[str, float] = {}


class Overview(Struct, frozen=True, kw_only=True):
    name: str
    time_ms: int  # The gateway's wall clock.
    diagnosis: Diagnosis
    roles: dict[RoleName, RoleStatus]
    low_margin_roles: list[RoleName]
    dashboard_urls: dict[str, str]  # Those of the other gateways, by name.
    certificate_expiry_times_s: dict[str, int]  # Unix times by process name, or "CA".
    disk_forecasts_s: dict[str, int]  # By name, the time until a replica's disk is full.
    node_state_counts: dict[str, int]  # Roster members by their state at this gateway.
    reported_node_count: int  # Those of the eligible ones that another gateway has seen fail.
    is_current: bool  # False if `network` is stale.
    network: NetworkStatus | None  # None at a light gateway without a source.
    last_minute: Traffic
    model_latencies: list[ModelLatency]
    rejection_counts: dict[int, int]  # Since the gateway started, by HTTP status.

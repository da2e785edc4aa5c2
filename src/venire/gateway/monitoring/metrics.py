"""A gateway's own Prometheus metrics, derived from its status."""

from collections.abc import Iterator
from itertools import accumulate

from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from venire.gateway.monitoring.overview import Overview
from venire.protocol.api import GatewayStatus


class OverviewCollector(Collector):
    """The metrics of the alert rules. They need no ledger."""

    def __init__(self, overview: Overview) -> None:
        self._overview = overview

    def collect(self) -> Iterator[Metric]:
        overview = self._overview
        yield GaugeMetricFamily(
            "venire_answers_available",
            "1 if this gateway or one that it reaches can certify requests",
            overview.diagnosis.severity != "critical",
        )
        healthy, required = (
            GaugeMetricFamily(f"venire_role_{name}_members", description, labels=["role"])
            for name, description in (
                ("healthy", "Members of a role that work"),
                ("required", "Members of a role that answers need"),
            )
        )
        low_margins = GaugeMetricFamily(
            "venire_role_margin_low", "1 if few more volunteers may fail", labels=["role"]
        )
        members = GaugeMetricFamily(
            "venire_member_healthy", "1 if this gateway sees no fault", labels=["role", "member"]
        )
        for role, status in overview.roles.items():
            healthy.add_metric([role], status.healthy_count)
            required.add_metric([role], status.required_count)
            low_margins.add_metric([role], role in overview.low_margin_roles)
            for name, error in status.errors.items():
                members.add_metric([role, name], error is None)
        rejections = CounterMetricFamily(
            "venire_gateway_rejections", "Rejected tenant calls and bulk items", labels=["status"]
        )
        for http_status, count in overview.rejection_counts.items():
            rejections.add_metric([str(http_status)], count)
        expiry_times = GaugeMetricFamily(
            "venire_certificate_expiry_timestamp_seconds",
            "When the TLS certificate of a process or of the CA expires",
            labels=["member"],
        )
        for name, time_s in overview.certificate_expiry_times_s.items():
            expiry_times.add_metric([name], time_s)
        yield from (healthy, required, low_margins, members, rejections, expiry_times)
        disk_forecasts = GaugeMetricFamily(
            "venire_disk_full_in_seconds",
            "Time until a replica's disk is full at the last day's rate, or a year if that is less",
            labels=["member"],
        )
        for name, duration_s in overview.disk_forecasts_s.items():
            disk_forecasts.add_metric([name], duration_s)
        yield disk_forecasts


class StatusCollector(Collector):
    def __init__(self, status: GatewayStatus) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status = self._status
        for name, description, value in (
            ("gateway_ready", "1 if the gateway admits requests", status.is_ready),
            ("gateway_serving_nodes", "Connected roster members", status.serving_node_count),
            ("gateway_usable_caches", "Listed caches that work", status.usable_cache_count),
            ("risk_budget_share", "Capture probability so far over 1e-6", status.risk_budget_share),
        ):
            yield GaugeMetricFamily(f"venire_{name}", description, value)
        counters = status.counters
        for name, description, count in (
            ("batches", "Batches that this gateway settled", counters.batches),
            ("commits", "Commits of those batches", counters.commits),
            ("requests", "Requests in those batches", counters.requests),
            ("segments", "Segments of those batches", counters.segments),
            ("asked_checkers", "Checkers asked to run those segments", counters.asked),
            ("signers", "Checkers in the quorums of those segments", counters.signers),
            *(
                (name, f"Delivery to nodes: {name.replace('_', ' ')}", count)
                for name, count in status.delivery_counts.items()
            ),
        ):
            yield CounterMetricFamily(f"venire_gateway_{name}", description, count)
        responses = CounterMetricFamily(
            "venire_gateway_responses", "HTTP responses and rejected bulk items", labels=["status"]
        )
        for http_status, count in status.response_counts.items():
            responses.add_metric([str(http_status)], count)
        yield responses
        durations = HistogramMetricFamily(
            "venire_gateway_stage_duration_seconds", "Time per request and stage", labels=["stage"]
        )
        for stage, histogram in status.stage_durations.items():
            bounds = [*(str(bound_ms / 1000) for bound_ms in histogram.bounds_ms), "+Inf"]
            buckets = list(zip(bounds, accumulate(histogram.counts), strict=True))
            durations.add_metric([stage], buckets, histogram.sum_ms / 1000)
        yield durations

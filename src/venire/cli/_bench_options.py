"""Options of `venire bench` that the benchmark across machines also takes."""

from collections.abc import Callable
from dataclasses import fields
from functools import reduce
from typing import TYPE_CHECKING, Any, TypeAlias

import click

from venire.cli._cluster_options import (
    add_gateway_overrides_option,
    add_model_option,
    add_rules_version_option,
    add_segment_time_option,
    add_span_option,
    add_strategy_option,
)
from venire.cli._types import EXISTING_FILE, FiniteFloatRange
from venire.cluster.bench.scenarios import SCENARIO_DEFAULTS, Workload
from venire.protocol.api import MAX_BULK_REQUEST_COUNT
from venire.protocol.limits import MAX_DEADLINE_MS, MAX_TEXT_SIZE_BYTES

if TYPE_CHECKING:
    from venire.cluster.bench.faults import FaultConfig

_Decorator: TypeAlias = Callable[[Callable[..., None]], Callable[..., None]]


def combine_options(*options: _Decorator) -> _Decorator:
    return lambda callback: reduce(lambda result, add: add(result), reversed(options), callback)


add_schedule_options = combine_options(
    click.option("--scenario", type=click.Choice(SCENARIO_DEFAULTS), default="steady"),
    click.option(
        "--rate",
        "rates_per_minute",
        multiple=True,
        type=FiniteFloatRange(1, 10_000_000),
        help="Requests per minute. Repeat it to run several rates in turn.",
    ),
    click.option(
        "--duration", "duration_s", type=FiniteFloatRange(1, 3600), help="Seconds per timed phase."
    ),
    click.option(
        "--warm-up",
        "warm_up_s",
        type=FiniteFloatRange(0, 3600),
        default=Workload.warm_up_s,
        help="Untimed seconds before each rate.",
    ),
)
add_texts_option = click.option(
    "--texts",
    "texts_path",
    type=EXISTING_FILE,
    show_default="generated clauses",
    help='JSON Lines with a "text" member.',
)
add_load_options = combine_options(
    add_texts_option,
    click.option(
        "--call-size",
        type=click.IntRange(0, MAX_BULK_REQUEST_COUNT),
        default=0,
        help="Send the timed load to /v1/bulk, with this many clauses per call.",
    ),
    click.option(
        "--bulk-size",
        "bulk_request_count",
        type=click.IntRange(1, 1_000_000),
        default=Workload.bulk_request_count,
        help="Clauses in the scenarios bulk and burst.",
    ),
    click.option(
        "--polls",
        "polls_per_minute",
        type=FiniteFloatRange(0, 600_000),
        default=0,
        help="GET calls per minute for the newest request IDs.",
    ),
    click.option(
        "--background-rate",
        "background_rate_per_minute",
        type=FiniteFloatRange(1, 10_000_000),
        default=Workload.background_rate_per_minute,
        help="The noisy tenant's requests per minute.",
    ),
    click.option(
        "--background-text-size",
        "background_text_size_bytes",
        type=click.IntRange(32, MAX_TEXT_SIZE_BYTES),
        help="Bytes per text of the noisy tenant or the burst.",
    ),
    click.option(
        "--background-deadline-ms",
        type=click.IntRange(1, MAX_DEADLINE_MS),
        help="The deadline of the noisy tenant or the burst.",
    ),
    click.option(
        "--processes",
        "process_count",
        type=click.IntRange(1, 256),
        show_default="from the rate",
        help="Load generator processes.",
    ),
    click.option(
        "--connections",
        "connection_count",
        type=click.IntRange(0, 1_000_000),
        show_default="1 s of the peak rate, 10 s of an overload, none for step",
        help="Connections that the load, or the noisy tenant, opens before the run.",
    ),
)
add_fault_options = combine_options(
    click.option(
        "--paused",
        "paused_share",
        type=FiniteFloatRange(0, 1),
        show_default="0.05",
        help="The share of nodes that is paused at any moment.",
    ),
    click.option(
        "--churn",
        "churn_per_minute",
        type=FiniteFloatRange(0, 100_000),
        show_default="5% of the nodes",
        help="Joins plus leaves per minute.",
    ),
    click.option(
        "--varied",
        "is_varied",
        is_flag=True,
        help="Pauses last 0.1 to 60 s, and a third of a new cluster's nodes are 5 times slower.",
    ),
)
add_tenant_options = combine_options(
    click.option(
        "--other-tenant",
        "is_other_tenant",
        is_flag=True,
        help="Another tenant sends the bulk or burst.",
    ),
    click.option(
        "--tenants",
        "tenant_count",
        type=click.IntRange(1),
        default=1,
        help="Spread the timed load over this many tenants, by Zipf's law.",
    ),
    click.option(
        "--tenant-rate-limit",
        type=click.IntRange(1),
        show_default="none",
        help="The requests per minute that each of those tenants may send.",
    ),
)
add_network_options = combine_options(
    click.option(
        "--dishonest",
        "dishonest_share",
        type=FiniteFloatRange(0, 1),
        show_default="0.2",
        help="The share of nodes that is dishonest.",
    ),
    add_strategy_option,
    add_model_option,
    add_span_option,
    add_rules_version_option,
    add_segment_time_option,
    add_gateway_overrides_option,
    click.option(
        "--set-signer",
        "signer_overrides",
        multiple=True,
        metavar="KEY=VALUE",
        help="Override a signer setting.",
    ),
)


def pop_workload(options: dict[str, Any]) -> Workload:
    """Also fill in the scenario's default share of dishonest nodes."""
    names = options.keys() & {field.name for field in fields(Workload)}
    workload = Workload(**{name: options.pop(name) for name in names})
    if options.get("dishonest_share", 0) is None:
        options["dishonest_share"] = 0.0 if workload.scenario == "idle" else 0.2
    return workload


def pop_fault_config(options: dict[str, Any], workload: Workload) -> "FaultConfig":
    from venire.cluster.bench.faults import FaultConfig

    values = {field.name: options.pop(field.name) for field in fields(FaultConfig)}
    if workload.scenario == "idle":
        values = {name: value or 0.0 for name, value in values.items()}
    return FaultConfig(**{name: value for name, value in values.items() if value is not None})

"""Options of the commands that create a local cluster."""

import click

from venire.cli._types import EXISTING_FILE, FiniteFloatRange
from venire.cluster.dishonest import STRATEGY_NAMES
from venire.cluster.settings import MAX_LOCAL_GATEWAY_COUNT
from venire.protocol.limits import (
    MAX_CACHE_COUNT,
    MAX_SIGNER_COUNT,
    RULES_VERSION,
)

add_gateway_count_option = click.option(
    "--gateways",
    "gateway_count",
    type=click.IntRange(1, MAX_LOCAL_GATEWAY_COUNT),
    default=3,
    help="Gateway processes.",
)
add_signer_count_option = click.option(
    "--signers",
    "signer_count",
    type=click.IntRange(1, MAX_SIGNER_COUNT),
    default=5,
    help="Signer processes.",
)
add_model_option = click.option(
    "--model",
    "model_paths",
    type=EXISTING_FILE,
    multiple=True,
    help="A model to serve, named after its file. Repeatable; the first one is the default.",
)
# For tests and comparisons, which need a network that has yet to upgrade.
add_rules_version_option = click.option(
    "--rules-version", type=click.IntRange(3, RULES_VERSION), default=RULES_VERSION, hidden=True
)
add_span_option = click.option(
    "--span",
    "segments_per_committee",
    type=click.Choice([1, 2, 3, 6]),
    show_default="6 for an imported model, otherwise 1",
    help="Consecutive segments that one committee runs.",
)
add_segment_time_option = click.option(
    "--segment-ms",
    type=FiniteFloatRange(0, 60_000),
    default=0.0,
    help="Emulate separate machines, whose median takes this long per request and segment.",
)
add_cache_count_option = click.option(
    "--caches",
    "cache_count",
    type=click.IntRange(0, MAX_CACHE_COUNT),
    default=0,
    help="Nodes that are also activation caches.",
)
add_strategy_option = click.option(
    "--strategy",
    type=click.Choice(STRATEGY_NAMES),
    default="mixed",
    help="What dishonest nodes do.",
)
add_gateway_overrides_option = click.option(
    "--set",
    "gateway_overrides",
    multiple=True,
    metavar="KEY=VALUE",
    help="Override a field of every gateway's configuration. Repeatable.",
)

"""A third tenant overloads 12 gateways, whose batches compete for the same nodes."""

from venire.cluster.bench.generator import LoadConfig
from venire.cluster.chaos.overload import observe_overload, prepare_overload
from venire.cluster.chaos.trial import Trial


def run_scenario(trial: Trial) -> None:
    config = LoadConfig(client=prepare_overload(trial))
    observe_overload(trial, "clauses", config, 90_000, expectation="service")

"""A third tenant overloads 12 gateways, whose batches compete for the same nodes."""

from venire.cluster.bench.generator import LoadConfig
from venire.cluster.chaos.overload import observe_overload, prepare_overload
from venire.cluster.chaos.trial import Trial


def run_scenario(trial: Trial) -> None:
    with prepare_overload(trial) as client:
        observe_overload(trial, "clauses", LoadConfig(client=client), 90_000, expectation="service")

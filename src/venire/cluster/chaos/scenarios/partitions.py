"""Drops the packets between roles, in both directions and in one."""

import time

from venire.cluster.chaos.namespaces import CLIENTS, NODES
from venire.cluster.chaos.scenarios.outages import DETECTION_TIMEOUT_S, observe_outage
from venire.cluster.chaos.trial import Trial
from venire.protocol.limits import DEFAULT_DEADLINE_MS


def run_scenario(trial: Trial) -> None:
    first, second, third = ([name] for name in trial.gateways)
    _cut_minority(trial, first, trial.log_members, is_one_way=True, unready_names=first)
    _cut_minority(trial, [NODES], second, is_one_way=True)
    _cut_minority(trial, third, trial.signers)
    _cut_minority(trial, first, [CLIENTS], is_one_way=True)
    _cut_minority(trial, second, first + third)
    leader, *followers = trial.order_log_members()
    _cut_minority(trial, followers, [leader], is_one_way=True)
    site = [*third, *trial.signers[:2], trial.order_log_members()[0]]
    others = [name for name in trial.operators if name not in site]
    # The join changes the epoch while the site is cut off.
    trial.cluster.add_nodes(1)
    _cut_minority(trial, site, others, unready_names=site[:-1])
    with trial.injector.partition_network(trial.log_members, trial.signers, is_one_way=True):
        observe_outage(trial, "no packet from the log reaches a signer", trial.replicas)
    trial.wait_for_recovery()


def _cut_minority(
    trial: Trial,
    senders: list[str],
    receivers: list[str],
    *,
    is_one_way: bool = False,
    unready_names: list[str] | None = None,
) -> None:
    """The partition outlasts the deadline, so a request that waits for its end is refused."""
    start_s = trial.clock.measure_offset()
    with trial.injector.partition_network(senders, receivers, is_one_way=is_one_way):
        time.sleep(DEFAULT_DEADLINE_MS / 1000 + 1)
        description = trial.timeline.faults[-1].description
        trial.add_expectation("service", description, start_s)
        if unready_names:
            detection_s = start_s + DETECTION_TIMEOUT_S
            trial.add_expectation("unready", description, detection_s, unready_names)
    trial.wait_for_recovery()

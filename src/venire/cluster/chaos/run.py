"""Runs scenarios, each on a new local cluster with etcd, and saves their histories."""

import importlib
import math
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from threading import Event

from venire.client.config import load_client_config
from venire.cluster.bench.faults import FaultConfig, FaultMix
from venire.cluster.bench.node_activity import ActivityCollector
from venire.cluster.bench.results import Result, save_result
from venire.cluster.bench.schedule import Phase, Schedule
from venire.cluster.chaos.delay import delay_node_connections
from venire.cluster.chaos.health import get_probe_url
from venire.cluster.chaos.history import WARM_UP_S, Clock
from venire.cluster.chaos.injector import Injector, find_faketime_library
from venire.cluster.chaos.load import START_DELAY_S, LoadConfig, record_load
from venire.cluster.chaos.namespaces import Firewall, Namespaces
from venire.cluster.chaos.public_log import export_logs
from venire.cluster.chaos.resources import sample_resources
from venire.cluster.chaos.scenarios import SCENARIOS, Requirements
from venire.cluster.chaos.trial import RecoveryError, Trial, list_names
from venire.cluster.launcher import LocalCluster
from venire.log.etcd.install import find_or_install_etcd


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    node_count: int
    rate_per_minute: float
    duration_s: float
    seed: int
    segments_per_committee: int | None
    rules_version: int
    gateway_overrides: Sequence[str]


def prepare_environment(scenario_names: Sequence[str]) -> Namespaces | None:
    """Check what the scenarios need before any starts, and enter namespaces if one needs them."""
    requirements = [SCENARIOS[name] for name in scenario_names]
    find_or_install_etcd()  # A new network namespace cannot download it.
    if any(item.has_fake_clocks for item in requirements):
        find_faketime_library()
    if any(item.has_firewall or item.has_small_disks for item in requirements):
        return Namespaces()
    return None


def record_scenario(
    name: str, options: RunOptions, directory: Path, namespaces: Namespaces | None
) -> None:
    """Leave the history in `directory`, and the processes' output in `cluster/logs` below it."""
    requirements, cluster = SCENARIOS[name], LocalCluster(directory / "cluster")
    module = importlib.import_module(f"{__package__}.scenarios.{name.replace('-', '_')}")
    cluster.create(
        options.node_count,
        log_backend="etcd",
        dishonest_share=0.2 if requirements.strategy else 0.0,
        strategy=requirements.strategy or "mixed",
        starts_honest=True,
        gateway_overrides=options.gateway_overrides,
        cache_count=requirements.cache_count,
        gateway_count=requirements.gateway_count,
        log_member_count=requirements.log_member_count,
        segments_per_committee=options.segments_per_committee,
        rules_version=options.rules_version,
        is_https=requirements.is_https,
    )
    with ExitStack() as mounts, ExitStack() as stack:
        stack.callback(cluster.down)
        injector = _prepare_injector(cluster, requirements, namespaces, mounts)
        if requirements.has_distant_nodes:
            mounts.enter_context(delay_node_connections(cluster))
        cluster.up()
        other_api_key = cluster.tenants.create_api_key("other")
        auditor_key = cluster.tenants.create_api_key("auditor", is_auditor=True)
        activity_collector = ActivityCollector(cluster)
        replica_names = list_names(cluster, "gateway", "signer")
        injector.clock = Clock(time.time() + START_DELAY_S)
        load = LoadConfig(
            client=load_client_config(cluster.config_path),
            other_api_keys=(other_api_key,),
            directory=directory,
            clock=injector.clock,
            rate_per_minute=options.rate_per_minute,
            read_only_urls=(cluster.gateway_urls[0],) if requirements.reserves_gateway else (),
            probe_urls={name: get_probe_url(cluster, name) for name in replica_names},
        )
        trial = Trial(cluster, injector, load, seed=options.seed, duration_s=options.duration_s)
        _run_trial(
            module.run_scenario, trial, _list_monitors(cluster, requirements, activity_collector)
        )
        save_result(directory, activity_collector.collect_activity(start_duration_s=None))
        export_logs(load.client, directory, auditor_key=auditor_key)


def _prepare_injector(
    cluster: LocalCluster,
    requirements: Requirements,
    namespaces: Namespaces | None,
    mounts: ExitStack,
) -> Injector:
    assert cluster.settings.network is not None
    replica_names, firewall = list_names(cluster, "gateway", "signer"), None
    names = [*replica_names, *list_names(cluster, "log")]
    if namespaces and requirements.has_firewall:
        firewall = Firewall(namespaces, cluster.settings.network.first_port, names)
    injector = Injector(cluster, firewall)
    for name in names:
        # etcd reads the time without libc, so libfaketime cannot shift its clock.
        has_fake_clock = requirements.has_fake_clocks and name in replica_names
        injector.prepare_process(name, has_fake_clock=has_fake_clock)
        if namespaces and requirements.has_small_disks:
            data_directory = cluster.layout.get_data_directory(name)
            mounts.enter_context(namespaces.mount_small_disk(data_directory))
    return injector


def _list_monitors(
    cluster: LocalCluster, requirements: Requirements, activity_collector: ActivityCollector
) -> list[Callable[[Event], Result]]:
    """Return the functions that run beside the scenario until their event is set."""
    functions: list[Callable[[Event], Result]] = []
    if requirements.has_fault_mix:
        phases = (
            Phase(name="warm-up", duration_s=WARM_UP_S, rate_per_minute=0),
            Phase(name="faults", duration_s=math.inf, rate_per_minute=0),
        )
        schedule = Schedule(start_time_s=time.time() + START_DELAY_S, phases=phases)
        fault_mix = FaultMix(cluster, FaultConfig(), handle_join=activity_collector.add_node)
        functions.append(partial(fault_mix.run, schedule))
    if requirements.measures_resources:
        functions.append(partial(sample_resources, cluster, ("gateway-0", "signer-0", "log-0")))
    return functions


def _run_trial(
    run_scenario: Callable[[Trial], None],
    trial: Trial,
    monitors: Sequence[Callable[[Event], Result]],
) -> None:
    """The scenario runs in the calling thread, so that an interruption ends it at once."""
    stop, abort = Event(), Event()
    with ThreadPoolExecutor(1 + len(monitors)) as executor:
        try:
            recording = executor.submit(record_load, trial.load, abort)
            futures = [executor.submit(monitor, stop) for monitor in monitors]
            time.sleep(START_DELAY_S + WARM_UP_S)
            try:
                run_scenario(trial)
                trial.wait_until_ready()
            except RecoveryError as error:
                trial.timeline.failures.append(str(error))
            trial.load.end_event.set()
            stop.set()
            for result in (trial.timeline, *(future.result() for future in futures)):
                save_result(trial.load.directory, result)
            recording.result()
        finally:
            stop.set()
            abort.set()

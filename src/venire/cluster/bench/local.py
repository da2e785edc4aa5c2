"""A whole run on one machine: start a cluster, load it under faults, check, and stop it."""

import os
import shutil
import time
from collections.abc import Mapping
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Event
from typing import Any, Final

from venire.client.config import load_client_config
from venire.cluster.bench.check import check_results
from venire.cluster.bench.concurrency import run_threads
from venire.cluster.bench.faults import FaultConfig
from venire.cluster.bench.host import HostRun
from venire.cluster.bench.load import run_load
from venire.cluster.bench.report import Report, build_report
from venire.cluster.bench.results import BenchError, save_result
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.tenants import create_tenants
from venire.cluster.bench.texts import load_texts
from venire.cluster.launcher import LocalCluster
from venire.model.weights import DEFAULT_MODEL_PATH

# For the load processes to start and draw their arrival times.
_START_DELAY_S: Final = 3.0
# The start also waits for the connections that they open in advance, at this CPU time each.
_CONNECTION_CPU_TIME_S: Final = 0.01
# One load process, which opens up to this many connections, keeps about this many cores busy.
_CONNECTIONS_PER_PROCESS: Final = 15_000
_CORES_PER_PROCESS: Final = 6


def estimate_start_delay_s(workload: Workload) -> float:
    count = sum(workload.count_connections(is_background=value) for value in (False, True))
    core_count = _CORES_PER_PROCESS * max(count / _CONNECTIONS_PER_PROCESS, 1)
    core_count = min(core_count, len(os.sched_getaffinity(0)))
    return _START_DELAY_S + count * _CONNECTION_CPU_TIME_S / core_count


def run_benchmark(
    workload: Workload,
    faults: FaultConfig,
    *,
    cluster_directory: Path | None = None,
    cluster_options: Mapping[str, Any],
    output_directory: Path | None = None,
) -> Report:
    """Use the running cluster in `cluster_directory`, or create one from `cluster_options`.

    The results and a created cluster's files are deleted unless `output_directory` is given.
    """
    # Invalid input is reported before a cluster starts.
    phases = workload.build_phases()
    load_texts(workload.texts_path)
    if output_directory and any(output_directory.glob("*")):
        raise BenchError(f"the output directory {output_directory} is not empty")
    with ExitStack() as stack:
        directory = output_directory or Path(
            stack.enter_context(TemporaryDirectory(prefix="venire-bench-"))
        )
        cluster, start_duration_s = LocalCluster(cluster_directory or directory / "cluster"), None
        if cluster_directory is None:
            start_time_s = time.monotonic()
            cluster.create(starts_honest=True, is_https=True, **cluster_options)
            stack.callback(cluster.down)
            cluster.up()
            start_duration_s = time.monotonic() - start_time_s
        # The copy keeps the results checkable if the installed model is replaced.
        directory.mkdir(parents=True, exist_ok=True)
        model_path = shutil.copyfile(DEFAULT_MODEL_PATH, directory / DEFAULT_MODEL_PATH.name)
        host_run = HostRun(cluster, faults, scenario=workload.scenario)
        client = load_client_config(cluster.config_path)
        keys = create_tenants(cluster, workload)
        schedule = Schedule(
            start_time_s=time.time() + estimate_start_delay_s(workload), phases=phases
        )
        parts = [
            partial(run_load, client, workload, schedule, directory, keys=keys),
            partial(host_run.run, schedule, directory, start_duration_s=start_duration_s),
        ]
        run_threads(parts, Event())
        check_results(
            client,
            directory,
            [model_path, *cluster.layout.model_directory.glob("*.model")],
            other_api_keys=keys.list_keys(),
        )
        if cluster_directory is None:
            cluster.down()
        if costs := host_run.measure_costs(workload.texts_path):
            save_result(directory, costs)
        return build_report([directory])

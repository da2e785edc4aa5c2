"""Runs load and faults on an etcd cluster in a private network namespace, and checks the record."""

import argparse
import asyncio
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import venire
from experiments.checker import check
from experiments.checker.faults import (
    VENIRE,
    Cluster,
    FaultInjector,
    read_process_status,
)
from experiments.checker.load import Recorder, Workload
from experiments.checker.record import (
    add_load_options,
    create_tenants,
    finish_record,
    print_progress,
    run_clients,
    train_second_model,
    wait_until_ready,
)


async def sample_memory(cluster, recorder):
    while await asyncio.sleep(5, True):
        for name in (*cluster.operator_names, *cluster.list_nodes()[:3]):
            for pid in cluster.list_pids(name):
                if "RssAnon" in (status := read_process_status(pid)):
                    size_mib = int(status["RssAnon"].split()[0]) / 1024
                    row = {"name": name, "child": status["Name"], "pid": pid, "size_mib": size_mib}
                    recorder.write_row("memory", row | {"time": time.time()})


async def upgrade_processes(cluster, recorder):
    """Restart one process at a time with this release, in the documented order."""
    for name in cluster.operator_names:
        await asyncio.sleep(3)
        row = {"kind": "upgrade", "names": [name], "start": time.time()}
        cluster.set_program(name)
        await cluster.stop_processes([name], signal.SIGTERM)
        await cluster.run_command("start", name)
        await wait_until_ready(recorder, 30)
        recorder.write_row("faults", row | {"end": time.time()})


async def upgrade_rules(cluster, recorder):
    """The command can fail during a fault, and is documented as repeatable."""
    for _ in range(20):
        await asyncio.sleep(3)
        row = {"kind": "upgrade-rules", "names": [], "start": time.time()}
        with suppress(RuntimeError):
            await cluster.run_admin_command("policy", "upgrade")
            recorder.write_row("faults", row | {"end": time.time()})
            return


async def run_scenario(cluster, recorder, workload, options):
    if options.upgrade_from:
        load_task = asyncio.gather(
            workload.run(math.inf, options.rate),
            workload.run_plain_load(math.inf, options.plain_rate),
        )
        await upgrade_processes(cluster, recorder)
        load_task.cancel()
        with suppress(asyncio.CancelledError):
            await load_task
    injector = FaultInjector(cluster, recorder, workload, options.seed, options.spare)
    await asyncio.gather(
        run_clients(cluster, recorder, workload, options),
        *([upgrade_rules(cluster, recorder)] if options.upgrade_from else []),
        *(
            [injector.run(options.duration, not options.no_outages)]
            if not options.no_faults
            else []
        ),
    )


def copy_package(directory, checkpoint_interval):
    """Make every process import a copy of `venire`, which a change of the checkout leaves as is."""
    package = shutil.copytree(Path(venire.__file__).parent, directory / "package/venire")
    for name, pattern, value in (
        (
            "ledger/checkpoints.py",
            r"(CHECKPOINT_INTERVAL_ROUND_COUNT: Final = )\d+",
            checkpoint_interval,
        ),
        # A pruned export needs a page that starts directly after each checkpoint.
        (
            "client/public_log.py",
            r"(ROUNDS: Final = .*, )MAX_LOG_PAGE_SIZE",
            math.gcd(checkpoint_interval, 1024),
        ),
    ):
        source, match_count = re.subn(pattern, rf"\g<1>{value}", (package / name).read_text())
        assert match_count == 1, name
        (package / name).write_text(source)
    os.environ["PYTHONPATH"] = str(package.parent)


async def run_trial(options, directory):
    copy_package(directory, options.checkpoint_interval)
    old_program = options.upgrade_from and ["env", "-u", "PYTHONPATH", options.upgrade_from]
    await train_second_model(directory, program=old_program or [VENIRE])
    cluster = Cluster(directory / "cluster", options.gateways)
    try:
        await cluster.start(
            "--nodes",
            options.nodes,
            "--gateways",
            options.gateways,
            "--log",
            "etcd",
            "--dishonest",
            0.2,
            "--strategy",
            options.strategy,
            "--model",
            directory / "second.model",
            *(["--segment-ms", options.segment_ms] if options.segment_ms else []),
            old_program=old_program,
        )
        recorder = Recorder(directory, json.loads((cluster.directory / "cluster.json").read_text()))
        auditor_key = await create_tenants(cluster, recorder, options.name)
        print_progress("the load starts")
        workload = Workload(recorder, options.seed)
        memory_task = asyncio.create_task(sample_memory(cluster, recorder))
        await run_scenario(cluster, recorder, workload, options)
        memory_task.cancel()
        dead_names = [name for name in cluster.operator_names if not cluster.get_pid(name)]
        await cluster.run_command("start", *cluster.operator_names)
        end_time_s = time.monotonic() + 90
        while (
            any(map(cluster.is_backfilling, cluster.ledger_gateways))
            and time.monotonic() < end_time_s
        ):
            await asyncio.sleep(1)
        await asyncio.sleep(2)  # A backfill ends with a restart.
        if names := list(filter(cluster.is_backfilling, cluster.ledger_gateways)):
            raise RuntimeError(f"C23: {names} still backfill 90 s after the last fault")
        await finish_record(
            cluster,
            recorder,
            workload,
            auditor_key,
            dead_names=dead_names,
            is_upgrade=bool(old_program),
            is_secondary=False,
            log_events=cluster.count_log_events(cluster.operator_names),
        )
    finally:
        await cluster.run_command("down", is_checked=False)
        for path in (
            (cluster.directory / "data", *directory.glob("snapshot-*"))
            if not options.keep_data
            else ()
        ):
            shutil.rmtree(path, ignore_errors=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_options(parser)
    parser.set_defaults(name="tenant", secondary=False)
    for name, default in (("gateways", 3), ("checkpoint-interval", 4096), ("segment-ms", 0)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--strategy", default="mixed")
    parser.add_argument("--upgrade-from", metavar="VENIRE", help="The previous release's program.")
    parser.add_argument("--spare", nargs="+", default=(), help="Processes that no fault ends.")
    parser.add_argument("--keep-data", action="store_true")
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument(
        "--no-outages", action="store_true", help="Fail only minorities, and do not overload."
    )
    options = parser.parse_args()
    if not os.environ.get("HISTORY_HAS_NAMESPACE"):
        os.execvpe(
            "unshare",
            ["unshare", "--net", sys.executable, *sys.orig_argv[1:]],
            os.environ | {"HISTORY_HAS_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    options.output.mkdir(parents=True)
    asyncio.run(run_trial(options, options.output.resolve()))
    return 0 if options.no_check else check.check_directory(options.output.resolve())


if __name__ == "__main__":
    sys.exit(main())

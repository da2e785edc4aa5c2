"""Runs load and faults on an etcd cluster in a private network namespace, and checks the record."""

import argparse
import asyncio
import json
import math
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import aiohttp

import venire
from experiments.checker import check
from experiments.checker.faults import (
    VENIRE,
    Cluster,
    FaultInjector,
    read_process_status,
    run_venire,
)
from experiments.checker.load import WORDS, Recorder, Workload


async def fetch_json(recorder, gateway, path, api_key=None):
    headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
    for _ in range(60):
        with suppress(aiohttp.ClientError):
            async with recorder.session.get(
                recorder.urls[gateway] + path, headers=headers
            ) as response:
                if response.status == 200:
                    return await response.json()
        await asyncio.sleep(0.5)
    raise RuntimeError(f"{gateway=} did not answer {path} with status 200")


async def wait_until_ready(recorder, timeout_s):
    end_time_s, unready = time.monotonic() + timeout_s, set(range(len(recorder.urls)))
    while unready and time.monotonic() < end_time_s:
        for gateway in list(unready):
            try:
                async with (
                    asyncio.timeout(2),
                    recorder.session.get(recorder.urls[gateway] + "/readyz") as response,
                ):
                    unready -= {gateway} if response.status == 200 else set()
            except Exception:
                pass
        await asyncio.sleep(0.3)
    return sorted(unready)


async def read_final_states(recorder, directory):
    """Read every submitted ID from three random gateways."""
    recorder.files["calls"].flush()
    keys = {
        (row["tenant"], item["request_id"])
        for row in check.read_rows(directory / "calls.jsonl")
        for item in row["items"]
    }
    gateway_count = len(recorder.urls)
    reads = iter(
        [(key, gateway) for key in keys for gateway in random.sample(range(gateway_count), 3)]
    )

    async def read_keys():
        for (tenant, request_id), gateway in reads:
            for _ in range(20):
                row = await recorder.send_call(
                    "get",
                    tenant,
                    gateway,
                    [{"request_id": request_id}],
                    wait_ms=50_000,
                    phase="final",
                )
                if row["http"] not in (None, 429, 503):
                    break
                await asyncio.sleep(0.2)

    await asyncio.gather(*(read_keys() for _ in range(60)))


async def cycle_keys(cluster, recorder, duration_s):
    """Create and revoke keys of one tenant, and record each gateway's status for them."""
    end_time_s = time.monotonic() + duration_s
    revoked_keys = []

    async def probe_key(gateway, api_key, is_revoked):
        row = {"gateway": gateway, "is_revoked": is_revoked, "start": time.time(), "http": None}
        with suppress(TimeoutError, aiohttp.ClientError, OSError):
            async with (
                asyncio.timeout(15),
                recorder.session.get(
                    recorder.urls[gateway] + "/v1/usage",
                    headers={"Authorization": f"Bearer {api_key}"},
                ) as response,
            ):
                row["http"] = response.status
        recorder.write_row("keys", row)

    async def probe_revoked_keys():
        async with asyncio.TaskGroup() as tasks:
            while await asyncio.sleep(0.1, True) and time.monotonic() < end_time_s:
                for api_key in revoked_keys[-1:]:
                    for gateway in range(len(recorder.urls)):
                        tasks.create_task(probe_key(gateway, api_key, True))

    prober = asyncio.create_task(probe_revoked_keys())
    while time.monotonic() < end_time_s:
        with suppress(RuntimeError):
            api_key = (await cluster.run_admin_command("key", "create", "third")).strip()
            await asyncio.gather(
                *(probe_key(gateway, api_key, False) for gateway in range(len(recorder.urls)))
            )
            await cluster.run_admin_command("key", "revoke", api_key)
            revoked_keys.append(api_key)
        await asyncio.sleep(2)
    await prober


async def repeat_erasures(cluster, recorder, options):
    """Run `admin erase` for tenant 2, and with `--prune-age` also `policy prune`."""
    end_time_s, generator = time.monotonic() + options.duration, random.Random(options.seed)
    while await asyncio.sleep(generator.uniform(5, 15), True) and time.monotonic() < end_time_s:
        row, command = {"tenants": [2], "age_s": 0}, ("erase", "erased")
        if options.prune_age and generator.random() < 0.4:
            row = {"tenants": [0, 1, 2], "age_s": options.prune_age}
            command = ("policy", "prune", "--older-than", f"{options.prune_age}s")
        row |= {"start": time.time(), "error": None}
        try:
            await cluster.run_admin_command(*command)
        except RuntimeError as error:
            row["error"] = str(error)[-200:]
        recorder.write_row("erasures", row | {"end": time.time()})


async def sample_memory(cluster, recorder):
    while await asyncio.sleep(5, True):
        for name in cluster.operator_names:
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
        load_task = asyncio.create_task(workload.run(math.inf, options.rate))
        await upgrade_processes(cluster, recorder)
        load_task.cancel()
    injector = FaultInjector(cluster, recorder, workload, options.seed)
    await asyncio.gather(
        workload.run(options.duration + 10, options.rate),
        cycle_keys(cluster, recorder, options.duration),
        repeat_erasures(cluster, recorder, options),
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
    examples = [
        {"text": " ".join(random.choices(WORDS[index % 2 * 8 :], k=12)), "label": "ab"[index % 2]}
        for index in range(60)
    ]
    (directory / "examples.jsonl").write_text("".join(json.dumps(item) + "\n" for item in examples))
    await run_venire(
        "model",
        "train",
        directory / "examples.jsonl",
        "--output",
        directory / "second.model",
        "--epochs",
        1,
        program=old_program or [VENIRE],
    )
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
            old_program=old_program,
        )
        config = json.loads((cluster.directory / "cluster.json").read_text())
        api_keys = [config["api_key"]]
        for name in ("other", "erased"):
            api_keys.append((await cluster.run_admin_command("key", "create", name)).strip())
        auditor_key = (
            await cluster.run_admin_command("key", "create", "auditor", "--auditor")
        ).strip()
        recorder = Recorder(directory, config["gateway_urls"], api_keys, {})
        models = await fetch_json(recorder, 0, "/v1/models")
        recorder.model_ids |= {
            "second" if item["id"] == "second" else "shipped": item["model_id"]
            for item in models["data"]
        }
        await cluster.run_admin_command(
            "key", "default-model", "local", recorder.model_ids["shipped"]
        )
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
        unready = await wait_until_ready(recorder, 90)
        unready += filter(cluster.is_backfilling, cluster.ledger_gateways)
        if unready:
            raise RuntimeError(f"C23: gateways {unready} are unready 90 s after the last fault")
        while workload.tasks:
            await asyncio.gather(*workload.tasks)
        await read_final_states(recorder, directory)
        await asyncio.sleep(3)
        summary = {
            "tenant_ids": [key.split("_")[1] for key in api_keys],
            "model_ids": recorder.model_ids,
            "default_models": ["shipped", "second", "second"],
            "dead_names": dead_names,
            "usage": [
                await fetch_json(recorder, index, "/v1/usage", auditor_key)
                for index in range(options.gateways)
            ],
            "is_upgrade": bool(old_program),
            "log_events": Counter(
                {
                    event: sum(
                        cluster.read_log(name).count(event) for name in cluster.operator_names
                    )
                    for event in (*check.COVERAGE_EVENTS, *check.FAILURE_EVENTS)
                }
            ),
            "status": await fetch_json(recorder, 0, "/v1/status"),
        }
        (directory / "summary.json").write_text(json.dumps(summary))
        await recorder.close()
        await asyncio.gather(
            *(
                run_venire(
                    "export",
                    "--url",
                    url,
                    "--output",
                    directory / f"export-{index}",
                    "--auditor-key",
                    auditor_key,
                )
                for index, url in enumerate(recorder.urls)
            )
        )
        shutil.copy(cluster.directory / "genesis.json", directory)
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
    parser.add_argument("output", type=Path, help="A new directory for the record.")
    for name, default in (
        ("gateways", 3),
        ("nodes", 40),
        ("duration", 120),
        ("rate", 60),
        ("seed", 1),
        ("checkpoint-interval", 4096),
        ("prune-age", 0),
    ):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--strategy", default="mixed")
    parser.add_argument("--upgrade-from", metavar="VENIRE", help="The previous release's program.")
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
    return check.check_directory(options.output.resolve())


if __name__ == "__main__":
    sys.exit(main())

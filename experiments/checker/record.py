"""Records load on a running network, whose faults come from elsewhere, and checks the record."""

import argparse
import asyncio
import gc
import json
import random
import shutil
import sys
import time
from contextlib import suppress
from pathlib import Path

import aiohttp
import uvloop

from experiments.checker import check
from experiments.checker.faults import Cluster, run_venire
from experiments.checker.load import PLAIN_ID_PREFIX, WORDS, Recorder, Workload
from venire.cluster.launcher import LocalCluster
from venire.deploy.tenants import _build_key_record
from venire.model.weights import load_model
from venire.protocol.api import parse_tenant_id
from venire.tenancy.tenants import Tenant, generate_api_key

# A final read is repeated for this long while it gets 429, 503 or no response.
READ_TIMEOUT_S = 120


async def fetch_json(recorder, gateway, path, api_key=None):
    headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
    for _ in range(240):
        with suppress(aiohttp.ClientError):
            async with recorder.session.get(
                recorder.urls[gateway] + path, headers=headers
            ) as response:
                if response.status == 200:
                    return await response.json()
        await asyncio.sleep(0.5)
    raise RuntimeError(f"{gateway=} did not answer {path} with status 200")


async def probe_readiness(recorder, gateway, timeout_s):
    with suppress(TimeoutError, aiohttp.ClientError, OSError):
        async with (
            asyncio.timeout(timeout_s),
            recorder.session.get(recorder.urls[gateway] + "/readyz") as response,
        ):
            return response.status == 200
    return False


async def wait_until_ready(recorder, timeout_s):
    """Return the gateways that are still unready."""
    end_time_s, unready = time.monotonic() + timeout_s, range(len(recorder.urls))
    while unready and time.monotonic() < end_time_s:
        results = await asyncio.gather(*(probe_readiness(recorder, item, 2) for item in unready))
        unready = [item for item, is_ready in zip(unready, results, strict=True) if not is_ready]
        await asyncio.sleep(0.3)
    return unready


def print_progress(message):
    print(time.strftime("%T"), message, flush=True)


async def read_final_states(recorder, gateways):
    """Read every ID from three of `gateways`, and one of the plain load from one.

    Of the plain load's IDs that got status 200 or 429, a tenth are read. Usage counts them all.
    """
    recorder.files["calls"].flush()
    keys = {
        (row["tenant"], item["request_id"])
        for row in check.read_rows(recorder.directory / "calls.jsonl")
        for item in row["items"]
        if not (item["request_id"].startswith(PLAIN_ID_PREFIX) and row["http"] in (200, 429))
        or random.random() < 0.1
    }
    reads = [
        (key, gateway)
        for key in keys
        for gateway in random.sample(
            gateways, 1 if key[1].startswith(PLAIN_ID_PREFIX) else min(len(gateways), 3)
        )
    ]

    async def read_keys():
        while reads:
            if len(reads) % 10_000 == 0:
                print_progress(f"{len(reads)} reads remain")
            (tenant, request_id), gateway = reads.pop()
            items, end_time_s = [{"request_id": request_id}], time.monotonic() + READ_TIMEOUT_S
            while True:
                phase = "retry" if time.monotonic() < end_time_s else "final"
                row = await recorder.send_call(
                    "get", tenant, gateway, items, wait_ms=50_000, phase=phase
                )
                if row["phase"] == "final":
                    break
                gateway = random.choice(gateways)
                await asyncio.sleep(random.uniform(0.1, 1))

    print_progress(f"{len(reads)} reads remain")
    await asyncio.gather(*(read_keys() for _ in range(100)))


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
        row, command = {"tenants": [2], "age_s": 0}, ("erase", f"{options.name}-2")
        if options.prune_age and generator.random() < 0.4:
            row = {"tenants": [0, 1, 2], "age_s": options.prune_age}
            command = ("policy", "prune", "--older-than", f"{options.prune_age}s")
        row |= {"start": time.time(), "error": None}
        try:
            await cluster.run_admin_command(*command)
        except RuntimeError as error:
            row["error"] = str(error)[-200:]
        recorder.write_row("erasures", row | {"end": time.time()})


async def train_second_model(directory, **options):
    examples = [
        {"text": " ".join(random.choices(WORDS[index % 2 * 8 :], k=12)), "label": "ab"[index % 2]}
        for index in range(60)
    ]
    (directory / "examples.jsonl").write_text("".join(json.dumps(item) + "\n" for item in examples))
    paths = (directory / "examples.jsonl", "--output", directory / "second.model")
    await run_venire("model", "train", *paths, "--epochs", 1, **options)


async def create_tenants(cluster, recorder, name):
    """Create three tenants, of which the first uses `shipped`, and return an auditor's key.

    They are one change, because the concurrent changes of many recorders make each other retry.
    """
    *recorder.api_keys, auditor_key = api_keys = [generate_api_key() for _ in range(4)]
    tenants = [
        Tenant(f"{name}-{index}", parse_tenant_id(key), [_build_key_record(key, None, index == 3)])
        for index, key in enumerate(api_keys)
    ]
    recorder.model_ids = {
        model_name: model.model_id.hex()
        for model_name, model in (
            ("second", load_model(recorder.directory / "second.model")),
            ("shipped", load_model()),
        )
    }
    tenants[0].default_model = recorder.model_ids["shipped"]
    administrator = LocalCluster(cluster.directory).tenants
    await asyncio.to_thread(administrator._edit_tenants, lambda items: items.extend(tenants))
    return auditor_key


async def run_file_job(cluster, recorder, options):
    """Run `venire infer --file` as a tenant of its own. Kill it twice, and resume it."""
    directory, generator = recorder.directory, random.Random(options.seed)
    with (directory / "job-input.jsonl").open("w") as file:
        for index in range(options.file_job):
            text = f"{index} " + " ".join(generator.choices(WORDS, k=generator.randint(3, 60)))
            file.write(json.dumps({"row": index, "text": text}) + "\n")
    api_key = (await cluster.run_admin_command("key", "create", f"{options.name}-job")).strip()
    arguments = (
        *("--file", directory / "job-input.jsonl", "--output", directory / "job-output.jsonl"),
        *("--config", cluster.directory / "cluster.json", "--api-key", api_key),
        *("--model", recorder.model_ids["shipped"]),
    )
    for share in (0.2, 0.3):
        with suppress(TimeoutError):
            async with asyncio.timeout(share * options.duration):
                await run_venire("infer", *arguments, is_checked=False)
    await run_venire("infer", *arguments)
    (directory / "job.json").write_text(json.dumps({"tenant_id": api_key.split("_")[1]}))


async def run_clients(cluster, recorder, workload, options):
    await asyncio.gather(
        workload.run(options.duration + 10, options.rate),
        workload.run_plain_load(options.duration + 10, options.plain_rate),
        *([repeat_erasures(cluster, recorder, options)] if not options.secondary else []),
        *([cycle_keys(cluster, recorder, options.duration)] if not options.secondary else []),
        *([run_file_job(cluster, recorder, options)] if options.file_job else []),
    )


async def finish_record(cluster, recorder, workload, auditor_key, *, timeout_s=90, **summary):
    """Read the final states, and save summary.json and the exports."""
    directory = recorder.directory
    summary["unready_gateways"] = unready = await wait_until_ready(recorder, timeout_s)
    gateways = [index for index in range(len(recorder.urls)) if index not in unready]
    print_progress(f"{len(workload.tasks)} calls remain; the gateways {unready} are unready")
    while workload.tasks:
        await asyncio.gather(*workload.tasks)
    await read_final_states(recorder, gateways)
    await asyncio.sleep(3)
    summary |= {
        "tenant_ids": [key.split("_")[1] for key in recorder.api_keys],
        "model_ids": recorder.model_ids,
        "default_models": ["shipped", "second", "second"],
        "usage": await asyncio.gather(
            *(fetch_json(recorder, index, "/v1/usage", auditor_key) for index in gateways)
        ),
        "status": await fetch_json(recorder, gateways[0], "/v1/status", auditor_key),
    }
    (directory / "summary.json").write_text(json.dumps(summary))
    await recorder.close()
    shutil.copy(cluster.directory / "genesis.json", directory)
    print_progress("exporting")
    urls = [recorder.urls[index] for index in gateways]
    options = ["--ca", recorder.ca_path] * bool(recorder.ca_path)
    if summary["is_secondary"]:
        urls, options = urls[:1], [*options, "--epochs-only"]
    else:
        urls, options = urls[:4], [*options, "--auditor-key", auditor_key]
    await asyncio.gather(
        *(
            run_venire("export", "--url", url, "--output", directory / f"export-{index}", *options)
            for index, url in enumerate(urls)
        )
    )


async def watch_readiness(recorder, gateway):
    """Record each interval in which `gateway` is not ready within 1 s as a fault of it."""
    ready_time, is_unready = time.time(), False
    while await asyncio.sleep(0.25, True):
        start_time = time.time()
        if not await probe_readiness(recorder, gateway, 1):
            is_unready = True
            continue
        if is_unready:
            row = {"kind": "unready", "names": [f"gateway-{gateway}"], "start": ready_time}
            recorder.write_row("faults", row | {"end": time.time()})
            if (duration_s := time.time() - ready_time) > 3:
                print_progress(f"gateway-{gateway} was unready for {duration_s:.1f} s")
        ready_time, is_unready = start_time, False


async def record_network(options, directory):
    config = json.loads((options.cluster / "cluster.json").read_text())
    cluster = Cluster(options.cluster, len(config["gateway_urls"]))
    recorder = Recorder(directory, config)
    shutil.copy(options.cluster / "second.model", directory)
    if unready := await wait_until_ready(recorder, 300):
        raise RuntimeError(f"gateways {unready} are unready after 300 s")
    auditor_key = await create_tenants(cluster, recorder, options.name)
    for _ in range(300):
        status = await fetch_json(recorder, 0, "/v1/status", auditor_key)
        if status["serving_node_count"] >= options.nodes:
            break
        await asyncio.sleep(1)
    else:
        raise RuntimeError(f"{status['serving_node_count']} of {options.nodes} nodes serve")
    print_progress(f"the load starts in round {status['round']}")
    workload = Workload(recorder, options.seed)
    gateways = range(len(recorder.urls))
    watchers = [asyncio.create_task(watch_readiness(recorder, gateway)) for gateway in gateways]
    await run_clients(cluster, recorder, workload, options)
    print_progress("the load has ended")
    await wait_until_ready(recorder, 30)  # The faults have ended 60 s before the load.
    await asyncio.sleep(2)
    for watcher in watchers:
        watcher.cancel()
    await finish_record(
        cluster,
        recorder,
        workload,
        auditor_key,
        timeout_s=10,
        has_other_load=options.secondary or options.other_load,
        is_secondary=options.secondary,
    )


def add_load_options(parser):
    parser.add_argument("output", type=Path, help="A new directory for the record.")
    for name, default, description in (
        ("nodes", 40, "The load starts once this many nodes serve."),
        ("duration", 120, "Seconds."),
        ("rate", 60, "Operations a second. One has 3 calls or requests on average."),
        ("plain-rate", 0, "Further single waiting POSTs a second."),
        ("file-job", 0, "The records of a concurrent `venire infer --file`."),
        ("prune-age", 0, "Also prune what is older than this many seconds."),
        ("seed", 1, None),
    ):
        parser.add_argument(f"--{name}", type=int, default=default, help=description)
    parser.add_argument("--no-check", action="store_true", help="Only record.")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="A directory with cluster.json and operator/.")
    add_load_options(parser)
    parser.add_argument("--other-load", action="store_true", help="Secondary recorders run too.")
    parser.add_argument("--secondary", action="store_true", help="No key changes, erase or audit.")
    options = parser.parse_args()
    if options.prune_age and (options.secondary or options.other_load):
        parser.error("--prune-age would erase the requests of the other recorders")
    options.name = f"recorder-{options.seed}"
    options.output.mkdir(parents=True)
    gc.set_threshold(100_000)
    uvloop.run(record_network(options, options.output.resolve()))
    print_progress("the record is complete")
    return 0 if options.no_check else check.check_directory(options.output.resolve())


if __name__ == "__main__":
    sys.exit(main())

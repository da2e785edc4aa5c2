"""The rate, CPU time and memory of `venire infer --file` and `venire verify`.

    python -m benchmarks.file_job DIRECTORY --records 100000 --repetitions 10

The first job runs on a local network, and its client and one gateway are each killed once. No
network on one machine saturates the client, so the later jobs run against a replay of the first
one's answers, repeated to make the job long. A second run with the same
DIRECTORY has only the replays.
"""

import asyncio
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from contextlib import contextmanager, suppress
from pathlib import Path

import click
import msgspec
import psutil
import zstandard
from aiohttp import web

from venire.client.config import create_https_context, load_client_config
from venire.client.public_log import EPOCHS, read_page
from venire.cluster.bench.texts import derive_text, load_texts
from venire.protocol.api import BulkSubmission

VENIRE_COMMAND = (sys.executable, "-m", "venire")
REPLAY_GATEWAY_COUNT = 3


def run_venire(*arguments):
    command = [*VENIRE_COMMAND, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def measure_command(label, record_count, *arguments):
    """Print the cost of the command with its workers. PSS counts shared pages once."""
    start_time_s, peak_pss_bytes, peak_rss_bytes = time.monotonic(), 0, 0
    process = psutil.Popen([*VENIRE_COMMAND, *map(str, arguments)], stdout=sys.stderr)
    while not (status := os.wait4(process.pid, os.WNOHANG))[0]:
        with suppress(psutil.Error):
            sizes = [item.memory_full_info() for item in (process, *process.children(True))]
            peak_pss_bytes = max(peak_pss_bytes, sum(item.pss for item in sizes))
            peak_rss_bytes = max(peak_rss_bytes, sum(item.rss for item in sizes))
        time.sleep(0.25)
    assert status[1] == 0, f"{label} ended with the wait status {status[1]}"
    duration_s, cpu_s = time.monotonic() - start_time_s, status[2].ru_utime + status[2].ru_stime
    click.echo(
        f"{label}: {record_count:,} in {duration_s:.1f} s, {record_count / duration_s:,.0f}/s, "
        f"{1000 * cpu_s / record_count:.3f} CPU ms each, "
        f"peak PSS {peak_pss_bytes / 1e6:.0f} MB, sum of RSS {peak_rss_bytes / 1e6:.0f} MB"
    )


def wait_for_output(path, process, min_size_bytes):
    while process.poll() is None and not (path.exists() and path.stat().st_size >= min_size_bytes):
        time.sleep(0.05)


def read_billed_count(client):
    headers = {"Authorization": f"Bearer {client.api_key}"}
    request = urllib.request.Request(f"{client.gateway_urls[-1]}/v1/usage", headers=headers)
    with urllib.request.urlopen(request, context=create_https_context(client.ca_path)) as response:
        return sum(row["request_count"] for row in json.load(response)["usage"])


def run_job_with_faults(directory, record_count, texts_path):
    network, output_path = directory / "network", directory / "answers.jsonl.zst"
    config_path, texts = network / "cluster.json", load_texts(texts_path)
    with (directory / "clauses.jsonl").open("w") as file:
        for index in range(record_count):
            print(json.dumps({"text": derive_text(texts, str(index))}), file=file)
    first_count = read_billed_count(client := load_client_config(config_path))
    processes = json.loads(run_venire("cluster", "status", "--dir", network, "--json"))["processes"]
    gateway = next(item for item in processes if item["role"] == "gateway")
    options = ["--config", config_path, "--file", file.name, "--output", output_path]
    with subprocess.Popen([*VENIRE_COMMAND, "infer", *options]) as job:
        wait_for_output(output_path, job, 100 * record_count)
        job.kill()
    with subprocess.Popen([*VENIRE_COMMAND, "infer", *options]) as job:
        wait_for_output(output_path, job, 250 * record_count)
        os.kill(gateway["pid"], signal.SIGKILL)
        time.sleep(2)
        run_venire("cluster", "start", "--dir", network, gateway["name"])
    assert job.returncode == 0
    run_venire("export", "--url", client.gateway_urls[-1], "--output", directory / "log")
    billed_count = read_billed_count(client) - first_count
    click.echo(
        f"two kills: {billed_count:,} billed for {record_count:,}, "
        f"{output_path.stat().st_size / record_count:.0f} bytes of output each"
    )
    assert billed_count == record_count


def serve_replay(server_socket, lines_by_id, log_directory):
    epoch_paths = sorted((log_directory / EPOCHS.name).iterdir())
    epoch_lines = [line + b"\n" for path in epoch_paths for line in read_page(path)]

    async def handle_request(request):
        if request.path == "/v1/bulk":
            items = msgspec.json.decode(await request.read(), type=BulkSubmission).requests
            return web.Response(body=b"".join([lines_by_id[item.request_id] for item in items]))
        if request.path == "/v1/log/epochs":
            first, count = int(request.query["first"]), int(request.query["count"])
            return web.Response(body=b"".join(epoch_lines[first : first + count]))
        return web.json_response({})

    async def run_server():
        await asyncio.get_running_loop().create_server(
            web.Server(handle_request), sock=server_socket
        )
        await asyncio.Event().wait()

    asyncio.run(run_server())


@contextmanager
def start_replay(lines_by_id, log_directory):
    """Yield the options that name the replaying gateways."""
    servers, options = [], []
    try:
        for _ in range(REPLAY_GATEWAY_COUNT):
            with socket.create_server(("127.0.0.1", 0)) as server_socket:
                arguments = server_socket, lines_by_id, log_directory
                servers.append(
                    multiprocessing.get_context("fork").Process(target=serve_replay, args=arguments)
                )
                servers[-1].start()
                options += ["--url", f"http://127.0.0.1:{server_socket.getsockname()[1]}"]
        yield options
    finally:
        for server in servers:
            server.kill()
            server.join()


def run_replays(directory, repetition_count):
    with zstandard.open(directory / "answers.jsonl.zst", "rt", newline="\n") as file:
        replies = [(json.loads(line), line.encode()) for line in file]
    records = [{name: reply[name] for name in ("request_id", "text")} for reply, _ in replies]
    lines_by_id = {reply["request_id"]: line for reply, line in replies}
    del replies
    input_path, output_path = directory / "replay.jsonl", directory / "replay.jsonl.zst"
    content = msgspec.json.Encoder().encode_lines(records)
    with input_path.open("wb") as file:
        file.writelines([content] * repetition_count)
    record_count, network = len(records) * repetition_count, directory / "network"
    output_path.unlink(missing_ok=True)
    with start_replay(lines_by_id, directory / "log") as options:
        options += ["--config", network / "cluster.json", "--file", input_path]
        for label in ("infer", "resume"):
            measure_command(label, record_count, "infer", *options, "--output", output_path)
    options = ["--log", directory / "log", "--genesis", network / "genesis.json"]
    # `verify` would remember the batches of an earlier repetition.
    measure_command("verify", len(records), "verify", directory / "answers.jsonl.zst", *options)
    input_path.unlink()


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@click.option("--nodes", "node_count", default=20)
@click.option("--records", "record_count", default=100_000)
@click.option("--repetitions", "repetition_count", default=10)
@click.option("--texts", "texts_path", type=click.Path(exists=True, path_type=Path))
def main(directory, node_count, record_count, repetition_count, texts_path):
    if not (directory / "log").exists():
        options = ["--dir", directory / "network"]
        try:
            settings = f"--nodes={node_count}", "--gateways=3"
            run_venire("cluster", "up", *options, *settings, "--detach")
            run_job_with_faults(directory, record_count, texts_path)
        finally:
            run_venire("cluster", "down", *options)
    if repetition_count:
        run_replays(directory, repetition_count)


if __name__ == "__main__":
    main()

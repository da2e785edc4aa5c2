"""What one caller waits for through each interface, on an otherwise idle local network.

    python -m benchmarks.callers [--texts clauses.jsonl]

Each row is the median of its calls, with new texts each. The rows of one model and size do the
same work in the network, so their differences belong to the interfaces.
"""

import asyncio
import http.client
import json
import statistics
import time
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from urllib.parse import urlsplit
from uuid import uuid4

import click
import numpy as np
import openai
from tritonclient import http as triton

from benchmarks.interfaces import read_cpu_times_s
from tests.model.samples import generate_encoder
from venire.client import AsyncClient, Client
from venire.cluster.bench.texts import load_texts
from venire.cluster.launcher import LocalCluster
from venire.model.weights import load_model, save_model

# The model, the bytes of a text, the texts of a call, and the calls.
CASES = (
    ("classifier", 300, 1, 15),
    ("classifier", 300, 100, 5),
    ("classifier", 300, 1_000, 3),
    ("classifier", 16_000, 1, 15),
    ("classifier", 16_000, 60, 3),
    ("classifier", 60_000, 1, 15),
    ("encoder", 300, 1, 15),
    ("encoder", 300, 500, 3),
    ("encoder", 1_000, 1, 15),
    ("encoder", 1_000, 100, 3),
)


def create_interfaces(cluster, stack):
    """Return by name a function that certifies texts with a model, and counts the answers."""
    url, headers = cluster.gateway_urls[0], {"Authorization": f"Bearer {cluster.api_key}"}
    address, runner = urlsplit(url).netloc, stack.enter_context(asyncio.Runner())
    connection = stack.enter_context(closing(http.client.HTTPConnection(address)))
    client = stack.enter_context(Client.from_config(cluster.config_path))
    async_client = AsyncClient.from_config(cluster.config_path)
    stack.callback(lambda: runner.run(async_client.close()))
    triton_client = stack.enter_context(triton.InferenceServerClient(address))
    openai_client = stack.enter_context(
        openai.OpenAI(base_url=f"{url}/v1", api_key=cluster.api_key)
    )

    def post_texts(texts, model, *, is_bulk):
        items = [{"request_id": uuid4().hex, "text": text, "model": model} for text in texts]
        path, body = ("/v1/bulk", {"requests": items}) if is_bulk else ("/v1/requests", items[0])
        connection.request("POST", path, json.dumps(body, ensure_ascii=False).encode(), headers)
        return connection.getresponse().read().count(b'"status":"certified"')

    def call_client(texts, model, *, target, run):
        if len(texts) == 1:
            return int(run(target.infer(texts[0], model=model)).status == "certified")
        replies = run(target.infer_many(texts, model=model))
        return sum(reply.status == "certified" for reply in replies)

    def send_tensor(texts, model):
        tensor = triton.InferInput("text", [len(texts)], "BYTES")
        tensor.set_data_from_numpy(np.array([text.encode() for text in texts], object))
        return len(triton_client.infer(model, [tensor], headers=dict(headers)).as_numpy("reply"))

    def create_embeddings(texts, model):
        return len(openai_client.embeddings.create(model=model, input=texts).data)

    return {
        "/v1/requests": partial(post_texts, is_bulk=False),
        "/v1/bulk": partial(post_texts, is_bulk=True),
        "Client": partial(call_client, target=client, run=lambda result: result),
        "AsyncClient": partial(call_client, target=async_client, run=runner.run),
        "tritonclient": send_tensor,
        "openai": create_embeddings,
    }


def time_call(cluster, send_texts, texts, model):
    """Return the milliseconds of the call, and the CPU ms of the caller, loops and frontends."""
    start_cpu_s = read_cpu_times_s(cluster)
    start_s, start_caller_s = time.monotonic(), time.process_time()
    answer_count = send_texts(texts, model)
    times_s = [time.monotonic() - start_s, time.process_time() - start_caller_s]
    assert answer_count == len(texts), f"{answer_count=}, expected {len(texts)}"
    gateway_times_s = (read_cpu_times_s(cluster) - start_cpu_s)[:2]
    return [1000 * time_s for time_s in (*times_s, *gateway_times_s)]


def measure_cases(cluster, interfaces, models, corpus):
    def create_text(size_bytes):
        start = random.randrange(len(corpus) - size_bytes)
        return f"{uuid4().hex[:12]} {corpus[start : start + size_bytes - 13]}"

    random, columns = Random(), ("ms", "slowest", "caller CPU", "loops", "frontends")
    click.echo(" " * 40 + "".join(f"{column:>11}" for column in columns))
    for model, size_bytes, text_count, call_count in CASES:
        rows = {name: [] for name in interfaces}
        if model != "encoder":
            del rows["openai"]
        if text_count > 1:
            del rows["/v1/requests"]
        for _ in range(call_count):
            for name, samples in rows.items():
                texts = [create_text(size_bytes) for _ in range(text_count)]
                samples.append(time_call(cluster, interfaces[name], texts, models[model]))
                time.sleep(0.1)
        for name, samples in rows.items():
            durations_ms, *cpu_times_ms = zip(*samples, strict=True)
            values = statistics.median(durations_ms), max(durations_ms)
            values += tuple(map(statistics.mean, cpu_times_ms))
            label = f"{model} {text_count:,} x {size_bytes:,} B"
            click.echo(f"{label:27}{name:13}" + "".join(f"{value:11.0f}" for value in values))


@click.command(help=__doc__)
@click.option("--texts", "texts_path", type=click.Path(exists=True, path_type=Path))
def main(texts_path):
    with TemporaryDirectory() as directory, ExitStack() as stack:
        model_path, cluster = Path(directory, "encoder.model"), LocalCluster(Path(directory, "net"))
        save_model(generate_encoder("typical", max_token_count=512), model_path)
        cluster.create(10, model_paths=[model_path])
        stack.callback(cluster.down)
        cluster.up()
        interfaces = create_interfaces(cluster, stack)
        models = {"classifier": load_model().model_id.hex(), "encoder": "encoder"}
        for model in models.values():  # It waits until the nodes have compiled their kernels.
            interfaces["Client"](["The first text.", "The second text."], model)
        measure_cases(cluster, interfaces, models, " ".join(load_texts(texts_path)))


if __name__ == "__main__":
    main()

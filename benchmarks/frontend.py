"""The CPU time and garbage collection pauses of one frontend, with a stub main process.

It runs in one process without sockets or TLS, so that other load disturbs it little.
"""

import asyncio
import gc
import math
import time
from collections import deque
from types import SimpleNamespace

import click
import msgspec
import uvloop
from aiohttp import web

from venire.feed import calls as messages
from venire.gateway.frontend import connections
from venire.gateway.frontend.authentication import Authenticator
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.inference import InferenceRoutes
from venire.gateway.frontend.requests import RequestClient
from venire.gateway.frontend.router import Router
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.model.weights import DEFAULT_MODEL_PATH, load_model
from venire.runtime import tune_garbage_collector
from venire.tenancy.tenants import Tenant, hash_api_key
from venire.transport.messaging import encode_message

BODY = msgspec.json.encode({"request_id": "a" * 32, "text": "The supplier shall pay. " * 12})
REQUEST = (
    b"POST /v1/requests HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer key\r\n"
    b"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%b" % (len(BODY), BODY)
)
# The requests that arrive in one loop iteration.
GROUP_SIZE = 8


class StubTransport(asyncio.Transport):
    def __init__(self, write):
        super().__init__()
        self.write = write
        self.close = self.is_closing = self.get_write_buffer_size = self.resume_reading = int
        self.set_write_buffer_limits = dict


def build_proof():
    manifest, path = load_model(DEFAULT_MODEL_PATH).manifest, (bytes(32),) * 5
    draw, evidence = (msgspec.json.encode("a" * size) for size in (900, 1800))
    batch = messages.BatchProof(msgspec.json.encode(manifest), draw, evidence)
    output = messages.CertifiedOutput(bytes(manifest.output_size_bytes), batch, 0, path, path)
    return messages.OutcomeProof(2, bytes(32), draw, bytes(48), 0, path, output)


async def measure_cpu_time_us(create_result, expected_status, waiting_count, request_count):
    backend, call_ids, idle = Backend(), deque(), deque()
    key = SimpleNamespace(key_hash=hash_api_key("key"), expiry_time=None, is_auditor=False)
    backend.authenticator = Authenticator([Tenant("tenant", bytes(16), [key])])
    backend.authenticator.lease_end_ms = math.inf
    backend.models = SimpleNamespace(
        find_model_id=lambda *_: bytes(32),
        is_explicit=bool,
        manifests={bytes(32): load_model(DEFAULT_MODEL_PATH).manifest},
    )
    backend.connection_made(StubTransport(len))
    send_submit = backend.send_submit
    backend.send_submit = lambda submit, mailbox: (
        call_ids.append(submit.reads[0].call_id),
        send_submit(submit, mailbox),
    )
    counter = ResponseCounts(1).get_counter(0)
    routes = InferenceRoutes(RequestClient(backend), counter).list_routes()
    owner = connections.HttpServer(Router(routes, backend, counter))
    server = web.Server(lambda request: request.protocol.serve_request(request))

    def open_connection():
        def write(data):
            assert data.startswith(b"HTTP/1.1 %d" % expected_status), data
            idle.append(connection)

        connection = connections._Connection(owner, server)
        connection.connection_made(StubTransport(write))
        return connection

    for index in range(waiting_count + request_count):
        if index == waiting_count:
            start_time_s = time.thread_time()
        (idle.popleft() if idle else open_connection()).data_received(REQUEST)
        if index % GROUP_SIZE == 0:
            due_ids = [call_ids.popleft() for _ in range(len(call_ids) - waiting_count)]
            results = messages.Results(list(map(create_result, due_ids)))
            backend.data_received(encode_message(results))
            await asyncio.sleep(0)
    return 1e6 * (time.thread_time() - start_time_s) / request_count


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("outcome", type=click.Choice(["answers", "rejections"]))
@click.option("--waiting", "waiting_count", default=100, help="Calls in progress.")
@click.option("--requests", "request_count", default=30_000)
def main(outcome, **options):
    proof, times_s = build_proof(), []
    create_result, expected_status = {
        "answers": (lambda call_id: messages.Answer(call_id, None, proof), 200),
        "rejections": (lambda call_id: messages.Failure(call_id, 429, "overloaded"), 429),
    }[outcome]
    tune_garbage_collector()
    gc.callbacks.append(lambda *_: times_s.append(time.thread_time()))
    cpu_time_us = uvloop.run(measure_cpu_time_us(create_result, expected_status, **options))
    pauses_ms = [
        1000 * (end - start) for start, end in zip(times_s[::2], times_s[1::2], strict=True)
    ]
    click.echo(
        f"{cpu_time_us:.0f} µs per request; garbage collection {sum(pauses_ms):.0f} ms, "
        f"longest pause {max(pauses_ms, default=0):.0f} ms"
    )


if __name__ == "__main__":
    main()

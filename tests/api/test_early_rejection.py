"""A frontend's HTTP server during a flood. Its main process is a stub that rejects everything."""

import asyncio
import math
import socket
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from tests.api.harness import Caller, assert_problem, read_response
from venire.feed.calls import Failure
from venire.gateway.frontend import connections, throttle
from venire.gateway.frontend.authentication import Authenticator
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.inference import InferenceRoutes
from venire.gateway.frontend.requests import RequestClient
from venire.gateway.frontend.router import Router
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.model.weights import load_model
from venire.runtime import cancel_tasks
from venire.tenancy.tenants import Tenant, hash_api_key

BODY = b'{"request_id": "id", "text": "%b"}' % (b"a" * 1_000)


@pytest.fixture
async def frontend(monkeypatch):
    def reject_submit(submit, mailbox):
        mailbox.add_result(Failure(submit.reads[0].call_id, 429, "the queue is full", 7))

    def count_handler(router, *arguments):
        frontend.handler_count += 1
        return handle_request(router, *arguments)

    # The second rejection throttles the flow, whatever the machine's speed.
    monkeypatch.setattr(throttle, "_MAX_REJECTION_BURST", 1)
    monkeypatch.setattr(throttle, "_EXPIRY_INTERVAL_S", 600)
    monkeypatch.setattr(throttle, "read_clock_ms", lambda: 0)
    # It holds fewer requests than a test sends on one connection.
    monkeypatch.setattr(connections, "_MAX_TENANT_SIZE_BYTES", 300_000)
    handle_request = Router.handle_request
    monkeypatch.setattr(Router, "handle_request", count_handler)
    backend, counts = Backend(), ResponseCounts(1)
    key = SimpleNamespace(key_hash=hash_api_key("key"), expiry_time=None, is_auditor=False)
    backend.authenticator = Authenticator([Tenant("tenant", bytes(16), [key])])
    backend.authenticator.lease_end_ms = math.inf
    manifest = load_model().manifest
    backend.models = SimpleNamespace(
        find_model_id=lambda *_: b"model", is_explicit=bool, manifests={b"model": manifest}
    )
    backend.send_submit = reject_submit
    routes = InferenceRoutes(RequestClient(backend), counts.get_counter(0)).list_routes()
    server = connections.HttpServer(Router(routes, backend, counts.get_counter(0)))
    server_socket = socket.create_server(("127.0.0.1", 0))
    server_socket.setblocking(False)
    caller = Caller(f"http://127.0.0.1:{server_socket.getsockname()[1]}", "key")
    frontend = SimpleNamespace(
        caller=caller, counts=counts, handler_count=0, throttle=backend.throttle
    )
    task = asyncio.create_task(server.run([server_socket], None))
    with caller.open_socket() as frontend.connection:
        frontend.first_response = await send_request(frontend)
        await send_request(frontend)
        yield frontend
    await cancel_tasks(task)


def format_request(frontend, body=BODY, **headers):
    headers["Content-Length"] = len(body)
    return frontend.caller.format_head("POST /v1/requests", headers) + body


async def send_request(frontend, body=BODY, **headers):
    frontend.connection.sendall(format_request(frontend, body, **headers))
    return await asyncio.to_thread(read_response, frontend.connection)


async def test_rejection_without_a_handler_equals_the_main_process_response(frontend):
    expected = frontend.first_response
    for _ in range(200):
        response = await send_request(frontend)
        assert_problem(response, 429, "the queue is full")
        assert response.body == expected.body
        assert response.headers["Retry-After"] == "7"
        assert set(response.headers) == set(expected.headers) - {"Server"}
    assert frontend.handler_count == 2
    assert frontend.counts.get_rejection_totals()[429] == 202


async def test_credit_for_one_request_starts_one_handler_in_a_burst(frontend):
    [flow] = frontend.throttle.flows.values()
    with ExitStack() as stack:
        sockets = [stack.enter_context(frontend.caller.open_socket()) for _ in range(8)]
        for credit in (0, 1):  # The first burst waits until the connections are accepted.
            flow.credit, frontend.handler_count = credit, 0
            for connection in sockets:
                connection.sendall(format_request(frontend))
            for connection in sockets:
                assert_problem(await asyncio.to_thread(read_response, connection), 429)
    assert frontend.handler_count == 1


async def test_invalid_requests_keep_their_errors(frontend):
    assert_problem(await send_request(frontend, b'{"request_id": "", "text": "a"}'), 400)
    assert_problem(await send_request(frontend, b"{"), 400)
    assert_problem(await send_request(frontend, Authorization="Bearer other"), 401)
    assert_problem(await send_request(frontend), 429)
    assert frontend.handler_count == 5


async def test_pipelined_requests_are_answered_in_order_until_the_close(frontend):
    def read_statuses():
        with frontend.connection.makefile("rb") as file:
            return [int(line.split()[1]) for line in file if line.startswith(b"HTTP/1.1")]

    requests = [format_request(frontend, body) for body in (BODY, b"{", BODY)]
    frontend.connection.sendall(b"".join(requests) + format_request(frontend, Connection="close"))
    assert await asyncio.to_thread(read_statuses) == [429, 400, 429, 429]

"""A `Client` that cannot serve a call raises an error instead of blocking."""

import asyncio
import multiprocessing
import threading
from concurrent.futures import Future

import pytest

from tests.client.fake_gateway import serve_gateways
from tests.support.network import TENANT_ID
from venire.client import Client
from venire.errors import VenireError
from venire.protocol.api import format_api_key

API_KEY = format_api_key(TENANT_ID, b"secret")
TIMEOUT_S = 30


def start_thread(function):
    """The thread is a daemon, so a call that blocks fails only its test."""
    future = Future()

    def run_function():
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


@pytest.fixture
def client(genesis_path):
    with Client(["https://gateway.invalid"], API_KEY, genesis_path) as client:
        yield client


def test_calls_before_during_and_after_close_raise(client, monkeypatch):
    started = threading.Event()

    async def wait_forever():
        started.set()
        await asyncio.Event().wait()

    def start_call():
        return start_thread(lambda: client._run_coroutine(wait_forever()))

    def call_and_join():
        join_thread()
        futures.append(start_call())
        futures[-1].exception(TIMEOUT_S)

    futures, join_thread = [start_call()], client._thread.join
    assert started.wait(TIMEOUT_S)
    monkeypatch.setattr(client._thread, "join", call_and_join)
    client.close()
    futures.append(start_call())
    for future in futures:
        with pytest.raises(VenireError, match="closed"):
            future.result(TIMEOUT_S)


async def test_call_from_handle_reply_raises(network, genesis_path):
    async with serve_gateways(network, 1) as [gateway]:
        client = Client([gateway.url], API_KEY, genesis_path)
        future = start_thread(
            lambda: client.infer_many(["Clause."], handle_reply=lambda *_: client.list_models())
        )
        with pytest.raises(VenireError, match="handle_reply must not call"):
            await asyncio.wait_for(asyncio.wrap_future(future), TIMEOUT_S)
        await asyncio.to_thread(client.close)


def test_call_in_a_forked_process_raises(client):
    def call_client():
        with pytest.raises(VenireError, match="before fork"):
            client.verify_replies([])
        client.close()

    process = multiprocessing.get_context("fork").Process(target=call_client, daemon=True)
    process.start()
    process.join(TIMEOUT_S)
    assert process.exitcode == 0
    client.verify_replies([])


def test_interrupted_call_has_ended_before_the_interruption_is_raised(client, monkeypatch):
    started, ended = threading.Event(), threading.Event()

    async def handle_replies():
        started.set()
        try:
            await asyncio.Event().wait()
        finally:
            await asyncio.sleep(0.2)  # A child task can still be calling `handle_reply`.
            ended.set()

    def interrupt_wait(future):
        assert started.wait(TIMEOUT_S)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(Future, "result", interrupt_wait)
        with pytest.raises(KeyboardInterrupt):
            client._run_coroutine(handle_replies())
    assert ended.is_set()


@pytest.mark.parametrize("error_type", [SystemExit, KeyboardInterrupt])
async def test_exit_in_handle_reply_is_raised_to_the_caller(network, genesis_path, error_type):
    def raise_error(*_):
        raise error_type

    def call_client(url):
        with Client([url], API_KEY, genesis_path) as client:
            with pytest.raises(error_type):
                client.infer_many(["Clause."], handle_reply=raise_error)
            return client.infer("Clause.")

    async with serve_gateways(network, 1) as [gateway]:
        future = start_thread(lambda: call_client(gateway.url))
        reply = await asyncio.to_thread(future.result, TIMEOUT_S)
    assert reply.text == "Clause."

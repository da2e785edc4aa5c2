"""Handshakes in threads leave the loop free, and share the threads among hosts."""

import asyncio
import contextlib
import socket
import ssl
import threading
from random import Random

import pytest

from tests.support.waiting import wait_until_async
from tests.transport.peers import MAX_FRAME_SIZE_BYTES, RecordingConnection
from venire.transport import tls_threads
from venire.transport.framing import encode_frame
from venire.transport.tls import create_client_context, create_server_context


@pytest.fixture
async def connect_pair(server_files, client_files):
    """A function that returns both ends of a new connection, or the errors of both."""

    async def connect_pair(source_host="127.0.0.1", server_hostname="gateway.venire"):
        client_socket = socket.create_connection(listener.getsockname(), 5, (source_host, 0))
        client, server = RecordingConnection(), RecordingConnection()
        stack.callback(client.abort)
        stack.callback(server.abort)
        errors = await asyncio.gather(
            client_threads.start_tls(client, client_socket, client_context, server_hostname),
            server_threads.start_tls(server, listener.accept()[0], connect_pair.server_context),
            return_exceptions=True,
        )
        return errors if any(errors) else (client, server)

    connect_pair.server_context = create_server_context(
        server_files, require_client_certificate=False
    )
    client_context = create_client_context(client_files)
    client_threads, server_threads = tls_threads.HandshakeThreads(), tls_threads.HandshakeThreads()
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        yield connect_pair


async def test_established_connection_works_while_handshakes_block(connect_pair):
    client, server = await connect_pair()
    semaphore, started_threads = threading.Semaphore(0), []

    def block_handshake(*arguments):
        started_threads.append(threading.current_thread())
        assert semaphore.acquire(timeout=20)

    connect_pair.server_context.sni_callback = block_handshake
    tasks = [asyncio.create_task(connect_pair()) for _ in range(8)]
    await wait_until_async(lambda: len(started_threads) == tls_threads._THREAD_COUNT)
    payload = Random(0).randbytes(MAX_FRAME_SIZE_BYTES)
    client.send_frame(encode_frame(payload))
    await wait_until_async(lambda: server.payloads == [payload])
    semaphore.release(len(tasks))
    assert all(server.is_open for _, server in await asyncio.gather(*tasks))


async def test_other_host_overtakes_a_backlog_of_handshakes(connect_pair):
    hosts = ["127.0.0.2"] * 100 + ["127.0.0.3"]
    run_step, semaphore = tls_threads._run_step, threading.Semaphore(0)
    client_step_count = []

    def run_gated_step(ssl_object):
        if ssl_object.server_side:
            assert semaphore.acquire(timeout=20)
        else:
            client_step_count.append(1)
        return run_step(ssl_object)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(tls_threads, "_run_step", run_gated_step)
        tasks = [asyncio.create_task(connect_pair(host)) for host in hosts]
        await wait_until_async(lambda: len(client_step_count) == len(hosts))
        while not tasks[-1].done():
            semaphore.release()
            await asyncio.wait(tasks[-1:], timeout=0.02)
        assert sum(task.done() for task in tasks) < 50
        semaphore.release(3 * len(hosts))
        await asyncio.gather(*tasks)


async def test_wrong_name_fails_both_ends(connect_pair):
    client_error, server_error = await connect_pair(server_hostname="signer.venire")
    assert isinstance(client_error, ssl.SSLCertVerificationError)
    assert "BAD_CERTIFICATE" in server_error.reason

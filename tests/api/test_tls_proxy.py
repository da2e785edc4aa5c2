"""The TLS proxy in front of a scripted backend."""

import asyncio
import socket
import ssl
from contextlib import suppress
from random import Random

import pytest
from venire.gateway.frontend.tls_proxy import TlsProxy

from venire.gateway.config import HttpsFiles
from venire.gateway.frontend.https import HttpsContext
from venire.runtime import cancel_tasks
from venire.transport.accepting import open_server_sockets
from venire.transport.authority import create_authority, issue_tls_files


def issue_certificate(directory):
    authority = create_authority()
    files = issue_tls_files(authority, directory, role="gateway", name="a", hosts=["127.0.0.1"])
    return files, ssl.create_default_context(cadata=authority.certificate_pem)


class RunningProxy:
    def __init__(self, directory, port):
        self.files, self.context = issue_certificate(directory)
        self.https = HttpsContext(HttpsFiles(self.files.certificate_path, self.files.key_path))
        self.backend_streams = asyncio.Queue()
        self.writers = []
        self._port = port

    async def connect_client(self):
        while True:
            with suppress(ConnectionRefusedError):
                streams = await asyncio.open_connection("127.0.0.1", self._port, ssl=self.context)
                self.writers.append(streams[1])
                return streams

    async def connect_pair(self):
        """Return the client's streams and the backend's, after a request has passed."""
        client = await self.connect_client()
        client[1].write(b"request")
        backend = await self.backend_streams.get()
        self.writers.append(backend[1])
        assert await backend[0].readexactly(7) == b"request"
        return client, backend


@pytest.fixture
async def proxy(tmp_path):
    backend_socket = socket.socket(socket.AF_UNIX)
    backend_socket.bind("")
    with next(open_server_sockets("127.0.0.1:0")) as server_socket:
        running = RunningProxy(tmp_path, server_socket.getsockname()[1])
        running.backend = await asyncio.start_unix_server(
            lambda *streams: running.backend_streams.put_nowait(streams), sock=backend_socket
        )
        tls_proxy = TlsProxy(running.https, backend_socket.getsockname())
        task = asyncio.create_task(tls_proxy.run([server_socket]))
        yield running
        for writer in running.writers:
            writer.close()
        running.backend.close()
        assert not task.done()
        await cancel_tasks(task)


async def test_response_is_complete_when_the_backend_closes_at_once(proxy):
    (reader, _), (_, writer) = await proxy.connect_pair()
    response = Random(0).randbytes(8 << 20)
    writer.write(response)
    writer.close()
    assert await reader.read() == response


async def test_backend_sees_the_end_of_a_client_connection(proxy):
    (_, writer), (reader, _) = await proxy.connect_pair()
    writer.transport.abort()
    assert await reader.read() == b""


@pytest.mark.parametrize("sender_index", [0, 1], ids=["client", "backend"])
async def test_sender_blocks_until_the_receiver_reads(proxy, sender_index):
    pair = await proxy.connect_pair()
    (_, writer), (reader, _) = pair[sender_index], pair[1 - sender_index]
    chunk, chunk_count = bytes(1 << 20), 0
    with suppress(TimeoutError):
        while chunk_count < 200:
            writer.write(chunk)
            chunk_count += 1
            await asyncio.wait_for(writer.drain(), 0.3)
    assert chunk_count < 64
    for _ in range(chunk_count):
        assert await reader.readexactly(len(chunk)) == chunk


@pytest.mark.parametrize("limit_name", ["_STALL_TIMEOUT_S", "_MAX_STALLED_CLIENT_COUNT"])
async def test_only_a_client_that_stops_reading_is_disconnected(proxy, monkeypatch, limit_name):
    monkeypatch.setattr(f"venire.gateway.frontend.tls_proxy.{limit_name}", 0)
    (idle_reader, _), (_, idle_writer) = await proxy.connect_pair()
    _, (_, writer) = await proxy.connect_pair()
    writer.write(bytes(64 << 20))
    with pytest.raises(ConnectionError):
        await asyncio.wait_for(writer.drain(), 30)
    idle_writer.write(b"response")
    assert await idle_reader.readexactly(8) == b"response"


async def test_client_is_disconnected_without_a_backend(proxy):
    proxy.backend.close()
    received = b""
    with suppress(ConnectionResetError):
        reader, _ = await proxy.connect_client()
        received = await asyncio.wait_for(reader.read(), 30)
    assert received == b""


async def test_certificate_is_replaced_only_by_a_valid_pair(proxy, tmp_path):
    key_path = proxy.files.key_path
    old_key, old_context = key_path.read_bytes(), proxy.context
    _, new_context = issue_certificate(tmp_path)
    for key, proxy.context in ((old_key, old_context), (key_path.read_bytes(), new_context)):
        key_path.write_bytes(key)
        proxy.https.reload_certificate()
        await proxy.connect_pair()

"""A server ends a handshake that declares or sends more than its limit, on either TLS path."""

import asyncio
import contextlib
import socket
import ssl

import pytest

from tests.transport.peers import RecordingConnection
from venire.transport.tls import create_server_context
from venire.transport.tls_limits import MAX_HANDSHAKE_SIZE_BYTES
from venire.transport.tls_stream import accept_tls
from venire.transport.tls_threads import HandshakeThreads

LARGE_HELLO_HEADER = b"\x01" + (100_000).to_bytes(3)


def encode_record(payload):
    return b"\x16\x03\x03" + len(payload).to_bytes(2) + payload


@pytest.fixture(params=["loop", "threads"])
async def accept_peer(request, server_files):
    """The client's socket, and the server's task. The server answers a hello with a retry."""
    context = create_server_context(server_files, require_client_certificate=False)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.set_ecdh_curve("secp521r1")
    start_tls = accept_tls if request.param == "loop" else HandshakeThreads().start_tls
    connection = RecordingConnection()
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname(), 10) as client_socket,
    ):
        task = asyncio.create_task(start_tls(connection, listener.accept()[0], context))
        yield client_socket, asyncio.wait_for(task, 10)
    connection.abort()


def create_client_context(server_files):
    return ssl.create_default_context(cafile=server_files.ca_path)


@pytest.mark.parametrize("is_retry", [False, True])
@pytest.mark.parametrize("fragment_size", [1, 4])
async def test_large_hello_is_rejected_at_its_header(
    accept_peer, server_files, is_retry, fragment_size
):
    client_socket, handshake = accept_peer
    outgoing = ssl.MemoryBIO()
    if is_retry:
        client = create_client_context(server_files).wrap_bio(ssl.MemoryBIO(), outgoing, False, "a")
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
    for offset in range(0, len(LARGE_HELLO_HEADER), fragment_size):
        outgoing.write(encode_record(LARGE_HELLO_HEADER[offset : offset + fragment_size]))
    client_socket.sendall(outgoing.read())
    with pytest.raises(ssl.SSLError, match="ClientHello exceeds"):
        await handshake


async def test_long_input_is_rejected(accept_peer):
    client_socket, handshake = accept_peer
    client_socket.sendall(encode_record(bytes(16_000))[: MAX_HANDSHAKE_SIZE_BYTES + 1])
    with pytest.raises(ssl.SSLError, match="handshake exceeds"):
        await handshake


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
async def test_ordinary_handshake_with_a_retry_completes(accept_peer, server_files, version):
    client_socket, handshake = accept_peer
    context = create_client_context(server_files)
    context.maximum_version = version
    connect = asyncio.to_thread(
        context.wrap_socket, client_socket, server_hostname="gateway.venire"
    )
    with (await asyncio.gather(connect, handshake))[0] as tls_socket:
        assert tls_socket.version() == version.name.replace("_", ".")

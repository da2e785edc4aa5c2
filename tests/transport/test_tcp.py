import asyncio
import socket
import sys

import pytest

from tests.transport.peers import RecordingConnection
from venire.transport.accepting import open_server_sockets
from venire.transport.tcp import connect_tcp


@pytest.mark.skipif(sys.platform != "linux", reason="TCP_CONGESTION is specific to Linux")
async def test_both_ends_of_a_connection_are_unpaced():
    [server_socket] = open_server_sockets("127.0.0.1:0", is_unpaced=True)
    connection = RecordingConnection()
    with server_socket:
        await connect_tcp(connection, "localhost", server_socket.getsockname()[1])
        peer_socket, _ = await asyncio.get_running_loop().sock_accept(server_socket)
    with peer_socket:
        for end in (peer_socket, connection.transport.get_extra_info("socket")):
            name = end.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
            assert name.rstrip(b"\0") in (b"cubic", b"reno")
    connection.abort()


def test_other_ports_keep_the_congestion_control_of_the_host(monkeypatch):
    changed_sockets = []
    monkeypatch.setattr(
        "venire.transport.accepting.select_congestion_control", changed_sockets.append
    )
    with next(open_server_sockets("127.0.0.1:0")):
        assert changed_sockets == []


async def test_refused_connection_raises_its_cause():
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        with pytest.raises(ConnectionRefusedError):
            await connect_tcp(asyncio.Protocol(), *bound_socket.getsockname())

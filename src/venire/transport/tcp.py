"""TCP sockets that send a short message in one burst: journal/wide-area.md."""

import asyncio
import os
import socket
import sys
from contextlib import ExitStack, suppress
from typing import Final

from venire.transport.resolver import Address, resolve_host

# The kernel doubles its interval between SYNs, so a new attempt finds a repaired path sooner.
_CONNECT_TIMEOUT_S: Final = 4.0


def select_congestion_control(tcp_socket: socket.socket) -> None:
    """Select CUBIC, or Reno where the host restricts that. Accepted sockets inherit the choice.

    BBR paces each message of an idle connection over a large part of a round trip. Call this
    before the connection exists, because its pacing stays enabled after a later change.
    """
    if sys.platform == "linux":
        for name in (b"cubic", b"reno"):
            with suppress(OSError):
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
                return


async def connect_tcp(protocol: asyncio.Protocol, host: str, port: int) -> None:
    """Connect `protocol` to the first address of `host` that accepts, or raise OSError."""
    tcp_socket = await open_tcp_socket(host, port)
    await asyncio.get_running_loop().create_connection(lambda: protocol, sock=tcp_socket)


async def open_tcp_socket(host: str, port: int) -> socket.socket:
    """Like `connect_tcp`, for the `sock` parameter of asyncio, whose own lookups share a pool."""
    *addresses, last_address = await resolve_host(host, port)
    for address in addresses:
        with suppress(OSError):
            return await _connect_socket(address)
    return await _connect_socket(last_address)


async def _connect_socket(address: Address) -> socket.socket:
    with ExitStack() as stack:
        tcp_socket = stack.enter_context(
            socket.socket(address.family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
        )
        select_congestion_control(tcp_socket)
        tcp_socket.setblocking(False)
        # uvloop's `sock_connect` resolves the address again, which starts a thread pool.
        with suppress(BlockingIOError):
            tcp_socket.connect(address.socket_address)
        await _wait_until_connected(tcp_socket)
        stack.pop_all()
    return tcp_socket


async def _wait_until_connected(tcp_socket: socket.socket) -> None:
    loop, writable_event = asyncio.get_running_loop(), asyncio.Event()
    loop.add_writer(tcp_socket, writable_event.set)
    try:
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            await writable_event.wait()
    finally:
        loop.remove_writer(tcp_socket)
    if error_number := tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(error_number, os.strerror(error_number))

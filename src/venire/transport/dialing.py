"""Outgoing connections that are re-established when they fail."""

import asyncio
import logging
import random
import re
import socket
import ssl
import struct
import sys
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Final

from venire.errors import VenireError
from venire.transport.framing import FrameConnection
from venire.transport.tls_stream import connect_tls

logger = logging.getLogger(__name__)

# A peer that lost power sends no reset. These options end such a connection after about 10 s.
# Each applies only on the platforms that define it.
_TCP_TIMEOUT_OPTIONS: Final = {
    "TCP_KEEPIDLE": 5,
    "TCP_KEEPINTVL": 1,
    "TCP_KEEPCNT": 5,
    "TCP_USER_TIMEOUT": 10_000,
}
# `tcpi_bytes_acked` and `tcpi_min_rtt`, in microseconds, of Linux's `struct tcp_info`.
_TCP_INFO: Final = struct.Struct("120xQ20xI")


class AddressError(VenireError, ValueError):
    """An address does not have the form host:port."""


class DialerSet:
    """Runs `dial(*target)` for as long as a target, such as a name and an address, is listed."""

    def __init__(self, dial: Callable[..., Coroutine[Any, Any, None]]) -> None:
        self._dial = dial
        self._tasks: dict[tuple[str, ...], asyncio.Task[None]] = {}

    def set_targets(self, targets: Iterable[tuple[str, ...]]) -> None:
        target_set = set(targets)
        for target in sorted(self._tasks.keys() - target_set):
            self._tasks.pop(target).cancel()
        for target in sorted(target_set - self._tasks.keys()):
            self._tasks[target] = asyncio.create_task(self._dial(*target))


def parse_address(address: str) -> tuple[str, int]:
    """Split "host:port" or "[IPv6 address]:port"."""
    match = re.fullmatch(r"(?:([\w.-]+)|\[([0-9a-fA-F:.]+)\]):(\d{1,5})", address, re.ASCII)
    if match is None or int(match[3]) > 65535:
        raise AddressError(f"{address=} must have the form host:port, with a port up to 65535")
    return match[1] or match[2], int(match[3])


def enable_keepalive(transport: asyncio.BaseTransport) -> None:
    """Make the kernel end the connection if the peer's machine stops responding."""
    connection_socket = transport.get_extra_info("socket")
    connection_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _TCP_TIMEOUT_OPTIONS.items():
        if hasattr(socket, name):
            connection_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def read_round_trip_ms(transport: asyncio.BaseTransport) -> float:
    """Return the kernel's lowest round-trip time, which excludes the peer's processing.

    It is 0 on platforms other than Linux.
    """
    return _read_tcp_info(transport)[1] / 1000


def read_acknowledged_size(transport: asyncio.BaseTransport) -> int:
    """Return how many bytes the peer has acknowledged. It is 0 on platforms other than Linux."""
    return _read_tcp_info(transport)[0]


def _read_tcp_info(transport: asyncio.BaseTransport) -> tuple[int, ...]:
    if sys.platform != "linux":
        return 0, 0
    connection_socket = transport.get_extra_info("socket")
    info = connection_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return _TCP_INFO.unpack(info)


async def maintain_connection(
    address: str,
    create_connection: Callable[[], FrameConnection],
    *,
    ssl_context: ssl.SSLContext,
    server_hostname: str,
    min_backoff_s: float,
    max_backoff_s: float,
    connect_timeout_s: float = 10.0,
) -> None:
    """Keep one connection to `address` until cancelled. Each attempt calls `create_connection`.

    The back-off is reset only by a connection that outlives `max_backoff_s`, so a server that
    accepts and then rejects this peer is not redialed at the highest rate.
    """
    host, port = parse_address(address)
    loop = asyncio.get_running_loop()
    backoff_s = min_backoff_s
    last_failure = None
    while True:
        connection = create_connection()
        try:
            async with asyncio.timeout(connect_timeout_s):
                await connect_tls(connection, host, port, ssl_context, server_hostname)
            if connection.is_open:
                enable_keepalive(connection.transport)
            last_failure = None
            connected_s = loop.time()
            await connection.wait_closed()
            if loop.time() - connected_s > max_backoff_s:
                backoff_s = min_backoff_s
        except OSError as error:
            if repr(error) != last_failure:
                last_failure = repr(error)
                logger.info("cannot connect", extra={"address": address, "error": last_failure})
        except Exception:
            logger.exception("a connection failed", extra={"address": address})
        finally:
            connection.close()
        await asyncio.sleep(random.uniform(backoff_s / 2, backoff_s))
        backoff_s = min(2 * backoff_s, max_backoff_s)

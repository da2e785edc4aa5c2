"""Starts an archive as the child process of its gateway."""

import asyncio
import ctypes
import signal
import socket
import sys
from contextlib import suppress
from functools import partial
from typing import Final

from venire.archive.archive import Archive, ArchiveConfig
from venire.errors import VenireError
from venire.feed.local import ArchiveExit
from venire.replica.pools import VerifierPools
from venire.replica.processes import fork_child
from venire.service import run_service
from venire.transport.messaging import encode_message

_PR_SET_PDEATHSIG: Final = 1
_EXIT_TIMEOUT_S: Final = 10.0


def fork_archive(config: ArchiveConfig) -> socket.socket:
    """Return the gateway's end of the connection. Call this before any other fork."""
    return fork_child(partial(_run_archive, config), name="archive")


def end_with_parent() -> None:
    """Even a paused archive then releases its store and its port for the gateway's restart."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _run_archive(config: ArchiveConfig, gateway_socket: socket.socket) -> None:
    end_with_parent()
    pools = VerifierPools(config)
    with suppress(VenireError, OSError):  # The gateway prints it.
        run_service(_serve_gateway(config, pools, gateway_socket), name=config.name)


async def _serve_gateway(
    config: ArchiveConfig, pools: VerifierPools, gateway_socket: socket.socket
) -> None:
    loop, archive = asyncio.get_running_loop(), None
    transport, _ = await loop.create_unix_connection(asyncio.Protocol, sock=gateway_socket)
    try:
        archive = Archive(config, pools)
        await archive.run(transport)
    except (VenireError, OSError) as error:
        needs_restart = archive is not None and archive.follower.needs_restart
        await _send_last_message(transport, ArchiveExit(str(error), needs_restart))
        raise


async def _send_last_message(transport: asyncio.Transport, message: ArchiveExit) -> None:
    """Wait for the gateway to close. A write to a closed socket would make it discard `message`."""
    if transport.is_closing():
        return
    reader = asyncio.StreamReader()
    transport.set_protocol(asyncio.StreamReaderProtocol(reader))
    transport.write(encode_message(message))
    transport.write_eof()
    with suppress(TimeoutError, OSError):
        async with asyncio.timeout(_EXIT_TIMEOUT_S):
            while await reader.read(2**16):
                pass

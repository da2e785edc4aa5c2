"""The end of a stopped member's Raft log: reading it, and exchanging it with other members."""

import asyncio
import contextlib
import logging
import re
import struct
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Final, NamedTuple

from venire.log.config import LogMemberConfig, LogPeer
from venire.log.etcd.child import (
    FAILURE_PATTERN,
    MAX_LINE_SIZE_BYTES,
    TRANSIENT_FAILURE_PATTERN,
    run_child_etcd,
)
from venire.log.etcd.command import build_isolated_command
from venire.log.interface import LogError
from venire.transport.dialing import parse_address
from venire.transport.revocation import RevocationSet
from venire.transport.tcp import open_tcp_socket
from venire.transport.tls import create_client_context, create_server_context, format_identity

logger = logging.getLogger(__name__)

# etcd has no call that a member without a quorum answers, so these are lines of its output.
_END_PATTERN: Final = re.compile(rb"newRaft .* lastindex: (\d+), lastterm: (\d+)")
_STARTED_TEXT: Final = b"now serving peer/client/metrics"
_RETRY_INTERVAL_S: Final = 2.0
# A running etcd answers this line with an HTTP error.
_GREETING: Final = b"venire-raft-log-end/1\r\n"
_END: Final = struct.Struct(">QQ")
_EXCHANGE_TIMEOUT_S: Final = 5.0


class RaftLogEnd(NamedTuple):
    """Ordered as in a Raft election."""

    last_term: int
    last_index: int


EMPTY_LOG_END: Final = RaftLogEnd(0, 0)


async def read_log_end(config: LogMemberConfig, executable: Path) -> RaftLogEnd:
    """Return the end that remains after etcd's own repairs, or EMPTY_LOG_END if it is damaged.

    EMPTY_LOG_END can admit other members, so a failure that leaves the data intact is retried.
    """
    while (end := await try_reading_log_end(config, executable)) is None:
        await asyncio.sleep(_RETRY_INTERVAL_S)
    return end


async def try_reading_log_end(config: LogMemberConfig, executable: Path) -> RaftLogEnd | None:
    """Return None after a failure that leaves the data intact."""
    try:
        return await _run_isolated_etcd(config, executable)
    finally:
        for path in config.state_directory.glob("localhost:[12]"):  # etcd leaves its sockets.
            path.unlink()


async def _run_isolated_etcd(config: LogMemberConfig, executable: Path) -> RaftLogEnd | None:
    command, end, failure = build_isolated_command(executable, config), None, b""
    # Unlike a new directory, etcd's sockets need no block of a volume that may be full.
    async with run_child_etcd(
        command,
        cwd=config.state_directory,
        stderr=asyncio.subprocess.PIPE,
        limit=MAX_LINE_SIZE_BYTES,
    ) as child:
        assert child.stderr is not None
        async for line in child.stderr:
            if match := _END_PATTERN.search(line):
                end = RaftLogEnd(last_term=int(match[2]), last_index=int(match[1]))
            elif FAILURE_PATTERN.search(line):
                failure = failure or line
            elif _STARTED_TEXT in line:
                if end is None:
                    raise LogError(f"{executable} did not report the end of its Raft log")
                return end
    logger.warning("etcd cannot start", extra={"error": failure.decode(errors="replace")})
    # An etcd that was killed has logged no failure.
    return EMPTY_LOG_END if failure and not TRANSIENT_FAILURE_PATTERN.search(failure) else None


@contextlib.asynccontextmanager
async def announce_log_end(config: LogMemberConfig, end: RaftLogEnd) -> AsyncIterator[None]:
    """Answer `fetch_log_end` on etcd's client port, which shows that this etcd is not running."""

    async def answer_peer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(_EXCHANGE_TIMEOUT_S):
                if await reader.readexactly(len(_GREETING)) == _GREETING:
                    writer.write(_GREETING + _END.pack(*end))

    context = create_server_context(config.tls, require_client_certificate=True)
    context.set_alpn_protocols(["h2"])  # The peers' gRPC calls then fail like any lost connection.
    address = parse_address(config.get_etcd_listen_address())
    with contextlib.closing(await asyncio.start_server(answer_peer, *address, ssl=context)):
        yield


async def fetch_log_end(config: LogMemberConfig, peer: LogPeer) -> RaftLogEnd | None:
    """Return None if `peer` is running its etcd. Raises OSError if it is unreachable."""
    async with asyncio.timeout(_EXCHANGE_TIMEOUT_S):
        reader, writer = await asyncio.open_connection(
            ssl=create_client_context(config.tls),
            sock=await open_tcp_socket(*parse_address(peer.etcd_address)),
            server_hostname=format_identity("log", peer.name),
        )
        with contextlib.closing(writer), contextlib.suppress(EOFError):
            if RevocationSet(config.tls.ca_path).is_revoked_peer(writer.transport):
                raise ConnectionError(f"the certificate of {peer.name} is revoked")
            writer.write(_GREETING)
            if await reader.readexactly(len(_GREETING)) == _GREETING:
                return RaftLogEnd(*_END.unpack(await reader.readexactly(_END.size)))
    return None

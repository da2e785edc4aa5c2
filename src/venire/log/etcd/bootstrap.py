"""Distinguishes a first start from the loss of a member's data and state directories.

Both look the same locally, and voting after a loss can discard acknowledged writes. A member
therefore bootstraps only after every other member has said that it has never run either.
"""

import asyncio
import contextlib
import hashlib
import logging
from typing import Final

import msgspec

from venire.log.config import LogMemberConfig, LogPeer
from venire.transport.dialing import parse_address
from venire.transport.tcp import open_tcp_socket
from venire.transport.tls import (
    create_client_context,
    create_server_context,
    format_identity,
    get_peer_identity,
)

logger = logging.getLogger(__name__)

_EXCHANGE_TIMEOUT_S: Final = 5.0
_RETRY_INTERVAL_S: Final = 0.5
_START_INTERVAL_S: Final = 0.15


async def wait_for_new_peers(config: LogMemberConfig) -> None:
    """Exchange a greeting on the peer port, which only a member that has never run does."""
    # The greeting is equal only between members that would bootstrap the same cluster.
    members = sorted((member.name, member.peer_address) for member in config.members)
    digest = hashlib.sha256(msgspec.json.encode(members)).hexdigest()
    greeting = f"venire-log-bootstrap/1 {digest}\n".encode()
    greeted_events = {peer.name: asyncio.Event() for peer in config.get_other_peers()}
    client_context = create_client_context(config.tls)

    async def answer_peer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            role, name = get_peer_identity(writer.transport)
            async with asyncio.timeout(_EXCHANGE_TIMEOUT_S):
                is_new = await reader.readexactly(len(greeting)) == greeting
                if is_new and role == "log" and name in greeted_events:
                    writer.write(greeting)
                    # The peer closes once it has the reply. Only then may this member proceed.
                    with contextlib.suppress(ConnectionError):
                        await reader.read(1)
                    greeted_events[name].set()

    async def exchange_greeting(peer: LogPeer) -> None:
        reader, writer = await asyncio.open_connection(
            sock=await open_tcp_socket(*parse_address(peer.peer_address)),
            ssl=client_context,
            server_hostname=format_identity("log", peer.name),
        )
        with contextlib.closing(writer):
            writer.write(greeting)
            if await reader.readexactly(len(greeting)) != greeting:
                raise ConnectionError("the peer has already run")
        greeted_events[peer.name].set()

    async def greet_peer(peer: LogPeer) -> None:
        last_failure = None
        while not greeted_events[peer.name].is_set():
            try:
                async with asyncio.timeout(_EXCHANGE_TIMEOUT_S):
                    await exchange_greeting(peer)
            except (OSError, EOFError) as error:
                if repr(error) != last_failure:
                    last_failure = repr(error)
                    logger.info(
                        "waiting for a new peer with the same members, or for a running quorum",
                        extra={"peer": peer.name, "error": last_failure},
                    )
                await asyncio.sleep(_RETRY_INTERVAL_S)

    server = await asyncio.start_server(
        answer_peer,
        *parse_address(config.get_peer_listen_address()),
        ssl=create_server_context(config.tls, require_client_certificate=True),
    )
    tasks = [asyncio.create_task(greet_peer(peer)) for peer in config.get_other_peers()]
    try:
        for event in greeted_events.values():
            await event.wait()
    finally:
        server.close()
        for task in tasks:
            task.cancel()
    # A new etcd queries each peer before it answers queries itself, so members that start at the
    # same time wait 1 s for each other.
    await asyncio.sleep(_START_INTERVAL_S * config.members.index(config.get_own_peer()))

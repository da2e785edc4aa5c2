"""Decides when a restarted member may vote. Its disk can be old or damaged and look current.

A member that has forgotten a committed entry can form a majority with all those that never had it.
That majority always includes the member whose Raft log ends first. So a member starts if another
waiting member's log ends before its own, and otherwise waits until a quorum has committed an entry
without it, which puts every earlier entry on a quorum again.
"""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import Any, Final

from venire.log.config import LogMemberConfig, LogPeer
from venire.log.etcd.channel import CALL_ERRORS, MemberChannel, create_channel_context, messages
from venire.log.etcd.child import run_child_etcd
from venire.log.etcd.command import build_command, get_peer_url
from venire.log.etcd.layout import RECORD_KEY
from venire.log.etcd.raft_log import (
    EMPTY_LOG_END,
    RaftLogEnd,
    announce_log_end,
    fetch_log_end,
    read_log_end,
)
from venire.log.interface import LogError
from venire.runtime import run_until_first

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S: Final = 0.1
_WARNING_INTERVAL_S: Final = 10.0


async def wait_for_admission(config: LogMemberConfig, executable: Path) -> bool:
    """Return True once etcd may start, or False if a quorum runs and this etcd cannot join it."""
    quorum_waits = [_wait_for_commit(config, peer) for peer in config.get_other_peers()]
    peer_urls = await run_until_first(*quorum_waits, _wait_for_earlier_end(config, executable))
    if peer_urls is None:
        return True
    # A member that has moved would work only through the peers that it can dial itself.
    is_listed = get_peer_url(config.get_own_peer()) in peer_urls
    return is_listed and await _try_catching_up(config, executable)


async def _wait_for_commit(config: LogMemberConfig, peer: LogPeer) -> set[str] | None:
    """Return the peer URLs of the quorum's membership."""
    # Listing the alarms is a Raft entry that changes nothing, and that a full member accepts.
    await _repeat_request(config, peer.etcd_address, messages.AlarmRequest(action="GET"))
    response = await _repeat_request(config, peer.etcd_address, messages.MemberListRequest())
    return {url for member in response.members for url in member.peerURLs}


async def _wait_for_earlier_end(config: LogMemberConfig, executable: Path) -> None:
    # A running quorum answers within this time, which saves a start of etcd.
    await asyncio.sleep(config.election_timeout_ms / 1000)
    end, errors = EMPTY_LOG_END, dict[str, str]()

    async def poll_peer(peer: LogPeer, own_end: RaftLogEnd) -> None:
        while True:
            try:
                peer_end = await fetch_log_end(config, peer)
            except OSError as error:
                errors[peer.name] = repr(error)
            else:
                errors.pop(peer.name, None)
                is_earlier = peer_end and (peer_end, peer.name) < (own_end, config.name)
                if is_earlier and own_end != EMPTY_LOG_END:
                    return
            await asyncio.sleep(2 * _POLL_INTERVAL_S)

    while True:
        if end == EMPTY_LOG_END:  # The cause may have ended.
            end = await read_log_end(config, executable)
        with contextlib.suppress(TimeoutError):
            async with announce_log_end(config, end), asyncio.timeout(_WARNING_INTERVAL_S):
                await run_until_first(*(poll_peer(peer, end) for peer in config.get_other_peers()))
                return
        logger.warning(
            "waiting, and not voting until a quorum of the other members confirms that this disk "
            "is current; if one is lost permanently, restart with --trust-data",
            extra={"unreachable_members": errors},
        )


async def _try_catching_up(config: LogMemberConfig, executable: Path) -> bool:
    """etcd exits if its files are damaged, if it was removed, or if it lacks what it confirmed."""
    request = messages.RangeRequest(key=RECORD_KEY, count_only=True)

    async def wait_for_read() -> None:
        await _repeat_request(config, config.get_etcd_listen_address(), request)

    async with run_child_etcd(build_command(executable, config)) as child:
        exit_code = await run_until_first(child.wait(), wait_for_read())
    if exit_code is not None and exit_code < 0:
        raise LogError(f"etcd was stopped by signal {-exit_code}")
    return exit_code is None


async def _repeat_request(config: LogMemberConfig, address: str, request: Any) -> Any:
    context = create_channel_context(config.tls)
    while True:
        channel = MemberChannel(address, context)
        with contextlib.closing(channel), contextlib.suppress(*CALL_ERRORS):
            async with asyncio.timeout(5 * config.election_timeout_ms / 1000):
                return await channel.send_request(request)
        await asyncio.sleep(_POLL_INTERVAL_S)

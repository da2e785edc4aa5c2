"""Decides when a restarted member may vote. Its disk can be old or damaged and look current.

A member that has forgotten a committed entry can form a majority with all those that never had it.
That majority always includes the member whose Raft log ends first. So a member starts if another
waiting member's log ends before its own, and otherwise waits until a quorum has committed an entry
without it, which puts every earlier entry on a quorum again.

A member with an empty log does not vote, and may have held the entry too, so its end does not count
as earlier. With so many of those that a quorum needs every other member, all others start.
"""

import asyncio
import contextlib
import logging
import os
import re
import sys
from pathlib import Path
from typing import Any, Final

import msgspec

from venire.log.config import LogMemberConfig, LogPeer
from venire.log.etcd.channel import (
    CALL_ERRORS,
    MemberChannel,
    create_channel_context,
    messages,
    reload_channel_context,
)
from venire.log.etcd.child import (
    FAILURE_PATTERN,
    MAX_LINE_SIZE_BYTES,
    TRANSIENT_FAILURE_PATTERN,
    run_child_etcd,
)
from venire.log.etcd.command import build_command, get_peer_url
from venire.log.etcd.layout import RECORD_KEY
from venire.log.etcd.raft_log import (
    EMPTY_LOG_END,
    RaftLogEnd,
    announce_log_end,
    fetch_log_end,
    read_log_end,
    try_reading_log_end,
)
from venire.log.etcd.rejoin import fetch_member_list
from venire.log.interface import LogError
from venire.runtime import run_until_first

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S: Final = 0.1
_WARNING_INTERVAL_S: Final = 10.0
_PANIC_PATTERN: Final = re.compile(rb'"level":"panic"|^panic')


async def wait_for_admission(config: LogMemberConfig, executable: Path) -> bool:
    """Return True once etcd may start, or False if this etcd cannot join the other members."""
    quorum_waits = [_wait_for_commit(config, peer) for peer in config.get_other_peers()]
    peer_urls = await run_until_first(*quorum_waits, _wait_for_earlier_end(config, executable))
    if peer_urls is None:
        # A removed etcd would exit at every start, and its end could keep another member waiting.
        is_omitted = await asyncio.gather(
            *(_is_omitted_by(config, peer) for peer in config.get_other_peers())
        )
        return not any(is_omitted) or await _try_catching_up(config, executable)
    # A member that has moved would work only through the peers that it can dial itself.
    is_listed = get_peer_url(config.get_own_peer()) in peer_urls
    return is_listed and await _try_catching_up(config, executable)


async def _is_omitted_by(config: LogMemberConfig, peer: LogPeer) -> bool:
    """Return whether `peer` runs, and lists no voter at this address. Its list may be outdated."""
    try:
        members = msgspec.json.decode(await fetch_member_list(config, peer))
    except (OSError, msgspec.DecodeError):
        return False
    if not members:  # An etcd that is starting can reply with `null`.
        return False
    own_url = get_peer_url(config.get_own_peer())
    return not any(own_url in item["peerURLs"] and not item.get("isLearner") for item in members)


async def _wait_for_commit(config: LogMemberConfig, peer: LogPeer) -> set[str] | None:
    """Return the peer URLs of the quorum's membership."""
    # Listing the alarms is a Raft entry that changes nothing, and that a full member accepts.
    await _repeat_request(config, peer.etcd_address, messages.AlarmRequest(action="GET"))
    response = await _repeat_request(config, peer.etcd_address, messages.MemberListRequest())
    return {url for member in response.members for url in member.peerURLs}


async def _wait_for_earlier_end(config: LogMemberConfig, executable: Path) -> None:
    # A running quorum answers within this time, which saves a start of etcd.
    await asyncio.sleep(config.election_timeout_ms / 1000)
    end, errors, empty_names = EMPTY_LOG_END, dict[str, str](), set[str]()
    max_absent_count = (len(config.members) - 1) // 2

    async def poll_peer(peer: LogPeer, own_end: RaftLogEnd) -> None:
        while True:
            try:
                peer_end = await fetch_log_end(config, peer)
            except OSError as error:
                errors[peer.name] = repr(error)
                empty_names.discard(peer.name)
            else:
                errors.pop(peer.name, None)
                if peer_end == EMPTY_LOG_END:
                    empty_names.add(peer.name)
                    is_admitted = len(empty_names) >= max_absent_count
                else:
                    empty_names.discard(peer.name)
                    is_admitted = bool(peer_end and (peer_end, peer.name) < (own_end, config.name))
                if is_admitted and own_end != EMPTY_LOG_END:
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
            extra={"unreachable_members": errors, "members_without_data": sorted(empty_names)},
        )


async def _try_catching_up(config: LogMemberConfig, executable: Path) -> bool:
    """Return False if etcd's files are damaged, if it was removed, or if it lost what it confirmed.

    Any other exit raises LogError. A rejoin would fail for the same cause, and leave the log with
    one voter less.
    """
    request, failure = messages.RangeRequest(key=RECORD_KEY, count_only=True), b""

    async def wait_for_read() -> None:
        await _repeat_request(config, config.get_etcd_listen_address(), request)

    async def wait_for_exit() -> int:
        nonlocal failure
        assert child.stderr is not None
        async for line in child.stderr:
            with contextlib.suppress(OSError):  # The output may be a file on a full disk.
                os.write(sys.stderr.fileno(), line)
            if not failure and FAILURE_PATTERN.search(line):
                failure = line
        return await child.wait()

    async with run_child_etcd(
        build_command(executable, config), stderr=asyncio.subprocess.PIPE, limit=MAX_LINE_SIZE_BYTES
    ) as child:
        exit_code = await run_until_first(wait_for_exit(), wait_for_read())
    if exit_code is None:
        return True
    is_removed = exit_code == 0
    if is_removed or (
        failure
        and not TRANSIENT_FAILURE_PATTERN.search(failure)
        and (
            _PANIC_PATTERN.search(failure)
            or await try_reading_log_end(config, executable) == EMPTY_LOG_END
        )
    ):
        return False
    raise LogError(f"etcd ended with {exit_code=}: {failure.decode(errors='replace').strip()}")


async def _repeat_request(config: LogMemberConfig, address: str, request: Any) -> Any:
    context = create_channel_context(config.tls)
    while True:
        channel = MemberChannel(address, context)
        with contextlib.closing(channel), contextlib.suppress(*CALL_ERRORS):
            async with asyncio.timeout(5 * config.election_timeout_ms / 1000):
                return await channel.send_request(request)
        await asyncio.sleep(_POLL_INTERVAL_S)
        context = reload_channel_context(config.tls, context)

"""Replacement of a member whose data is not current: remove, add as a learner, promote."""

import asyncio
import contextlib
import itertools
import logging
import shutil
import time
from typing import Any, Final

import msgspec

from venire.log.config import LOG_IDENTITY, LogMemberConfig, LogPeer
from venire.log.etcd.channel import (
    CALL_ERRORS,
    MemberChannel,
    create_channel_context,
    messages,
    reload_channel_context,
)
from venire.log.etcd.child import run_child_etcd
from venire.log.etcd.command import build_command, get_peer_url
from venire.log.etcd.empty_wal import write_empty_wal
from venire.log.etcd.install import Etcd, parse_version, select_member_etcd
from venire.log.etcd.layout import RECORD_KEY
from venire.log.etcd.raft_log import EMPTY_LOG_END, announce_log_end
from venire.log.interface import LogError
from venire.transport.tls import create_client_context

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S: Final = 0.1
_RETRY_INTERVAL_S: Final = 0.5
# A learner exits if the membership changes while it starts. Repeated exits have a local cause.
_MAX_LEARNER_START_COUNT: Final = 5
# In election timeouts, so 15 s by default. A learner with a small database needs 1 to 11 s.
_LEARNER_TIMEOUT_FACTOR: Final = 75
# In election timeouts. A learner without a quorum stops, because a restarted member waits for that.
_QUORUM_TIMEOUT_FACTOR: Final = 25
# In election timeouts. A member that is connected to the quorum lists a new learner sooner.
_LISTING_TIMEOUT_FACTOR: Final = 10


class _LearnerSlot:
    """etcd admits one learner, so one that is dead, cut off or unable to catch up blocks the rest.

    A learner has no vote, so removing it is safe. The timeout doubles with each removal, so that
    two slow learners cannot remove each other forever.
    """

    def __init__(self, config: LogMemberConfig) -> None:
        self._timeout_s = _LEARNER_TIMEOUT_FACTOR * config.election_timeout_ms / 1000
        self._deadlines_s: dict[int, float] = {}
        self._overdue_ids: set[int] = set()

    def is_overdue(self, learner_id: int) -> bool:
        now_s, timeout_s = time.monotonic(), self._timeout_s * 2 ** len(self._overdue_ids)
        if now_s > self._deadlines_s.setdefault(learner_id, now_s + timeout_s):
            self._overdue_ids.add(learner_id)
        return learner_id in self._overdue_ids


async def connect_to_quorum(config: LogMemberConfig) -> MemberChannel:
    """Return a channel to another member that has just served a linearizable read."""
    context = create_channel_context(config.tls)
    peers = itertools.cycle(config.get_other_peers())
    while True:
        channel = MemberChannel(next(peers).etcd_address, context)
        with contextlib.suppress(*CALL_ERRORS), contextlib.ExitStack() as cleanup:
            cleanup.callback(channel.close)
            request = messages.RangeRequest(key=RECORD_KEY, count_only=True)
            await _call_member(config, channel, request)
            cleanup.pop_all()
            return channel
        await asyncio.sleep(_POLL_INTERVAL_S)
        context = reload_channel_context(config.tls, context)


async def rejoin_cluster(config: LogMemberConfig) -> Etcd:
    """Return once the data directory belongs to a stopped voting member with a new Raft ID.

    The old data is deleted only after a quorum of the other members has removed the old ID.
    """
    slot, exit_count = _LearnerSlot(config), 0
    while exit_count < _MAX_LEARNER_START_COUNT:
        async with announce_log_end(config, EMPTY_LOG_END):
            cluster_id, member_id, peer_urls = await _register_learner(config, slot)
            version = parse_version(await _read_cluster_version(config))
            is_listed = await _wait_until_listed(config, member_id)
        etcd = select_member_etcd(config, version)
        if (member_directory := config.data_directory / "member").exists():
            shutil.rmtree(member_directory)
        if not is_listed:
            write_empty_wal(member_directory, cluster_id=cluster_id, member_id=member_id)
        command = build_command(etcd.path, config, existing_urls=peer_urls)
        try:
            async with run_child_etcd(command) as learner:
                while learner.returncode is None:
                    if await _try_promotion(config, member_id):
                        logger.info("caught up and promoted", extra={"member_id": f"{member_id:x}"})
                        return etcd
                    await asyncio.sleep(_POLL_INTERVAL_S)
        except TimeoutError:
            logger.warning("stopped the learner, because the other members have no quorum")
            continue
        exit_count += 1
        logger.warning("the learner exited", extra={"exit_code": learner.returncode})
        await asyncio.sleep(_RETRY_INTERVAL_S)
    raise LogError(f"etcd exited {_MAX_LEARNER_START_COUNT} times as a learner: see its output")


async def _wait_until_listed(config: LogMemberConfig, member_id: int) -> bool:
    """Return whether etcd would find `member_id` by itself.

    A new etcd takes its ID from the first member that replies, in the order of the peer URLs. One
    that is cut off from the quorum still lists the removed ID.
    """
    deadline_s = time.monotonic() + _LISTING_TIMEOUT_FACTOR * config.election_timeout_ms / 1000
    while time.monotonic() < deadline_s:
        for peer in sorted(config.get_other_peers(), key=get_peer_url):
            with contextlib.suppress(OSError, msgspec.DecodeError):
                members = msgspec.json.decode(await fetch_member_list(config, peer))
                # An etcd that is starting can reply with `null`.
                if any(member["id"] == member_id for member in members or ()):
                    return True
                break
        await asyncio.sleep(_POLL_INTERVAL_S)
    logger.warning("a member does not list this learner", extra={"peer": peer.name})
    return False


async def fetch_member_list(config: LogMemberConfig, peer: LogPeer) -> bytes:
    """Return the JSON that a new etcd would get from `peer`, or raise OSError."""
    # Importing aiohttp is slow, and most starts do not need it.
    import aiohttp

    from venire.transport.http_resolver import HttpResolver

    timeout = aiohttp.ClientTimeout(total=5 * config.election_timeout_ms / 1000)
    url, context = f"{get_peer_url(peer)}/members", create_client_context(config.tls)
    try:
        async with (
            aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(resolver=HttpResolver()),
                timeout=timeout,
                raise_for_status=True,
            ) as session,
            session.get(url, ssl=context, server_hostname=LOG_IDENTITY) as response,
        ):
            return await response.read()
    except aiohttp.ClientError as error:
        raise ConnectionError(f"cannot fetch {url}: {error}") from error


async def _read_cluster_version(config: LogMemberConfig) -> str:
    while True:
        channel = await connect_to_quorum(config)
        with contextlib.closing(channel), contextlib.suppress(*CALL_ERRORS):
            return str((await _call_member(config, channel, messages.StatusRequest())).version)


def _is_own_member(config: LogMemberConfig, member: Any, peer_url: str) -> bool:
    return member.name == config.name or peer_url in member.peerURLs


async def _register_learner(
    config: LogMemberConfig, slot: _LearnerSlot
) -> tuple[int, int, dict[str, str]]:
    """Return the cluster's ID, the new member ID, and the peer URL of every member by name."""
    peer_url = get_peer_url(config.get_own_peer())
    while True:
        try:
            with contextlib.closing(await connect_to_quorum(config)) as channel:
                response = await _call_member(config, channel, messages.MemberListRequest())
                for member in response.members:
                    if _is_own_member(config, member, peer_url) or (
                        member.isLearner and slot.is_overdue(member.ID)
                    ):
                        logger.info("removing a member", extra={"peer_url": member.peerURLs[0]})
                        request = messages.MemberRemoveRequest(ID=member.ID)
                        await _call_member(config, channel, request)
                request = messages.MemberAddRequest(peerURLs=[peer_url], isLearner=True)
                response = await _call_member(config, channel, request)
        except CALL_ERRORS as error:
            logger.info("retrying the membership change", extra={"error": repr(error)})
            await asyncio.sleep(_RETRY_INTERVAL_S)
            continue
        peer_urls = {
            member.name or f"{member.ID:x}": member.peerURLs[0]
            for member in response.members
            if member.ID != response.member.ID
        }
        return response.header.cluster_id, response.member.ID, {**peer_urls, config.name: peer_url}


async def _try_promotion(config: LogMemberConfig, member_id: int) -> bool:
    """Return whether the local member votes. etcd promotes only a learner that has caught up.

    Raises TimeoutError if the other members have no quorum.
    """
    async with asyncio.timeout(_QUORUM_TIMEOUT_FACTOR * config.election_timeout_ms / 1000):
        channel = await connect_to_quorum(config)
    context = create_channel_context(config.tls)
    local_channel = MemberChannel(config.get_etcd_listen_address(), context)
    with (
        contextlib.closing(channel),
        contextlib.closing(local_channel),
        contextlib.suppress(*CALL_ERRORS),
    ):
        # etcd answers clients only after it has applied an entry that it proposed at start-up,
        # and with it every write that was acknowledged earlier.
        status = await _call_member(config, local_channel, messages.StatusRequest())
        if status.header.member_id == member_id and not status.isLearner:
            return True
        await _call_member(config, channel, messages.MemberPromoteRequest(ID=member_id))
    return False


async def _call_member(config: LogMemberConfig, channel: MemberChannel, request: Any) -> Any:
    async with asyncio.timeout(5 * config.election_timeout_ms / 1000):
        return await channel.send_request(request)

"""Removes a member with a revoked certificate from etcd's membership.

etcd does not check the certificate of a member that it dials, so that member would keep voting and
replicating. Once it has a new certificate, it rejoins like one that has lost its data.
"""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Sequence
from typing import Any, Final

from venire.log.config import LOG_IDENTITY, LogMemberConfig
from venire.log.etcd.channel import CALL_ERRORS, MemberChannel, messages
from venire.log.etcd.layout import RECORD_KEY
from venire.transport.dialing import parse_address
from venire.transport.revocation import RevocationSet
from venire.transport.tcp import open_tcp_socket

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S: Final = 1.0
# In election timeouts.
_CHECK_TIMEOUT_FACTOR: Final = 25


async def remove_revoked_members(
    config: LogMemberConfig, context: ssl.SSLContext, revocations: RevocationSet
) -> None:
    """After each revocation, repeat the check until every member presents a valid certificate."""
    checked_digest, timeout_s = b"", _CHECK_TIMEOUT_FACTOR * config.election_timeout_ms / 1000
    while True:
        await asyncio.sleep(_POLL_INTERVAL_S)
        if (digest := revocations.digest) == checked_digest:
            continue
        with contextlib.suppress(*CALL_ERRORS):
            async with asyncio.timeout(timeout_s):
                if await _check_members(config, context, revocations):
                    checked_digest = digest


async def _check_members(
    config: LogMemberConfig, context: ssl.SSLContext, revocations: RevocationSet
) -> bool:
    """Return whether no member is revoked. Raises one of CALL_ERRORS if a member is unreachable."""
    own_address = config.get_etcd_listen_address()
    listing = await _send_request(own_address, context, messages.MemberListRequest())
    members = sorted(listing.members, key=lambda member: member.ID)
    revoked = [item for item in members if await _is_revoked(item, context, revocations)]
    if not revoked:
        return True
    remaining = [item for item in members if item not in revoked]
    # Only one member acts, so that two with different revocations cannot each remove one.
    if _keeps_quorum(config, remaining) and listing.header.member_id == remaining[0].ID:
        # After the removal, a stopped member could wait for a quorum that needs its own vote.
        read = messages.RangeRequest(key=RECORD_KEY, count_only=True)
        for member in remaining:
            await _send_request(_get_address(member.clientURLs), context, read)
        logger.warning("removing a revoked member", extra={"peer": revoked[0].name})
        await _send_request(own_address, context, messages.MemberRemoveRequest(ID=revoked[0].ID))
    return False


def _keeps_quorum(config: LogMemberConfig, remaining: Sequence[Any]) -> bool:
    """Return whether a commit among `remaining` needs as many votes as one among all members."""
    is_voting = all(member.clientURLs and not member.isLearner for member in remaining)
    return is_voting and len(remaining) // 2 == len(config.members) // 2


async def _is_revoked(member: Any, context: ssl.SSLContext, revocations: RevocationSet) -> bool:
    _, writer = await asyncio.open_connection(
        sock=await open_tcp_socket(*parse_address(_get_address(member.peerURLs))),
        ssl=context,
        server_hostname=LOG_IDENTITY,
    )
    with contextlib.closing(writer):
        return revocations.is_revoked_peer(writer.transport)


def _get_address(urls: Sequence[str]) -> str:
    return urls[0].removeprefix("https://")


async def _send_request(address: str, context: ssl.SSLContext, request: Any) -> Any:
    with contextlib.closing(MemberChannel(address, context)) as channel:
        return await channel.send_request(request)

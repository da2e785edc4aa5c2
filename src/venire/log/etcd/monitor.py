"""The process that accompanies an etcd member and exits with it."""

import asyncio
import contextlib
import logging
from typing import Any, Final

from venire.log.config import LogMemberConfig
from venire.log.etcd.backend import EtcdBackend
from venire.log.etcd.channel import CALL_ERRORS, MemberChannel, create_channel_context, messages
from venire.log.etcd.crl import update_crl
from venire.log.rollback import RollbackDetector
from venire.log.server import LogServer
from venire.transport.tls import reload_certificates

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S: Final = 1.0
_RECOVERY_TIMEOUT_S: Final = 300.0
# Appends resume once the untrimmed data has fallen to this fraction of the quota.
_RECOVERY_QUOTA_FRACTION: Final = 0.75
_UNUSED_MEMBER_ID: Final = 1
# Defragmentation blocks the member while it copies the used pages.
_MAX_COPY_SIZE_BYTES: Final = 64 * 1024 * 1024
# Regular trims free less than half of the database, so they never cause a defragmentation.
_MIN_FREE_TO_USED_RATIO: Final = 3
_MIN_FREE_SIZE_BYTES: Final = 32 * 1024 * 1024


async def monitor_member(
    config: LogMemberConfig, detector: RollbackDetector, exit_descriptor: int
) -> None:
    """Serve clients and maintain the member until `exit_descriptor` is readable."""
    loop = asyncio.get_running_loop()
    context = create_channel_context(config.tls)
    backend = EtcdBackend(config, context)
    server = LogServer(config, backend)

    exit_event = asyncio.Event()
    loop.add_reader(exit_descriptor, exit_event.set)
    with contextlib.closing(MemberChannel(config.get_etcd_listen_address(), context)) as channel:
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(backend.run()),
                group.create_task(server.run()),
                group.create_task(detector.run_counter()),
                group.create_task(update_crl(config, server.revocations)),
                group.create_task(reload_certificates(config.tls, context)),
                group.create_task(_poll_database_size(config, channel)),
            ]
            await exit_event.wait()
            loop.remove_reader(exit_descriptor)
            for task in tasks:
                task.cancel()


async def _poll_database_size(config: LogMemberConfig, channel: MemberChannel) -> None:
    while True:
        await asyncio.sleep(_POLL_INTERVAL_S)
        with contextlib.suppress(*CALL_ERRORS):
            async with asyncio.timeout(_RECOVERY_TIMEOUT_S):
                status = await channel.send_request(messages.StatusRequest())
                if any("NOSPACE" in error for error in status.errors):
                    await _clear_space_alarm(config, channel, status)
                else:
                    await _shrink_database(channel, status)


async def _shrink_database(channel: MemberChannel, status: Any) -> None:
    """etcd reuses the pages that a trim frees, but only defragmentation shrinks the file."""
    free_size_bytes = status.dbSize - status.dbSizeInUse
    min_free_size_bytes = max(_MIN_FREE_SIZE_BYTES, _MIN_FREE_TO_USED_RATIO * status.dbSizeInUse)
    if status.dbSizeInUse <= _MAX_COPY_SIZE_BYTES and free_size_bytes >= min_free_size_bytes:
        await channel.send_request(messages.DefragmentRequest())
        logger.info("defragmented the database", extra={"free_size_bytes": free_size_bytes})


async def _clear_space_alarm(config: LogMemberConfig, channel: MemberChannel, status: Any) -> None:
    """Once over its quota, etcd rejects writes until it is defragmented and the alarm cleared."""
    max_size_bytes = _RECOVERY_QUOTA_FRACTION * config.quota_size_bytes
    if status.dbSizeInUse > max_size_bytes:
        # The pages that a trim freed count as used until the next database write, and an alarm is
        # the only harmless write that etcd still accepts.
        for action in ("ACTIVATE", "DEACTIVATE"):
            await _change_space_alarm(channel, action, _UNUSED_MEMBER_ID)
        return
    if status.dbSize > max_size_bytes:
        await channel.send_request(messages.DefragmentRequest())
    # An alarm of a member that is down must not block the rest. One that is still over its quota
    # raises the alarm again.
    response = await channel.send_request(messages.AlarmRequest(action="GET"))
    for alarm in response.alarms:
        if alarm.alarm == messages.NOSPACE:
            await _change_space_alarm(channel, "DEACTIVATE", alarm.memberID)
    logger.info("cleared the space alarm", extra={"used_size_bytes": status.dbSizeInUse})


async def _change_space_alarm(channel: MemberChannel, action: str, member_id: int) -> None:
    request = messages.AlarmRequest(action=action, memberID=member_id, alarm="NOSPACE")
    await channel.send_request(request)

"""The process that accompanies an etcd member and exits with it."""

import asyncio

from venire.log.config import LogMemberConfig
from venire.log.etcd.backend import EtcdBackend
from venire.log.etcd.channel import create_channel_context
from venire.log.etcd.crl import update_crl
from venire.log.etcd.revoked_members import remove_revoked_members
from venire.log.rollback import RollbackDetector
from venire.log.server import LogServer
from venire.transport.tls import reload_certificates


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
    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(backend.run()),
            group.create_task(server.run()),
            group.create_task(detector.run_counter()),
            group.create_task(update_crl(config, server.revocations)),
            group.create_task(remove_revoked_members(config, context, server.revocations)),
            group.create_task(reload_certificates(config.tls, context)),
        ]
        await exit_event.wait()
        loop.remove_reader(exit_descriptor)
        for task in tasks:
            task.cancel()

"""Assembles the parts that keep the ledger and serve it to gateways."""

import asyncio
from pathlib import Path

from venire.archive.erasure.eraser import Eraser
from venire.archive.feed_connection import FeedParts
from venire.archive.feed_server import FeedServer
from venire.archive.follower import Follower
from venire.archive.local_connection import LocalFeedConnection
from venire.archive.operations import LedgerOperations
from venire.archive.reads.answers import AnswerReader
from venire.archive.reads.barriers import LedgerReads
from venire.archive.reads.queue import ReadQueue
from venire.archive.round_index import RoundIndex
from venire.archive.takeover import Takeover
from venire.archive.usage import UsageMeter
from venire.feed import calls
from venire.feed.errors import ForbiddenError
from venire.feed.records import SharedRecords
from venire.feed.tenant_directory import TenantDirectory
from venire.protocol.api import SweepProgress
from venire.replica.config import ReplicaConfig
from venire.replica.pools import VerifierPools
from venire.runtime import BackgroundTasks, run_until_first
from venire.tenancy.secret_file import SecretFile


class ArchiveConfig(ReplicaConfig, frozen=True, kw_only=True):
    """The part of a gateway's configuration that its archive needs."""

    secret_path: Path
    tenants_path: Path | None


class Archive:
    def __init__(self, config: ArchiveConfig, pools: VerifierPools) -> None:
        self._secret_file = SecretFile(config.secret_path, config.tls.key_path)
        keyring = self._secret_file.keyring
        self._tasks = BackgroundTasks()
        follower = self.follower = Follower(config, pools)
        self._secret_file.apply_policy(follower.get_epoch().policy)
        self._tenant_directory = TenantDirectory(
            follower,
            SharedRecords(follower, keyring),
            keyring,
            genesis=follower.ledger.genesis,
            tenants_path=config.tenants_path,
        )
        self._tenant_directory.update()
        reader = AnswerReader(follower.ledger, keyring)
        self._reads = LedgerReads(follower, reader, self._tasks)
        self._read_queue = ReadQueue(self._reads)
        self._usage = UsageMeter(follower, keyring)
        self._eraser = Eraser(follower, keyring, self._usage)
        self._takeover = Takeover(config.name, follower.ledger, reader)
        parts = FeedParts(
            follower,
            RoundIndex(follower),
            self._takeover,
            self._reads,
            self._tasks,
            self._handle_call,
        )
        self._local = LocalFeedConnection(parts)
        self._feed = FeedServer(parts, self._local, self._get_sweep_progress)
        self._operations = LedgerOperations(
            follower, self._eraser, self._usage, self._tenant_directory
        )

    async def run(self, transport: asyncio.BaseTransport) -> None:
        """Serve until the gateway at the other end of `transport` stops, and close the store."""
        transport.set_protocol(self._local)
        self._local.connection_made(transport)
        await run_until_first(self._run_parts(), self._wait_for_stop())

    async def _wait_for_stop(self) -> None:
        await self._local.stop_event.wait()

    async def _stop_reading_on_exit(self) -> None:
        """A message after the store is closed would end the connection before `ArchiveExit`."""
        try:
            await asyncio.Event().wait()
        finally:
            if self._local.is_open:
                self._local.transport.set_protocol(asyncio.Protocol())

    async def _run_parts(self) -> None:
        await self.follower.run(
            self._stop_reading_on_exit(),
            self._tasks.run(),
            self._follow_rounds(),
            self.follower.lease.run(),
            self.follower.append_barriers(),
            self.follower.monitor_catch_up(),
            self._read_queue.run(),
            self._eraser.reseal_payloads(),
            self._eraser.erase_expired_requests(self._tenant_directory),
            self._feed.run(),
            self._local.membership.run(),
            self._usage.run(),
        )

    async def _follow_rounds(self) -> None:
        async for update in self.follower.follow_rounds():
            self._secret_file.apply_policy(self.follower.get_epoch().policy)
            self._feed.handle_round(update)
            self._tenant_directory.update()
            self._local.membership.handle_round()
            self._usage.handle_round(update)
            self._reads.handle_round(update)
            self._takeover.handle_round(update.completed)

    def _get_sweep_progress(self) -> SweepProgress | None:
        """Without a lease, an archive cannot erase, so the operator does not wait for it."""
        can_erase = self.follower.lease.is_valid() and not self.follower.is_backfilling()
        return self._eraser.progress if can_erase else None

    def _handle_call(
        self, caller: calls.Caller, call: calls.Read | calls.Cancel | calls.Perform
    ) -> None:
        if isinstance(call, calls.Read):
            self._read_queue.add_read(caller, call)
        elif isinstance(call, calls.Cancel):
            self._read_queue.cancel_read(caller, call)
        else:
            self._tasks.start(calls.answer_call(caller, call, self._perform_operation))

    async def _perform_operation(self, operation: calls.Operation, is_authenticated: bool) -> bytes:
        if not isinstance(operation, calls.StoreOperation):
            raise ForbiddenError(f"an archive does not perform {type(operation).__name__}")
        return await self._operations.perform_operation(
            operation, is_authenticated=is_authenticated
        )

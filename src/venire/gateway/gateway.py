"""Assembles a gateway's main process. Each part calls only those that are created before it.

A request passes from a frontend to `requests`, which hands it to `acceptor` and `driver`. Those
append to the log. Its outcome returns in a signed round, from which `reads` answers the frontend.
"""

import asyncio
import socket
from contextlib import suppress
from typing import Final, NamedTuple

from venire.gateway.accounts import Accounts
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.links import RelayConnection
from venire.gateway.delivery.sender import TaskSender
from venire.gateway.driver import Driver
from venire.gateway.eraser import Eraser
from venire.gateway.executor.batch import GatewayIdentity
from venire.gateway.executor.executor import RoundSummary
from venire.gateway.frontends import FrontendConnection
from venire.gateway.health import Health
from venire.gateway.messages import Settings
from venire.gateway.operations import OperationService
from venire.gateway.rate_limits import RateLimits
from venire.gateway.registrar import Registrar
from venire.gateway.requests import RequestService
from venire.gateway.response_counts import ResponseCounts
from venire.gateway.secret_file import SecretFile
from venire.gateway.status import StatusReporter
from venire.gateway.store.acceptor import Acceptor
from venire.gateway.store.answers import AnswerReader
from venire.gateway.store.follower import Follower
from venire.gateway.store.reads import LedgerReads
from venire.gateway.store.records import SharedRecords
from venire.gateway.store.takeover import Takeover
from venire.gateway.usage import UsageMeter
from venire.protocol.header import SignedHeader
from venire.replica.replica import VerifierPools
from venire.runtime import BackgroundTasks

_HEALTH_INTERVAL_S: Final = 0.05
# Other gateways take over whatever is still pending this long after a shutdown began.
_DRAIN_TIMEOUT_S: Final = 5.0


class ChildProcesses(NamedTuple):
    frontend_sockets: list[socket.socket]
    response_counts: ResponseCounts
    pools: VerifierPools
    relay_sockets: list[socket.socket]


class Gateway:
    def __init__(
        self, config: GatewayConfig, children: ChildProcesses, shipped_model_id: bytes
    ) -> None:
        self._secret_file = SecretFile(config.secret_path, config.tls.key_path)
        keyring = self._secret_file.keyring
        self._tasks = tasks = BackgroundTasks()
        self._pools = children.pools
        self.follower = follower = Follower(config, children.pools)
        self._secret_file.apply_policy(follower.get_epoch().policy)
        reader = AnswerReader(follower.ledger, keyring)
        self._reads = LedgerReads(follower, reader, tasks)
        self._eraser = Eraser(follower, keyring)
        self._takeover = Takeover(config.name, follower.ledger, reader)
        acceptor = Acceptor(follower, keyring, tasks)
        self.registrar = Registrar(follower, tasks)
        self.driver = Driver(
            GatewayIdentity(config.name, follower.ledger.network_id, keyring),
            follower.get_epoch(),
            log=follower,
            acceptor=acceptor,
            registrar=self.registrar,
            sender=TaskSender(config, self.registrar.links, follower.get_epoch()),
            verifiers=children.pools.general,
        )
        self._health = Health(follower, self.driver)
        self._records = SharedRecords(follower, keyring)
        self.accounts = Accounts(config.tenants_path, follower, self._records)
        self._usage = UsageMeter(config.name, self._records, self.accounts)
        self._requests = RequestService(
            follower=follower,
            reads=self._reads,
            acceptor=acceptor,
            driver=self.driver,
            keyring=keyring,
            rate_limits=RateLimits(follower, self._records, self.accounts),
            health=self._health,
        )
        reporter = StatusReporter(
            config,
            follower=follower,
            registrar=self.registrar,
            driver=self.driver,
            health=self._health,
            response_counts=children.response_counts,
            shipped_model_id=shipped_model_id,
            secret_file=self._secret_file,
        )
        operations = OperationService(
            follower, self._health, reporter, self._usage, self._eraser, tasks
        )
        self._relays = {RelayConnection(self.driver): end for end in children.relay_sockets}
        self._frontends = {
            FrontendConnection(self._requests, operations): end for end in children.frontend_sockets
        }

    async def run(self) -> None:
        """Serve until cancelled, and then let the admitted requests finish."""
        task = asyncio.create_task(self._run_parts())
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            await self._drain_requests(task)
            task.cancel()
        await task

    async def _run_parts(self) -> None:
        await self.follower.run(
            self._tasks.run(),
            self.follower.append_barriers(),
            self.follower.monitor_catch_up(),
            self.registrar.run(),
            self.driver.run(),
            self.accounts.run(),
            self._usage.run(),
            self._eraser.run(lambda: self.accounts.tenants),
            self._requests.run(),
            self._follow_rounds(),
            self._monitor_health(),
            *(relay.run(end) for relay, end in self._relays.items()),
            *(frontend.run(end) for frontend, end in self._frontends.items()),
        )

    async def _drain_requests(self, task: asyncio.Task[None]) -> None:
        self._health.start_draining()
        with suppress(TimeoutError):
            async with asyncio.timeout(_DRAIN_TIMEOUT_S):
                while self.follower.is_current() and not task.done():
                    is_drained = not self.driver.requests
                    await self._usage.publish_usage()
                    if is_drained:
                        break
                    await asyncio.sleep(_HEALTH_INTERVAL_S)
        await asyncio.sleep(0)  # The last results are sent in the next iteration of the loop.

    async def _follow_rounds(self) -> None:
        async for update in self.follower.follow_rounds():
            self._secret_file.apply_policy(self.follower.get_epoch().policy)
            completed = update.completed
            self.registrar.handle_round()
            self.driver.remove_requests(
                self._takeover.handle_round(completed, self.driver.requests)
            )
            if update.is_single_round:
                own_requests = filter(None, map(self.driver.requests.get, completed.bound_keys))
                self._usage.record_requests(own_requests, time_ms=completed.header.time_ms)
            self.driver.handle_round(
                RoundSummary(
                    SignedHeader(completed.header, update.signature),
                    update.epoch,
                    completed.entries,
                    completed.commitments,
                    completed.finished_keys,
                )
            )
            self._records.handle_round(update)
            self._reads.handle_round(update)
            self._requests.handle_round(update)

    async def _monitor_health(self) -> None:
        while True:
            self._health.update(
                [self._pools.beacon, self._pools.general, *self._relays, *self._frontends]
            )
            if self.follower.is_current():
                for request in self._takeover.adopt_requests(
                    self.driver.requests,
                    serving_peers=self._health.serving_peers,
                    served_model_ids=self._health.served_model_ids,
                ):
                    self.driver.add_request(request)
            settings = Settings(self.accounts.tenants, self.follower.get_epoch().policy)
            for frontend in self._frontends:
                frontend.update_settings(settings)
            await asyncio.sleep(_HEALTH_INTERVAL_S)

"""Assembles the main process of a gateway that also runs an archive."""

import asyncio
from collections.abc import Collection, Coroutine
from typing import Any, Final

from venire.archive.archive import Archive
from venire.feed.calls import Call, Caller
from venire.feed.interface import RoundUpdate
from venire.gateway.admission.inputs import BULK_DEADLINE_MS, build_request
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.registrar import LedgerRegistrar
from venire.gateway.gateway import ChildProcesses, Gateway
from venire.replica.metrics import register_replica_metrics
from venire.runtime import BackgroundTasks
from venire.tenancy.secret_file import SecretFile
from venire.transport.dialing import parse_address

_ADOPTION_INTERVAL_S: Final = 0.05


class LedgerGateway(Gateway):
    """The archive's `Host`. It also executes the requests that the archive takes over."""

    def __init__(
        self, config: GatewayConfig, children: ChildProcesses, shipped_model_id: bytes
    ) -> None:
        secret_file = SecretFile(config.secret_path, config.tls.key_path)
        api_port = parse_address(config.api_listen_address)[1]
        self.archive = Archive(config, children.pools, secret_file.keyring, self, api_port=api_port)
        self.follower = self.archive.follower
        self._registrar_tasks = BackgroundTasks()
        self._ledger_registrar = LedgerRegistrar(self.follower, self._registrar_tasks)
        super().__init__(
            config,
            children,
            shipped_model_id,
            secret_file=secret_file,
            store=self.follower,
            reads=self.archive.reads,
            store_operations=self.archive.operations,
            registrar=self._ledger_registrar,
            peers=self.follower.peers,
        )
        register_replica_metrics(self.follower, self._registry)

    def handle_call(self, caller: Caller, call: Call) -> None:
        self._router.handle_call(caller, call)

    def find_unbound_keys(self, request_keys: Collection[bytes]) -> set[bytes]:
        return self._requests.find_unbound_keys(request_keys)

    def take_read_token(self, tenant_id: bytes) -> None:
        self._rate_limits.take_read_token(tenant_id)

    def _list_store_tasks(self) -> list[Coroutine[Any, Any, None]]:
        return [
            self.archive.run(),
            self._registrar_tasks.run(),
            self._ledger_registrar.run(),
            self._adopt_requests(),
        ]

    def _handle_store_round(self, update: RoundUpdate) -> None:
        self._remove_requests(self.archive.handle_round(update, self.driver.requests))

    def _get_erased_round(self) -> int | None:
        return self.archive.get_erased_round()

    async def _adopt_requests(self) -> None:
        while True:
            await asyncio.sleep(_ADOPTION_INTERVAL_S)
            for adopted in self.archive.adopt_requests(
                self.driver.requests,
                served_model_ids=self._health.served_model_ids,
                is_congested=self.driver.executor.scheduler.is_congested(),
            ):
                remaining_ms = adopted.deadline_ms - self.follower.signed_header.time_ms
                request = build_request(
                    adopted.key,
                    adopted.stored,
                    # One fair share for each origin, however many requests it has bound.
                    tenant_id=adopted.origin.encode(),
                    model_id=adopted.model_id,
                    deadline_ms=adopted.deadline_ms,
                    is_bulk=remaining_ms > BULK_DEADLINE_MS,
                )
                self.driver.add_request(request)

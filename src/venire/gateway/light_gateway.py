"""Assembles the main process of a gateway without a ledger."""

import asyncio
import logging
from collections.abc import Collection, Coroutine
from statistics import median_low
from typing import Any, Final

from prometheus_client import ProcessCollector

from venire.feed.interface import RoundUpdate
from venire.feed.messages import TenantsProof
from venire.gateway.admission.lookups import BindingLookups
from venire.gateway.config import GatewayConfig
from venire.gateway.gateway import ChildProcesses, Gateway
from venire.gateway.source.calls import RemoteCalls
from venire.gateway.source.connections import SourceConnection, Sources
from venire.gateway.source.registrar import RosterRegistrar
from venire.gateway.source.rounds import RemoteStore
from venire.ledger.store_errors import StoreError
from venire.protocol.entries import Accept
from venire.protocol.policy import decode_genesis
from venire.replica import recovery
from venire.replica.peers import PeerMesh
from venire.tenancy.secret_file import SecretFile

logger = logging.getLogger(__name__)

_MAINTENANCE_INTERVAL_S: Final = 1.0
# The source is changed after this many intervals in which the executor is stalled.
_MAX_STALLED_INTERVAL_COUNT: Final = 3


class LightGateway(Gateway):
    def __init__(
        self, config: GatewayConfig, children: ChildProcesses, shipped_model_id: bytes
    ) -> None:
        genesis = decode_genesis(config.genesis_path.read_bytes())
        self._data_directory = config.data_directory
        self._sources = Sources(config, self._handle_tenants_proof, self._find_unbound_keys)
        self._remote_store = RemoteStore(config, genesis, self._sources, children.pools)
        self._round_source: SourceConnection | None = None  # That of the latest round.
        self._calls = RemoteCalls(self._sources)
        # It only accepts subscriptions to failure reports.
        self._peers = PeerMesh(config, lambda peer, _: peer.abort(), lambda *_: None)
        super().__init__(
            config,
            children,
            shipped_model_id,
            secret_file=SecretFile(config.secret_path, config.tls.key_path),
            store=self._remote_store,
            reads=self._calls,
            store_operations=self._calls,
            registrar=RosterRegistrar(self._remote_store),
            peers=self._peers,
            lookups=BindingLookups(self._sources),
        )
        ProcessCollector(registry=self._registry)

    def _find_unbound_keys(self, keys: Collection[bytes]) -> set[bytes]:
        return self._requests.find_unbound_keys(keys)

    def _handle_tenants_proof(self, proof: TenantsProof) -> None:
        self.tenant_directory.add_proof(proof)

    def _get_erased_round(self) -> int | None:
        """Return what a majority of the ledger gateways that report one have reached."""
        reports = (item.heartbeat.erased_round for item in self._sources.list_live_connections())
        rounds = [number for number in reports if number is not None]
        return median_low(rounds) if rounds else None

    def _list_store_tasks(self) -> list[Coroutine[Any, Any, None]]:
        return [
            self._calls.run(),
            self._peers.run(),
            self._maintain_requests(),
            self._delete_former_stores(),
        ]

    def _handle_store_round(self, update: RoundUpdate) -> None:
        if self._sources.selected is not self._round_source:  # Outcomes may go unreported.
            self._round_source = self._sources.selected
            self._own_answers.release_reads()
        # An `Accept` whose append seemed to fail has bound requests whose texts are gone from here.
        if missing_keys := set(update.completed.bound_keys).difference(self.driver.requests):
            self._remote_store.abandoned_positions += (
                logged.position
                for logged in update.completed.entries
                if isinstance(logged.entry, Accept)
                and missing_keys & set(logged.entry.request_keys)
            )

    async def _delete_former_stores(self) -> None:
        """Erasure no longer reaches what this gateway stored while it had a ledger."""
        for directory in recovery.list_stores(self._data_directory):
            # A lease proves that the present policy lists this gateway as a light one.
            while not self._remote_store.lease.is_valid():
                await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            try:
                await asyncio.to_thread(recovery.delete_store, directory)
                logger.info("deleted the former store", extra={"directory": directory})
            except (OSError, StoreError) as error:
                logger.error("cannot delete the former store", extra={"error": error})

    async def _maintain_requests(self) -> None:
        stalled_interval_count = 0
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            if requests := self.driver.requests:
                # A refusal can go unreported while the source changes.
                time_ms = self._remote_store.estimate_log_time_ms()
                self._remove_requests(
                    [key for key, item in requests.items() if item.deadline_ms < time_ms]
                )
            # A source that withholds or forges draws may be the cause.
            is_stalled = self.driver.is_stalled()
            stalled_interval_count = stalled_interval_count + 1 if is_stalled else 0
            if stalled_interval_count >= _MAX_STALLED_INTERVAL_COUNT and self._sources.selected:
                self._sources.penalize_source(self._sources.selected)
                stalled_interval_count = 0

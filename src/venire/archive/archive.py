"""Assembles the parts that keep the ledger and serve it to gateways."""

from collections.abc import Collection, Mapping
from typing import Protocol

from venire.archive.erasure.eraser import Eraser
from venire.archive.erasure.unbound_keys import UnboundKeyFinder
from venire.archive.feed_server import FeedServer
from venire.archive.follower import Follower
from venire.archive.operations import LedgerOperations
from venire.archive.reads.answers import AnswerReader
from venire.archive.reads.barriers import LedgerReads
from venire.archive.takeover import AdoptedRequest, ScheduledRequest, Takeover
from venire.archive.usage import UsageMeter
from venire.feed.calls import Call, Caller
from venire.feed.interface import RoundUpdate
from venire.feed.tenant_directory import TenantDirectory
from venire.replica.config import ReplicaConfig
from venire.replica.messages import ErasedUsage, FindUnboundKeys, ListErasedUsage, UnboundKeys
from venire.replica.pools import VerifierPools
from venire.runtime import BackgroundTasks, run_together
from venire.tenancy.keyring import Keyring


class Host(Protocol):
    """All that an archive needs of the gateway in whose process it runs, once both run."""

    tenant_directory: TenantDirectory

    def handle_call(self, caller: Caller, call: Call) -> None:
        """Serve a light gateway's call like one of a frontend."""

    def find_unbound_keys(self, request_keys: Collection[bytes]) -> set[bytes]:
        """Return those of `request_keys` that the gateway may still bind."""

    def take_read_token(self, tenant_id: bytes) -> None: ...


class Archive:
    def __init__(
        self,
        config: ReplicaConfig,
        pools: VerifierPools,
        keyring: Keyring,
        host: Host,
        *,
        api_port: int,
    ) -> None:
        self._host = host
        self._tasks = BackgroundTasks()
        follower = Follower(config, pools, api_port=api_port, answer_query=self._answer_query)
        reader = AnswerReader(follower.ledger, keyring)
        self.follower = follower
        self.reads = LedgerReads(follower, reader, self._tasks)
        self._eraser = Eraser(follower, keyring)
        self._usage = UsageMeter(follower, keyring)
        self._takeover = Takeover(config.name, follower.ledger, reader)
        self._feed = FeedServer(follower, self.reads, self._takeover, host, self.get_erased_round)
        self._key_finder = UnboundKeyFinder(follower, self._feed, host.find_unbound_keys)
        self.operations = LedgerOperations(
            follower,
            self._eraser,
            self._usage,
            lambda: host.tenant_directory.tenants,
            may_be_held=self._key_finder.may_be_held,
            take_read_token=host.take_read_token,
        )

    async def run(self) -> None:
        """Runs inside `follower.run`."""
        await run_together(
            self._tasks.run(),
            self.follower.append_barriers(),
            self.follower.monitor_catch_up(),
            self._eraser.reseal_payloads(),
            self._eraser.erase_expired_requests(self._host.tenant_directory),
            self._feed.run(),
            self._key_finder.run(),
            self._usage.run(),
        )

    def handle_round(
        self, update: RoundUpdate, scheduled: Mapping[bytes, ScheduledRequest]
    ) -> list[bytes]:
        """Return the keys in `scheduled` that another gateway or another input bound first."""
        self._usage.handle_round(update)
        self._feed.handle_round(update)
        self.reads.handle_round(update)
        return self._takeover.handle_round(update.completed, scheduled)

    def adopt_requests(
        self,
        scheduled: Mapping[bytes, ScheduledRequest],
        *,
        served_model_ids: Collection[bytes],
        is_congested: bool,
    ) -> list[AdoptedRequest]:
        """Return the pending requests that the gateway must add to `scheduled`."""
        if not self.follower.can_write():
            self._takeover.pause_tracking()
            return []
        return self._takeover.adopt_requests(
            scheduled,
            serving_reports=self.follower.get_serving_reports(),
            served_model_ids=served_model_ids,
            is_congested=is_congested,
        )

    def get_erased_round(self) -> int | None:
        """Without a lease, an archive cannot erase, so the operator does not wait for it."""
        return self._eraser.erased_round if self.follower.lease.is_valid() else None

    def _answer_query(self, query: FindUnboundKeys | ListErasedUsage) -> UnboundKeys | ErasedUsage:
        if isinstance(query, ListErasedUsage):
            return ErasedUsage(self._usage.list_erased_rows())
        return UnboundKeys(tuple(sorted(self._host.find_unbound_keys(query.request_keys))))

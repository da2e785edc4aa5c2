"""What the rest of a gateway needs of its store, whether the ledger is local or remote."""

import asyncio
from collections.abc import AsyncIterator, Collection, Coroutine, Mapping, Sequence
from typing import Any, NamedTuple, Protocol, TypeAlias

from venire.feed.calls import Caller, Cancel, Read, StoreOperation
from venire.feed.lease import Lease
from venire.ledger.ledger import CompletedRound
from venire.ledger.schema import SharedRecord
from venire.log.client import LogClient
from venire.protocol.entries import Entry, LoggedEntry
from venire.protocol.epochs import Epoch
from venire.protocol.merkle import MerkleTree

CallKey: TypeAlias = tuple[Caller, int]


class RoundUpdate(NamedTuple):
    completed: CompletedRound
    signature: bytes
    epoch: Epoch  # The one that the round's header pins.
    is_single_round: bool  # False for the summary of the rounds that catch-up installed.


class OutcomeCounts(NamedTuple):
    certified_count: int
    refused_count: int


class Store(Protocol):
    name: str
    log: LogClient
    lease: Lease
    # Reported to the other gateways, which take over this one's requests while it is false.
    is_serving: bool

    def is_current(self) -> bool: ...

    def get_epoch(self) -> Epoch: ...

    def get_records(self) -> Mapping[bytes, SharedRecord]: ...

    def list_serving_peers(self) -> Collection[str]: ...

    def find_peer_errors(self) -> dict[str, str | None]:
        """Return by name the fault of each signer and gateway whose state is known, or None."""

    def get_peer_transports(self) -> dict[str, asyncio.Transport]:
        """Return by name the connection to each live signer and gateway that this one dials."""

    def get_api_ports(self) -> dict[str, int]:
        """Return by name the client port that each live gateway reports."""

    def get_outcome_counts(self) -> OutcomeCounts | None:
        """Return the network's totals, or None if they are stale."""

    def estimate_log_time_ms(self) -> int: ...

    def follow_rounds(self) -> AsyncIterator[RoundUpdate]: ...

    def read_unerased_outcomes(
        self, update: RoundUpdate, settles: Sequence[LoggedEntry]
    ) -> MerkleTree | None:
        """Return the outcome tree of the round that is being handled, which holds `settles`.

        Return None unless, under the lease, they have certified all their requests and none of
        those is erased.
        """

    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool: ...

    async def run(self, *coroutines: Coroutine[Any, Any, None]) -> None:
        """Run the store beside `coroutines`, and close it when they have ended."""


class Reads(Protocol):
    def is_bound(self, request_key: bytes) -> bool:
        """False also stands for a binding that is not known locally."""

    def start_read(self, caller: Caller, read: Read, *, is_appended: bool) -> None:
        """`is_appended` says that the log holds an `Accept` of the key, which saves a barrier."""

    def cancel_read(self, caller: Caller, call: Cancel) -> None: ...


class Operations(Protocol):
    async def perform_operation(
        self, operation: StoreOperation, *, is_authenticated: bool
    ) -> bytes:
        """Return the body of the response, or raise the operation's error."""

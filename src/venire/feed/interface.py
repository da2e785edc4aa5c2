"""What the rest of a gateway needs of its store, whether the ledger is local or remote."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple, Protocol, TypeAlias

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


class RecordStore(Protocol):
    """The view of the ledger that an archive and a gateway both have."""

    name: str
    lease: Lease

    def get_epoch(self) -> Epoch: ...

    def get_records(self) -> Mapping[bytes, SharedRecord]: ...

    def get_trusted_tenants(self) -> SharedRecord | None:
        """Return the latest record of the tenants that needs no further proof."""

    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool: ...


class Store(RecordStore, Protocol):
    log: LogClient
    # Reported to the other gateways, which take over this one's requests while it is false.
    is_serving: bool

    def is_current(self) -> bool: ...

    def list_serving_peers(self) -> Collection[str]: ...

    def find_peer_errors(self) -> dict[str, str | None]:
        """Return by name the fault of each signer and gateway whose state is known, or None."""

    def get_peer_expiry_times(self) -> dict[str, int]:
        """Return by name when the certificate of each connected signer and gateway expires."""

    def get_disk_forecasts(self) -> dict[str, int]:
        """Return by name the seconds until the disk of each live replica is full."""

    def get_api_ports(self) -> dict[str, int]:
        """Return by name the client port that each live gateway reports."""

    def get_outcome_counts(self) -> OutcomeCounts | None:
        """Return the network's totals, or None if they are stale."""

    def estimate_log_time_ms(self) -> int: ...

    def read_unerased_outcomes(
        self, update: RoundUpdate, settles: Sequence[LoggedEntry]
    ) -> MerkleTree | None:
        """Return the outcome tree of the round that is being handled, which holds `settles`.

        Return None unless, under the lease, they have certified all their requests and none of
        those is erased.
        """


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

"""The types that the parts of a gateway share with those of an archive."""

from collections.abc import Mapping
from typing import NamedTuple, Protocol, TypeAlias

from venire.feed.calls import Caller
from venire.feed.lease import Lease
from venire.ledger.ledger import CompletedRound
from venire.ledger.schema import SharedRecord
from venire.protocol.entries import Entry
from venire.protocol.epochs import Epoch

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

"""Messages between replicas. Every replica dials every other, and only the dialer asks."""

from typing import Annotated, Final, TypeAlias

import msgspec
from msgspec import Meta

from venire.ledger.history import MAX_ROUND_ENTRY_COUNT, SIGNATURE_LAG_ROUND_COUNT, StoredRound
from venire.ledger.key_shards import POSITION_SIZE_BYTES, KeyDigest
from venire.log.interface import MAX_RECORD_SIZE_BYTES
from venire.protocol import bls
from venire.protocol.encoding import Hash, Uint
from venire.protocol.entries import Certify, Settle
from venire.protocol.header import Header, SignedHeader
from venire.protocol.messages import Message

# Each part of a transfer ends with the round that passes either limit.
MAX_TRANSFER_ROUND_COUNT: Final = 128
TRANSFER_SIZE_BYTES: Final = 1024 * 1024
MAX_TRANSFER_PART_COUNT: Final = 4
MAX_RESPONSE_SIZE_BYTES: Final = (MAX_TRANSFER_PART_COUNT + 1) * TRANSFER_SIZE_BYTES + (
    MAX_ROUND_ENTRY_COUNT * MAX_RECORD_SIZE_BYTES
)
# Fits the announcement of a full batch on a roster of 100,000.
MAX_QUERY_SIZE_BYTES: Final = 32 * 1024
MAX_QUERY_PAGE_COUNT: Final = 256

_MAX_ROUND_COUNT: Final = MAX_TRANSFER_PART_COUNT * MAX_TRANSFER_ROUND_COUNT
_NIL: Final = msgspec.Raw(msgspec.msgpack.encode(None))


class Poll(Message, frozen=True):
    """Asks for a Status, and asks a signer to stream its shares of the rounds that follow."""

    signed_round: Uint
    # From an archive to a signer: other signers supply its shares, so this one may stand by.
    allows_standby: bool = False


class Status(Message, frozen=True, kw_only=True):
    signed_round: Uint
    # The log position through which entries and beacon signatures are synced to disk.
    durable_position: Uint
    # Gateways only: whether its own pending requests advance.
    is_serving: bool = False
    unused: Uint = 0  # Keeps the positions of the later fields.
    # The highest version of the ledger's rules that the replica can apply.
    rules_version: Uint = 1
    # The wall clock, or log time if that is later.
    clock_ms: Uint = 0
    # Signers only: the number and the header's hash of the last round that it may have signed.
    last_round: tuple[Uint, Hash] | None = None
    # Signers only: whether it awaits admission, and has had none since its store was empty.
    is_waiting: bool = False
    has_new_store: bool = False
    # Gateways only: the port of the client API.
    api_port: Uint = 0
    # Only a gateway of 0.4.0 sets it. That release assumes that any other may hold any unbound key.
    supports_queries: bool = False
    # Gateways only. No void through this round erases a request that it admits from now on.
    gateway_round: Uint = 0
    # For monitoring only. See `DiskForecast`.
    disk_full_in_s: Uint | None = None
    # The log position through which the key set is filled.
    key_position: Uint = 0
    has_filled_keys: bool = False
    # The latest checkpoint that the replica can send, or 0.
    checkpoint_round: Uint = 0
    # It holds no round before this one.
    first_round: Uint = 1


class Proposal(msgspec.Struct, frozen=True, array_like=True):
    header: Header
    invalid_positions: Annotated[tuple[Uint, ...], Meta(max_length=MAX_ROUND_ENTRY_COUNT)]


class Share(Message, frozen=True):
    proposal: Proposal
    signature: bls.Signature


class Announcement(Message, frozen=True):
    """Tells a signer about an entry that a gateway is appending."""

    entry: Settle | Certify


class FetchRounds(Message, frozen=True):
    first_round: Annotated[int, Meta(ge=1, lt=2**53)]
    last_round: Uint
    part_count: Annotated[int, Meta(ge=1, le=MAX_TRANSFER_PART_COUNT)] = 1  # 0.4.0 ignores it.


class Transfer(Message, frozen=True):
    rounds: Annotated[list[StoredRound], Meta(max_length=_MAX_ROUND_COUNT)]
    unused: msgspec.Raw = _NIL  # A replica of 0.4.0 requires a second field.


class EncodedTransfer(Message, frozen=True, tag="Transfer"):
    """The same message as an event loop handles it, with each round left encoded."""

    rounds: Annotated[list[msgspec.Raw], Meta(max_length=_MAX_ROUND_COUNT)]
    unused: msgspec.Raw = _NIL


class FetchCheckpoint(Message, frozen=True):
    """Asks for a `CheckpointOffer` of the latest checkpoint, or of the latest retained one."""

    # The highest log position of a retained one. Its offer has no digest.
    max_position: Uint | None = None


class CheckpointOffer(Message, frozen=True):
    # The round whose header commits to the checkpoint, and its encoded effects.
    signed: SignedHeader
    effects: bytes
    manifest: bytes
    # Of the rounds through the checkpoint.
    signatures: Annotated[
        tuple[bls.Signature, ...],
        Meta(min_length=SIGNATURE_LAG_ROUND_COUNT, max_length=SIGNATURE_LAG_ROUND_COUNT),
    ]
    digest: KeyDigest | None


class FetchPages(Message, frozen=True):
    page_hashes: Annotated[tuple[Hash, ...], Meta(max_length=MAX_QUERY_PAGE_COUNT)]
    retained_round: Uint = 0  # The checkpoint, if it may be none of the latest.


class FetchEpochs(Message, frozen=True):
    """Asks for `Pages` that each hold the next encoded epoch record."""

    first_epoch: Uint


class Pages(Message, frozen=True):
    """The first of the requested pages."""

    pages: Annotated[list[bytes], Meta(max_length=MAX_QUERY_PAGE_COUNT)]


class FetchKeys(Message, frozen=True):
    """Asks for the first `KeyRecords` from `start` to `stop` that were bound through `position`."""

    position: Annotated[int, Meta(ge=1, lt=2 ** (8 * POSITION_SIZE_BYTES))]
    start: Annotated[bytes, Meta(max_length=32)]
    stop: Annotated[bytes, Meta(max_length=32)]


class KeyRecords(Message, frozen=True):
    records: bytes
    next_start: Annotated[bytes, Meta(max_length=32)] | None  # None after the last records.


class Unavailable(Message, frozen=True):
    """The replica lacks what a `CheckpointQuery` asks for."""


class TakeSnapshot(Message, frozen=True):
    """Honored only from a holder of the replica's own certificate."""


class SnapshotTaken(Message, frozen=True):
    pass


class OpenFeed(Message, frozen=True):
    """Switches a connection between two gateways to version 1 of a light gateway's messages."""


class SubscribeFailures(Message, frozen=True):
    """Asks a gateway to stream its failure reports on this connection, and nothing else."""


CheckpointQuery: TypeAlias = FetchCheckpoint | FetchPages | FetchEpochs | FetchKeys
Query: TypeAlias = (
    OpenFeed
    | SubscribeFailures
    | Poll
    | Announcement
    | FetchRounds
    | CheckpointQuery
    | TakeSnapshot
)
Response: TypeAlias = (
    Status
    | Share
    | EncodedTransfer
    | CheckpointOffer
    | Pages
    | KeyRecords
    | Unavailable
    | SnapshotTaken
)

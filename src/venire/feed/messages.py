"""Messages between a gateway and an archive. On the peer port, they follow `OpenFeed`."""

from typing import Annotated, Final, TypeAlias

from msgspec import Meta, field

from venire.feed.calls import Cancel, Perform, Read, Results
from venire.feed.interface import OutcomeCounts
from venire.ledger.ledger import SettledLeaf
from venire.ledger.schema import SharedRecord
from venire.protocol.api import SweepProgress
from venire.protocol.encoding import Hash, Uint
from venire.protocol.entries import ChangeTenants, LoggedEntry, PublicRound
from venire.protocol.epochs import EpochRecord
from venire.protocol.header import Header, SignedHeader
from venire.protocol.limits import MAX_MODEL_COUNT
from venire.protocol.messages import Message

NO_RESPONSE: Final = "no response"  # In `peer_errors`.
HEARTBEAT_INTERVAL_S: Final = 0.1
# A peer is down after this many intervals of the local loop without a message, and is then
# redialed, because a new connection recovers from a partition sooner than TCP's back-off.
MAX_SILENT_INTERVAL_COUNT: Final = 5
RECONNECT_INTERVAL_COUNT: Final = 30
# A subscriber that changes its ledger gateway misses none of this many rounds: 2 s at the most
# that the ledger cuts.
REPLAYED_ROUND_COUNT: Final = 1024
MAX_FEED_BUFFER_SIZE_BYTES: Final = 128 * 1024 * 1024
# The source's loop looks up this many keys within a few milliseconds.
MAX_LOOKUP_KEY_COUNT: Final = 1024
# The subscriber hashes this many leaves within a few milliseconds.
MAX_OUTCOME_LEAF_COUNT: Final = 4096

_ModelIds: TypeAlias = Annotated[tuple[Hash, ...], Meta(max_length=MAX_MODEL_COUNT)]
_LookupKeys: TypeAlias = Annotated[tuple[Hash, ...], Meta(max_length=MAX_LOOKUP_KEY_COUNT)]


class LightHeartbeat(Message, frozen=True):
    is_serving: bool
    rules_version: Uint
    # The sender's `Accept` entries that have pending requests which it does not execute.
    abandoned_positions: Annotated[list[Uint], Meta(max_length=1024)]
    api_port: Uint = 0  # As in `Status`.
    supports_proofs: bool = False  # Release 0.4.0 needs it to be true.
    supports_queries: bool = False  # As in `Status`.
    # What the sender's own archive needs in order to choose the requests that it takes over.
    served_model_ids: _ModelIds = ()
    is_congested: bool = False
    gateway_round: Uint = 0  # As in `Status`.


class Subscribe(Message, frozen=True):
    """Asks for the rounds after `after_round`, or with None ends the subscription."""

    after_round: Uint | None


class Calls(Message, frozen=True):
    calls: list[Read | Cancel | Perform]
    # The reads whose `Accept` the sender has appended.
    appended_reads: list[Read]


class LookUpKeys(Message, frozen=True):
    """Asks for `BoundKeys`."""

    lookup_id: Uint
    request_keys: _LookupKeys


class BoundKeys(Message, frozen=True):
    """Those of the keys that have an outcome, or that another gateway has bound."""

    lookup_id: Uint
    request_keys: _LookupKeys


class LedgerHeartbeat(Message, frozen=True):
    is_current: bool
    serving_names: list[str]
    # For monitoring only.
    peer_errors: dict[str, Annotated[str, Meta(max_length=200)] | None] = field(
        default_factory=dict
    )
    outcome_counts: OutcomeCounts | None = None
    # Release 0.4.0 needs it to be true. Only an earlier release omits it.
    supports_lookups: bool = False
    unused: Uint | None = None  # Keeps the positions of the later fields.
    api_ports: dict[str, Uint] = field(default_factory=dict)
    has_hung_child: bool = False  # One of the archive's verifier processes does not respond.
    disk_forecasts_s: dict[str, Uint] = field(default_factory=dict)  # As in `Status`, by name.
    # That of the signers' latest proposal. It is known before a catch-up ends, but not verified.
    proposed_rules_version: Uint = 0
    is_backfilling: bool = False  # It answers 503 for the IDs before its checkpoint.
    sweep: SweepProgress | None = None
    is_lagging: bool = False  # Its rounds are late, though not yet by enough to end `is_current`.


class FeedRound(Message, frozen=True, kw_only=True):
    """The part of a round that concerns the subscriber. Most other rounds are omitted."""

    signed_header: SignedHeader
    # The subscriber's own entries, evictions and voids.
    entries: list[LoggedEntry]
    commitments: tuple[bytes, ...]
    # The keys of its `Accept` entries that those entries did not bind.
    unbound_keys: list[bytes]
    # Its requests that have an outcome. A source that has just started may omit those that are in
    # none of `entries`.
    finished_keys: list[bytes]
    # The changes since the previous message, or everything in the first one.
    epoch_records: list[EpochRecord]
    invite_keys: dict[bytes, bytes]
    records: dict[bytes, SharedRecord]
    # All of the round's, if its `Settle` entries in `entries` certified only unerased requests.
    outcome_leaves: Annotated[tuple[Hash, ...], Meta(max_length=MAX_OUTCOME_LEAF_COUNT)] = ()
    follows_gap: bool = False  # Rounds that concern the subscriber may have been omitted.
    # Keys that the subscriber has looked up here, and that another gateway has since bound.
    taken_keys: tuple[bytes, ...] = ()
    # As in `CompletedRound`, for `entries`.
    settled_leaves: dict[Uint, SettledLeaf] = field(default_factory=dict)
    # From rules version 4, for another gateway: what the header's `changes_hash` covers.
    effects: bytes = b""
    lagged_signature: bytes = b""


class TenantsProof(Message, frozen=True):
    """The latest change of the tenants, before rules version 4, whose headers commit to it.

    Every other gateway's archive sends it, so that none can hide it.
    """

    entry: ChangeTenants
    # The redacted round that holds `entry`, and the header before it.
    signed: PublicRound
    previous: Header


LightMessage: TypeAlias = LightHeartbeat | Subscribe | Calls | LookUpKeys
LedgerMessage: TypeAlias = LedgerHeartbeat | FeedRound | Results | BoundKeys | TenantsProof

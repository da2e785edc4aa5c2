"""The entries of the ordered log. The public log holds them as `redact_entry` returns them."""

import struct
from hashlib import sha256
from typing import Annotated, Final, Literal, TypeAlias, get_args

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from venire.protocol import bls, ed25519
from venire.protocol.certificate import Inclusion, LeafBitmap
from venire.protocol.encoding import (
    HASH_SIZE_BYTES,
    Hash,
    Name,
    Record,
    Uint,
    hash_fields,
    is_extended,
)
from venire.protocol.evidence import Draw, Evidence, Execution, Version3Evidence
from venire.protocol.header import SignedHeader
from venire.protocol.limits import (
    DISHONEST_DIVISOR,
    MAX_BATCH_SIZE,
    MAX_CERTIFIED_BATCH_SIZE,
    MAX_SHARED_RECORD_SIZE_BYTES,
)
from venire.protocol.payloads import is_complete_payload
from venire.protocol.policy import Policy, Version3Policy
from venire.protocol.requests import TENANT_TAG_SIZE_BYTES, build_input_tree

MAX_REPORTED_KEY_COUNT: Final = 1024
MAX_ISSUED_INVITE_COUNT: Final = 2048
MAX_ERASURE_TARGET_COUNT: Final = 256
# A tenant's ID and bitmap, and a size, for each request.
_MAX_BILLING_SIZE_BYTES: Final = 64 * MAX_BATCH_SIZE
_PER_REQUEST: Final = Meta(min_length=1, max_length=MAX_BATCH_SIZE)
_RECORD_PREFIX: Final = b"\x01"  # The version of the record format.

_OptionalHash: TypeAlias = Annotated[bytes, Meta(max_length=HASH_SIZE_BYTES)]


class Accept(Record, frozen=True, kw_only=True, omit_defaults=True, tag="accept"):
    """Binds each request key that is still unbound. The payload holds the encrypted texts."""

    gateway: Name
    model_id: Hash
    request_keys: Annotated[tuple[Hash, ...], _PER_REQUEST]
    input_commitments: tuple[Hash, ...]
    deadlines_ms: tuple[Uint, ...]  # In log time.
    payload_hash: Hash
    items_hash: _OptionalHash = b""

    def __post_init__(self) -> None:
        if not len(self.request_keys) == len(self.input_commitments) == len(self.deadlines_ms):
            raise ValueError("request_keys, input_commitments and deadlines_ms differ in length")


class Bind(Accept, frozen=True, kw_only=True, tag="bind"):
    """The `Accept` of version 4. A request that a later void covers is erased as it is bound."""

    items_hash: Hash
    # For each request, the log position of the latest header that its gateway had at its admission.
    admitted_positions: tuple[Uint, ...]
    tenant_tags: bytes  # The concatenation of each request's `compute_tenant_tag`.
    # The encrypted tenants and sizes. Unlike the payload, they outlive an erasure.
    billing: Annotated[bytes, Meta(max_length=_MAX_BILLING_SIZE_BYTES)]

    def __post_init__(self) -> None:
        Accept.__post_init__(self)
        count = len(self.request_keys)
        if len(self.admitted_positions) != count:
            raise ValueError("request_keys and admitted_positions differ in length")
        if len(self.tenant_tags) != count * TENANT_TAG_SIZE_BYTES:
            raise ValueError(f"tenant_tags must have {TENANT_TAG_SIZE_BYTES} bytes per request")


class Void(Record, frozen=True, kw_only=True, tag="void"):
    """From version 4. Erases each request with one of these keys that is admitted but unbound."""

    gateway: Name
    nonce: Hash  # Without it, the public log's hash would confirm guessed keys.
    request_keys: Annotated[tuple[Hash, ...], _PER_REQUEST]


class Commit(Record, frozen=True, omit_defaults=True, tag="commit"):
    commitment: Hash
    gateway: Name | None = None  # From version 2, the gateway whose draw budget it uses.


def build_commit(commitment: bytes, *, gateway: str, policy: Policy) -> Commit:
    return Commit(commitment, gateway if policy.rules_version > 1 else None)


class Settle(Record, frozen=True, kw_only=True, omit_defaults=True, tag="settle"):
    """Opens a commitment with its quorums. The payload holds the encrypted salts and outputs."""

    evidence: Evidence
    randomness: bls.Signature
    request_keys: Annotated[tuple[Hash, ...], _PER_REQUEST]
    input_commitments: tuple[Hash, ...]
    payload_hash: Hash
    items_hash: _OptionalHash = b""

    def __post_init__(self) -> None:
        if len(self.request_keys) != len(self.input_commitments):
            raise ValueError("request_keys and input_commitments differ in length")
        if self.evidence.is_summed() != isinstance(self, Certify):
            raise ValueError("the evidence must have sums of signatures exactly in a certify entry")

    def has_matching_root(self) -> bool:
        tree = build_input_tree(
            request_keys=self.request_keys, input_commitments=self.input_commitments
        )
        return tree.root == self.evidence.roots[0]


class Certify(Settle, frozen=True, kw_only=True, tag="certify"):
    """The `Settle` of version 4."""

    request_keys: Annotated[
        tuple[Hash, ...], Meta(min_length=1, max_length=MAX_CERTIFIED_BATCH_SIZE)
    ]
    items_hash: Hash
    # The `log_position` of the draw's header, by which a log member knows the draw's age.
    draw_position: Uint


class Sync(Record, frozen=True, tag="sync"):
    """Requests a round. A gateway that sees its own nonce signed has every earlier round."""

    nonce: Hash


class ClockReading(Record, frozen=True, kw_only=True):
    # Readings are ordered by (round, time_ms), so a signer can correct a reading that ran ahead
    # and nobody can replay an old one.
    round: Uint
    time_ms: Uint

    def compute_message(self, network_id: bytes) -> bytes:
        return hash_fields("clock", network_id, self)


class Tick(Record, frozen=True, tag="tick"):
    clock_key: ed25519.Key
    reading: ClockReading
    signature: ed25519.Signature


class Invite(Record, frozen=True, omit_defaults=True):
    """The operator's permission for the holder of `invite_key` to run one node."""

    invite_key: ed25519.Key
    expiry_ms: Uint  # Limits the first join only.
    signature: ed25519.Signature
    replaced_key: ed25519.Key | None = None  # An invite that ends when this one gets its index.
    # Invites that get their indices together with this one, if no `Issue` has listed it.
    group_keys: Annotated[tuple[ed25519.Key, ...], Meta(max_length=2 * DISHONEST_DIVISOR - 1)] = ()


class Issue(Record, frozen=True, kw_only=True, tag="issue"):
    """Ends the invites of `replaced_keys`, and gives each of `invite_keys` an index."""

    invite_keys: Annotated[
        tuple[ed25519.Key, ...], Meta(min_length=1, max_length=MAX_ISSUED_INVITE_COUNT)
    ]
    replaced_keys: Annotated[tuple[ed25519.Key, ...], Meta(max_length=MAX_ISSUED_INVITE_COUNT)]
    expiry_ms: Uint
    signature: ed25519.Signature


class Join(Record, frozen=True, kw_only=True, omit_defaults=True, tag="join"):
    public_key: bls.PublicKey
    possession_proof: bls.Signature
    invite: Invite
    # By the invite key over `public_key`, so a reader of the log cannot reuse the invite.
    signature: ed25519.Signature
    # How often a member has left with this invite. Unless it is 0, `public_key` signs it.
    use_count: Uint = 0
    use_signature: bls.Signature | None = None


class Leave(Record, frozen=True, omit_defaults=True, tag="leave"):
    public_key: bls.PublicKey
    signature: bls.Signature
    use_count: Uint = 0  # That of the member's join.


class Revoke(Record, frozen=True, tag="revoke"):
    """Cancels an invite, and removes the node that joined with it, if any."""

    invite_key: ed25519.Key
    signature: ed25519.Signature


class ReportAbsence(Record, frozen=True, tag="report_absence"):
    """Version 1 only. Reports from two gateways suspend a member."""

    gateway: Name
    public_keys: Annotated[tuple[bls.PublicKey, ...], Meta(max_length=MAX_REPORTED_KEY_COUNT)]


class Ban(Record, frozen=True, tag="ban"):
    """Version 1 only. Suspends senders of invalid signatures."""

    gateway: Name
    public_keys: Annotated[tuple[bls.PublicKey, ...], Meta(max_length=MAX_REPORTED_KEY_COUNT)]


class Evict(Record, frozen=True, kw_only=True, tag="evict"):
    """Proof that a node signed an execution that the `Settle` at `settle_position` contradicts."""

    public_key: bls.PublicKey
    settle_position: Uint
    execution: Execution
    draw: Draw | None  # None for a worker's claim.
    signature: bls.Signature


class EvictProven(Evict, frozen=True, kw_only=True, tag="evict_proven"):
    """The `Evict` of version 4. It proves the settlement, so no replica needs that entry."""

    evidence: Evidence
    certified: LeafBitmap
    outcome: Inclusion  # Of the settlement's outcome leaf.


class ChangePolicy(Record, frozen=True, tag="change_policy"):
    policy: Policy
    signature: ed25519.Signature


class PutRecord(Record, frozen=True, kw_only=True, tag="put_record"):
    """Sets a record that all gateways share, if `version` follows the stored one or is 1."""

    gateway: Name
    key: Hash
    version: Uint
    value: Annotated[bytes, Meta(max_length=MAX_SHARED_RECORD_SIZE_BYTES)]


def derive_owner_prefix(gateway: str) -> bytes:
    """From version 3, only `gateway` can replace its record under a key with this prefix."""
    return hash_fields("record-owner", gateway)[:16]


class ErasureTarget(Record, frozen=True):
    accept_position: Uint
    # The indices of requests in that `Accept`.
    bitmap: Annotated[bytes, Meta(min_length=1, max_length=MAX_BATCH_SIZE // 8)]


class Erase(Record, frozen=True, kw_only=True, tag="erase"):
    """Makes replicas delete the texts and outputs of `targets`."""

    gateway: Name
    nonce: Hash  # Without it, the public log's hash would confirm guessed targets.
    targets: Annotated[
        tuple[ErasureTarget, ...], Meta(min_length=1, max_length=MAX_ERASURE_TARGET_COUNT)
    ]


class Reseal(Record, frozen=True, kw_only=True, tag="reseal"):
    """Its payload replaces the one at `position` with one whose items can be erased singly."""

    gateway: Name
    position: Uint
    payload_hash: Hash
    items_hash: Hash


class ChangeTenants(Record, frozen=True, kw_only=True, omit_defaults=True, tag="change_tenants"):
    """From version 3. Replaces all tenants, their settings and the hashes of their API keys."""

    # Of the encoding of the entry that it replaces, or of no bytes. It cannot be replayed.
    previous_hash: Hash
    # Encrypted with the gateway secret.
    value: Annotated[bytes, Meta(max_length=MAX_SHARED_RECORD_SIZE_BYTES)]
    signature: ed25519.Signature
    # From version 4: the keys of tenants whose admitted but unbound requests are to be erased.
    voided_keys: Annotated[tuple[Hash, ...], Meta(max_length=MAX_BATCH_SIZE)] = ()

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)


class Malformed(Record, frozen=True, tag="malformed"):
    """Stands for a log record that does not decode."""

    record_hash: Hash


OperatorEntry: TypeAlias = ChangePolicy | ChangeTenants | Issue | Revoke
# Release 0.2.0 decodes exactly these. Their fields and constraints are frozen, nested records
# included, or a record would get different headers from two releases during an upgrade.
Version2Entry: TypeAlias = (
    Accept
    | Commit
    | Settle
    | Sync
    | Tick
    | Join
    | Leave
    | Revoke
    | ReportAbsence
    | Ban
    | Evict
    | ChangePolicy
    | Issue
    | PutRecord
    | Erase
    | Reseal
    | Malformed
)
Version4Entry: TypeAlias = Bind | Void | Certify | EvictProven
# A type that is added here counts as `Malformed` before the version that `get_first_version` gives.
Entry: TypeAlias = Version2Entry | ChangeTenants | Version4Entry


class RedactedAccept(Record, frozen=True, tag="redacted_accept"):
    gateway: Name
    model_id: Hash
    request_count: Uint
    requests_hash: Hash
    payload_hash: Hash


class RedactedSettle(Record, frozen=True, tag="redacted_settle"):
    evidence: Evidence
    randomness: bls.Signature
    request_count: Uint
    requests_hash: Hash
    payload_hash: Hash


class Redacted(Record, frozen=True, tag="redacted"):
    """Stands for an entry of which only the type is public."""

    entry_type: Literal["put_record", "erase", "change_tenants", "void"]
    entry_hash: Hash


RedactedEntry: TypeAlias = RedactedAccept | RedactedSettle | Redacted


class PublicEntry(Record, frozen=True, omit_defaults=True):
    position: Uint
    entry: Entry | RedactedEntry
    # The signers' verdict. The running hash covers it, so that a replica that holds the signed
    # header need not verify the entry again. An invalid entry changes no other state.
    is_valid: bool
    # From version 4: a later entry is from the same write of the log, and shares the round.
    is_deferred: bool = False

    def extend_log_hash(self, log_hash: bytes, rules_version: int) -> bytes:
        """`rules_version` is that of the previous round's header."""
        hashed = redact_entry(self) if rules_version > 1 else self
        return hash_fields("log", log_hash, str(hashed.entry.__struct_config__.tag), hashed)


class LoggedEntry(PublicEntry, frozen=True):
    entry: Entry


class PublicRound(SignedHeader, frozen=True, omit_defaults=True):
    """One round of the public log: the entries after the previous round's log position."""

    entries: tuple[PublicEntry, ...]
    # For auditors, the encoded effects of a round of version 4 that depend on the key set.
    effects: bytes = b""


def redact_round(public_round: PublicRound) -> PublicRound:
    entries = tuple(map(redact_entry, public_round.entries))
    return replace(public_round, entries=entries, effects=b"")


def redact_entry(logged: PublicEntry) -> PublicEntry:
    """Replace request keys, input commitments, deadlines and ciphertexts by one hash."""
    redacted: RedactedEntry
    match entry := logged.entry:
        case Accept():
            count = len(entry.request_keys)
            requests_hash = _hash_requests(entry, struct.pack(f">{count}Q", *entry.deadlines_ms))
            redacted = RedactedAccept(
                entry.gateway, entry.model_id, count, requests_hash, entry.payload_hash
            )
        case Settle():
            count, requests_hash = len(entry.request_keys), _hash_requests(entry, b"")
            redacted = RedactedSettle(
                entry.evidence, entry.randomness, count, requests_hash, entry.payload_hash
            )
        case PutRecord():
            redacted = Redacted("put_record", hash_fields("redacted", entry))
        case Erase():
            redacted = Redacted("erase", hash_fields("redacted", entry))
        case Void():
            redacted = Redacted("void", hash_fields("redacted", entry))
        case ChangeTenants():
            redacted = Redacted("change_tenants", hash_fields("redacted", entry))
        case _:
            return logged
    return PublicEntry(logged.position, redacted, logged.is_valid, logged.is_deferred)


def _hash_requests(entry: Accept | Settle, deadlines: bytes) -> bytes:
    keys, commitments = b"".join(entry.request_keys), b"".join(entry.input_commitments)
    extension: tuple[bytes | int, ...] = ()
    if isinstance(entry, Bind):
        positions = struct.pack(f">{len(entry.request_keys)}Q", *entry.admitted_positions)
        extension = positions, entry.tenant_tags, entry.billing
    elif isinstance(entry, Certify):
        extension = (entry.draw_position,)
    return hash_fields("requests", keys, commitments, deadlines, entry.items_hash, *extension)


def requires_version_2(entry: Entry) -> bool:
    """Return whether `entry` is outside the record format of version 1."""
    return (
        isinstance(entry, Issue | PutRecord | Erase | Reseal)
        or (isinstance(entry, Settle) and entry.evidence.get_span() > 1)
        or is_extended(entry)
    )


def restrict_entry(entry: Entry, rules_version: int, payload: bytes = b"") -> Entry:
    """Return what the record of `entry` decodes to in the release that added `rules_version`."""
    if rules_version >= get_first_version(entry):
        return entry
    return Malformed(hash_payload(encode_record(entry, payload)))


class RecordHead(msgspec.Struct, frozen=True, gc=False):
    """The fields that the log reads. Of repeated keys the last counts, as in `Entry`."""

    tag: str = msgspec.field(name="type")
    # The only gateway that may append the entry, if it names one.
    gateway: str | None = None
    draw_position: int | None = None  # Of a `Certify`.

    @property
    def entry_type(self) -> type:
        return _ENTRY_TYPES_BY_TAG.get(self.tag, Malformed)


_ENTRY_TYPES_BY_TAG: Final[dict[str, type]] = {
    item.__struct_config__.tag: item for item in get_args(Entry)
}
_HEAD_DECODER: Final = msgspec.msgpack.Decoder(tuple[RecordHead, msgspec.Raw])


def get_first_version(entry: Entry) -> int:
    """Return the rules whose release first decoded `entry`, or 1 for those up to version 2."""
    if isinstance(entry, ChangePolicy):
        return 4 if entry.policy.has_windowed_model() or entry.policy.pruned_position else 1
    if isinstance(entry, ChangeTenants):
        return 4 if entry.voided_keys else 3
    return 4 if isinstance(entry, Version4Entry) else 1


class Version3ChangePolicy(ChangePolicy, frozen=True, tag="change_policy"):
    policy: Version3Policy  # type: ignore[assignment]


class Version3Settle(Settle, frozen=True, kw_only=True, tag="settle"):
    evidence: Version3Evidence


_VERSION_3_DECODER: Final = msgspec.msgpack.Decoder(
    tuple[Version3ChangePolicy | Version3Settle, bytes]
)


def _is_decodable(entry: Entry, payload: bytes, data: bytes) -> bool:
    """Return whether `data` is the canonical record, or one that release 0.2.0 decodes too."""
    is_extended_type = type(entry) in (ChangePolicy, Settle)
    if not is_extended_type and get_first_version(entry) == 1:
        return True
    # `restrict_entry` needs an entry of a later version to determine its record.
    if (is_canonical := encode_record(entry, payload) == data) or not is_extended_type:
        return is_canonical
    # The record may have a field of version 4 that a repeated key overrides.
    try:
        _VERSION_3_DECODER.decode(data[len(_RECORD_PREFIX) :])
    except msgspec.DecodeError:
        return False
    return True


_RECORD_DECODER: Final = msgspec.msgpack.Decoder(tuple[Entry, bytes])
_CHECK_COSTS_MS: Final[dict[type, int]] = {
    # Their validation takes pairings or other curve arithmetic.
    **dict.fromkeys((Settle, Certify, ChangePolicy), 8),
    Join: 3,
    Leave: 2,
    Evict: 2,
    EvictProven: 4,
    # They request a round, which a signer syncs, signs, sends and verifies.
    **dict.fromkeys((Commit, Sync, PutRecord, Erase, Void, ChangeTenants), 5),
}
_BYTES_PER_MS: Final = 16 << 10


def hash_payload(payload: bytes) -> bytes:
    return sha256(payload).digest()


def is_matching_payload(entry: Entry, payload: bytes, *, trust_items: bool = False) -> bool:
    if isinstance(entry, Accept | Settle | Reseal):
        item_count = MAX_CERTIFIED_BATCH_SIZE if isinstance(entry, Certify) else MAX_BATCH_SIZE
        return entry.payload_hash == hash_payload(payload) and (
            trust_items
            or not entry.items_hash
            or is_complete_payload(payload, entry.items_hash, max_item_count=item_count)
        )
    return not payload


def encode_record(entry: Entry, payload: bytes = b"") -> bytes:
    return _RECORD_PREFIX + msgspec.msgpack.encode((entry, payload))


def decode_record(data: bytes, *, is_known_valid: bool = False) -> tuple[Entry, bytes]:
    """Return the entry and the payload of a log record. Any bytes give some entry.

    With `is_known_valid`, the signers have checked the items, so `payload_hash` vouches for them.
    """
    if data.startswith(_RECORD_PREFIX):
        try:
            entry, payload = _RECORD_DECODER.decode(memoryview(data)[len(_RECORD_PREFIX) :])
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            pass
        else:
            is_complete = is_matching_payload(entry, payload, trust_items=is_known_valid)
            if is_complete and _is_decodable(entry, payload, data):
                return entry, payload
    return Malformed(hash_payload(data)), b""


def decode_record_head(data: bytes) -> RecordHead:
    """Read what a record claims, without an object or a hash per request.

    Unless `decode_record` returns `Malformed`, its entry has this type and this gateway.
    """
    try:
        return _HEAD_DECODER.decode(memoryview(data)[len(_RECORD_PREFIX) :])[0]
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return RecordHead("malformed")


def estimate_record_cost(data: bytes) -> int:
    """Return about how many milliseconds a signer may spend on a record, valid or not."""
    return _CHECK_COSTS_MS.get(decode_record_head(data).entry_type, 1) + len(data) // _BYTES_PER_MS

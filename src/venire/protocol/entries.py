"""The entries of the ordered log. They are public; ciphertexts travel beside them as payloads."""

from hashlib import sha256
from typing import Annotated, Final, TypeAlias

import msgspec
from msgspec import Meta

from venire.protocol import bls, ed25519
from venire.protocol.encoding import Hash, Name, Record, Uint, hash_fields
from venire.protocol.evidence import Draw, Evidence, Execution
from venire.protocol.header import SignedHeader
from venire.protocol.limits import MAX_BATCH_SIZE
from venire.protocol.policy import Policy

MAX_REPORTED_KEY_COUNT: Final = 1024
_PER_REQUEST: Final = Meta(min_length=1, max_length=MAX_BATCH_SIZE)
_RECORD_PREFIX: Final = b"\x01"  # The version of the record format.


class Accept(Record, frozen=True, kw_only=True, tag="accept"):
    """Binds each request key that is still unbound. The payload holds the encrypted texts."""

    gateway: Name
    model_id: Hash
    request_keys: Annotated[tuple[Hash, ...], _PER_REQUEST]
    input_commitments: tuple[Hash, ...]
    deadlines_ms: tuple[Uint, ...]  # In log time.
    payload_hash: Hash

    def __post_init__(self) -> None:
        if not len(self.request_keys) == len(self.input_commitments) == len(self.deadlines_ms):
            raise ValueError("request_keys, input_commitments and deadlines_ms differ in length")


class Commit(Record, frozen=True, tag="commit"):
    commitment: Hash


class Settle(Record, frozen=True, kw_only=True, tag="settle"):
    """Opens a commitment with its quorums. The payload holds the encrypted salts and outputs."""

    evidence: Evidence
    randomness: bls.Signature
    request_keys: Annotated[tuple[Hash, ...], _PER_REQUEST]
    input_commitments: tuple[Hash, ...]
    payload_hash: Hash

    def __post_init__(self) -> None:
        if len(self.request_keys) != len(self.input_commitments):
            raise ValueError("request_keys and input_commitments differ in length")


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


class Invite(Record, frozen=True):
    """The operator's permission for the holder of `invite_key` to add one node."""

    invite_key: ed25519.Key
    expiry_ms: Uint
    signature: ed25519.Signature


class Join(Record, frozen=True, kw_only=True, tag="join"):
    public_key: bls.PublicKey
    possession_proof: bls.Signature
    invite: Invite
    # By the invite key over `public_key`, so a reader of the log cannot reuse the invite.
    signature: ed25519.Signature


class Leave(Record, frozen=True, tag="leave"):
    public_key: bls.PublicKey
    signature: bls.Signature


class Revoke(Record, frozen=True, tag="revoke"):
    """Cancels an invite, and removes the node that joined with it, if any."""

    invite_key: ed25519.Key
    signature: ed25519.Signature


class ReportAbsence(Record, frozen=True, tag="report_absence"):
    gateway: Name
    public_keys: Annotated[tuple[bls.PublicKey, ...], Meta(max_length=MAX_REPORTED_KEY_COUNT)]


class Ban(Record, frozen=True, tag="ban"):
    """Suspends senders of invalid signatures. That offense has no proof, so it cannot evict."""

    gateway: Name
    public_keys: Annotated[tuple[bls.PublicKey, ...], Meta(max_length=MAX_REPORTED_KEY_COUNT)]


class Evict(Record, frozen=True, kw_only=True, tag="evict"):
    """Proof that a node signed an execution that the `Settle` at `settle_position` contradicts."""

    public_key: bls.PublicKey
    settle_position: Uint
    execution: Execution
    draw: Draw | None  # None for a worker's claim.
    signature: bls.Signature


class ChangePolicy(Record, frozen=True, tag="change_policy"):
    policy: Policy
    signature: ed25519.Signature


class Malformed(Record, frozen=True, tag="malformed"):
    """Stands for a log record that does not decode."""

    record_hash: Hash


Entry: TypeAlias = (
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
    | Malformed
)


class LoggedEntry(Record, frozen=True):
    position: Uint
    entry: Entry
    # The signers' verdict. The running hash covers it, so that a replica that holds the signed
    # header need not verify the entry again. An invalid entry changes no other state.
    is_valid: bool

    def extend_log_hash(self, log_hash: bytes) -> bytes:
        entry_type = str(self.entry.__struct_config__.tag)
        return hash_fields("log", log_hash, entry_type, self)


class PublicRound(SignedHeader, frozen=True):
    """One round of the public log: the entries after the previous round's log position."""

    entries: tuple[LoggedEntry, ...]


_RECORD_DECODER: Final = msgspec.msgpack.Decoder(tuple[Entry, bytes])


def hash_payload(payload: bytes) -> bytes:
    return sha256(payload).digest()


def is_matching_payload(entry: Entry, payload: bytes) -> bool:
    if isinstance(entry, Accept | Settle):
        return entry.payload_hash == hash_payload(payload)
    return not payload


def encode_record(entry: Entry, payload: bytes = b"") -> bytes:
    return _RECORD_PREFIX + msgspec.msgpack.encode((entry, payload))


def decode_record(data: bytes) -> tuple[Entry, bytes]:
    """Return the entry and the payload of a log record. Any bytes give some entry."""
    if data.startswith(_RECORD_PREFIX):
        try:
            entry, payload = _RECORD_DECODER.decode(memoryview(data)[len(_RECORD_PREFIX) :])
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            pass
        else:
            if is_matching_payload(entry, payload):
                return entry, payload
    return Malformed(hash_payload(data)), b""

"""Messages between a gateway and a node.

    gateway: Challenge      node: Hello
    gateway: Directory      node: FetchModel (answered by ModelChunk) for each missing model, Ready
    gateway: MembershipUpdate, whenever the node's membership changes
    gateway: Task           node: Claim as a worker, Vote as a checker, or Decline; before
                                  that, an Acknowledgement if the task asks for one
    gateway: CancelTask
    gateway: CachedTask     node: as for a Task, or FetchTask (answered by the Task itself)
    gateway: Echo           node: Echo
    gateway: CacheList, whenever the policy's caches change; ConnectCaches, periodically
    gateway: StoreBlob and ForwardBlob, to a node that is a cache
    gateway: Revocations, if the node's differ and whenever they change

A receiver ignores trailing fields that it does not know, so a later release can append some.
"""

from typing import Annotated, Final, Literal, TypeAlias

from msgspec import Meta, Struct

from venire.protocol import bls
from venire.protocol.encoding import Hash, Name, Uint, hash_fields
from venire.protocol.entries import Join, Leave
from venire.protocol.evidence import Draw, SegmentIndex
from venire.protocol.limits import (
    MAX_CACHE_COUNT,
    MAX_CERTIFIED_BATCH_SIZE,
    MAX_GATEWAY_COUNT,
    MAX_MODEL_COUNT,
    SEGMENT_COUNT,
)

# A node states its version in Hello, and a gateway refuses a lower one. A node also serves the
# gateways of the previous version, so nodes are upgraded first.
LINK_VERSION: Final = 4
# 128 bytes per request for its key, its salt and lengths, and the other fields of a task or claim.
MAX_METADATA_SIZE_BYTES: Final = 128 * MAX_CERTIFIED_BATCH_SIZE + 1024
# Bounds every message but a task or a large claim. It fits a claim of 256 of a mixer's activations.
MAX_MESSAGE_SIZE_BYTES: Final = 417 * 1024
# The inputs of a task or the outputs of a claim: 40 requests of 512 tokens for BERT-base. The
# receiver of a larger message closes the connection.
MAX_TASK_DATA_SIZE_BYTES: Final = 16 * 1024 * 1024
MAX_TASK_SIZE_BYTES: Final = MAX_TASK_DATA_SIZE_BYTES + MAX_METADATA_SIZE_BYTES
# Per node, for all gateways together. Beyond it, the least recently used connection is closed.
MAX_CACHE_CONNECTION_COUNT: Final = 128
MAX_STRIPE_COUNT: Final = 16
# A larger stripe is sent only on request, which bounds what a cache can make a node buffer.
MAX_FORWARDED_SIZE_BYTES: Final = 64 * 1024
MODEL_CHUNK_SIZE_BYTES: Final = 256 * 1024
# Per task. Each one after the first postpones it.
MAX_ACKNOWLEDGEMENT_COUNT: Final = 3
MAX_DURATION_MS: Final = 1e9

# What a node states about itself. The bounds exclude NaN and infinity, but it may be a lie.
Duration: TypeAlias = Annotated[float, Meta(ge=0, le=MAX_DURATION_MS)]
Speed: TypeAlias = Annotated[float, Meta(gt=0, le=1e18)]
KeyedSalt: TypeAlias = Annotated[bytes, Meta(min_length=64, max_length=64)]
InputSize: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_TASK_DATA_SIZE_BYTES)]
InnerRoots: TypeAlias = Annotated[tuple[Hash, ...], Meta(max_length=SEGMENT_COUNT - 1)]
NodeStatus: TypeAlias = Literal["joining", "active", "suspended", "left", "evicted", "rejected"]
FINAL_STATUSES: Final = ("left", "evicted", "rejected")
# With the status "active": the node could not return after leaving.
OTHER_INVITE_REASON: Final = "this key joined with another invite; start the node with that one"


class Message(Struct, frozen=True, array_like=True, tag=True, gc=False):
    pass


class Challenge(Message, frozen=True):
    version: Literal[1]
    nonce: Hash
    sent_ms: float  # On the gateway's monotonic clock.
    has_ledger: bool = True  # Without one, it sends no `MembershipUpdate`.
    ca_pem: str = ""  # The operator's present CA.

    def compute_message(self, network_id: bytes, gateway_name: str) -> bytes:
        return hash_fields("challenge", network_id, gateway_name, self.nonce)


class Hello(Message, frozen=True):
    join: Join
    signature: bls.Signature
    version: Uint = 1
    revocations_digest: bytes = b""


class Directory(Message, frozen=True):
    model_ids: Annotated[tuple[Hash, ...], Meta(max_length=MAX_MODEL_COUNT)]
    gateways: Annotated[dict[Name, str], Meta(max_length=MAX_GATEWAY_COUNT)]


class Revocations(Message, frozen=True):
    pem: str  # CRLs that the operator's CA has signed.


class CacheList(Message, frozen=True):
    urls: Annotated[tuple[str, ...], Meta(max_length=MAX_CACHE_COUNT)]


class ConnectCaches(Message, frozen=True):
    """The caches that the next tasks are likely to name. An open connection saves a round trip."""

    cache_indices: Annotated[tuple[Uint, ...], Meta(max_length=MAX_CACHE_CONNECTION_COUNT)]
    # Those of them that forward stripes on a stream, and the secret of the streams' tokens.
    stream_indices: Annotated[tuple[Uint, ...], Meta(max_length=MAX_CACHE_CONNECTION_COUNT)] = ()
    secret: bytes = b""


class BlobReference(Struct, frozen=True, array_like=True, kw_only=True, gc=False):
    key: Hash  # For AES-256-GCM with a zero nonce.
    digest: Hash  # The SHA-256 of the ciphertext.
    size_bytes: Annotated[int, Meta(ge=1, le=2 * MAX_TASK_SIZE_BYTES)]
    # Into the latest CacheList. A node asks all at once.
    cache_indices: Annotated[tuple[Uint, ...], Meta(min_length=1, max_length=MAX_STRIPE_COUNT)]
    # For the node's timeout: the caches' distance from the gateway, and their expected backlog.
    round_trip_ms: Uint
    queue_time_ms: Uint
    # The SHA-256 of each cache's stripe, or empty if each cache holds the whole ciphertext.
    stripe_digests: tuple[Hash, ...] = ()
    data_stripe_count: Uint = 1  # Any this many stripes rebuild the ciphertext.

    def __post_init__(self) -> None:
        digest_count, data_count = len(self.stripe_digests), self.data_stripe_count
        if digest_count not in (0, len(self.cache_indices)) or not (
            data_count == 1 or 1 < data_count < digest_count
        ):
            raise ValueError(f"{data_count=} and {digest_count=} do not fit {self.cache_indices}")


def is_forwarded(size_bytes: int, data_stripe_count: int) -> bool:
    """Return whether caches send the stripes of a blob on their streams, without a request."""
    return size_bytes <= data_stripe_count * MAX_FORWARDED_SIZE_BYTES


class StoreBlob(Message, frozen=True):
    digest: Hash
    data: bytes
    ttl_ms: Uint


class ForwardBlob(Message, frozen=True):
    """Makes a cache send a stored blob on each of these streams that is open."""

    digest: Hash
    tokens: tuple[bytes, ...]


class CacheMiss(Message, frozen=True):
    """Some caches of a reference failed, or timed out."""

    digest: Hash
    # Into the reference's `cache_indices`.
    stripe_indices: Annotated[tuple[Uint, ...], Meta(max_length=MAX_STRIPE_COUNT)] = (0,)


class Echo(Message, frozen=True):
    """A node returns it at once. The round trip measures the queue of the gateway's uplink."""

    backlog_ms: Duration = 0.0  # The node's, as in an Acknowledgement.


class FetchModel(Message, frozen=True):
    model_id: Hash
    offset: Uint
    allows_cache: bool = False


class ModelChunk(Message, frozen=True):
    """A chunk shorter than MODEL_CHUNK_SIZE_BYTES is the last. A missing model is empty."""

    data: bytes
    reference: BlobReference | None = None  # Replaces `data`.


class Ready(Message, frozen=True):
    """Lists the models that passed the node's known-answer check."""

    model_ids: Annotated[tuple[Hash, ...], Meta(max_length=MAX_MODEL_COUNT)]
    # For each of them, in the units of `venire.protocol.task_cost`.
    macs_per_ms: Annotated[tuple[Speed, ...], Meta(max_length=MAX_MODEL_COUNT)] = ()


class MembershipUpdate(Message, frozen=True):
    status: NodeStatus
    reason: str = ""
    return_time_ms: Uint = 0  # When a suspension ends, in log time.
    use_count: Uint = 0  # What a `Rejoin` or a `Depart` must sign.
    # Shows which gateways form the node's majority. See `venire.protocol.policy_proof`.
    policy_proof: bytes = b""
    # The `keys_by_index` of that proof's epoch, if the status is final and a `Depart` needs them.
    roster: tuple[bytes, ...] = ()
    # In a final status: what a later `Rejoin` must sign. `use_count` is then 0.
    next_use_count: Uint = 0


class Rejoin(Message, frozen=True):
    """Answers the status "joining" if a member has left with the node's invite before."""

    use_count: Uint
    use_signature: bls.Signature


class Depart(Message, frozen=True):
    leave: Leave
    needs_roster: bool = False  # Whether a majority has failed to confirm the departure in time.


class Task(Message, frozen=True, kw_only=True):
    """Asks a node to run and sign `segment_count` segments from `segment_index` on."""

    task_id: Uint
    sent_ms: float  # On the gateway's monotonic clock.
    ttl_ms: Uint  # A node declines a task that it cannot start within this time.
    model_id: Hash
    segment_index: SegmentIndex
    draw: Draw | None  # None for a worker.
    keyed_salts: Annotated[
        tuple[KeyedSalt, ...], Meta(min_length=1, max_length=MAX_CERTIFIED_BATCH_SIZE)
    ]
    # One input of segment `input_segment_index` per request. The node first runs the segments
    # from there to `segment_index`.
    inputs: tuple[bytes, ...]
    input_segment_index: SegmentIndex = 0
    segment_count: Annotated[int, Meta(ge=1, le=SEGMENT_COUNT)] = 1
    # Whether a worker returns the outputs of every segment that it signs, or only of the last.
    returns_inner_outputs: bool = False
    is_background: bool = False  # Other tasks may overtake it for longer.
    # A node declines a task that it does not expect to finish this long after `sent_ms`. 0 means
    # that there is no such deadline, and that the node sends no Acknowledgement.
    deadline_ms: Uint = 0
    # A node sends no Acknowledgement while it expects to reply within this time of the arrival.
    acknowledgement_threshold_ms: Uint = 0
    # If there are sizes, `inputs` is empty, and this is one Zstandard frame of their concatenation.
    input_sizes: Annotated[tuple[InputSize, ...], Meta(max_length=MAX_CERTIFIED_BATCH_SIZE)] = ()
    compressed_inputs: bytes = b""
    # Per request, the estimated cost of one segment. If it is empty, the inputs' sizes give that.
    segment_macs: Annotated[tuple[Uint, ...], Meta(max_length=MAX_CERTIFIED_BATCH_SIZE)] = ()
    is_rice_coded: bool = False  # Whether `compressed_inputs` is a Rice code instead.

    def list_input_sizes(self) -> tuple[int, ...]:
        return self.input_sizes or tuple(map(len, self.inputs))


class CompressedTask(Message, frozen=True):
    """How a gateway of link version 3 sends a task."""

    data: bytes  # One Zstandard frame of an encoded Task, with its content size.


class CachedTask(Message, frozen=True):
    """The blob holds an encoded Task. The other fields replace those of that Task."""

    task_id: Uint
    sent_ms: float
    ttl_ms: Uint
    draw: Draw | None
    reference: BlobReference
    deadline_ms: Uint = 0
    acknowledgement_threshold_ms: Uint = 0
    is_compressed: bool = True  # Whether the blob is a CompressedTask's `data`, as in version 3.


class CancelTask(Message, frozen=True):
    """The node drops the task at its next step, and sends nothing more about it."""

    task_id: Uint


class FetchTask(Message, frozen=True):
    """No cache delivered the blob of this CachedTask."""

    task_id: Uint


class Acknowledgement(Message, frozen=True):
    """The node has queued the task. The times count from when it sent this message."""

    task_id: Uint
    finish_ms: Duration  # When it expects to reply, unless another task overtakes this one.
    promise_ms: Duration  # When it replies at the latest, whatever else arrives.
    duration_ms: Duration  # How long the task runs, without waiting.
    backlog_ms: Duration  # When it expects to have finished the tasks of all gateways.


class Claim(Message, frozen=True):
    task_id: Uint
    outputs: bytes  # Concatenated in order of segment, and then of request.
    signature: bls.Signature
    # Required if the worker computed its segment's inputs from texts.
    input_root: Hash | None = None
    is_compressed: bool = False  # If so, `outputs` is one Zstandard frame with its content size.
    # Empty if all outputs have one size.
    output_sizes: Annotated[
        tuple[Uint, ...], Meta(max_length=SEGMENT_COUNT * MAX_CERTIFIED_BATCH_SIZE)
    ] = ()
    # The output root and the worker signature of each segment before the last.
    inner_roots: InnerRoots = ()
    inner_signatures: Annotated[tuple[bls.Signature, ...], Meta(max_length=SEGMENT_COUNT - 1)] = ()
    duration_ms: Duration = 0.0  # As in an Acknowledgement, but measured.
    backlog_ms: Duration = 0.0


class Vote(Message, frozen=True):
    task_id: Uint
    output_root: Hash
    signature: bls.UncompressedSignature
    inner_roots: InnerRoots = ()  # The output root of each segment before the last.
    duration_ms: Duration = 0.0  # As in an Acknowledgement, but measured.
    backlog_ms: Duration = 0.0


class Decline(Message, frozen=True):
    """The task expired or would miss its deadline, or the node has no capacity for it."""

    task_id: Uint
    duration_ms: Duration = 0.0  # As in an Acknowledgement, or 0 if the node has no estimate.
    backlog_ms: Duration = 0.0


TaskReply: TypeAlias = Claim | Vote | Decline
DeliveryMessage: TypeAlias = FetchModel | FetchTask | CacheMiss | Echo
GatewayMessage: TypeAlias = (
    Challenge
    | Directory
    | ModelChunk
    | MembershipUpdate
    | Task
    | CompressedTask
    | CachedTask
    | CancelTask
    | CacheList
    | ConnectCaches
    | Revocations
    | StoreBlob
    | ForwardBlob
    | Echo
)
NodeMessage: TypeAlias = (
    Hello | DeliveryMessage | Ready | Rejoin | Depart | TaskReply | Acknowledgement
)

"""Messages between a gateway and a node.

    gateway: Challenge      node: Hello
    gateway: Directory      node: FetchModel (answered by ModelChunk) for each missing model, Ready
    gateway: MembershipUpdate, whenever the node's membership changes
    gateway: Task           node: Claim as a worker, Vote as a checker, or Decline

A receiver ignores trailing fields that it does not know, so a later release can append some.
"""

from typing import Annotated, Final, Literal, TypeAlias

from msgspec import Meta, Struct

from venire.protocol import bls
from venire.protocol.encoding import Hash, Name, Uint, hash_fields
from venire.protocol.entries import Join, Leave
from venire.protocol.evidence import Draw, SegmentIndex
from venire.protocol.limits import (
    MAX_BATCH_SIZE,
    MAX_BATCH_TEXT_SIZE_BYTES,
    MAX_GATEWAY_COUNT,
    MAX_MODEL_COUNT,
)

# The inputs of a full batch, 128 bytes per request for keys and salts, and the other fields.
MAX_MESSAGE_SIZE_BYTES: Final = MAX_BATCH_TEXT_SIZE_BYTES + 128 * MAX_BATCH_SIZE + 1024
MODEL_CHUNK_SIZE_BYTES: Final = 256 * 1024

KeyedSalt: TypeAlias = Annotated[bytes, Meta(min_length=64, max_length=64)]
NodeStatus: TypeAlias = Literal["joining", "active", "suspended", "left", "evicted", "rejected"]
FINAL_STATUSES: Final = ("left", "evicted", "rejected")


class Message(Struct, frozen=True, array_like=True, tag=True, gc=False):
    pass


class Challenge(Message, frozen=True):
    version: Literal[1]
    nonce: Hash
    sent_ms: float  # On the gateway's monotonic clock.

    def compute_message(self, network_id: bytes, gateway_name: str) -> bytes:
        return hash_fields("challenge", network_id, gateway_name, self.nonce)


class Hello(Message, frozen=True):
    join: Join
    signature: bls.Signature


class Directory(Message, frozen=True):
    model_ids: Annotated[tuple[Hash, ...], Meta(max_length=MAX_MODEL_COUNT)]
    gateways: Annotated[dict[Name, str], Meta(max_length=MAX_GATEWAY_COUNT)]


class FetchModel(Message, frozen=True):
    model_id: Hash
    offset: Uint


class ModelChunk(Message, frozen=True):
    """A chunk shorter than MODEL_CHUNK_SIZE_BYTES is the last. A missing model is empty."""

    data: bytes


class Ready(Message, frozen=True):
    """Lists the models that passed the node's known-answer check."""

    model_ids: Annotated[tuple[Hash, ...], Meta(max_length=MAX_MODEL_COUNT)]


class MembershipUpdate(Message, frozen=True):
    status: NodeStatus
    reason: str = ""
    return_time_ms: Uint = 0  # When a suspension ends, in log time.


class Depart(Message, frozen=True):
    leave: Leave


class Task(Message, frozen=True, kw_only=True):
    task_id: Uint
    sent_ms: float  # On the gateway's monotonic clock.
    ttl_ms: Uint
    model_id: Hash
    segment_index: SegmentIndex
    draw: Draw | None  # None for a worker.
    keyed_salts: Annotated[tuple[KeyedSalt, ...], Meta(min_length=1, max_length=MAX_BATCH_SIZE)]
    # Texts for segment 0, and concatenated activations for the others. A worker of a later
    # segment may also get texts, and then runs the earlier segments first.
    inputs: tuple[bytes, ...] | bytes


class CompressedTask(Message, frozen=True):
    data: bytes  # One Zstandard frame of an encoded Task, with its content size.


class Claim(Message, frozen=True):
    task_id: Uint
    outputs: bytes
    signature: bls.Signature
    # Required if the worker computed its segment's inputs from texts.
    input_root: Hash | None = None
    is_compressed: bool = False  # If so, `outputs` is one Zstandard frame with its content size.


class Vote(Message, frozen=True):
    task_id: Uint
    output_root: Hash
    signature: bls.UncompressedSignature


class Decline(Message, frozen=True):
    """The task expired, or the node reached its CPU cap."""

    task_id: Uint


TaskReply: TypeAlias = Claim | Vote | Decline
GatewayMessage: TypeAlias = Challenge | Directory | ModelChunk | MembershipUpdate | CompressedTask
NodeMessage: TypeAlias = Hello | FetchModel | Ready | Depart | TaskReply

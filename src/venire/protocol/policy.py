"""The operator's policy, and the genesis file that anchors trust in a network."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from venire.protocol import bls
from venire.protocol.encoding import Hash, Name, Record, Uint, hash_fields
from venire.protocol.errors import VerificationError
from venire.protocol.limits import (
    MAX_COMMITS_PER_SECOND,
    MAX_GATEWAY_COUNT,
    MAX_MODEL_COUNT,
    MAX_SIGNER_COUNT,
)
from venire.protocol.manifest import ModelManifest
from venire.protocol.strict_json import decode_strict_json


class SignerSpec(Record, frozen=True):
    name: Name
    peer_address: str
    clock_key: Hash  # Ed25519
    share_key: bls.PublicKey


class GatewaySpec(Record, frozen=True):
    name: Name
    peer_address: str
    node_address: str


class Policy(Record, frozen=True, kw_only=True):
    # 0 at genesis. A change must carry the next number, so it cannot be replayed.
    sequence: Uint
    # New requests are bound to the first model.
    models: Annotated[tuple[ModelManifest, ...], Meta(min_length=1, max_length=MAX_MODEL_COUNT)]
    planned_size: Annotated[int, Meta(ge=2, le=2**24)]
    max_commits_per_second: Annotated[int, Meta(ge=1, le=MAX_COMMITS_PER_SECOND)] = (
        MAX_COMMITS_PER_SECOND
    )
    epoch_duration_ms: Annotated[int, Meta(ge=200, le=60_000)] = 2_000
    # Replicas delete the texts and outputs of rounds up to and including this one.
    pruned_round: Uint = 0
    signers: Annotated[tuple[SignerSpec, ...], Meta(min_length=1, max_length=MAX_SIGNER_COUNT)]
    gateways: Annotated[tuple[GatewaySpec, ...], Meta(min_length=1, max_length=MAX_GATEWAY_COUNT)]

    def __post_init__(self) -> None:
        names = [spec.name for spec in self.signers] + [spec.name for spec in self.gateways]
        if len(set(names)) != len(names):
            raise ValueError(f"signer and gateway names must be distinct, got {names}")
        if len({spec.clock_key for spec in self.signers}) != len(self.signers):
            raise ValueError("each signer must have its own clock_key")

    def compute_hash(self) -> bytes:
        return hash_fields("policy", self)


class Genesis(Record, frozen=True, kw_only=True):
    version: Literal[1]
    beacon_key: bls.PublicKey
    operator_key: Hash  # Ed25519
    policy: Policy

    def compute_network_id(self) -> bytes:
        return hash_fields("genesis", self)


def decode_genesis(data: bytes) -> Genesis:
    try:
        return decode_strict_json(data.decode("utf-8-sig"), type=Genesis)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise VerificationError(f"invalid genesis file: {error}") from error

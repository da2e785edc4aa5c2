"""The operator's policy, and the genesis file that anchors trust in a network."""

from typing import Annotated, Final, Literal

import msgspec
from msgspec import Meta, field

from venire.protocol import bls
from venire.protocol.encoding import Hash, Name, Record, Uint, hash_fields, is_extended
from venire.protocol.errors import UnsupportedRulesError, VerificationError
from venire.protocol.limits import (
    MAX_CACHE_COUNT,
    MAX_COMMITS_PER_SECOND,
    MAX_GATEWAY_COUNT,
    MAX_MODEL_COUNT,
    MAX_REFERENCE_SIZE,
    MAX_SIGNER_COUNT,
    RULES_VERSION,
    SEGMENT_COUNT,
)
from venire.protocol.manifest import ModelManifest, Version3ModelProfile
from venire.protocol.strict_json import decode_strict_json

# In a request, it stands for the tenant's default model, unless the policy gives a model this name.
DEFAULT_MODEL_ALIAS: Final = "venire"


class SignerSpec(Record, frozen=True):
    name: Name
    peer_address: str
    clock_key: Hash  # Ed25519
    share_key: bls.PublicKey


class GatewaySpec(Record, frozen=True, omit_defaults=True):
    name: Name
    peer_address: str
    node_address: str
    has_ledger: bool = True  # False requires `rules_version` 2.


class ModelSettings(Record, frozen=True):
    model_id: Hash
    name: Name | None = None
    segments_per_committee: Literal[1, 2, 3, 6] = 1


class _BasePolicy(Record, frozen=True, kw_only=True, omit_defaults=True):
    """The fields up to rules version 3."""

    # 0 at genesis. A change must carry the next number, so it cannot be replayed.
    sequence: Uint
    # The first model is the default.
    models: Annotated[tuple[ModelManifest, ...], Meta(min_length=1, max_length=MAX_MODEL_COUNT)]
    planned_size: Annotated[int, Meta(ge=2, le=MAX_REFERENCE_SIZE)]
    max_commits_per_second: Annotated[int, Meta(ge=1, le=MAX_COMMITS_PER_SECOND)] = field(
        default_factory=lambda: MAX_COMMITS_PER_SECOND
    )
    epoch_duration_ms: Annotated[int, Meta(ge=200, le=60_000)] = field(
        default_factory=lambda: 2_000
    )
    # Replicas delete the texts and outputs of rounds up to and including this one.
    pruned_round: Uint = field(default_factory=int)
    signers: Annotated[tuple[SignerSpec, ...], Meta(min_length=1, max_length=MAX_SIGNER_COUNT)]
    gateways: Annotated[tuple[GatewaySpec, ...], Meta(min_length=1, max_length=MAX_GATEWAY_COUNT)]
    # The fields from here on require `rules_version` 2 or later.
    rules_version: Annotated[int, Meta(ge=1, lt=2**16)] = 1
    # A model without settings has no name and one committee per segment.
    model_settings: Annotated[tuple[ModelSettings, ...], Meta(max_length=MAX_MODEL_COUNT)] = ()
    # The base URLs of the activation caches.
    caches: Annotated[tuple[str, ...], Meta(max_length=MAX_CACHE_COUNT)] = ()
    operator_key: Hash | None = None  # Ed25519. It replaces the key in the genesis file.
    # The gateway secrets, encrypted to the listed gateways. The ledger only carries these two.
    sealed_secrets: Annotated[bytes, Meta(max_length=64 * 1024)] = b""
    secret_generation: Uint = 0

    def __post_init__(self) -> None:
        names = [spec.name for spec in self.signers] + [spec.name for spec in self.gateways]
        if len(set(names)) != len(names):
            raise ValueError(f"signer and gateway names must be distinct, got {names}")
        if len({spec.clock_key for spec in self.signers}) != len(self.signers):
            raise ValueError("each signer must have its own clock_key")
        if self.rules_version == 1 and is_extended(self):
            raise ValueError("the policy has a field or a model that requires rules_version 2")
        if self.rules_version < 4 and self.has_windowed_model():
            raise ValueError("a model with windows, spans or scores requires rules_version 4")
        if not self.list_ledger_gateways():
            raise ValueError("at least one gateway must have a ledger")
        model_keys = [settings.model_id.hex() for settings in self.model_settings]
        model_keys += [settings.name for settings in self.model_settings if settings.name]
        if len(set(model_keys)) != len(model_keys):
            raise ValueError("model_settings must have distinct model IDs and names")

    def compute_hash(self) -> bytes:
        return hash_fields("policy", self)

    def has_windowed_model(self) -> bool:
        return any(manifest.has_windows for manifest in self.models)

    def has_gateway(self, name: str | None) -> bool:
        return any(spec.name == name for spec in self.gateways)

    def list_ledger_gateways(self) -> list[GatewaySpec]:
        return [spec for spec in self.gateways if spec.has_ledger]

    def compute_commit_share(self) -> int:
        """Return the commits that one gateway may append per second of log time."""
        return max(self.max_commits_per_second // len(self.gateways), 1)

    def get_model_settings(self, model_id: bytes) -> ModelSettings:
        matches = (settings for settings in self.model_settings if settings.model_id == model_id)
        return next(matches, ModelSettings(model_id))

    def get_model_name(self, model_id: bytes) -> str | None:
        return self.get_model_settings(model_id).name

    def get_span(self, model_id: bytes) -> int:
        return self.get_model_settings(model_id).segments_per_committee

    def list_committee_segments(self, model_id: bytes) -> list[range]:
        """Return the indices of the segments that each committee of a batch runs."""
        span = self.get_span(model_id)
        return [range(start, start + span) for start in range(0, SEGMENT_COUNT, span)]


class Policy(_BasePolicy, frozen=True, kw_only=True):
    # From version 4, the log position of `pruned_round`, unless that was set earlier. A replica
    # that started from a checkpoint may lack the round.
    pruned_position: Uint = 0

    def __post_init__(self) -> None:
        _BasePolicy.__post_init__(self)
        if self.rules_version < 4 and self.pruned_position:
            raise ValueError("pruned_position requires rules_version 4")


class Version3ModelManifest(ModelManifest, frozen=True):
    profile: Version3ModelProfile | None = None  # type: ignore[assignment]

    @property
    def has_windows(self) -> bool:
        return False


class Version3Policy(_BasePolicy, frozen=True, kw_only=True):
    """Decodes exactly the policies that the release of rules version 3 decodes."""

    models: Annotated[
        tuple[Version3ModelManifest, ...], Meta(min_length=1, max_length=MAX_MODEL_COUNT)
    ]


class Genesis(Record, frozen=True, kw_only=True):
    version: Literal[1]
    beacon_key: bls.PublicKey
    operator_key: Hash  # Ed25519
    policy: Policy

    def compute_network_id(self) -> bytes:
        return hash_fields("genesis", self)


def check_rules_version(rules_version: int) -> None:
    if rules_version > RULES_VERSION:
        raise UnsupportedRulesError(rules_version)


def decode_genesis(data: bytes) -> Genesis:
    try:
        return decode_strict_json(data.decode("utf-8-sig"), type=Genesis)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise VerificationError(f"invalid genesis file: {error}") from error

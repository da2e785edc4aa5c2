"""Distributed key generation and resharing, without I/O.

In a new key, each participant deals a random secret and the key is their sum. In a resharing, at
least a threshold of the present signers deal their shares, and recipients interpolate them.
There is no complaint round: any invalid dealing aborts the ceremony.
"""

from collections.abc import Sequence
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta

from venire.deploy import sharing
from venire.deploy.errors import DeploymentError
from venire.deploy.sharing import Sharing
from venire.protocol import bls, ed25519
from venire.protocol.encoding import Hash, Name, Record, hash_fields
from venire.protocol.limits import MAX_SIGNER_COUNT
from venire.protocol.policy import SignerSpec
from venire.protocol.threshold import compute_lagrange_coefficient, compute_threshold


class InvalidDealingError(DeploymentError):
    def __init__(self, dealer_name: str, cause: str) -> None:
        super().__init__(f"the ceremony is aborted: the dealing of {dealer_name} {cause}")
        self.dealer_name = dealer_name


class Participant(Record, frozen=True, kw_only=True):
    name: Name
    peer_address: str
    clock_key: Hash
    # Used in one ceremony, so that its files reveal nothing once the private half is deleted.
    encryption_key: Hash

    def compute_hash(self) -> bytes:
        return hash_fields("dkg-participant", self)


class Announcement(Record, frozen=True, kw_only=True):
    version: Literal[1]
    participant: Participant
    signature: ed25519.Signature


class Resharing(Record, frozen=True, kw_only=True):
    beacon_key: bls.PublicKey
    signers: Annotated[tuple[SignerSpec, ...], Meta(min_length=1, max_length=MAX_SIGNER_COUNT)]
    dealer_names: tuple[Name, ...]


class Plan(Record, frozen=True, kw_only=True):
    version: Literal[1]
    announcements: Annotated[
        tuple[Announcement, ...], Meta(min_length=1, max_length=MAX_SIGNER_COUNT)
    ]
    resharing: Resharing | None

    def compute_hash(self) -> bytes:
        return hash_fields("dkg-plan", self)

    def list_participants(self) -> list[Participant]:
        return [announcement.participant for announcement in self.announcements]

    def list_dealers(self) -> Sequence[Participant | SignerSpec]:
        if self.resharing is None:
            return self.list_participants()
        return [spec for spec in self.resharing.signers if spec.name in self.resharing.dealer_names]


class Dealing(Record, frozen=True, kw_only=True):
    version: Literal[1]
    sharing: Sharing
    signature: ed25519.Signature


class Confirmation(Record, frozen=True, kw_only=True):
    version: Literal[1]
    # Both sign the transcript hash. The second proves that the participant holds its share.
    signature: ed25519.Signature
    share_signature: bls.Signature


class Transcript(NamedTuple):
    digest: bytes
    beacon_key: bytes
    signers: tuple[SignerSpec, ...]


def check_plan(plan: Plan) -> None:
    participants = plan.list_participants()
    for announcement, participant in zip(plan.announcements, participants, strict=True):
        is_signed = ed25519.verify_signature(
            participant.clock_key, participant.compute_hash(), announcement.signature
        )
        if not (is_signed and sharing.is_valid_encryption_key(participant.encryption_key)):
            raise DeploymentError(
                f"the announcement of {participant.name} has an invalid signature or key"
            )
    for field_name in Participant.__struct_fields__:
        if len({getattr(member, field_name) for member in participants}) < len(participants):
            raise DeploymentError(f"two participants announced the same {field_name}")
    if plan.resharing:
        names = {spec.name for spec in plan.resharing.signers}
        dealer_names, threshold = set(plan.resharing.dealer_names), compute_threshold(len(names))
        if not dealer_names <= names or len(dealer_names) < threshold:
            raise DeploymentError(
                f"the dealers {sorted(dealer_names)} must be at least {threshold} of the present "
                f"signers {sorted(names)}"
            )


def create_dealing(plan: Plan, dealer_name: str, secret: int, clock_secret: bytes) -> Dealing:
    keys = [participant.encryption_key for participant in plan.list_participants()]
    context = compute_context(plan, dealer_name)
    body = sharing.share_secret(
        secret, keys, threshold=compute_threshold(len(keys)), context=context
    )
    return sign_dealing(body, context=context, clock_secret=clock_secret)


def sign_dealing(body: Sharing, *, context: bytes, clock_secret: bytes) -> Dealing:
    signature = ed25519.sign_message(clock_secret, hash_fields("dkg-dealing", context, body))
    return Dealing(version=1, sharing=body, signature=signature)


def compute_context(plan: Plan, dealer_name: str) -> bytes:
    return hash_fields("dkg-context", plan.compute_hash(), dealer_name)


def build_transcript(plan: Plan, dealings: Sequence[Dealing]) -> Transcript:
    """Check the public part of `dealings`, which are in the order of `plan.list_dealers()`."""
    for dealer, dealing in zip(plan.list_dealers(), dealings, strict=True):
        _check_dealing(plan, dealer, dealing)
    weights = _compute_weights(plan)
    commitments = [
        bls.combine_keys(zip(column, weights, strict=True))
        for column in zip(*(dealing.sharing.commitments for dealing in dealings), strict=True)
    ]
    if plan.resharing and commitments[0] != plan.resharing.beacon_key:
        raise DeploymentError("the share keys in the plan do not interpolate to its beacon_key")
    signers = tuple(
        SignerSpec(
            participant.name,
            participant.peer_address,
            participant.clock_key,
            sharing.derive_share_key(commitments, index),
        )
        for index, participant in enumerate(plan.list_participants())
    )
    return Transcript(hash_fields("dkg-transcript", plan, *dealings), commitments[0], signers)


def compute_share(
    plan: Plan, dealings: Sequence[Dealing], recipient_index: int, decryption_key: bytes
) -> int:
    """Return the recipient's share. `dealings` must have passed `build_transcript`."""
    total = 0
    for dealer, dealing, weight in zip(
        plan.list_dealers(), dealings, _compute_weights(plan), strict=True
    ):
        context = compute_context(plan, dealer.name)
        share = sharing.decrypt_share(
            dealing.sharing, recipient_index, decryption_key=decryption_key, context=context
        )
        if share is None:
            recipient_name = plan.list_participants()[recipient_index].name
            raise InvalidDealingError(dealer.name, f"has an invalid share for {recipient_name}")
        total += weight * share
    return total % bls.GROUP_ORDER


def _check_dealing(plan: Plan, dealer: Participant | SignerSpec, dealing: Dealing) -> None:
    body, context = dealing.sharing, compute_context(plan, dealer.name)
    message = hash_fields("dkg-dealing", context, body)
    if not ed25519.verify_signature(dealer.clock_key, message, dealing.signature):
        raise InvalidDealingError(dealer.name, "is altered or belongs to another plan")
    sizes = len(body.commitments), len(body.encrypted_shares)
    expected_sizes = compute_threshold(len(plan.announcements)), len(plan.announcements)
    if sizes != expected_sizes:
        cause = f"has {sizes} commitments and shares, expected {expected_sizes}"
        raise InvalidDealingError(dealer.name, cause)
    if not sharing.verify_proof(body, context):
        raise InvalidDealingError(dealer.name, "has an invalid commitment or proof of knowledge")
    if isinstance(dealer, SignerSpec) and body.commitments[0] != dealer.share_key:
        raise InvalidDealingError(dealer.name, "deals another secret than its present share")


def _compute_weights(plan: Plan) -> list[int]:
    if plan.resharing is None:
        return [1] * len(plan.announcements)
    indices = [plan.resharing.signers.index(dealer) for dealer in plan.list_dealers()]
    return [compute_lagrange_coefficient(index, indices) for index in indices]

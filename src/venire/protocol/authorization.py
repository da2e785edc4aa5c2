"""Signing and verification of the entries that carry an operator's, signer's or node's consent."""

from venire.protocol import bls, ed25519
from venire.protocol.encoding import hash_fields
from venire.protocol.entries import (
    ChangePolicy,
    ClockReading,
    Evict,
    Invite,
    Join,
    Leave,
    Revoke,
    Tick,
)
from venire.protocol.policy import Policy


def sign_invite(
    invite_key: bytes, *, expiry_ms: int, network_id: bytes, operator_secret: bytes
) -> Invite:
    message = hash_fields("invite", network_id, invite_key, expiry_ms)
    return Invite(invite_key, expiry_ms, ed25519.sign_message(operator_secret, message))


def sign_join(secret_key: int, invite: Invite, *, network_id: bytes, invite_secret: bytes) -> Join:
    public_key = bls.derive_public_key(secret_key)
    return Join(
        public_key=public_key,
        possession_proof=bls.prove_possession(secret_key),
        invite=invite,
        signature=ed25519.sign_message(invite_secret, hash_fields("join", network_id, public_key)),
    )


def sign_leave(secret_key: int, *, network_id: bytes) -> Leave:
    public_key = bls.derive_public_key(secret_key)
    message = hash_fields("leave", network_id, public_key)
    return Leave(public_key, bls.sign_message(secret_key, message))


def sign_revocation(invite_key: bytes, *, network_id: bytes, operator_secret: bytes) -> Revoke:
    message = hash_fields("revoke", network_id, invite_key)
    return Revoke(invite_key, ed25519.sign_message(operator_secret, message))


def sign_policy(policy: Policy, *, network_id: bytes, operator_secret: bytes) -> ChangePolicy:
    message = hash_fields("change-policy", network_id, policy)
    return ChangePolicy(policy, ed25519.sign_message(operator_secret, message))


def sign_tick(reading: ClockReading, *, network_id: bytes, clock_secret: bytes) -> Tick:
    signature = ed25519.sign_message(clock_secret, reading.compute_message(network_id))
    return Tick(ed25519.derive_public_key(clock_secret), reading, signature)


def verify_entry_signatures(
    entry: Tick | Join | Leave | Revoke | Evict | ChangePolicy,
    network_id: bytes,
    operator_key: bytes,
) -> bool:
    match entry:
        case Tick():
            message = entry.reading.compute_message(network_id)
            return ed25519.verify_signature(entry.clock_key, message, entry.signature)
        case Join(invite=invite):
            permission = hash_fields("invite", network_id, invite.invite_key, invite.expiry_ms)
            message = hash_fields("join", network_id, entry.public_key)
            return (
                ed25519.verify_signature(operator_key, permission, invite.signature)
                and ed25519.verify_signature(invite.invite_key, message, entry.signature)
                and bls.verify_possession(entry.public_key, entry.possession_proof)
            )
        case Leave():
            message = hash_fields("leave", network_id, entry.public_key)
            return bls.verify_signature(entry.public_key, message, entry.signature)
        case Revoke():
            message = hash_fields("revoke", network_id, entry.invite_key)
            return ed25519.verify_signature(operator_key, message, entry.signature)
        case Evict():
            message = entry.execution.compute_message(network_id, entry.draw)
            return bls.verify_signature(entry.public_key, message, entry.signature)
        case ChangePolicy():
            message = hash_fields("change-policy", network_id, entry.policy)
            return ed25519.verify_signature(operator_key, message, entry.signature)

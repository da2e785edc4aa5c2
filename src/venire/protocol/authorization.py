"""Signing and verification of the entries that carry an operator's, signer's or node's consent."""

from collections.abc import Sequence
from typing import TypeAlias

from msgspec.structs import replace

from venire.protocol import bls, ed25519
from venire.protocol.encoding import hash_fields, list_hashed_fields
from venire.protocol.entries import (
    ChangePolicy,
    ChangeTenants,
    ClockReading,
    Evict,
    Invite,
    Issue,
    Join,
    Leave,
    Revoke,
    Tick,
    hash_payload,
)
from venire.protocol.policy import Policy

SignedEntry: TypeAlias = Tick | Join | Leave | Revoke | Evict | ChangePolicy | ChangeTenants | Issue


def sign_invite(
    invite_key: bytes,
    *,
    expiry_ms: int,
    network_id: bytes,
    operator_secret: bytes,
    replaced_key: bytes | None = None,
    group_keys: tuple[bytes, ...] = (),
) -> Invite:
    invite = Invite(invite_key, expiry_ms, b"", replaced_key, group_keys)
    message = _compute_invite_message(invite, network_id)
    return replace(invite, signature=ed25519.sign_message(operator_secret, message))


def sign_issue(invites: Sequence[Invite], *, network_id: bytes, operator_secret: bytes) -> Issue:
    """`invites` have one expiry time."""
    entry = Issue(
        invite_keys=tuple(invite.invite_key for invite in invites),
        replaced_keys=tuple(invite.replaced_key for invite in invites if invite.replaced_key),
        expiry_ms=invites[0].expiry_ms,
        signature=b"",
    )
    message = _compute_issue_message(entry, network_id)
    return replace(entry, signature=ed25519.sign_message(operator_secret, message))


def sign_join(secret_key: int, invite: Invite, *, network_id: bytes, invite_secret: bytes) -> Join:
    public_key = bls.derive_public_key(secret_key)
    return Join(
        public_key=public_key,
        possession_proof=bls.prove_possession(secret_key),
        invite=invite,
        signature=ed25519.sign_message(invite_secret, hash_fields("join", network_id, public_key)),
    )


def sign_rejoin(secret_key: int, join: Join, *, network_id: bytes, use_count: int) -> Join:
    """Return `join` for an invite with which members have left `use_count` times."""
    message = hash_fields("rejoin", network_id, join.invite.invite_key, use_count)
    return replace(join, use_count=use_count, use_signature=bls.sign_message(secret_key, message))


def sign_leave(secret_key: int, *, network_id: bytes, use_count: int = 0) -> Leave:
    entry = Leave(bls.derive_public_key(secret_key), b"", use_count)
    message = _compute_leave_message(entry, network_id)
    return replace(entry, signature=bls.sign_message(secret_key, message))


def sign_revocation(invite_key: bytes, *, network_id: bytes, operator_secret: bytes) -> Revoke:
    message = hash_fields("revoke", network_id, invite_key)
    return Revoke(invite_key, ed25519.sign_message(operator_secret, message))


def sign_policy(policy: Policy, *, network_id: bytes, operator_secret: bytes) -> ChangePolicy:
    message = hash_fields("change-policy", network_id, policy)
    return ChangePolicy(policy, ed25519.sign_message(operator_secret, message))


def sign_tenants(
    value: bytes,
    previous: ChangeTenants | None,
    *,
    network_id: bytes,
    operator_secret: bytes,
    voided_keys: tuple[bytes, ...] = (),
) -> ChangeTenants:
    previous_hash = hash_payload(previous.encode() if previous else b"")
    entry = ChangeTenants(
        previous_hash=previous_hash, value=value, signature=b"", voided_keys=voided_keys
    )
    message = _compute_tenants_message(entry, network_id)
    return replace(entry, signature=ed25519.sign_message(operator_secret, message))


def sign_tick(reading: ClockReading, *, network_id: bytes, clock_secret: bytes) -> Tick:
    signature = ed25519.sign_message(clock_secret, reading.compute_message(network_id))
    return Tick(ed25519.derive_public_key(clock_secret), reading, signature)


def verify_entry_signatures(entry: SignedEntry, network_id: bytes, operator_key: bytes) -> bool:
    match entry:
        case Tick():
            message = entry.reading.compute_message(network_id)
            return ed25519.verify_signature(entry.clock_key, message, entry.signature)
        case Join(invite=invite):
            message = _compute_invite_message(invite, network_id)
            is_permitted = ed25519.verify_signature(operator_key, message, invite.signature)
            return is_permitted and verify_holder_signatures(entry, network_id)
        case Issue():
            message = _compute_issue_message(entry, network_id)
            return ed25519.verify_signature(operator_key, message, entry.signature)
        case Leave():
            message = _compute_leave_message(entry, network_id)
            return bls.verify_signature(entry.public_key, message, entry.signature)
        case Revoke():
            message = hash_fields("revoke", network_id, entry.invite_key)
            return ed25519.verify_signature(operator_key, message, entry.signature)
        case Evict():
            message = entry.execution.compute_message(network_id, entry.draw)
            return bls.verify_signature(entry.public_key, message, entry.signature)
        case ChangeTenants():
            message = _compute_tenants_message(entry, network_id)
            return ed25519.verify_signature(operator_key, message, entry.signature)
        case ChangePolicy():
            message = hash_fields("change-policy", network_id, entry.policy)
            return ed25519.verify_signature(operator_key, message, entry.signature)


def verify_holder_signatures(entry: Join, network_id: bytes) -> bool:
    """Verify all but the operator's signature, which an invite with an index no longer needs."""
    invite_key, public_key = entry.invite.invite_key, entry.public_key
    join_message = hash_fields("join", network_id, public_key)
    use_message = hash_fields("rejoin", network_id, invite_key, entry.use_count)
    return (
        ed25519.verify_signature(invite_key, join_message, entry.signature)
        and bls.verify_possession(public_key, entry.possession_proof)
        and (
            entry.use_count == 0
            or bls.verify_signature(public_key, use_message, entry.use_signature or b"")
        )
    )


def _compute_invite_message(invite: Invite, network_id: bytes) -> bytes:
    _, _, _, *extension = list_hashed_fields(invite)
    return hash_fields("invite", network_id, invite.invite_key, invite.expiry_ms, *extension)


def _compute_issue_message(entry: Issue, network_id: bytes) -> bytes:
    return hash_fields("issue", network_id, entry.invite_keys, entry.replaced_keys, entry.expiry_ms)


def _compute_tenants_message(entry: ChangeTenants, network_id: bytes) -> bytes:
    extension = (entry.voided_keys,) if entry.voided_keys else ()
    return hash_fields("change-tenants", network_id, entry.previous_hash, entry.value, *extension)


def _compute_leave_message(entry: Leave, network_id: bytes) -> bytes:
    extension = (entry.use_count,) if entry.use_count else ()
    return hash_fields("leave", network_id, entry.public_key, *extension)

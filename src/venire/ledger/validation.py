"""Decides whether an entry is valid in a ledger's present state.

State conditions are checked here. Quorums and signatures are checks that are returned as values,
so that a signer can run them in other processes while it applies earlier entries.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from venire.ledger.ledger import Ledger
from venire.ledger.schema import TENANTS_RECORD_KEY
from venire.protocol import bls, entries, limits
from venire.protocol.authorization import (
    SignedEntry,
    verify_entry_signatures,
    verify_holder_signatures,
)
from venire.protocol.epochs import Epoch
from venire.protocol.errors import VerificationError
from venire.protocol.evidence import Evidence, resolve_statements, resolve_workers
from venire.protocol.header import Header, SignedHeader
from venire.protocol.merkle import is_valid_path
from venire.protocol.policy import Policy
from venire.protocol.requests import compute_settled_leaf
from venire.protocol.threshold import are_shares_of_key


class SignatureCheck(NamedTuple):
    """A call of a pure function. Equal checks have equal results."""

    function: Callable[..., bool]
    arguments: tuple[Any, ...]


@dataclass(frozen=True, slots=True)
class _Draw:
    signed: SignedHeader
    # A stored signature was verified when it arrived. That changes no verdict, so a check that
    # started before its arrival is not repeated.
    is_stored: bool = field(compare=False)


def list_signature_checks(ledger: Ledger, entry: entries.Entry) -> list[SignatureCheck] | None:
    """Return the checks that `entry` must pass, or None if it is invalid whatever they give."""
    membership, policy = ledger.membership, ledger.membership.epoch.policy
    if not is_of_current_rules(ledger, entry):
        return None
    match entry:
        case entries.Settle():
            return _list_settle_checks(ledger, entry)
        case entries.Accept():
            pending_count = ledger.requests.gateway_pending_counts[entry.gateway]
            is_full = policy.rules_version > 1 and pending_count >= limits.MAX_PENDING_PER_GATEWAY
            return [] if not is_full and ledger.voids.can_bind(entry) else None
        case entries.Sync():
            return []
        case entries.Commit():
            return [] if _can_commit(ledger, entry) else None
        case (
            entries.ReportAbsence()
            | entries.Ban()
            | entries.Erase()
            | entries.Reseal()
            | entries.Void()
        ):
            return [] if policy.has_gateway(entry.gateway) else None
        case entries.PutRecord():
            return [] if _can_put_record(ledger, entry) else None
        case entries.Malformed():
            return None
        case entries.Tick():
            is_allowed = _is_new_reading(ledger, entry)
        case entries.Join():
            is_allowed = membership.can_join(entry, ledger.time_ms)
        case entries.Leave():
            is_allowed = membership.can_leave(entry)
        case entries.Issue():
            is_allowed = membership.find_issue_error(entry, ledger.time_ms) is None
        case entries.Revoke():
            is_allowed = ledger.tables.spent_invites.get(entry.invite_key) != b""
        case entries.EvictProven():
            if not (
                membership.can_evict(entry.public_key) and _is_proven_settlement(ledger, entry)
            ):
                return None
            arguments = (
                ledger.genesis.beacon_key,
                entry.outcome.header.compute_hash(),
                entry.outcome.signature,
            )
            beacon_check = SignatureCheck(bls.verify_signature, arguments)
            return [build_signature_check(ledger, entry), beacon_check]
        case entries.Evict():
            is_allowed = membership.can_evict(entry.public_key) and _is_contradicted(ledger, entry)
        case entries.ChangeTenants():
            stored = ledger.tables.records.rows.get(TENANTS_RECORD_KEY)
            is_allowed = entry.previous_hash == entries.hash_payload(
                stored.value if stored else b""
            )
        case entries.ChangePolicy():
            is_allowed = find_policy_error(ledger, entry.policy) is None
    return [build_signature_check(ledger, entry)] if is_allowed else None


def is_of_current_rules(ledger: Ledger, entry: entries.Entry) -> bool:
    if ledger.header.rules_version < entries.get_first_version(entry):
        return False
    if ledger.header.rules_version >= 4 and not isinstance(entry, entries.Version4Entry):
        if isinstance(entry, entries.Accept | entries.Settle):
            return bool(entry.items_hash) and _is_in_upgrade_grace(ledger)
        if isinstance(entry, entries.Evict):
            return False
    if ledger.header.rules_version > 1:
        return not isinstance(entry, entries.ReportAbsence | entries.Ban)
    return isinstance(entry, entries.ChangePolicy) or not entries.requires_version_2(entry)


def _is_in_upgrade_grace(ledger: Ledger) -> bool:
    start_time_ms = ledger.tables.get_version_4_state().start_time_ms
    return 0 < start_time_ms >= ledger.time_ms - limits.UPGRADE_GRACE_MS


def build_signature_check(ledger: Ledger, entry: SignedEntry) -> SignatureCheck:
    # An invite with an index stays valid when the operator key is rotated.
    if isinstance(entry, entries.Join) and entry.invite.invite_key in ledger.membership.invites:
        return SignatureCheck(verify_holder_signatures, (entry, ledger.network_id))
    arguments = (entry, ledger.network_id, ledger.get_operator_key())
    return SignatureCheck(verify_entry_signatures, arguments)


def find_policy_error(ledger: Ledger, policy: Policy) -> str | None:
    latest = ledger.membership.get_latest_policy()
    pruned_round = policy.pruned_round
    if policy.sequence != latest.sequence + 1:
        return f"the policy has sequence={policy.sequence}, expected {latest.sequence + 1}"
    if policy.rules_version < latest.rules_version:
        return f"rules_version={policy.rules_version} must be at least {latest.rules_version}"
    if latest.operator_key and not policy.operator_key:
        return "the policy omits operator_key, which would restore the key of the genesis file"
    share_keys = [signer.share_key for signer in policy.signers]
    if policy.signers != latest.signers and not are_shares_of_key(
        share_keys, ledger.genesis.beacon_key
    ):
        return "the signers' share keys, in this order, are not shares of the beacon key"
    if not latest.pruned_round <= pruned_round <= ledger.header.round:
        return f"{pruned_round=} must be between {latest.pruned_round} and {ledger.header.round}"
    position, end_position = policy.pruned_position, ledger.header.log_position
    if ledger.header.rules_version < 4:
        position = ledger.tables.rounds[pruned_round].header.log_position
    elif not latest.pruned_position <= position <= end_position:
        limits_text = f"{latest.pruned_position} and {end_position}"
        return f"pruned_position={position} must be between {limits_text}"
    elif (pruned_round == latest.pruned_round) != (position == latest.pruned_position):
        return f"{pruned_round=} and pruned_position={position} must change together"
    pending_position = ledger.requests.get_oldest_pending_position()
    if pending_position is not None and pending_position <= position:
        return f"{pruned_round=} would delete the text of a pending request"
    return None


def _can_put_record(ledger: Ledger, entry: entries.PutRecord) -> bool:
    records = ledger.tables.records.rows
    stored = records.get(entry.key)
    if (
        ledger.header.rules_version >= 3
        and stored
        and stored.gateway != entry.gateway
        and entry.key.startswith(entries.derive_owner_prefix(stored.gateway))
    ):
        return False
    other_size_bytes = sum(
        max(len(record.value), limits.MIN_SHARED_RECORD_SIZE_BYTES)
        for record in records.values()
        if record.gateway == entry.gateway and record is not stored
    )
    return (
        ledger.membership.epoch.policy.has_gateway(entry.gateway)
        and entry.version == (stored.version if stored else 0) + 1
        and other_size_bytes < limits.MAX_RECORD_BYTES_PER_GATEWAY
    )


def _can_commit(ledger: Ledger, entry: entries.Commit) -> bool:
    policy, counters = ledger.membership.epoch.policy, ledger.counters
    if policy.rules_version > 1:
        commit_count = ledger.tables.commit_counts.rows.get((entry.gateway or "").encode(), 0)
        if not policy.has_gateway(entry.gateway) or commit_count >= policy.compute_commit_share():
            return False
    return (
        ledger.membership.can_draw()
        and entry.commitment not in ledger.tables.open_commits.rows
        and counters.commits_this_second < policy.max_commits_per_second
    )


def _is_new_reading(ledger: Ledger, entry: entries.Tick) -> bool:
    signers = ledger.membership.epoch.policy.signers
    new, old = entry.reading, ledger.tables.clocks.rows.get(entry.clock_key)
    return any(signer.clock_key == entry.clock_key for signer in signers) and (
        old is None or (new.round, new.time_ms) > (old.round, old.time_ms)
    )


def _is_contradicted(ledger: Ledger, entry: entries.Evict) -> bool:
    logged = ledger.tables.entries.get(entry.settle_position)
    return (
        logged is not None
        and logged.is_valid
        and isinstance(logged.entry, entries.Settle)
        and logged.entry.evidence.contradicts(entry.execution)
    )


def _is_proven_settlement(ledger: Ledger, entry: entries.EvictProven) -> bool:
    """Check all but the signatures. `settle_position` is only a hint for readers."""
    outcome, evidence = entry.outcome, entry.evidence
    leaf = compute_settled_leaf(evidence_hash=evidence.compute_hash(), certified=entry.certified)
    root = outcome.header.outcomes_root
    return (
        outcome.header.network_id == ledger.network_id
        and is_valid_path(outcome.path, leaf=leaf, leaf_index=outcome.index, root=root)
        and evidence.contradicts(entry.execution)
    )


def find_open_draw(ledger: Ledger, evidence: Evidence) -> Header | None:
    """Return the header that drew the committees of `evidence`, if it can be settled now."""
    location = ledger.tables.open_commits.rows.get(evidence.compute_commitment())
    if (
        location is None
        or location.round > ledger.header.round
        or location.expiry_ms < ledger.time_ms
        or evidence.model_id not in ledger.membership.epoch.manifests
    ):
        return None
    return ledger.get_header(location.round)


def can_settle(
    ledger: Ledger, entry: entries.Settle | entries.RedactedSettle, draw: Header
) -> bool:
    """Return whether the present rules allow the form of `entry`, which `draw` has drawn."""
    if isinstance(entry, entries.RedactedSettle):
        if ledger.header.rules_version < 4:
            return not entry.evidence.is_summed()
        return entry.evidence.is_summed() or _is_in_upgrade_grace(ledger)
    if isinstance(entry, entries.Certify) and entry.draw_position != draw.log_position:
        return False
    return is_of_current_rules(ledger, entry)


def _list_settle_checks(ledger: Ledger, entry: entries.Settle) -> list[SignatureCheck] | None:
    evidence = entry.evidence
    header = find_open_draw(ledger, evidence)
    if header is None or not can_settle(ledger, entry, header):
        return None
    epoch = ledger.epochs.get_epoch(header.epoch)
    signed = SignedHeader(header, entry.randomness)
    draw = _Draw(signed, is_stored=ledger.tables.signatures.get(header.round) == entry.randomness)
    # Two checks run in parallel. One would save a tenth of their CPU time and double the wait.
    return [
        SignatureCheck(verify_committees, (evidence, signed, epoch)),
        SignatureCheck(_verify_opening, (entry, draw, ledger.genesis.beacon_key, epoch)),
    ]


def verify_committees(evidence: Evidence, draw_round: SignedHeader, epoch: Epoch) -> bool:
    """Check the span, the eligible set, the quorums and the committees' signatures."""
    try:
        # No process sees one `evidence` twice, and the cache would keep 64 epochs.
        statements = resolve_statements.__wrapped__(evidence, draw_round, epoch)
    except VerificationError:
        return False
    return bls.verify_statements(statements.committees)


def _verify_opening(entry: entries.Settle, draw: _Draw, beacon_key: bytes, epoch: Epoch) -> bool:
    header = draw.signed.header
    try:
        workers = resolve_workers(entry.evidence, header.network_id, epoch)
    except VerificationError:
        return False
    if not entry.has_matching_root():
        return False
    if draw.is_stored:
        return bls.verify_statements(workers)
    beacon = ((beacon_key,), header.compute_hash(), draw.signed.signature)
    return bls.verify_statements_and_signature(workers, beacon)

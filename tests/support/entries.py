"""Converts entries to the types that a header's rules version accepts."""

from msgspec.structs import asdict

from venire.protocol.certificate import Inclusion
from venire.protocol.entries import Accept, Bind, EvictProven, hash_payload
from venire.protocol.payloads import hash_items
from venire.protocol.requests import TENANT_TAG_SIZE_BYTES


def build_binding(header, payload, **fields):
    """Return an `Accept` or a `Bind` that names no tenant. `fields` are those of an `Accept`."""
    fields = {"payload_hash": hash_payload(payload), "items_hash": hash_items(payload), **fields}
    if header.rules_version < 4:
        return Accept(**fields)
    count = len(fields["request_keys"])
    return Bind(
        **fields,
        admitted_positions=(header.log_position,) * count,
        tenant_tags=bytes(TENANT_TAG_SIZE_BYTES * count),
        billing=b"",
    )


def prove_eviction(ledger, entry):
    """Return the `Evict` itself before version 4, or if its settlement has certified nothing."""
    position = entry.settle_position
    if ledger.header.rules_version < 4 or (logged := ledger.tables.entries.get(position)) is None:
        return entry
    states = map(ledger.requests.get_state, getattr(logged.entry, "request_keys", ()))
    state = next((item for item in states if getattr(item, "settle_position", 0) == position), None)
    if state is None:
        return entry
    path = ledger.get_outcome_tree(state.round).get_path(state.outcome_index)
    signature = ledger.tables.signatures[state.round]
    return EvictProven(
        **asdict(entry),
        evidence=logged.entry.evidence,
        certified=ledger.outcomes.read_certified_bitmap(state.round, position),
        outcome=Inclusion(ledger.get_header(state.round), signature, state.outcome_index, path),
    )


def build_pruning_fields(header):
    """Return the fields of a policy that prunes through the round of `header`."""
    position = header.log_position if header.rules_version >= 4 else 0
    return {"pruned_round": header.round, "pruned_position": position}

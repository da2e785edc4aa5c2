"""Which items of the payloads a replica keeps. No header depends on this.

An item is one request's text in an `Accept`, or its output in a `Settle`. It is dropped once its
request is erased, and at once if it is a copy that no request refers to. The dropped items are a
function of the ledger's state, so a catch-up may apply these steps after many rounds.
"""

from collections.abc import Mapping, Sequence
from functools import cache
from typing import NamedTuple

from venire.ledger.outcomes import OutcomeIndex
from venire.ledger.schema import TENANT_INDEX_CURSOR, Outcome, Tables
from venire.protocol.effects import Binding, OutcomeRun, collect_certified_masks, decode_effects
from venire.protocol.encoding import ZERO_HASH, hash_fields
from venire.protocol.entries import (
    Accept,
    Bind,
    Certify,
    Erase,
    ErasureTarget,
    LoggedEntry,
    Reseal,
    Settle,
    hash_payload,
)
from venire.protocol.payloads import decode_itemized_payload, decode_mask, encode_mask, hash_items


class PayloadChange(NamedTuple):
    """A valid entry that adds or drops items."""

    round: int
    position: int
    entry: Accept | Bind | Settle | Certify | Erase | Reseal  # A decoder needs each subclass.
    payload: bytes


def build_voided_change(round_number: int, binding: Binding) -> PayloadChange:
    """A void acts like an `Erase` that directly follows the `Bind`."""
    target = ErasureTarget(binding.position, encode_mask(binding.voided_mask))
    entry = Erase(gateway="void", nonce=ZERO_HASH, targets=(target,))  # It must decode.
    return PayloadChange(round_number, binding.position, entry, b"")


def compute_tenant_cursor_name(tenant_id: bytes) -> bytes:
    """Name the cursor that holds the log time before which a tenant's requests are erased."""
    return hash_fields("tenant-cursor", tenant_id)


def is_authentic_payload(logged: LoggedEntry, payload: bytes) -> bool:
    """Return whether `payload` is that of `logged`, less any number of its items."""
    entry = logged.entry
    if not (payload and logged.is_valid and isinstance(entry, Accept | Settle | Reseal)):
        return not payload
    return entry.payload_hash == hash_payload(payload) or b"" != entry.items_hash == hash_items(
        payload
    )


def get_absent_mask(entry: Accept | Settle | Reseal, payload: bytes) -> int:
    """Return the bit mask of the items that an authentic `payload` lacks."""
    itemized = decode_itemized_payload(payload) if entry.items_hash else None
    return itemized.erased_mask if itemized else 0 if payload else -1


class Erasures:
    def __init__(self, tables: Tables, outcomes: OutcomeIndex) -> None:
        self._tables = tables
        self._outcomes = outcomes
        self._has_buffered_deletions = False
        # Whether the files may hold deleted items. A crash can precede the purge.
        self.needs_purge = True

    def get_dropped_mask(self, position: int) -> int:
        return decode_mask(self._tables.dropped_items.get(position) or b"")

    def compute_used_masks(
        self,
        payload_changes: Sequence[PayloadChange],
        bindings: Sequence[Binding],
        runs: Sequence[OutcomeRun],
    ) -> dict[int, int]:
        """Return, by position, the items in use of the round that has just been applied."""
        masks = {change.position: 0 for change in payload_changes}
        masks |= {binding.position: binding.bound_mask for binding in bindings}
        get_dropped_mask = cache(self.get_dropped_mask)  # A batch may have a run per request.
        for position, index, settle_position, leaf_index, request_count in runs:
            if settle_position:
                # The round's own erasures are applied afterward.
                erased_mask = 0 if position in masks else get_dropped_mask(position) >> index
                masks[settle_position] |= ((1 << request_count) - 1 & ~erased_mask) << leaf_index
        return masks

    def apply_rounds(
        self,
        payload_changes: Sequence[PayloadChange],
        used_masks: Mapping[int, int],
        *,
        pruned_position: int,
    ) -> None:
        """Apply completed rounds of version 2. An entry without a used mask is looked up."""
        for round_number, position, entry, payload in payload_changes:
            if isinstance(entry, Erase):
                self.erase_targets(entry.targets, source=position)
            elif isinstance(entry, Reseal):
                if pruned_position < entry.position < position:
                    self._reseal_payload(entry, payload, source=position, round_number=round_number)
            elif position in used_masks:
                self._drop_items(position, entry, ~used_masks[position])
            else:
                self.drop_unused_items(position, round_number=round_number)

    def drop_pruned_outputs(self, round_number: int, *, pruned_position: int) -> None:
        """The output of a pruned request can be in a round that is not pruned."""
        runs = self._outcomes.list_round_runs(round_number)
        self._drop_outputs(
            collect_certified_masks(run for run in runs if run.accept_position <= pruned_position)
        )

    def _drop_outputs(self, leaf_masks: dict[int, int]) -> None:
        for position, mask in leaf_masks.items():
            settle = self._read_batch(position)
            assert settle is not None
            self._drop_items(position, settle, mask)

    def erase_targets(self, targets: Sequence[ErasureTarget], *, source: int) -> None:
        for target in targets:
            position = target.accept_position
            accept = self._read_batch(position)
            # During a catch-up, the store already holds entries that follow `source`.
            if not isinstance(accept, Accept) or position > source:
                continue
            mask = self._drop_items(position, accept, decode_mask(target.bitmap))
            self._drop_outputs(self._outcomes.find_leaves(position, mask))

    def drop_unused_items(
        self, position: int, *, round_number: int, pruned_position: int = 0
    ) -> None:
        """Examine the entry at `position`. `round_number` is its round, or that of its `Reseal`."""
        if (entry := self._read_batch(position)) is None:
            return
        header = self._tables.rounds[round_number].header
        if header.rules_version >= 4 and not self._tables.reseals.get(position):
            used_mask = self._read_used_mask(position, round_number, pruned_position)
        else:
            used_mask = self._look_up_used_mask(position, entry, pruned_position)
        self._drop_items(position, entry, ~used_mask)

    def _read_used_mask(self, position: int, round_number: int, pruned_position: int) -> int:
        effects, used_mask = decode_effects(self._tables.state_changes[round_number]), 0
        for binding in effects.bindings:
            if pruned_position < binding.position == position:
                return binding.bound_mask
        get_dropped_mask = cache(self.get_dropped_mask)
        for run in effects.outcome_runs:
            if run.settle_position == position and run.accept_position > pruned_position:
                erased_mask = get_dropped_mask(run.accept_position) >> run.accept_index
                used_mask |= ((1 << run.request_count) - 1 & ~erased_mask) << run.leaf_index
        return used_mask

    def _look_up_used_mask(
        self, position: int, entry: Accept | Settle, pruned_position: int
    ) -> int:
        used_mask, get_dropped_mask = 0, cache(self.get_dropped_mask)
        for index, state in enumerate(map(self._outcomes.get_state, entry.request_keys)):
            if state is None or state.accept_position <= pruned_position:
                continue
            locations = [(state.accept_position, state.accept_index)]
            if isinstance(state, Outcome):
                locations.append((state.settle_position or 0, state.leaf_index))
            is_erased = get_dropped_mask(state.accept_position) >> state.accept_index & 1
            used_mask |= ((position, index) in locations and not is_erased) << index
        return used_mask

    def _reseal_payload(
        self, entry: Reseal, payload: bytes, *, source: int, round_number: int
    ) -> None:
        """Only the first `Reseal` of a payload that is not itemized has an effect."""
        tables, position = self._tables, entry.position
        target = self._read_batch(position)
        if target is None or target.items_hash or tables.reseals.get(position):
            return
        tables.reseals[position], tables.reseals[source] = source, position
        del tables.payloads[position], tables.due_reseals[position]
        if payload:
            tables.payloads[position] = payload
        self._has_buffered_deletions = True
        self.check_completeness(position, round_number=round_number)

    def check_completeness(self, position: int, *, round_number: int) -> None:
        """Record a gap if a peer omitted an item that is not dropped, or not yet."""
        entry = self._read_batch(position)
        assert entry is not None
        self._tables.payload_gaps[position] = round_number
        self._rewrite_payload(position, entry)

    def fill_gap(self, source_position: int, payload: bytes) -> None:
        """Store a peer's `payload` of the entry at `source_position`, if it closes a gap."""
        tables = self._tables
        logged = tables.entries.get(source_position)
        if not (logged and isinstance(source := logged.entry, Accept | Settle | Reseal)):
            return
        position = source.position if isinstance(source, Reseal) else source_position
        if (
            (round_number := tables.payload_gaps.get(position))
            and (tables.reseals.get(position) or position) == source_position
            and is_authentic_payload(logged, payload)
            and not get_absent_mask(source, payload) & ~self.get_dropped_mask(position)
        ):
            tables.payloads[position] = payload
            self.check_completeness(position, round_number=round_number)

    def finish_round(self) -> None:
        """The caller flushes the buffer before anything can purge."""
        self.needs_purge |= self._has_buffered_deletions
        self._has_buffered_deletions = False

    def _read_batch(self, position: int) -> Accept | Settle | None:
        logged = self._tables.entries.get(position)
        if logged and logged.is_valid and isinstance(logged.entry, Accept | Settle):
            return logged.entry
        return None

    def _drop_items(self, position: int, entry: Accept | Settle, mask: int) -> int:
        """Return the mask of the items that were not dropped before."""
        mask &= _get_full_mask(entry)
        old_mask = mask and self.get_dropped_mask(position)
        if new_mask := mask & ~old_mask:
            self._tables.dropped_items[position] = encode_mask(old_mask | new_mask)
            self._has_buffered_deletions = True
            self._rewrite_payload(position, entry)
        return new_mask

    def _rewrite_payload(self, position: int, entry: Accept | Settle) -> None:
        tables, mask = self._tables, self.get_dropped_mask(position)
        if mask == _get_full_mask(entry):
            del tables.payloads[position]
            tables.due_reseals.discard(position)
            if isinstance(entry, Accept) and tables.cursors.get(TENANT_INDEX_CURSOR) is not None:
                tables.erased_accepts[position] = True
        elif (payload := tables.payloads.get(position)) is None:
            # An entry may commit to an empty payload, which is not stored and never missing.
            if entry.payload_hash != hash_payload(b"") or tables.reseals.get(position):
                return
        elif entry.items_hash or tables.reseals.get(position):
            itemized = decode_itemized_payload(payload)
            assert itemized is not None
            tables.payloads[position] = itemized.erase_items(mask).encode()
            if itemized.erased_mask & ~mask:
                return
        elif mask:
            tables.due_reseals[position] = True
        tables.payload_gaps.discard(position)


def _get_full_mask(entry: Accept | Settle) -> int:
    return (1 << len(entry.request_keys)) - 1

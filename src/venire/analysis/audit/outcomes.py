"""Checks that each request key has at most one outcome, and that entries justify it."""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

from venire.ledger.schema import PendingRequest
from venire.ledger.store import Table, WriteBuffer
from venire.protocol import entries
from venire.protocol.errors import VerificationError
from venire.protocol.header import Header
from venire.protocol.limits import MAX_DEADLINE_MS
from venire.protocol.merkle import MerkleTree
from venire.protocol.payloads import encode_mask
from venire.protocol.requests import (
    compute_certified_leaf,
    compute_refused_leaf,
    compute_settled_leaf,
)

_UNJUSTIFIED: Final = (
    "is neither a settlement of its bound text and model nor a refusal after its deadline"
)


class _Claim(NamedTuple):
    evidence_hash: bytes
    leaf_index: int


class _Binding(NamedTuple):
    input_commitment: bytes
    model_id: bytes
    deadline_ms: int


class OutcomeChecker:
    def __init__(self, buffer: WriteBuffer) -> None:
        self._pending: dict[bytes, _Binding] = {}
        self._outcome_rounds = Table(buffer, b"o", int)
        self._previous_time_ms = 0

    def adopt_state(self, pending: Mapping[bytes, PendingRequest], time_ms: int) -> None:
        """Start at a checkpoint."""
        self._pending = {
            key: _Binding(request.input_commitment, request.model_id, request.deadline_ms)
            for key, request in pending.items()
        }
        self._previous_time_ms = time_ms

    def check_round(
        self,
        header: Header,
        valid_entries: Sequence[entries.Entry | entries.RedactedEntry],
        *,
        request_keys: Sequence[bytes],
        leaves: Sequence[bytes],
    ) -> None:
        """`request_keys` and their outcome `leaves` are an untrusted opening of outcomes_root."""
        if MerkleTree(leaves).root != header.outcomes_root:
            raise VerificationError("outcomes_root is not the root of the round's outcomes")
        # By request key, the first leaf of a settlement that matches its binding.
        claims: dict[bytes, _Claim] = {}
        for entry in valid_entries:
            if isinstance(entry, entries.Accept):
                self._bind_keys(entry)
            elif isinstance(entry, entries.Settle):
                self._add_claims(entry, claims)
        leaf_set, expected_leaves = set(leaves), []
        certified_masks: Counter[bytes] = Counter()  # By evidence hash.
        for key in request_keys:
            commitment, _, deadline_ms = self._pop_binding(key)
            leaf = compute_refused_leaf(request_key=key, input_commitment=commitment)
            if leaf in leaf_set and deadline_ms < header.time_ms:
                expected_leaves.append(leaf)
            elif (claim := claims.get(key)) is None:
                raise VerificationError(f"the outcome of request key {key.hex()} {_UNJUSTIFIED}")
            elif header.rules_version >= 4:
                certified_masks[claim.evidence_hash] |= 1 << claim.leaf_index
            else:
                leaf = compute_certified_leaf(
                    request_key=key, input_commitment=commitment, **claim._asdict()
                )
                expected_leaves.append(leaf)
            self._outcome_rounds[key] = header.round
        expected_leaves += (
            compute_settled_leaf(evidence_hash=evidence_hash, certified=encode_mask(mask))
            for evidence_hash, mask in certified_masks.items()
        )
        if sorted(expected_leaves) != sorted(leaves):
            raise VerificationError(f"an outcome of the round {_UNJUSTIFIED}")
        self._previous_time_ms = header.time_ms

    def _pop_binding(self, key: bytes) -> _Binding:
        if (binding := self._pending.pop(key, None)) is None:
            first_round = self._outcome_rounds.get(key)
            cause = f"had one in round {first_round}" if first_round else "was never accepted"
            raise VerificationError(f"request key {key.hex()} gets an outcome but {cause}")
        return binding

    def _bind_keys(self, entry: entries.Accept) -> None:
        max_deadline_ms = self._previous_time_ms + 2 * MAX_DEADLINE_MS
        for key, commitment, deadline_ms in zip(
            entry.request_keys, entry.input_commitments, entry.deadlines_ms, strict=True
        ):
            if key not in self._pending and self._outcome_rounds.get(key) is None:
                self._pending[key] = _Binding(
                    commitment, entry.model_id, min(deadline_ms, max_deadline_ms)
                )

    def _add_claims(self, entry: entries.Settle, claims: dict[bytes, _Claim]) -> None:
        evidence_hash = entry.evidence.compute_hash()
        for leaf_index, key in enumerate(entry.request_keys):
            commitment, binding = entry.input_commitments[leaf_index], self._pending.get(key)
            if binding and binding[:2] == (commitment, entry.evidence.model_id):
                claims.setdefault(key, _Claim(evidence_hash, leaf_index))

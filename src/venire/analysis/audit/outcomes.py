"""Checks that each request key has at most one outcome, and that entries justify it."""

from collections.abc import Sequence
from typing import NamedTuple

from venire.ledger.store import Table, WriteBuffer
from venire.protocol import entries
from venire.protocol.errors import VerificationError
from venire.protocol.header import Header
from venire.protocol.limits import MAX_DEADLINE_MS
from venire.protocol.merkle import MerkleTree
from venire.protocol.requests import compute_certified_leaf, compute_refused_leaf


class _Binding(NamedTuple):
    input_commitment: bytes
    model_id: bytes
    deadline_ms: int


class OutcomeChecker:
    def __init__(self, buffer: WriteBuffer) -> None:
        self._pending: dict[bytes, _Binding] = {}
        self._outcome_rounds = Table(buffer, b"o", int)
        self._previous_time_ms = 0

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
        certified_leaves: set[tuple[bytes, bytes]] = set()
        for entry in valid_entries:
            if isinstance(entry, entries.Accept):
                self._bind_keys(entry)
            elif isinstance(entry, entries.Settle):
                certified_leaves.update(self._list_certified_leaves(entry))
        for key, leaf in zip(request_keys, leaves, strict=True):
            binding = self._pending.pop(key, None)
            if binding is None:
                first_round = self._outcome_rounds.get(key)
                cause = f"had one in round {first_round}" if first_round else "was never accepted"
                raise VerificationError(f"request key {key.hex()} gets an outcome but {cause}")
            if (key, leaf) not in certified_leaves and (
                binding.deadline_ms >= header.time_ms
                or leaf
                != compute_refused_leaf(request_key=key, input_commitment=binding.input_commitment)
            ):
                raise VerificationError(
                    f"the outcome of request key {key.hex()} is neither a settlement of its "
                    "bound text and model nor a refusal after its deadline"
                )
            self._outcome_rounds[key] = header.round
        self._previous_time_ms = header.time_ms

    def _bind_keys(self, entry: entries.Accept) -> None:
        max_deadline_ms = self._previous_time_ms + 2 * MAX_DEADLINE_MS
        for key, commitment, deadline_ms in zip(
            entry.request_keys, entry.input_commitments, entry.deadlines_ms, strict=True
        ):
            if key not in self._pending and self._outcome_rounds.get(key) is None:
                self._pending[key] = _Binding(
                    commitment, entry.model_id, min(deadline_ms, max_deadline_ms)
                )

    def _list_certified_leaves(self, entry: entries.Settle) -> list[tuple[bytes, bytes]]:
        evidence_hash, pairs = entry.evidence.compute_hash(), []
        for leaf_index, key in enumerate(entry.request_keys):
            commitment, binding = entry.input_commitments[leaf_index], self._pending.get(key)
            if binding and (binding.input_commitment, binding.model_id) == (
                commitment,
                entry.evidence.model_id,
            ):
                leaf = compute_certified_leaf(
                    request_key=key,
                    input_commitment=commitment,
                    evidence_hash=evidence_hash,
                    leaf_index=leaf_index,
                )
                pairs.append((key, leaf))
        return pairs

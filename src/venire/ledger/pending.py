"""The requests that are bound and have no outcome, held without an object per request."""

from collections.abc import Iterator, KeysView, Mapping, Sequence
from typing import Final

from venire.ledger.schema import PendingRequest
from venire.protocol.entries import Accept, Settle
from venire.protocol.limits import MAX_DEADLINE_MS

# Once its columns are this many times as long as its pending requests, an accept drops the rest.
# Otherwise one pending request could keep 255 others in memory.
_MAX_COLUMN_FACTOR: Final = 4


class OpenAccept:
    """An `Accept` that has a pending request."""

    def __init__(
        self, entry: Accept, pending_indices: dict[bytes, int], *, position: int, time_ms: int
    ) -> None:
        self.position, self.gateway, self.model_id = position, entry.gateway, entry.model_id
        # The index in `entry` of each pending request, by its key, in ascending order.
        self.pending_indices = pending_indices
        # Those indices as a bit mask.
        self.pending_mask = (1 << len(pending_indices)) - 1
        if len(pending_indices) < len(entry.request_keys):
            self.pending_mask = sum(1 << index for index in pending_indices.values())
        # By that index.
        self._commitments: Sequence[bytes] | dict[int, bytes] = entry.input_commitments
        self._deadlines_ms: Sequence[int] | dict[int, int] = entry.deadlines_ms
        self._max_deadline_ms = time_ms + 2 * MAX_DEADLINE_MS
        # Deadlines and keys in descending order, or none before the first expiry.
        self._expiry_stack: list[tuple[int, bytes]] = []
        self._compact_columns()
        # No pending request has an earlier deadline.
        self.min_deadline_ms = min(*entry.deadlines_ms, self._max_deadline_ms)

    def build_request(self, request_key: bytes) -> PendingRequest:
        index = self.pending_indices[request_key]
        return PendingRequest(
            self._commitments[index],
            self.position,
            index,
            self.model_id,
            self._get_deadline_ms(index),
            self.gateway,
        )

    def find_earliest_deadline(self) -> int:
        indices = self.pending_indices.values()
        return min(*map(self._deadlines_ms.__getitem__, indices), self._max_deadline_ms)

    def count_matching_leaves(self, settle: Settle, first_leaf_index: int) -> int:
        """Return how many leaves from `first_leaf_index` on certify consecutive requests here."""
        if settle.evidence.model_id != self.model_id:
            return 0
        keys, get_index = settle.request_keys, self.pending_indices.get
        commitments, bound_commitments = settle.input_commitments, self._commitments
        offset = self.pending_indices[keys[first_leaf_index]] - first_leaf_index
        for leaf_index in range(first_leaf_index, len(keys)):
            index = leaf_index + offset
            if (
                get_index(keys[leaf_index]) != index
                or commitments[leaf_index] != bound_commitments[index]
            ):
                return leaf_index - first_leaf_index
        return len(keys) - first_leaf_index

    def take_expired_requests(self, time_ms: int) -> list[tuple[int, bytes]]:
        """Return the deadlines and keys that precede `time_ms`. The caller must remove them."""
        indices, stack, expired = self.pending_indices, self._expiry_stack, []
        if not stack:
            stack += ((self._get_deadline_ms(index), key) for key, index in indices.items())
            stack.sort(reverse=True)
        while stack and stack[-1][0] < time_ms:
            if (item := stack.pop())[1] in indices:
                expired.append(item)
        self.min_deadline_ms = stack[-1][0] if stack else time_ms
        return expired

    def remove_requests(self, request_keys: Sequence[bytes], *, first_index: int) -> None:
        """`request_keys` are consecutive in the entry, from `first_index` on."""
        self.pending_mask ^= (1 << len(request_keys)) - 1 << first_index
        indices = self.pending_indices
        for key in request_keys:
            del indices[key]
        self._compact_columns()

    def _compact_columns(self) -> None:
        indices = self.pending_indices.values()
        if len(self._commitments) >= _MAX_COLUMN_FACTOR * len(indices):
            self._commitments = {index: self._commitments[index] for index in indices}
            self._deadlines_ms = {index: self._deadlines_ms[index] for index in indices}
            self.pending_indices = dict(self.pending_indices.items())  # A dict never shrinks.
            self._expiry_stack = []

    def _get_deadline_ms(self, index: int) -> int:
        return min(self._deadlines_ms[index], self._max_deadline_ms)


class PendingRequests(Mapping[bytes, PendingRequest]):
    """By request key. Reading a value creates it, while `in` and `keys` are those of a dict."""

    def __init__(self) -> None:
        # Only `RequestRegistry` changes this.
        self.accepts_by_key: dict[bytes, OpenAccept] = {}

    def __getitem__(self, request_key: bytes) -> PendingRequest:
        return self.accepts_by_key[request_key].build_request(request_key)

    def __contains__(self, request_key: object) -> bool:
        return request_key in self.accepts_by_key

    def __iter__(self) -> Iterator[bytes]:
        return iter(self.accepts_by_key)

    def __len__(self) -> int:
        return len(self.accepts_by_key)

    def keys(self) -> KeysView[bytes]:
        return self.accepts_by_key.keys()

    def get(self, request_key: bytes) -> PendingRequest | None:  # type: ignore[override]
        """`Mapping.get` would raise and catch an exception for each absent key."""
        accept = self.accepts_by_key.get(request_key)
        return accept.build_request(request_key) if accept else None

"""The valid invites, each with its own index and at most one member. Version 2 and later."""

import heapq
from itertools import count, filterfalse

from msgspec.structs import replace

from venire.ledger.schema import Counters, InviteState, Tables


class InviteRegistry:
    def __init__(self, tables: Tables, counters: Counters) -> None:
        self._tables = tables
        self._counters = counters
        # By invite key. Read-only for callers.
        self.states = tables.invites.rows
        self._build_indices()

    def _build_indices(self) -> None:
        used = {state.index: state.member_key for state in self.states.values()}
        indices = range(max(used, default=-1) + 1)
        self._keys_by_index = [used.get(index, b"") for index in indices]
        # A sorted list is a heap.
        self._free_indices = [index for index in indices if index not in used]

    def list_member_keys(self, reference_size: int) -> tuple[bytes, ...]:
        """Return the member's key, or no bytes, for each index below `reference_size`."""
        padding = (b"",) * (reference_size - len(self._keys_by_index))
        return tuple(self._keys_by_index[:reference_size]) + padding

    def add_invite(self, invite_key: bytes, *, expiry_ms: int, position: int) -> None:
        """Give the invite the lowest free index."""
        if not self._free_indices:
            self._free_indices.append(len(self._keys_by_index))
            self._keys_by_index.append(b"")
        index = heapq.heappop(self._free_indices)
        self._write_state(invite_key, InviteState(index, expiry_ms, position))
        self._counters.peak_count = max(self._counters.peak_count, len(self.states))

    def set_member(self, invite_key: bytes, public_key: bytes) -> None:
        self._write_state(invite_key, replace(self.states[invite_key], member_key=public_key))
        self._tables.key_invites[public_key] = invite_key

    def clear_member(self, invite_key: bytes, position: int) -> None:
        state = self.states[invite_key]
        self._write_state(
            invite_key, InviteState(state.index, state.expiry_ms, position, state.use_count + 1)
        )

    def remove_invite(self, invite_key: bytes) -> None:
        """End an invite for good, whether or not it has an index."""
        if invite_key in self.states:
            index = self._tables.invites.pop(invite_key).index
            self._keys_by_index[index] = b""
            heapq.heappush(self._free_indices, index)
        self._tables.spent_invites[invite_key] = b""

    def shrink_indices(self, reference_size: int) -> None:
        """End the invites that have had no member for longest, until all fit `reference_size`."""
        absent = sorted(
            (state.absence_position, state.index, key)
            for key, state in self.states.items()
            if not state.member_key
        )
        for _, _, invite_key in absent[: max(len(self.states) - reference_size, 0)]:
            self.remove_invite(invite_key)
        used = {state.index: key for key, state in self.states.items()}
        free_indices = filterfalse(used.__contains__, count())
        for index, invite_key in sorted(used.items()):
            if index >= reference_size:
                state = replace(self.states[invite_key], index=next(free_indices))
                self._tables.invites[invite_key] = state
        self._counters.peak_count = len(self.states)
        self._build_indices()

    def _write_state(self, invite_key: bytes, state: InviteState) -> None:
        self._tables.invites[invite_key] = state
        self._keys_by_index[state.index] = state.member_key

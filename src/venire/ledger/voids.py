"""The recent erasures that cover requests which were admitted, but not yet bound.

A write can be late by any time, so the ledger erases such a request when it lands. That changes no
outcome.
"""

from collections import OrderedDict

from msgspec.structs import replace

from venire.ledger.schema import Tables, VoidRow
from venire.protocol import limits
from venire.protocol.entries import Accept, Bind
from venire.protocol.requests import TENANT_TAG_SIZE_BYTES, compute_tenant_tag


class Voids:
    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        self._rows: OrderedDict[int, VoidRow] = OrderedDict()  # By ascending log position.
        self._key_count = 0
        # The position of the latest void of each key.
        self._request_positions: dict[bytes, int] = {}
        self._tenant_positions: dict[bytes, int] = {}
        for key, row in tables.voids.scan():
            self._index_row(int.from_bytes(key), row)

    def add_row(self, position: int, row: VoidRow) -> None:
        self._tables.voids[position] = row
        self._index_row(position, row)
        while self._key_count > limits.MAX_VOIDED_KEY_COUNT:
            self._drop_oldest_row()

    def drop_expired_rows(self, time_ms: int) -> None:
        rows = self._rows
        while rows and next(iter(rows.values())).time_ms + limits.VOID_LIFETIME_MS < time_ms:
            self._drop_oldest_row()

    def can_bind(self, entry: Accept) -> bool:
        """Return whether every void that may cover one of the requests can be applied."""
        if not isinstance(entry, Bind):
            return not self._rows
        return min(entry.admitted_positions) >= self._tables.get_version_4_state().void_horizon

    def find_voided_mask(self, entry: Bind) -> int:
        """Return the bit mask of the requests whose key or tenant was voided after admission."""
        first_position = min(entry.admitted_positions)
        if next(reversed(self._rows), 0) <= first_position:
            return 0
        tag_positions = {
            compute_tenant_tag(tenant_key=key, payload_hash=entry.payload_hash): position
            for key, position in self._tenant_positions.items()
            if position > first_position
        }
        if not tag_positions and self._request_positions.keys().isdisjoint(entry.request_keys):
            return 0
        mask = 0
        for index, key in enumerate(entry.request_keys):
            start = index * TENANT_TAG_SIZE_BYTES
            tag = entry.tenant_tags[start : start + TENANT_TAG_SIZE_BYTES]
            position = max(self._request_positions.get(key, 0), tag_positions.get(tag, 0))
            mask |= (position > entry.admitted_positions[index]) << index
        return mask

    def _index_row(self, position: int, row: VoidRow) -> None:
        self._rows[position] = row
        self._key_count += len(row.request_keys) + len(row.tenant_keys)
        self._request_positions |= dict.fromkeys(row.request_keys, position)
        self._tenant_positions |= dict.fromkeys(row.tenant_keys, position)

    def _drop_oldest_row(self) -> None:
        position, row = self._rows.popitem(last=False)
        del self._tables.voids[position]
        self._key_count -= len(row.request_keys) + len(row.tenant_keys)
        state = self._tables.get_version_4_state()
        self._tables.version_4_state[b""] = replace(state, void_horizon=position)
        for positions, keys in (
            (self._request_positions, row.request_keys),
            (self._tenant_positions, row.tenant_keys),
        ):
            for key in keys:
                if positions.get(key) == position:
                    del positions[key]

"""Reads the public log from the ledger."""

import asyncio
import time
from bisect import bisect_left
from functools import lru_cache
from typing import Final

import msgspec

from venire.archive.follower import Follower
from venire.feed.calls import ReadLog
from venire.feed.errors import PrunedError, UnavailableError
from venire.ledger.checkpoints import list_exported_pages
from venire.ledger.ledger import Ledger
from venire.ledger.public import read_auditor_round
from venire.ledger.schema import TENANTS_RECORD_KEY
from venire.protocol.api import CheckpointPart, EvictionProof, LogHead, Policies
from venire.protocol.entries import Evict, EvictProven, redact_entry, redact_round
from venire.replica.checkpoints.serving import build_offer

LAGGING_DETAIL: Final = "this gateway is catching up or cannot reach the log; use another, or retry"
# A barrier costs the network a round, so anonymous callers share a few per second.
_BARRIER_INTERVAL_S: Final = 0.2


def find_round(ledger: Ledger, position: int) -> int:
    """Return the number of the round that holds the entry at `position`."""
    return 1 + bisect_left(
        range(1, ledger.header.round + 1),
        position,
        ledger.history_start.round,
        key=lambda number: ledger.tables.rounds[number].header.log_position,
    )


class PublicLog:
    def __init__(self, follower: Follower) -> None:
        self._follower = follower
        self._ledger = follower.ledger
        self._barrier_time_s = 0.0
        # By public key, as of the log position `_scanned_position`.
        self._version_1_invites: dict[bytes, bytes] = {}
        self._scanned_position = 0
        self._list_public_pages = lru_cache(2)(self._load_public_pages)

    async def fetch_head(self) -> LogHead:
        if self._barrier_time_s <= (now_s := time.monotonic()):
            self._barrier_time_s = max(now_s, self._barrier_time_s + _BARRIER_INTERVAL_S)
        await asyncio.sleep(self._barrier_time_s - now_s)
        is_current = True
        try:
            await self._follower.wait_for_barrier()
        except UnavailableError:
            # Only in an outage is a stale head the best that a caller can get.
            if self._follower.is_beacon_advancing():
                raise UnavailableError(LAGGING_DETAIL) from None
            is_current = False
        header = self._follower.signed_header
        return LogHead(
            network_id=header.network_id,
            round=header.round,
            epoch=header.epoch,
            is_current=is_current,
        )

    def get_policies(self) -> Policies:
        membership = self._ledger.membership
        return Policies(latest=membership.get_latest_policy(), in_force=membership.epoch.policy)

    def read_lines(self, query: ReadLog, *, end_time_s: float) -> bytes:
        lines = []
        for number in range(
            max(query.first, query.kind == "rounds"), min(query.stop, self._get_end(query))
        ):
            lines.append(msgspec.json.encode(self._read_record(query, number)) + b"\n")
            if time.monotonic() >= end_time_s:
                break
        return b"".join(lines)

    def _get_end(self, query: ReadLog) -> int:
        header, kind = self._follower.signed_header, query.kind
        if kind == "evictions":
            return self._ledger.counters.eviction_count
        if kind == "checkpoint":
            self._follower.require_history()
            number = self._ledger.history_start.round
            return number and 1 + len(self._list_public_pages(number, query.is_redacted))
        return 1 + (header.epoch if kind == "epochs" else header.round)

    def _load_public_pages(self, round_number: int, is_redacted: bool) -> list[bytes]:
        manifest = self._ledger.checkpoints.read_manifest(round_number)
        return list_exported_pages(manifest, is_redacted=is_redacted)

    def _read_checkpoint_part(self, index: int, *, is_redacted: bool) -> CheckpointPart:
        ledger, number = self._ledger, self._ledger.history_start.round
        page_hashes = self._list_public_pages(number, is_redacted)
        if index:
            data = ledger.checkpoints.read_page(number, page_hashes[index - 1]) or b""
        else:
            data = msgspec.msgpack.encode(build_offer(ledger, number))
        return CheckpointPart(number, 1 + len(page_hashes), data)

    def _require_stored(self, is_stored: bool, description: str) -> None:
        if not is_stored:
            self._follower.require_history()
            first_round = self._ledger.get_first_round()
            raise PrunedError(f"{description} is pruned; the log starts at round {first_round}")

    def _read_record(self, query: ReadLog, number: int) -> object:
        tables, start = self._ledger.tables, self._ledger.history_start
        if query.kind == "checkpoint":
            return self._read_checkpoint_part(number, is_redacted=query.is_redacted)
        if query.kind == "epochs":
            self._require_stored(tables.epochs.get(number) is not None, f"epoch {number}")
            return tables.epochs[number]
        if query.kind == "headers":
            self._require_stored(tables.rounds.get(number) is not None, f"round {number}")
            return tables.rounds[number].header
        if query.kind == "rounds":
            tenants = tables.records.rows.get(TENANTS_RECORD_KEY)
            is_stored = number > start.round or (tenants is not None and number == tenants.version)
            self._require_stored(is_stored, f"round {number}")
            if query.is_redacted:
                return redact_round(tables.read_public_round(number))
            return read_auditor_round(tables, number)
        self._require_stored(tables.evictions[number] > start.log_position, f"eviction {number}")
        eviction = tables.entries[tables.evictions[number]]
        assert isinstance(eviction.entry, Evict)
        settlement = None
        if not isinstance(eviction.entry, EvictProven):
            settlement = redact_entry(tables.entries[eviction.entry.settle_position])
        round_number = find_round(self._ledger, eviction.position)
        return EvictionProof(
            index=number,
            eviction=eviction,
            settlement=settlement,
            time_ms=tables.rounds[round_number].header.time_ms,
            invite_key=self._find_invite_key(eviction.entry.public_key, eviction.position),
        )

    def _find_invite_key(self, public_key: bytes, position: int) -> bytes | None:
        if invite_key := self._ledger.membership.get_invite_key(public_key):
            return invite_key
        # Version 1 stores only the holder of each invite, and forgets it on revocation.
        if position > self._scanned_position:
            self._scanned_position = self._ledger.position
            rows = self._ledger.tables.spent_invites.scan()
            self._version_1_invites = {holder: invite_key for invite_key, holder in rows}
        return self._version_1_invites.get(public_key)

"""Suspensions and bans, which only version 1 of the rules has."""

from bisect import bisect_left
from typing import Final

from msgspec.structs import replace

from venire.ledger.schema import Member, Tables
from venire.protocol.entries import Ban, ReportAbsence
from venire.protocol.epochs import Epoch

# A suspension doubles each time, and starts again after an hour without one.
FIRST_SUSPENSION_MS: Final = 30_000
# Members that were suspended together may still be absent, so they return over several epochs.
SUSPENSION_JITTER_MS: Final = 10_000
MAX_SUSPENSION_MS: Final = 3_600_000
BAN_MS: Final = 24 * 3_600_000
# Two gateways must report a node within this time, so that one gateway with a broken network
# suspends nobody.
REPORT_LIFETIME_MS: Final = 30_000


class Suspensions:
    def __init__(self, tables: Tables, epoch: Epoch) -> None:
        self._tables = tables
        self._members = tables.members.rows
        # The keys that the next epoch may add or remove: those changed since the last one, and
        # the suspended. It is not stored, so the first epoch after a restart examines every key.
        self.dirty_keys = {*self._members, *epoch.roster}

    def ban_members(self, entry: Ban, time_ms: int) -> None:
        for public_key in entry.public_keys:
            if public_key in self._members:
                self._write_member(public_key, Member(time_ms + BAN_MS, is_banned=True))

    def record_absence(self, entry: ReportAbsence, time_ms: int, *, gateway_count: int) -> None:
        for public_key in entry.public_keys:
            member = self._members.get(public_key)
            if member is None or member.return_time_ms > time_ms:
                continue
            is_confirmed = (
                member.reporter not in ("", entry.gateway)
                and time_ms - member.report_time_ms <= REPORT_LIFETIME_MS
            )
            if is_confirmed or gateway_count < 3:
                is_repeat = time_ms - member.return_time_ms < MAX_SUSPENSION_MS
                count = member.suspension_count if is_repeat else 0
                first_ms = FIRST_SUSPENSION_MS + SUSPENSION_JITTER_MS * public_key[-1] // 256
                duration_ms = min(first_ms << count, MAX_SUSPENSION_MS)
                member = Member(time_ms + duration_ms, count + 1)
            else:
                member = replace(member, reporter=entry.gateway, report_time_ms=time_ms)
            self._write_member(public_key, member)

    def clear_bans(self) -> None:
        """A ban has no proof, so none outlasts the replacement of a replica that could forge it."""
        for public_key in [key for key, member in self._members.items() if member.is_banned]:
            self._write_member(public_key, Member())

    def _write_member(self, public_key: bytes, member: Member) -> None:
        self._tables.members[public_key] = member
        self.dirty_keys.add(public_key)

    def build_roster(
        self, previous: Epoch, time_ms: int, *, minimum_size: int
    ) -> tuple[bytes, ...]:
        """Return the unsuspended members, and below `minimum_size` those that return soonest."""
        members, dirty_keys = self._members, sorted(self.dirty_keys)
        suspended_keys = [
            key for key in dirty_keys if key in members and members[key].return_time_ms > time_ms
        ]
        suspended_keys.sort(key=lambda key: members[key].return_time_ms)
        lifted_count = max(minimum_size - (len(members) - len(suspended_keys)), 0)
        omitted_keys = set(suspended_keys[lifted_count:])
        roster = list(previous.roster)
        for key in dirty_keys:
            index = bisect_left(roster, key)
            is_listed = index < len(roster) and roster[index] == key
            is_eligible = key in members and key not in omitted_keys
            if is_eligible and not is_listed:
                roster.insert(index, key)
            elif is_listed and not is_eligible:
                del roster[index]
        self.dirty_keys = set(suspended_keys)
        return tuple(roster)

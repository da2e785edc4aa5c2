"""Members, suspensions and policy changes, and the epochs at which they take effect."""

from bisect import bisect_left
from typing import Final

from msgspec.structs import replace

from venire.ledger.schema import Counters, Departure, Member, Tables
from venire.protocol.entries import Ban, Invite, Join, ReportAbsence, Revoke
from venire.protocol.epochs import Epoch
from venire.protocol.policy import Policy

# A suspension doubles each time, and starts again after an hour without one.
FIRST_SUSPENSION_MS: Final = 30_000
# Members that were suspended together may still be absent, so they return over several epochs.
SUSPENSION_JITTER_MS: Final = 10_000
MAX_SUSPENSION_MS: Final = 3_600_000
BAN_MS: Final = 24 * 3_600_000
# Two gateways must report a node within this time, so that one gateway with a broken network
# suspends nobody.
REPORT_LIFETIME_MS: Final = 30_000


class Membership:
    def __init__(self, tables: Tables, counters: Counters, epoch: Epoch) -> None:
        self._tables = tables
        self._counters = counters
        self.members = tables.members.rows
        self.epoch = epoch
        # The keys that the next epoch may add or remove: those changed since the last one, and
        # the suspended. It is not stored, so the first epoch after a restart examines every key.
        self._dirty_keys = {*self.members, *epoch.roster}

    def get_latest_policy(self) -> Policy:
        """Return the policy of the next epoch."""
        change = self._tables.get_policy_change()
        return change.policy if change else self.epoch.policy

    def can_draw(self) -> bool:
        return 2 * len(self.epoch.roster) >= self._counters.reference_size

    def find_invite_error(self, invite: Invite, time_ms: int) -> str | None:
        holder = self._tables.spent_invites.get(invite.invite_key)
        if holder is not None:
            return "another node has used the invite" if holder else "the invite is revoked"
        return "the invite has expired" if invite.expiry_ms < time_ms else None

    def can_join(self, entry: Join, time_ms: int) -> bool:
        return (
            time_ms > 0
            and entry.public_key not in self.members
            and self._tables.departures.get(entry.public_key) is None
            and self.find_invite_error(entry.invite, time_ms) is None
        )

    def can_evict(self, public_key: bytes) -> bool:
        """Leaving does not erase an offense, so a former member can be evicted too."""
        departure = self._tables.departures.get(public_key)
        return departure.reason != "evicted" if departure else public_key in self.members

    def add_member(self, entry: Join) -> None:
        self._tables.spent_invites[entry.invite.invite_key] = entry.public_key
        self._write_member(entry.public_key, Member())
        self._counters.peak_member_count = max(self._counters.peak_member_count, len(self.members))

    def remove_member(self, public_key: bytes, departure: Departure) -> None:
        if public_key in self.members:
            self._tables.members.pop(public_key)
            self._dirty_keys.add(public_key)
        self._tables.departures[public_key] = departure

    def evict_member(self, public_key: bytes, position: int) -> None:
        self.remove_member(public_key, Departure("evicted", position))
        self._tables.evictions[self._counters.eviction_count] = position
        self._counters.eviction_count += 1

    def revoke_invite(self, entry: Revoke, position: int) -> None:
        holder = self._tables.spent_invites.get(entry.invite_key)
        if holder is not None and holder in self.members:
            self.remove_member(holder, Departure("revoked", position))
        self._tables.spent_invites[entry.invite_key] = b""

    def ban_members(self, entry: Ban, time_ms: int) -> None:
        for public_key in entry.public_keys:
            if public_key in self.members:
                self._write_member(public_key, Member(time_ms + BAN_MS, is_banned=True))

    def record_absence(self, entry: ReportAbsence, time_ms: int) -> None:
        for public_key in entry.public_keys:
            member = self.members.get(public_key)
            if member is None or member.return_time_ms > time_ms:
                continue
            is_confirmed = (
                member.reporter not in ("", entry.gateway)
                and time_ms - member.report_time_ms <= REPORT_LIFETIME_MS
            )
            if is_confirmed or len(self.epoch.policy.gateways) < 3:
                is_repeat = time_ms - member.return_time_ms < MAX_SUSPENSION_MS
                count = member.suspension_count if is_repeat else 0
                first_ms = FIRST_SUSPENSION_MS + SUSPENSION_JITTER_MS * public_key[-1] // 256
                duration_ms = min(first_ms << count, MAX_SUSPENSION_MS)
                member = Member(time_ms + duration_ms, count + 1)
            else:
                member = replace(member, reporter=entry.gateway, report_time_ms=time_ms)
            self._write_member(public_key, member)

    def advance_epoch(self, time_ms: int) -> None:
        """Start an epoch if one is due and the roster, reference size or policy has changed."""
        counters, previous, policy = self._counters, self.epoch, self.get_latest_policy()
        if time_ms < counters.next_epoch_time_ms:
            return
        counters.next_epoch_time_ms = time_ms + policy.epoch_duration_ms
        if policy.planned_size < previous.policy.planned_size:
            counters.peak_member_count = len(self.members)
        if (policy.signers, policy.gateways) != (previous.policy.signers, previous.policy.gateways):
            self._clear_bans()
        reference_size = max(policy.planned_size, counters.peak_member_count)
        roster = self._build_roster(time_ms, minimum_size=-(-reference_size // 2))
        if (
            reference_size != counters.reference_size
            or policy != previous.policy
            or roster != previous.roster
        ):
            counters.reference_size = reference_size
            self.epoch = Epoch(previous.number + 1, roster, policy)
            self._tables.epochs[self.epoch.number] = self.epoch.build_record(previous)

    def _clear_bans(self) -> None:
        """A ban has no proof, so none outlasts the replacement of a replica that could forge it."""
        for public_key in [key for key, member in self.members.items() if member.is_banned]:
            self._write_member(public_key, Member())

    def _write_member(self, public_key: bytes, member: Member) -> None:
        self._tables.members[public_key] = member
        self._dirty_keys.add(public_key)

    def _build_roster(self, time_ms: int, *, minimum_size: int) -> tuple[bytes, ...]:
        """Return the unsuspended members, and below `minimum_size` those that return soonest."""
        members, dirty_keys = self.members, sorted(self._dirty_keys)
        suspended_keys = [
            key for key in dirty_keys if key in members and members[key].return_time_ms > time_ms
        ]
        suspended_keys.sort(key=lambda key: members[key].return_time_ms)
        lifted_count = max(minimum_size - (len(members) - len(suspended_keys)), 0)
        omitted_keys = set(suspended_keys[lifted_count:])
        roster = list(self.epoch.roster)
        for key in dirty_keys:
            index = bisect_left(roster, key)
            is_listed = index < len(roster) and roster[index] == key
            is_eligible = key in members and key not in omitted_keys
            if is_eligible and not is_listed:
                roster.insert(index, key)
            elif is_listed and not is_eligible:
                del roster[index]
        self._dirty_keys = set(suspended_keys)
        return tuple(roster)

"""Members, invites and policy changes, and the epochs at which they take effect."""

from collections.abc import Collection
from itertools import chain, filterfalse

from venire.ledger.invites import InviteRegistry
from venire.ledger.schema import Counters, Departure, Member, Tables
from venire.ledger.suspensions import Suspensions
from venire.protocol.eligibility import compute_eligible_floor
from venire.protocol.entries import Ban, Issue, Join, Leave, ReportAbsence
from venire.protocol.epochs import Epoch
from venire.protocol.policy import Policy, check_rules_version


class Membership:
    def __init__(self, tables: Tables, counters: Counters, epoch: Epoch) -> None:
        self._tables = tables
        self._counters = counters
        self._registry = InviteRegistry(tables, counters)
        self._suspensions = Suspensions(tables, epoch) if epoch.policy.rules_version == 1 else None
        self.members = tables.members.rows
        self.invites = self._registry.states
        self.epoch = epoch

    def get_latest_policy(self) -> Policy:
        """Return the policy of the next epoch."""
        change = self._tables.get_policy_change()
        return change.policy if change else self.epoch.policy

    def can_draw(self) -> bool:
        return 2 * len(self.epoch.roster) >= self._counters.reference_size

    def get_invite_key(self, public_key: bytes) -> bytes | None:
        """Return the invite of a key that has been a member under version 2."""
        return self._tables.key_invites.get(public_key)

    def get_use_count(self, invite_key: bytes | None) -> int:
        """Return the count that the next join or leave with the invite must sign."""
        state = self.invites.get(invite_key or b"")
        return state.use_count if state else 0

    def find_invite_error(self, entry: Join, time_ms: int) -> str | None:
        """Return why the key of `entry`, which is no member, cannot join with its invite."""
        invite, state = entry.invite, self.invites.get(entry.invite.invite_key)
        holder = None if state else self._tables.spent_invites.get(invite.invite_key)
        departure = self._tables.departures.get(entry.public_key)
        if departure and self.get_invite_key(entry.public_key) != invite.invite_key:
            return "this key has left the network; a new invite needs a new identity"
        if holder or (state and state.member_key):
            return "another node has used the invite"
        if (
            (state or invite).expiry_ms < time_ms
            and not departure
            and (state is None or state.is_unused())
        ):
            return "the invite has expired"
        return None if holder is None else "the invite is revoked, reissued or ended by an eviction"

    def find_issue_error(self, entry: Issue, time_ms: int) -> str | None:
        keys = set(entry.invite_keys)
        if entry.expiry_ms < time_ms:
            return f"the invites have expiry_ms={entry.expiry_ms}, before the log's {time_ms=}"
        if (
            len(keys) < len(entry.invite_keys)
            or not keys.isdisjoint(entry.replaced_keys)
            or any(map(self.is_known_invite, keys))
        ):
            return "an invite key is not new"
        return self._find_size_error(len(keys), set(entry.replaced_keys))

    def find_reissue_error(self, entry: Issue) -> str | None:
        """A gateway checks this before it appends `entry`. It is not a rule of the ledger."""
        ended_count = sum(key not in self.invites for key in entry.replaced_keys)
        if not ended_count or len(self.invites) + ended_count <= self._compute_reference_size():
            return None
        return (
            f"{ended_count} of the invites have already ended, and replacing them would raise the "
            "reference size; `venire admin invite issue` adds invites"
        )

    def _find_size_error(self, added_count: int, replaced_keys: Collection[bytes]) -> str | None:
        replaced = [self.invites[key] for key in replaced_keys if key in self.invites]
        old_size = self._compute_reference_size()
        reference_size = max(old_size, len(self.invites) + added_count - len(replaced))
        member_count = len(self.members) - sum(bool(state.member_key) for state in replaced)
        if 2 * len(self.members) < old_size or 2 * member_count >= reference_size:
            return None
        return (
            f"these invites would stop all answers: committees are drawn only while half of "
            f"{reference_size=} are members, and there would be {member_count}. Issue fewer until "
            "their nodes have joined, or reissue abandoned invites"
        )

    def is_known_invite(self, invite_key: bytes) -> bool:
        return invite_key in self.invites or self._tables.spent_invites.get(invite_key) is not None

    def can_join(self, entry: Join, time_ms: int) -> bool:
        return (
            time_ms > 0
            and entry.public_key not in self.members
            and entry.use_count == self.get_use_count(entry.invite.invite_key)
            and self.find_invite_error(entry, time_ms) is None
        )

    def can_leave(self, entry: Leave) -> bool:
        use_count = self.get_use_count(self.get_invite_key(entry.public_key))
        return entry.public_key in self.members and entry.use_count == use_count

    def can_evict(self, public_key: bytes) -> bool:
        """Leaving does not erase an offense, so a former member can be evicted too."""
        departure = self._tables.departures.get(public_key)
        return departure.reason != "evicted" if departure else public_key in self.members

    def issue_invites(self, entry: Issue, position: int) -> None:
        for invite_key in entry.replaced_keys:
            self.revoke_invite(invite_key, position)
        for invite_key in entry.invite_keys:
            self._registry.add_invite(invite_key, expiry_ms=entry.expiry_ms, position=position)

    def add_member(self, entry: Join, position: int) -> None:
        invite, public_key = entry.invite, entry.public_key
        self._tables.members[public_key] = Member()
        if self._suspensions:
            self._tables.spent_invites[invite.invite_key] = public_key
            self._suspensions.dirty_keys.add(public_key)
            self._counters.peak_count = max(self._counters.peak_count, len(self.members))
            return
        if invite.invite_key not in self.invites:
            if invite.replaced_key:
                self.revoke_invite(invite.replaced_key, position)
            for key in chain(
                [invite.invite_key], filterfalse(self.is_known_invite, invite.group_keys)
            ):
                self._registry.add_invite(key, expiry_ms=invite.expiry_ms, position=position)
        self._registry.set_member(invite.invite_key, public_key)
        if entry.use_count:
            del self._tables.departures[public_key]

    def apply_leave(self, entry: Leave, position: int) -> None:
        self._remove_member(entry.public_key, Departure("left", position))
        if invite_key := self.get_invite_key(entry.public_key):
            self._registry.clear_member(invite_key, position)

    def evict_member(self, public_key: bytes, position: int) -> None:
        if invite_key := self.get_invite_key(public_key):
            self.revoke_invite(invite_key, position)
        self._remove_member(public_key, Departure("evicted", position))
        self._tables.evictions[self._counters.eviction_count] = position
        self._counters.eviction_count += 1

    def revoke_invite(self, invite_key: bytes, position: int) -> None:
        state = self.invites.get(invite_key)
        holder = state.member_key if state else self._tables.spent_invites.get(invite_key)
        if holder is not None and holder in self.members:
            self._remove_member(holder, Departure("revoked", position))
        self._registry.remove_invite(invite_key)

    def suspend_members(self, entry: Ban | ReportAbsence, time_ms: int) -> None:
        assert self._suspensions is not None
        if isinstance(entry, Ban):
            self._suspensions.ban_members(entry, time_ms)
        else:
            gateway_count = len(self.epoch.policy.gateways)
            self._suspensions.record_absence(entry, time_ms, gateway_count=gateway_count)

    def _remove_member(self, public_key: bytes, departure: Departure) -> None:
        if public_key in self.members:
            self._tables.members.pop(public_key)
            if self._suspensions:
                self._suspensions.dirty_keys.add(public_key)
        self._tables.departures[public_key] = departure

    def advance_epoch(self, time_ms: int) -> None:
        """Start an epoch if one is due and the roster, reference size or policy has changed."""
        counters, previous, policy = self._counters, self.epoch, self.get_latest_policy()
        if time_ms < counters.next_epoch_time_ms:
            return
        check_rules_version(policy.rules_version)
        counters.next_epoch_time_ms = time_ms + policy.epoch_duration_ms
        if self._suspensions and policy.rules_version > 1:
            self._index_members()
        if previous.policy.rules_version < 3 <= policy.rules_version:
            self._remove_revoked_invites()
        if self._suspensions:
            keys_by_index = self._build_unindexed_roster(self._suspensions, policy, time_ms)
        else:
            if policy.planned_size < previous.policy.planned_size:
                self._registry.shrink_indices(max(policy.planned_size, len(self.members)))
            keys_by_index = self._registry.list_member_keys(self._compute_reference_size())
        reference_size = self._compute_reference_size()
        if (
            reference_size != counters.reference_size
            or policy != previous.policy
            or keys_by_index != previous.keys_by_index
        ):
            counters.reference_size = reference_size
            self.epoch = Epoch(previous.number + 1, keys_by_index, policy)
            self._tables.epochs[self.epoch.number] = self.epoch.build_record(previous)

    def _compute_reference_size(self) -> int:
        return max(self.get_latest_policy().planned_size, self._counters.peak_count)

    def _build_unindexed_roster(
        self, suspensions: Suspensions, policy: Policy, time_ms: int
    ) -> tuple[bytes, ...]:
        previous = self.epoch.policy
        if policy.planned_size < previous.planned_size:
            self._counters.peak_count = len(self.members)
        if (policy.signers, policy.gateways) != (previous.signers, previous.gateways):
            suspensions.clear_bans()
        minimum_size = compute_eligible_floor(self._compute_reference_size())
        return suspensions.build_roster(self.epoch, time_ms, minimum_size=minimum_size)

    def _remove_revoked_invites(self) -> None:
        """Start version 3: end the invites that `_index_members` restored.

        It misses a revocation in its own round, and must keep doing so to replay signed headers.
        """
        for invite_key in list(self.invites):
            if self._tables.spent_invites.get(invite_key) == b"":
                self.revoke_invite(invite_key, self.invites[invite_key].absence_position)

    def _index_members(self) -> None:
        """Start version 2: end every suspension, and index the invites of all who have joined.

        Former members raise the reference size only while members are two thirds of it, so that
        the draws continue with a margin.
        """
        self._suspensions, spent_invites = None, self._tables.spent_invites
        invite_keys = {holder: invite_key for invite_key, holder in spent_invites.scan()}
        invite_keys |= {spent_invites[key]: key for key in spent_invites.list_buffered_keys()}
        former_members = sorted(
            (departure.position, public_key)
            for public_key in invite_keys.keys() - self.members.keys()
            if (departure := self._tables.departures.get(public_key)) and departure.reason == "left"
        )
        max_size = max(self._compute_reference_size(), 3 * len(self.members) // 2)
        holders = [(0, public_key) for public_key in sorted(self.members)] + former_members[::-1]
        for leave_position, public_key in holders[:max_size]:
            self._registry.add_invite(invite_keys[public_key], expiry_ms=0, position=0)
            self._registry.set_member(invite_keys[public_key], public_key)
            if leave_position:
                self._registry.clear_member(invite_keys[public_key], leave_position)
            else:
                self._tables.members[public_key] = Member()

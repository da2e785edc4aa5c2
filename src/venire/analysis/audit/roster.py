"""Checks that log entries justify every roster, policy and dishonest count."""

from collections.abc import Iterator, Sequence

from venire.ledger.ledger import Ledger
from venire.ledger.store import Table, WriteBuffer
from venire.protocol import entries
from venire.protocol.encoding import format_key
from venire.protocol.epochs import Epoch
from venire.protocol.errors import VerificationError
from venire.protocol.header import Header
from venire.protocol.policy import Policy
from venire.protocol.quorum import compute_dishonest_count


class RosterChecker:
    def __init__(self, genesis_policy: Policy, buffer: WriteBuffer) -> None:
        self._epoch = Epoch(0, (), genesis_policy)
        self._dishonest_count = 0
        self._authorized_policies = [genesis_policy]
        self._members: set[bytes] = set()
        self._reported_members: set[bytes] = set()
        self._key_invites = Table(buffer, b"j", bytes)
        self._issued_invites = Table(buffer, b"s", bool)
        # By invite key, the number of joins. Version 1 allows one.
        self._use_counts = Table(buffer, b"u", int)
        # Invites without a member that count toward the reference size, as far as is known here.
        self._absent_invites: set[bytes] = set()
        # By invite key: the latest node that used it, or no bytes if it has ended.
        self._invite_holders = Table(buffer, b"i", bytes)

    def adopt_state(self, ledger: Ledger) -> None:
        """Continue from a checkpoint that `ledger` has just installed."""
        tables, self._epoch = ledger.tables, ledger.membership.epoch
        self._dishonest_count = ledger.header.dishonest_count
        self._authorized_policies = [self._epoch.policy, ledger.membership.get_latest_policy()]
        self._members = set(tables.members.rows)
        for public_key, invite_key in tables.key_invites.scan():
            self._key_invites[public_key] = invite_key
        for invite_key, holder in tables.spent_invites.scan():
            self._issued_invites[invite_key], self._use_counts[invite_key] = True, 1
            self._invite_holders[invite_key] = holder
        for invite_key, state in tables.invites.rows.items():
            self._issued_invites[invite_key] = True
            self._use_counts[invite_key] = state.use_count + bool(state.member_key)
            if state.member_key:
                self._invite_holders[invite_key] = state.member_key

    def check_round(
        self,
        header: Header,
        valid_entries: Sequence[entries.Entry | entries.RedactedEntry],
        epoch: Epoch,
    ) -> None:
        # An epoch starts inside a round, so a change in that round may or may not be in force.
        changed_keys = {key for entry in valid_entries for key in self._apply_entry(entry)}
        planned_size = epoch.policy.planned_size
        minimum_count = compute_dishonest_count(max(planned_size, header.roster_size))
        if planned_size >= self._epoch.policy.planned_size:
            minimum_count = max(minimum_count, self._dishonest_count)
        else:
            self._absent_invites.clear()
        if epoch.number != self._epoch.number:
            self._check_epoch(epoch, changed_keys)
            absent_invites = self._absent_invites - set(map(self._key_invites.get, changed_keys))
            invite_count = len(self._members - changed_keys) + len(absent_invites)
            minimum_count = max(minimum_count, compute_dishonest_count(invite_count))
        if header.dishonest_count < minimum_count:
            raise VerificationError(
                f"dishonest_count={header.dishonest_count}, expected at least {minimum_count}"
            )
        self._epoch, self._dishonest_count = epoch, header.dishonest_count

    def _apply_entry(self, entry: entries.Entry | entries.RedactedEntry) -> Iterator[bytes]:
        """Yield the keys that join or depart."""
        is_indexed = self._epoch.policy.rules_version > 1
        match entry:
            case entries.Join():
                self._add_member(entry)
                yield entry.public_key
                invite = entry.invite
                # Only the join that gives an invite its index has a verified operator signature.
                if not self._issued_invites.get(invite.invite_key):
                    if invite.replaced_key:
                        yield from self._end_invite(invite.replaced_key)
                    for key in (invite.invite_key, *invite.group_keys):
                        self._issued_invites[key] = True
            case entries.Leave():
                yield from self._remove_member(entry.public_key)
                if is_indexed and (invite_key := self._key_invites.get(entry.public_key)):
                    self._absent_invites.add(invite_key)
            case entries.Evict():
                yield from self._remove_member(entry.public_key)
                if is_indexed and (invite_key := self._key_invites.get(entry.public_key)):
                    yield from self._end_invite(invite_key)
            case entries.Revoke():
                yield from self._end_invite(entry.invite_key)
            case entries.Issue():
                for invite_key in entry.invite_keys:
                    self._issued_invites[invite_key] = True
                for invite_key in entry.replaced_keys:
                    yield from self._end_invite(invite_key)
            case entries.ReportAbsence() | entries.Ban():
                self._reported_members |= self._members.intersection(entry.public_keys)
            case entries.ChangePolicy():
                self._authorized_policies.append(entry.policy)

    def _add_member(self, entry: entries.Join) -> None:
        public_key, invite_key = entry.public_key, entry.invite.invite_key
        holder = self._invite_holders.get(invite_key)
        if self._key_invites.get(public_key) not in (None, entry.use_count and invite_key):
            raise VerificationError(f"node {format_key(public_key)} joins twice")
        if (
            holder == b""
            or holder in self._members
            or entry.use_count != (self._use_counts.get(invite_key) or 0)
        ):
            raise VerificationError(f"invite {format_key(invite_key)} is used or revoked")
        self._key_invites[public_key] = invite_key
        self._invite_holders[invite_key] = public_key
        self._use_counts[invite_key] = entry.use_count + 1
        self._absent_invites.discard(invite_key)
        self._members.add(public_key)

    def _end_invite(self, invite_key: bytes) -> Iterator[bytes]:
        yield from self._remove_member(self._invite_holders.get(invite_key) or b"")
        self._invite_holders[invite_key] = b""
        self._absent_invites.discard(invite_key)

    def _remove_member(self, public_key: bytes) -> Iterator[bytes]:
        if public_key in self._members:
            self._members.remove(public_key)
            self._reported_members.discard(public_key)
            yield public_key

    def _check_epoch(self, epoch: Epoch, changed_keys: set[bytes]) -> None:
        if epoch.policy not in self._authorized_policies:
            raise VerificationError(f"no entry authorizes the policy of epoch {epoch.number}")
        del self._authorized_policies[: self._authorized_policies.index(epoch.policy)]
        for public_key in self._members.symmetric_difference(epoch.roster) - changed_keys:
            if public_key not in self._members:
                raise VerificationError(f"the roster lists the non-member {format_key(public_key)}")
            if public_key not in self._reported_members or epoch.policy.rules_version > 1:
                raise VerificationError(
                    f"the roster omits the unreported member {format_key(public_key)}"
                )

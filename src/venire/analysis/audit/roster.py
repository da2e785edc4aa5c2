"""Checks that log entries justify every roster, policy and dishonest count."""

from collections.abc import Sequence

from venire.ledger.store import Table, WriteBuffer
from venire.protocol import entries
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
        self._joined_keys = Table(buffer, b"j", bool)
        # By invite key: the node that used it, or no bytes if it is revoked.
        self._invite_holders = Table(buffer, b"i", bytes)

    def check_round(
        self, header: Header, valid_entries: Sequence[entries.Entry], epoch: Epoch
    ) -> None:
        # An epoch starts inside a round, so a change in that round may or may not be in force.
        changed_keys = {key for entry in valid_entries if (key := self._apply_entry(entry))}
        planned_size = epoch.policy.planned_size
        minimum_count = compute_dishonest_count(max(planned_size, header.roster_size))
        if planned_size >= self._epoch.policy.planned_size:
            minimum_count = max(minimum_count, self._dishonest_count)
        if epoch.number != self._epoch.number:
            self._check_epoch(epoch, changed_keys)
            member_count = len(self._members - changed_keys)
            minimum_count = max(minimum_count, compute_dishonest_count(member_count))
        if header.dishonest_count < minimum_count:
            raise VerificationError(
                f"dishonest_count={header.dishonest_count}, expected at least {minimum_count}"
            )
        self._epoch, self._dishonest_count = epoch, header.dishonest_count

    def _apply_entry(self, entry: entries.Entry) -> bytes | None:
        """Return the key that joins or departs, if any."""
        departed_key = None
        match entry:
            case entries.Join(public_key=public_key, invite=invite):
                if self._joined_keys.get(public_key):
                    raise VerificationError(f"node {public_key.hex()} joins twice")
                if self._invite_holders.get(invite.invite_key) is not None:
                    raise VerificationError(f"invite {invite.invite_key.hex()} is used or revoked")
                self._joined_keys[public_key] = True
                self._invite_holders[invite.invite_key] = public_key
                self._members.add(public_key)
                return public_key
            case entries.Leave() | entries.Evict():
                departed_key = entry.public_key
            case entries.Revoke():
                departed_key = self._invite_holders.get(entry.invite_key)
                self._invite_holders[entry.invite_key] = b""
            case entries.ReportAbsence() | entries.Ban():
                self._reported_members |= self._members.intersection(entry.public_keys)
            case entries.ChangePolicy():
                self._authorized_policies.append(entry.policy)
        if departed_key not in self._members:
            return None
        self._members.remove(departed_key)
        self._reported_members.discard(departed_key)
        return departed_key

    def _check_epoch(self, epoch: Epoch, changed_keys: set[bytes]) -> None:
        if epoch.policy not in self._authorized_policies:
            raise VerificationError(f"no entry authorizes the policy of epoch {epoch.number}")
        del self._authorized_policies[: self._authorized_policies.index(epoch.policy)]
        for public_key in self._members.symmetric_difference(epoch.roster) - changed_keys:
            if public_key not in self._members:
                raise VerificationError(f"the roster lists the non-member {public_key.hex()}")
            if public_key not in self._reported_members:
                raise VerificationError(
                    f"the roster omits the unreported member {public_key.hex()}"
                )

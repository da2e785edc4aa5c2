"""Admits its gateway's nodes, appends their joins and leaves, and tells each its status."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from msgspec.structs import asdict, replace

from venire.archive.follower import Follower
from venire.clock import read_clock_ms
from venire.feed.local import (
    AdmitLink,
    CloseLink,
    LinkCommand,
    LinkEvent,
    OpenLink,
    SendMembership,
    UpdateLink,
)
from venire.ledger.validation import build_signature_check
from venire.protocol import messages
from venire.protocol.entries import Join, Leave
from venire.protocol.header import SignedHeader
from venire.protocol.messages import MembershipUpdate
from venire.protocol.policy_proof import encode_policy_proof
from venire.runtime import BackgroundTasks, run_together, sleep_aligned
from venire.transport.rates import TokenBucket

# Every gateway hears a join or a leave. One appends it at once, and the others after this delay
# if it is still missing.
_APPEND_RETRY_MS: Final = 3_000
_MAX_CONCURRENT_APPEND_COUNT: Final = 16
_POLL_INTERVAL_S: Final = 0.5
# Enough for 200 departures a minute. With 4,000 members, a roster takes 400 kB.
_ROSTERS_PER_SECOND: Final = 4
_DEPARTURE_UPDATES: Final = {
    "left": MembershipUpdate("left", "it left the network"),
    "revoked": MembershipUpdate("left", "its invite was revoked, reissued or ended by an eviction"),
    "evicted": MembershipUpdate("evicted", "it signed an output that a settled quorum contradicts"),
}


@dataclass(slots=True, eq=False)
class _Link:
    """A node's connection to the gateway."""

    link_id: int
    join: Join
    has_models: bool = False
    membership: MembershipUpdate | None = None
    leave: Leave | None = None
    needs_roster: bool = False
    has_other_invite: bool = False  # The member presented an invite that it did not join with.
    append_time_ms: float = 0.0


class MembershipService:
    def __init__(self, follower: Follower, send_command: Callable[[LinkCommand], object]) -> None:
        self._follower = follower
        self._ledger = follower.ledger
        self._send_command = send_command
        self._tasks = BackgroundTasks()
        self._epoch = follower.get_epoch()
        self._links: dict[int, _Link] = {}  # The open ones, by ID.
        self._admitted_links: dict[bytes, _Link] = {}  # By public key.
        # By public key: the links that are leaving or not in the roster.
        self._pending_links: dict[bytes, _Link] = {}
        # By invite key: links admitted before their join. Their holder can create any number of
        # keys, so each invite keeps only its latest, unless the earlier one has joined.
        self._joining_links: dict[bytes, _Link] = {}
        self._append_slots = asyncio.Semaphore(_MAX_CONCURRENT_APPEND_COUNT)
        self._roster_budget = TokenBucket(
            tokens_per_second=_ROSTERS_PER_SECOND, capacity=_ROSTERS_PER_SECOND
        )
        # A wave of joins occupies one verifier process, and leaves the others to the votes.
        self._verification_lock = asyncio.Lock()

    def handle_event(self, event: LinkEvent) -> None:
        if isinstance(event, OpenLink):
            self._links[event.link_id] = _Link(event.link_id, event.join)
            self._tasks.start(self._admit_node(self._links[event.link_id]))
        elif link := self._links.get(event.link_id):
            if isinstance(event, CloseLink):
                self._remove_link(link)
            else:
                self._apply_update(link, event)

    def handle_round(self) -> None:
        previous, self._epoch = self._epoch, self._follower.get_epoch()
        if self._epoch is not previous:
            changed_keys = sorted(self._epoch.find_changed_keys(previous))
            for link in filter(None, map(self._admitted_links.get, changed_keys)):
                self._update_link(link)

    async def run(self) -> None:
        await run_together(self._tasks.run(), self._poll_pending_links())

    async def _poll_pending_links(self) -> None:
        while True:
            await sleep_aligned(_POLL_INTERVAL_S)
            for link in list(self._pending_links.values()):
                self._update_link(link)

    def _apply_update(self, link: _Link, update: UpdateLink) -> None:
        link.has_models, message = update.has_models, update.message
        if isinstance(message, messages.Rejoin):
            link.join = replace(link.join, **asdict(message))
        elif message and message.leave.public_key == link.join.public_key:
            link.leave, link.needs_roster = message.leave, message.needs_roster
        self._schedule_append(link)

    def _close_link(self, link: _Link | None) -> None:
        if link is not None:
            self._send_command(CloseLink(link.link_id))
            self._remove_link(link)

    def _remove_link(self, link: _Link) -> None:
        self._links.pop(link.link_id, None)
        for links, key in (
            (self._admitted_links, link.join.public_key),
            (self._pending_links, link.join.public_key),
            (self._joining_links, link.join.invite.invite_key),
        ):
            if links.get(key) is link:
                del links[key]

    async def _verify_entry(self, entry: Join | Leave) -> bool | None:
        async with self._verification_lock:
            check = build_signature_check(self._ledger, entry)
            return await self._follower.pools.general.submit(check.function, *check.arguments)

    async def _admit_node(self, link: _Link) -> None:
        public_key, invite = link.join.public_key, link.join.invite
        is_member = public_key in self._ledger.membership.members
        if not is_member and not (is_valid := await self._verify_entry(link.join)):
            # A ledger that is behind may lack the operator key that signed the invite.
            if is_valid is not None and self._follower.is_current():
                update = MembershipUpdate("rejected", "the invite has an invalid signature")
                self._send_membership(link, update)
            self._close_link(link)
        elif link.link_id in self._links:
            self._close_link(self._admitted_links.get(public_key))
            if not is_member:
                previous = self._joining_links.get(invite.invite_key)
                if previous and previous.join.public_key not in self._ledger.membership.members:
                    self._close_link(previous)
                self._joining_links[invite.invite_key] = link
            elif invite_key := self._ledger.membership.get_invite_key(public_key):
                # A member's join is not verified again, so it could name another node's invite.
                link.has_other_invite = invite.invite_key != invite_key
                link.join = replace(link.join, invite=replace(invite, invite_key=invite_key))
            self._admitted_links[public_key] = link
            self._update_link(link)
            self._send_command(AdmitLink(link.link_id, link.join.invite.invite_key))

    def _schedule_append(self, link: _Link) -> None:
        gateways = self._follower.get_epoch().policy.list_ledger_gateways()
        is_first = gateways[link.join.public_key[-1] % len(gateways)].name == self._follower.name
        if link.append_time_ms <= (now_ms := read_clock_ms()):
            link.append_time_ms = now_ms + (0 if is_first else _APPEND_RETRY_MS)
        self._update_link(link)

    def _update_link(self, link: _Link) -> None:
        public_key, membership = link.join.public_key, self._compute_membership(link)
        if membership.status in messages.FINAL_STATUSES and not self._follower.is_current():
            membership = MembershipUpdate("joining")
        if membership != link.membership:
            link.membership = membership
            self._send_membership(link, membership)
        if membership.status in messages.FINAL_STATUSES:
            # A roster can take longer than the timeout of `close`, so its receiver disconnects.
            if not link.needs_roster:
                self._close_link(link)
            return
        if membership.status == "active" and link.leave is None:
            self._pending_links.pop(public_key, None)
            return
        self._pending_links[public_key] = link
        if self._find_missing_entry(link) and link.append_time_ms <= read_clock_ms():
            link.append_time_ms = float("inf")
            self._tasks.start(self._append_missing_entry(link))

    def _send_membership(self, link: _Link, update: MembershipUpdate) -> None:
        ledger, header = self._ledger, self._follower.signed_header
        is_final = update.status in messages.FINAL_STATUSES
        if signature := ledger.tables.signatures.get(header.round):
            epoch, signed_header = (
                ledger.epochs.get_epoch(header.epoch),
                SignedHeader(header, signature),
            )
            proof = encode_policy_proof(ledger.genesis, signed_header, epoch.policy)
            update = replace(update, policy_proof=proof)
            if (
                is_final
                and link.needs_roster
                and self._roster_budget.take_token(read_clock_ms() / 1000)
            ):
                update = replace(update, roster=epoch.keys_by_index)
        if is_final:
            link.needs_roster = bool(update.roster)
        self._send_command(SendMembership(link.link_id, update))

    def _find_missing_entry(self, link: _Link) -> Join | Leave | None:
        membership = self._ledger.membership
        if link.link_id not in self._links or not self._follower.is_current():
            return None
        if link.join.public_key in membership.members:
            return link.leave if link.leave and membership.can_leave(link.leave) else None
        # A leaving node joins first, because another gateway may be appending its join already.
        is_ready = link.has_models or link.leave
        can_join = is_ready and membership.can_join(link.join, self._ledger.time_ms)
        return link.join if can_join else None

    async def _append_missing_entry(self, link: _Link) -> None:
        async with self._append_slots:
            entry = self._find_missing_entry(link)
            if (
                entry
                and (isinstance(entry, Leave) or entry.use_count)
                and not await self._verify_entry(entry)
            ):
                self._close_link(link)
            elif entry is not None:
                await self._follower.append_entry(entry)
        link.append_time_ms = read_clock_ms() + _APPEND_RETRY_MS

    def _compute_membership(self, link: _Link) -> MembershipUpdate:
        ledger, join = self._ledger, link.join
        use_count = ledger.membership.get_use_count(join.invite.invite_key)
        member = ledger.membership.members.get(join.public_key)
        if join.public_key in self._epoch.indices:
            # After a leave, the roster lists the key until the epoch ends, but the count has risen.
            reason = messages.OTHER_INVITE_REASON if link.has_other_invite else ""
            return MembershipUpdate("active", reason, use_count=use_count if member else 0)
        if member and member.return_time_ms:
            reason = "rules version 1 suspended it"
            return MembershipUpdate("suspended", reason, member.return_time_ms)
        if not member:
            error = ledger.membership.find_invite_error(join, ledger.time_ms)
            departure = ledger.tables.departures.get(join.public_key)
            # A join that the node has signed for this count may be in flight.
            has_left = link.leave and join.use_count != use_count
            if departure and (error or has_left):
                update = replace(_DEPARTURE_UPDATES[departure.reason], next_use_count=use_count)
                can_explain = departure.reason == "left" and error and not link.leave
                return replace(update, reason=error) if can_explain else update
            if error:
                return MembershipUpdate("rejected", error)
            if has_left:
                return MembershipUpdate("left", "it has never joined")
        return MembershipUpdate("joining", use_count=use_count)

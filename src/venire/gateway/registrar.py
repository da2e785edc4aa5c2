"""Admits connected nodes, appends their joins and leaves, and tells each its membership status."""

import asyncio
from collections.abc import Callable
from typing import Final

from venire.clock import read_clock_ms
from venire.gateway.follower import Follower
from venire.gateway.links import Link, deliver_message
from venire.ledger.ledger import CompletedRound
from venire.protocol import messages
from venire.protocol.authorization import verify_entry_signatures
from venire.protocol.entries import Join, Leave
from venire.protocol.messages import MembershipUpdate
from venire.runtime import BackgroundTasks

# Every gateway hears a join or a leave. One appends it at once, and the others after this delay
# if it is still missing.
_APPEND_RETRY_MS: Final = 3_000
_MAX_CONCURRENT_APPEND_COUNT: Final = 16
_DEPARTURE_UPDATES: Final = {
    "left": MembershipUpdate("left", "it left the network; a new identity needs a new invite"),
    "revoked": MembershipUpdate("left", "the operator revoked its invite"),
    "evicted": MembershipUpdate("evicted", "it signed an output that a settled quorum contradicts"),
}


class Registrar:
    def __init__(
        self,
        follower: Follower,
        tasks: BackgroundTasks,
        set_node_models: Callable[[bytes, tuple[bytes, ...]], None],
    ) -> None:
        self._follower = follower
        self._ledger = follower.ledger
        self._tasks = tasks
        self._set_node_models = set_node_models
        # By public key: the admitted links, and the subset that is not simply active.
        self.links: dict[bytes, Link] = {}
        self._unsettled: dict[bytes, Link] = {}
        # By invite key: links admitted before their join. Their holder can create any number of
        # keys, so each invite keeps only its latest.
        self._joining_links: dict[bytes, Link] = {}
        self._epoch = self._ledger.membership.epoch
        self._roster_keys = set(self._epoch.roster)
        self._append_slots = asyncio.Semaphore(_MAX_CONCURRENT_APPEND_COUNT)
        # A wave of joins occupies one verifier process, and leaves the others to the votes.
        self._verification_lock = asyncio.Lock()
        follower.round_listeners.append(self._handle_round)

    def count_serving_nodes(self, model_id: bytes) -> int:
        """Return how many roster members are connected and can run `model_id`."""
        return sum(
            model_id in link.model_ids and public_key in self._roster_keys
            for public_key, link in self.links.items()
        )

    def handle_message(
        self, link: Link, message: messages.Hello | messages.Ready | messages.Depart | None
    ) -> None:
        public_key = link.join.public_key
        if isinstance(message, messages.Hello):
            self._tasks.start(self._admit_node(link))
            return
        link.is_open = message is not None
        if self.links.get(public_key) is not link:
            return
        if message is None:
            del self.links[public_key]
            if self._joining_links.get(link.join.invite.invite_key) is link:
                del self._joining_links[link.join.invite.invite_key]
            self._unsettled.pop(public_key, None)
            self._set_node_models(public_key, ())
        elif isinstance(message, messages.Ready):
            # A node without a listed model gets no task, and must count as absent.
            link.model_ids = tuple(filter(self._epoch.manifests.__contains__, message.model_ids))
            self._set_node_models(public_key, link.model_ids)
            self._schedule_append(link)
        elif link.leave is None and message.leave.public_key == public_key:
            link.leave = message.leave
            self._schedule_append(link)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(0.5)
            for link in list(self._unsettled.values()):
                if link.leave or (link.membership and link.membership.status == "joining"):
                    self._update_link(link)

    async def _verify_entry(self, entry: Join | Leave) -> bool:
        ledger = self._ledger
        async with self._verification_lock:
            return await self._follower.pools.general.submit(
                verify_entry_signatures, entry, ledger.network_id, ledger.genesis.operator_key
            )

    async def _admit_node(self, link: Link) -> None:
        public_key, invite_key = link.join.public_key, link.join.invite.invite_key
        is_member = public_key in self._ledger.membership.members
        if not is_member and not await self._verify_entry(link.join):
            deliver_message(
                MembershipUpdate("rejected", "the invite has an invalid signature"), [link]
            )
            link.close()
        elif link.is_open:
            self._drop_link(self.links.get(public_key))
            if not is_member:
                self._drop_link(self._joining_links.get(invite_key))
                self._joining_links[invite_key] = link
            self.links[public_key] = link
            self._update_link(link)
            deliver_message(self._build_directory(), [link])

    def _drop_link(self, link: Link | None) -> None:
        if link is not None:
            link.close()
            self.handle_message(link, None)

    def _build_directory(self) -> messages.Directory:
        policy = self._epoch.policy
        gateways = {spec.name: spec.node_address for spec in policy.gateways}
        return messages.Directory(tuple(self._epoch.manifests), gateways)

    def _handle_round(self, completed: CompletedRound) -> None:
        previous, self._epoch = self._epoch, self._ledger.membership.epoch
        if self._epoch is previous:
            return
        if self._epoch.policy != previous.policy:
            deliver_message(self._build_directory(), self.links.values())
        previous_keys, self._roster_keys = self._roster_keys, set(self._epoch.roster)
        for public_key in sorted((previous_keys - self._roster_keys).union(self._unsettled)):
            if link := self.links.get(public_key):
                self._update_link(link)

    def _schedule_append(self, link: Link) -> None:
        gateways = self._epoch.policy.gateways
        is_first = gateways[link.join.public_key[-1] % len(gateways)].name == self._follower.name
        if link.append_time_ms <= (now_ms := read_clock_ms()):
            link.append_time_ms = now_ms + (0 if is_first else _APPEND_RETRY_MS)
        self._update_link(link)

    def _update_link(self, link: Link) -> None:
        public_key, membership = link.join.public_key, self._compute_membership(link.join)
        if membership != link.membership:
            link.membership = membership
            deliver_message(membership, [link])
        if membership.status in messages.FINAL_STATUSES:
            link.close()
            return
        if membership.status == "active" and link.leave is None:
            self._unsettled.pop(public_key, None)
            return
        self._unsettled[public_key] = link
        if self._find_missing_entry(link) and link.append_time_ms <= read_clock_ms():
            link.append_time_ms = float("inf")
            self._tasks.start(self._append_missing_entry(link))

    def _find_missing_entry(self, link: Link) -> Join | Leave | None:
        membership = self._ledger.membership
        if not link.is_open or not self._follower.is_current():
            return None
        if link.join.public_key in membership.members:
            return link.leave
        has_model = next(iter(self._epoch.manifests)) in link.model_ids
        return (
            link.join
            if has_model and membership.can_join(link.join, self._ledger.time_ms)
            else None
        )

    async def _append_missing_entry(self, link: Link) -> None:
        async with self._append_slots:
            entry = self._find_missing_entry(link)
            if isinstance(entry, Leave) and not await self._verify_entry(entry):
                link.close()
            elif entry is not None:
                await self._follower.append_entry(entry)
        link.append_time_ms = read_clock_ms() + _APPEND_RETRY_MS

    def _compute_membership(self, join: Join) -> MembershipUpdate:
        ledger = self._ledger
        if join.public_key in self._roster_keys:
            return MembershipUpdate("active")
        if member := ledger.membership.members.get(join.public_key):
            if member.return_time_ms == 0:
                return MembershipUpdate("joining")
            reason = (
                "it sent an invalid signature"
                if member.is_banned
                else "gateways found it disconnected, late or declining its tasks"
            )
            return MembershipUpdate("suspended", reason, member.return_time_ms)
        if departure := ledger.tables.departures.get(join.public_key):
            return _DEPARTURE_UPDATES[departure.reason]
        error = ledger.membership.find_invite_error(join.invite, ledger.time_ms)
        return MembershipUpdate("rejected", error) if error else MembershipUpdate("joining")

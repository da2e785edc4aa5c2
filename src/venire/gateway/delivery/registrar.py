"""Admits connected nodes, appends their joins and leaves, and tells each its membership status."""

import asyncio
from abc import ABC, abstractmethod
from collections import Counter
from typing import Final, TypeAlias

from msgspec.structs import asdict, replace

from venire.archive.follower import Follower
from venire.clock import read_clock_ms
from venire.feed.interface import Store
from venire.gateway.delivery.links import Link, deliver_message
from venire.ledger.validation import build_signature_check
from venire.protocol import messages
from venire.protocol.entries import Join, Leave
from venire.protocol.header import SignedHeader
from venire.protocol.messages import MembershipUpdate
from venire.protocol.policy_proof import encode_policy_proof
from venire.runtime import BackgroundTasks
from venire.transport.rates import TokenBucket

_LinkMessage: TypeAlias = messages.Hello | messages.Ready | messages.Rejoin | messages.Depart | None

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


def replace_invite_key(link: Link, invite_key: bytes | None) -> None:
    """A member's join is not verified again, so it could name another node's invite."""
    if invite_key:
        link.has_other_invite = link.join.invite.invite_key != invite_key
        link.join = replace(link.join, invite=replace(link.join.invite, invite_key=invite_key))


class Registrar(ABC):
    """Holds the admitted links. A subclass decides which links to admit."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self.links: dict[bytes, Link] = {}  # By public key.
        self._serving_counts: Counter[bytes] = Counter()
        self._epoch = store.get_epoch()
        self._roster_keys = set(self._epoch.roster)

    @abstractmethod
    def _handle_hello(self, link: Link) -> None: ...

    @abstractmethod
    def _handle_close(self, link: Link) -> None: ...

    @abstractmethod
    def _handle_roster_change(self, public_key: bytes) -> None: ...

    def count_serving_nodes(self, model_id: bytes) -> int:
        """Return how many roster members are connected and can run `model_id`."""
        return self._serving_counts[model_id]

    def handle_message(self, link: Link, message: _LinkMessage) -> None:
        if isinstance(message, messages.Hello):
            self._handle_hello(link)
            return
        if message is None:
            link.is_open = False
            self._handle_close(link)
        if self.links.get(link.join.public_key) is not link:
            return
        if message is None:
            del self.links[link.join.public_key]
            self._set_link_models(link, ())
        elif isinstance(message, messages.Ready):
            # A node without a listed model gets no task, and must count as absent.
            model_ids = self._epoch.manifests.keys() & message.model_ids
            self._set_link_models(link, tuple(sorted(model_ids)))
            link.macs_per_ms = dict(zip(message.model_ids, message.macs_per_ms, strict=False))

    def handle_round(self) -> None:
        previous, self._epoch = self._epoch, self._store.get_epoch()
        if self._epoch is previous:
            return
        if self._epoch.policy != previous.policy:
            deliver_message(self._build_directory(), self.links.values())
        changed_keys = self._epoch.find_changed_keys(previous)
        self._roster_keys ^= changed_keys
        for public_key in sorted(changed_keys):
            if link := self.links.get(public_key):
                for model_id in link.model_ids:
                    self._serving_counts[model_id] += 1 if public_key in self._roster_keys else -1
            self._handle_roster_change(public_key)

    def _set_link_models(self, link: Link, model_ids: tuple[bytes, ...]) -> None:
        if link.join.public_key in self._roster_keys:
            self._serving_counts.subtract(link.model_ids)
            self._serving_counts.update(model_ids)
        link.model_ids = model_ids

    def _drop_link(self, link: Link | None) -> None:
        if link is not None:
            link.close()
            self.handle_message(link, None)

    def _build_directory(self) -> messages.Directory:
        policy = self._epoch.policy
        gateways = {spec.name: spec.node_address for spec in policy.gateways}
        return messages.Directory(tuple(self._epoch.manifests), gateways)


class LedgerRegistrar(Registrar):
    def __init__(self, follower: Follower, tasks: BackgroundTasks) -> None:
        super().__init__(follower)
        self._follower = follower
        self._ledger = follower.ledger
        self._tasks = tasks
        # By public key: the links that are leaving or not in the roster.
        self._pending_links: dict[bytes, Link] = {}
        # By invite key: links admitted before their join. Their holder can create any number of
        # keys, so each invite keeps only its latest, unless the earlier one has joined.
        self._joining_links: dict[bytes, Link] = {}
        self._append_slots = asyncio.Semaphore(_MAX_CONCURRENT_APPEND_COUNT)
        self._roster_budget = TokenBucket(
            tokens_per_second=_ROSTERS_PER_SECOND, capacity=_ROSTERS_PER_SECOND
        )
        # A wave of joins occupies one verifier process, and leaves the others to the votes.
        self._verification_lock = asyncio.Lock()

    def handle_message(self, link: Link, message: _LinkMessage) -> None:
        super().handle_message(link, message)
        public_key = link.join.public_key
        if self.links.get(public_key) is not link:
            return
        if isinstance(message, messages.Rejoin):
            link.join = replace(link.join, **asdict(message))
        elif isinstance(message, messages.Depart) and message.leave.public_key == public_key:
            link.leave, link.needs_roster = message.leave, message.needs_roster
        self._schedule_append(link)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            for link in list(self._pending_links.values()):
                self._update_link(link)

    def _handle_hello(self, link: Link) -> None:
        self._tasks.start(self._admit_node(link))

    def _handle_close(self, link: Link) -> None:
        if self._joining_links.get(link.join.invite.invite_key) is link:
            del self._joining_links[link.join.invite.invite_key]
        if self._pending_links.get(link.join.public_key) is link:
            del self._pending_links[link.join.public_key]

    def _handle_roster_change(self, public_key: bytes) -> None:
        if link := self.links.get(public_key):
            self._update_link(link)

    async def _verify_entry(self, entry: Join | Leave) -> bool | None:
        async with self._verification_lock:
            check = build_signature_check(self._ledger, entry)
            return await self._follower.pools.general.submit(check.function, *check.arguments)

    async def _admit_node(self, link: Link) -> None:
        public_key, invite_key = link.join.public_key, link.join.invite.invite_key
        is_member = public_key in self._ledger.membership.members
        if not is_member and not (is_valid := await self._verify_entry(link.join)):
            # A ledger that is behind may lack the operator key that signed the invite.
            if is_valid is not None and self._follower.is_current():
                update = MembershipUpdate("rejected", "the invite has an invalid signature")
                self._send_membership(link, update)
            link.close()
        elif link.is_open:
            if is_member:
                replace_invite_key(link, self._ledger.membership.get_invite_key(public_key))
            self._drop_link(self.links.get(public_key))
            if not is_member:
                previous = self._joining_links.get(invite_key)
                if previous and previous.join.public_key not in self._ledger.membership.members:
                    self._drop_link(previous)
                self._joining_links[invite_key] = link
            self.links[public_key] = link
            self._update_link(link)
            deliver_message(self._build_directory(), [link])

    def _schedule_append(self, link: Link) -> None:
        gateways = self._epoch.policy.list_ledger_gateways()
        is_first = gateways[link.join.public_key[-1] % len(gateways)].name == self._follower.name
        if link.append_time_ms <= (now_ms := read_clock_ms()):
            link.append_time_ms = now_ms + (0 if is_first else _APPEND_RETRY_MS)
        self._update_link(link)

    def _update_link(self, link: Link) -> None:
        public_key, membership = link.join.public_key, self._compute_membership(link)
        if membership.status in messages.FINAL_STATUSES and not self._follower.is_current():
            membership = MembershipUpdate("joining")
        if membership != link.membership:
            link.membership = membership
            self._send_membership(link, membership)
        if membership.status in messages.FINAL_STATUSES:
            # A roster can take longer than the timeout of `close`, so its receiver disconnects.
            if not link.needs_roster:
                link.close()
            return
        if membership.status == "active" and link.leave is None:
            self._pending_links.pop(public_key, None)
            return
        self._pending_links[public_key] = link
        if self._find_missing_entry(link) and link.append_time_ms <= read_clock_ms():
            link.append_time_ms = float("inf")
            self._tasks.start(self._append_missing_entry(link))

    def _send_membership(self, link: Link, update: MembershipUpdate) -> None:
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
        deliver_message(update, [link])

    def _find_missing_entry(self, link: Link) -> Join | Leave | None:
        membership = self._ledger.membership
        if not link.is_open or not self._follower.is_current():
            return None
        if link.join.public_key in membership.members:
            return link.leave if link.leave and membership.can_leave(link.leave) else None
        # A leaving node joins first, because another gateway may be appending its join already.
        is_ready = link.model_ids or link.leave
        can_join = is_ready and membership.can_join(link.join, self._ledger.time_ms)
        return link.join if can_join else None

    async def _append_missing_entry(self, link: Link) -> None:
        async with self._append_slots:
            entry = self._find_missing_entry(link)
            if (
                entry
                and (isinstance(entry, Leave) or entry.use_count)
                and not await self._verify_entry(entry)
            ):
                link.close()
            elif entry is not None:
                await self._follower.append_entry(entry)
        link.append_time_ms = read_clock_ms() + _APPEND_RETRY_MS

    def _compute_membership(self, link: Link) -> MembershipUpdate:
        ledger, join = self._ledger, link.join
        use_count = ledger.membership.get_use_count(join.invite.invite_key)
        member = ledger.membership.members.get(join.public_key)
        if join.public_key in self._roster_keys:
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

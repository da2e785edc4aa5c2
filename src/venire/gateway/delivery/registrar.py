"""Holds the links of the admitted nodes.

The gateway's own archive decides which links to admit. Without one, only the roster's members are
admitted, and nodes join and leave through the other gateways.
"""

from collections import Counter, OrderedDict
from collections.abc import Callable, Mapping
from itertools import count
from typing import Final, TypeAlias

from msgspec.structs import replace

from venire.feed.interface import RecordStore
from venire.feed.local import (
    AdmitLink,
    CloseLink,
    LinkCommand,
    LinkEvent,
    OpenLink,
    SendMembership,
    UpdateLink,
)
from venire.gateway.delivery.links import Link, deliver_message
from venire.protocol import messages

_LinkMessage: TypeAlias = messages.Hello | messages.Ready | messages.Rejoin | messages.Depart | None

# Anyone can create keys, so beyond this many waiting links a new one replaces the oldest.
_MAX_WAITING_LINK_COUNT: Final = 16_384


class Registrar:
    def __init__(
        self,
        store: RecordStore,
        invite_keys: Mapping[bytes, bytes],
        notify_archive: Callable[[LinkEvent], object] | None,
    ) -> None:
        """`invite_keys` holds the invite of each roster member, by public key."""
        self._store = store
        self._invite_keys = invite_keys
        self._notify_archive = notify_archive
        self.links: dict[bytes, Link] = {}  # By public key.
        # Without an archive, by public key: the links of nodes that may be about to join.
        self._waiting_links: OrderedDict[bytes, Link] = OrderedDict()
        # With an archive: the open links, by `Link.archive_id`.
        self._reported_links: dict[int, Link] = {}
        self._archive_ids = count()
        self._serving_counts: Counter[bytes] = Counter()
        self._epoch = store.get_epoch()
        self._roster_keys = set(self._epoch.roster)

    def count_serving_nodes(self, model_id: bytes) -> int:
        """Return how many roster members are connected and can run `model_id`."""
        return self._serving_counts[model_id]

    def handle_message(self, link: Link, message: _LinkMessage) -> None:
        if isinstance(message, messages.Hello):
            self._handle_hello(link)
            return
        if message is None:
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
        if message and self._notify_archive:
            request = None if isinstance(message, messages.Ready) else message
            self._notify_archive(UpdateLink(link.archive_id, bool(link.model_ids), request))

    def handle_command(self, command: LinkCommand) -> None:
        if (link := self._reported_links.get(command.link_id)) is None:
            return
        match command:
            case AdmitLink():
                self._admit_link(link, command.invite_key)
            case SendMembership():
                deliver_message(command.update, [link])
            case CloseLink():
                self._drop_link(link)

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
            if not self._notify_archive:
                self._handle_roster_change(public_key)

    def _handle_hello(self, link: Link) -> None:
        if self._notify_archive:
            link.archive_id = next(self._archive_ids)
            self._reported_links[link.archive_id] = link
            self._notify_archive(OpenLink(link.archive_id, link.join))
            return
        public_key, waiting_links = link.join.public_key, self._waiting_links
        self._drop_link(self.links.get(public_key) or waiting_links.get(public_key))
        if len(waiting_links) == _MAX_WAITING_LINK_COUNT:
            self._drop_link(next(iter(waiting_links.values())))
        waiting_links[public_key] = link
        if public_key in self._roster_keys:
            self._handle_roster_change(public_key)

    def _handle_close(self, link: Link) -> None:
        link.is_open = False
        if self._notify_archive and self._reported_links.pop(link.archive_id, None):
            self._notify_archive(CloseLink(link.archive_id))
        if self._waiting_links.get(link.join.public_key) is link:
            del self._waiting_links[link.join.public_key]

    def _handle_roster_change(self, public_key: bytes) -> None:
        if public_key not in self._roster_keys:
            self._drop_link(self.links.get(public_key))
        elif link := self._waiting_links.pop(public_key, None):
            self._admit_link(link, self._invite_keys.get(public_key))

    def _admit_link(self, link: Link, invite_key: bytes | None) -> None:
        """A member's join is not verified again, so it could name another node's invite."""
        if invite_key:
            link.join = replace(link.join, invite=replace(link.join.invite, invite_key=invite_key))
        self.links[link.join.public_key] = link
        deliver_message(self._build_directory(), [link])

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

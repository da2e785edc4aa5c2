"""Admits the roster's members. Nodes join and leave through the gateways that have a ledger."""

from collections import OrderedDict
from typing import Final

from venire.gateway.delivery.links import Link, deliver_message
from venire.gateway.delivery.registrar import Registrar, replace_invite_key
from venire.gateway.source.rounds import RemoteStore

# Anyone can create keys, so beyond this many links a new one replaces the oldest.
_MAX_WAITING_LINK_COUNT: Final = 16_384


class RosterRegistrar(Registrar):
    def __init__(self, store: RemoteStore) -> None:
        super().__init__(store)
        self._invite_keys = store.invite_keys
        # By public key: the links of nodes that may be about to join.
        self._waiting_links: OrderedDict[bytes, Link] = OrderedDict()

    def _handle_hello(self, link: Link) -> None:
        public_key, waiting_links = link.join.public_key, self._waiting_links
        self._drop_link(self.links.get(public_key) or waiting_links.get(public_key))
        if len(waiting_links) == _MAX_WAITING_LINK_COUNT:
            self._drop_link(next(iter(waiting_links.values())))
        waiting_links[public_key] = link
        if public_key in self._roster_keys:
            self._handle_roster_change(public_key)

    def _handle_close(self, link: Link) -> None:
        if self._waiting_links.get(link.join.public_key) is link:
            del self._waiting_links[link.join.public_key]

    def _handle_roster_change(self, public_key: bytes) -> None:
        if public_key not in self._roster_keys:
            self._drop_link(self.links.get(public_key))
        elif link := self._waiting_links.pop(public_key, None):
            replace_invite_key(link, self._invite_keys.get(public_key))
            self.links[public_key] = link
            deliver_message(self._build_directory(), [link])

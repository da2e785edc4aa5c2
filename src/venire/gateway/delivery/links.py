"""The gateway's end of its relays: which node is on which link, and delivery to them."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from venire.gateway.children import ChildConnection
from venire.gateway.delivery.relay import CloseLink, Deliver, LinkOpened, RelayEvents
from venire.protocol import messages
from venire.protocol.entries import Join
from venire.transport.messaging import encode_message


@dataclass(slots=True, eq=False)
class Link:
    """The connection of a node that has proved possession of `join.public_key`."""

    relay: "RelayConnection"
    link_id: int
    join: Join
    round_trip_ms: float
    is_open: bool = True
    model_ids: tuple[bytes, ...] = ()
    macs_per_ms: dict[bytes, float] = field(default_factory=dict)  # As stated, by model ID.
    archive_id: int = 0  # Unlike `link_id`, it is unique among all relays.

    def close(self) -> None:
        self.relay.send_message(CloseLink(self.link_id))


class LinkListener(Protocol):
    def handle_events(self, events: list[tuple[Link, messages.NodeMessage | None]]) -> None: ...


def deliver_message(message: messages.GatewayMessage, links: Iterable[Link]) -> None:
    deliver_frame(encode_message(message), links)


def deliver_frame(
    frame: bytes, links: Iterable[Link], *, max_reply_size_bytes: int = 0, reply_count: int = 2
) -> None:
    link_ids: dict[RelayConnection, list[int]] = {}
    for link in links:
        link_ids.setdefault(link.relay, []).append(link.link_id)
    for relay, relay_link_ids in link_ids.items():
        relay.sent_bytes += len(frame) * len(relay_link_ids)
        relay.send_message(Deliver(relay_link_ids, frame, max_reply_size_bytes, reply_count))


class RelayConnection(ChildConnection[RelayEvents]):
    decoder = msgspec.msgpack.Decoder(RelayEvents)

    def __init__(self, listener: LinkListener) -> None:
        super().__init__("relay")
        self.sent_bytes = 0  # To nodes, without the headers of TLS and TCP.
        self._listener = listener
        self._links: dict[int, Link] = {}

    def handle_message(self, message: RelayEvents) -> None:
        events = []
        for link_id, node_message in message:
            if isinstance(node_message, LinkOpened):
                hello, round_trip_ms = node_message.hello, node_message.round_trip_ms
                self._links[link_id] = Link(self, link_id, hello.join, round_trip_ms)
                node_message = hello
            link = self._links.pop(link_id) if node_message is None else self._links[link_id]
            events.append((link, node_message))
        self._listener.handle_events(events)

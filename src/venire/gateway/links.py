"""The gateway's end of its relays: which node is on which link, and delivery to them."""

import socket
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Protocol

import msgspec

from venire.gateway.relay import CloseLink, Deliver, LinkOpened, Ping, RelayEvents
from venire.protocol import messages
from venire.protocol.entries import Join, Leave
from venire.replica.processes import (
    CHILD_TICK_INTERVAL_S,
    CHILD_TIMEOUT_TICK_COUNT,
    MAX_CHILD_BUFFER_SIZE_BYTES,
    ChildExitedError,
)
from venire.transport.messaging import MessageConnection, encode_message


@dataclass(slots=True, eq=False)
class Link:
    """The connection of a node that has proved possession of `join.public_key`."""

    relay: "RelayConnection"
    link_id: int
    join: Join
    round_trip_ms: float
    is_open: bool = True
    model_ids: tuple[bytes, ...] = ()
    membership: messages.MembershipUpdate | None = None
    leave: Leave | None = None
    append_time_ms: float = 0.0

    def close(self) -> None:
        self.relay.send_message(CloseLink(self.link_id))


class LinkListener(Protocol):
    def handle_events(self, events: list[tuple[Link, messages.NodeMessage | None]]) -> None: ...


def deliver_message(message: messages.GatewayMessage, links: Iterable[Link]) -> None:
    link_ids: dict[RelayConnection, list[int]] = {}
    for link in links:
        link_ids.setdefault(link.relay, []).append(link.link_id)
    frame = encode_message(message)
    for relay, relay_link_ids in link_ids.items():
        relay.send_message(Deliver(relay_link_ids, frame))


class RelayConnection(MessageConnection[RelayEvents]):
    decoder = msgspec.msgpack.Decoder(RelayEvents)

    def __init__(self, listener: LinkListener) -> None:
        super().__init__(
            max_frame_size_bytes=MAX_CHILD_BUFFER_SIZE_BYTES,
            max_buffer_size_bytes=MAX_CHILD_BUFFER_SIZE_BYTES,
        )
        self._listener = listener
        self._links: dict[int, Link] = {}
        self._silent_tick_count = 0

    async def run(self, relay_socket: socket.socket) -> None:
        await self._loop.create_unix_connection(lambda: self, sock=relay_socket)
        self._send_pings()
        try:
            await self.wait_closed()
        finally:
            self.abort()
        raise ChildExitedError("a relay process exited")

    def is_responsive(self) -> bool:
        return self._silent_tick_count <= CHILD_TIMEOUT_TICK_COUNT

    def _send_pings(self) -> None:
        if self.is_open:
            if not self._silent_tick_count:
                self.send_message(Ping())
            self._silent_tick_count += 1
            self._loop.call_later(CHILD_TICK_INTERVAL_S, self._send_pings)

    def handle_message(self, message: RelayEvents) -> None:
        self._silent_tick_count = 0
        events = []
        for link_id, node_message in message:
            if isinstance(node_message, LinkOpened):
                self._links[link_id] = Link(
                    self, link_id, node_message.hello.join, node_message.round_trip_ms
                )
                node_message = node_message.hello
            link = self._links.pop(link_id) if node_message is None else self._links[link_id]
            events.append((link, node_message))
        self._listener.handle_events(events)

"""Typed MessagePack messages, one per frame."""

from typing import Generic, TypeVar

import msgspec

from venire.errors import VenireError
from venire.transport.framing import FrameConnection, encode_frame

Incoming = TypeVar("Incoming")


class PeerError(VenireError):
    """A peer broke the protocol. Raising this from a handler aborts that peer's connection."""


def encode_message(message: object) -> bytes:
    return encode_frame(msgspec.msgpack.encode(message))


class MessageConnection(FrameConnection, Generic[Incoming]):
    decoder: "msgspec.msgpack.Decoder[Incoming]"

    def handle_message(self, message: Incoming) -> None:
        raise NotImplementedError

    def send_message(self, message: object) -> bool:
        return self.send_frame(encode_message(message))

    def handle_frame(self, payload: bytes | memoryview) -> None:
        try:
            message = self.decoder.decode(payload)
        except (UnicodeError, RecursionError) as error:
            raise PeerError(f"malformed message: {error}") from error
        self.handle_message(message)

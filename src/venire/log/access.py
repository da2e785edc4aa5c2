"""What a client may do in the log, by the role and the name in its certificate.

Gateways are trusted for liveness. Signers are not, so a signer can only read and append clock
readings, at a bounded cost to the member.
"""

import asyncio
from typing import Final

from venire.log.messages import Append, ClientMessage, Revocations, Trim, WriteId
from venire.protocol.entries import Accept, Ban, ReportAbsence, Tick, decode_record
from venire.transport.framing import FrameConnection
from venire.transport.messaging import PeerError
from venire.transport.rates import TokenBucket

# An honest signer sends about 5 messages a second, and 15 while it resubscribes after a trim.
# Opening a connection counts as a message. Beyond this rate the connection is aborted.
MAX_SIGNER_MESSAGES_PER_SECOND: Final = 20
MAX_SIGNER_BURST_COUNT: Final = 40
# An honest signer has two connections. Beyond this number, a new one replaces the oldest.
MAX_SIGNER_CONNECTION_COUNT: Final = 4
# A signer may read one buffer of stored records again in this time.
SIGNER_READ_INTERVAL_S: Final = 0.5
_MAX_TICK_SIZE_BYTES: Final = 256


class ClientAccess:
    """The rights of a gateway. An instance outlives connections, so redialing gains nothing."""

    def __init__(self, name: str) -> None:
        self._name = name

    def admit_connection(self, connection: FrameConnection) -> None:
        """Raise PeerError if the client may not connect now."""

    def check_message(self, message: ClientMessage, now_s: float) -> None:
        """Raise PeerError if the client may not send `message`."""
        for data in message.records if isinstance(message, Append) else ():
            entry, _ = decode_record(data)
            if isinstance(entry, Accept | Ban | ReportAbsence) and entry.gateway != self._name:
                raise PeerError(f"{self._name} sent an entry with gateway={entry.gateway!r}")

    def get_write_id(self, append: Append) -> WriteId | None:
        return append.write_id

    async def wait_for_read(self, last_position: int) -> None:
        """Return once the client may receive the stored records up to `last_position`."""


class SignerAccess(ClientAccess):
    def __init__(self, name: str) -> None:
        super().__init__(name)
        self._messages = TokenBucket(
            tokens_per_second=MAX_SIGNER_MESSAGES_PER_SECOND, capacity=MAX_SIGNER_BURST_COUNT
        )
        self._revocation_messages = TokenBucket(tokens_per_second=1, capacity=5)
        self._reads = TokenBucket(tokens_per_second=1 / SIGNER_READ_INTERVAL_S, capacity=4)
        self._connections: list[FrameConnection] = []
        self._read_position = 0

    def admit_connection(self, connection: FrameConnection) -> None:
        self._take_token(self._messages, connection.last_received_s)
        self._connections = [*(other for other in self._connections if other.is_open), connection]
        if len(self._connections) > MAX_SIGNER_CONNECTION_COUNT:
            self._connections[0].abort()

    def check_message(self, message: ClientMessage, now_s: float) -> None:
        self._take_token(self._messages, now_s)
        match message:
            case Append(records=[data]) if _is_tick(data):
                pass
            case Append() | Trim():
                raise PeerError(f"{self._name} is a signer, which may only append clock readings")
            case Revocations():
                self._take_token(self._revocation_messages, now_s)

    def get_write_id(self, append: Append) -> WriteId | None:
        """Writer IDs are stored forever, and a repeated clock reading has no effect."""
        return None

    async def wait_for_read(self, last_position: int) -> None:
        """Only repeated reads are delayed, so that a signer can catch up at any append rate."""
        loop = asyncio.get_running_loop()
        while last_position <= self._read_position and not self._reads.take_token(loop.time()):
            await asyncio.sleep(SIGNER_READ_INTERVAL_S / 5)
        self._read_position = max(self._read_position, last_position)

    def _take_token(self, bucket: TokenBucket, now_s: float) -> None:
        if not bucket.take_token(now_s):
            raise PeerError(f"{self._name} exceeded a signer's message rate")


def create_access(role: str, name: str) -> ClientAccess:
    if role not in ("gateway", "signer"):
        raise PeerError(f"a client with {role=} is not a replica")
    return ClientAccess(name) if role == "gateway" else SignerAccess(name)


def _is_tick(data: bytes) -> bool:
    return len(data) <= _MAX_TICK_SIZE_BYTES and isinstance(decode_record(data)[0], Tick)

"""What a client may do in the log, by the role and the name in its certificate.

No single client is trusted for liveness, so each one's cost to the member is bounded.
"""

import asyncio
from typing import Final, NamedTuple

from venire.log import messages
from venire.log.messages import Append, ClientMessage, OlderPeerError, WriteId
from venire.protocol.entries import Tick, decode_record, decode_record_head
from venire.transport.dialing import read_round_trip_ms
from venire.transport.framing import FrameConnection
from venire.transport.messaging import PeerError
from venire.transport.rates import TokenBucket


class ClientLimits(NamedTuple):
    # Beyond either rate, with a burst of `BURST_DURATION_S`, the connection is aborted.
    calls_per_second: int
    # New connections and subscriptions.
    openings_per_second: int
    # Beyond this number, a new connection replaces the oldest.
    connection_count: int
    # Buffers of stored records that the client reads again. Beyond this rate, the read waits.
    repeated_reads_per_second: int


# An honest signer has two connections, makes 4 calls a second, and opens 10 subscriptions a second
# after a trim.
SIGNER_LIMITS: Final = ClientLimits(20, 20, 4, 2)
# Each process of a gateway may have its own client.
GATEWAY_LIMITS: Final = ClientLimits(4_000, 320, 64, 32)
BURST_DURATION_S: Final = 2
_MAX_TICK_SIZE_BYTES: Final = 256


class ClientAccess:
    """An instance outlives connections, so redialing gains nothing."""

    def __init__(self, role: str, name: str) -> None:
        if role not in ("gateway", "signer"):
            raise PeerError(f"a client with {role=} is not a replica")
        self.name = name
        self.is_signer = role == "signer"
        self._limits = limits = SIGNER_LIMITS if self.is_signer else GATEWAY_LIMITS
        self._calls = _create_bucket(limits.calls_per_second)
        self._openings = _create_bucket(limits.openings_per_second)
        self._reads = _create_bucket(limits.repeated_reads_per_second)
        # A connection sends at most one set a second, and answers each heartbeat at most once.
        self._revocation_sets = _create_bucket(limits.connection_count / 2)
        self._progress_reports = _create_bucket(2 / messages.HEARTBEAT_INTERVAL_S)
        self._connections: list[FrameConnection] = []
        self._read_position = 0
        self.round_trip_ms = 0.0

    @property
    def is_connected(self) -> bool:
        return any(connection.is_open for connection in self._connections)

    def admit_connection(self, connection: FrameConnection) -> None:
        """Raise PeerError if the client may not connect now."""
        self._take_token(self._openings, connection.last_received_s)
        self.round_trip_ms = read_round_trip_ms(connection.transport)
        self._connections = [*(other for other in self._connections if other.is_open), connection]
        if len(self._connections) > self._limits.connection_count:
            self._connections[0].abort()

    def check_message(self, message: ClientMessage, now_s: float) -> None:
        """Raise PeerError if the client may not send `message`."""
        match message:
            case messages.Subscribe():
                self._take_token(self._openings, now_s)
            case messages.Revocations():
                self._take_token(self._revocation_sets, now_s)
            case messages.Progress():
                self._take_token(self._progress_reports, now_s)
            case _:
                self._take_token(self._calls, now_s)
        if isinstance(message, Append):
            if message.expiry_ms < 0:
                raise OlderPeerError(self.name)
            self._check_records(message.records)

    def get_write_id(self, append: Append) -> WriteId | None:
        """A writer ID takes space in the log, and a repeated clock reading has no effect."""
        return None if self.is_signer else append.write_id

    async def wait_for_read(self, last_position: int) -> None:
        """Only repeated reads are delayed, so that a client can catch up at any append rate."""
        loop = asyncio.get_running_loop()
        while last_position <= self._read_position and not self._reads.take_token(loop.time()):
            await asyncio.sleep(0.2 / self._limits.repeated_reads_per_second)
        self._read_position = max(self._read_position, last_position)

    def _check_records(self, records: list[bytes]) -> None:
        if self.is_signer:
            if len(records) > 1 or not _is_tick(records[0]):
                raise PeerError(f"{self.name} is a signer, which may only append clock readings")
            return
        for data in records:
            if (author := decode_record_head(data).gateway) not in (None, self.name):
                raise PeerError(f"{self.name} sent an entry with {author=}")

    def _take_token(self, bucket: TokenBucket, now_s: float) -> None:
        if not bucket.take_token(now_s):
            raise PeerError(f"{self.name} exceeded a message rate of {self._limits}")


def _create_bucket(tokens_per_second: float) -> TokenBucket:
    return TokenBucket(
        tokens_per_second=tokens_per_second, capacity=tokens_per_second * BURST_DURATION_S
    )


def _is_tick(data: bytes) -> bool:
    return len(data) <= _MAX_TICK_SIZE_BYTES and isinstance(decode_record(data)[0], Tick)

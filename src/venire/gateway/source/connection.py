"""A gateway's end of the connection to one archive, which is its own or another gateway's."""

import asyncio
import logging
import socket
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Final, Protocol

import msgspec

from venire.errors import VenireError
from venire.feed import calls as messages
from venire.feed import local
from venire.feed import messages as feed
from venire.feed.upgrades import OLD_PEER_DETAIL
from venire.ledger.schema import SharedRecord
from venire.replica.messages import OpenFeed
from venire.transport.batching import BatchSender
from venire.transport.messaging import MessageConnection, PeerError
from venire.transport.revocation import RevocationSet

logger = logging.getLogger(__name__)

# Holds a new source's replayed rounds twice. A source that sends more unread messages is dropped.
_MAX_QUEUE_LENGTH: Final = 2 * feed.REPLAYED_ROUND_COUNT
# More than the bulk items that one tenant can queue at a frontend.
_MAX_BOUND_KEY_COUNT: Final = 2**17
# An archive that has not closed its store by then ends with the gateway, as in a crash.
_STOP_TIMEOUT_S: Final = 4.0


class ArchiveExitedError(VenireError):
    def __init__(self, message: local.ArchiveExit) -> None:
        super().__init__(message.error)
        self.needs_restart = message.needs_restart


class SourceListener(Protocol):
    def handle_tenants_proof(self, proof: feed.TenantsProof) -> None: ...

    def handle_link_command(self, command: local.LinkCommand) -> None: ...


class Inbox:
    """What the selected source has sent, for the parts of the gateway that consume it."""

    def __init__(self, listener: SourceListener) -> None:
        self.listener = listener
        self.selected: SourceConnection | None = None
        # Without a source, an archive that is not current still serves its public log and status.
        self.call_target: SourceConnection | None = None
        self.rounds: asyncio.Queue[tuple[SourceConnection, feed.FeedRound | local.Adopt]] = (
            asyncio.Queue()
        )
        self.results: asyncio.Queue[list[messages.Result]] = asyncio.Queue()


class SourceConnection(MessageConnection[Any]):
    inbox: Inbox

    def __init__(self, name: str) -> None:
        size_bytes = feed.MAX_FEED_BUFFER_SIZE_BYTES
        super().__init__(max_frame_size_bytes=size_bytes, max_buffer_size_bytes=size_bytes)
        self.name = name
        self.sender = BatchSender(self)
        self.heartbeat = feed.LedgerHeartbeat(False, [])
        # It is not live before its first message.
        self.silent_interval_count = feed.MAX_SILENT_INTERVAL_COUNT + 1
        # Per source, so that no record that one source made up outlasts its selection.
        self.records: dict[bytes, SharedRecord] = {}
        # The latest results of lookups, and by ID what to call after each outstanding one.
        self.bound_keys: OrderedDict[bytes, None] = OrderedDict()
        self.lookup_handlers: dict[int, Callable[[], None]] = {}
        self.answered_lookup_id = self.expired_lookup_id = -1  # The latest of each.

    def is_live(self) -> bool:
        return self.is_open and self.silent_interval_count <= feed.MAX_SILENT_INTERVAL_COUNT

    def is_usable(self) -> bool:
        return self.is_live() and self.heartbeat.is_current

    def is_complete(self) -> bool:
        return self.is_usable() and not self.heartbeat.is_backfilling

    def add_records(self, message: feed.FeedRound) -> None:
        """The first round of a subscription has all records, in versions that may be ahead."""
        for key, row in message.records.items():
            if key not in self.records or row.version >= self.records[key].version:
                self.records[key] = row

    def send_heartbeat(self, heartbeat: feed.LightHeartbeat) -> None:
        self.send_message(heartbeat)
        self.silent_interval_count += 1

    def handle_message(self, message: feed.LedgerMessage) -> None:
        inbox, self.silent_interval_count = self.inbox, 0
        if isinstance(message, feed.FeedRound):
            if self is inbox.selected:
                inbox.rounds.put_nowait((self, message))
            else:
                self.add_records(message)
        elif isinstance(message, feed.LedgerHeartbeat):
            self.heartbeat = message
        elif isinstance(message, feed.BoundKeys):
            self._finish_lookup(message)
        elif isinstance(message, feed.TenantsProof):
            # An invalid one raises, which ends the connection and so bounds the pairings.
            inbox.listener.handle_tenants_proof(message)
        elif self is inbox.call_target:
            inbox.results.put_nowait(message.results)

    def _finish_lookup(self, message: feed.BoundKeys) -> None:
        for key in message.request_keys:
            self.bound_keys[key] = None
            self.bound_keys.move_to_end(key)
        while len(self.bound_keys) > _MAX_BOUND_KEY_COUNT:
            self.bound_keys.popitem(last=False)
        self.answered_lookup_id = message.lookup_id
        if handle_lookup := self.lookup_handlers.pop(message.lookup_id, None):
            handle_lookup()


class PeerSourceConnection(SourceConnection):
    """Another gateway's archive. It is not trusted, and the connection can be replaced."""

    decoder = msgspec.msgpack.Decoder(feed.LedgerMessage)

    def __init__(self, name: str, inbox: Inbox, revocations: RevocationSet) -> None:
        super().__init__(name)
        self.inbox = inbox
        self._revocations = revocations
        # The archive decodes feed messages only after it has taken over the connection.
        self._is_accepted = False

    def handle_open(self) -> None:
        self._revocations.admit_connection(self)
        self.send_message(OpenFeed())

    def send_heartbeat(self, heartbeat: feed.LightHeartbeat) -> None:
        if self._is_accepted:
            self.send_message(heartbeat)
        self.silent_interval_count += 1
        if self.silent_interval_count > feed.RECONNECT_INTERVAL_COUNT:
            self.abort()

    def handle_message(self, message: feed.LedgerMessage) -> None:
        self._is_accepted = True
        if isinstance(message, feed.LedgerHeartbeat) and not message.supports_lookups:
            logger.error(f"the gateway {OLD_PEER_DETAIL}", extra={"source": self.name})
            raise PeerError(f"{self.name} {OLD_PEER_DETAIL}")
        queue_length = max(self.inbox.rounds.qsize(), self.inbox.results.qsize())
        if queue_length >= _MAX_QUEUE_LENGTH and isinstance(
            message, feed.FeedRound | messages.Results
        ):
            raise PeerError(f"the source exceeded {_MAX_QUEUE_LENGTH=}")
        super().handle_message(message)


class ArchiveConnection(SourceConnection):
    """The gateway's own archive. It is trusted, and the end of either process ends the other."""

    decoder = msgspec.msgpack.Decoder(local.ArchiveMessage)

    def __init__(self, name: str) -> None:
        super().__init__(name)
        self.stored_round: feed.FeedRound | None = None  # The archive's state at its start.
        self.peer_expiry_times_s: dict[str, int] = {}
        self._start_event = asyncio.Event()
        self._exit = local.ArchiveExit("the archive process exited", needs_restart=False)

    async def connect(self, archive_socket: socket.socket) -> None:
        """Return once the archive has opened its store."""
        await self._loop.create_unix_connection(lambda: self, sock=archive_socket)
        await self._start_event.wait()
        if not self.is_open:
            raise ArchiveExitedError(self._exit)

    async def run(self) -> None:
        await self.wait_closed()
        raise ArchiveExitedError(self._exit)

    async def stop_archive(self) -> None:
        if self.send_message(local.StopArchive()):
            with suppress(TimeoutError):
                await asyncio.wait_for(self.wait_closed(), _STOP_TIMEOUT_S)

    def is_responsive(self) -> bool:
        """Return whether the archive and its own child processes respond."""
        return self.is_live() and not self.heartbeat.has_hung_child

    def handle_close(self) -> None:
        self._start_event.set()

    def handle_message(self, message: local.ArchiveMessage) -> None:
        if isinstance(message, local.ArchiveExit):
            self._exit = message
        elif isinstance(message, feed.FeedRound) and self.stored_round is None:
            self.stored_round, self.records = message, dict(message.records)
            self.silent_interval_count = 0
            self._start_event.set()
        elif isinstance(message, local.Adopt):
            self.inbox.rounds.put_nowait((self, message))
        elif isinstance(message, local.AdmitLink | local.SendMembership | local.CloseLink):
            self.inbox.listener.handle_link_command(message)
        elif isinstance(message, local.PeerCertificates):
            self.peer_expiry_times_s = message.expiry_times_s
        else:
            super().handle_message(message)

"""Tells one gateway which of its submissions' keys are bound, and which another gateway binds."""

from collections import deque
from collections.abc import Callable, Sequence
from itertools import compress, filterfalse
from typing import Final, NamedTuple

from venire.archive.follower import Follower
from venire.feed.messages import BoundKeys, LookUpKeys
from venire.protocol.entries import Accept, LoggedEntry
from venire.runtime import BackgroundTasks

# A lookup whose key nobody has bound after this many later lookups belongs to a rejected request.
_MAX_WATCHED_KEY_COUNT: Final = 2**17
# Reading fewer keys costs the loop less than passing them to a thread.
_MIN_THREAD_KEY_COUNT: Final = 32
# Beyond this many queued lookups the loop reads them itself, and meanwhile receives no more.
_MAX_QUEUE_LENGTH: Final = 256


class _Lookup(NamedTuple):
    lookup_id: int
    bound_keys: list[bytes]  # Those that another gateway has pending.
    unread_keys: Sequence[bytes]  # Those that may have an outcome.


class KeyLookups:
    """Replies keep the order of the lookups."""

    def __init__(
        self,
        gateway: str,
        follower: Follower,
        tasks: BackgroundTasks,
        send_reply: Callable[[BoundKeys], None],
    ) -> None:
        self._gateway = gateway
        self._follower = follower
        self._tasks = tasks
        self._send_reply = send_reply
        self._queue: deque[_Lookup] = deque()
        self._is_reading = False
        # The keys of the gateway's lookups that are still unbound, in two generations.
        self._watched_keys: tuple[set[bytes], set[bytes]] = set(), set()

    def start_lookup(self, message: LookUpKeys) -> None:
        """The gateway may have lost its own pending requests, which a retry then restores."""
        ledger, keys = self._follower.ledger, message.request_keys
        accepts = ledger.requests.pending.accepts_by_key
        pending_keys = [*filter(accepts.__contains__, keys)]
        bound_keys = [key for key in pending_keys if accepts[key].gateway != self._gateway]
        unread_keys = [*filterfalse(accepts.__contains__, keys)] if pending_keys else keys
        if len(self._watched_keys[-1]) > _MAX_WATCHED_KEY_COUNT // 2:
            self._watched_keys = self._watched_keys[-1], set()
        self._watched_keys[-1].update(unread_keys)
        is_small = not self._queue and len(unread_keys) < _MIN_THREAD_KEY_COUNT
        self._queue.append(_Lookup(message.lookup_id, bound_keys, unread_keys))
        if is_small or len(self._queue) > _MAX_QUEUE_LENGTH:
            while self._queue:
                self._finish_lookup(ledger.tables.outcomes.get_many(self._queue[0].unread_keys))
        elif not self._is_reading:
            self._is_reading = True
            self._tasks.start(self._read_outcomes())

    def pop_taken_keys(
        self, bound_keys: list[bytes], entries: list[LoggedEntry], unbound_keys: list[bytes]
    ) -> tuple[bytes, ...]:
        """Return the watched keys that another gateway has bound. `entries` are this one's.

        Otherwise it would execute a request of which it holds only a retry.
        """
        taken_keys: set[bytes] = set()
        for watched_keys in filter(None, self._watched_keys):
            kept_keys = watched_keys.intersection(unbound_keys)
            for logged in entries:
                if isinstance(logged.entry, Accept):
                    watched_keys.difference_update(logged.entry.request_keys)
            watched_keys |= kept_keys
            taken_keys |= watched_keys.intersection(bound_keys)
            watched_keys -= taken_keys
        return tuple(sorted(taken_keys))

    async def _read_outcomes(self) -> None:
        """A round writes its outcome rows before the loop continues, so no buffer holds any."""
        while self._queue:
            lookup, table = self._queue[0], self._follower.ledger.tables.outcomes
            keys = table.encode_keys(lookup.unread_keys)
            rows = await self._follower.store.get_many_in_thread(keys)
            if self._queue and self._queue[0] is lookup:
                self._finish_lookup(rows)
        self._is_reading = False

    def _finish_lookup(self, rows: Sequence[object]) -> None:
        lookup_id, bound_keys, unread_keys = self._queue.popleft()
        bound_keys += compress(unread_keys, rows)
        for watched_keys in self._watched_keys:
            watched_keys.difference_update(bound_keys)
        self._send_reply(BoundKeys(lookup_id, tuple(bound_keys)))

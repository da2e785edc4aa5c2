"""Sends any number of small items in messages of bounded size, as fast as the peer reads them."""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Final, TypeAlias

import msgspec

from venire.transport.messaging import MessageConnection

# Takes encoded items, which a message holds in place of the items themselves.
MessageBuilder: TypeAlias = Callable[[list[Any]], object]

# Only a message with one item is larger.
MAX_BATCH_SIZE_BYTES: Final = 1024 * 1024
# A frontend's calls reserve at most this much, so their texts and answers fit.
MAX_QUEUE_SIZE_BYTES: Final = 1024 * 1024 * 1024
# The rest of the connection's buffer remains for its other messages, such as heartbeats.
_MAX_BUFFERED_SIZE_BYTES: Final = 4 * MAX_BATCH_SIZE_BYTES
_RETRY_INTERVAL_S: Final = 0.005
# The memory of a queued item besides its encoding.
_ITEM_OVERHEAD_BYTES: Final = 128


@dataclass(slots=True)
class _Batch:
    build_message: MessageBuilder
    items: list[msgspec.Raw] = field(default_factory=list)
    size_bytes: int = 0


class BatchSender:
    """Both ends of `connection` have the same `max_frame_size_bytes`. Items keep their order."""

    def __init__(self, connection: MessageConnection[Any]) -> None:
        self._connection = connection
        self._loop = asyncio.get_running_loop()
        self._batches: deque[_Batch] = deque()
        self._size_bytes = 0

    def add_item(
        self, item: object, build_message: MessageBuilder, *, delay_s: float = 0.0
    ) -> bool:
        """Return False if `item` fits no frame or the queue is full.

        The first item of an empty queue waits `delay_s` for others to share its message.
        """
        data = msgspec.msgpack.encode(item)
        size_bytes, batches = len(data) + _ITEM_OVERHEAD_BYTES, self._batches
        free_size_bytes = MAX_QUEUE_SIZE_BYTES - self._size_bytes
        if size_bytes > min(self._connection.max_frame_size_bytes // 2, free_size_bytes):
            return False
        if not batches:
            self._loop.call_later(delay_s, self._send_batches)
        if not (
            batches
            and batches[-1].build_message == build_message
            and batches[-1].size_bytes + size_bytes <= MAX_BATCH_SIZE_BYTES
        ):
            batches.append(_Batch(build_message))
        batches[-1].items.append(msgspec.Raw(data))
        batches[-1].size_bytes += size_bytes
        self._size_bytes += size_bytes
        return True

    def _send_batches(self) -> None:
        connection = self._connection
        while self._batches and connection.is_open:
            batch = self._batches[0]
            is_full = connection.transport.get_write_buffer_size() > _MAX_BUFFERED_SIZE_BYTES
            if is_full or not connection.send_message(batch.build_message(batch.items)):
                self._loop.call_later(_RETRY_INTERVAL_S, self._send_batches)
                return
            self._size_bytes -= self._batches.popleft().size_bytes
        self._batches.clear()
        self._size_bytes = 0

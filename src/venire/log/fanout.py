"""Delivery of records to a member's subscribers.

One subscription to the back end, and one encoding of each batch, serve every subscriber that is
current. A subscriber that is behind has its own subscription until it is current again.
"""

import asyncio
import math
import time
from collections.abc import Iterator
from contextlib import aclosing, suppress
from dataclasses import dataclass
from typing import NamedTuple

from venire.log.access import ClientAccess
from venire.log.backend import Backend
from venire.log.buffer import RECORD_OVERHEAD_BYTES
from venire.log.interface import LogRecord, LogTrimmedError
from venire.log.messages import BATCH_SIZE_BYTES, Records, Trimmed
from venire.runtime import BackgroundTasks
from venire.transport.framing import FrameConnection
from venire.transport.messaging import encode_message


class _Batch(NamedTuple):
    previous_position: int
    last_position: int
    frame: bytes


@dataclass(slots=True)
class _Subscriber:
    connection: FrameConnection
    access: ClientAccess
    sent_position: int
    catch_up_task: asyncio.Task[None] | None = None

    def send_batch(self, batch: _Batch) -> bool:
        """Return whether every record up to the end of `batch` has now been sent."""
        is_next = batch.previous_position <= self.sent_position < batch.last_position
        if is_next and self.connection.send_frame(batch.frame):
            self.sent_position = batch.last_position
        return self.sent_position >= batch.last_position

    def stop_catch_up(self) -> None:
        if self.catch_up_task is not None:
            self.catch_up_task.cancel()
            self.catch_up_task = None


class Fanout:
    def __init__(self, backend: Backend, tasks: BackgroundTasks) -> None:
        self._backend = backend
        self._tasks = tasks
        self._subscribers: dict[FrameConnection, _Subscriber] = {}
        self.delivered_position = 0
        self._record_count = self._delivery_time_s = 0.0  # The count decays by e in a second.

    async def run(self) -> None:
        while True:
            position = await self._backend.read_end_position()
            self._deliver_batch(_Batch(position, position, b""))
            # The log can be trimmed beyond a member that was paused or partitioned.
            with suppress(LogTrimmedError):
                async with aclosing(self._backend.subscribe(position)) as subscription:
                    async for records in subscription:
                        self._record_count = self.estimate_records_per_second() + len(records)
                        self._delivery_time_s = time.monotonic()
                        for batch in _encode_batches(self.delivered_position, records):
                            self._deliver_batch(batch)

    def estimate_records_per_second(self) -> float:
        return self._record_count * math.exp(self._delivery_time_s - time.monotonic())

    def add_subscriber(
        self, connection: FrameConnection, access: ClientAccess, after_position: int
    ) -> None:
        self.remove_subscriber(connection)
        self._subscribers[connection] = subscriber = _Subscriber(connection, access, after_position)
        if after_position < self.delivered_position:
            subscriber.catch_up_task = self._tasks.start(self._catch_up(subscriber))

    def remove_subscriber(self, connection: FrameConnection) -> None:
        if subscriber := self._subscribers.pop(connection, None):
            subscriber.stop_catch_up()

    def is_subscriber(self, connection: FrameConnection) -> bool:
        return connection in self._subscribers

    def _deliver_batch(self, batch: _Batch) -> None:
        self.delivered_position = batch.last_position
        for subscriber in self._subscribers.values():
            if subscriber.send_batch(batch):
                subscriber.stop_catch_up()
            elif subscriber.catch_up_task is None:
                subscriber.catch_up_task = self._tasks.start(self._catch_up(subscriber))

    async def _catch_up(self, subscriber: _Subscriber) -> None:
        await subscriber.connection.drain()
        # A new subscription fills a buffer even if nothing is sent, so it is a repeated read.
        await subscriber.access.wait_for_read(0)
        try:
            async with aclosing(self._backend.subscribe(subscriber.sent_position)) as subscription:
                async for records in subscription:
                    await subscriber.access.wait_for_read(records[-1].position)
                    for batch in _encode_batches(subscriber.sent_position, records):
                        while subscriber.connection.is_open and not subscriber.send_batch(batch):
                            # `drain` does not yield while the transport is closing.
                            await asyncio.sleep(0)
                            await subscriber.connection.drain()
        except LogTrimmedError as error:
            await subscriber.connection.drain()
            subscriber.connection.send_frame(encode_message(Trimmed(error.trimmed_position)))


def _encode_batches(previous_position: int, records: list[LogRecord]) -> Iterator[_Batch]:
    start = size_bytes = 0
    for stop, record in enumerate(records, start=1):
        size_bytes += len(record.data) + RECORD_OVERHEAD_BYTES
        if size_bytes >= BATCH_SIZE_BYTES or stop == len(records):
            frame = encode_message(Records(previous_position, records[start:stop]))
            yield _Batch(previous_position, record.position, frame)
            previous_position, start, size_bytes = record.position, stop, 0

"""Reads that wait for a share of a loop, in rotation by tenant."""

import time
from collections import OrderedDict
from collections.abc import Callable
from typing import Final

from venire.feed.calls import Caller, Cancel, Failure, Read
from venire.feed.errors import OverloadedError
from venire.feed.interface import CallKey

# A tenant's queue is standing once it exceeds both. A stall alone leaves a short one.
MAX_QUEUE_DELAY_S: Final = 0.25
MIN_STANDING_READ_COUNT: Final = 64


class ReadRotation:
    def __init__(self, serve_read: Callable[[Caller, Read], None]) -> None:
        self._serve_read = serve_read
        # By tenant ID, in the order of their next turns: each read with the time of its arrival.
        self._queues: OrderedDict[bytes, OrderedDict[CallKey, tuple[Read, float]]] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._queues)

    def add_read(self, caller: Caller, read: Read) -> None:
        """It replaces a queued read with the same call ID."""
        if (queue := self._queues.get(read.tenant_id)) is None:
            queue = self._queues[read.tenant_id] = OrderedDict()
        now_s = time.monotonic()
        if (
            len(queue) >= MIN_STANDING_READ_COUNT
            and read.is_new_lookup()
            and now_s - next(iter(queue.values()))[1] > MAX_QUEUE_DELAY_S
        ):
            error = OverloadedError("the tenant's lookups exceed what the gateway can serve")
            caller.send_result(Failure.from_error(read.call_id, error))
        else:
            queue[caller, read.call_id] = read, now_s

    def remove_read(self, caller: Caller, cancel: Cancel) -> None:
        if queue := self._queues.get(cancel.tenant_id):
            queue.pop((caller, cancel.call_id), None)

    def serve_next_read(self) -> None:
        if not self._queues:
            return
        tenant_id, queue = self._queues.popitem(last=False)
        if queue:
            (caller, _), (read, _) = queue.popitem(last=False)
            if queue:
                self._queues[tenant_id] = queue
            self._serve_read(caller, read)

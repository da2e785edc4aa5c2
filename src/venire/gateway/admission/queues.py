"""Serves reads and bulk submissions in rotation by tenant, within a share of the loop."""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Callable

from venire.cpu_budget import CpuBudget
from venire.feed.calls import Caller, Cancel, Read
from venire.feed.read_rotation import ReadRotation
from venire.gateway.admission.groups import Group
from venire.gateway.executor.scheduler import Scheduler


class CallQueues:
    def __init__(
        self,
        serve_read: Callable[[Caller, Read], None],
        serve_group: Callable[[Group], None],
        scheduler: Scheduler,
    ) -> None:
        """`serve_group` gives a group one turn, which takes some of its `next_call_ids`."""
        self._reads = ReadRotation(serve_read)
        self._serve_group = serve_group
        self._scheduler = scheduler
        # By tenant ID, in the order of their next turns.
        self._groups: OrderedDict[bytes, deque[Group]] = OrderedDict()
        self._event = asyncio.Event()

    def add_read(self, caller: Caller, read: Read) -> None:
        self._reads.add_read(caller, read)
        self._event.set()

    def remove_read(self, caller: Caller, cancel: Cancel) -> None:
        self._reads.remove_read(caller, cancel)

    def add_group(self, group: Group) -> None:
        self._groups.setdefault(group.options.tenant_id, deque()).append(group)
        self._event.set()

    async def run(self) -> None:
        budget, requests, has_admitted = CpuBudget(), self._scheduler.requests, False
        while True:
            await self._event.wait()
            # Admission is a third of a bulk item's cost, so a small share would starve an executor
            # that keeps up. More speed would otherwise lengthen its queue, or only reject sooner.
            is_starved = has_admitted and bool(self._groups) and not self._scheduler.is_congested()
            is_busy, is_elastic = bool(requests) and not is_starved, not self._groups
            async with budget.acquire_slice(is_busy=is_busy, is_elastic=is_elastic) as end_time_s:
                request_count = len(requests)
                while (self._reads or self._groups) and time.monotonic() < end_time_s:
                    self._reads.serve_next_read()
                    self._serve_next_group()
                has_admitted = len(requests) > request_count
            if not (self._reads or self._groups):
                self._event.clear()

    def _serve_next_group(self) -> None:
        if not self._groups:
            return
        tenant_id, queue = self._groups.popitem(last=False)
        self._serve_group(queue[0])
        if not queue[0].next_call_ids:
            queue.popleft()
        if queue:
            self._groups[tenant_id] = queue

"""Serves the gateways' reads in rotation by tenant, within a share of the loop."""

import asyncio
import time
from collections import OrderedDict

from venire.archive.reads.barriers import LedgerReads
from venire.cpu_budget import CpuBudget
from venire.feed.calls import Caller, Cancel, Read
from venire.feed.interface import CallKey
from venire.ledger.ledger import Ledger


class ReadQueue:
    def __init__(self, ledger: Ledger, reads: LedgerReads) -> None:
        self._ledger = ledger
        self._reads = reads
        self._queues: OrderedDict[bytes, OrderedDict[CallKey, Read]] = OrderedDict()  # By tenant.
        self._read_event = asyncio.Event()

    def add_read(self, caller: Caller, read: Read) -> None:
        self._queues.setdefault(read.tenant_id, OrderedDict())[caller, read.call_id] = read
        self._read_event.set()

    def cancel_read(self, caller: Caller, cancel: Cancel) -> None:
        if queue := self._queues.get(cancel.tenant_id):
            queue.pop((caller, cancel.call_id), None)
        self._reads.cancel_read(caller, cancel)

    async def run(self) -> None:
        budget = CpuBudget()
        while True:
            await self._read_event.wait()
            is_busy = bool(self._ledger.requests.pending or self._ledger.tables.open_commits.rows)
            async with budget.acquire_slice(is_busy=is_busy, is_elastic=True) as end_time_s:
                while self._queues and time.monotonic() < end_time_s:
                    self._serve_next_read()
            if not self._queues:
                self._read_event.clear()

    def _serve_next_read(self) -> None:
        tenant_id, queue = self._queues.popitem(last=False)
        if queue:
            (caller, _), read = queue.popitem(last=False)
            self._reads.start_read(caller, read, is_appended=False)
        if queue:
            self._queues[tenant_id] = queue

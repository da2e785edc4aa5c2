"""Simulated disks, and the simulated ordered log."""

import asyncio
from bisect import bisect_right
from operator import attrgetter

from tests.support.store import MemoryStore
from venire.ledger.schema import Tables
from venire.log.interface import LogRecord, LogTrimmedError, LogUnavailableError, OrderedLog

LOG_NAME = "log"


class DiskStore(MemoryStore):
    """Has the interface of `RocksStore`, and can undo the writes since the last `sync`."""

    corruption = None
    stage_rows = dict

    def __init__(self, items=(), undo_batches=()):
        super().__init__(items)
        self.undo_batches = list(undo_batches)
        self.begin_operation = lambda: True

    def write(self, changes):
        self.begin_operation()
        self.undo_batches.append({key: self.get(key) for key in changes})
        super().write(changes)

    def ingest_rows(self, rows):
        """These are durable at once, even if earlier writes are not."""
        self.begin_operation()
        super().write(rows)

    async def wait_for_move(self):
        pass

    def discard_rows(self, rows):
        pass

    def delete_range(self, start, stop):
        self.write({key: None for key, _ in self.scan(start, stop)})

    def sync(self):
        self.begin_operation()
        self.undo_batches.clear()

    def start_sync(self):
        return self._sync_batches(list(self.undo_batches), duration_s=0.0005)

    async def get_many_in_thread(self, keys):
        rows = self.get_many(keys)
        await asyncio.sleep(0.001)
        return rows

    async def sync_in_thread(self):
        await self._sync_batches(list(self.undo_batches), duration_s=0.02)

    async def _sync_batches(self, batches, *, duration_s):
        """Covers only the writes that precede the call."""
        await asyncio.sleep(duration_s)
        self.begin_operation()
        synced_ids = set(map(id, batches))
        self.undo_batches[:] = [item for item in self.undo_batches if id(item) not in synced_ids]

    async def purge_in_thread(self):
        await self.sync_in_thread()

    async def compact_in_thread(self, key_ranges):
        pass

    def estimate_row_count(self, key):
        return 0

    async def move_payloads(self):
        return False

    def verify_checksums(self):
        yield

    def close(self):
        pass

    def copy(self, *, lost_write_count=0):
        store = DiskStore(self.items, self.undo_batches)
        for _ in range(lost_write_count):
            MemoryStore.write(store, store.undo_batches.pop())
        return store

    def is_durable(self, key):
        return key in self.items and not any(key in batch for batch in self.undo_batches)

    def read_durable_position(self):
        tables = Tables(self.copy(lost_write_count=len(self.undo_batches)))
        start = tables.history_start.get(0)
        signed_round = tables.signed_round.get(0) if start is None or start.is_replicated else 0
        return tables.rounds[signed_round].header.log_position if signed_round else 0


class LogService:
    """The log's contract without its consensus. It retains trimmed records for the checkers."""

    def __init__(self, loop):
        self.loop = loop
        self.random = loop.create_random(LOG_NAME)
        self.records = []
        self.trimmed_position = 0
        # The share of appends that are lost, unacknowledged, late or repeated.
        self.fault_probability = 0.0
        self.waiters = []

    def get_end_position(self):
        return self.records[-1].position if self.records else 0

    def append_record(self, data):
        gap = self.random.choice((1, 1, 1, 2, 5))
        # The next record ends the write, whenever it comes.
        is_deferred = self.fault_probability > 0 and gap > 1
        self.records.append(LogRecord(self.get_end_position() + gap, data, is_deferred))
        waiters, self.waiters = self.waiters, []
        for waiter in waiters:
            if not waiter.done():
                waiter.set_result(None)


class LogConnection(OrderedLog):
    def __init__(self, service, process, *, timeout_s):
        self._service = service
        self._loop = service.loop
        self._process = process
        self._timeout_s = timeout_s
        self._last_send = None, 0.0
        self._random = service.loop.create_random(LOG_NAME, process.name)

    def get_member_transports(self):
        return {}

    async def append(self, data):
        if not self._process.begin_operation():
            await asyncio.sleep(self._timeout_s)
            return
        fault = None
        if self._random.random() < self._service.fault_probability:
            fault = self._random.choice(("lost", "unacknowledged", "late", "repeated"))
        if fault in ("late", "repeated"):
            self._loop.call_later(self._random.expovariate(1), self._service.append_record, data)

        async def send_record():
            while self._loop.is_blocked(self._process.name, LOG_NAME):
                await asyncio.sleep(0.05)
            latency_s, now_s = self._loop.sample_latency_s(self._random), self._loop.now_s
            if now_s == self._last_send[0]:  # Appends that begin together keep their order.
                latency_s = self._last_send[1] + 1e-6
            self._last_send = now_s, latency_s
            if fault not in ("lost", "late"):
                # A record that has been sent takes effect even if its sender crashes.
                self._loop.call_later(latency_s, self._service.append_record, data)
            await asyncio.sleep(latency_s if fault in (None, "repeated") else 2 * self._timeout_s)

        await self._run_operation(send_record)

    async def subscribe(self, after_position):
        service = self._service
        while True:
            if service.get_end_position() <= after_position:
                service.waiters.append(self._loop.create_future())
                await service.waiters[-1]
            await self._loop.wait_for_link(LOG_NAME, self._process.name, self._random)
            if after_position < service.trimmed_position:
                raise LogTrimmedError(
                    after_position=after_position, trimmed_position=service.trimmed_position
                )
            start = bisect_right(service.records, after_position, key=attrgetter("position"))
            if records := service.records[start : start + self._random.choice((8, 64, 1024))]:
                after_position = records[-1].position
                yield records

    async def get_end_position(self):
        await self._run_operation(self._reach_service)
        return self._service.get_end_position()

    async def trim(self, through_position):
        position = min(through_position, await self.get_end_position())
        self._service.trimmed_position = max(self._service.trimmed_position, position)

    async def close(self):
        pass

    async def _reach_service(self):
        await self._loop.wait_for_link(self._process.name, LOG_NAME, self._random)

    async def _run_operation(self, send_request):
        try:
            async with asyncio.timeout(self._timeout_s):
                await send_request()
                await self._loop.wait_for_link(LOG_NAME, self._process.name, self._random)
        except TimeoutError:
            raise LogUnavailableError(f"no confirmation within {self._timeout_s} s") from None

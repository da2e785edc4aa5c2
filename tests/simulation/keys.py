"""The key set's worker on a simulated disk. It runs the production `KeyStore`."""

import asyncio
from bisect import bisect_left
from concurrent.futures import Future

from tests.simulation.loop import CURRENT_PROCESS
from venire.ledger.store_errors import CorruptStoreError
from venire.replica.keys.store import KeyStore


class KeyDisk:
    """Has the interface of `KeyDatabase`. Without a WAL, every crash loses the latest writes."""

    def __init__(self, rows=()):
        self.rows = dict(rows)
        self.is_corrupt = False
        self.begin_operation = None  # Until a worker opens it.
        self.delay_s = 0.0  # Of each call.
        self._undo_batches = []

    def copy_after_crash(self, random):
        disk = KeyDisk(self.rows)
        disk.is_corrupt = self.is_corrupt
        for batch in self._undo_batches[random.randint(0, len(self._undo_batches)) :][::-1]:
            disk.rows = {key: value for key, value in (disk.rows | batch).items() if value}
        return disk

    def open(self):
        self._check_blocks()

    def clear(self):
        self.begin_operation()
        self.rows, self._undo_batches, self.is_corrupt = {}, [], False

    def get_values(self, keys):
        self._check_blocks()
        return list(map(self.rows.get, keys))

    def put_rows(self, groups):
        if rows := {key: value for keys, value in groups for key in keys}:
            self.begin_operation()
            self._undo_batches.append({key: self.rows.get(key) for key in rows})
            self.rows.update(rows)

    def read_rows(self, start, *, max_count):
        self._check_blocks()
        keys = sorted(self.rows)
        return [(key, self.rows[key]) for key in keys[bisect_left(keys, start) :][:max_count]]

    def ingest_files(self, files):
        self.begin_operation()
        for rows in files:
            self.rows.update(rows)

    def start_flush(self):
        self.begin_operation()
        self._undo_batches.clear()
        future = Future()
        future.set_result(None)
        return future

    def _check_blocks(self):
        if self.is_corrupt:
            raise CorruptStoreError("a simulated block is corrupt")


class SimulatedKeyWorker:
    """Runs each call in order, and delays it and its result at random."""

    def __init__(self, cluster, directory, network_id):
        self._process = CURRENT_PROCESS.get()
        self._machine = cluster.machines[self._process.name]
        self._directory, self._network_id = directory, network_id
        self._calls = asyncio.Queue()
        self.stage_rows = lambda keys, values: dict(zip(keys, values, strict=True))

    async def start(self):
        def detach_disk():
            machine.key_disk = machine.key_disk.copy_after_crash(self._process.random)

        machine = self._machine
        self._directory.mkdir(parents=True, exist_ok=True)
        disk = machine.key_disk if self._process.is_alive else KeyDisk()
        disk.begin_operation = self._process.begin_operation
        self._process.exit_listeners.append(detach_disk)
        self._store = KeyStore(disk, self._network_id)

    async def wait_for_failure(self):
        while True:
            future, method, arguments = await self._calls.get()
            await asyncio.sleep(self._machine.key_disk.delay_s)
            await asyncio.sleep(self._process.random.expovariate(1 / 0.001))
            result = method(self._store, *arguments)
            await asyncio.sleep(self._process.random.expovariate(1 / 0.001))
            if not future.done():
                future.set_result(result)

    def submit(self, method, *arguments):
        self._calls.put_nowait((future := self._process.loop.create_future(), method, arguments))
        return future

"""Merges the writes of a member's clients. Each write costs a Raft entry and, usually, a round.

See journal/operator-cost.md.
"""

import asyncio
import math
import time
from typing import Final

from venire.log.backend import Backend, Write
from venire.log.interface import MAX_RECORD_SIZE_BYTES
from venire.log.messages import MAX_WRITE_RECORD_COUNT, WriteId
from venire.runtime import BackgroundTasks

# No request waits for a clock reading, so it waits for a gateway's write or for the next multiple
# of this on the wall clock, when the heartbeats wake every replica anyway.
_READING_INTERVAL_S: Final = 0.1
# The least interval between a member's writes rises from 0 to its maximum between these rates of
# the whole log. The lower one is about 40 batches a second.
_MIN_RECORDS_PER_SECOND: Final = 140
_MAX_RECORDS_PER_SECOND: Final = 400
MAX_WRITE_INTERVAL_S: Final = 0.05


def compute_write_interval_s(records_per_second: float) -> float:
    excess = max(records_per_second - _MIN_RECORDS_PER_SECOND, 0)
    share = min(excess / (_MAX_RECORDS_PER_SECOND - _MIN_RECORDS_PER_SECOND), 1)
    return share * MAX_WRITE_INTERVAL_S


class _Group:
    def __init__(self) -> None:
        self.writes: list[Write] = []
        self.due_time_s = math.inf
        self.timer: asyncio.TimerHandle | None = None
        # The position, or None if each write must be made by itself.
        self.result: asyncio.Future[int | None] = asyncio.get_running_loop().create_future()
        self.task: asyncio.Task[int | None] | None = None

    def can_add_write(self, write: Write) -> bool:
        """A client may repeat a write, and etcd rejects a transaction with a repeated key."""
        writes = [*self.writes, write]
        records = [data for item in writes for data in item.records]
        writer_ids = [item.write_id.writer_id for item in writes if item.write_id]
        return (
            len(records) <= MAX_WRITE_RECORD_COUNT
            and sum(map(len, records)) <= MAX_RECORD_SIZE_BYTES
            and len(set(writer_ids)) == len(writer_ids)
        )

    def publish_result(self, task: asyncio.Task[int | None]) -> None:
        has_failed = task.cancelled() or task.exception()
        self.result.set_result(None if has_failed else task.result())


class WriteMerger:
    def __init__(self, backend: Backend, tasks: BackgroundTasks) -> None:
        self._backend = backend
        self._tasks = tasks
        self._loop = asyncio.get_running_loop()
        self._group: _Group | None = None  # The one that has not started.
        self._start_time_s = -math.inf  # Of the latest write.

    async def write_records(
        self, write_id: WriteId | None, records: list[bytes], *, interval_s: float
    ) -> int:
        """Like `Backend.write_records`, but at least `interval_s` after the previous write."""
        write, now_s = Write(write_id, records), self._loop.time()
        if self._group and not self._group.can_add_write(write):
            self._start_group()
        due_time_s = self._start_time_s + interval_s
        if write_id is None:
            due_time_s = now_s + _READING_INTERVAL_S - time.time() % _READING_INTERVAL_S
        if not self._backend.can_merge_writes or (due_time_s <= now_s and not self._group):
            self._start_time_s = now_s
        elif position := await self._join_group(write, due_time_s):
            return position
        return await self._backend.write_records(write_id, records)

    async def _join_group(self, write: Write, due_time_s: float) -> int | None:
        group = self._group = self._group or _Group()
        group.writes.append(write)
        if due_time_s <= self._loop.time():
            self._start_group()
        elif due_time_s < group.due_time_s:
            if group.timer:
                group.timer.cancel()
            group.due_time_s = due_time_s
            group.timer = self._loop.call_at(due_time_s, self._start_group)
        try:
            return await asyncio.shield(group.result)
        except asyncio.CancelledError:
            # An expired write must not be attempted again, so the others continue by themselves.
            if group.task:
                group.task.cancel()
            group.writes.remove(write)
            raise

    def _start_group(self) -> None:
        group, self._group, self._start_time_s = self._group, None, self._loop.time()
        assert group is not None
        if group.timer:
            group.timer.cancel()
        if len(group.writes) > 1:
            group.task = self._tasks.start(self._backend.write_together(list(group.writes)))
            group.task.add_done_callback(group.publish_result)
        else:
            group.result.set_result(None)

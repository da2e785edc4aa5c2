"""Linearizable reads of requests from the ledger.

An outcome is final until it is erased, so it is served at once under the lease. Any other state
may be stale, so "pending" and "unknown" are served only after a barrier.
"""

import time
from collections import deque
from collections.abc import Sequence
from typing import Final

from venire.archive.follower import Follower
from venire.archive.reads.answers import AnswerReader
from venire.cpu_budget import CpuBudget
from venire.feed.calls import Answer, Caller, Cancel, Failure, Read, Result
from venire.feed.errors import PrunedError, UnavailableError, UnknownRequestError
from venire.feed.interface import CallKey, RoundUpdate
from venire.ledger.schema import Outcome
from venire.protocol.entries import Accept
from venire.runtime import BackgroundTasks

_PRUNED_DETAIL: Final = "this request's text and output have been pruned"


class LedgerReads:
    def __init__(self, follower: Follower, reader: AnswerReader, tasks: BackgroundTasks) -> None:
        self._follower = follower
        self._ledger = follower.ledger
        self._reader = reader
        self._tasks = tasks
        # The unanswered reads, by request key.
        self._reads: dict[bytes, dict[CallKey, Read]] = {}
        self._barrier_reads: list[tuple[Caller, Read]] = []
        self._appended_reads: list[tuple[Caller, Read]] = []
        self._barrier_budget = CpuBudget()

    def is_bound(self, request_key: bytes) -> bool:
        return self._reader.get_state(request_key) is not None

    def start_read(self, caller: Caller, read: Read, *, is_appended: bool) -> None:
        self._reads.setdefault(read.request_key, {})[caller, read.call_id] = read
        if self._answer_read(caller, read):
            return
        # While backfilling, an appended key may have been bound before the checkpoint.
        is_appended &= not self._follower.is_backfilling()
        if not (read.is_waiting and (is_appended or self.is_bound(read.request_key))):
            self._queue_barrier_read(caller, read)
        elif self._ledger.history_start.round and not self.is_bound(read.request_key):
            # No round will ever bind or finish a pruned key.
            if not self._appended_reads:
                self._tasks.start(self._check_appended_reads())
            self._appended_reads.append((caller, read))

    async def _check_appended_reads(self) -> None:
        reads, self._appended_reads = self._appended_reads, []
        try:
            await self._reject_pruned_reads(reads)
        except UnavailableError as error:
            self._fail_reads(reads, error)

    async def _reject_pruned_reads(self, reads: Sequence[tuple[Caller, Read]]) -> None:
        start = None
        while start != self._ledger.history_start:
            start = self._ledger.history_start
            keys = await self._follower.find_pruned_keys([read.request_key for _, read in reads])
            pruned_reads = [item for item in reads if item[1].request_key in keys]
            self._fail_reads(pruned_reads, PrunedError(_PRUNED_DETAIL))

    def _fail_reads(self, reads: Sequence[tuple[Caller, Read]], error: Exception) -> None:
        for caller, read in reads:
            if self._is_unanswered(caller, read):
                self._send_result(caller, read, Failure.from_error(read.call_id, error))

    def _is_unanswered(self, caller: Caller, read: Read) -> bool:
        return self._reads.get(read.request_key, {}).get((caller, read.call_id)) is read

    def cancel_read(self, caller: Caller, call: Cancel | Read) -> None:
        reads = self._reads.get(call.request_key, {})
        if reads.pop((caller, call.call_id), None) and not reads:
            del self._reads[call.request_key]

    def handle_round(self, update: RoundUpdate) -> None:
        for logged in update.completed.entries:
            if not logged.is_valid and isinstance(logged.entry, Accept):
                # A read that was sent as appended would wait for a binding that never comes.
                for key in filter(self._reads.__contains__, logged.entry.request_keys):
                    for (caller, _), read in self._reads[key].items():
                        self._queue_barrier_read(caller, read)
        for keys in (update.completed.finished_keys, update.completed.bound_keys):
            for key in filter(self._reads.__contains__, keys):
                for (caller, _), read in list(self._reads[key].items()):
                    if self._follower.lease.is_valid():
                        self._answer_read(caller, read)
                    else:  # This gateway is catching up, so the barrier is about to pass.
                        self._queue_barrier_read(caller, read)

    def _queue_barrier_read(self, caller: Caller, read: Read) -> None:
        if not self._barrier_reads:
            self._tasks.start(self._answer_after_barrier())
        self._barrier_reads.append((caller, read))

    async def _answer_after_barrier(self) -> None:
        reads, self._barrier_reads = deque(self._barrier_reads), []
        barrier_error = None
        try:
            await self._follower.wait_for_barrier()
            await self._reject_pruned_reads(reads)
        except UnavailableError as error:
            barrier_error = error
        start = self._ledger.history_start
        while reads:
            is_busy = bool(self._ledger.requests.pending)
            async with self._barrier_budget.acquire_slice(is_busy=is_busy) as end_time_s:
                while reads and time.monotonic() < end_time_s:
                    caller, read = reads.popleft()
                    if not self._is_unanswered(caller, read):
                        continue
                    if start != self._ledger.history_start and not barrier_error:
                        self._queue_barrier_read(caller, read)  # Its key may have been pruned.
                        continue
                    if barrier_error:
                        self._send_result(
                            caller, read, Failure.from_error(read.call_id, barrier_error)
                        )
                    else:
                        self._answer_read(caller, read, is_after_barrier=True)

    def _answer_read(self, caller: Caller, read: Read, *, is_after_barrier: bool = False) -> bool:
        """Send the result of `read` if the ledger determines it, and return whether it does."""
        result: Result | None
        try:
            result = self._find_answer(read, is_after_barrier)
        except Exception as error:  # A defect must not let one call end every gateway.
            result = Failure.from_error(read.call_id, error)
        if result is not None:
            self._send_result(caller, read, result)
        return result is not None

    def _find_answer(self, read: Read, is_after_barrier: bool) -> Answer | None:
        state = self._reader.get_state(read.request_key)
        if state is not None or is_after_barrier:
            self._follower.require_history(state)
        if state is None:
            if not is_after_barrier:
                return None
            if read.text is not None:
                raise UnavailableError("the log did not confirm the request")
            raise UnknownRequestError("no request has been acknowledged under this ID")
        if state.accept_position <= self._ledger.history_start.log_position:
            raise PrunedError(_PRUNED_DETAIL)
        if not is_after_barrier:
            self._follower.lease.require_validity()
        if isinstance(state, Outcome) or (is_after_barrier and not read.is_waiting):
            return self._reader.build_answer(read, state)
        self._reader.check_submission(read, state)
        return None

    def _send_result(self, caller: Caller, read: Read, result: Result) -> None:
        self.cancel_read(caller, read)
        caller.send_result(result)

"""An asyncio event loop in virtual time, shared by processes that can pause and crash."""

import asyncio
import contextvars
import heapq
import traceback
from collections import deque
from itertools import count
from random import Random

from tests.support.keys import START_TIME_MS
from venire.errors import VenireError

CURRENT_PROCESS = contextvars.ContextVar("process")
_MAX_CALLBACKS_PER_INSTANT = 200_000


class Process:
    """One run of a program. Its callbacks and tasks inherit it through `CURRENT_PROCESS`."""

    def __init__(self, loop, name, role):
        self.loop = loop
        self.name = name
        self.role = role
        self.random = loop.create_random(name)
        self.clock_offset_s = float(self.random.randrange(1, 100_000))
        self.wall_clock_error_s = 0.0
        self.is_alive = True
        self.is_paused = False
        self.has_lost_power = False
        # If set, the process crashes instead of performing this many more I/O operations.
        self.remaining_operation_count = None
        self.exit_error = None
        self.exit_listeners = []
        self.signal_handlers = {}
        self.tasks = {}
        self.backlog = []
        self.context = contextvars.Context()
        self.context.run(CURRENT_PROCESS.set, self)

    def read_wall_clock_s(self):
        return START_TIME_MS / 1000 + self.loop.now_s + self.wall_clock_error_s

    def begin_operation(self):
        """Return whether the next send, append, write or sync takes effect."""
        if self.remaining_operation_count is not None:
            self.remaining_operation_count -= 1
            if self.remaining_operation_count < 0:
                self.crash()
        return self.is_alive

    def call_soon(self, callback, *arguments):
        self.loop.call_soon(callback, *arguments, context=self.context)

    def start_task(self, coroutine):
        return self.loop.create_task(coroutine, context=self.context.copy())

    def start_service(self, coroutine):
        """Run `coroutine`, and exit when it ends."""

        def handle_exit(task):
            error = None if task.cancelled() else task.exception()
            if self.is_alive:
                self.exit_error = error
                self.crash()

        self.start_task(coroutine).add_done_callback(handle_exit, context=self.context)

    def resume(self):
        self.is_paused = False
        self.loop.ready += self.backlog
        self.backlog = []

    def crash(self):
        """Disable all I/O, so that the tasks can unwind without a visible effect."""
        if self.is_alive:
            self.is_alive = False
            self.resume()
            for listener in self.exit_listeners:
                listener()
            for task in list(self.tasks):
                task.cancel()


class _Handle:
    __slots__ = ("arguments", "callback", "context")

    def __init__(self, callback, arguments, context):
        self.callback = callback
        self.arguments = arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = self.arguments = None

    def cancelled(self):
        return self.callback is None


class SimulatedLoop(asyncio.AbstractEventLoop):
    def __init__(self, seed):
        self.seed = seed
        self.now_s = 0.0
        self.ready = deque()
        # Exceptions that production code did not handle.
        self.errors = []
        self._timers = []
        self._sequence = count()

    def create_random(self, *labels):
        """Return an independent stream, so that one component's draws never shift another's."""
        return Random(repr((self.seed, self.now_s, labels)))

    def run_for(self, duration_s):
        end_s, timers = self.now_s + duration_s, self._timers
        asyncio._set_running_loop(self)
        try:
            self._run_ready_callbacks()
            while timers and timers[0][0] <= end_s:
                self.now_s = timers[0][0]
                while timers and timers[0][0] == self.now_s:
                    self.ready.append(heapq.heappop(timers)[2])
                self._run_ready_callbacks()
        finally:
            asyncio._set_running_loop(None)
        self.now_s = end_s

    def run_until(self, is_satisfied, *, timeout_s):
        """Return whether `is_satisfied()` became true within `timeout_s` of virtual time."""
        deadline_s = self.now_s + timeout_s
        while not is_satisfied():
            if self.now_s >= deadline_s:
                return False
            self.run_for(0.05)
        return True

    def record_error(self, process, error):
        self.errors.append(f"{process.name}: {''.join(traceback.format_exception(error))}")

    def schedule(self, time_s, callback, arguments, context):
        """Like `call_at`, on the global clock rather than the current process's."""
        handle = _Handle(callback, arguments, context)
        heapq.heappush(self._timers, (max(time_s, self.now_s), next(self._sequence), handle))
        return handle

    def _run_ready_callbacks(self):
        for _ in range(_MAX_CALLBACKS_PER_INSTANT):
            if not self.ready:
                return
            handle = self.ready.popleft()
            if handle.callback is None:
                continue
            process = handle.context[CURRENT_PROCESS]
            if process.is_paused:
                process.backlog.append(handle)
                continue
            try:
                handle.context.run(handle.callback, *handle.arguments)
            except Exception as error:
                if process.is_alive:
                    self.record_error(process, error)
        raise RuntimeError(f"{process.name} is in a busy loop at {self.now_s=}")

    # The part of asyncio's interface that needs no network.

    def time(self):
        return self.now_s + CURRENT_PROCESS.get().clock_offset_s

    def call_soon(self, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context)
        self.ready.append(handle)
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        return self.schedule(self.now_s + delay, callback, arguments, context)

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(when - self.time(), callback, *arguments, context=context)

    def run_in_executor(self, executor, function, *arguments):
        def run_function():
            try:
                future.set_result(function(*arguments))
            except VenireError as error:
                future.set_exception(error)

        future = self.create_future()
        self.call_soon(lambda: future.done() or run_function())
        return future

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, name=None, context=None):
        process = CURRENT_PROCESS.get() if context is None else context[CURRENT_PROCESS]
        task = asyncio.Task(coro, loop=self, context=context)
        process.tasks[task] = None
        task.add_done_callback(process.tasks.pop, context=process.context)
        if not process.is_alive:
            task.cancel()
        return task

    def add_signal_handler(self, sig, callback):
        CURRENT_PROCESS.get().signal_handlers[sig] = callback

    def call_exception_handler(self, context):
        self.errors.append(f"{context['message']}: {context.get('exception')!r}")

    def get_debug(self):
        return False

    def is_closed(self):
        return False

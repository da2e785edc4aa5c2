"""Models of cores and links in virtual time, with the costs of the journal."""

import heapq
import math
from collections import deque
from dataclasses import dataclass
from itertools import count
from random import Random

_SLICE_MS = 3.0
_PACKET_SIZE_BYTES = 1460
# The means of the time for which a host takes a core, and of the time between two levels of that.
_STEAL_PAUSE_MS = 8.0
_STEAL_PERIOD_MS = 10_000
_MAX_STOLEN_SHARE = 0.65


class Clock:
    def __init__(self):
        self.now_ms = 0.0
        self._events = []
        self._sequence = count()

    def call_later(self, delay_ms, function, *arguments):
        event = (self.now_ms + delay_ms, next(self._sequence), function, arguments)
        heapq.heappush(self._events, event)

    def run_until(self, end_ms):
        while self._events[0][0] < end_ms:
            self.now_ms, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)


class Machine:
    """Each job joins the shorter of two random run queues, which are served round-robin."""

    def __init__(self, clock, random, core_count, speed, *, stolen_share=0.0):
        """`stolen_share` is the mean share of the time that the machine's host takes."""
        self._clock, self._random = clock, random.random
        self._queues = [deque() for _ in range(core_count)]
        self._current_queue = None
        self._pauses_per_ms = 0.0
        self.speed = speed
        if stolen_share:
            # The host's behavior must not depend on the rules that are compared.
            self._change_steal(Random(random.random()), stolen_share)

    def run_job(self, cost_ms, function, *arguments):
        queues, random = self._queues, self._random
        first, second = queues[int(random() * len(queues))], queues[int(random() * len(queues))]
        queue = first if len(first) <= len(second) else second
        queue.append([cost_ms / self.speed, function, arguments])
        if len(queue) == 1 and queue is not self._current_queue:
            self._start_slice(queue)

    def continue_job(self, cost_ms, function, *arguments):
        """Keep the core of the job whose function is being called."""
        self._current_queue.appendleft([cost_ms / self.speed, function, arguments])

    def _start_slice(self, queue):
        duration_ms = min(queue[0][0], _SLICE_MS)
        if self._pauses_per_ms and self._random() < self._pauses_per_ms * duration_ms:
            duration_ms -= _STEAL_PAUSE_MS * math.log(1 - self._random())
        self._clock.call_later(duration_ms, self._end_slice, queue)

    def _change_steal(self, random, mean_share):
        share = min(random.expovariate(1 / mean_share), _MAX_STOLEN_SHARE)
        self._pauses_per_ms = share / (1 - share) / _STEAL_PAUSE_MS
        delay_ms = random.expovariate(1 / _STEAL_PERIOD_MS)
        self._clock.call_later(delay_ms, self._change_steal, random, mean_share)

    def _end_slice(self, queue):
        job = queue.popleft()
        job[0] -= _SLICE_MS
        if job[0] > 0:
            queue.append(job)
        else:
            self._current_queue = queue
            job[1](*job[2])
            self._current_queue = None
        if queue:
            self._start_slice(queue)


class DedicatedMachine:
    """One node's own, on which messages never wait for a core."""

    def __init__(self, clock, speed):
        self._clock = clock
        self.speed = speed

    def run_job(self, cost_ms, function, *arguments):
        self._clock.call_later(cost_ms / self.speed, function, *arguments)

    continue_job = run_job


class Process:
    """An event loop. It takes all waiting jobs at once, and their results show when all end."""

    def __init__(self, machine):
        self._machine = machine
        self._jobs = []
        self._is_running = False

    def run_job(self, cost_ms, function, *arguments):
        self._jobs.append((cost_ms, function, arguments))
        if not self._is_running:
            self._start_iteration()

    def _start_iteration(self):
        jobs, self._jobs, self._is_running = self._jobs, [], True
        self._machine.run_job(sum([job[0] for job in jobs]), self._end_iteration, jobs)

    def _end_iteration(self, jobs):
        for _, function, arguments in jobs:
            function(*arguments)
        self._is_running = False
        if self._jobs:
            self._start_iteration()


class Link:
    """First in, first out, without a limit on the buffer."""

    def __init__(self, mbit_s):
        self._bytes_per_ms = mbit_s * 125
        self._idle_time_ms = 0.0
        self.sent_bytes = 0

    def send_bytes(self, size_bytes, time_ms):
        """Return when the last byte has left."""
        self.sent_bytes += size_bytes
        self._idle_time_ms = max(self._idle_time_ms, time_ms) + size_bytes / self._bytes_per_ms
        return self._idle_time_ms


@dataclass(frozen=True)
class Site:
    round_trip_ms: float
    jitter_ms: float
    loss_rate: float

    def draw_transfer_time_ms(self, size_bytes, random):
        """TCP's slow start, and one or two further round trips after a lost packet."""
        packet_count = math.ceil(size_bytes / _PACKET_SIZE_BYTES)
        round_trip_count = math.ceil(math.log2(packet_count / 10 + 1)) - 0.5
        if random.random() > (1 - self.loss_rate) ** packet_count:
            round_trip_count += random.choice((1, 1, 2))
        return round_trip_count * (self.round_trip_ms + random.random() * self.jitter_ms)

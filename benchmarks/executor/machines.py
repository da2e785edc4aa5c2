"""Models of cores, links and nodes in virtual time, with the costs of the journal."""

import heapq
import math
from collections import deque
from dataclasses import dataclass
from itertools import count

_SLICE_MS = 3.0
_PACKET_SIZE_BYTES = 1460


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

    def __init__(self, clock, random, core_count):
        self._clock, self._random = clock, random
        self._queues = [deque() for _ in range(core_count)]

    def run_job(self, cost_ms, function, *arguments):
        queue = min(self._random.choices(self._queues, k=2), key=len)
        queue.append([cost_ms, function, arguments])
        if len(queue) == 1:
            self._start_slice(queue)

    def _start_slice(self, queue):
        self._clock.call_later(min(queue[0][0], _SLICE_MS), self._end_slice, queue)

    def _end_slice(self, queue):
        job = queue.popleft()
        job[0] -= _SLICE_MS
        if job[0] > 0:
            queue.append(job)
        if queue:
            self._start_slice(queue)
        if job[0] <= 0:
            job[1](*job[2])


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


@dataclass(eq=False)
class Node:
    public_key: bytes
    site: Site
    machine: Machine
    is_slow: bool
    is_dishonest: bool
    resume_time_ms: float = 0.0

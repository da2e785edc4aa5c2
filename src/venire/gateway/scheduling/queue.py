"""Requests that wait for a batch, earliest deadline first."""

import heapq
import math
from dataclasses import dataclass
from itertools import count

from venire.protocol.limits import MAX_BATCH_TEXT_SIZE_BYTES


@dataclass(slots=True, eq=False, kw_only=True)
class Request:
    key: bytes
    salt: bytes
    input_commitment: bytes
    text: bytes
    model_id: bytes
    deadline_ms: int  # In log time.
    is_bulk: bool
    # Empty for a request that was taken over from the log.
    tenant_id: bytes = b""
    arrival_time_ms: float = 0.0
    is_active: bool = True


class RequestQueue:
    def __init__(self) -> None:
        # Removal is lazy, so the heap also holds entries that `_requests` no longer lists.
        self._heap: list[tuple[int, int, Request]] = []
        self._requests: set[Request] = set()
        self._sequence = count()
        self.size_bytes = 0

    def __len__(self) -> int:
        return len(self._requests)

    def push(self, request: Request) -> None:
        heapq.heappush(self._heap, (request.deadline_ms, next(self._sequence), request))
        self._requests.add(request)
        self.size_bytes += len(request.text)

    def discard(self, request: Request) -> None:
        """Remove `request` if it is queued. It must not be pushed again."""
        if request in self._requests:
            self._release_request(request)
            if len(self._heap) > 2 * len(self._requests):
                self._heap = sorted(entry for entry in self._heap if entry[2] in self._requests)

    def peek(self) -> Request | None:
        while self._heap and self._heap[0][2] not in self._requests:
            heapq.heappop(self._heap)
        return self._heap[0][2] if self._heap else None

    def take_batch(self, max_size: int) -> list[Request]:
        """Remove the most urgent requests that share a model and fit one task."""
        requests: list[Request] = []
        size_bytes = 0
        while len(requests) < max_size and (request := self.peek()):
            size_bytes += len(request.text)
            if requests and (
                size_bytes > MAX_BATCH_TEXT_SIZE_BYTES or request.model_id != requests[0].model_id
            ):
                break
            heapq.heappop(self._heap)
            self._release_request(request)
            requests.append(request)
        return requests

    def move_requests(self, target: "RequestQueue", *, max_deadline_ms: float = math.inf) -> None:
        while (request := self.peek()) and request.deadline_ms <= max_deadline_ms:
            target.push(*self.take_batch(1))

    def _release_request(self, request: Request) -> None:
        self._requests.remove(request)
        self.size_bytes -= len(request.text)

"""One timer for all requests that expire at the same time, such as the texts of one call."""

import asyncio
from collections.abc import Callable

from venire.clock import read_clock_ms
from venire.gateway.executor.request import Request


class ExpiryTimers:
    def __init__(self, expire_request: Callable[[Request], None]) -> None:
        self._expire_request = expire_request
        self._loop = asyncio.get_running_loop()
        # By the time on `read_clock_ms`: its timer, and its requests by key.
        self._groups: dict[float, tuple[asyncio.TimerHandle, dict[bytes, Request]]] = {}

    def add_request(self, request: Request, expiry_ms: float) -> None:
        if (group := self._groups.get(expiry_ms)) is None:
            delay_s = max(expiry_ms - read_clock_ms(), 0) / 1000
            timer = self._loop.call_later(delay_s, self._expire_group, expiry_ms)
            group = self._groups[expiry_ms] = timer, {}
        group[1][request.key] = request

    def remove_request(self, request_key: bytes, expiry_ms: float) -> None:
        if group := self._groups.get(expiry_ms):
            timer, requests = group
            requests.pop(request_key, None)
            if not requests:
                timer.cancel()
                del self._groups[expiry_ms]

    def _expire_group(self, expiry_ms: float) -> None:
        for request in self._groups.pop(expiry_ms)[1].values():
            self._expire_request(request)

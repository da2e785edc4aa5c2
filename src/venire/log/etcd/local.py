"""Calls to the etcd that a monitor accompanies.

etcd forwards writes to its leader, and clients leave a member that fails, so a monitor never uses
another member's etcd.
"""

import asyncio
import contextlib
import math
import ssl
from typing import Any, Final

from grpclib.const import Status
from grpclib.exceptions import GRPCError

from venire.log.config import LogMemberConfig
from venire.log.etcd.channel import CALL_ERRORS, MemberChannel, messages
from venire.log.interface import LogError

_MAX_BACKOFF_S: Final = 0.25
# Longer than a subscription takes to read a damaged batch again.
_DAMAGE_SILENCE_S: Final = 3.0


class RevisionRangeError(LogError):
    """A revision has been compacted, or the member has not reached it."""


class QuotaExceededError(LogError):
    """The member's database is larger than its quota."""


class LocalEtcd:
    def __init__(self, config: LogMemberConfig, context: ssl.SSLContext) -> None:
        self.channel = MemberChannel(config.get_etcd_listen_address(), context)
        self.poll_interval_s = config.election_timeout_ms / 8000
        # The most likely cause of a timeout.
        self.failure = "no reply from etcd"
        self._loop = asyncio.get_running_loop()
        self._calls: set[asyncio.Task[Any]] = set()
        self._call_event = asyncio.Event()
        self._probe_start_s = math.inf
        self._silence_end_s = -math.inf
        # Completes, and is replaced, when a leader of a new term is known.
        self._leader_change: asyncio.Future[None] = self._loop.create_future()

    def is_responsive(self) -> bool:
        return self._silence_end_s < self._loop.time() < self._probe_start_s + self.poll_interval_s

    def report_damage(self) -> None:
        """Make clients select another member. The next trims remove the damaged batch."""
        self._silence_end_s = self._loop.time() + _DAMAGE_SILENCE_S

    async def watch_leader(self) -> None:
        """etcd drops a proposal silently when its leader fails, so a new leader repeats calls.

        A slow call causes status probes and not a retry, which would add to an overload.
        """
        term = 0
        with contextlib.closing(self.channel):
            while True:
                self._probe_start_s = math.inf
                if term and not self._calls:
                    self._call_event.clear()
                    await self._call_event.wait()
                earlier_calls = set(self._calls)
                await asyncio.sleep(self.poll_interval_s)
                if term and earlier_calls.isdisjoint(self._calls):
                    continue
                self._probe_start_s = self._loop.time()
                with contextlib.suppress(*CALL_ERRORS):
                    status = await self.channel.send_request(messages.StatusRequest())
                    if status.errors:
                        self.failure = ", ".join(status.errors)
                    if status.leader and status.raftTerm != term:
                        term = status.raftTerm
                        self._leader_change.set_result(None)
                        self._leader_change = self._loop.create_future()

    async def send_request(self, request: Any, *, wait_for_space: bool = True) -> Any:
        """Send an idempotent request until it succeeds.

        Raises RevisionRangeError, and QuotaExceededError unless `wait_for_space` is set.
        """
        backoff_s = self.poll_interval_s
        while True:
            call = self.channel.start_request(request)
            self._calls.add(call)
            self._call_event.set()
            try:
                await asyncio.wait((call, self._leader_change), return_when=asyncio.FIRST_COMPLETED)
                if call.done():
                    response, self.failure = call.result(), "no reply from etcd"
                    return response
            except CALL_ERRORS as error:
                if isinstance(error, GRPCError):
                    if error.status is Status.OUT_OF_RANGE:
                        raise RevisionRangeError(error.message) from error
                    if error.status is Status.RESOURCE_EXHAUSTED and not wait_for_space:
                        raise QuotaExceededError(error.message) from error
                    self.failure = error.message or error.status.name
                self._calls.discard(call)
                await asyncio.sleep(backoff_s)
                backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)
            finally:
                self._calls.discard(call)
                call.cancel()

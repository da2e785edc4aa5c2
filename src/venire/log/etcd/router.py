"""Selection of the etcd member that receives a client's calls and watches.

Traffic goes to the leader, or to a follower while the leader is unreachable from this client. A
slow call triggers status probes, not a retry, so an overloaded cluster receives no extra writes.
"""

import asyncio
import contextlib
import logging
import math
import ssl
from dataclasses import dataclass, field
from typing import Any, Final

from grpclib.const import Status
from grpclib.exceptions import GRPCError

from venire.log.config import LogClientConfig
from venire.log.etcd.channel import CALL_ERRORS, MemberChannel, messages
from venire.log.interface import LogError

logger = logging.getLogger(__name__)

# Without a sign of failure, probes only keep the connections open and find a recovered leader.
_IDLE_PROBE_INTERVAL_S: Final = 1.0
_MAX_RESEND_TIMEOUT_S: Final = 30.0


class RevisionRangeError(LogError):
    """A revision has been compacted, or the member has not reached it."""


class QuotaExceededError(LogError):
    """The member's database is larger than its quota."""


@dataclass(eq=False)
class _Member:
    channel: MemberChannel
    probe_event: asyncio.Event = field(default_factory=asyncio.Event)
    # The Raft term of the leader that it reported, or 0 if it has none or the probe failed.
    leader_term: int = 0
    is_leader: bool = False
    # The send times of the last answered probe and of the probe in flight.
    answered_probe_s: float = -math.inf
    pending_probe_s: float = math.inf
    description: str = "no reply"


class Router:
    def __init__(self, config: LogClientConfig, context: ssl.SSLContext) -> None:
        self._config = config
        self._loop = asyncio.get_running_loop()
        self._members = [_Member(MemberChannel(address, context)) for address in config.addresses]
        self._route = (self._members[0], 0)
        self._probe_interval_s = config.attempt_timeout_s / 4
        self._last_rejection = (-math.inf, "")
        # Completes, and is replaced, when the selected member or the leader's term changes.
        self.route_change: asyncio.Future[None] = self._loop.create_future()

    @property
    def channel(self) -> MemberChannel:
        return self._route[0].channel

    async def run_probes(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                for member in self._members:
                    tasks.create_task(self._run_member_probes(member))
        finally:
            for member in self._members:
                member.channel.close()

    def request_probes(self) -> None:
        for member in self._members:
            member.probe_event.set()

    def describe_failure(self) -> str:
        rejected_s, message = self._last_rejection
        if self._loop.time() - rejected_s < self._config.operation_timeout_s:
            return message
        return "; ".join(
            f"{member.channel.address}: {member.description}" for member in self._members
        )

    async def call_cluster(self, request: Any, *, wait_for_space: bool = True) -> Any:
        """Send an idempotent request until it succeeds.

        Raises RevisionRangeError, and QuotaExceededError unless `wait_for_space` is set.
        """
        backoff_s = self._probe_interval_s
        # A follower drops a proposal silently if its connection to the leader breaks.
        resend_timeout_s = 10 * self._config.attempt_timeout_s
        while True:
            route_change = self.route_change
            call = self.channel.start_request(request)
            try:
                await self._wait_for_call(call, route_change, resend_timeout_s)
                if call.done():
                    return call.result()
                if not route_change.done():
                    resend_timeout_s = min(2 * resend_timeout_s, _MAX_RESEND_TIMEOUT_S)
            except CALL_ERRORS as error:
                if isinstance(error, GRPCError):
                    if error.status is Status.OUT_OF_RANGE:
                        raise RevisionRangeError(error.message) from error
                    if error.status is Status.RESOURCE_EXHAUSTED and not wait_for_space:
                        raise QuotaExceededError(error.message) from error
                    self._last_rejection = (self._loop.time(), error.message or error.status.name)
                self.request_probes()
                await asyncio.wait((route_change,), timeout=backoff_s)
                backoff_s = min(2 * backoff_s, _IDLE_PROBE_INTERVAL_S)
            finally:
                call.cancel()

    async def _wait_for_call(
        self, call: asyncio.Future[Any], route_change: asyncio.Future[None], timeout_s: float
    ) -> None:
        deadline_s = self._loop.time() + timeout_s
        while self._loop.time() < deadline_s:
            completed, _ = await asyncio.wait(
                (call, route_change),
                timeout=self._config.attempt_timeout_s,
                return_when=asyncio.FIRST_COMPLETED,
            )
            if completed:
                return
            self.request_probes()

    async def _run_member_probes(self, member: _Member) -> None:
        while True:
            # One request starts a burst that lasts until a waiting caller repeats the request.
            probe_count = 4 if member.probe_event.is_set() else 1
            member.probe_event.clear()
            for _ in range(probe_count):
                await self._probe_member(member)
                self._select_route()
                await asyncio.sleep(self._probe_interval_s)
                if self._is_leader_confirmed(member):
                    break
            is_routed = self._route[0].leader_term > 0
            interval_s = _IDLE_PROBE_INTERVAL_S if is_routed else self._config.attempt_timeout_s
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(interval_s):
                    await member.probe_event.wait()

    def _is_leader_confirmed(self, member: _Member) -> bool:
        """Return whether the selected member leads, is responsive and is followed by `member`."""
        selected, term = self._route
        is_responsive = selected.pending_probe_s == math.inf
        return selected.is_leader and is_responsive and member.leader_term == term

    async def _probe_member(self, member: _Member) -> None:
        member.pending_probe_s = self._loop.time()
        try:
            async with asyncio.timeout(20 * self._config.attempt_timeout_s):
                status = await member.channel.send_request(messages.StatusRequest())
        except CALL_ERRORS as error:
            # After a partition, a new connection is faster than TCP's retransmission back-off.
            member.channel.close()
            member.leader_term, member.is_leader, member.description = 0, False, repr(error)
        else:
            member.answered_probe_s = member.pending_probe_s
            member.leader_term = status.raftTerm if status.leader and not status.isLearner else 0
            member.is_leader = status.leader == status.header.member_id
            member.description = ", ".join(status.errors) or f"term {status.raftTerm}"
        member.pending_probe_s = math.inf

    def _select_route(self) -> None:
        # Members are compared with each other and not with the clock, so that a stall of this
        # process does not make the leader appear unresponsive.
        latest_probe_s = max(member.answered_probe_s for member in self._members)
        candidates = [
            member
            for member in self._members
            if member.leader_term
            and latest_probe_s - member.pending_probe_s < self._config.attempt_timeout_s
        ]
        if not candidates:
            return
        selected = max(
            candidates,
            key=lambda member: (member.leader_term, member.is_leader, member is self._route[0]),
        )
        if (selected, selected.leader_term) != self._route:
            self._route = (selected, selected.leader_term)
            self.route_change.set_result(None)
            self.route_change = self._loop.create_future()
            logger.info(
                "selected etcd member",
                extra={
                    "address": selected.channel.address,
                    "term": selected.leader_term,
                    "is_leader": selected.is_leader,
                },
            )

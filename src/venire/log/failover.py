"""Selection of the member that receives a client's calls and subscriptions.

A client prefers the nearest member. It leaves one that disconnects, is silent, delivers records
later than the others do, or lets a call time out.
"""

import asyncio
import logging
import math
import random
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Final

from venire.log.buffer import RecordBuffer
from venire.log.config import LOG_IDENTITY, LogClientConfig
from venire.log.connections import CallConnection, SubscriptionConnection
from venire.log.messages import Reply, Request
from venire.log.transfer_timeouts import TransferTimeouts
from venire.protocol.limits import RULES_VERSION
from venire.runtime import run_together, sleep_aligned
from venire.transport.dialing import maintain_connection
from venire.transport.framing import FrameConnection
from venire.transport.revocation import RevocationSet
from venire.transport.tls import TlsFiles, create_client_context, reload_certificates

logger = logging.getLogger(__name__)

# A member lags if it has not reached the position that another had this many checks ago. Counting
# checks instead of time means that a stall of this process makes no member lag.
_LAG_CHECK_COUNT: Final = 3
# Members whose round trips differ by less than this share the clients.
_ROUND_TRIP_RESOLUTION_MS: Final = 5
_MAX_RESEND_TIMEOUT_S: Final = 4.0
_PENALTY_S: Final = 10.0
# Longer than an election.
_REPORTED_FAULT_DURATION_S: Final = 1.0
# In seconds per second: the default grace time of a single failover decays in 4 s.
_GRACE_DECAY_RATE: Final = 0.025


@dataclass(eq=False)
class _Member:
    address: str
    connection: CallConnection
    # For how long it has been silent or lagging.
    fault_duration_s: float = 0.0
    # After a fault or a timeout, it is a last resort until this time.
    penalty_end_s: float = -math.inf
    previous_name: str = ""

    def get_name(self) -> str:
        return self.connection.member_name or self.previous_name or self.address

    def find_error(self) -> str | None:
        if not (self.connection.is_open and self.connection.has_heartbeat):
            return "no response"
        if (rules_version := self.connection.heartbeat.rules_version) < RULES_VERSION:
            return f"supports only rules version {rules_version}"
        if self.fault_duration_s < _REPORTED_FAULT_DURATION_S:
            return None
        return "no response" if self.connection.is_silent else "behind the other members"


class MemberPool:
    def __init__(self, config: LogClientConfig, tls: TlsFiles) -> None:
        self._attempt_timeout_s = config.attempt_timeout_s
        self._tls = tls
        self._context = create_client_context(tls)
        self._revocations = RevocationSet(tls.ca_path)
        self._loop = asyncio.get_running_loop()
        self._replies: dict[int, asyncio.Future[Reply]] = {}
        self._latest_buffer: RecordBuffer | None = None
        self.transfer_timeouts = TransferTimeouts()
        addresses = random.sample(config.addresses, len(config.addresses))
        self._members = [_Member(address, self._create_connection()) for address in addresses]
        self._route = (self._members[0], self._members[0].connection)
        # Completes, and is replaced, when another connection is selected.
        self._route_change: asyncio.Future[None] = self._loop.create_future()
        # Extends the timeouts. A failover repeats calls and subscriptions, which would add to an
        # overload of all members, so each one doubles this time.
        self._grace_s = 0.0

    async def run(self) -> None:
        await run_together(
            self._check_members(),
            self._revocations.follow_file(),
            reload_certificates(self._tls, self._context),
            *(
                self._dial_member(member, partial(self._replace_connection, member))
                for member in self._members
            ),
        )

    async def send_request(
        self, request: Request, *, expiry: asyncio.Timeout | None = None
    ) -> Reply:
        """Send an idempotent request until any member replies. Members get `expiry`'s deadline."""
        # Longer than an election, which the selected member waits for by itself.
        timeout_s = 5 * self._attempt_timeout_s + 2 * self._grace_s
        reply: asyncio.Future[Reply] = self._loop.create_future()
        self._replies[request.call_id] = reply
        try:
            while not reply.done():
                member, connection = self._route
                connection.send_request(request, expiry)
                events = (reply, self._route_change)
                # A slow transfer is awaited only if no other member's link may be faster.
                limit_wait = (
                    asyncio.timeout_at
                    if self._has_alternative()
                    else self.transfer_timeouts.limit_transfer
                )
                with suppress(TimeoutError):
                    async with limit_wait(self._loop.time() + timeout_s):
                        await asyncio.wait(events, return_when=asyncio.FIRST_COMPLETED)
                if not any(event.done() for event in events):
                    member.penalty_end_s = self._loop.time() + _PENALTY_S
                    timeout_s = min(2 * timeout_s, _MAX_RESEND_TIMEOUT_S)
                    self._select_route(is_failing=True)
            return reply.result()
        finally:
            del self._replies[request.call_id]

    def _has_alternative(self) -> bool:
        now_s = self._loop.time()
        return any(
            member is not self._route[0]
            and member.connection.is_open
            and member.penalty_end_s < now_s
            for member in self._members
        )

    def send_to_unselected(self, request: Request) -> None:
        """Send a request once to every other connected member, and ignore the replies."""
        for member in self._members:
            if member is not self._route[0]:
                member.connection.send_message(request)

    async def fill_buffer(self, buffer: RecordBuffer) -> None:
        """Subscribe at the selected member until cancelled."""
        self._latest_buffer = buffer
        create_connection = partial(SubscriptionConnection, self._revocations, buffer)
        while True:
            async with asyncio.TaskGroup() as tasks:
                dialer = tasks.create_task(self._dial_member(self._route[0], create_connection))
                await asyncio.wait((self._route_change,))
                dialer.cancel()

    def find_member_errors(self) -> dict[str, str | None]:
        errors = {member.get_name(): member.find_error() for member in self._members}
        return dict(sorted(errors.items()))

    def describe_failure(self) -> str:
        return "; ".join(
            f"{member.address}: {member.connection.heartbeat.failure}"
            if member.connection.is_open
            else f"no connection to {member.address}"
            for member in self._members
        )

    def get_member_transports(self) -> dict[str, asyncio.Transport]:
        members = [member for member in self._members if member.connection.is_open]
        return {member.get_name(): member.connection.transport for member in members}

    def _create_connection(self) -> CallConnection:
        return CallConnection(
            self._revocations,
            self._handle_reply,
            self._select_route,
            self._get_consumed_position,
            self.transfer_timeouts,
        )

    def _get_consumed_position(self) -> int | None:
        return self._latest_buffer.consumed_position if self._latest_buffer else None

    def _replace_connection(self, member: _Member) -> CallConnection:
        member.previous_name = member.get_name()
        member.connection = self._create_connection()
        return member.connection

    async def _dial_member(
        self, member: _Member, create_connection: Callable[[], FrameConnection]
    ) -> None:
        await maintain_connection(
            member.address,
            create_connection,
            ssl_context=self._context,
            server_hostname=LOG_IDENTITY,
            # Redialing at this rate leaves a signer enough of its message rate to recover.
            min_backoff_s=0.05,
            max_backoff_s=0.25,
            connect_timeout_s=20 * self._attempt_timeout_s,
        )

    def _handle_reply(self, reply: Reply) -> None:
        if (future := self._replies.get(reply.call_id)) and not future.done():
            future.set_result(reply)

    async def _check_members(self) -> None:
        positions = deque([0] * _LAG_CHECK_COUNT)
        while True:
            is_idle = all(member.connection.heartbeat.is_idle for member in self._members)
            await sleep_aligned(interval_s := self._attempt_timeout_s / (1 if is_idle else 2))
            heartbeats = (member.connection.heartbeat for member in self._members)
            positions.append(max(heartbeat.delivered_position for heartbeat in heartbeats))
            required_position = positions.popleft()
            for member in self._members:
                member.connection.check_silence()
                # Heartbeats and checks share a grid, so either can come first.
                if is_idle and member.connection.get_heartbeat_age_s() >= 0.75 * interval_s:
                    member.connection.check_silence()
                is_lagging = member.connection.heartbeat.delivered_position < required_position
                if is_lagging or member.connection.is_silent:
                    member.fault_duration_s += interval_s
                    member.penalty_end_s = self._loop.time() + _PENALTY_S
                else:
                    member.fault_duration_s = 0.0
            self._grace_s = max(self._grace_s - _GRACE_DECAY_RATE * interval_s, 0.0)
            self._select_route(is_failing=self._route[0].fault_duration_s > self._grace_s)

    def _select_route(self, *, is_failing: bool = False) -> None:
        now_s = self._loop.time()

        def rank_member(member: _Member) -> tuple[float, ...]:
            is_kept = (member, member.connection) == self._route and not is_failing
            return (
                not member.connection.is_open,
                0.0 if is_kept else member.fault_duration_s,
                now_s if is_kept else max(member.penalty_end_s, now_s),
                member.connection.round_trip_ms // _ROUND_TRIP_RESOLUTION_MS,
            )

        member = min(self._members, key=rank_member)
        if member.connection.is_open and (member, member.connection) != self._route:
            if is_failing:
                unit_s = self._attempt_timeout_s
                self._grace_s = min(2 * self._grace_s + unit_s, 10 * unit_s)
            self._route = (member, member.connection)
            self._route_change.set_result(None)
            self._route_change = self._loop.create_future()
            logger.info("selected log member", extra={"address": member.address})

"""Drives the scheduler: feeds it rounds, replies and time, and performs its effects."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Final

from venire.clock import read_clock_ms
from venire.gateway.delivery.links import Link, deliver_message
from venire.gateway.keyring import Keyring
from venire.gateway.registrar import Registrar
from venire.gateway.scheduling import effects
from venire.gateway.scheduling.config import SchedulingConfig
from venire.gateway.scheduling.queue import Request
from venire.gateway.scheduling.scheduler import Scheduler
from venire.gateway.store.follower import Follower
from venire.ledger.ledger import CompletedRound
from venire.protocol import messages
from venire.runtime import BackgroundTasks
from venire.transport.compression import compress_task

_BUSY_TIMER_INTERVAL_S: Final = 0.003
_IDLE_TIMER_INTERVAL_S: Final = 0.1
_ROUND_TRIP_INTERVAL_S: Final = 2.0
_TASK_REPLY_TYPES: Final = (messages.Vote, messages.Claim, messages.Decline)


class Dispatcher:
    def __init__(
        self, config: SchedulingConfig, follower: Follower, keyring: Keyring, tasks: BackgroundTasks
    ) -> None:
        self._follower = follower
        self._tasks = tasks
        self.scheduler = Scheduler(
            config,
            gateway_name=follower.name,
            network_id=follower.ledger.network_id,
            epoch=follower.ledger.membership.epoch,
            keyring=keyring,
            random=Random(),
            now_ms=read_clock_ms(),
        )
        self.registrar = Registrar(follower, tasks, self._set_node_models)
        self.flush_accepts: Callable[[], None] = lambda: None
        self.batch_listeners: list[Callable[[effects.BatchReport], None]] = []
        self._request_event = asyncio.Event()
        follower.round_listeners.append(self._handle_round)

    def add_request(self, request: Request) -> None:
        self.scheduler.add_request(request, now_ms=read_clock_ms())
        self._request_event.set()

    def handle_events(self, events: list[tuple[Link, messages.NodeMessage | None]]) -> None:
        now_ms = read_clock_ms()
        for link, message in events:
            if isinstance(message, _TASK_REPLY_TYPES):
                self.scheduler.handle_reply(link.join.public_key, message, now_ms=now_ms)
            elif not isinstance(message, messages.FetchModel):
                self.registrar.handle_message(link, message)
        self._perform_effects()

    async def run(self) -> None:
        while True:
            self._request_event.clear()
            self.scheduler.handle_timer(now_ms=read_clock_ms())
            self._perform_effects()
            if self.scheduler.is_busy():
                await asyncio.sleep(_BUSY_TIMER_INTERVAL_S)
            else:
                with suppress(TimeoutError):
                    async with asyncio.timeout(_IDLE_TIMER_INTERVAL_S):
                        await self._request_event.wait()

    async def track_round_trip(self) -> None:
        while True:
            if self.registrar.links:
                self.scheduler.set_round_trip(self.registrar.get_median_round_trip_ms())
            await asyncio.sleep(_ROUND_TRIP_INTERVAL_S)

    def _set_node_models(self, public_key: bytes, model_ids: tuple[bytes, ...]) -> None:
        self.scheduler.set_node_models(public_key, model_ids, now_ms=read_clock_ms())

    def _handle_round(self, completed: CompletedRound) -> None:
        ledger = self._follower.ledger
        signature = ledger.tables.signatures[completed.header.round]
        self.scheduler.set_log_time(self._follower.estimate_log_time_ms(), now_ms=read_clock_ms())
        self.scheduler.handle_round(
            completed, signature, ledger.membership.epoch, now_ms=read_clock_ms()
        )
        self._perform_effects()

    def _perform_effects(self) -> None:
        for effect in self.scheduler.take_effects():
            match effect:
                case effects.SendTask():
                    links = map(self.registrar.links.get, effect.public_keys)
                    deliver_message(compress_task(effect.task), filter(None, links))
                case effects.RunJob():
                    self._tasks.start(self._run_job(effect))
                case effects.AppendEntry():
                    self._tasks.start(self._append_entry(effect))
                case effects.FlushAccepts():
                    self.flush_accepts()
                case effects.BatchReport():
                    for listener in self.batch_listeners:
                        listener(effect)

    async def _run_job(self, job: effects.RunJob) -> None:
        result = await self._follower.pools.general.submit(job.function, *job.arguments)
        self.scheduler.handle_job_result(job, result, now_ms=read_clock_ms())
        self._perform_effects()

    async def _append_entry(self, effect: effects.AppendEntry) -> None:
        if not await self._follower.append_entry(effect.entry, effect.payload):
            self.scheduler.handle_append_failure(effect.entry, now_ms=read_clock_ms())
            self._perform_effects()

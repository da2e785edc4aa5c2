"""Drives the executor: feeds it requests, rounds, replies and time, and performs its effects."""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from random import Random
from typing import Final, Protocol

from venire.clock import read_clock_ms
from venire.gateway.delivery.links import Link, deliver_message
from venire.gateway.delivery.registrar import Registrar
from venire.gateway.delivery.sender import TaskSender
from venire.gateway.executor import effects
from venire.gateway.executor.announcements import BatchAnnouncement
from venire.gateway.executor.batch import GatewayIdentity
from venire.gateway.executor.executor import MAINTENANCE_INTERVAL_MS, Executor, RoundSummary
from venire.gateway.executor.failure_detector import NodeConnection
from venire.gateway.executor.latency import BUSY_TIMER_INTERVAL_MS
from venire.gateway.executor.request import Request
from venire.gateway.monitoring.batches import BatchStatistics
from venire.protocol import messages
from venire.protocol.entries import Entry, Settle
from venire.protocol.epochs import Epoch
from venire.replica.processes import ProcessPool
from venire.runtime import BackgroundTasks, run_together

_TASK_REPLY_TYPES: Final = (messages.Vote, messages.Claim, messages.Decline)


class EntryLog(Protocol):
    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool: ...


class Binder(Protocol):
    def bind_requests(self, request_keys: Iterable[bytes]) -> None: ...

    def flush(self) -> None: ...


class Driver:
    def __init__(
        self,
        identity: GatewayIdentity,
        epoch: Epoch,
        *,
        log: EntryLog,
        binder: Binder,
        registrar: Registrar,
        sender: TaskSender,
        verifiers: ProcessPool,
    ) -> None:
        self._log = log
        self._binder = binder
        self._registrar = registrar
        self.sender = sender
        self._verifiers = verifiers
        self._loop = asyncio.get_running_loop()
        self._tasks = BackgroundTasks()
        self._request_event = asyncio.Event()
        self._is_start_scheduled = False
        self.executor = Executor(identity, epoch, random=Random(), now_ms=read_clock_ms())
        # The requests without an outcome that this gateway executes, by key.
        self.requests: Mapping[bytes, Request] = self.executor.scheduler.requests
        sender.cache_loss_listeners.append(
            lambda: self.executor.handle_cache_loss(now_ms=read_clock_ms())
        )
        self.statistics = BatchStatistics()
        self.announcement_listeners: list[Callable[[BatchAnnouncement], None]] = []

    def add_request(self, request: Request) -> None:
        """Queue an admitted or adopted request in place of any other with its key."""
        self.executor.scheduler.add_request(request, read_clock_ms())
        if not self._is_start_scheduled:
            # The requests that arrive in one iteration of the loop share a batch.
            self._is_start_scheduled = True
            self._loop.call_soon(self._start_batches)

    def remove_requests(self, request_keys: Iterable[bytes]) -> None:
        self.executor.scheduler.remove_requests(request_keys)

    def is_stalled(self) -> bool:
        return self.executor.is_stalled(now_ms=read_clock_ms())

    def can_serve(self, model_id: bytes) -> bool:
        return self.executor.detector.can_reach_quorum(model_id)

    def count_eligible_nodes(self, model_id: bytes) -> int:
        return self.executor.detector.count_eligible_nodes(model_id)

    def count_members_by_state(self) -> dict[str, int]:
        return self.executor.detector.count_members_by_state()

    def handle_round(self, summary: RoundSummary) -> None:
        self.sender.set_epoch(summary.epoch)
        self._perform_effects(self.executor.handle_round(summary, now_ms=read_clock_ms()))

    def handle_announcement(self, name: str, announcement: BatchAnnouncement) -> None:
        now_ms = read_clock_ms()
        self._perform_effects(self.executor.handle_announcement(name, announcement, now_ms=now_ms))

    def handle_events(self, events: list[tuple[Link, messages.NodeMessage | None]]) -> None:
        now_ms = read_clock_ms()
        results: list[effects.Effect] = []
        for link, message in events:
            if isinstance(message, messages.Echo):
                self.executor.handle_ping_reply(link.join.public_key, now_ms=now_ms)
            if self.sender.handle_message(link, message):
                continue
            if isinstance(message, _TASK_REPLY_TYPES):
                results += self.executor.handle_reply(link.join.public_key, message, now_ms=now_ms)
            elif isinstance(message, messages.Acknowledgement):
                self.executor.handle_acknowledgement(link.join.public_key, message, now_ms=now_ms)
            elif isinstance(
                message, messages.Hello | messages.Ready | messages.Rejoin | messages.Depart | None
            ):
                self._registrar.handle_message(link, message)
                self._update_connection(link.join.public_key, now_ms)
        self._perform_effects(results)

    async def run(self) -> None:
        await run_together(self._tasks.run(), self.sender.run(), self._run_timer())

    async def _run_timer(self) -> None:
        while True:
            self._perform_effects(self.executor.handle_timer(now_ms=read_clock_ms()))
            if not self.executor.is_busy():
                self._request_event.clear()
                delay_ms = MAINTENANCE_INTERVAL_MS + BUSY_TIMER_INTERVAL_MS
                timer = self._loop.call_later(delay_ms / 1000, self._request_event.set)
                await self._request_event.wait()
                timer.cancel()
                if not self.executor.is_busy():
                    continue
            await asyncio.sleep(BUSY_TIMER_INTERVAL_MS / 1000)

    def _start_batches(self) -> None:
        self._is_start_scheduled = False
        self._request_event.set()
        self._perform_effects(self.executor.start_batches(now_ms=read_clock_ms()))

    def _update_connection(self, public_key: bytes, now_ms: float) -> None:
        detector = self.executor.detector
        if link := self._registrar.links.get(public_key):
            connection = NodeConnection(
                model_ids=link.model_ids,
                invite_key=link.join.invite.invite_key,
                round_trip_ms=link.round_trip_ms,
                macs_per_ms=link.macs_per_ms,
            )
            detector.set_connection(public_key, connection, now_ms)
        else:
            detector.remove_connection(public_key)

    def _perform_effects(self, results: list[effects.Effect]) -> None:
        for effect in results:
            match effect:
                case effects.SendTask(task=task):
                    delivery = self.sender.send_task(task, effect.public_keys)
                    if delivery.cached_keys:
                        self.executor.handle_cached_delivery(task.task_id, *delivery)
                case effects.CancelTask():
                    self.sender.cancel_task(effect.task_id, effect.public_keys)
                case effects.SendPings():
                    links = filter(None, map(self._registrar.links.get, effect.public_keys))
                    deliver_message(messages.Echo(), links)
                case effects.PrepareInputs():
                    self.sender.prepare_inputs(effect.task, effect.recipient_count)
                case effects.AnnounceBatch():
                    for handle_announcement in self.announcement_listeners:
                        handle_announcement(effect.announcement)
                case effects.BindRequests():
                    self._binder.bind_requests(effect.request_keys)
                case effects.RunJob():
                    self._tasks.start(self._run_job(effect))
                case effects.AppendEntry():
                    if isinstance(effect.entry, Settle):
                        self._binder.bind_requests(effect.entry.request_keys)
                    # An Accept shares the log write, and precedes the Settle.
                    self._binder.flush()
                    self._tasks.start(self._append_entry(effect))
                case effects.BatchReport():
                    self.statistics.record_batch(effect)

    async def _run_job(self, job: effects.RunJob) -> None:
        result = await self._verifiers.submit(job.function, *job.arguments)
        if result is None:  # After a failed job, the batch times out and is repeated.
            return
        self._perform_effects(
            self.executor.handle_job_result(job.job_id, result, now_ms=read_clock_ms())
        )

    async def _append_entry(self, effect: effects.AppendEntry) -> None:
        if not await self._log.append_entry(effect.entry, effect.payload):
            self.executor.handle_append_failure(effect.entry, now_ms=read_clock_ms())

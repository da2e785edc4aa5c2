"""Joins the network, keeps a session with every gateway, and answers their tasks."""

import asyncio
import logging
import os
import random
import sys
import time
from typing import Final

from msgspec.structs import replace

from venire.errors import VenireError
from venire.model.known_answers import KnownAnswerError
from venire.node.config import NodeConfig, load_identity, save_identity
from venire.node.downloads import ModelDownloader
from venire.node.engines import EngineSet
from venire.node.execution import run_task, sign_result
from venire.node.session import Session
from venire.node.signals import LEAVE_SIGNAL, STATUS_SIGNAL
from venire.node.status import StatusReport, read_status, write_status
from venire.protocol import bls, messages
from venire.protocol.authorization import sign_leave
from venire.transport.compression import decompress_task
from venire.transport.dialing import maintain_connection
from venire.transport.tls import create_anonymous_client_context, format_identity

logger = logging.getLogger(__name__)

_STATUS_INTERVAL_S: Final = 120.0
# The CPU limit is an average over this time.
_CPU_WINDOW_S: Final = 2.0


class MembershipEndedError(VenireError):
    """The network rejected, evicted or removed this node."""


class Node:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self.identity = load_identity(config)
        self.secret_key = int.from_bytes(self.identity.secret_key)
        self._engine_set = EngineSet(config.data_directory / "models")
        self.engines = self._engine_set.engines
        self.report = replace(
            read_status(config.data_directory) or StatusReport(),
            public_key=self.identity.join.public_key,
            pid=os.getpid(),
            status="joining",
        )
        self._tls_context = create_anonymous_client_context(self.identity.ca_pem)
        self._dialers: dict[tuple[str, str], asyncio.Task[None]] = {}
        self._sessions: dict[Session, messages.Directory] = {}
        self._downloader = ModelDownloader(self._engine_set, self._sessions)
        self._is_leaving = False
        self._cpu_reserved_until_s = 0.0

    async def run(self) -> None:
        """Serve until cancelled, or until this node has left the network."""
        loop = asyncio.get_running_loop()
        self._finished: asyncio.Future[None] = loop.create_future()
        loop.add_signal_handler(LEAVE_SIGNAL, self.leave_network)
        loop.add_signal_handler(STATUS_SIGNAL, self._write_status)
        os.nice(self._config.niceness)
        if sys.platform == "linux" and self._config.niceness > 0:
            # A node that wakes up then waits for its turn instead of preempting another process.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        self._update_dialers()
        try:
            while not self._finished.done():
                self._write_status()
                timeout_s = _STATUS_INTERVAL_S * random.uniform(0.5, 1.5)
                await asyncio.wait([self._finished], timeout=timeout_s)
            self._finished.result()
        finally:
            for dialer in self._dialers.values():
                dialer.cancel()
            self._sessions.clear()
            self._write_status()

    def leave_network(self) -> None:
        """Ask to leave. The node keeps serving until the roster no longer lists it."""
        self._is_leaving = True
        leave = sign_leave(self.secret_key, network_id=self.identity.network_id)
        for session in self._sessions:
            session.send_message(messages.Depart(leave))

    def handle_message(self, session: Session, message: messages.GatewayMessage) -> None:
        match message:
            case messages.CompressedTask():
                self.handle_task(session, decompress_task(message))
            case messages.Challenge():
                session.measure_age_ms(message.sent_ms)
                challenge = message.compute_message(self.identity.network_id, session.gateway_name)
                signature = bls.sign_message(self.secret_key, challenge)
                session.send_message(messages.Hello(self.identity.join, signature))
            case messages.Directory():
                self._handle_directory(session, message)
            case messages.ModelChunk():
                self._handle_model_chunk(session, message.data)
            case messages.MembershipUpdate():
                self.handle_membership_update(message)

    def handle_close(self, session: Session) -> None:
        self._sessions.pop(session, None)
        self._remove_unlisted_models()
        self._downloader.handle_close(session)

    def handle_task(self, session: Session, task: messages.Task) -> None:
        now_s = time.monotonic()
        if session.measure_age_ms(task.sent_ms) > task.ttl_ms or task.model_id not in self.engines:
            self.report.expired_task_count += 1
            session.send_message(messages.Decline(task.task_id))
        elif self._cpu_reserved_until_s > now_s + _CPU_WINDOW_S:
            self.report.capped_task_count += 1
            session.send_message(messages.Decline(task.task_id))
        else:
            start_cpu_s = time.thread_time()
            self.answer_task(session, task)
            cpu_time_s = time.thread_time() - start_cpu_s
            self._cpu_reserved_until_s = (
                max(self._cpu_reserved_until_s, now_s) + cpu_time_s / self._config.cpu_limit
            )
            self.report.cpu_time_s += cpu_time_s
            self.report.execution_count += len(task.keyed_salts)
            self.report.claim_count += task.draw is None
            self.report.vote_count += task.draw is not None

    def answer_task(self, session: Session, task: messages.Task) -> None:
        input_root, outputs = run_task(self.engines[task.model_id], task)
        reply = sign_result(
            task,
            input_root=input_root,
            outputs=outputs,
            network_id=self.identity.network_id,
            secret_key=self.secret_key,
        )
        session.send_message(reply)

    def handle_membership_update(self, membership: messages.MembershipUpdate) -> None:
        report = self.report
        if (membership.status, membership.return_time_ms) == (report.status, report.return_time_ms):
            return
        report.status, report.reason = membership.status, membership.reason
        report.return_time_ms = membership.return_time_ms
        if membership.status == "suspended":
            report.last_suspension_reason = membership.reason
        logger.info(
            "membership changed", extra={"status": membership.status, "reason": membership.reason}
        )
        self._write_status()
        if membership.status in messages.FINAL_STATUSES:
            error = MembershipEndedError(f"this node's status is {report.status}: {report.reason}")
            self._finish(None if self._is_leaving else error)

    def _finish(self, error: VenireError | None) -> None:
        if self._finished.done():
            return
        if error is None:
            self._finished.set_result(None)
        else:
            self._finished.set_exception(error)

    def _handle_directory(self, session: Session, directory: messages.Directory) -> None:
        self._sessions[session] = directory
        session.unavailable_model_ids.clear()
        # Any gateway can add addresses to dial, but only a majority changes the stored list.
        lists = [directory.gateways for directory in self._sessions.values()]
        if (
            directory.gateways != self.identity.gateways
            and lists.count(directory.gateways) == len(lists)
            and self._has_gateway_majority()
        ):
            self.identity = replace(self.identity, gateways=directory.gateways)
            save_identity(self._config.identity_path, self.identity)
        self._update_dialers()
        self._remove_unlisted_models()
        self._downloader.start_download()
        self._announce_models(session)
        if self._is_leaving:
            self.leave_network()

    def _has_gateway_majority(self) -> bool:
        names = {session.gateway_name for session in self._sessions} & self.identity.gateways.keys()
        return 2 * len(names) > len(self.identity.gateways)

    def _remove_unlisted_models(self) -> None:
        """An outage removes nothing, and one stale gateway removes no file of an earlier run."""
        if not (directories := self._sessions.values()):
            return
        try:
            self._engine_set.remove_models(
                {model_id for directory in directories for model_id in directory.model_ids},
                includes_unloaded=self._has_gateway_majority(),
            )
        except OSError as error:
            logger.warning("cannot remove a model file", extra={"error": error})

    def _announce_models(self, session: Session) -> None:
        model_ids = sorted(self.engines.keys() & self._sessions[session].model_ids)
        session.send_message(messages.Ready(tuple(model_ids)))

    def _handle_model_chunk(self, session: Session, data: bytes) -> None:
        try:
            if not self._downloader.handle_chunk(session, data):
                return
        except KnownAnswerError as error:
            self._finish(error)
            return
        self._remove_unlisted_models()
        self._downloader.start_download()
        for other_session in self._sessions:
            self._announce_models(other_session)

    def _update_dialers(self) -> None:
        targets = set(self.identity.gateways.items())
        for directory in self._sessions.values():
            targets.update(directory.gateways.items())
        for target in sorted(self._dialers.keys() - targets):
            self._dialers.pop(target).cancel()
        for target in sorted(targets - self._dialers.keys()):
            self._dialers[target] = asyncio.create_task(self._dial_gateway(*target))

    async def _dial_gateway(self, name: str, address: str) -> None:
        await maintain_connection(
            address,
            lambda: Session(name, self),
            ssl_context=self._tls_context,
            server_hostname=format_identity("gateway", name),
            min_backoff_s=0.5,
            max_backoff_s=4.0,
            connect_timeout_s=20.0,
        )

    def _write_status(self) -> None:
        self.report.connected_gateways = sorted(session.gateway_name for session in self._sessions)
        try:
            write_status(self._config.data_directory, self.report)
        except OSError as error:
            logger.warning("cannot write the status file", extra={"error": error})

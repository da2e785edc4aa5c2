"""Joins the network, keeps a session with every gateway, and answers their tasks."""

import asyncio
import logging
import os
import random
import sys
import time
from collections.abc import Callable
from typing import Final, TypeAlias

from msgspec.structs import replace

from venire.errors import VenireError
from venire.files import write_file_atomically
from venire.model.interface import BaseEngine
from venire.node.calibration import measure_speed
from venire.node.config import NodeConfig, load_identity, save_identity
from venire.node.downloads import ModelDownloader
from venire.node.engines import EngineSet
from venire.node.execution import TaskResult, sign_result
from venire.node.fetching import BlobFetch, allow_stripes, connect_caches
from venire.node.limits import UsageMeter
from venire.node.machine import Machine
from venire.node.reports import MembershipReports, find_majority
from venire.node.runner import TaskRunner
from venire.node.session import Session
from venire.node.signals import LEAVE_SIGNAL, STATUS_SIGNAL
from venire.node.status import StatusReport, read_status, write_status
from venire.protocol import bls, messages
from venire.protocol.authorization import sign_leave, sign_rejoin
from venire.protocol.encoding import format_key
from venire.protocol.invitation import decode_invitation
from venire.protocol.policy_proof import verify_absence
from venire.transport.blob_client import BlobClient
from venire.transport.blob_server import BlobConnection, BlobServer
from venire.transport.blobs import CacheDescription, format_blob_path
from venire.transport.compression import decode_task
from venire.transport.dialing import DialerSet, maintain_connection
from venire.transport.revocation import RevocationSet
from venire.transport.tls import create_anonymous_client_context, format_identity

logger = logging.getLogger(__name__)

_STATUS_INTERVAL_S: Final = 120.0
# A node that pauses still answers for this long, because a gateway may have committed to an
# eligible set with this node in it. The pause is longer by what those tasks cost.
_PAUSE_GRACE_S: Final = 2.0
# Anyone can use a cache's port, so its grace time ends at a debt that gateways' tasks do not reach.
_MAX_CACHE_DEBT_S: Final = 10.0
_LIMIT_CHECK_INTERVAL_S: Final = 0.5
# After this, a leaving node asks each gateway for the roster, which proves its absence.
_DEPARTURE_TIMEOUT_MS: Final = 5_000
# What a cache without a bandwidth limit offers to gateways.
_DEFAULT_CACHE_UPLOAD_MBIT_S: Final = 50.0

# The messages without a result in which a node states its backlog or its speed.
Estimate: TypeAlias = messages.Acknowledgement | messages.Decline | messages.Echo | messages.Ready


class MembershipEndedError(VenireError):
    """The network rejected, evicted or removed this node."""


class Node:
    def __init__(self, config: NodeConfig, machine: Machine | None = None) -> None:
        self.config = config
        self.machine = machine or Machine()
        self.identity = self._stored_identity = load_identity(config)
        self.secret_key = int.from_bytes(self.identity.secret_key)
        self._engine_set = EngineSet(
            config.data_directory / "models", memory_limit_bytes=config.compute_memory_limit()
        )
        self.engines = self._engine_set.engines
        report = read_status(config.data_directory) or StatusReport()
        is_same_invite = report.invite_key == self.identity.join.invite.invite_key
        self.report = replace(
            report,
            use_count=report.use_count if is_same_invite else 0,
            leave_use_count=report.leave_use_count if is_same_invite else 0,
            public_key=self.identity.join.public_key,
            invite_key=self.identity.join.invite.invite_key,
            pid=os.getpid(),
            status="joining",
            pause_reason="",
        )
        self.meter = UsageMeter(
            self.report,
            cpu_limit=config.cpu_limit,
            bandwidth_limit_mbit_s=config.bandwidth_limit_mbit_s,
            hours=config.hours,
        )
        self._runner = TaskRunner(self, self.engines)
        self._backlog = self._runner.backlog
        self._add_model_speeds()
        self._ca_path = config.data_directory / f"tls-{self.identity.network_id[:4].hex()}/ca.pem"
        self._load_authority(self.identity.ca_pem)
        self._dialers = DialerSet(self._dial_gateway)
        self._sessions: dict[Session, messages.Directory] = {}
        self._blob_client = BlobClient(
            allows_private_addresses=config.allows_private_caches,
            count_received_bytes=self.meter.charge_received_bytes,
        )
        self._downloader = ModelDownloader(
            self._engine_set, self._sessions, self._blob_client, self.meter
        )
        upload_mbit_s = config.bandwidth_limit_mbit_s or _DEFAULT_CACHE_UPLOAD_MBIT_S
        self._cache = BlobServer(
            CacheDescription(1, upload_mbit_s, self.identity.join.public_key),
            charge_sent_bytes=self.meter.charge_sent_bytes,
            is_paused=self._is_cache_paused,
            send_blob=self.send_blob,
        )
        self._is_leaving = False
        self._membership_reports = MembershipReports()
        self._leave_time_ms = 0.0
        self._pause_start_s = 0.0

    async def run(
        self, add_signal_handler: Callable[[int, Callable[[], None]], None] | None = None
    ) -> None:
        """Serve until cancelled, or until this node has left the network.

        `add_signal_handler` replaces the event loop's method of that name.
        """
        loop = asyncio.get_running_loop()
        self._finished: asyncio.Future[None] = loop.create_future()
        add_signal_handler = add_signal_handler or loop.add_signal_handler
        add_signal_handler(LEAVE_SIGNAL, self.leave_network)
        add_signal_handler(STATUS_SIGNAL, self._write_status)
        invite = self.config.invite
        if invite and decode_invitation(invite).invite != self.identity.join.invite:
            logger.warning("ignoring the invite, because this key has joined with another")
        os.nice(self.config.niceness)
        if sys.platform == "linux" and self.config.niceness > 0:
            # A node that wakes up then waits for its turn instead of preempting another process.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        self._update_dialers()
        if self.meter.has_limits:
            self._poll_limits()
        services = [asyncio.create_task(self._downloader.run(self._handle_model_change))]
        if address := self.config.cache_listen_address:
            services.append(asyncio.create_task(self._cache.serve_address(address)))
        try:
            while not self._finished.done():
                self._write_status()
                timeout_s = _STATUS_INTERVAL_S * random.uniform(0.5, 1.5)
                finished, _ = await asyncio.wait(
                    [self._finished, *services],
                    timeout=timeout_s,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for future in finished:
                    future.result()
            self._finished.result()
        finally:
            self._dialers.set_targets(())
            for task in services:
                task.cancel()
            self._blob_client.close()
            self._sessions.clear()
            self._write_status()

    def leave_network(self) -> None:
        """Ask to leave. The node keeps serving until the roster no longer lists it."""
        self._is_leaving, self._leave_time_ms = True, time.time() * 1000
        for session in self._sessions:
            self._request_membership_change(session)

    def _request_membership_change(self, session: Session) -> None:
        if self._finished.done():
            return
        identity, use_count = self.identity, self.report.use_count
        update = self._membership_reports.updates.get(session.gateway_name)
        if self._is_leaving:
            # With equal counts, its join may be in flight, so the gateway must wait for that.
            is_active = update is not None and update.status == "active"
            needs_join = not is_active and use_count == self.report.leave_use_count
        else:
            needs_join = update is not None and update.status == "joining"
        if needs_join and use_count:
            join = sign_rejoin(
                self.secret_key, identity.join, network_id=identity.network_id, use_count=use_count
            )
            session.send_message(messages.Rejoin(use_count, join.use_signature or b""))
        if self._is_leaving:
            use_count = self.report.leave_use_count
            leave = sign_leave(self.secret_key, network_id=identity.network_id, use_count=use_count)
            needs_roster = time.time() * 1000 > self._leave_time_ms + _DEPARTURE_TIMEOUT_MS
            session.send_message(messages.Depart(leave, needs_roster))

    def handle_message(self, session: Session, message: messages.GatewayMessage) -> None:
        match message:
            case messages.Task():
                self.handle_task(session, message)
            case messages.CompressedTask():
                self.handle_task(session, decode_task(message.data, is_compressed=True))
            case messages.CachedTask():
                self.handle_cached_task(session, message)
            case messages.CancelTask():
                session.fetching_task_ids.discard(message.task_id)
                self._backlog.cancel_task(session, message.task_id)
            case messages.StoreBlob() if self.config.cache_listen_address:
                path = format_blob_path(session.gateway_name, message.digest)
                self._cache.store_blob(path, message.data, ttl_s=message.ttl_ms / 1000)
            case messages.ForwardBlob():
                path = format_blob_path(session.gateway_name, message.digest)
                self._cache.forward_blob(path, message.tokens)
            case messages.Echo():
                self.send_estimate(session, messages.Echo(self._backlog.estimate_backlog_ms()))
            case messages.ConnectCaches() if not self.report.pause_reason:
                connect_caches(self._blob_client, session, message)
            case messages.CacheList():
                session.cache_urls = message.urls
            case messages.Revocations():
                self._store_revocations(message.pem)
            case messages.Challenge():
                session.record_send_time(message.sent_ms)
                if not message.has_ledger:
                    self._membership_reports.light_names.add(session.gateway_name)
                self._handle_reported_authority(session, message.ca_pem)
                challenge = message.compute_message(self.identity.network_id, session.gateway_name)
                signature = bls.sign_message(self.secret_key, challenge)
                session.send_message(
                    messages.Hello(
                        self.identity.join,
                        signature,
                        messages.LINK_VERSION,
                        self.revocations.digest,
                    )
                )
            case messages.Directory():
                self._handle_directory(session, message)
            case messages.ModelChunk():
                self._downloader.handle_chunk(session, message)
            case messages.MembershipUpdate():
                self._handle_membership_update(session, message)

    def handle_close(self, session: Session) -> None:
        self._sessions.pop(session, None)
        self._backlog.remove_peer(session)
        self._remove_unlisted_models()
        self._downloader.handle_close(session)

    def handle_task(self, session: Session, task: messages.Task) -> None:
        session.record_send_time(task.sent_ms)
        if self._is_refusing_work():
            self.report.capped_task_count += 1
            session.send_message(messages.Decline(task.task_id))
        elif session.compute_remaining_ms(task) < 0 or task.model_id not in self.engines:
            self._decline_task(session, task)
        else:
            self._runner.submit_task(session, task)

    def handle_cached_task(self, session: Session, message: messages.CachedTask) -> None:
        def handle_plaintext(data: bytes | None) -> None:
            if message.task_id not in session.fetching_task_ids:
                return
            session.fetching_task_ids.remove(message.task_id)
            if data is None:
                session.send_message(messages.FetchTask(message.task_id))
                return
            task = replace(
                decode_task(data, is_compressed=message.is_compressed),
                task_id=message.task_id,
                sent_ms=message.sent_ms,
                ttl_ms=message.ttl_ms,
                draw=message.draw,
                deadline_ms=message.deadline_ms,
                acknowledgement_threshold_ms=message.acknowledgement_threshold_ms,
            )
            self.handle_task(session, task)

        session.record_send_time(message.sent_ms)
        if session.compute_remaining_ms(message) < 0:
            allow_stripes(self._blob_client, session, message.reference)
            self._decline_task(session, message)
        else:
            session.fetching_task_ids.add(message.task_id)
            BlobFetch(self._blob_client, session, message.reference, handle_plaintext)

    def send_estimate(self, session: Session, message: Estimate) -> None:
        self.report.expired_task_count += isinstance(message, messages.Decline)
        session.send_message(message)

    def send_blob(self, connection: BlobConnection, response: bytes) -> None:
        connection.send_response(response)

    def sign_result(
        self, task: messages.Task, result: TaskResult
    ) -> messages.Claim | messages.Vote:
        network_id = self.identity.network_id
        return sign_result(task, result, network_id=network_id, secret_key=self.secret_key)

    def send_result(self, session: Session, task: messages.Task, result: TaskResult) -> None:
        session.send_message(self.sign_result(task, result))

    def _handle_membership_update(
        self, session: Session, update: messages.MembershipUpdate
    ) -> None:
        reports, name = self._membership_reports, session.gateway_name
        is_new = reports.record_update(name, update, network_id=self.identity.network_id)
        if is_new and update.status in messages.FINAL_STATUSES:
            logger.warning("rejected by a gateway", extra={"gateway": name, "cause": update.reason})
        use_count, leave_use_count = self.report.use_count, self.report.leave_use_count
        membership = reports.compute_membership(self.identity.gateways, stored_use_count=use_count)
        if update.roster:
            session.abort()
            if membership.status not in messages.FINAL_STATUSES and self._proves_departure(update):
                membership = replace(membership, status="left", reason="it left the network")
        self.report.use_count = membership.use_count
        if self._is_leaving or membership.status in messages.FINAL_STATUSES:
            active_use_count = reports.compute_active_use_count(self.identity.gateways)
            self.report.leave_use_count = max(leave_use_count, active_use_count)
        elif not self._finished.done():
            self.report.leave_use_count = membership.use_count
        self._set_membership(membership)
        is_new_count = (
            membership.use_count != use_count or self.report.leave_use_count != leave_use_count
        )
        if is_new_count:  # A `node leave` after a crash must know which count was signed.
            self._write_status()
        for recipient in self._sessions:
            if is_new_count or recipient is session:
                self._request_membership_change(recipient)

    def _proves_departure(self, update: messages.MembershipUpdate) -> bool:
        return self._is_leaving and verify_absence(
            update.policy_proof,
            update.roster,
            public_key=self.identity.join.public_key,
            network_id=self.identity.network_id,
            since_ms=self._leave_time_ms,
            time_ms=time.time() * 1000,
        )

    def _set_membership(self, membership: messages.MembershipUpdate) -> None:
        report = self.report
        if membership.status == report.status or self._finished.done():
            return
        report.status, report.reason = membership.status, membership.reason
        report.return_time_ms = membership.return_time_ms
        logger.info(
            "membership changed",
            extra={
                "status": membership.status,
                "reason": membership.reason,
                "node_key": format_key(report.public_key),
                "invite_key": format_key(report.invite_key),
            },
        )
        is_final = membership.status in messages.FINAL_STATUSES
        if membership.status != "joining" and not (is_final and self._is_leaving):
            # If the network refuses the stored invite, the next start may replace it.
            is_refused = is_final or membership.reason == messages.OTHER_INVITE_REASON
            self.identity = replace(self.identity, has_joined=not is_refused)
        self._apply_limits()
        self._write_status()
        if is_final:
            error = MembershipEndedError(f"this node's status is {report.status}: {report.reason}")
            self._finish(None if self._is_leaving else error)

    def handle_result(self, session: Session, task: messages.Task, result: TaskResult) -> None:
        self.send_result(session, task, result)
        self.report.execution_count += len(task.keyed_salts) * task.segment_count
        self.report.claim_count += task.draw is None
        self.report.vote_count += task.draw is not None
        if self.meter.has_limits:
            self._apply_limits()

    def _decline_task(self, session: Session, task: messages.Task | messages.CachedTask) -> None:
        backlog_ms = self._backlog.estimate_backlog_ms()
        self.send_estimate(session, messages.Decline(task.task_id, backlog_ms=backlog_ms))

    def _is_refusing_work(self) -> bool:
        is_paused = bool(self.report.pause_reason)
        return is_paused and time.monotonic() > self._pause_start_s + _PAUSE_GRACE_S

    def _is_cache_paused(self) -> bool:
        return self._is_refusing_work() or self.meter.compute_bandwidth_debt_s() > _MAX_CACHE_DEBT_S

    def _poll_limits(self) -> None:
        if not self._finished.done():
            self._apply_limits()
            asyncio.get_running_loop().call_later(_LIMIT_CHECK_INTERVAL_S, self._poll_limits)

    def _apply_limits(self) -> None:
        """Pause or resume. A paused node lists no model, so no gateway waits for it."""
        self.meter.charge_cpu_time()
        report = self.report
        was_paused = bool(report.pause_reason)
        # A gateway appends the join only of a node that lists a model.
        report.pause_reason = "" if report.status == "joining" else self.meter.find_pause_reason()
        if was_paused != bool(report.pause_reason):
            self._pause_start_s = time.monotonic()
            report.pause_count += not was_paused
            for session in self._sessions:
                self._announce_models(session)

    def _finish(self, error: VenireError | None) -> None:
        if self._finished.done():
            return
        if error is None:
            self._finished.set_result(None)
        else:
            self._finished.set_exception(error)

    def _load_authority(self, ca_pem: str) -> None:
        """An error changes nothing in memory, so the next `Challenge` repeats the call."""
        tls_context = create_anonymous_client_context(ca_pem)
        if self._ca_path.exists() and self._ca_path.read_text() != ca_pem:
            write_file_atomically(self._ca_path, ca_pem.encode())
        self.revocations = RevocationSet(self._ca_path)
        self._tls_context = tls_context
        self._reported_ca_pems: dict[str, str] = {}  # By gateway name.

    def _handle_reported_authority(self, session: Session, reported_pem: str) -> None:
        """Trust only the CA that a majority reports, and end the sessions of the previous one."""
        self._reported_ca_pems[session.gateway_name] = reported_pem
        ca_pem = find_majority(self._reported_ca_pems, self.identity.gateways)
        if ca_pem and ca_pem != self.identity.ca_pem:
            self._load_authority(ca_pem)
            self.identity = replace(self.identity, ca_pem=ca_pem)
            self._store_identity()
            logger.info("replaced the CA")
            self._dialers.set_targets(())
            self._update_dialers()

    def _store_identity(self) -> None:
        """After a failed write, the next status update calls this again."""
        if self.identity == self._stored_identity:
            return
        try:
            save_identity(self.config.identity_path, self.identity)
        except OSError as error:
            logger.warning("cannot store the identity", extra={"error": error})
        else:
            self._stored_identity = self.identity

    def _store_revocations(self, pem: str) -> None:
        try:
            if not self._ca_path.exists():
                write_file_atomically(self._ca_path, self.identity.ca_pem.encode())
            # The gateway may have a CA that this node has not adopted yet.
            self.revocations.merge_pem(pem, skips_other_issuers=True)
            self.revocations.synchronize_file()
        except OSError as error:
            logger.warning("cannot store the revocations", extra={"error": error})

    def _handle_directory(self, session: Session, directory: messages.Directory) -> None:
        self._sessions[session] = directory
        session.unavailable_model_ids.clear()
        # Any gateway can add addresses to dial, but only a majority changes the stored list.
        lists = {item.gateway_name: listed.gateways for item, listed in self._sessions.items()}
        reports = self._membership_reports
        if gateways := find_majority(lists, reports.list_gateway_names(self.identity.gateways)):
            reports.replace_gateways(old_names=self.identity.gateways, new_names=gateways)
            self.identity = replace(self.identity, gateways=gateways)
            self._store_identity()
        self._update_dialers()
        self._remove_unlisted_models()
        self._downloader.directory_event.set()
        self._announce_models(session)
        self._request_membership_change(session)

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
        listed_ids = () if self.report.pause_reason else self._sessions[session].model_ids
        model_ids = tuple(sorted(self.engines.keys() & listed_ids))
        speeds = tuple(map(self._backlog.estimate_speed, model_ids))
        self.send_estimate(session, messages.Ready(model_ids, speeds))

    def _add_model_speeds(self) -> None:
        for model_id, engine in self.engines.items():
            sample = measure_speed(engine)
            duration_ms = self.machine.compute_duration_ms(
                sample.duration_ms, sample.execution_count
            )
            self._backlog.add_model(
                model_id,
                engine.model.manifest,
                sample.macs / duration_ms,
                is_threaded=engine.footprint.task_bytes > 0,
            )

    def discard_engine(self, engine: BaseEngine) -> None:
        """Withdraw a model with a corrupt segment until the downloader has loaded it again."""
        if self.engines.get(model_id := engine.model.model_id) is engine:
            logger.warning("a segment is corrupt on disk", extra={"id": model_id.hex()})
            del self.engines[model_id]
            self._handle_model_change()
            self._downloader.directory_event.set()

    def _handle_model_change(self) -> None:
        self._add_model_speeds()
        self._remove_unlisted_models()
        for session in self._sessions:
            self._announce_models(session)

    def _update_dialers(self) -> None:
        targets = set(self.identity.gateways.items())
        for directory in self._sessions.values():
            targets.update(directory.gateways.items())
        self._dialers.set_targets(targets)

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
        self._store_identity()
        self.meter.charge_cpu_time()
        self.report.connected_gateways = sorted(session.gateway_name for session in self._sessions)
        self.report.model_errors = self._downloader.list_errors()
        try:
            write_status(self.config.data_directory, self.report)
        except OSError as error:
            logger.warning("cannot write the status file", extra={"error": error})

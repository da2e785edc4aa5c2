"""Production executors on modeled nodes and a modeled log. Nothing is signed or verified."""

from collections import Counter
from hashlib import sha256
from itertools import cycle
from random import Random
from types import SimpleNamespace

from benchmarks.executor.cases import MODELS
from benchmarks.executor.clients import Clients
from benchmarks.executor.gateways import Gateway, HostedGateway
from benchmarks.executor.machines import Clock, DedicatedMachine, Link, Machine, Site
from benchmarks.executor.nodes import SIGNATURE, Node
from tests.support.fakes import FAKE_MANIFEST
from tests.support.keys import NetworkKeys
from venire.gateway.executor import effects
from venire.gateway.executor.batch import GatewayIdentity
from venire.gateway.executor.executor import Executor, RoundSummary
from venire.gateway.executor.failure_detector import NodeConnection
from venire.gateway.executor.signatures import aggregate_votes
from venire.node.backlog import STEP_MS
from venire.protocol.entries import Commit, LoggedEntry
from venire.protocol.epochs import Epoch
from venire.protocol.header import SignedHeader
from venire.protocol.messages import Acknowledgement, Task
from venire.protocol.policy import ModelSettings
from venire.tenancy.keyring import Keyring

_WIDE_AREA_SITES = [Site(15, 5, 0), Site(80, 15, 0.002), Site(200, 30, 0.005)]
_COMPRESSION_RATIO = 0.76
_FLOOD_INTERVAL_MS = 1_000
_ROUND_INTERVAL_MS = 200
_TIMER_INTERVAL_MS = 3


class ModeledNetwork:
    def __init__(self, case):
        self.case = case
        self.clock, self.random = Clock(), Random(case.seed)
        self.start_ms = 1000 * case.warm_up_s
        self.end_ms = self.start_ms + 1000 * case.duration_s
        self._fault_time_ms = self.start_ms + 1000 * case.fault_start_s
        self.uplink = Link(case.uplink_mbit_s)
        self.counts = Counter()
        self._commit_time_ms = 0.0
        noise = [self.random.lognormvariate(-0.011, 0.15) for _ in range(10_007)]
        self.draw_noise = cycle(noise).__next__
        models = [MODELS[load.model] for load in case.loads]
        self.models = {model.manifest.compute_model_id(): model for model in models}
        # Steps matter only where a task can overtake another, and they slow the benchmark down.
        self.step_ms = 20.0 if len(self.models) > 1 or case.flood_share else 1e6
        if len(self.models) == 1 < len(case.loads) and case.node_count < 100:
            self.step_ms = STEP_MS
        self.machines = [self._create_machine() for _ in range(case.machine_count)]
        hosts = [self._create_machine() for _ in range(case.gateway_machine_count)]
        self._gateway_machines = cycle(hosts or [None])
        nodes = list(map(self._create_node, range(case.node_count)))
        self.nodes = {node.public_key: node for node in nodes}
        keys = NetworkKeys(
            FAKE_MANIFEST,
            planned_size=case.node_count,
            gateway_count=case.gateway_count,
            models=tuple(model.manifest for model in self.models.values()),
            model_settings=tuple(
                ModelSettings(model_id, segments_per_committee=model.span)
                for model_id, model in self.models.items()
            ),
        )
        self._epoch = Epoch(1, self.nodes, keys.genesis.policy)
        self.gateways = []
        self.clients = Clients(self)
        self.gateways += [self._create_gateway(spec.name) for spec in self._epoch.policy.gateways]
        if case.paused_share:
            self._pause_node(nodes)
        if case.crash_period_s:
            self.clock.call_later(self._fault_time_ms, self._crash_nodes, nodes)
        if case.flood_share:
            self.clock.call_later(self.start_ms, self._flood_nodes, Gateway("hostile", None, None))
        self._exchange_reports()

    def send_reply(self, gateway, node, reply, delay_ms=0.0):
        if gateway.executor is None:
            return
        size_bytes = 200 + _COMPRESSION_RATIO * len(getattr(reply, "outputs", b""))
        delay_ms += node.site.draw_transfer_time_ms(size_bytes, self.random) + self.random.random()
        delay_ms += size_bytes / 125 / (50 if self.case.is_wide_area else 3_000)
        is_final = not isinstance(reply, Acknowledgement)
        method = Executor.handle_reply if is_final else Executor.handle_acknowledgement
        arguments = (self._call_executor, gateway, method, node.public_key, reply)
        self.clock.call_later(delay_ms, gateway.handle_event, reply, *arguments)

    def _draw_speed(self):
        return self.random.lognormvariate(0, self.case.speed_sigma) / self.case.slowdown

    def _create_machine(self):
        case, speed = self.case, self._draw_speed()
        return Machine(
            self.clock, self.random, case.core_count, speed, stolen_share=case.stolen_share
        )

    def _create_node(self, index):
        machines, near_site = self.machines, Site(self.case.round_trip_ms, 0, 0)
        return Node(
            self,
            sha256(index.to_bytes(4)).digest() * 3,
            self.random.choice(_WIDE_AREA_SITES if self.case.is_wide_area else [near_site]),
            machines[index // 5 % len(machines)]
            if machines
            else DedicatedMachine(self.clock, self._draw_speed()),
            is_dishonest=index % 5 == 0 and self.case.strategy != "none",
        )

    def _create_gateway(self, name):
        identity = GatewayIdentity(name, bytes(32), Keyring(bytes(32), self.random.randbytes))
        executor = Executor(identity, self._epoch, random=self.random, now_ms=0)
        if machine := next(self._gateway_machines):
            gateway = HostedGateway(name, executor, self.clock, machine, self.random)
        else:
            gateway = Gateway(name, executor, self.clock)
        for node in self.nodes.values():
            self._connect_node(gateway, node)
        self._sign_empty_rounds(gateway)
        self.clock.call_later(_TIMER_INTERVAL_MS * self.random.random(), self._run_timer, gateway)
        return gateway

    def _connect_node(self, gateway, node):
        connection = NodeConnection(
            model_ids=list(self.models),
            invite_key=node.public_key,
            round_trip_ms=node.site.round_trip_ms,
            macs_per_ms={key: node.state_speed(key) for key in self.models},
        )
        gateway.executor.detector.set_connection(node.public_key, connection, self.clock.now_ms)

    def _pause_node(self, nodes):
        duration_ms = self.random.uniform(1e3, 1e4)
        self.random.choice(nodes).resume_time_ms = self.clock.now_ms + duration_ms
        interval_ms = duration_ms / (self.case.paused_share * len(nodes))
        self.clock.call_later(interval_ms, self._pause_node, nodes)

    def _crash_nodes(self, nodes):
        period_ms = 1000 * self.case.crash_period_s
        for node in self.random.sample(nodes, len(nodes) // 3):
            node.is_killed = True
            node.machine.run_job(self.case.exit_ms, self._set_killed, node, True)
            self.clock.call_later(period_ms / 2, self._set_killed, node, False)
        self.clock.call_later(period_ms, self._crash_nodes, nodes)

    def _flood_nodes(self, gateway):
        model_id, model = next(iter(self.models.items()))
        task = Task(
            task_id=0,
            sent_ms=self.clock.now_ms,
            ttl_ms=_FLOOD_INTERVAL_MS,
            model_id=model_id,
            segment_index=0,
            draw=None,
            keyed_salts=(bytes(64),),
            inputs=(b"text",)
            * round(self.case.flood_share * _FLOOD_INTERVAL_MS / model.segment_ms),
        )
        for node in self.nodes.values():
            delay_ms = _FLOOD_INTERVAL_MS * self.random.random()
            self.clock.call_later(
                delay_ms, node.receive_task, gateway, task, task.sent_ms + delay_ms
            )
        self.clock.call_later(_FLOOD_INTERVAL_MS, self._flood_nodes, gateway)

    def _set_killed(self, node, is_killed):
        node.is_killed = is_killed
        for gateway in self.gateways:
            if is_killed:
                gateway.executor.detector.remove_connection(node.public_key)
            else:
                self._connect_node(gateway, node)

    def _exchange_reports(self):
        reports = {
            gateway.gateway_name: gateway.executor.detector.build_report()
            for gateway in self.gateways
        }
        for gateway in self.gateways:
            others = {name: item for name, item in reports.items() if name != gateway.gateway_name}
            self.clock.call_later(50, gateway.executor.handle_failure_reports, others)
            loads = gateway.executor.detector.loads.collect_report(self.clock.now_ms)
            for other in self.gateways if loads else ():
                if other is not gateway:
                    other.executor.detector.loads.apply_report(loads, self.clock.now_ms)
        self.clock.call_later(100, self._exchange_reports)

    def _run_timer(self, gateway):
        self._call_executor(gateway, Executor.handle_timer)
        arguments = (None, self._run_timer, gateway)
        self.clock.call_later(_TIMER_INTERVAL_MS, gateway.handle_event, *arguments)

    def _call_executor(self, gateway, method, *arguments):
        for effect in method(gateway.executor, *arguments, now_ms=self.clock.now_ms) or ():
            match effect:
                case effects.SendTask():
                    self._send_task(gateway, effect.task, effect.public_keys)
                case effects.CancelTask():
                    for node in map(self.nodes.get, effect.public_keys):
                        arguments = (node.backlog.cancel_task, gateway, effect.task_id)
                        self.clock.call_later(node.site.round_trip_ms / 2 + 1, *arguments)
                case effects.SendPings():
                    self._send_pings(gateway, effect.public_keys)
                case effects.RunJob():
                    result = SIGNATURE if effect.function is aggregate_votes else []
                    arguments = (gateway, Executor.handle_job_result, effect.job_id, result)
                    gateway.verify_signatures(
                        gateway.handle_event, None, self._call_executor, *arguments
                    )
                case effects.AnnounceBatch():
                    self._announce_batch(gateway, effect.announcement)
                case effects.AppendEntry():
                    self._append_entry(gateway, effect.entry)
                case effects.BatchReport():
                    self._record_batch(effect)

    def _announce_batch(self, gateway, announcement):
        for other in self.gateways:
            if other is not gateway:
                arguments = (Executor.handle_announcement, gateway.gateway_name, announcement)
                self.clock.call_later(50, self._call_executor, other, *arguments)

    def _append_entry(self, gateway, entry):
        delay_ms = (13 if isinstance(entry, Commit) else 20) * self.random.lognormvariate(0, 0.25)
        delay_ms *= self.case.log_slowdown
        delay_ms += self.case.log_delay_ms * self.random.random()
        if isinstance(entry, Commit):
            self._commit_time_ms = (
                max(self._commit_time_ms, self.clock.now_ms) + self.case.commit_ms
            )
            delay_ms += self._commit_time_ms - self.case.commit_ms - self.clock.now_ms
        delay_ms += self._measure_stall_ms()
        arguments = (entry, self._sign_round, gateway, entry)
        self.clock.call_later(delay_ms, gateway.handle_event, *arguments)

    def _record_batch(self, report):
        """The operator's work is spread over the next 100 ms."""
        self.counts.update(
            report.stage_durations_ms,
            batches=1,
            requests=report.request_count,
            committees=len(report.asked_counts),
            asked=sum(report.asked_counts),
            signers=sum(report.signer_counts),
        )
        cost_ms = 170 + 1.8 * report.request_count
        for _ in range(round(cost_ms / 3) * self.case.has_shared_operator):
            self.clock.call_later(100 * self.random.random(), self.machines[0].run_job, 3, int)

    def _sign_empty_rounds(self, gateway):
        if not self._measure_stall_ms():
            self._sign_round(gateway, None)
        self.clock.call_later(_ROUND_INTERVAL_MS, self._sign_empty_rounds, gateway)

    def _measure_stall_ms(self):
        """Return for how much longer the log is stalled."""
        elapsed_ms = self.clock.now_ms - self._fault_time_ms
        return max(1000 * self.case.stall_s - elapsed_ms, 0) if elapsed_ms >= 0 else 0

    def _sign_round(self, gateway, entry):
        header = SimpleNamespace(
            time_ms=self.clock.now_ms, log_position=0, dishonest_count=len(self.nodes) // 5
        )
        request_keys = getattr(entry, "request_keys", ())
        summary = RoundSummary(
            SignedHeader(header, self.random.randbytes(48)),
            self._epoch,
            [LoggedEntry(0, entry, True)] if entry else [],
            [entry.commitment] if isinstance(entry, Commit) else [],
            request_keys,
        )
        self.clients.record_outcomes(request_keys, is_certified=True)
        self._call_executor(gateway, Executor.handle_round, summary)

    def _send_pings(self, gateway, public_keys):
        for node in map(self.nodes.get, public_keys):
            if node.get_strategy() != "withhold" and not node.is_killed:
                delay_ms = max(node.resume_time_ms - self.clock.now_ms, node.site.round_trip_ms)
                arguments = (gateway, Executor.handle_ping_reply, node.public_key)
                self.clock.call_later(delay_ms, self._call_executor, *arguments)

    def _send_task(self, gateway, task, public_keys):
        size_bytes = 200 + _COMPRESSION_RATIO * sum(map(len, task.inputs)) + 64 * len(task.inputs)
        for node in map(self.nodes.get, public_keys):
            gateway.relay_message(size_bytes, self._transfer_task, gateway, node, task, size_bytes)

    def _transfer_task(self, relayed_ms, gateway, node, task, size_bytes):
        now_ms = self.clock.now_ms
        sent_ms = max(relayed_ms, self.uplink.send_bytes(size_bytes, now_ms))
        start_ms = sent_ms + node.site.draw_transfer_time_ms(size_bytes, self.random)
        delay_ms = max(start_ms, node.resume_time_ms) - now_ms
        self.clock.call_later(delay_ms, node.receive_task, gateway, task, start_ms)

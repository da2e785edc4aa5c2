"""Production executors on modeled nodes and a modeled log. Nothing is signed or verified."""

from collections import Counter
from functools import lru_cache
from hashlib import sha256
from itertools import count
from random import Random
from types import SimpleNamespace

from benchmarks.executor.machines import Clock, Link, Machine, Node, Site
from tests.support.fakes import FAKE_MANIFEST
from tests.support.keys import NetworkKeys
from venire.gateway.executor import effects
from venire.gateway.executor.batch import GatewayIdentity
from venire.gateway.executor.executor import Executor, RoundSummary
from venire.gateway.executor.failure_detector import NodeConnection
from venire.gateway.executor.fair_queue import FlowKey
from venire.gateway.executor.request import UNBOUND_TIME_SHARE, Request
from venire.gateway.executor.signatures import aggregate_votes
from venire.protocol.entries import Commit, LoggedEntry
from venire.protocol.epochs import Epoch
from venire.protocol.header import SignedHeader
from venire.protocol.limits import RULES_VERSION, SEGMENT_COUNT
from venire.protocol.messages import Claim, Decline, Vote
from venire.protocol.requests import build_activation_tree
from venire.tenancy.keyring import Keyring

MODEL_ID = FAKE_MANIFEST.compute_model_id()
_NEAR_SITES = [Site(0.05, 0, 0)]
_WIDE_AREA_SITES = [Site(15, 5, 0), Site(80, 15, 0.002), Site(200, 30, 0.005)]
_OUTPUT_SIZES = [1536] * (SEGMENT_COUNT - 1) + [FAKE_MANIFEST.output_size_bytes]
_COMPRESSION_RATIO = 0.76
_SIGNATURE = bytes(48)


@lru_cache(256)
def _compute_root(keyed_salts, size_bytes):
    outputs = [bytes(size_bytes)] * len(keyed_salts)
    return build_activation_tree(keyed_salts=keyed_salts, activations=outputs).root


def _build_reply(task):
    size_bytes = _OUTPUT_SIZES[task.segment_index]
    if task.draw:
        return Vote(task.task_id, _compute_root(task.keyed_salts, size_bytes), 2 * _SIGNATURE)
    return Claim(task.task_id, bytes(size_bytes * len(task.inputs)), _SIGNATURE)


class ModeledNetwork:
    def __init__(self, options):
        self._options = options
        self.clock, self.random = Clock(), Random(options.seed)
        # The arrivals must not depend on the rules that are compared.
        self.arrival_random = Random(options.seed + 1)
        self.uplink = Link(options.uplink_mbit_s)
        self.has_turned = False
        self.counts = Counter()
        # (tenant ID, start time, outcome, latency) of each request.
        self.results = []
        self._open_requests = {}
        self._sequence = count()
        self._machine = Machine(self.clock, self.random, options.cores) if options.cores else None
        self._nodes = {
            node.public_key: node for node in map(self._create_node, range(options.nodes))
        }
        keys = NetworkKeys(
            FAKE_MANIFEST,
            planned_size=options.nodes,
            gateway_count=options.gateways,
            rules_version=RULES_VERSION,
        )
        self._epoch = Epoch(1, self._nodes, keys.genesis.policy)
        self.executors = [self._create_executor(spec.name) for spec in self._epoch.policy.gateways]
        self._relays = {executor: Link(14_000) for executor in self.executors}
        self._pause_node(list(self._nodes.values()))
        self._run_maintenance()

    def submit_request(
        self, label, *, tenant_id=None, text_size=400, timeout_ms=10_000, is_bulk=False
    ):
        index, now_ms = next(self._sequence), self.clock.now_ms
        scheduler = self.arrival_random.choice(self.executors).scheduler
        flow_key = FlowKey(tenant_id or label, MODEL_ID, is_bulk)
        if scheduler.is_queue_full(flow_key, binding_timeout_ms=None):
            self.results.append((label, now_ms, "rejected", 0))
            return
        key = index.to_bytes(32)
        request = Request(
            key=key,
            salt=key,
            input_commitment=key,
            text=bytes(text_size),
            deadline_ms=round(now_ms + timeout_ms),
            **flow_key._asdict(),
        )
        self._open_requests[key] = label, request
        scheduler.add_request(request, now_ms)
        self.clock.call_later(
            UNBOUND_TIME_SHARE * timeout_ms, self._shed_request, scheduler, request
        )

    def _shed_request(self, scheduler, request):
        if request.is_active:
            scheduler.remove_requests([request.key])
            self._record_outcomes([request.key], "shed")

    def _run_maintenance(self):
        names = [spec.name for spec in self._epoch.policy.gateways]
        reports = {
            name: item.detector.build_report()
            for name, item in zip(names, self.executors, strict=True)
        }
        for name, executor in zip(names, self.executors, strict=True):
            others = {key: report for key, report in reports.items() if key != name}
            self.clock.call_later(50, executor.handle_failure_reports, others)
            now_ms, scheduler = self.clock.now_ms, executor.scheduler
            for request in scheduler.list_excess_requests(log_time_ms=now_ms, now_ms=now_ms):
                self._shed_request(scheduler, request)
        self.clock.call_later(100, self._run_maintenance)

    def _create_node(self, index):
        options, random = self._options, self.random
        return Node(
            sha256(index.to_bytes(4)).digest() * 3,
            random.choice(_WIDE_AREA_SITES if options.wide_area else _NEAR_SITES),
            self._machine or Machine(self.clock, random, 1),
            is_slow=options.varied and index % 3 == 0,
            is_dishonest=index % 5 == 0,
        )

    def _create_executor(self, name):
        identity = GatewayIdentity(name, bytes(32), Keyring(bytes(32), self.random.randbytes))
        executor = Executor(identity, self._epoch, random=self.random, now_ms=0)
        for key, node in self._nodes.items():
            connection = NodeConnection(
                model_ids=[MODEL_ID], invite_key=key, round_trip_ms=node.site.round_trip_ms
            )
            executor.detector.set_connection(key, connection, 0)
        self._sign_round(executor, None)
        self.clock.call_later(3 * self.random.random(), self._run_timer, executor)
        return executor

    def _pause_node(self, nodes):
        """Keep 5% of the nodes paused."""
        random = self.random
        duration_ms = (
            100 * 600 ** random.random() if self._options.varied else random.uniform(1e3, 1e4)
        )
        random.choice(nodes).resume_time_ms = self.clock.now_ms + duration_ms
        self.clock.call_later(duration_ms / (0.05 * len(nodes)), self._pause_node, nodes)

    def _run_timer(self, executor):
        self._perform_effects(executor, executor.handle_timer(now_ms=self.clock.now_ms))
        self.clock.call_later(3, self._run_timer, executor)

    def _call_executor(self, executor, method, *arguments):
        self._perform_effects(executor, method(executor, *arguments, now_ms=self.clock.now_ms))

    def _perform_effects(self, executor, results):
        for effect in results:
            match effect:
                case effects.SendTask():
                    self._send_task(executor, effect.task, effect.public_keys)
                case effects.SendPings():
                    self._send_pings(executor, effect.public_keys)
                case effects.RunJob():
                    result = _SIGNATURE if effect.function is aggregate_votes else []
                    arguments = (executor, Executor.handle_job_result, effect.job_id, result)
                    self.clock.call_later(3, self._call_executor, *arguments)
                case effects.AppendEntry():
                    delay_ms = 13 if isinstance(effect.entry, Commit) else 20
                    delay_ms *= self.random.lognormvariate(0, 0.25)
                    self.clock.call_later(delay_ms, self._sign_round, executor, effect.entry)
                case effects.BatchReport():
                    self._record_batch(effect)

    def _record_batch(self, report):
        """The operator's processes use the same machine, spread over the next 100 ms."""
        self.counts.update(batches=1, requests=report.request_count, asked=sum(report.asked_counts))
        self.counts.update(report.stage_durations_ms)
        cost_ms = 170 + 1.8 * report.request_count
        self.counts["cpu_ms"] += cost_ms
        for _ in range(
            round(cost_ms / 3) if self._machine and not self._options.separate_operator else 0
        ):
            self.clock.call_later(100 * self.random.random(), self._machine.run_job, 3, int)

    def _sign_round(self, executor, entry):
        header = SimpleNamespace(time_ms=self.clock.now_ms, dishonest_count=len(self._nodes) // 5)
        request_keys = getattr(entry, "request_keys", ())
        summary = RoundSummary(
            SignedHeader(header, self.random.randbytes(48)),
            self._epoch,
            [LoggedEntry(0, entry, True)] if entry else [],
            [entry.commitment] if isinstance(entry, Commit) else [],
            request_keys,
        )
        self._record_outcomes(request_keys, "certified")
        self._call_executor(executor, Executor.handle_round, summary)

    def _record_outcomes(self, request_keys, outcome):
        for key in filter(self._open_requests.__contains__, request_keys):
            label, request = self._open_requests.pop(key)
            start_ms = request.arrival_time_ms
            self.results.append((label, start_ms, outcome, self.clock.now_ms - start_ms))

    def _send_pings(self, executor, public_keys):
        def deliver_reply(public_key):
            executor.handle_ping_reply(public_key, now_ms=self.clock.now_ms)

        for node in map(self._nodes.get, public_keys):
            if self._get_strategy(node) != "withhold":
                delay_ms = max(node.resume_time_ms - self.clock.now_ms, node.site.round_trip_ms)
                self.clock.call_later(delay_ms, deliver_reply, node.public_key)

    def _get_strategy(self, node):
        return self._options.strategy if node.is_dishonest and self.has_turned else None

    def _send_task(self, executor, task, public_keys):
        now_ms, reply = self.clock.now_ms, _build_reply(task)
        input_size = sum(map(len, task.inputs))
        size_bytes = 200 + _COMPRESSION_RATIO * input_size + 64 * len(task.inputs)
        cost_ms = 0.7 + task.segment_count * (0.2 + 0.034 * len(task.inputs)) + input_size / 200e3
        for node in map(self._nodes.get, public_keys):
            # A relay spends as long on a message as on 20 kB of it.
            sent_ms = self._relays[executor].send_bytes(size_bytes + 20_000, now_ms)
            sent_ms = max(sent_ms, self.uplink.send_bytes(size_bytes, now_ms))
            start_ms = sent_ms + node.site.draw_transfer_time_ms(size_bytes, self.random)
            delay_ms = max(start_ms, node.resume_time_ms) - now_ms
            self.clock.call_later(delay_ms, self._start_task, executor, node, task, reply, cost_ms)

    def _start_task(self, executor, node, task, reply, cost_ms):
        strategy = self._get_strategy(node)
        if strategy in ("withhold", "answer-probes-only") or (
            strategy == "intermittent" and self.clock.now_ms // 5_000 % 2
        ):
            return
        if self.clock.now_ms > task.sent_ms + task.ttl_ms:
            self._send_reply(executor, node, Decline(task.task_id), None)
            return
        cost_ms *= self._options.slowdown * self.random.lognormvariate(0, 0.15)
        self.counts["cpu_ms"] += cost_ms
        delayed_task = task if strategy == "delay" else None
        node.machine.run_job(
            cost_ms,
            self.clock.call_later,
            4 * cost_ms * node.is_slow,
            self._send_reply,
            executor,
            node,
            reply,
            delayed_task,
        )

    def _send_reply(self, executor, node, reply, delayed_task):
        size_bytes = 200 + _COMPRESSION_RATIO * len(getattr(reply, "outputs", b""))
        delay_ms = node.site.draw_transfer_time_ms(size_bytes, self.random) + self.random.random()
        delay_ms += size_bytes / 125 / (50 if self._options.wide_area else 3_000)
        if delayed_task:
            delay_ms += self.clock.now_ms - delayed_task.sent_ms + 6
        arguments = (executor, Executor.handle_reply, node.public_key, reply)
        self.clock.call_later(delay_ms, self._call_executor, *arguments)

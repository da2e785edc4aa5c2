"""A synchronous network without sockets: real keys, ledger, executor and engine.

    network = InMemoryNetwork()
    reply = network.infer("This Agreement is governed by the laws of Delaware.")
    network.create_verifier().verify_reply(reply, tenant_id=TENANT_ID)

Equal arguments give equal bytes. Another `seed` gives another network.
"""

from collections import deque
from random import Random

import msgspec

from tests.support.entries import prove_eviction
from tests.support.keyrings import VersionedKeyring
from tests.support.keys import NetworkKeys
from tests.support.signed_log import SignedLog
from venire.archive.reads.answers import AnswerReader
from venire.cluster.dishonest.forgeries import forge_result
from venire.feed.calls import Read
from venire.gateway.admission.binder import build_accept
from venire.gateway.executor import effects
from venire.gateway.executor.batch import GatewayIdentity
from venire.gateway.executor.executor import Executor, RoundSummary
from venire.gateway.executor.failure_detector import NodeConnection
from venire.gateway.executor.request import Request
from venire.gateway.frontend.replies import build_reply
from venire.node.engines import load_shipped_engine
from venire.node.execution import run_task, sign_result
from venire.protocol.certificate import Reply
from venire.protocol.entries import Evict
from venire.protocol.header import SignedHeader
from venire.protocol.limits import DEFAULT_DEADLINE_MS, MAX_BATCH_SIZE, SEGMENT_COUNT
from venire.protocol.requests import compute_input_commitment, compute_request_key
from venire.protocol.verifier import Verifier
from venire.runtime import split_chunks

TENANT_ID = bytes(range(16))
_TIMER_INTERVAL_MS = 5
_TICK_INTERVAL_MS = 200


class InMemoryNetwork:
    def __init__(self, *, node_count=20, seed=0, engine=None, store=None, **policy_fields):
        self.engine = engine or load_shipped_engine()[1]
        policy_fields.setdefault("planned_size", node_count)
        self.keys = NetworkKeys(self.engine.model.manifest, seed=seed, **policy_fields)
        self.genesis = self.keys.genesis
        self.log = SignedLog(self.keys, store=store)
        self.ledger = self.log.ledger
        self.keyring = VersionedKeyring(
            self.keys.gateway_secret,
            Random(seed).randbytes,
            self.ledger.header.rules_version,
        )
        self.reader = AnswerReader(self.ledger, self.keyring)
        self.now_ms = 1_000
        self.executor = Executor(
            GatewayIdentity("gateway-0", self.keys.network_id, self.keyring),
            self.ledger.membership.epoch,
            random=Random(seed),
            now_ms=self.now_ms,
        )
        # By public key: `behavior(node, task)` returns the replies of a node that is not honest.
        self.behaviors = {}
        # Every effect of the executor so far. `filter_effect` returns False to lose one.
        self.effects = []
        self.pending_effects = deque()
        self.filter_effect = lambda effect: True
        self._request_count = 0
        self.log.round_listeners.append(self._handle_round)
        self.nodes = []
        self.add_nodes(node_count)

    def add_nodes(self, node_count):
        """Join nodes, which starts an epoch."""
        nodes = self.log.add_nodes(node_count)
        for node in nodes:
            self.connect_node(node)
        self.nodes += nodes
        return nodes

    def connect_node(self, node, **fields):
        fields.setdefault("model_ids", (self.keys.model_id,))
        connection = NodeConnection(invite_key=node.join.invite.invite_key, **fields)
        self.executor.detector.set_connection(node.public_key, connection, self.now_ms)

    def remove_nodes(self, nodes):
        """Make `nodes` leave, which starts an epoch."""
        for node in list(nodes):
            assert self.log.append_entry(self.keys.sign_leave(node))
            self.nodes.remove(node)
        self.log.advance_epoch()

    def set_behavior(self, nodes, behavior):
        """`behavior` is, for example, `network.withhold_reply` or `network.forge_reply`."""
        self.behaviors.update({node.public_key: behavior for node in nodes})

    def compute_reply(self, node, task, alter_result=lambda task, result: result):
        reply = sign_result(
            task,
            alter_result(task, run_task(self.engine, task)),
            network_id=self.keys.network_id,
            secret_key=node.secret_key,
        )
        return [reply]

    def withhold_reply(self, node, task):
        """A node with this behavior answers no ping either."""
        return []

    def forge_reply(self, node, task):
        return self.compute_reply(node, task, forge_result)

    def forge_final_output(self, node, task):
        is_final = task.segment_index + task.segment_count == SEGMENT_COUNT
        return self.forge_reply(node, task) if is_final else self.compute_reply(node, task)

    def create_request(self, text, request_id, *, tenant_id=TENANT_ID, deadline_ms=None, **fields):
        key, deadline_ms = (
            compute_request_key(tenant_id, request_id),
            deadline_ms or DEFAULT_DEADLINE_MS,
        )
        salt = self.keyring.derive_salt(request_key=key, text=text.encode())
        return Request(
            key=key,
            salt=salt,
            input_commitment=compute_input_commitment(salt=salt, text=text.encode()),
            text=text.encode(),
            model_id=self.keys.model_id,
            deadline_ms=self.ledger.time_ms + deadline_ms,
            tenant_id=tenant_id,
            **fields,
        )

    def bind_requests(self, requests):
        options = {"gateway": "gateway-0", "rules_version": self.ledger.header.rules_version}
        for chunk in split_chunks(requests, MAX_BATCH_SIZE):
            assert self.log.append_entry(*build_accept(chunk, self.keyring, **options))

    def submit(self, text, request_id=None, *, is_scheduled=True, **options):
        """Bind a request without running anything, and return its ID."""
        self._request_count += 1
        request_id = f"request-{self._request_count}" if request_id is None else request_id
        request = self.create_request(text, request_id, **options)
        self.bind_requests([request])
        if is_scheduled:
            self.executor.scheduler.add_request(request, self.now_ms)
        return request_id

    def get_reply(self, request_id, *, tenant_id=TENANT_ID):
        key = compute_request_key(tenant_id, request_id)
        state = self.ledger.requests.get_state(key)
        answer = self.reader.build_answer(Read(0, tenant_id, key, False), state)
        reply = build_reply(answer, tenant_id=tenant_id, request_id=request_id, model_input=None)
        return msgspec.json.decode(msgspec.json.encode(reply), type=Reply)

    def infer_many(self, texts, request_ids=None, *, tenant_id=TENANT_ID):
        request_ids = [
            self.submit(text, request_id, tenant_id=tenant_id)
            for text, request_id in zip(texts, request_ids or [None] * len(texts), strict=True)
        ]
        self.run_until_idle()
        return [self.get_reply(request_id, tenant_id=tenant_id) for request_id in request_ids]

    def infer(self, text, request_id=None, *, tenant_id=TENANT_ID):
        return self.infer_many([text], [request_id], tenant_id=tenant_id)[0]

    def refuse(self, text, request_id=None, *, tenant_id=TENANT_ID):
        """Return the refusal of a request that nobody executes."""
        request_id = self.submit(
            text, request_id, tenant_id=tenant_id, deadline_ms=100, is_scheduled=False
        )
        self.log.advance_time(101)
        return self.get_reply(request_id, tenant_id=tenant_id)

    def create_verifier(self):
        return Verifier(self.genesis, self.ledger.tables.epochs.get)

    def assert_certified(self, replies):
        verifier = self.create_verifier()
        for reply in replies:
            assert reply.status == "certified"
            verifier.verify_reply(reply)
            assert [reply.output.logits] == self.engine.run_model([reply.text.encode()])

    def list_effects(self, effect_type):
        return [effect for effect in self.effects if isinstance(effect, effect_type)]

    def list_rounds(self):
        numbers = range(1, self.ledger.header.round + 1)
        return [self.ledger.tables.read_public_round(number) for number in numbers]

    def list_epoch_records(self):
        return [self.ledger.tables.epochs[number] for number in range(self.ledger.header.epoch + 1)]

    def run_until_idle(self):
        """Run until every scheduled request has an outcome, at its deadline at the latest."""
        while self.executor.scheduler.requests.keys() & self.ledger.requests.pending.keys():
            self.run_for(_TIMER_INTERVAL_MS)
        if self.ledger.requests.finished_keys:
            self.log.advance_time(_TICK_INTERVAL_MS)

    def run_for(self, duration_ms):
        for _ in range(0, duration_ms, _TIMER_INTERVAL_MS):
            self.now_ms += _TIMER_INTERVAL_MS
            if self.now_ms % _TICK_INTERVAL_MS == 0:
                self.log.advance_time(_TICK_INTERVAL_MS)
            self.pending_effects += self.executor.handle_timer(now_ms=self.now_ms)
            while self.pending_effects:
                self._perform_effect(self.pending_effects.popleft())

    def send_reply(self, public_key, reply):
        self.pending_effects += self.executor.handle_reply(public_key, reply, now_ms=self.now_ms)

    def _handle_round(self, completed, signature):
        self.keyring.rules_version = completed.header.rules_version
        summary = RoundSummary(
            SignedHeader(completed.header, signature),
            self.ledger.membership.epoch,
            completed.entries,
            completed.commitments,
            completed.finished_keys,
        )
        self.pending_effects += self.executor.handle_round(summary, now_ms=self.now_ms)

    def _perform_effect(self, effect):
        self.effects.append(effect)
        if not self.filter_effect(effect):
            return
        match effect:
            case effects.SendTask():
                for public_key in effect.public_keys:
                    behavior = self.behaviors.get(public_key, self.compute_reply)
                    for reply in behavior(self.keys.nodes[public_key], effect.task):
                        self.send_reply(public_key, reply)
            case effects.SendPings():
                for public_key in effect.public_keys:
                    if self.behaviors.get(public_key) != self.withhold_reply:
                        self.executor.handle_ping_reply(public_key, now_ms=self.now_ms)
            case effects.RunJob():
                result = effect.function(*effect.arguments)
                self.pending_effects += self.executor.handle_job_result(
                    effect.job_id, result, now_ms=self.now_ms
                )
            case effects.AppendEntry(entry=Evict() as entry):
                self.log.append_entry(prove_eviction(self.ledger, entry))
            case effects.AppendEntry():
                self.log.append_entry(effect.entry, effect.payload)

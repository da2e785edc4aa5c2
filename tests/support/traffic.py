"""Irregular request traffic that any rules version can apply, and a model of its results."""

from random import Random
from typing import NamedTuple

from venire.protocol import entries
from venire.protocol.authorization import sign_tenants
from venire.protocol.evidence import Evidence
from venire.protocol.limits import MAX_BATCH_SIZE, MAX_DEADLINE_MS
from venire.protocol.payloads import ItemizedPayload, hash_items
from venire.protocol.requests import compute_tenant_tag

MODEL_IDS = (b"a" * 32,) * 7 + (b"b" * 32,)


class Request(NamedTuple):
    key: bytes
    commitment: bytes

    @property
    def tenant_key(self):
        return bytes([self.key[0] % 4]) * 32


class AcceptStep(NamedTuple):
    requests: list
    model_id: bytes
    timeouts_ms: list
    # For each request, the step before which it was admitted.
    admitted_steps: list


class SettleStep(NamedTuple):
    requests: list
    model_id: bytes
    # It shares the round, and follows the commit.
    accept: AcceptStep | None


class VoidStep(NamedTuple):
    request_keys: tuple
    tenant_keys: tuple


class EraseStep(NamedTuple):
    accept_step: int
    bitmap: bytes


class TimeStep(NamedTuple):
    duration_ms: int


def generate_steps(seed, step_count):
    """Keys repeat within and between entries, with their own or another commitment and model."""
    random, steps, known_requests, accepts = Random(seed), [], [], []
    # Voids name some of them before they are bound.
    future_requests = []

    def create_request():
        if future_requests and random.random() < 0.3:
            return future_requests.pop()
        return Request(random.randbytes(32), random.randbytes(32))

    def disturb_requests(requests):
        for _ in range(random.choice((0, 0, 1, 5))):
            key, commitment = random.choice(random.choice((known_requests, requests)))
            request = Request(key, random.choice((commitment, commitment, bytes(32))))
            requests.insert(random.randint(0, len(requests)), request)
        return requests[:MAX_BATCH_SIZE]

    def build_accept():
        requests = [create_request() for _ in range(random.choice((1, 2, 2, 5, 5, 20, 20, 256)))]
        if accepts and random.random() < 0.1:
            requests = list(random.choice(accepts)[1])
        known_requests.extend(requests)
        requests = disturb_requests(requests)
        timeouts_ms = random.sample((-1, 0, 100, 101, 700, 5_000, 2**40), random.randint(1, 3))
        accepts.append((len(steps), requests))
        return AcceptStep(
            requests,
            random.choice(MODEL_IDS),
            random.choices(timeouts_ms, k=len(requests)),
            [max(len(steps) - random.choice((0, 0, 1, 6)), 0) for _ in requests],
        )

    def build_settle():
        accept, requests = build_accept() if random.random() < 0.5 else None, []
        for _, accepted in random.choices(accepts[-3:], k=random.choice((1, 1, 3))):
            start = random.choice((0, 0, random.randrange(len(accepted))))
            requests += accepted[start : start + random.choice((1, 3, 256, 256))]
        return SettleStep(disturb_requests(requests), random.choice(MODEL_IDS), accept)

    def build_void():
        future_requests.extend([create_request(), create_request()])
        requests = [*future_requests[-2:], random.choice(known_requests)]
        if random.random() < 0.3:
            return VoidStep((), (requests[0].tenant_key,))
        return VoidStep(tuple(request.key for request in requests), ())

    def build_erase():
        return EraseStep(random.choice(accepts[-3:])[0], random.randbytes(2))

    def build_time():
        return TimeStep(random.choice((1, 100, 100, 600, 4_000, 4_000_000)))

    steps.append(build_accept())
    builders = [build_accept, build_settle, build_time] * 3 + [build_void, build_erase]
    while len(steps) < step_count:
        steps.append(random.choice(builders)())
    return steps


class Binding(NamedTuple):
    commitment: bytes
    model_id: bytes
    deadline_ms: int
    location: tuple  # The step and the index.


class RequestModel:
    """The rules for one key at a time, without any index."""

    def __init__(self, time_ms):
        self.time_ms = time_ms
        self.bindings = {}
        # By key: "refused", or the step and the leaf index of the settlement.
        self.outcomes = {}
        self.erased_keys = set()
        self._void_steps = {}

    def apply_step(self, index, step, *, has_voids):
        match step:
            case AcceptStep():
                self._bind_requests(index, step)
            case SettleStep():
                if step.accept:
                    self._bind_requests(index, step.accept)
                for leaf_index, (key, commitment) in enumerate(step.requests):
                    if self.bindings.get(key, ())[:2] == (commitment, step.model_id):
                        self.outcomes.setdefault(key, (index, leaf_index))
            case VoidStep() if has_voids:
                self._void_steps |= dict.fromkeys(step.request_keys + step.tenant_keys, index)
            case EraseStep():
                mask = int.from_bytes(step.bitmap, "little")
                for key, binding in self.bindings.items():
                    if binding.location[0] == step.accept_step and mask >> binding.location[1] & 1:
                        self.erased_keys.add(key)
            case TimeStep():
                self.time_ms += step.duration_ms
                self._refuse_requests()

    def _bind_requests(self, step_index, step):
        for index, request in enumerate(step.requests):
            if request.key in self.bindings:
                continue
            deadline_ms = self.time_ms + min(step.timeouts_ms[index], 2 * MAX_DEADLINE_MS)
            self.bindings[request.key] = Binding(
                request.commitment, step.model_id, deadline_ms, (step_index, index)
            )
            void_step = max(
                self._void_steps.get(key, -1) for key in (request.key, request.tenant_key)
            )
            if void_step >= step.admitted_steps[index]:
                self.erased_keys.add(request.key)
        self._refuse_requests()

    def _refuse_requests(self):
        for key in self.bindings.keys() - self.outcomes.keys():
            if self.bindings[key].deadline_ms < self.time_ms:
                self.outcomes[key] = "refused"


class TrafficWriter:
    """Applies steps to a `SignedLog` as valid entries of its present rules, without signatures."""

    def __init__(self, log):
        self._log = log
        self._start_positions = []  # By step.
        self.accept_positions = {}  # Likewise.
        self.steps_by_position = {}

    def apply_step(self, step):
        log, index = self._log, len(self._start_positions)
        self._start_positions.append(log.ledger.position)
        match step:
            case AcceptStep():
                self._append_accept(index, step)
            case SettleStep():
                self._append_settle(index, step)
            case VoidStep() if log.ledger.header.rules_version < 4:
                pass
            case VoidStep(tenant_keys=()):
                fields = {"nonce": bytes(32), "request_keys": step.request_keys}
                log.apply_entry(entries.Void(gateway="gateway-0", **fields))
            case VoidStep():
                secrets = {"network_id": b"", "operator_secret": log.keys.operator_secret}
                log.apply_entry(sign_tenants(b"", None, voided_keys=step.tenant_keys, **secrets))
            case EraseStep():
                target = entries.ErasureTarget(self.accept_positions[step.accept_step], step.bitmap)
                log.apply_entry(
                    entries.Erase(gateway="gateway-0", nonce=bytes(32), targets=(target,))
                )
            case TimeStep():
                log.advance_time(step.duration_ms)

    def _append_accept(self, index, step):
        ledger, (fields, payload) = self._log.ledger, _build_fields(step.requests)
        deadlines_ms = tuple(ledger.time_ms + timeout_ms for timeout_ms in step.timeouts_ms)
        fields |= {"gateway": "gateway-0", "model_id": step.model_id, "deadlines_ms": deadlines_ms}
        entry = entries.Accept(**fields)
        if ledger.header.rules_version >= 4:
            tags = (
                compute_tenant_tag(tenant_key=item.tenant_key, payload_hash=entry.payload_hash)
                for item in step.requests
            )
            positions = tuple(self._start_positions[item] for item in step.admitted_steps)
            fields |= {"admitted_positions": positions, "tenant_tags": b"".join(tags)}
            entry = entries.Bind(**fields, billing=b"")
        self.accept_positions[index] = ledger.position + 1
        self._append_batch(index, entry, payload)

    def _append_settle(self, index, step):
        log, (fields, payload) = self._log, _build_fields(step.requests)
        signatures = (bytes(48),) * (1 if log.ledger.header.rules_version >= 4 else 6)
        evidence = Evidence(
            nonce=index.to_bytes(32),
            model_id=step.model_id,
            roots=(bytes(32),) * 7,
            workers=(0,) * 6,
            worker_signatures=signatures,
            bitmaps=(b"\1",) * 6,
            aggregates=signatures,
        )
        log.apply_entry(log.build_commit(evidence.compute_commitment()))
        if step.accept:
            self._append_accept(index, step.accept)
        fields |= {"evidence": evidence, "randomness": bytes(48)}
        if evidence.is_summed():
            self._append_batch(index, entries.Certify(**fields, draw_position=0), payload)
        else:
            self._append_batch(index, entries.Settle(**fields), payload)

    def _append_batch(self, index, entry, payload):
        self.steps_by_position[self._log.ledger.position + 1] = index
        self._log.apply_entry(entry, payload)


def _build_fields(requests):
    """Each item of the payload is its request's key, twice."""
    keys, commitments = zip(*requests, strict=True)
    payload = ItemizedPayload(b"", [2 * key for key in keys]).encode()
    hashes = {"payload_hash": entries.hash_payload(payload), "items_hash": hash_items(payload)}
    return {"request_keys": keys, "input_commitments": commitments, **hashes}, payload

"""Offers a case's loads, and sheds requests as a gateway's admission does."""

from collections import defaultdict
from hashlib import sha256
from itertools import accumulate, count
from random import Random

from benchmarks.executor.cases import MODELS
from venire.gateway.executor.fair_queue import FlowKey
from venire.gateway.executor.request import UNBOUND_TIME_SHARE, Request

_BURST_INTERVAL_MS = 5_000
_SHEDDING_INTERVAL_MS = 100


class Clients:
    def __init__(self, network):
        self._network, self._clock = network, network.clock
        # The arrivals must not depend on the rules that are compared.
        self._random = Random(network.case.seed + 1)
        self._sequence = count()
        self._open_requests = {}
        # By label: the start time, the end time and the success of each request.
        self.results = defaultdict(list)
        self._model_ids = {name: item.manifest.compute_model_id() for name, item in MODELS.items()}
        self._tenant_weights = {}
        for load in network.case.loads:
            ranks = range(1, load.tenant_count + 1)
            self._tenant_weights[load.label] = list(accumulate(1 / rank for rank in ranks))
            self._clock.call_later(
                max(network.start_ms + 1000 * load.start_s, 0), self._start_load, load
            )
        self._clock.call_later(0, self._shed_excess)

    def count_open_requests(self):
        return len(self._open_requests)

    def record_outcomes(self, request_keys, *, is_certified):
        for key in filter(self._open_requests.__contains__, request_keys):
            self._end_attempt(*self._open_requests.pop(key), is_certified=is_certified)

    def _is_running(self, load):
        network = self._network
        return self._clock.now_ms < min(network.end_ms, network.start_ms + 1000 * load.end_s)

    def _start_load(self, load):
        for _ in range(load.concurrency):
            self._submit_request(load, self._clock.now_ms)
        if load.rate:
            self._offer_request(load)
        if load.burst_size:
            self._offer_burst(load)

    def _offer_request(self, load):
        if self._is_running(load):
            self._submit_request(load, self._clock.now_ms)
            delay_ms = self._random.expovariate(load.rate / 60_000)
            self._clock.call_later(delay_ms, self._offer_request, load)

    def _offer_burst(self, load):
        if self._is_running(load):
            for index in range(load.burst_size):
                delay_ms = index / 10
                self._clock.call_later(
                    delay_ms, self._submit_request, load, self._clock.now_ms + delay_ms
                )
            self._clock.call_later(_BURST_INTERVAL_MS, self._offer_burst, load)

    def _submit_request(self, load, start_ms):
        gateways, weights = self._network.gateways, self._tenant_weights[load.label]
        gateway = gateways[0] if load.burst_size else self._random.choice(gateways)
        (rank,) = self._random.choices(range(len(weights)), cum_weights=weights)
        gateway.receive_call(self._admit_request, gateway, load, start_ms, rank)

    def _admit_request(self, gateway, load, start_ms, rank):
        tenant_id = f"{load.tenant or load.label}-{rank}".encode()
        flow_key = FlowKey(tenant_id, self._model_ids[load.model], load.is_bulk)
        scheduler, now_ms = gateway.executor.scheduler, self._clock.now_ms
        if scheduler.is_queue_full(flow_key, timeout_ms=load.timeout_ms, is_sheddable=True):
            self._end_attempt(gateway, load, start_ms, is_certified=False)
            return
        key = sha256(next(self._sequence).to_bytes(8)).digest()
        request = Request(
            key=key,
            salt=key,
            input_commitment=key,
            text=bytes(load.text_size),
            deadline_ms=round(now_ms + load.timeout_ms),
            **flow_key._asdict(),
        )
        self._open_requests[key] = gateway, load, start_ms
        scheduler.add_request(request, now_ms)
        if not load.is_bulk:
            timeout_ms = UNBOUND_TIME_SHARE * load.timeout_ms
            self._clock.call_later(timeout_ms, self._shed_request, scheduler, request)

    def _end_attempt(self, gateway, load, start_ms, *, is_certified):
        gateway.finish_call()
        now_ms = self._clock.now_ms
        if not is_certified and now_ms - start_ms < load.retry_timeout_ms:
            delay_ms = self._random.uniform(1_000, 1_500)
            self._clock.call_later(delay_ms, self._submit_request, load, start_ms)
            return
        self.results[load.label].append((start_ms, now_ms, is_certified))
        if load.concurrency and self._is_running(load):
            self._clock.call_later(1, self._submit_request, load, now_ms + 1)

    def _shed_request(self, scheduler, request):
        if request.is_active:
            scheduler.remove_requests([request.key])
            self.record_outcomes([request.key], is_certified=False)

    def _shed_excess(self):
        now_ms = self._clock.now_ms
        for gateway in self._network.gateways:
            scheduler = gateway.executor.scheduler
            for request in scheduler.list_excess_requests(log_time_ms=now_ms, now_ms=now_ms):
                self._shed_request(scheduler, request)
        self._clock.call_later(_SHEDDING_INTERVAL_MS, self._shed_excess)

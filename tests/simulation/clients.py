"""Clients that call the gateways' request service and record what they observe."""

import asyncio
from dataclasses import dataclass

import msgspec

from tests.support.network import TENANT_ID
from venire.feed.errors import RequestError
from venire.protocol.api import Submission
from venire.protocol.certificate import Reply
from venire.protocol.limits import DEFAULT_DEADLINE_MS, MAX_TEXT_SIZE_BYTES
from venire.tenancy.tenants import Tenant

TENANT = Tenant("simulated", TENANT_ID, [])
# The last one is bulk work.
DEADLINES_MS = (1, 150, 1_000, 3_000, DEFAULT_DEADLINE_MS, DEFAULT_DEADLINE_MS, 40_000)


@dataclass(kw_only=True)
class Operation:
    """Its result is unknown while it has neither `reply` nor `error`."""

    gateway_name: str
    request_id: str
    text: str | None  # None for a read.
    start_s: float
    end_s: float = float("inf")
    reply: Reply | None = None
    error: type[Exception] | None = None

    def get_status(self):
        return self.reply.status if self.reply else self.error.__name__ if self.error else "unknown"

    def has_outcome(self):
        return self.get_status() in ("certified", "refused")

    def __str__(self):
        return (
            f"{'GET' if self.text is None else 'POST'} {self.request_id} at {self.gateway_name}, "
            f"{self.start_s:.3f} to {self.end_s:.3f} s: {self.get_status()}"
        )


class Clients:
    def __init__(self, cluster):
        self._cluster = cluster
        self._loop = cluster.loop
        self._random = cluster.loop.create_random("clients")
        self._calls = []
        self.history = []

    def start_operation(
        self, machine, request_id, text=None, *, deadline_ms=DEFAULT_DEADLINE_MS, wait_ms=None
    ):
        operation = Operation(
            gateway_name=machine.name, request_id=request_id, text=text, start_s=self._loop.now_s
        )
        self.history.append(operation)
        process = machine.process
        if process.is_alive and process in self._cluster.frontends:
            call = self._call_gateway(process, operation, deadline_ms, wait_ms)
            self._calls.append(process.start_task(call))
        else:
            operation.error, operation.end_s = ConnectionRefusedError, self._loop.now_s
        return operation

    def wait_for_service(self, *, timeout_s):
        """Return whether every gateway certified a new request within `timeout_s`."""
        deadline_s = self._loop.now_s + timeout_s
        while self._loop.now_s < deadline_s:
            probes = [
                self.start_operation(machine, f"probe-{len(self.history)}", "", deadline_ms=3_000)
                for machine in self._cluster.list_machines("gateway")
            ]
            self.wait_for_results(probes)
            if all(probe.get_status() == "certified" for probe in probes):
                return True
            self._loop.run_for(0.3)
        return False

    def read_outcomes(self, *, timeout_s):
        """Read each acknowledged ID from each gateway, until it has an outcome or `timeout_s`."""
        deadline_s = self._loop.now_s + timeout_s
        request_ids = dict.fromkeys(item.request_id for item in self.history if item.reply)
        gateways = self._cluster.list_machines("gateway")
        targets = [(machine, request_id) for machine in gateways for request_id in request_ids]
        while targets and self._loop.now_s < deadline_s:
            reads = {target: self.start_operation(*target, wait_ms=2_000) for target in targets}
            self.wait_for_results(reads.values())
            targets = [target for target in targets if not reads[target].has_outcome()]
            self._loop.run_for(0.3)

    def wait_for_calls(self, *, timeout_s):
        """Return whether every call has returned, or ended with its gateway, in `timeout_s`."""
        return self._loop.run_until(
            lambda: all(call.done() for call in self._calls), timeout_s=timeout_s
        )

    def wait_for_results(self, operations):
        self._loop.run_until(
            lambda: all(item.reply or item.error for item in operations), timeout_s=6.0
        )

    async def generate_load(self, *, requests_per_second):
        """Submit bursts of requests, each followed by retries, reads and conflicting texts."""
        random, gateways = self._random, self._cluster.list_machines("gateway")

        async def use_request_id(request_id):
            size_bytes = MAX_TEXT_SIZE_BYTES if random.random() < 0.01 else 0
            text = next_text = f"clause {request_id}".ljust(size_bytes)
            for _ in range(random.randint(1, 5)):
                self.start_operation(
                    random.choice(gateways),
                    request_id,
                    next_text,
                    deadline_ms=random.choice(DEADLINES_MS),
                    wait_ms=random.choice((0, 50, 0 if next_text is None else None)),
                )
                await asyncio.sleep(random.choice((0.001, 0.05, 0.5)) * random.expovariate(1))
                next_text = random.choice((None, None, None, text, text, "another clause"))

        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(random.expovariate(requests_per_second))
                for _ in range(80 if random.random() < 0.01 else 1):
                    group.create_task(use_request_id(random.randbytes(4).hex()))

    async def _call_gateway(self, process, operation, deadline_ms, wait_ms):
        service, request_id = self._cluster.frontends[process], operation.request_id
        reply = error_type = None
        try:
            if operation.text is None:
                reply = await service.read_reply(TENANT, request_id, wait_ms=wait_ms)
            else:
                submission = Submission(request_id, operation.text, deadline_ms)
                reply = await service.submit_request(TENANT, submission, wait_ms=wait_ms)
            reply = msgspec.json.decode(msgspec.json.encode(reply), type=Reply)
        except RequestError as error:
            error_type = type(error)
        except Exception as error:
            self._loop.record_error(process, error)
        if process.begin_operation():
            operation.reply, operation.error, operation.end_s = reply, error_type, self._loop.now_s

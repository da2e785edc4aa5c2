"""Models of a gateway's processes. The costs are fitted to 36 machines: journal/window.md."""

from benchmarks.executor.machines import Link, Process
from venire.protocol.entries import Settle
from venire.protocol.messages import Claim

# The main loop's time for an event, and for a request as it is admitted and as it is answered.
_EVENT_MS = 0.13
_REQUEST_MS = 0.13
_CLAIM_BYTES_PER_MS = 100e3
# A frontend's and the load generator's time for a call, and for a new TLS connection.
_CALL_MS = 0.85
_CONNECTION_MS = 3.0
_FRONTEND_COUNT = 4
_RELAY_BYTES_PER_MS = 900e3
_RELAY_COUNT = 2
_VERIFICATION_MS = 3.0


class Gateway:
    """Its processes never wait for a core, or for each other."""

    def __init__(self, name, executor, clock):
        self.gateway_name = name
        self.executor = executor
        self._clock = clock
        self._relay = Link(14_000)

    def handle_event(self, event, function, *arguments):
        """Call `function` once the main loop has processed `event`."""
        function(*arguments)

    def receive_call(self, function, *arguments):
        """Call `function` once a client's call has reached the admission."""
        function(*arguments)

    def finish_call(self):
        """Free the connection of a call."""

    def verify_signatures(self, function, *arguments):
        self._clock.call_later(_VERIFICATION_MS, function, *arguments)

    def relay_message(self, size_bytes, function, *arguments):
        """Call `function` with the time at which the message leaves the relay, and `arguments`."""
        # A relay spends as long on a message as on 20 kB of it.
        function(self._relay.send_bytes(size_bytes + 20_000, self._clock.now_ms), *arguments)


class HostedGateway(Gateway):
    """Its processes and those of its clients are queues on the cores of `machine`."""

    def __init__(self, name, executor, clock, machine, random):
        super().__init__(name, executor, clock)
        self._machine, self._random = machine, random
        self._loop, self._verifier = Process(machine), Process(machine)
        self._frontends = [Process(machine) for _ in range(_FRONTEND_COUNT)]
        self._relays = [Process(machine) for _ in range(_RELAY_COUNT)]
        self._idle_connection_count = 0

    def handle_event(self, event, function, *arguments):
        cost_ms = _EVENT_MS
        if isinstance(event, Claim):
            # The second claim of a stage is only compared.
            cost_ms += len(event.outputs) / _CLAIM_BYTES_PER_MS / 2
        elif isinstance(event, Settle):
            cost_ms += len(event.request_keys) * _REQUEST_MS
        self._loop.run_job(cost_ms, function, *arguments)

    def receive_call(self, function, *arguments):
        cost_ms = _CALL_MS + _CONNECTION_MS * (not self._idle_connection_count)
        self._idle_connection_count = max(self._idle_connection_count - 1, 0)
        frontend = self._random.choice(self._frontends)
        frontend.run_job(cost_ms, self._loop.run_job, _REQUEST_MS, function, *arguments)

    def finish_call(self):
        self._idle_connection_count += 1

    def verify_signatures(self, function, *arguments):
        self._verifier.run_job(_VERIFICATION_MS, function, *arguments)

    def relay_message(self, size_bytes, function, *arguments):
        def send_message():
            function(self._clock.now_ms, *arguments)

        cost_ms = (size_bytes + 50_000) / _RELAY_BYTES_PER_MS
        self._random.choice(self._relays).run_job(cost_ms, send_message)

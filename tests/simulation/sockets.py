"""Simulated TCP connections, with latency, partitions, resets and faults on single frames."""

import asyncio
from collections import Counter
from contextlib import nullcontext
from hashlib import sha256
from types import SimpleNamespace

import msgspec

from tests.simulation.loop import CURRENT_PROCESS, SimulatedLoop
from venire.node.decompression import decompress_inputs
from venire.protocol.messages import Task
from venire.transport.compression import compress_inputs
from venire.transport.dialing import parse_address
from venire.transport.messaging import encode_message
from venire.transport.tls import format_identity

# The kernel's keepalive ends a connection to a machine without power within this time.
_KEEPALIVE_TIMEOUT_S = 10.0


def _split_frames(data):
    """A signer sends several shares in one write."""
    while data:
        size_bytes = 4 + int.from_bytes(data[:4])
        yield data[:size_bytes]
        data = data[size_bytes:]


def read_message_type(frame):
    """Return the tag of the framed MessagePack array, without decoding the other fields."""
    start = 7 if frame[4:5] == b"\xdc" else 5  # An array of over 15 items has a longer header.
    if len(frame) <= start:
        return ""
    return frame[start + 1 : start + 1 + (frame[start] & 0x1F)].decode("latin-1")


class Endpoint(asyncio.Transport):
    """One end of a connection. None in a queue stands for the end of the stream."""

    def __init__(self, loop, process, random):
        self.process = process
        self.peer = self.protocol = None
        self._loop = loop
        self._random = random
        self._undelivered = []
        self._last_arrival_s = 0.0
        self._is_closing = False
        loop.endpoints[self] = None
        process.exit_listeners.append(self.close)

    def attach(self, protocol):
        self.protocol = protocol
        protocol.connection_made(self)
        if self._is_closing:
            self.process.call_soon(protocol.connection_lost, None)
        self.process.call_soon(self.deliver)

    def set_protocol(self, protocol):
        self.protocol = protocol

    def get_extra_info(self, name, default=None):
        identity = format_identity(self.peer.process.role, self.peer.process.name)
        return {
            "peercert": {
                "subjectAltName": [("DNS", identity)],
                "serialNumber": "01",
                "notAfter": "Jan  1 00:00:00 2100 GMT",
            },
            "peername": (self.peer.process.name, 0),
            "socket": SimpleNamespace(
                setsockopt=lambda *arguments: None, getsockopt=lambda level, name, size: bytes(size)
            ),
        }.get(name, default)

    def set_write_buffer_limits(self, high=None, low=None):
        pass

    def get_write_buffer_size(self):
        return 0

    def is_closing(self):
        return self._is_closing

    def write(self, data):
        if self.process.begin_operation() and not self._is_closing:
            frames = self._loop.route_frame(self.process, self.peer.process, bytes(data))
            for frame, extra_delay_s in frames:
                self._send(frame, extra_delay_s)

    def close(self):
        if not self._is_closing:
            is_silent = self.process.has_lost_power
            self._send(None, is_silent * self._random.uniform(0, _KEEPALIVE_TIMEOUT_S))
            self.disconnect()

    abort = close

    def disconnect(self):
        """End this side, and lose whatever is in flight toward it."""
        if not self._is_closing:
            self._is_closing = True
            del self._loop.endpoints[self]
            if self.protocol is not None:
                self.process.call_soon(self.protocol.connection_lost, None)

    def deliver(self, *frames):
        self._undelivered += frames
        if self.protocol is None or self._loop.is_blocked(
            self.peer.process.name, self.process.name
        ):
            return
        frames, self._undelivered = self._undelivered, []
        for frame in frames:
            if frame is None:
                self.disconnect()
            elif not self._is_closing:
                self.protocol.data_received(frame)

    def _send(self, frame, extra_delay_s):
        loop, peer = self._loop, self.peer
        latency_s = loop.sample_latency_s(self._random) if peer.process is not self.process else 0
        self._last_arrival_s = max(self._last_arrival_s, loop.now_s + latency_s)
        arrival_s = self._last_arrival_s + extra_delay_s
        loop.schedule(arrival_s, peer.deliver, (frame,), peer.process.context)


class Backlog(asyncio.Queue):
    def accept(self):
        if self.empty():
            raise BlockingIOError
        endpoint = self.get_nowait()
        return endpoint, endpoint.get_extra_info("peername")


class NetworkLoop(SimulatedLoop):
    def __init__(self, seed, *, mean_latency_s):
        super().__init__(seed)
        self.mean_latency_s = mean_latency_s
        # `filter(source, destination, frame)` returns the (frame, extra_delay_s) pairs to send.
        self.frame_filters = []
        # Covers the time, the ends and the bytes of every frame between processes.
        self.trace_hash = sha256()
        self.endpoints = {}
        self._listeners = {}
        self._block_counts = Counter()

    def sample_latency_s(self, random):
        return self.mean_latency_s * (0.5 + random.expovariate(2))

    def is_blocked(self, source_name, destination_name):
        return (source_name, destination_name) in self._block_counts

    def block_links(self, links):
        self._block_counts += Counter(links)

    def unblock_links(self, links):
        self._block_counts -= Counter(links)
        for endpoint in self.endpoints:
            endpoint.process.call_soon(endpoint.deliver)

    async def wait_for_link(self, source_name, destination_name, random):
        await asyncio.sleep(self.sample_latency_s(random))
        while self.is_blocked(source_name, destination_name):
            await asyncio.sleep(0.05)

    def route_frame(self, source, destination, frame):
        frames = [(frame, 0.0)]
        if source is not destination:
            self.trace_hash.update(f"{self.now_s}{source.name}{destination.name}".encode() + frame)
            if self.frame_filters and source.role == "signer":
                frames = [(item, 0.0) for item in _split_frames(frame)]
            for filter_frame in self.frame_filters:
                frames = [
                    (result, delay_s + extra_delay_s)
                    for item, delay_s in frames
                    for result, extra_delay_s in filter_frame(source, destination, item)
                ]
        return frames

    def intercept_messages(self, message_type, rewrite):
        """Replace each such message with the list `rewrite(source, destination, message)`."""

        def filter_frame(source, destination, frame):
            if read_message_type(frame) != message_type.__name__:
                return [(frame, 0.0)]
            message = msgspec.msgpack.decode(frame[4:], type=message_type)
            if message_type is Task:
                inputs = tuple(decompress_inputs(message))
                task = msgspec.structs.replace(
                    message, inputs=inputs, input_sizes=(), compressed_inputs=b""
                )
                items = map(compress_inputs, rewrite(source, destination, task))
            else:
                items = rewrite(source, destination, message)
            return [(encode_message(item), 0.0) for item in items]

        self.frame_filters.append(filter_frame)

    def record_messages(self, message_type, source_name):
        """Return a list that receives each such message that `source_name` sends from now on."""

        def record_message(source, destination, message):
            if source.name == source_name:
                messages.append(message)
            return [message]

        messages = []
        self.intercept_messages(message_type, record_message)
        return messages

    def create_endpoints(self, first_process, second_process):
        first, second = (
            Endpoint(self, source, self.create_random(source.name, destination.name))
            for source, destination in (
                (first_process, second_process),
                (second_process, first_process),
            )
        )
        first.peer, second.peer = second, first
        return first, second

    def open_server_sockets(self, address, **options):
        backlog = Backlog()
        self._add_listener(backlog.put_nowait, *parse_address(address))
        return [nullcontext(backlog)]

    async def sock_accept(self, backlog):
        endpoint = await backlog.get()
        return endpoint, endpoint.get_extra_info("peername")

    async def connect_accepted_socket(self, protocol_factory, endpoint):
        endpoint.attach(protocol_factory())

    async def connect_tls(self, protocol, host, port, context, server_hostname):
        await self.create_connection(lambda: protocol, host, port)

    def _add_listener(self, accept_endpoint, host, port):
        if (process := CURRENT_PROCESS.get()).is_alive:
            self._listeners.setdefault((host, port), []).append((process, accept_endpoint))
            process.exit_listeners.append(lambda: self._listeners.pop((host, port), None))

    async def create_connection(self, protocol_factory, host, port, **options):
        process, server_name = CURRENT_PROCESS.get(), host.partition(".")[0]
        random = self.create_random(process.name, host)
        await self.wait_for_link(process.name, server_name, random)
        await self.wait_for_link(server_name, process.name, random)
        while (listeners := self._listeners.get((host, port))) and listeners[0][0].is_paused:
            await asyncio.sleep(0.05)
        if not listeners:
            raise ConnectionRefusedError(f"nothing listens on {host}:{port}")
        server, accept_endpoint = random.choice(listeners)
        local, remote = self.create_endpoints(process, server)
        server.call_soon(accept_endpoint, remote)
        return await self.create_unix_connection(protocol_factory, sock=local)

    async def create_unix_connection(self, protocol_factory, *, sock):
        sock.attach(protocol_factory())
        return sock, sock.protocol

"""Copies files among the machines of one run, and is their barrier.

The connections are not encrypted, so use it on a private network and with throwaway keys only.
"""

import io
import socket
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from zipfile import ZipFile

from venire.cluster.bench.usage import read_machine_times_s

_PORT = 6999
_STREAM_PORT = 6998
_STREAM_DURATION_S = 2.0
_CHUNK_SIZE_BYTES = 256 * 1024
_TIMEOUT_S = 600.0


@dataclass(frozen=True)
class Exchange:
    hosts: tuple[str, ...]
    host_index: int

    def share_files(
        self, directory: Path, paths: Iterable[Path], *, is_broadcast: bool = True
    ) -> None:
        """Copy each machine's `paths`, which are below its `directory`, to all or to the first."""
        buffer = io.BytesIO()
        with ZipFile(buffer, "w") as archive:
            for path in paths:
                archive.write(path, path.relative_to(directory))
        payloads = self.gather_payloads(buffer.getvalue(), is_broadcast=is_broadcast)
        for index, payload in enumerate(payloads):
            if payload and index != self.host_index:
                with ZipFile(io.BytesIO(payload)) as archive:
                    archive.extractall(directory)

    def measure_transfer_s_per_byte(self, cores: Sequence[int]) -> float:
        """Send one TCP stream to the next machine while receiving one from the previous machine.

        The cost is the busy time of all `cores`, so it includes any tunnel between the machines.
        """
        next_host, chunk = (
            self.hosts[(self.host_index + 1) % len(self.hosts)],
            bytes(_CHUNK_SIZE_BYTES),
        )
        with (
            socket.create_server((self.hosts[self.host_index], _STREAM_PORT)) as listener,
            ThreadPoolExecutor(1) as executor,
        ):
            listener.settimeout(_TIMEOUT_S)
            self.gather_payloads()
            received, sent_bytes = executor.submit(_count_received_bytes, listener), 0
            start_times_s, end_s = (
                read_machine_times_s(cores),
                time.monotonic() + _STREAM_DURATION_S,
            )
            with socket.create_connection((next_host, _STREAM_PORT), _TIMEOUT_S) as connection:
                while time.monotonic() < end_s:
                    sent_bytes += connection.send(chunk)
            mean_bytes = (sent_bytes + received.result()) / 2
        times_s = read_machine_times_s(cores)
        return sum(times_s[key] - start_times_s[key] for key in ("user", "system")) / mean_bytes

    def gather_payloads(self, payload: bytes = b"", *, is_broadcast: bool = True) -> list[bytes]:
        """Return every machine's `payload` in the order of `hosts`, once all have called.

        Without `is_broadcast`, all but the first machine get empty payloads.
        """
        if self.host_index:
            with self._connect() as connection, connection.makefile("rb") as stream:
                connection.sendall(self.host_index.to_bytes(8) + _encode_frame(payload))
                return [_read_frame(stream) for _ in self.hosts]
        with ExitStack() as stack:
            with socket.create_server((self.hosts[0], _PORT)) as listener:
                listener.settimeout(_TIMEOUT_S)
                connections = [stack.enter_context(listener.accept()[0]) for _ in self.hosts[1:]]
            payloads = [payload] * len(self.hosts)
            for connection in connections:
                with connection.makefile("rb") as stream:
                    index = int.from_bytes(stream.read(8))
                    payloads[index] = _read_frame(stream)
            response = b"".join(_encode_frame(item * is_broadcast) for item in payloads)
            for connection in connections:
                connection.sendall(response)
        return payloads

    def _connect(self) -> socket.socket:
        deadline_s = time.monotonic() + _TIMEOUT_S
        while True:
            try:
                return socket.create_connection((self.hosts[0], _PORT), _TIMEOUT_S)
            except ConnectionRefusedError:
                if time.monotonic() > deadline_s:
                    raise
                time.sleep(0.1)


def _count_received_bytes(listener: socket.socket) -> int:
    buffer = bytearray(_CHUNK_SIZE_BYTES)
    with listener.accept()[0] as connection:
        return sum(iter(lambda: connection.recv_into(buffer), 0))


def _encode_frame(payload: bytes) -> bytes:
    return len(payload).to_bytes(8) + payload


def _read_frame(stream: io.BufferedReader) -> bytes:
    if not (prefix := stream.read(8)):
        raise ConnectionError("another machine of the run has exited")
    return stream.read(int.from_bytes(prefix))

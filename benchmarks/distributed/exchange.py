"""Copies files among the machines of one run, and is their barrier.

The connections are not encrypted, so use it on a private network and with throwaway keys only.
"""

import io
import socket
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from zipfile import ZipFile

from venire.cluster.bench.usage import read_machine_times_s

_PORT = 6999
_STREAM_PORT = 6998
_STREAM_DURATION_S = 2.0
_CHUNK_SIZE_BYTES = 256 * 1024
_START_TIMEOUT_S = 120.0
_TIMEOUT_S = 1800.0


class Exchange:
    """The connections stay open, so a machine that exits ends the others at their next call."""

    def __init__(self, hosts: Sequence[str], host_index: int) -> None:
        """Wait for every machine."""
        self.hosts = hosts
        self.host_index = host_index
        # By host index. The first machine has one to every other, and those have one to it.
        self._streams: dict[int, io.BufferedRWPair] = {}
        if host_index:
            self._streams[0] = _open_stream(self._connect())
            _write_frames(self._streams[0], [host_index.to_bytes(8)])
            return
        with socket.create_server((hosts[0], _PORT)) as listener:
            listener.settimeout(_START_TIMEOUT_S)
            for _ in hosts[1:]:
                try:
                    stream = _open_stream(listener.accept()[0])
                except TimeoutError:
                    missing = [
                        host
                        for index, host in enumerate(hosts)
                        if index and index not in self._streams
                    ]
                    raise TimeoutError(f"the run has not started on {missing}") from None
                self._streams[int.from_bytes(_read_frame(stream, "a machine"))] = stream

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
            _write_frames(self._streams[0], [payload])
            return [_read_frame(self._streams[0], self.hosts[0]) for _ in self.hosts]
        others = sorted(self._streams.items())
        payloads = [payload, *(_read_frame(stream, self.hosts[index]) for index, stream in others)]
        for _, stream in others:
            _write_frames(stream, payloads if is_broadcast else [b""] * len(payloads))
        return payloads

    def _connect(self) -> socket.socket:
        deadline_s = time.monotonic() + _START_TIMEOUT_S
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


def _open_stream(connection: socket.socket) -> io.BufferedRWPair:
    with connection:  # The socket stays open for as long as the stream does.
        connection.settimeout(_TIMEOUT_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection.makefile("rwb")


def _write_frames(stream: io.BufferedRWPair, payloads: Iterable[bytes]) -> None:
    stream.writelines(len(payload).to_bytes(8) + payload for payload in payloads)
    stream.flush()


def _read_frame(stream: io.BufferedRWPair, host: str) -> bytes:
    if not (prefix := stream.read(8)):
        raise ConnectionError(f"{host} has exited; its output has the cause")
    return stream.read(int.from_bytes(prefix))

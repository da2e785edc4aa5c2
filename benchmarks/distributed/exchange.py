"""Copies files among the machines of one run, and is their barrier.

The connections are not encrypted, so use it on a private network and with throwaway keys only.
"""

import io
import socket
import time
from collections.abc import Iterable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from zipfile import ZipFile

_PORT = 6999
_TIMEOUT_S = 400.0


@dataclass(frozen=True)
class Exchange:
    hosts: tuple[str, ...]
    host_index: int

    def share_files(self, directory: Path, paths: Iterable[Path]) -> None:
        """Copy each machine's `paths`, which are below its `directory`, to all the others."""
        buffer = io.BytesIO()
        with ZipFile(buffer, "w") as archive:
            for path in paths:
                archive.write(path, path.relative_to(directory))
        for index, payload in enumerate(self.gather_payloads(buffer.getvalue())):
            if index != self.host_index:
                with ZipFile(io.BytesIO(payload)) as archive:
                    archive.extractall(directory)

    def gather_payloads(self, payload: bytes = b"") -> list[bytes]:
        """Return every machine's `payload` in the order of `hosts`, once all have called."""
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
            response = b"".join(map(_encode_frame, payloads))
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


def _encode_frame(payload: bytes) -> bytes:
    return len(payload).to_bytes(8) + payload


def _read_frame(stream: io.BufferedReader) -> bytes:
    if not (prefix := stream.read(8)):
        raise ConnectionError("another machine of the run has exited")
    return stream.read(int.from_bytes(prefix))

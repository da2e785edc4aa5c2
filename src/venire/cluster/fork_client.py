"""Requests to a cluster's fork server, which is started on demand."""

import os
import socket
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Final

import msgspec

from venire.cluster.layout import ClusterError, Layout, ProcessSpec

SERVER_NAME: Final = "fork-server"
# The first node waits for the engine to compile.
_RESPONSE_TIMEOUT_S: Final = 300.0


class Spawn(msgspec.Struct, tag=True):
    specs: Sequence[ProcessSpec]


class HoldPort(msgspec.Struct, tag=True):
    port: int


def send_request(layout: Layout, request: Spawn | HoldPort) -> str | None:
    """Return the cause of a failure, or None. Spawned processes hold their PID files by then."""
    with socket.socket(socket.AF_UNIX) as connection:
        with layout.hold_lock(SERVER_NAME), _resolve_address(layout) as address:
            if connection.connect_ex(address):
                _start_server(layout, address)
                connection.connect(address)
        connection.settimeout(_RESPONSE_TIMEOUT_S)
        try:
            connection.sendall(msgspec.json.encode(request) + b"\n")
            with connection.makefile("rb") as stream:
                cause: str | None = msgspec.json.decode(stream.read())
        except (OSError, msgspec.DecodeError) as error:
            tail = layout.format_log_tail(SERVER_NAME)
            raise ClusterError(f"the fork server did not respond; {tail}") from error
    return cause


@contextmanager
def _resolve_address(layout: Layout) -> Iterator[str]:
    """A socket address holds about 100 bytes, so Linux reaches the directory by its descriptor."""
    descriptor = os.open(layout.run_directory, os.O_RDONLY)
    directory = f"/proc/self/fd/{descriptor}" if sys.platform == "linux" else layout.run_directory
    try:
        yield f"{directory}/{SERVER_NAME}.sock"
    finally:
        os.close(descriptor)


def _start_server(layout: Layout, address: str) -> None:
    (layout.run_directory / f"{SERVER_NAME}.sock").unlink(missing_ok=True)
    log_path = layout.get_log_path(SERVER_NAME)
    log_path.parent.mkdir(exist_ok=True)
    # A VENIRE_ variable would override the same field of every process. OpenBLAS would start
    # threads, which do not survive a fork.
    environment = {key: value for key, value in os.environ.items() if not key.startswith("VENIRE_")}
    environment["OPENBLAS_NUM_THREADS"] = "1"
    with socket.socket(socket.AF_UNIX) as listener, log_path.open("ab") as log_file:
        listener.bind(address)
        listener.listen(socket.SOMAXCONN)
        result = subprocess.run(
            [sys.executable, "-m", "venire.cluster.fork_server", layout.directory],
            stdin=listener.fileno(),
            stdout=log_file,
            stderr=log_file,
            env=environment,
            start_new_session=True,
        )
    if result.returncode:
        raise ClusterError(f"the fork server did not start; {layout.format_log_tail(SERVER_NAME)}")

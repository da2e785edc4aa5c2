"""The parent of a cluster's processes. Nodes are forks of it, and share its compiled engine.

Standard input is the listening socket. The server has one thread, and never restarts a process.
"""

import os
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Final, NoReturn

import msgspec

from venire.cluster.fork_client import SERVER_NAME, HoldPort, Spawn
from venire.cluster.layout import Layout, ProcessSpec
from venire.cluster.ports import bind_port
from venire.errors import VenireError
from venire.node.signals import CONTROL_SIGNALS
from venire.pidfile import acquire_pid_file

# The server exits if it has no child after this long without a request.
_IDLE_TIMEOUT_S: Final = 120.0
_REQUEST_TIMEOUT_S: Final = 10.0
# A fork takes about 8 ms. A larger request is served by a child, in parallel with other requests.
_MAX_DIRECT_SPAWN_COUNT: Final = 64
_REQUEST_DECODER: Final = msgspec.json.Decoder(Spawn | HoldPort)


@cache
def _prepare_node_runner(
    layout: Layout, *, is_dishonest: bool
) -> Callable[[Layout, ProcessSpec], None]:
    from venire.cluster import forked_node

    forked_node.prepare_parent(layout, is_dishonest=is_dishonest)
    return forked_node.run_forked_node


def _execute_role(layout: Layout, spec: ProcessSpec) -> NoReturn:
    # Not a new session: Linux would give each session as much CPU as all the nodes together.
    os.setpgid(0, 0)
    command = [sys.executable, "-m", "venire"]
    if (command_path := layout.get_command_path(spec.name)).exists():
        command = msgspec.json.decode(command_path.read_bytes(), type=list[str])
    os.execvp(command[0], [*command, spec.role, "--config", str(layout.get_config_path(spec.name))])


def _prepare_runner(layout: Layout, spec: ProcessSpec) -> Callable[[Layout, ProcessSpec], None]:
    if spec.role != "node":
        return _execute_role
    return _prepare_node_runner(layout, is_dishonest=spec.strategy is not None)


class ForkServer:
    def __init__(self, layout: Layout, listener: socket.socket) -> None:
        self._layout = layout
        self._listener = listener
        self._held_ports: dict[int, socket.socket] = {}

    def serve_requests(self) -> None:
        # The kernel reaps the children.
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        self._listener.settimeout(_IDLE_TIMEOUT_S)
        while True:
            try:
                connection, _ = self._listener.accept()
            except TimeoutError:
                try:
                    os.waitpid(-1, os.WNOHANG)
                except ChildProcessError:
                    return
                continue
            try:
                with connection:
                    self._handle_connection(connection)
            except (OSError, msgspec.DecodeError):
                traceback.print_exc()

    def _handle_connection(self, connection: socket.socket) -> None:
        connection.settimeout(_REQUEST_TIMEOUT_S)
        with connection.makefile("rb") as stream:
            request = _REQUEST_DECODER.decode(stream.readline())
        if not isinstance(request, Spawn) or len(request.specs) <= _MAX_DIRECT_SPAWN_COUNT:
            self._answer_request(request, connection)
            return
        try:
            for spec in request.specs:
                _prepare_runner(self._layout, spec)
        except VenireError as error:
            connection.sendall(msgspec.json.encode(str(error)))
            return
        if os.fork() == 0:
            try:
                self._close_sockets()
                self._answer_request(request, connection)
            finally:
                connection.close()
                # With SIGCHLD ignored, this lasts until every child has exited and been reaped.
                with suppress(ChildProcessError):
                    os.wait()
                os._exit(0)

    def _answer_request(self, request: Spawn | HoldPort, connection: socket.socket) -> None:
        cause = None
        try:
            if isinstance(request, Spawn):
                for spec in request.specs:
                    self._spawn_process(spec, connection)
            elif request.port not in self._held_ports:
                self._held_ports[request.port] = bind_port(request.port)
        except (OSError, VenireError) as error:
            cause = str(error)
        connection.sendall(msgspec.json.encode(cause))

    def _close_sockets(self) -> None:
        for inherited_socket in (self._listener, *self._held_ports.values()):
            inherited_socket.close()

    def _spawn_process(self, spec: ProcessSpec, connection: socket.socket) -> None:
        run_process = _prepare_runner(self._layout, spec)
        if os.fork():
            return
        exit_code = 1
        try:
            self._initialize_child(spec, connection)
            run_process(self._layout, spec)
            exit_code = 0
        except VenireError as error:
            print(f"Error: {error}", file=sys.stderr)
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(exit_code)

    def _initialize_child(self, spec: ProcessSpec, connection: socket.socket) -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        if spec.role == "node":
            signal.pthread_sigmask(signal.SIG_BLOCK, CONTROL_SIGNALS)
        self._close_sockets()
        with self._layout.get_log_path(spec.name).open("ab") as log_file:
            os.dup2(log_file.fileno(), sys.stdout.fileno())
            os.dup2(log_file.fileno(), sys.stderr.fileno())
        # Of two concurrent starts of one process, the second ends here.
        acquire_pid_file(self._layout.get_pid_path(spec.name))
        # The client reads until the server and every new child have closed the connection.
        connection.close()


def main() -> None:
    layout = Layout(Path(sys.argv[1]))
    listener = socket.socket(fileno=os.dup(sys.stdin.fileno()))
    with Path(os.devnull).open("rb") as null_file:
        os.dup2(null_file.fileno(), sys.stdin.fileno())
    if os.fork() == 0:
        acquire_pid_file(layout.get_pid_path(SERVER_NAME))
        ForkServer(layout, listener).serve_requests()


if __name__ == "__main__":
    main()

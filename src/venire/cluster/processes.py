"""Registers, starts, lists and stops the processes of a cluster's directory."""

import os
import re
import signal
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final, get_args

from msgspec import Struct

from venire.cluster.fork_client import SERVER_NAME, Spawn, send_request
from venire.cluster.layout import ClusterError, Layout, ProcessSpec, Role
from venire.files import read_json, write_json
from venire.pidfile import read_live_pid

_STOP_TIMEOUT_S: Final = 10.0
_POLL_INTERVAL_S: Final = 0.02


class ProcessStatus(Struct, frozen=True):
    name: str
    role: Role
    pid: int | None
    data_directory: Path
    strategy: str | None


class ProcessTable:
    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._specs: dict[str, ProcessSpec] = {}

    def register_process(self, spec: ProcessSpec) -> None:
        self._layout.get_data_directory(spec.name).mkdir(parents=True, exist_ok=True)
        write_json(self._layout.get_spec_path(spec.name), spec)
        self._specs[spec.name] = spec

    def mark_removed(self, name: str) -> None:
        """List `name` only until it exits."""
        self._get_removal_path(name).touch()

    def is_removed(self, name: str) -> bool:
        return self._get_removal_path(name).exists()

    def get_spec(self, name: str) -> ProcessSpec:
        if name not in self._specs:
            path = self._layout.get_spec_path(name)
            if not (re.fullmatch(r"[a-z]+-\d{1,9}", name) and path.exists()):
                raise ClusterError(f"{self._layout.directory} has no process named {name!r}")
            self._specs[name] = read_json(path, ProcessSpec)
        return self._specs[name]

    def get_pid(self, name: str) -> int | None:
        return read_live_pid(self._layout.get_pid_path(name))

    def get_status(self, name: str) -> ProcessStatus:
        spec, data_directory = self.get_spec(name), self._layout.get_data_directory(name)
        return ProcessStatus(name, spec.role, self.get_pid(name), data_directory, spec.strategy)

    def list_statuses(self) -> list[ProcessStatus]:
        paths = list(self._layout.spec_directory.iterdir())
        names = {path.stem for path in paths if path.suffix == ".json"}
        names -= {
            path.stem
            for path in paths
            if path.suffix == ".removed" and self.get_pid(path.stem) is None
        }
        return sorted(
            map(self.get_status, names),
            key=lambda status: (get_args(Role).index(status.role), len(status.name), status.name),
        )

    def spawn_processes(self, specs: Sequence[ProcessSpec]) -> None:
        if cause := send_request(self._layout, Spawn(specs)):
            raise ClusterError(f"cannot start a process: {cause}")

    def send_signal(self, name: str, signal_number: int) -> bool:
        """Return whether the process was alive."""
        if (pid := self.get_pid(name)) is not None:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)
                return True
        return False

    def stop_processes(self, names: Iterable[str], signal_number: int = signal.SIGTERM) -> None:
        """Return once `names` have exited. One that outlasts the timeout is killed."""
        running_names = list(names)
        for current_signal in (signal_number, signal.SIGKILL):
            for name in running_names:
                if self.send_signal(name, current_signal):
                    self.send_signal(name, signal.SIGCONT)
            deadline_s = time.monotonic() + _STOP_TIMEOUT_S
            while time.monotonic() < deadline_s:
                running_names = [name for name in running_names if self.get_pid(name)]
                if not running_names:
                    return
                time.sleep(_POLL_INTERVAL_S)
        raise ClusterError(f"still running after SIGKILL: {', '.join(running_names)}")

    def stop_all_processes(self) -> None:
        statuses = self.list_statuses()
        self.stop_processes(status.name for status in statuses if status.role != "log")
        # On SIGTERM, an etcd leader spends 5 s offering leadership to members that are stopping
        # too. Every acknowledged record is already on disk.
        log_names = [status.name for status in statuses if status.role == "log"]
        self.stop_processes(log_names, signal.SIGKILL if len(log_names) > 1 else signal.SIGTERM)
        self.stop_processes([SERVER_NAME])

    def _get_removal_path(self, name: str) -> Path:
        return self._layout.get_spec_path(name).with_suffix(".removed")

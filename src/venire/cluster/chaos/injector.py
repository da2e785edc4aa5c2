"""Faults on a local cluster's real processes. Each lasts for the body of a `with` statement."""

import errno
import logging
import os
import shutil
import signal
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import product
from pathlib import Path
from typing import Final, Literal, TypeAlias

import msgspec
import psutil

from venire.cluster.chaos.history import ChaosError, Clock, Fault
from venire.cluster.chaos.namespaces import Firewall
from venire.cluster.launcher import LocalCluster
from venire.files import write_file_atomically

logger = logging.getLogger(__name__)

DiskState: TypeAlias = Literal["own", "old", "empty"]

VENIRE_COMMAND: Final = (sys.executable, "-m", "venire")
_FILLER_NAME: Final = "filler"
_FILLER_BLOCK_SIZE_BYTES: Final = 4 * 1024 * 1024


def find_faketime_library() -> Path:
    for pattern in ("lib*/faketime/libfaketimeMT.so.1", "lib/*/faketime/libfaketimeMT.so.1"):
        for path in Path("/usr").glob(pattern):
            return path
    raise ChaosError("clock jumps need libfaketime; install the package of that name")


class Injector:
    def __init__(self, cluster: LocalCluster, firewall: Firewall | None) -> None:
        self._cluster = cluster
        self._layout = cluster.layout
        self._firewall = firewall
        self._blocked_links: list[tuple[str, str]] = []
        self.clock = Clock(time.time())
        self.faults: list[Fault] = []

    def prepare_process(self, name: str, *, has_fake_clock: bool) -> None:
        """Make `name` start in a way that partitions and clock jumps can reach."""
        prefix = self._firewall.build_command_prefix(name) if self._firewall else []
        if has_fake_clock:
            self._set_clock_offset(name, 0)
            prefix += [
                "env",
                f"LD_PRELOAD={find_faketime_library()}",
                f"FAKETIME_TIMESTAMP_FILE={self._get_clock_path(name)}",
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "NO_FAKE_STAT=1",
            ]
        self.set_command(name, [*prefix, *VENIRE_COMMAND])

    def set_command(self, name: str, command: Sequence[str]) -> None:
        self._layout.get_command_path(name).write_bytes(msgspec.json.encode(command))

    def list_process_tree(self, name: str) -> list[psutil.Process]:
        """Return the process `name`, followed by its descendants in the order of their start."""
        status = self._cluster.processes.get_status(name)
        with suppress(psutil.NoSuchProcess):
            if status.pid:
                parent = psutil.Process(status.pid)
                children = [] if status.role == "node" else parent.children(recursive=True)
                return [parent, *sorted(children, key=psutil.Process.create_time)]
        return []

    def copy_disks(self, *names: str) -> None:
        """Save what a crash at this moment would leave, for a later restart with an old disk."""
        for name in names:
            shutil.rmtree(self._get_copy_directory(name), ignore_errors=True)
            with self.pause_processes(name):
                time.sleep(0.05)  # A system call in progress finishes before its thread stops.
                source = self._layout.get_data_directory(name)
                shutil.copytree(source, self._get_copy_directory(name))

    @contextmanager
    def kill_processes(self, *names: str, disk: DiskState = "own") -> Iterator[None]:
        """Kill `names` but not their children, and restart them afterward."""
        with self._record_fault(f"SIGKILL, then {disk} disk", names):
            self._cluster.stop(*names, signal_number=signal.SIGKILL)
            yield
            for name in names if disk != "own" else ():
                directory = self._layout.get_data_directory(name)
                shutil.rmtree(directory)
                if disk == "old":
                    shutil.copytree(self._get_copy_directory(name), directory)
            self._start_processes(names)

    @contextmanager
    def pause_processes(self, *names: str) -> Iterator[None]:
        """Pause `names` and their descendants."""
        processes = [process for name in names for process in self.list_process_tree(name)]
        with self._record_fault("SIGSTOP", names), _hold_signal(processes, signal.SIGSTOP):
            yield

    @contextmanager
    def signal_one_process(
        self, name: str, process: psutil.Process, signal_number: signal.Signals
    ) -> Iterator[None]:
        """Kill or pause one member of the process tree of `name`, and restart `name` if it dies."""
        with self._record_fault(f"{signal_number.name} of {process.name()}", [name]):
            with _hold_signal([process], signal_number):
                yield
            self._start_processes([name])

    @contextmanager
    def partition_network(
        self, senders: Sequence[str], receivers: Sequence[str], *, is_one_way: bool = False
    ) -> Iterator[None]:
        assert self._firewall is not None
        links = [*product(senders, receivers), *(() if is_one_way else product(receivers, senders))]
        with self._record_fault("partition", [*senders, "->" if is_one_way else "<->", *receivers]):
            outer_links, self._blocked_links = self._blocked_links, self._blocked_links + links
            self._firewall.block_links(self._blocked_links)
            try:
                yield
            finally:
                self._blocked_links = outer_links
                self._firewall.block_links(outer_links)

    @contextmanager
    def fill_disks(self, *names: str) -> Iterator[None]:
        """Afterward, free the space and restart the processes that have stopped."""
        paths = [self._layout.get_data_directory(name) / _FILLER_NAME for name in names]
        with self._record_fault("full disk", names):
            for path in paths:
                _fill_file_system(path)
            yield
            for path in paths:
                path.unlink()
            self._start_processes(names)

    @contextmanager
    def shift_clocks(self, *names: str, offset_s: int) -> Iterator[None]:
        """The wall clocks of `names` jump within 2 s, and jump back afterward."""
        with self._record_fault(f"clock {offset_s:+} s", names):
            for name in names:
                self._set_clock_offset(name, offset_s)
            yield
            for name in names:
                self._set_clock_offset(name, 0)

    @contextmanager
    def _record_fault(self, kind: str, names: Sequence[str]) -> Iterator[None]:
        labels = [name for name in names if not name.startswith("node-")]
        if node_count := len(names) - len(labels):
            labels.append(f"({node_count} nodes)")
        fault = Fault(f"{kind}: {' '.join(labels)}", self.clock.measure_offset(), float("inf"))
        logger.info("%7.1f s  %s", fault.start_s, fault.description)
        self.faults.append(fault)
        yield
        fault.end_s = self.clock.measure_offset()

    def _start_processes(self, names: Iterable[str]) -> None:
        is_removed = self._cluster.processes.is_removed
        self._cluster.start(*(name for name in names if not is_removed(name)))

    def _set_clock_offset(self, name: str, offset_s: int) -> None:
        write_file_atomically(self._get_clock_path(name), b"%+d\n" % offset_s)

    def _get_clock_path(self, name: str) -> Path:
        return self._layout.run_directory / f"{name}.clock"

    def _get_copy_directory(self, name: str) -> Path:
        return self._layout.directory / "old-data" / name


@contextmanager
def _hold_signal(processes: Sequence[psutil.Process], signal_number: int) -> Iterator[None]:
    def send_signal(current_signal: int) -> None:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(current_signal)

    try:
        send_signal(signal_number)
        yield
    finally:
        send_signal(signal.SIGCONT)


def _fill_file_system(path: Path) -> None:
    if not os.path.ismount(path.parent):
        raise ChaosError(f"{path.parent} is not its own file system, so it is not filled")
    with path.open("wb", buffering=0) as file:
        try:
            while True:
                file.write(bytes(_FILLER_BLOCK_SIZE_BYTES))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise

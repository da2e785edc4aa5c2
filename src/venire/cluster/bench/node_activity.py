"""What each node of one cluster directory did during a run, from its own files."""

import time
from contextlib import suppress
from typing import Final

import psutil

from venire.cluster.bench.results import NodeActivity, NodeSummary
from venire.cluster.dishonest.forgeries import read_forgeries
from venire.cluster.launcher import LocalCluster
from venire.cluster.processes import ProcessStatus
from venire.node.signals import STATUS_SIGNAL
from venire.node.status import STATUS_FILE_NAME, read_status
from venire.runtime import split_chunks

_SIGNAL_CHUNK_SIZE: Final = 256
_STATUS_TIMEOUT_S: Final = 1.0
# Reading a process's PSS walks its page tables, which takes milliseconds.
_PSS_SAMPLE_SIZE: Final = 200


class ActivityCollector:
    """Create it before the run, and call `collect_activity` afterward."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._nodes = cluster.list_processes("node")
        self._initial_vote_counts = self._collect_vote_counts()

    def add_node(self, node: ProcessStatus) -> None:
        self._nodes.append(node)

    def collect_activity(self, *, start_duration_s: float | None) -> NodeActivity:
        vote_counts = {
            name: count - self._initial_vote_counts[name]
            for name, count in self._collect_vote_counts().items()
            if name in self._initial_vote_counts
        }
        summaries = [
            NodeSummary(
                name=node.name,
                public_key=report.public_key,
                strategy=node.strategy,
                vote_count=vote_counts.get(node.name),
                forgeries=read_forgeries(node.data_directory),
            )
            for node in self._nodes
            if (report := read_status(node.data_directory))
        ]
        pss_sizes_bytes = []
        for node in self._nodes[:: len(self._nodes) // _PSS_SAMPLE_SIZE + 1]:
            if pid := self._cluster.processes.get_pid(node.name):
                with suppress(psutil.NoSuchProcess):
                    pss_sizes_bytes.append(psutil.Process(pid).memory_full_info().pss)
        return NodeActivity(
            nodes=summaries, pss_sizes_bytes=pss_sizes_bytes, start_duration_s=start_duration_s
        )

    def _collect_vote_counts(self) -> dict[str, int]:
        """Return the counts of the nodes that rewrite their status files when asked."""
        vote_counts = {}
        for chunk in split_chunks(self._nodes, _SIGNAL_CHUNK_SIZE):
            stale_nodes = []
            for node in chunk:
                modification_time_ns = _read_modification_time_ns(node)
                if self._cluster.processes.send_signal(node.name, STATUS_SIGNAL):
                    stale_nodes.append((node, modification_time_ns))
            deadline_s = time.monotonic() + _STATUS_TIMEOUT_S
            for node, modification_time_ns in stale_nodes:
                while _read_modification_time_ns(node) == modification_time_ns:
                    if time.monotonic() > deadline_s:
                        break
                    time.sleep(0.005)
                else:
                    if report := read_status(node.data_directory):
                        vote_counts[node.name] = report.vote_count
        return vote_counts


def _read_modification_time_ns(node: ProcessStatus) -> int | None:
    path = node.data_directory / STATUS_FILE_NAME
    return path.stat().st_mtime_ns if path.exists() else None

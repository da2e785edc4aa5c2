"""Samples the memory and disk use of long-lived processes, and checks that they are flat."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from threading import Event
from typing import Final

import psutil

from venire.cluster.bench.results import Result
from venire.cluster.launcher import LocalCluster

_SAMPLE_INTERVAL_S: Final = 5.0
# Caches are still filling in a shorter run.
_MIN_CHECKED_DURATION_S: Final = 1200.0
# Of the last third's peak to the middle third's.
_MAX_GROWTH_RATIO: Final = 1.15


class ResourceSamples(Result, kw_only=True):
    # Series that must be flat, and those of stores, which keep every answer.
    bounded_sizes_bytes: dict[str, list[int]]
    store_sizes_bytes: dict[str, list[int]]

    def is_long_run(self) -> bool:
        sample_count = max(map(len, self.bounded_sizes_bytes.values()), default=0)
        return sample_count * _SAMPLE_INTERVAL_S >= _MIN_CHECKED_DURATION_S


def sample_resources(cluster: LocalCluster, names: Sequence[str], stop: Event) -> ResourceSamples:
    bounded: dict[str, list[int]] = defaultdict(list)
    stores: dict[str, list[int]] = defaultdict(list)
    while not stop.wait(_SAMPLE_INTERVAL_S):
        for status in map(cluster.processes.get_status, names):
            if status.pid:
                with suppress(psutil.NoSuchProcess):
                    bounded[f"{status.name} memory"].append(_measure_memory(status.pid))
            series = stores if status.role in ("gateway", "signer") else bounded
            series[f"{status.name} disk"].append(_measure_disk(status.data_directory))
    return ResourceSamples(bounded_sizes_bytes=bounded, store_sizes_bytes=stores)


def compute_peaks(samples: ResourceSamples) -> dict[str, list[int]]:
    """Return the peak of each series in each third of the run."""
    return {
        name: [
            max(sizes[index * len(sizes) // 3 : (index + 1) * len(sizes) // 3], default=0)
            for index in range(3)
        ]
        for name, sizes in (samples.bounded_sizes_bytes | samples.store_sizes_bytes).items()
    }


def check_growth(samples: ResourceSamples) -> Iterator[str]:
    peaks = compute_peaks(samples)
    for name in samples.bounded_sizes_bytes:
        _, middle_bytes, last_bytes = peaks[name]
        if last_bytes > _MAX_GROWTH_RATIO * middle_bytes:
            yield f"{name} grew from {middle_bytes:,} to {last_bytes:,} bytes in the last third"


def _measure_memory(pid: int) -> int:
    """Return the resident set sizes of a process and its children, added up."""
    parent = psutil.Process(pid)
    return sum(process.memory_info().rss for process in (parent, *parent.children()))


def _measure_disk(directory: Path) -> int:
    size_bytes = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes

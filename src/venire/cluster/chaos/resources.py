"""Samples the memory and disk use of long-lived processes, and checks that they are flat."""

import os
import time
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
# Of the last third's peak to the middle third's, and for the log's disk also to the first third's.
_MAX_GROWTH_RATIO: Final = 1.15
# etcd deletes a full WAL segment after its next snapshot (1,000 entries) and purge (every 30 s).
# That may happen once in a run, so a full segment counts as growth only if it outlives this time
# or if the number of full segments rises by more than one.
_MAX_FULL_SEGMENT_AGE_S: Final = 120.0
_PURGE_POLL_INTERVAL_S: Final = 0.25


class ResourceSamples(Result, kw_only=True):
    # Series that must be flat, and those of stores, which keep every answer.
    bounded_sizes_bytes: dict[str, list[int]]
    store_sizes_bytes: dict[str, list[int]]
    # Per sample, the ages of a log member's full WAL segments, which its disk series excludes.
    full_segment_ages_s: dict[str, list[list[float]]]
    # etcd's snapshot files have 9 KB each, so their size would not show a missing purge.
    snapshot_counts: dict[str, list[int]]

    def is_long_run(self) -> bool:
        sample_count = max(map(len, self.bounded_sizes_bytes.values()), default=0)
        return sample_count * _SAMPLE_INTERVAL_S >= _MIN_CHECKED_DURATION_S


def sample_resources(cluster: LocalCluster, names: Sequence[str], stop: Event) -> ResourceSamples:
    bounded: dict[str, list[int]] = defaultdict(list)
    stores: dict[str, list[int]] = defaultdict(list)
    ages_s: dict[str, list[list[float]]] = defaultdict(list)
    snapshot_counts: dict[str, list[int]] = defaultdict(list)
    while not stop.wait(_SAMPLE_INTERVAL_S):
        for status in map(cluster.processes.get_status, names):
            if status.pid:
                with suppress(psutil.NoSuchProcess):
                    bounded[f"{status.name} memory"].append(_measure_memory(status.pid))
            series = stores if status.role in ("gateway", "signer") else bounded
            size_bytes, segment_ages_s = measure_disk(status.data_directory)
            series[f"{status.name} disk"].append(size_bytes)
            if status.role == "log":
                ages_s[status.name].append(segment_ages_s)
                snapshot_counts[status.name].append(len([*status.data_directory.rglob("*.snap")]))
    samples = ResourceSamples(
        bounded_sizes_bytes=bounded,
        store_sizes_bytes=stores,
        full_segment_ages_s=ages_s,
        snapshot_counts=snapshot_counts,
    )
    if samples.is_long_run():
        for name, age_series in ages_s.items():
            directory = cluster.processes.get_status(name).data_directory
            age_series.append(wait_for_purge(directory))
    return samples


def wait_for_purge(directory: Path) -> list[float]:
    """Return the ages of the full WAL segments once none is left or one is overdue."""
    while (ages_s := measure_disk(directory)[1]) and max(ages_s) <= _MAX_FULL_SEGMENT_AGE_S:
        time.sleep(_PURGE_POLL_INTERVAL_S)
    return ages_s


def compute_peaks(samples: ResourceSamples) -> dict[str, list[int]]:
    """Return the peak of each series in each third of the run."""
    return {
        name: _compute_series_peaks(sizes)
        for name, sizes in (samples.bounded_sizes_bytes | samples.store_sizes_bytes).items()
    }


def check_growth(samples: ResourceSamples) -> Iterator[str]:
    peaks = compute_peaks(samples)
    for name in samples.bounded_sizes_bytes:
        first_bytes, middle_bytes, last_bytes = peaks[name]
        # A disk has no cache to fill, and its preallocated WAL would hide one third's growth.
        base_bytes = min(first_bytes, middle_bytes) if name.endswith(" disk") else middle_bytes
        if last_bytes > _MAX_GROWTH_RATIO * base_bytes:
            yield f"{name} grew from {base_bytes:,} to {last_bytes:,} bytes by the last third"
    for name, series in samples.full_segment_ages_s.items():
        _, middle_count, last_count = _compute_series_peaks(list(map(len, series)))
        if last_count > middle_count + 1:
            yield f"{name} went from {middle_count} to {last_count} full WAL segments"
        age_s = max((age_s for ages_s in series for age_s in ages_s), default=0.0)
        if age_s > _MAX_FULL_SEGMENT_AGE_S:
            yield f"{name} kept a full WAL segment for {age_s:.0f} s"
    for name, counts in samples.snapshot_counts.items():
        first_count, _, _ = _compute_series_peaks(counts)
        if (last_count := min(counts[2 * len(counts) // 3 :])) > first_count:
            yield f"{name} went from at most {first_count} to at least {last_count} snapshot files"


def _compute_series_peaks(values: Sequence[int]) -> list[int]:
    return [
        max(values[index * len(values) // 3 : (index + 1) * len(values) // 3], default=0)
        for index in range(3)
    ]


def _measure_memory(pid: int) -> int:
    """Return the resident set sizes of a process and its children, added up."""
    parent = psutil.Process(pid)
    return sum(process.memory_info().rss for process in (parent, *parent.children(recursive=True)))


def measure_disk(directory: Path) -> tuple[int, list[float]]:
    """Return the size of `directory` without full WAL segments, and the age of each of those."""
    files: dict[Path, os.stat_result] = {}
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            files[path] = path.stat()
    full_segment_paths = sorted(path for path in files if path.suffix == ".wal")[:-1]
    ages_s = [time.time() - files.pop(path).st_mtime for path in full_segment_paths]
    return sum(file.st_size for file in files.values()), ages_s

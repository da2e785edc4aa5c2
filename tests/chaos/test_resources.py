"""The resource growth checker, on planted series and on planted etcd directories."""

import os
import time

import pytest

from venire.cluster.chaos.resources import (
    ResourceSamples,
    check_growth,
    measure_disk,
    wait_for_purge,
)


def count_violations(sizes_bytes, ages_s=(), name="log-0 disk", snapshot_counts=(2, 2, 2)):
    samples = ResourceSamples(
        bounded_sizes_bytes={name: sizes_bytes},
        store_sizes_bytes={"store": [1, 2, 3, 4, 5, 6]},
        full_segment_ages_s={"log-0": ages_s},
        snapshot_counts={"log-0": snapshot_counts},
    )
    return len(list(check_growth(samples)))


@pytest.mark.parametrize(("last_size", "expected_count"), [(114, 0), (116, 1)])
def test_growth_in_the_last_third_is_detected(last_size, expected_count):
    assert count_violations([10, 90, 100, 95, 80, last_size], name="memory") == expected_count


@pytest.mark.parametrize(("sizes", "expected_count"), [([126, 130, 134], 0), ([147, 172, 197], 1)])
def test_steady_disk_growth_below_15_percent_per_third_is_detected(sizes, expected_count):
    assert count_violations(sizes) == expected_count


@pytest.mark.parametrize(("counts", "expected_count"), [([1, 3, 2, 4, 2, 6], 0), (range(6), 1)])
def test_snapshot_files_must_be_purged(counts, expected_count):
    assert count_violations([1, 1, 1], snapshot_counts=counts) == expected_count


def test_segment_that_fills_at_the_end_of_a_run_must_still_be_purged(tmp_path):
    for name in ("1.wal", "2.wal"):
        (tmp_path / name).touch()
    os.utime(tmp_path / "1.wal", (0, time.time() - 119.8))
    assert count_violations([1, 1, 1], [[], [], wait_for_purge(tmp_path)]) == 1
    (tmp_path / "1.wal").unlink()
    assert wait_for_purge(tmp_path) == []


@pytest.mark.parametrize(
    ("file_ages_s", "first_sample_index", "expected_count"),
    [
        pytest.param({"2.wal": 110}, 2, 0, id="segment_awaiting_its_purge"),
        pytest.param({"2.wal": 130}, 2, 1, id="segment_not_purged"),
        pytest.param({"2.wal": 130}, 0, 1, id="segment_not_purged_since_the_first_third"),
        pytest.param({"1.wal": 20, "2.wal": 10}, 2, 1, id="rising_write_rate"),
        pytest.param({"1.snap.db": 0}, 2, 1, id="database_growth"),
        pytest.param({"1.tmp": 0}, 2, 1, id="leaked_preallocated_segment"),
    ],
)
def test_extra_etcd_files_are_detected(tmp_path, file_ages_s, first_sample_index, expected_count):
    samples = []
    for sample_index in range(3):
        extra_files = file_ages_s if sample_index >= first_sample_index else {}
        for name, age_s in {"3.wal": 500, "0.tmp": 500, **extra_files}.items():
            (tmp_path / name).write_bytes(bytes(64))
            os.utime(tmp_path / name, (0, time.time() - age_s))
        samples.append(measure_disk(tmp_path))
    assert count_violations(*zip(*samples, strict=True)) == expected_count

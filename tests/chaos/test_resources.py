"""The resource growth checker, on planted series and on planted etcd directories."""

import os
import time

import pytest

from venire.cluster.chaos.resources import ResourceSamples, check_growth, measure_disk


def count_violations(sizes_bytes, ages_s=()):
    samples = ResourceSamples(
        bounded_sizes_bytes={"log-0": sizes_bytes},
        store_sizes_bytes={"store": [1, 2, 3, 4, 5, 6]},
        full_segment_ages_s={"log-0": ages_s},
    )
    return len(list(check_growth(samples)))


@pytest.mark.parametrize(("last_size", "expected_count"), [(114, 0), (116, 1)])
def test_growth_in_the_last_third_is_detected(last_size, expected_count):
    assert count_violations([10, 90, 100, 95, 80, last_size]) == expected_count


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

"""Which members a commit leaves out for their backlog or speed."""

import pytest

from tests.support.fakes import FAKE_MANIFEST
from tests.support.keys import NetworkKeys
from venire.gateway.executor.loads import NodeLoads
from venire.gateway.executor.request import REFERENCE_MACS_PER_MS
from venire.protocol.committee import decode_bitmap, encode_bitmap
from venire.protocol.epochs import Epoch

MODEL_ID = FAKE_MANIFEST.compute_model_id()
KEYS = [bytes([index]) * 96 for index in range(100)]
TASK_MS = 200


@pytest.fixture(scope="module")
def epoch():
    return Epoch(1, KEYS, NetworkKeys(FAKE_MANIFEST, planned_size=len(KEYS)).genesis.policy)


def create_loads(epoch, slowdowns=()):
    loads = NodeLoads(epoch)
    for key, slowdown in zip(KEYS, [*slowdowns, *[1] * len(KEYS)], strict=False):
        loads.set_stated_speeds(key, {MODEL_ID: REFERENCE_MACS_PER_MS / slowdown})
    return loads


def list_excluded(loads, *, failed=(), now_ms=0, task_ms=TASK_MS, median_ms=None):
    bitmap = loads.exclude_slow_members(
        encode_bitmap(failed),
        MODEL_ID,
        reference_ms=task_ms,
        median_ms=median_ms or task_ms,
        min_count=60,
        now_ms=now_ms,
    )
    return decode_bitmap(bitmap)


def test_slow_member_is_excluded_only_where_that_saves_time(epoch):
    loads = create_loads(epoch, [5, 1.5])
    assert (list_excluded(loads), list_excluded(loads, task_ms=1)) == ([0], [])


def test_busy_member_returns_when_its_backlog_has_drained(epoch):
    loads = create_loads(epoch)
    loads.record_backlog(KEYS[3], 1_000, 0)
    assert (list_excluded(loads), list_excluded(loads, now_ms=900)) == ([3], [])


def test_failures_and_load_together_leave_the_floor_and_its_fastest_members(epoch):
    loads = create_loads(epoch, range(100, 70, -1))
    assert list_excluded(loads, failed=range(70, 100)) == [*range(10), *range(70, 100)]
    assert list_excluded(loads, failed=range(50, 100)) == [*range(50, 100)]


def test_fifth_that_claims_to_be_fastest_excludes_nobody(epoch):
    loads = create_loads(epoch, [1e-6] * 20)
    assert (list_excluded(loads), loads.get_pool_slowdown(MODEL_ID)) == ([], 1)


def test_measured_duration_outlasts_a_new_statement_and_is_then_forgotten(epoch):
    loads = create_loads(epoch)
    loads.record_duration(KEYS[0], MODEL_ID, duration_ms=10 * TASK_MS, reference_ms=TASK_MS)
    loads.set_stated_speeds(KEYS[0], {})
    loads.set_stated_speeds(KEYS[0], {MODEL_ID: REFERENCE_MACS_PER_MS})
    assert list_excluded(loads) == [0]
    loads.update_speeds(120_000)
    assert list_excluded(loads) == []


def test_report_passes_a_backlog_on_once(epoch):
    first, second = create_loads(epoch), create_loads(epoch)
    first.record_backlog(KEYS[7], 1e9, 0)
    second.apply_report(first.collect_report(0), 500_000)
    assert list_excluded(second, now_ms=500_000) == [7]
    assert list_excluded(second, now_ms=520_000) == []
    assert first.collect_report(0) == second.collect_report(500_000) == b""


def test_report_with_unknown_indices_or_a_partial_entry_changes_nothing(epoch):
    loads = create_loads(epoch)
    loads.apply_report(b"\xff" * 17, 0)
    assert list_excluded(loads) == []


def test_member_that_waits_for_a_core_is_excluded_until_that_is_forgotten(epoch):
    loads = create_loads(epoch)
    for _ in range(3):
        for index, key in enumerate(KEYS):
            loads.record_response(key, {3: 4.0, 4: 1.5}.get(index, 1.0))
    assert list_excluded(loads, task_ms=5, median_ms=100) == [3]
    # Once the pool is quick, the same ratio is only a few milliseconds.
    assert list_excluded(loads, task_ms=5, median_ms=5) == []
    loads.update_speeds(60_000)
    assert list_excluded(loads, task_ms=5, median_ms=100) == []


@pytest.mark.parametrize(("may_be_chance", "expected_indices"), [(False, [3]), (True, [])])
def test_late_promise_excludes_its_member_unless_it_may_be_chance(
    epoch, may_be_chance, expected_indices
):
    loads = create_loads(epoch)
    assert loads.record_promise(
        KEYS[3], finish_ms=3 * TASK_MS, median_ms=TASK_MS, may_be_chance=may_be_chance, now_ms=0
    )
    assert list_excluded(loads, now_ms=5_000) == expected_indices

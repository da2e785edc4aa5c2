from random import Random

from venire.gateway.scheduling.nodes import ABSENCE_TIMEOUT_MS, LATE_PENALTY, NodePool


def test_earlier_late_reply_does_not_shorten_the_absence_timeout_of_a_disconnection():
    pool, public_key, disconnect_time_ms = NodePool(Random(0)), b"key", 60_000
    pool.set_roster((public_key,), 0)
    pool.set_models(public_key, [b"model"], 0)
    pool.get_record(public_key, 0).record_failure(0, LATE_PENALTY)
    pool.set_models(public_key, (), disconnect_time_ms)
    assert pool.collect_absent_keys(disconnect_time_ms + ABSENCE_TIMEOUT_MS - 1) == []
    assert pool.collect_absent_keys(disconnect_time_ms + ABSENCE_TIMEOUT_MS) == [public_key]

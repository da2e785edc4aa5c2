"""Each checker reports a bug that is planted in the production code."""

import math
from itertools import count

import pytest

from tests.simulation import scenario
from tests.simulation.scenario import Scenario, run_scenario
from tests.simulation.storage import DiskStore
from venire.archive.follower import Follower
from venire.archive.reads.answers import AnswerReader
from venire.feed.calls import Answer
from venire.gateway.admission.unappended import UnappendedRequests
from venire.gateway.executor.executor import Executor
from venire.gateway.executor.failure_detector import FailureDetector, NodeState
from venire.ledger.keys import KeyOverlay
from venire.ledger.ledger import Ledger
from venire.ledger.requests import RequestRegistry
from venire.ledger.store import Table
from venire.protocol import quorum
from venire.protocol.evidence import Evidence
from venire.protocol.merkle import MerkleTree


@pytest.fixture
def wrap_method(monkeypatch):
    """Return a function that replaces a method with `wrapper(original, self, ...)`."""
    # A broken network would otherwise use up the whole timeout, three times per run.
    monkeypatch.setattr(scenario, "RECOVERY_TIMEOUT_S", 6.0)

    def install_wrapper(owner, name, wrapper):
        original = getattr(owner, name)
        monkeypatch.setattr(
            owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options)
        )

    return install_wrapper


def assert_detected(checker_name, expected_text, fault_name="jump_clock", **fields):
    for seed in range(8):
        result = run_scenario(Scenario(seed=seed, fault_names=(fault_name,), **fields))
        if any(expected_text in message for message in result.violations.get(checker_name, ())):
            return
    pytest.fail(f"{checker_name} did not report {expected_text!r}: {result.violations}")


def test_p1_detects_a_reversed_merkle_path(wrap_method):
    wrap_method(MerkleTree, "get_path", lambda original, *arguments: original(*arguments)[::-1])
    assert_detected("P1", "does not verify", requests_per_second=100.0, duration_s=1.0)


def test_p2_detects_a_ledger_that_binds_a_finished_key_again(wrap_method):
    wrap_method(Table, "get_many", lambda original, table, keys: [None] * len(keys))
    assert_detected("P2", "several outcomes", "disturb_log", rules_version=2)


def test_p2_detects_a_key_set_that_binds_a_finished_key_again(wrap_method):
    def bind_all_keys(original, overlay, batch, *arguments):
        original(overlay, batch, *arguments)
        return 2 ** len(batch.prefixes) - 1

    wrap_method(KeyOverlay, "insert_keys", bind_all_keys)
    assert_detected("P2", "several outcomes", "disturb_log")


def test_p3_detects_an_acknowledgment_before_the_append(wrap_method):
    def acknowledge_early(original, service, caller, read):
        if read.text is not None and not read.is_waiting:
            caller.send_result(Answer(read.call_id, None, None))
        else:
            original(service, caller, read)

    wrap_method(UnappendedRequests, "start_read", acknowledge_early)
    assert_detected("P3", "UnknownRequestError", "disturb_log", requests_per_second=30.0)


def test_p4_detects_a_weak_quorum_that_the_verifier_also_accepts(monkeypatch, request):
    monkeypatch.setattr(quorum, "SECURITY_BITS", 1)
    quorum.get_quorum_rule.cache_clear()
    request.addfinalizer(quorum.get_quorum_rule.cache_clear)
    assert_detected("P4", "capture bound", duration_s=0.5)


def test_p4_detects_an_early_refusal(wrap_method):
    wrap_method(
        RequestRegistry,
        "refuse_expired_requests",
        lambda original, registry, time_ms: original(registry, time_ms + 500),
    )
    assert_detected("P4", "precedes its deadline")


def test_linearizability_detects_a_read_without_a_barrier(wrap_method):
    async def skip_barrier(original, follower):
        if not follower.is_current():
            await original(follower)

    wrap_method(Follower, "wait_for_barrier", skip_barrier)
    assert_detected("linearizability", "follows", "partition_network", requests_per_second=15.0)


def test_agreement_detects_state_that_a_restart_loses(wrap_method):
    def reset_counter(original, ledger, *arguments, **options):
        original(ledger, *arguments, **options)
        ledger.counters.commit_count = 0

    wrap_method(Ledger, "__init__", reset_counter)
    assert_detected("agreement", "differs from the replay", "crash_replica")


def test_share_monitor_detects_a_missing_fsync(wrap_method):
    wrap_method(DiskStore, "sync", lambda original, store: None)
    assert_detected("shares", "before its fsync", duration_s=0.5)


def test_share_monitor_detects_a_header_that_depends_on_a_restart(wrap_method):
    def reset_tokens(original, ledger, *arguments, **options):
        original(ledger, *arguments, **options)
        ledger.counters.next_epoch_time_ms = ledger.counters.round_tokens = 0

    wrap_method(Ledger, "__init__", reset_tokens)
    assert_detected("shares", "second header", "cut_power", requests_per_second=30.0)


def test_sanctions_detect_the_eviction_of_honest_nodes(wrap_method):
    wrap_method(Evidence, "contradicts", lambda *arguments: True)
    assert_detected("sanctions", "Evict", duration_s=0.5)


def test_liveness_detects_a_detector_that_ignores_reconnections(wrap_method):
    def quarantine_node(original, detector, public_key):
        detector.quarantine_node(detector.get_record(public_key), math.inf)

    wrap_method(FailureDetector, "remove_connection", quarantine_node)
    assert_detected("liveness", "after the last fault", "crash_nodes", faults_per_second=5.0)


def test_sanctions_detect_the_quarantine_of_an_honest_node(wrap_method):
    def quarantine_one_node(original, detector, record, now_ms, **options):
        original(detector, record, now_ms, **options)
        if not detector.list_members(NodeState.QUARANTINED):
            detector.quarantine_node(record, now_ms)

    wrap_method(FailureDetector, "record_message", quarantine_one_node)
    assert_detected("sanctions", "quarantined", duration_s=0.5)


def test_memory_detects_retained_replies(wrap_method):
    sequence = count()

    def retain_reply(original, executor, public_key, reply, **options):
        setattr(executor, f"reply_{next(sequence)}", reply)
        return original(executor, public_key, reply, **options)

    wrap_method(Executor, "handle_reply", retain_reply)
    assert_detected("memory", "retains", duration_s=0.5)


def test_unhandled_exception_is_reported(wrap_method):
    wrap_method(AnswerReader, "build_answer", lambda *arguments: 1 // 0)
    assert_detected("exceptions", "ZeroDivisionError", duration_s=0.5)

import pickle

import pytest

from tests.support.batches import ManualBatch
from venire.ledger.ledger import Ledger
from venire.ledger.schema import Outcome, PendingRequest
from venire.protocol.limits import MAX_BATCH_SIZE, MAX_DEADLINE_MS
from venire.protocol.requests import compute_certified_leaf, compute_refused_leaf


def test_first_accept_binds_the_key(log):
    first, second = ManualBatch(log), ManualBatch(log, text=b"other")
    first.accept()
    (state,) = first.get_states()
    second.accept(deadline_ms=1, gateway="gateway-1")
    log.advance_time(100)
    assert isinstance(state, PendingRequest)
    assert first.get_states() == [state]


def test_repeated_key_in_one_batch_gets_one_outcome(log):
    batch = ManualBatch(log, ["a", "b", "a"])
    assert batch.accept() and batch.commit() and batch.settle()
    assert [state.leaf_index for state in batch.get_states()] == [0, 1, 0]
    assert log.ledger.counters.certified_count == 2


@pytest.mark.parametrize("log", [1, 2], indirect=True)  # Version 4 has a settled leaf instead.
def test_settlement_is_covered_by_the_outcomes_root(log):
    batch = ManualBatch(log)
    assert batch.accept() and batch.commit() and batch.settle()
    assert log.ledger.header.outcomes_root == compute_certified_leaf(
        request_key=batch.request_keys[0],
        input_commitment=batch.inputs["input_commitments"][0],
        evidence_hash=batch.build_settle().evidence.compute_hash(),
        leaf_index=0,
    )


def test_request_is_refused_once_log_time_passes_its_deadline(log):
    batch = ManualBatch(log)
    batch.accept(deadline_ms=100)
    log.advance_time(100)
    assert isinstance(batch.get_states()[0], PendingRequest)
    log.advance_time(1)
    assert batch.get_states()[0].settle_position is None
    assert log.ledger.header.outcomes_root == compute_refused_leaf(
        request_key=batch.request_keys[0], input_commitment=batch.inputs["input_commitments"][0]
    )


@pytest.mark.parametrize(("deadline_ms", "elapsed_ms"), [(-1, 1), (2**50, 3 * MAX_DEADLINE_MS)])
def test_past_or_excessive_deadline_ends_in_a_signed_refusal(log, deadline_ms, elapsed_ms):
    batch = ManualBatch(log)
    batch.accept(deadline_ms=deadline_ms)
    log.advance_time(elapsed_ms)
    assert batch.get_states()[0].round == log.ledger.header.round


@pytest.mark.parametrize("is_certified", [True, False])
def test_outcome_is_final(log, is_certified):
    first, second = ManualBatch(log), ManualBatch(log)
    first.accept(deadline_ms=100)
    if is_certified:
        assert first.commit() and first.settle()
    log.advance_time(101)
    (outcome,) = first.get_states()
    assert second.accept() and second.commit() and second.settle()
    log.advance_time(MAX_DEADLINE_MS)
    assert (outcome.settle_position is not None) == is_certified
    assert first.get_states() == [outcome]
    assert log.ledger.counters.certified_count + log.ledger.counters.refused_count == 1


def test_pending_request_is_refused_after_thousands_of_others_are_certified(log):
    unsettled = ManualBatch(log)
    unsettled.accept()
    for batch_index in range(8):
        batch = ManualBatch(log, [f"{batch_index}-{index}" for index in range(MAX_BATCH_SIZE)])
        assert batch.accept() and batch.commit() and batch.settle()
    log.advance_time(MAX_DEADLINE_MS)
    assert isinstance(unsettled.get_states()[0], Outcome)
    assert log.ledger.counters.refused_count == 1


def test_pending_summary_follows_bindings_outcomes_and_restarts(log):
    def assert_summary(model_counts, oldest_position):
        log.cut_round()
        for ledger in (log.ledger, Ledger(log.keys.genesis, log.store)):
            assert dict(ledger.requests.count_pending_by_model()) == model_counts
            assert ledger.requests.get_oldest_pending_position() == oldest_position

    other_model_id, position = bytes(32), log.ledger.position + 1
    first = ManualBatch(log, ["a", "b", "a"])
    second = ManualBatch(log, ["b", "c"], model_id=other_model_id)
    assert first.accept() and first.accept() and second.accept(deadline_ms=100)
    assert_summary({log.keys.model_id: 2, other_model_id: 1}, position)
    assert first.commit() and first.settle()
    assert_summary({other_model_id: 1}, position + 2)
    log.advance_time(200)
    assert_summary({}, None)


@pytest.mark.parametrize("is_bound_earlier", [False, True])
def test_pending_request_does_not_keep_its_whole_accept_in_memory(log, is_bound_earlier):
    request_ids = list(map(str, range(MAX_BATCH_SIZE)))
    batch, others = ManualBatch(log, request_ids), ManualBatch(log, request_ids[1:])
    assert not is_bound_earlier or others.accept()
    assert batch.accept() and others.commit() and others.settle()
    [accept] = log.ledger.requests.open_accepts.values()
    assert len(pickle.dumps(accept)) < 1_000
    state = batch.get_states()[0]
    assert state.input_commitment == batch.inputs["input_commitments"][0]
    log.set_time(state.deadline_ms + 1)
    assert isinstance(batch.get_states()[0], Outcome)


def test_refusals_of_several_accepts_are_ordered_by_deadline_and_key(log):
    late, early = ManualBatch(log, ["a", "b", "c"]), ManualBatch(log, ["d", "e", "f"])
    assert late.accept(deadline_ms=20) and early.accept(deadline_ms=10)
    log.advance_time(100)
    keys = sorted(early.request_keys) + sorted(late.request_keys)
    assert [log.ledger.requests.get_state(key).outcome_index for key in keys] == list(range(6))

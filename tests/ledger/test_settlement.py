"""What a hostile gateway can attempt with `Commit` and `Settle`."""

import pytest
from msgspec.structs import replace

from tests.support.batches import ManualBatch
from tests.support.fakes import FAKE_MANIFEST, use_fake_curve
from tests.support.signed_log import create_log
from venire.ledger.ledger import MAX_ROUND_TOKENS
from venire.ledger.schema import PendingRequest
from venire.protocol import bls
from venire.protocol.committee import encode_bitmap
from venire.protocol.encoding import ZERO_HASH
from venire.protocol.limits import SEGMENT_COUNT, SETTLE_WINDOW_MS

OTHER_MANIFEST = replace(FAKE_MANIFEST, architecture="other")


@pytest.fixture
def batch(log):
    batch = ManualBatch(log, ["a", "b"])
    assert batch.accept() and batch.commit()
    return batch


def alter_evidence(settle, field_name, index, value):
    values = list(getattr(settle.evidence, field_name))
    values[index] = value
    return replace(settle, evidence=replace(settle.evidence, **{field_name: tuple(values)}))


@pytest.mark.parametrize(
    ("field_name", "value"),
    [
        ("roots", bytes(32)),
        ("workers", 1),
        ("workers", 10),
        ("worker_signatures", bls.sign_message(1, b"")),
        ("aggregates", bls.sign_message(1, b"")),
        ("aggregates", b"\xc0" + bytes(47)),
        ("aggregates", bytes(48)),
        ("bitmaps", encode_bitmap([0, 1, 3])),
        ("bitmaps", encode_bitmap([0, 1, 2, 3])),
        ("bitmaps", encode_bitmap([0, 1, 2, 500])),
        ("bitmaps", b"\x07\x00"),
        ("bitmaps", b"\x00"),
    ],
    ids=lambda value: value.hex()[:8] if isinstance(value, bytes) else value,
)
def test_altered_evidence_of_any_segment_is_rejected(log, batch, field_name, value):
    settle = batch.build_settle()
    for index in range(min(len(getattr(settle.evidence, field_name)), SEGMENT_COUNT)):
        log.assert_rejected(alter_evidence(settle, field_name, index, value), batch.payload)
    assert log.append_entry(settle, batch.payload)


@pytest.mark.parametrize("field_name", ["request_keys", "input_commitments"])
def test_leaves_must_rebuild_root_0(log, batch, field_name):
    settle = batch.build_settle()
    log.assert_rejected(
        replace(settle, **{field_name: getattr(settle, field_name)[::-1]}), batch.payload
    )


def test_valid_votes_without_quorum_are_rejected(log, batch):
    log.assert_rejected(batch.build_settle(ranks=[0, 1]), batch.payload)


def test_every_skip_raises_the_quorum():
    with use_fake_curve():
        log = create_log(300)
        batch = ManualBatch(log)
        assert batch.commit()
        rule = log.ledger.header.get_quorum_rule()
        quorum_size = rule.compute_quorum_size(5)
        assert quorum_size > rule.compute_quorum_size(0) + 1
        log.assert_rejected(batch.build_settle(ranks=range(5, 4 + quorum_size)), batch.payload)
        assert batch.settle(ranks=range(5, 5 + quorum_size))


def test_gateway_cannot_choose_the_randomness(log, batch):
    log.cut_round()
    for round_number in (batch.draw_round - 1, batch.draw_round + 1):
        randomness = log.ledger.tables.signatures[round_number]
        log.assert_rejected(batch.build_settle(randomness=randomness), batch.payload)


def test_open_commit_cannot_be_drawn_again(log, batch):
    log.assert_rejected(log.build_commit(batch.commitment))


def test_settle_cannot_be_replayed_even_after_a_new_commit(log, batch):
    settle = batch.build_settle()
    assert log.append_entry(settle, batch.payload)
    log.assert_rejected(settle, batch.payload)
    for _ in range(MAX_ROUND_TOKENS):
        log.cut_round()
    assert batch.commit() and batch.draw_round > log.ledger.header.round
    log.assert_rejected(settle, batch.payload)
    log.advance_time(10)
    log.assert_rejected(settle, batch.payload)


def test_settlement_is_valid_at_the_end_of_the_window(log, batch):
    log.advance_time(SETTLE_WINDOW_MS)
    assert batch.settle()


def test_commit_expires_and_is_then_deleted(log, batch):
    log.advance_time(SETTLE_WINDOW_MS + 1)
    log.assert_rejected(batch.build_settle(), batch.payload)
    log.advance_time(1_000)
    assert not log.ledger.tables.open_commits.rows


@pytest.mark.parametrize(
    "fields",
    [{"text": b"other"}, {"tenant_id": bytes(16)}, {"model_id": OTHER_MANIFEST.compute_model_id()}],
    ids=["text", "tenant", "model"],
)
def test_settlement_of_another_input_leaves_the_bound_id_pending(log, batch, fields):
    assert log.change_policy(models=(FAKE_MANIFEST, OTHER_MANIFEST))
    log.advance_epoch()
    other = ManualBatch(log, ["a", "b"], **fields)
    assert other.commit() and other.settle()
    assert log.ledger.header.outcomes_root == ZERO_HASH
    assert all(isinstance(state, PendingRequest) for state in batch.get_states())


def test_unlisted_model_is_rejected(log):
    batch = ManualBatch(log, model_id=OTHER_MANIFEST.compute_model_id())
    assert batch.accept() and batch.commit()
    log.assert_rejected(batch.build_settle(), batch.payload)


def test_model_that_was_retired_after_the_draw_is_rejected(log, batch):
    assert log.change_policy(models=(OTHER_MANIFEST,))
    log.advance_epoch()
    log.assert_rejected(batch.build_settle(), batch.payload)


def test_committee_comes_from_the_roster_of_the_draw(log, batch):
    log.add_nodes(3)
    for node in log.nodes:
        assert log.append_entry(log.keys.sign_leave(node))
    log.advance_epoch()
    assert batch.settle()


def test_draw_budget_holds_in_every_second_of_log_time():
    log = create_log(max_commits_per_second=3, gateway_count=1)
    for _ in range(3):
        verdicts = []
        for _ in range(10):
            verdicts.append(log.append_entry(log.build_commit(log.keys.random.randbytes(32))))
            log.advance_time(100)
        assert verdicts == [True] * 3 + [False] * 7
        # An idle period saves up no draws.
        log.advance_time(60_000)


def test_roster_below_half_the_reference_size_draws_nothing():
    log = create_log(4)
    log.assert_rejected(log.build_commit(bytes(32)))
    log.add_nodes(1)
    assert log.append_entry(log.build_commit(bytes(32)))


def test_commit_is_dropped_if_its_round_pins_too_small_a_roster(log):
    for node in log.nodes[:6]:
        assert log.append_entry(log.keys.sign_leave(node))
    for _ in range(MAX_ROUND_TOKENS):
        log.cut_round()
    round_number = log.ledger.header.round
    assert log.append_entry(log.build_commit(bytes(32)))
    log.advance_epoch()
    header = log.ledger.header
    assert (header.round, header.roster_size) == (round_number + 1, 4)
    assert header.commitments_root == ZERO_HASH
    assert not log.ledger.tables.open_commits.rows

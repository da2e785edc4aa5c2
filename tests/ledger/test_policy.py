from msgspec.structs import replace

from tests.support.batches import ManualBatch
from tests.support.entries import build_pruning_fields


def sign_change(log, **fields):
    return log.keys.sign_policy(replace(log.keys.genesis.policy, **{"sequence": 1} | fields))


def test_change_takes_effect_at_the_next_epoch_and_cannot_be_replayed(log):
    change = sign_change(log, max_commits_per_second=7)
    assert log.append_entry(change)
    assert log.cut_round().policy_hash == log.keys.genesis.policy.compute_hash()
    log.advance_epoch()
    assert log.ledger.header.policy_hash == change.policy.compute_hash()
    log.assert_rejected(change)


def test_change_needs_the_next_sequence_number_and_the_operator_signature(log):
    log.assert_rejected(sign_change(log, sequence=0))
    log.assert_rejected(sign_change(log, sequence=2))
    log.assert_rejected(replace(sign_change(log), policy=sign_change(log, planned_size=2).policy))


def test_shares_that_cannot_sign_for_the_beacon_key_are_rejected(log):
    log.assert_rejected(sign_change(log, signers=log.keys.genesis.policy.signers[::-1]))


def test_pruning_covers_only_past_rounds_without_pending_requests(log):
    batch = ManualBatch(log)
    assert batch.accept() and batch.commit()
    earlier, draw = map(log.ledger.get_header, (batch.draw_round - 1, batch.draw_round))
    log.assert_rejected(sign_change(log, **build_pruning_fields(draw)))
    assert batch.settle()
    future = replace(log.ledger.header, round=log.ledger.header.round + 1)
    log.assert_rejected(sign_change(log, **build_pruning_fields(future)))
    assert log.change_policy(**build_pruning_fields(draw))
    log.assert_rejected(sign_change(log, sequence=2, **build_pruning_fields(earlier)))

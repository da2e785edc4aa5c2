"""Eligible sets and committee spans, as the signers check them."""

from itertools import islice

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.support.batches import PAYLOAD, ManualBatch
from tests.support.fakes import FAKE_MANIFEST, use_fake_curve
from tests.support.signed_log import create_log
from venire.protocol.committee import Draw, encode_bitmap
from venire.protocol.eligibility import EligibleSet
from venire.protocol.epochs import Epoch
from venire.protocol.evidence import build_execution
from venire.protocol.policy import ModelSettings

DRAW = Draw(bytes(32), bytes(48))
EMPTY_LEDGER = create_log(0, rules_version=2).ledger


def build_settings(span):
    return (ModelSettings(FAKE_MANIFEST.compute_model_id(), None, span),)


@settings(derandomize=True, database=None, deadline=None)
@given(st.lists(st.booleans(), min_size=2, max_size=40), st.sets(st.integers(0, 50), min_size=0))
def test_excluded_members_return_in_index_order_below_half_the_reference_size(flags, included):
    keys = [bytes([index]) * 96 if is_member else b"" for index, is_member in enumerate(flags)]
    expected = {index for index in included if index < len(keys) and keys[index]}
    for index, key in enumerate(keys):
        if key and 2 * len(expected) < len(keys):
            expected.add(index)
    epoch = Epoch(1, keys, EMPTY_LEDGER.genesis.policy)
    eligible = EligibleSet(epoch, EMPTY_LEDGER.header, encode_bitmap(set(range(51)) - included))
    assert eligible.keys == tuple(keys[index] for index in sorted(expected))
    assert sorted(islice(eligible.rank_committee(DRAW, 0), 99)) == list(eligible.keys)


def test_smaller_set_needs_a_larger_quorum():
    with use_fake_curve():
        log = create_log(300, rules_version=2)
        batch = ManualBatch(log, excluded_keys=log.ledger.membership.epoch.roster)
        assert batch.commit()
        assert log.ledger.header.get_quorum_rule().compute_quorum_size(0) == 24
        log.assert_rejected(batch.build_settle(ranks=range(36)), PAYLOAD)
        assert batch.settle(ranks=range(37))


def test_set_cannot_be_chosen_after_the_draw():
    log = create_log(rules_version=2)
    batch = ManualBatch(log)
    assert batch.commit()
    batch._opening["excluded"] = encode_bitmap([9])
    log.assert_rejected(batch.build_settle(), PAYLOAD)


def test_epoch_change_before_the_draw_wastes_no_commitment():
    log = create_log(rules_version=2)
    batch = ManualBatch(log, excluded_keys=[node.public_key for node in log.nodes[2:5]])
    assert log.append_entry(log.keys.sign_leave(log.nodes[3]))
    log.add_nodes(2)
    assert batch.commit() and batch.settle()


@pytest.mark.parametrize("span", [1, 2, 3, 6])
def test_policy_of_the_draw_fixes_the_span(span):
    log = create_log(rules_version=2, model_settings=build_settings(span))
    batch = ManualBatch(log)
    assert batch.commit() and log.change_policy(model_settings=build_settings(6 // span))
    log.advance_epoch()
    for other_span in {1, 2, 3, 6} - {span}:
        log.assert_rejected(batch.build_settle(span=other_span), PAYLOAD)
    assert batch.settle(span=span)


@pytest.mark.parametrize(
    ("wrong_indices", "is_proof"),
    [((), False), ((3,), False), ((3, 4, 5, 6), False), ((4,), True), ((6,), True), ((3, 5), True)],
)
def test_vote_for_several_segments_evicts_only_by_adjacent_roots(wrong_indices, is_proof):
    log = create_log(rules_version=2, model_settings=build_settings(2))
    batch = ManualBatch(log)
    assert batch.commit() and batch.settle()
    roots = [
        bytes(32) if index in wrong_indices else root for index, root in enumerate(batch.roots)
    ]
    execution = build_execution(batch.model_id, roots, range(3, 6))
    proof = batch.build_eviction(
        log.nodes[0].public_key, execution, settle_position=log.ledger.position, draw=DRAW
    )
    log.assert_rejected(replace(proof, execution=replace(execution, inner_roots=(b"x" * 32,) * 2)))
    assert log.append_entry(proof) == is_proof

import pytest
from msgspec.structs import replace

from tests.support.batches import ManualBatch
from venire.protocol import bls
from venire.protocol.evidence import Draw

WRONG_ROOT = bytes(32)
DRAW = Draw(bytes(32), bytes(48))


@pytest.fixture
def batch(log):
    batch = ManualBatch(log)
    # From version 4, only a settlement that certifies a request is a proof.
    assert log.ledger.header.rules_version < 4 or batch.accept()
    assert batch.commit() and batch.settle()
    return batch


def build_proof(log, batch, *, draw=None, **execution_fields):
    """Append an eviction proof against the first node that cites the latest entry."""
    execution = batch.build_execution(2, **execution_fields)
    return batch.build_eviction(
        log.nodes[0].public_key, execution, settle_position=log.ledger.position, draw=draw
    )


@pytest.mark.parametrize("draw", [None, DRAW], ids=["claim", "vote"])
def test_contradiction_evicts_for_good(log, batch, draw):
    node, proof = log.nodes[0], build_proof(log, batch, draw=draw, output_root=WRONG_ROOT)
    assert log.append_entry(proof)
    assert node.public_key not in log.advance_epoch().roster
    log.assert_rejected(proof)
    log.assert_rejected(log.keys.create_node(secret_key=node.secret_key).join)
    assert log.ledger.counters.eviction_count == 1


def test_leaving_does_not_prevent_eviction(log, batch):
    proof = build_proof(log, batch, output_root=WRONG_ROOT)
    assert log.append_entry(log.keys.sign_leave(log.nodes[0])) and log.append_entry(proof)
    assert log.ledger.tables.departures[proof.public_key].reason == "evicted"


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"output_root": WRONG_ROOT, "input_root": bytes(32)},
        {"output_root": WRONG_ROOT, "model_id": bytes(32)},
    ],
    ids=["settled_output", "other_input", "other_model"],
)
def test_honest_execution_is_no_proof(log, batch, fields):
    log.assert_rejected(build_proof(log, batch, **fields))


def test_execution_of_another_segment_on_the_same_input_is_no_proof(log, batch):
    log.assert_rejected(build_proof(log, batch, input_root=batch.roots[1], output_root=WRONG_ROOT))


def test_proof_needs_the_signature_of_the_named_node_on_this_network(log, batch):
    proof = build_proof(log, batch, output_root=WRONG_ROOT)
    foreign_message = proof.execution.compute_message(bytes(32), None)
    for fields in (
        {"signature": build_proof(log, batch).signature},
        {"signature": bls.sign_message(log.nodes[0].secret_key, foreign_message)},
        {"public_key": log.nodes[1].public_key},
        {"draw": DRAW},
    ):
        log.assert_rejected(replace(proof, **fields))


@pytest.mark.parametrize("log", [1, 2], indirect=True)  # An `EvictProven` holds its settlement.
def test_proof_must_cite_a_settlement(log, batch):
    proof = build_proof(log, batch, output_root=WRONG_ROOT)
    for position in (0, proof.settle_position - 1, 2**40):
        log.assert_rejected(replace(proof, settle_position=position))


def test_settlement_without_quorum_evicts_nobody(log):
    batch = ManualBatch(log)
    assert batch.commit() and not batch.settle(ranks=[0, 1])
    log.assert_rejected(build_proof(log, batch, output_root=WRONG_ROOT))

"""Each key gets the one outcome of a simple model, whatever the rules, restarts and catch-ups."""

from collections import Counter
from functools import partial
from random import Random

import pytest

from tests.support.fakes import use_fake_curve
from tests.support.signed_log import create_log
from tests.support.store import MemoryStore
from tests.support.traffic import RequestModel, TimeStep, TrafficWriter, generate_steps
from venire.analysis.audit.outcomes import OutcomeChecker
from venire.ledger.history import read_stored_rounds
from venire.ledger.ledger import Ledger
from venire.ledger.schema import Outcome
from venire.ledger.store import WriteBuffer
from venire.protocol.entries import Accept
from venire.protocol.merkle import is_valid_path
from venire.protocol.payloads import decode_itemized_payload, decode_mask
from venire.protocol.requests import compute_refused_leaf, compute_settled_leaf

SEEDS = range(6)
STEP_COUNT = 70


@pytest.fixture(autouse=True)
def fake_curve():
    with use_fake_curve():
        yield


def run_traffic(seed, *, upgrade_step, is_restarted=False):
    """Version 4 starts before the step `upgrade_step`, or with 0 at the genesis."""
    log = create_log(rules_version=3 if upgrade_step else 4, epoch_duration_ms=200)
    writer, model, finished_keys = TrafficWriter(log), RequestModel(log.ledger.time_ms), []
    checker = OutcomeChecker(WriteBuffer(MemoryStore()))

    def check_round(completed, signature):
        finished_keys.extend(completed.finished_keys)
        valid_entries = [logged.entry for logged in completed.entries if logged.is_valid]
        leaves = log.ledger.get_outcome_tree(completed.header.round).leaves
        checker.check_round(
            completed.header, valid_entries, request_keys=completed.finished_keys, leaves=leaves
        )

    log.round_listeners.append(check_round)
    log.cut_round()
    for index, step in enumerate(generate_steps(seed, STEP_COUNT)):
        if index == upgrade_step - 1:
            assert log.change_policy(rules_version=4)
        if index == upgrade_step > 0:
            log.advance_epoch()
            model.apply_step(index, TimeStep(200), has_voids=False)
        model.apply_step(index, step, has_voids=log.ledger.header.rules_version >= 4)
        writer.apply_step(step)
        if is_restarted and log.cut_round().log_position == log.ledger.position:
            log.ledger = Ledger(log.keys.genesis, log.store)
    log.advance_time(1)
    model.apply_step(STEP_COUNT, TimeStep(1), has_voids=False)
    log.cut_round()
    assert sorted(finished_keys) == sorted(model.outcomes)
    return log, writer, model


def assert_states_match(ledger, writer, model):
    steps = writer.steps_by_position
    for key, binding in model.bindings.items():
        state, outcome = ledger.requests.get_state(key), None
        if isinstance(state, Outcome):
            position = state.settle_position
            outcome = (steps[position], state.leaf_index) if position else "refused"
        location = steps[state.accept_position], state.accept_index
        expected = binding.commitment, binding.location, model.outcomes.get(key)
        assert (state.input_commitment, location, outcome) == expected


def assert_payloads_match(ledger, writer, model):
    """Exactly the texts and outputs of the unerased requests remain."""
    items = []
    for key, payload in ledger.tables.payloads.scan():
        itemized, position = decode_itemized_payload(payload), int.from_bytes(key)
        is_text = isinstance(ledger.tables.entries[position].entry, Accept)
        items += [
            (item[:32], is_text, (writer.steps_by_position[position], index))
            for index, item in enumerate(itemized.items)
            if not itemized.erased_mask >> index & 1
        ]
    kept_keys = model.bindings.keys() - model.erased_keys
    expected = [(key, True, model.bindings[key].location) for key in kept_keys]
    expected += [
        (key, False, model.outcomes[key])
        for key in kept_keys
        if model.outcomes.get(key, "refused") != "refused"
    ]
    assert sorted(items) == sorted(expected)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("upgrade_step", [0, 30, 1000], ids=["rules_4", "upgrade", "rules_3"])
def test_every_key_has_the_outcome_of_the_model(seed, upgrade_step, is_restarted):
    log, writer, model = run_traffic(seed, upgrade_step=upgrade_step, is_restarted=is_restarted)
    assert_states_match(log.ledger, writer, model)
    pending_keys = model.bindings.keys() - model.outcomes.keys()
    expected_counts = Counter(model.bindings[key].model_id for key in pending_keys)
    assert dict(log.ledger.requests.count_pending_by_model()) == dict(expected_counts)
    assert_payloads_match(log.ledger, writer, model)
    assert log.ledger.counters.certified_count > 0 < log.ledger.counters.refused_count


@pytest.mark.parametrize("seed", SEEDS)
def test_every_outcome_of_version_4_has_a_path_after_a_restart(seed):
    log, _, model = run_traffic(seed, upgrade_step=0)
    ledger, trees = Ledger(log.keys.genesis, log.store), {}
    for key in model.outcomes:
        state = ledger.requests.get_state(key)
        leaf = compute_refused_leaf(request_key=key, input_commitment=state.input_commitment)
        if position := state.settle_position:
            certified = ledger.outcomes.read_certified_bitmap(state.round, position)
            assert decode_mask(certified) >> state.leaf_index & 1
            evidence_hash = ledger.tables.entries[position].entry.evidence.compute_hash()
            leaf = compute_settled_leaf(evidence_hash=evidence_hash, certified=certified)
        if state.round not in trees:
            trees[state.round] = ledger.get_outcome_tree(state.round)
        path, root = (
            trees[state.round].get_path(state.outcome_index),
            ledger.get_header(state.round).outcomes_root,
        )
        assert is_valid_path(path, leaf=leaf, leaf_index=state.outcome_index, root=root)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_outcome_index", [True, False], ids=["archive", "signer"])
@pytest.mark.parametrize("upgrade_step", [0, 30], ids=["rules_4", "upgrade"])
def test_replica_that_installs_replays_and_restarts_has_the_same_state(
    seed, upgrade_step, has_outcome_index
):
    """The sender has already erased items, as in a late catch-up."""
    log, writer, model = run_traffic(seed, upgrade_step=upgrade_step)
    random, bound_keys = Random(seed), set()
    open_ledger = partial(
        Ledger, log.keys.genesis, MemoryStore(), has_outcome_index=has_outcome_index
    )
    replica = open_ledger()

    def insert_keys(logged):
        mask = 0
        for index, key in enumerate(
            logged.entry.request_keys if isinstance(logged.entry, Accept) else ()
        ):
            mask |= (key not in bound_keys) << index
            bound_keys.add(key)
        return mask

    remaining = list(read_stored_rounds(log.ledger.tables, range(1, log.ledger.header.round + 1)))
    while remaining:
        count, is_installed = random.choice((1, 2, 5, 20)), random.random() < 0.5
        rounds, remaining = remaining[:count], remaining[count:]
        for stored in rounds:
            for item, logged in zip(stored.entries, stored.decode_entries(), strict=True):
                bound_mask = insert_keys(logged)
                if not is_installed:
                    replica.apply_entry(logged, item.payload, bound_mask=bound_mask)
            if not is_installed:
                replica.tables.write_signature(
                    stored.header.round, stored.signature, with_round=True
                )
        if is_installed:
            replica.install_rounds(rounds)
        assert replica.header == rounds[-1].header
        if random.random() < 0.5:
            replica = open_ledger()
    assert dict(replica.requests.pending) == dict(log.ledger.requests.pending)
    assert replica.counters == log.ledger.counters
    for name in ("open_accepts", "pending_masks", "outcome_rounds", "voids", "dropped_items"):
        assert list(getattr(replica.tables, name).scan()) == list(
            getattr(log.ledger.tables, name).scan()
        )
    assert not list(replica.tables.payload_gaps.scan())
    assert_payloads_match(replica, writer, model)
    if has_outcome_index:
        assert_states_match(replica, writer, model)

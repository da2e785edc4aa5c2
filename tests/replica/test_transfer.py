import pytest
from msgspec.structs import replace

from tests.support.batches import PAYLOAD, ManualBatch
from tests.support.signed_log import create_log
from venire.replica.messages import MAX_TRANSFER_ROUND_COUNT, Transfer
from venire.replica.transfer import build_transfer, is_consistent_transfer


@pytest.fixture
def log():
    """Its last round holds an `Accept` and a `Commit`."""
    log = create_log()
    batch = ManualBatch(log)
    assert batch.accept() and batch.commit()
    return log


def is_accepted(log, rounds, policy_change=None):
    previous = log.ledger.tables.rounds[log.ledger.header.round - 1].header
    return is_consistent_transfer(Transfer(rounds, policy_change), previous, log.keys.genesis)


def test_transfer_is_consistent_and_bounded(log):
    for _ in range(MAX_TRANSFER_ROUND_COUNT):
        header = log.cut_round()
    transfer = build_transfer(log.ledger, range(1, header.round + 1))
    assert 1 < len(transfer.rounds) <= MAX_TRANSFER_ROUND_COUNT
    assert is_consistent_transfer(transfer, log.ledger.tables.rounds[0].header, log.keys.genesis)


def test_altered_entries_verdicts_and_payloads_are_detected(log):
    signed = log.ledger.tables.read_public_round(log.ledger.header.round)
    (accept, commit), payloads = signed.entries, [PAYLOAD, b""]
    assert is_accepted(log, [(signed, payloads)])
    assert not is_accepted(log, [(signed, payloads)] * 2)
    for altered_entries, altered_payloads in [
        ((commit,), [b""]),
        ((commit, accept), payloads[::-1]),
        ((accept, replace(commit, is_valid=False)), payloads),
        ((accept, replace(commit, position=commit.position + 1)), payloads),
        ((accept, commit), [b"other", b""]),
        ((accept, commit), [b"", b""]),
        ((accept, commit), [PAYLOAD, PAYLOAD]),
        ((accept, commit), [PAYLOAD]),
    ]:
        assert not is_accepted(log, [(replace(signed, entries=altered_entries), altered_payloads)])


def test_omitting_a_payload_needs_the_operator_signature(log):
    number = log.ledger.header.round
    rounds = [(log.ledger.tables.read_public_round(number), [b"", b""])]
    earlier, change = (
        log.keys.sign_policy(replace(log.keys.genesis.policy, sequence=1, pruned_round=value))
        for value in (number - 1, number)
    )
    assert is_accepted(log, rounds, change)
    assert not is_accepted(log, rounds, earlier)
    assert not is_accepted(log, rounds, replace(change, signature=earlier.signature))

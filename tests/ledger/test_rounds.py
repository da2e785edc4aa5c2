from itertools import pairwise

from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.support.signed_log import create_log
from venire.ledger import ledger
from venire.protocol.authorization import sign_tick
from venire.protocol.encoding import ZERO_HASH
from venire.protocol.entries import ClockReading, Malformed


@settings(derandomize=True, database=None, deadline=None, max_examples=40)
@given(st.lists(st.tuples(st.integers(0, 4), st.integers(-(10**6), 10**6)), max_size=20))
def test_log_time_is_the_third_largest_reading_and_never_decreases(ticks):
    log = create_log(0)
    start_ms = expected_ms = log.ledger.time_ms
    readings_ms = [start_ms] * 3 + [0] * 2
    for signer_index, offset_ms in ticks:
        log.cut_round()
        readings_ms[signer_index] = start_ms + offset_ms
        assert log.append_tick(signer_index, start_ms + offset_ms)
        expected_ms = max(expected_ms, sorted(readings_ms)[2])
        assert log.ledger.time_ms == expected_ms


def test_two_signers_cannot_move_log_time():
    log = create_log(0)
    time_ms = log.ledger.time_ms
    assert log.append_tick(0, 2**52) and log.append_tick(4, 2**52)
    assert log.ledger.time_ms == time_ms


def test_corrected_reading_cannot_be_replayed():
    log = create_log(0)
    ahead = log.keys.sign_tick(0, round_number=log.ledger.header.round, time_ms=2**52)
    assert log.append_entry(ahead)
    log.assert_rejected(ahead)
    log.cut_round()
    assert log.append_tick(0, log.ledger.time_ms)
    log.assert_rejected(ahead)


def test_tick_needs_a_listed_signer_of_this_network():
    log = create_log(0)
    keys, reading = log.keys, ClockReading(round=100, time_ms=2**52)
    log.assert_rejected(sign_tick(reading, network_id=keys.network_id, clock_secret=bytes(32)))
    log.assert_rejected(
        sign_tick(reading, network_id=ZERO_HASH, clock_secret=keys.clock_secrets[0])
    )
    log.assert_rejected(replace(keys.sign_tick(0, round_number=100, time_ms=1), reading=reading))


def test_idle_log_cuts_a_heartbeat_round():
    log = create_log(0)
    round_number = log.ledger.header.round
    log.advance_time(ledger.HEARTBEAT_INTERVAL_MS - 1)
    assert log.ledger.header.round == round_number
    log.advance_time(1)
    assert log.ledger.header.round == round_number + 1


def test_requested_rounds_are_limited_until_log_time_advances():
    log = create_log(0)
    round_number = log.ledger.header.round
    for _ in range(ledger.MAX_ROUND_TOKENS + 10):
        header = log.cut_round()
    assert header.round - round_number <= ledger.MAX_ROUND_TOKENS
    log.advance_time(ledger.ROUND_INTERVAL_MS)
    assert log.ledger.header.log_position == log.ledger.position


def test_headers_chain_every_entry_in_rounds_of_bounded_size():
    log = create_log(2)
    for _ in range(3 * ledger.MAX_ROUND_ENTRY_COUNT):
        log.assert_rejected(Malformed(ZERO_HASH))
    last_round = log.cut_round().round
    headers = [log.ledger.tables.rounds[number].header for number in range(last_round + 1)]
    log_hash, positions = ZERO_HASH, []
    for previous, header in pairwise(headers):
        entries = log.ledger.tables.read_public_round(header.round).entries
        for logged in entries:
            log_hash = logged.extend_log_hash(log_hash, previous.rules_version)
            positions.append(logged.position)
        assert len(entries) <= ledger.MAX_ROUND_ENTRY_COUNT
        assert (header.previous_hash, header.log_hash) == (previous.compute_hash(), log_hash)
    assert positions == list(range(1, len(log.records) + 1))

"""The key set's rules, against a dictionary that is updated one key at a time."""

from random import Random

import pytest

from venire.ledger.keys import BoundRun, Insertion, KeyBatch, MemoryKeySet


def build_key(number, suffix=0):
    return number.to_bytes(16) + suffix.to_bytes(16)


def build_batch(position, numbers, candidates=-1):
    return KeyBatch(position, b"".join(map(build_key, numbers)), candidates)


@pytest.mark.parametrize("seed", range(10))
def test_insertions_match_a_dictionary(seed):
    random, key_set, expected_positions = Random(seed), MemoryKeySet(lambda positions: ()), {}
    for position in range(1, 200):
        numbers = [random.randrange(600) for _ in range(random.randint(1, 8))]
        candidates = random.choice((-1, random.getrandbits(8)))
        earlier = {
            index: expected_positions[number]
            for index, number in enumerate(numbers)
            if number in expected_positions
        }
        bound_mask = 0
        for index, number in enumerate(numbers):
            if candidates >> index & 1 and number not in expected_positions:
                expected_positions[number] = position
                bound_mask |= 1 << index
        insertion = key_set.insert_keys(build_batch(position, numbers, candidates))
        assert insertion.bound_mask == bound_mask
        assert earlier == {
            run.first_index + offset: run.position
            for run in insertion.earlier_runs
            for offset in range(run.key_count)
        }
        if random.random() < 0.1:
            key_set.rewind(last_position := position - random.randint(1, 3))
            expected_positions = {
                number: value
                for number, value in expected_positions.items()
                if value <= last_position
            }


def test_keys_with_one_prefix_are_one_key():
    key_set = MemoryKeySet(lambda positions: ())
    assert key_set.insert_keys(KeyBatch(1, build_key(7) + build_key(7, 1), -1)) == Insertion(1, [])
    assert key_set.insert_keys(KeyBatch(2, build_key(7, 2), -1)) == (0, [BoundRun(0, 1, 1)])


def test_stored_batches_are_inserted_first():
    stored = [build_batch(2, [1, 2]), build_batch(4, [2, 3]), build_batch(7, [5])]
    key_set = MemoryKeySet(lambda numbers: (item for item in stored if item.position in numbers))
    runs = [BoundRun(0, 2, 2), BoundRun(2, 1, 4)]
    assert key_set.insert_keys(build_batch(5, [1, 2, 3, 4])) == Insertion(0b1000, runs)
    assert key_set.insert_keys(build_batch(9, [5])) == Insertion(0, [BoundRun(0, 1, 7)])

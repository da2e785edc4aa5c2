from random import Random

import pytest

from tests.support.signed_log import create_log
from venire.protocol.epochs import Epoch, EpochHistory, compare_rosters


@pytest.mark.parametrize("old_size", [0, 1, 150, 297, 300])
@pytest.mark.parametrize("new_size", [0, 1, 150, 297, 300])
def test_compare_rosters_equals_the_set_differences(old_size, new_size):
    random = Random(0)
    keys = [random.randbytes(4) for _ in range(300)]
    old, new = set(random.sample(keys, old_size)), set(random.sample(keys, new_size))
    expected = tuple(sorted(new - old)), tuple(sorted(old - new))
    assert compare_rosters(old=tuple(sorted(old)), new=tuple(sorted(new))) == expected


@pytest.mark.parametrize("rules_version", [1, 2])
def test_incremental_results_equal_their_definitions(rules_version):
    random, policy = Random(0), create_log(0, rules_version=rules_version).keys.genesis.policy
    previous = Epoch(0, [random.randbytes(96) for _ in range(200)], policy)
    records = {0: previous.build_record(None)}
    for number in range(1, 60):
        keys = [*previous.keys_by_index[: random.randint(100, 300)], *[b""] * random.randrange(70)]
        first, second, third = random.sample(range(len(keys)), 3)
        keys[first], keys[second], keys[third] = random.randbytes(96), keys[first], b""
        epoch = Epoch(number, keys if rules_version > 1 else filter(None, keys), policy)
        assert epoch.find_changed_keys(previous) == set(previous.roster) ^ set(epoch.roster)
        assert epoch.indices == {key: index for index, key in enumerate(epoch.keys_by_index) if key}
        records[number], previous = epoch.build_record(previous), epoch
        assert EpochHistory(records.get).get_epoch(number).keys_by_index == epoch.keys_by_index

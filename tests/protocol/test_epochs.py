from random import Random

import pytest

from venire.protocol.epochs import compare_rosters


@pytest.mark.parametrize("old_size", [0, 1, 150, 297, 300])
@pytest.mark.parametrize("new_size", [0, 1, 150, 297, 300])
def test_compare_rosters_equals_the_set_differences(old_size, new_size):
    random = Random(0)
    keys = [random.randbytes(4) for _ in range(300)]
    old, new = set(random.sample(keys, old_size)), set(random.sample(keys, new_size))
    expected = tuple(sorted(new - old)), tuple(sorted(old - new))
    assert compare_rosters(old=tuple(sorted(old)), new=tuple(sorted(new))) == expected

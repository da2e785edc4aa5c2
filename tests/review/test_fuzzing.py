import pytest

from tests.review.fuzzing import GENERATORS, check_file, count_outcomes

SEED_COUNT = 300


@pytest.mark.parametrize("suffix", GENERATORS)
def test_mutated_file_loses_no_text_silently(suffix):
    outcome_counts = count_outcomes(suffix, SEED_COUNT)
    assert outcome_counts["complete"] > SEED_COUNT / 4
    assert outcome_counts["rejected"] > 0


def test_check_file_detects_missing_marker():
    with pytest.raises(AssertionError):
        check_file(b"Fees apply.", ".txt", ["Fees", "Taxes"])

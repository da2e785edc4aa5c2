from itertools import combinations
from math import comb

import pytest

from tests.support.commands import invoke_command
from venire.analysis import plan


def test_statistics_equal_an_enumeration_of_all_rankings():
    quorum_sizes, results = (2, 3, 3, 5), []
    for signing_ranks in combinations(range(12), 6):
        signer_count = skipped_count = 0
        while skipped_count < len(quorum_sizes) and signer_count < quorum_sizes[skipped_count]:
            if signer_count + skipped_count in signing_ranks:
                signer_count += 1
            else:
                skipped_count += 1
        has_quorum = skipped_count < len(quorum_sizes)
        results.append((has_quorum, not has_quorum, signer_count + skipped_count, signer_count))
    expected = [sum(column) / len(results) for column in zip(*results, strict=True)]
    assert list(plan.CommitteeDesign("", 12, quorum_sizes).evaluate_draws(6)) == pytest.approx(
        expected
    )


def test_capture_of_a_fixed_committee_is_the_hypergeometric_tail():
    design = plan.build_fixed_design(node_count=4000, quorum_size=6, committee_size=9)
    tail = sum(comb(800, count) * comb(3200, 9 - count) for count in range(6, 10)) / comb(4000, 9)
    assert design.compute_capture_probability(800) == pytest.approx(tail)


@pytest.mark.parametrize("node_count", [200, 1000, 4000, 400_000])
def test_adaptive_quorum_is_within_the_bound_but_not_above_its_share(node_count):
    design = plan.build_adaptive_design(node_count=node_count, dishonest_count=node_count // 5)
    assert 2**-65 < design.compute_capture_probability(node_count // 5) <= 2**-60
    assert design.compute_capture_probability(node_count // 4) > 2**-60


@pytest.mark.parametrize(
    ("present_count", "name"), [(3800, "40 of 51"), (3040, "63 of 108"), (2040, "133 of 331")]
)
def test_equally_safe_fixed_committee_equals_the_reference(present_count, name):
    design = plan.find_equally_safe_design(
        node_count=4000, dishonest_count=800, present_count=present_count
    )
    assert design.name == name


@pytest.mark.parametrize(
    ("arguments", "exit_code", "expected"),
    [
        ("", 0, "27    29    31    36    42    52    73   101   147"),
        ("--absent 0.24", 0, "4,000       3,080       2,000"),
        ("--absent 0.9", 0, "4,000       2,000       2,000"),
        ("--unnoticed 0", 0, "4.8e-05     0.00011        0.78"),
        ("--span 6", 0, "draw budget      4.2e-08"),
        ("--dishonest 0.25", 0, "planned_size=5000"),
        ("--dishonest 0.1", 0, "tolerate 800"),
        ("--nodes 9 --dishonest 0.4 --absent 1", 0, "planned_size=18"),
        ("--fixed 10/9", 2, "quorum_size=10"),
        ("--fixed six", 2, "QUORUM/SIZE"),
        ("--absent nan", 2, "not a finite number"),
        ("--rate 300001", 2, "exceeds the draw budget"),
    ],
)
def test_command_prints_a_plan_or_the_cause(arguments, exit_code, expected):
    result = invoke_command("plan", *arguments.split())
    assert result.exit_code == exit_code
    assert expected in result.output

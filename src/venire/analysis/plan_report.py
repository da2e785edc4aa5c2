"""The text that `venire plan` prints."""

from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

from venire.analysis.plan import (
    MAX_MISS_PROBABILITY,
    SECONDS_PER_YEAR,
    CommitteeDesign,
    build_adaptive_design,
    find_equally_safe_design,
)
from venire.protocol.eligibility import compute_eligible_floor
from venire.protocol.limits import DISHONEST_DIVISOR, MAX_DRAWS_PER_SECOND, SEGMENT_COUNT
from venire.protocol.quorum import compute_dishonest_count

_SKIPPED_COUNTS: Final = (0, 1, 2, 5, 10, 20, 50, 100, 200)
_HIGHER_SHARES: Final = (0.25, 0.30)


class Pool(NamedTuple):
    planned_size: int
    present_count: int
    # The nodes that an honest gateway leaves eligible.
    eligible_count: int

    def estimate_checker_count(self) -> float:
        """Return the mean number of nodes that such a gateway asks per committee."""
        dishonest_count = compute_dishonest_count(self.planned_size)
        design = build_adaptive_design(
            node_count=self.eligible_count, dishonest_count=dishonest_count, name="honest"
        )
        return design.evaluate_draws(self.present_count).mean_rank_count


def describe_pool(
    node_count: int, dishonest_share: float, absent_share: float, unnoticed_share: float
) -> Pool:
    required_size = DISHONEST_DIVISOR * round(dishonest_share * node_count)
    planned_size = min(max(node_count, required_size), 2 * node_count)
    present_count = node_count - round(absent_share * node_count)
    floor = compute_eligible_floor(planned_size)
    eligible_count = max(present_count + round(unnoticed_share * node_count), floor)
    return Pool(planned_size, present_count, min(eligible_count, node_count))


def format_plan(
    *,
    node_count: int,
    dishonest_share: float,
    absent_share: float,
    unnoticed_share: float,
    batches_per_minute: float,
    span: int,
    fixed_designs: Sequence[CommitteeDesign],
) -> Iterator[str]:
    planned_size, present_count, honest_size = describe_pool(
        node_count, dishonest_share, absent_share, unnoticed_share
    )
    dishonest_count = compute_dishonest_count(planned_size)
    floor = compute_eligible_floor(planned_size)
    adaptive_designs = [
        build_adaptive_design(node_count=size, dishonest_count=dishonest_count, name=name)
        for name, size in (("roster", node_count), ("honest", honest_size), ("hostile", floor))
    ]
    yield (
        f"{node_count:,} nodes, of which {node_count - present_count:,} are absent. "
        f"With {planned_size=}, quorums tolerate {dishonest_count:,} dishonest nodes.\n"
    )
    yield f"{'Skipped ranks':<25}" + "".join(f"{count:>6}" for count in _SKIPPED_COUNTS)
    for design in adaptive_designs:
        sizes = [size for count, size in enumerate(design.quorum_sizes) if count in _SKIPPED_COUNTS]
        yield f"Signers required, {design.name:<7}" + "".join(f"{size:>6}" for size in sizes)
    equally_safe = find_equally_safe_design(
        node_count=node_count, dishonest_count=dishonest_count, present_count=present_count
    )
    designs = [*adaptive_designs, *fixed_designs, *([equally_safe] if equally_safe else [])]
    yield "\n" + _format_row("Cost", [design.name for design in designs])
    yield from _format_cost(designs, present_count)
    for share in sorted({dishonest_share, *_HIGHER_SHARES}):
        yield f"\nIf {share * 100:g}% of nodes are dishonest"
        yield from _format_risk(designs, round(share * node_count), batches_per_minute, span)
    yield (
        "\nAn honest gateway excludes the absent nodes that it has noticed, and a hostile one as "
        "many as it may.\nEvery dishonest node is counted as eligible."
    )
    if equally_safe:
        yield (
            f"{equally_safe.name} is the smallest equally safe fixed committee that misses its "
            f"quorum at most once in {1 / MAX_MISS_PROBABILITY:,.0f}."
        )


def _format_cost(designs: Sequence[CommitteeDesign], present_count: int) -> Iterator[str]:
    draws = [design.evaluate_draws(present_count) for design in designs]
    yield _format_row("  eligible nodes", [f"{design.node_count:,}" for design in designs])
    yield _format_row(
        "  ranks used per committee", [f"{draw.mean_rank_count:.1f}" for draw in draws]
    )
    yield _format_row(
        "  signers per committee", [f"{draw.mean_signer_count:.1f}" for draw in draws]
    )
    yield _format_row(
        "  segment executions per request",
        [f"{SEGMENT_COUNT * (draw.mean_signer_count + 1):.0f}" for draw in draws],
    )
    yield _format_row(
        "  probability of no quorum", [f"{draw.miss_probability:.2g}" for draw in draws]
    )


def _format_risk(
    designs: Sequence[CommitteeDesign], dishonest_count: int, batches_per_minute: float, span: int
) -> Iterator[str]:
    probabilities = [design.compute_capture_probability(dishonest_count) for design in designs]
    for title, draw_count in (
        ("capture probability per committee", 1),
        (
            "forged batches a year at this rate",
            SEGMENT_COUNT / span * batches_per_minute / 60 * SECONDS_PER_YEAR,
        ),
        ("... if a gateway uses the draw budget", MAX_DRAWS_PER_SECOND / span * SECONDS_PER_YEAR),
    ):
        yield _format_row("  " + title, [f"{value * draw_count:.2g}" for value in probabilities])


def _format_row(title: str, cells: Sequence[str]) -> str:
    return f"{title:<40}" + "".join(f"{cell:>12}" for cell in cells)

"""`venire plan`."""

import click

from venire.analysis.plan import CommitteeDesign, build_fixed_design
from venire.analysis.plan_report import format_plan
from venire.cli._types import FiniteFloatRange
from venire.protocol.limits import MAX_BATCH_SIZE, MAX_COMMITS_PER_SECOND


def _parse_fixed_design(text: str, node_count: int) -> CommitteeDesign:
    quorum, _, size = text.partition("/")
    if not (quorum.isdecimal() and size.isdecimal()):
        raise click.BadParameter(f"{text!r} is not QUORUM/SIZE, such as 6/9", param_hint="--fixed")
    try:
        return build_fixed_design(
            node_count=node_count, quorum_size=int(quorum), committee_size=int(size)
        )
    except ValueError as error:
        raise click.BadParameter(str(error), param_hint="--fixed") from error


@click.command()
@click.option(
    "--nodes", "node_count", type=click.IntRange(9, 2**23), default=4000, help="Pool size."
)
@click.option(
    "--dishonest",
    "dishonest_share",
    # A higher share needs a planned size above twice the roster, which draws no committees.
    type=FiniteFloatRange(0, 0.4),
    default=0.2,
    help="Share of dishonest nodes to plan for. Quorums never assume less than 0.2.",
)
@click.option(
    "--absent",
    "absent_share",
    type=FiniteFloatRange(0, 1),
    default=0.05,
    help="Share of nodes that do not reply, including dishonest ones that withhold.",
)
@click.option(
    "--unnoticed",
    "unnoticed_share",
    type=FiniteFloatRange(0, 1),
    default=0.01,
    help="Share of nodes that are absent, but that an honest gateway has not yet excluded.",
)
@click.option("--span", type=click.Choice([1, 2, 3, 6]), default=1, help="Segments per committee.")
@click.option(
    "--rate",
    "requests_per_minute",
    type=click.IntRange(1, 10**9),
    default=30_000,
    help="Requests per minute.",
)
@click.option(
    "--batch-size",
    type=click.IntRange(1, MAX_BATCH_SIZE),
    default=1,
    help="Requests that share their committees.",
)
@click.option(
    "--fixed",
    "fixed_committees",
    metavar="QUORUM/SIZE",
    multiple=True,
    default=["6/9"],
    help="A fixed committee to compare with. Repeatable.",
)
def command(
    node_count: int,
    dishonest_share: float,
    absent_share: float,
    unnoticed_share: float,
    span: int,
    requests_per_minute: int,
    batch_size: int,
    fixed_committees: tuple[str, ...],
) -> None:
    """Compute quorum size, cost and forgery risk for a pool, beside fixed committees."""
    batches_per_minute = requests_per_minute / batch_size
    if batches_per_minute > 60 * MAX_COMMITS_PER_SECOND:
        raise click.UsageError(
            f"--rate {requests_per_minute} at --batch-size {batch_size} exceeds the draw budget "
            f"of {MAX_COMMITS_PER_SECOND} batches a second"
        )
    for line in format_plan(
        node_count=node_count,
        dishonest_share=dishonest_share,
        absent_share=absent_share,
        unnoticed_share=unnoticed_share,
        span=span,
        batches_per_minute=batches_per_minute,
        fixed_designs=[_parse_fixed_design(text, node_count) for text in fixed_committees],
    ):
        click.echo(line)

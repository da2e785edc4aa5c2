"""`venire plan`."""

from pathlib import Path

import click
from click.core import ParameterSource

from venire.analysis.plan import CommitteeDesign, build_fixed_design
from venire.analysis.plan_report import describe_pool, format_plan
from venire.analysis.sizing import Workload
from venire.analysis.sizing_report import format_sizing
from venire.cli._types import EXISTING_FILE, FiniteFloatRange, parse_duration_s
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


def _reject_unused_options(*, has_model: bool) -> None:
    context = click.get_current_context()
    names = (
        ("span", "batch_size", "fixed_committees") if has_model else ("retention_s", "texts_path")
    )
    for parameter in context.command.params:
        source = context.get_parameter_source(parameter.name or "")
        if parameter.name in names and source is ParameterSource.COMMANDLINE:
            condition = "with" if has_model else "without"
            raise click.UsageError(f"{parameter.opts[0]} has no effect {condition} --model.")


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
@click.option(
    "--model",
    "model_path",
    type=EXISTING_FILE,
    help="Size the machines for this model at --rate instead, for every span.",
)
@click.option(
    "--retention",
    "retention_s",
    type=parse_duration_s,
    metavar="DURATION",
    default="90d",
    help="With --model, how long texts and outputs are kept.",
)
@click.option(
    "--texts",
    "texts_path",
    type=EXISTING_FILE,
    show_default="generated clauses",
    help='With --model, typical requests as JSON Lines or CSV with "text".',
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
    model_path: Path | None,
    retention_s: int,
    texts_path: Path | None,
) -> None:
    """Compute a pool's quorums and forgery risk, or with --model the machines that it needs."""
    _reject_unused_options(has_model=model_path is not None)
    if model_path:
        # Only this needs the engine, which a client install lacks.
        from venire.analysis.model_costs import measure_model_costs
        from venire.cluster.bench.texts import load_texts
        from venire.model.engine import Engine
        from venire.model.weights import load_model

        texts = load_texts(texts_path)
        pool = describe_pool(node_count, dishonest_share, absent_share, unnoticed_share)
        checker_count = pool.estimate_checker_count()
        workload = Workload(node_count, checker_count, requests_per_minute / 60, retention_s)
        costs = measure_model_costs(Engine(load_model(model_path)), texts)
        click.echo("\n".join(format_sizing(costs, workload)))
        return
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

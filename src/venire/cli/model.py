"""`venire model`: run, train or import a model on this machine."""

import itertools
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Final

import click
import msgspec

from venire.cli._types import EXISTING_FILE, FILE, FiniteFloatRange, ModelSource
from venire.errors import VenireError
from venire.model.datasets import (
    Example,
    TextRecord,
    collect_labels,
    read_records,
    read_validation_examples,
)
from venire.protocol.api import Submission
from venire.protocol.inputs import ModelInput
from venire.protocol.manifest import DEFAULT_MIN_CONFIDENCE_PERCENT, ModelManifest

if TYPE_CHECKING:
    from venire.model.weights import Model

RUN_BATCH_SIZE: Final = 64

add_output_option: Final = click.option(
    "--output", "output_path", type=FILE, required=True, help="The model file to create."
)


@click.group()
def command() -> None:
    """Run, train or import a model locally."""


@command.command("run")
@click.argument("texts_path", metavar="TEXTS", type=EXISTING_FILE)
@click.option(
    "--reference",
    "use_reference",
    is_flag=True,
    help="Use the NumPy reference instead of the tuned engine.",
)
@click.option(
    "--model",
    "model_source",
    type=ModelSource(),
    help="A model file, or the ID of a model that this or an earlier release shipped.",
    show_default="the shipped clause classifier",
)
@click.option("--query", help="The question or search query that is paired with each text.")
@click.option("--truncate", is_flag=True, help="Read only the first window of each text.")
def run_model(
    texts_path: Path,
    use_reference: bool,
    model_source: Path | bytes | None,
    query: str | None,
    truncate: bool,
) -> None:
    """Print one JSON line for each text: the output that a network would certify.

    TEXTS is JSON Lines with a "text" member, or a .csv or .tsv file with a "text" column.
    """
    from venire.model.interface import BaseEngine
    from venire.model.reference import ReferenceEngine
    from venire.model.weights import resolve_model

    model = resolve_model(model_source)
    engine: BaseEngine
    if use_reference:
        engine = ReferenceEngine(model)
    else:
        from venire.model.engine import Engine

        engine = Engine(model)
    Submission("local", "", query=query).check_limits()
    texts = (
        ModelInput(item.text, query, truncate) for item in read_records(texts_path, TextRecord)
    )
    encoder = msgspec.json.Encoder()
    while batch := list(itertools.islice(texts, RUN_BATCH_SIZE)):
        click.echo(encoder.encode_lines(engine.compute_outputs(batch)), nl=False)


@command.command("train")
@click.argument("examples_path", metavar="EXAMPLES", type=EXISTING_FILE)
@add_output_option
@click.option(
    "--validation",
    "validation_path",
    type=EXISTING_FILE,
    help="Examples on which to report accuracy. They do not influence the model.",
)
@click.option(
    "--epochs",
    "epoch_count",
    type=click.IntRange(min=1),
    show_default="8, or more for a small dataset",
    help="Passes over the examples.",
)
@click.option("--seed", type=click.IntRange(min=0), default=0, help="The random seed.")
def create_model(
    examples_path: Path,
    output_path: Path,
    validation_path: Path | None,
    epoch_count: int | None,
    seed: int,
) -> None:
    """Train a classifier, and print its model ID.

    EXAMPLES is JSON Lines with "text" and "label" members, or a .csv or .tsv file with those
    columns. The label "no category" marks a text that is in none of the categories.
    """
    from venire.model.training.evaluation import count_correct_labels
    from venire.model.training.trainer import train_model

    _check_output_path(output_path)
    examples = list(read_records(examples_path, Example))
    labels = collect_labels(examples)
    validation = read_validation_examples(validation_path, labels) if validation_path else None

    report_progress = partial(click.echo, err=True)
    model = train_model(
        examples, epoch_count=epoch_count, seed=seed, report_progress=report_progress
    )
    _save_new_model(model, output_path)
    if validation:
        accuracy = count_correct_labels(model, validation) / len(validation)
        report_progress(f"validation accuracy: {accuracy:.2%} of {len(validation)} examples")
    click.echo(model.model_id.hex())


@command.command("import")
@click.argument("source")
@add_output_option
@click.option(
    "--samples",
    "samples_path",
    type=EXISTING_FILE,
    show_default="20 English sentences",
    help="Texts on which to report the agreement. They do not influence the model.",
)
@click.option(
    "--min-confidence",
    type=FiniteFloatRange(0.01, 1),
    default=DEFAULT_MIN_CONFIDENCE_PERCENT / 100,
    help="Below this probability, rounded to two decimals, a classifier's category is null.",
)
@click.option(
    "--windows",
    "has_windows",
    is_flag=True,
    help="Let a classifier or an embedding read long texts, pairs and `truncate`, as the other "
    "kinds always do. A network of an earlier release must first upgrade its rules.",
)
def import_model(
    source: str,
    output_path: Path,
    samples_path: Path | None,
    min_confidence: float,
    has_windows: bool,
) -> None:
    """Convert a pretrained encoder to integers, and print its model ID.

    SOURCE is a Hugging Face name or a directory with safetensors: a sequence classifier, a sentence
    embedding, a ranker, a token classifier or an extractive question answering model, of the
    families BERT (MiniLM, E5), DistilBERT, RoBERTa, XLM-R and MPNet.
    """
    try:
        from venire.model.importing.checkpoint import locate_checkpoint
        from venire.model.importing.importer import import_checkpoint, read_default_samples
    except ModuleNotFoundError as error:
        raise VenireError(
            f"`venire model import` needs the module {error.name}. "
            "In venire's source directory, run: pip install '.[node,import]'"
        ) from error

    _check_output_path(output_path)
    texts = read_default_samples()
    if samples_path:
        texts = [record.text for record in read_records(samples_path, TextRecord)]
    model, agreements = import_checkpoint(
        locate_checkpoint(source),
        texts,
        min_confidence_percent=round(100 * min_confidence),
        has_windows=has_windows,
        temporary_directory=output_path.parent,
    )
    _save_new_model(model, output_path)

    report_progress = partial(click.echo, err=True)
    report_progress(_describe_model(model.manifest))
    if too_long_count := len(texts) - len(agreements):
        report_progress(f"{too_long_count} of {len(texts)} sample texts are too long to compare")
    if agreements:
        result = _format_agreement(model.manifest, agreements)
        report_progress(f"agreement with the float model on {len(agreements)} texts: {result}")
    click.echo(model.model_id.hex())


def _describe_model(manifest: ModelManifest) -> str:
    profile = manifest.profile
    assert profile is not None
    output = {
        "embedding": f"{profile.output_count} dimensions",
        "answer": "answers to questions",
        "ranking": "scores for ranking",
    }.get(profile.output_kind, f"{profile.output_count} labels")
    length = f"{'windows of' if manifest.has_windows else 'at most'} {profile.max_token_count}"
    return f"{output}, {length} tokens, {profile.weights_size_bytes / 1e6:.1f} MB"


def _format_agreement(manifest: ModelManifest, agreements: list[float]) -> str:
    mean = sum(agreements) / len(agreements)
    if manifest.is_embedding:
        return f"mean cosine similarity {mean:.4f}, lowest {min(agreements):.4f}"
    if manifest.output_kind == "ranking":
        return f"mean difference of scores {mean:.3f}, largest {max(agreements):.3f}"
    return f"{mean:.1%} equal {'spans' if manifest.has_spans else 'labels'}"


def _check_output_path(path: Path) -> None:
    """Fail before minutes of work if the model could not be written afterward."""
    _create_empty_file(path)
    path.unlink()


def _save_new_model(model: "Model", path: Path) -> None:
    from venire.model.weights import save_model

    _create_empty_file(path)
    try:
        save_model(model, path)
    except BaseException:
        path.unlink()
        raise


def _create_empty_file(path: Path) -> None:
    """Of several processes that create one `path`, only one succeeds."""
    path.parent.mkdir(parents=True, exist_ok=True)
    try:
        path.touch(exist_ok=False)
    except FileExistsError:
        raise VenireError(f"{path} already exists: delete it or choose another --output") from None

"""`venire model`: run or train a model on this machine."""

import itertools
import tempfile
from functools import partial
from pathlib import Path
from typing import Final

import click
import msgspec

from venire.cli._types import EXISTING_FILE, FILE
from venire.errors import VenireError
from venire.files import write_file_atomically
from venire.model.datasets import (
    Example,
    TextRecord,
    collect_labels,
    read_records,
    read_validation_examples,
)

RUN_BATCH_SIZE: Final = 64


@click.group()
def command() -> None:
    """Run or train a model locally."""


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
    "model_path",
    type=EXISTING_FILE,
    help="A model file.",
    show_default="the shipped clause classifier",
)
def run_model(texts_path: Path, use_reference: bool, model_path: Path | None) -> None:
    """Print one JSON line with "label" and "logits" for each text.

    TEXTS is JSON Lines with a "text" member, or a .csv or .tsv file with a "text" column.
    """
    from venire.model.interface import BaseEngine
    from venire.model.reference import ReferenceEngine
    from venire.model.weights import DEFAULT_MODEL_PATH, load_model

    model = load_model(model_path or DEFAULT_MODEL_PATH)
    engine: BaseEngine
    if use_reference:
        engine = ReferenceEngine(model)
    else:
        from venire.model.engine import Engine

        engine = Engine(model)
    texts = (record.text.encode() for record in read_records(texts_path, TextRecord))
    encoder = msgspec.json.Encoder()
    while batch := list(itertools.islice(texts, RUN_BATCH_SIZE)):
        outputs = [
            {"label": model.manifest.select_label(logits), "logits": logits}
            for logits in engine.run_model(batch)
        ]
        click.echo(encoder.encode_lines(outputs), nl=False)


@command.command("train")
@click.argument("examples_path", metavar="EXAMPLES", type=EXISTING_FILE)
@click.option(
    "--output",
    "output_path",
    type=FILE,
    required=True,
    help="The model file to create.",
)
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
    from venire.model.weights import encode_model

    if output_path.exists():
        raise VenireError(f"{output_path} already exists: delete it or choose another --output")
    examples = list(read_records(examples_path, Example))
    labels = collect_labels(examples)
    validation = read_validation_examples(validation_path, labels) if validation_path else None
    # An unwritable directory fails here instead of after minutes of training.
    output_path.parent.mkdir(parents=True, exist_ok=True)
    tempfile.TemporaryFile(dir=output_path.parent).close()

    report_progress = partial(click.echo, err=True)
    model = train_model(
        examples, epoch_count=epoch_count, seed=seed, report_progress=report_progress
    )
    write_file_atomically(output_path, encode_model(model), mode=0o644)
    if validation:
        accuracy = count_correct_labels(model, validation) / len(validation)
        report_progress(f"validation accuracy: {accuracy:.2%} of {len(validation)} examples")
    click.echo(model.model_id.hex())

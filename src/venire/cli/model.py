"""`venire model`: run or train a model on this machine."""

import itertools
from pathlib import Path
from typing import Final

import click
import msgspec

from venire.model.datasets import TextRecord, read_records

RUN_BATCH_SIZE: Final = 64
INPUT_FILE: Final = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.group()
def command() -> None:
    """Run or train a model locally."""


@command.command("run")
@click.argument("texts_path", metavar="TEXTS", type=INPUT_FILE)
@click.option(
    "--reference",
    "use_reference",
    is_flag=True,
    help="Use the NumPy reference instead of the tuned engine.",
)
@click.option(
    "--model",
    "model_path",
    type=INPUT_FILE,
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

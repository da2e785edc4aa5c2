"""From a checkpoint to a model, and the agreement between the two."""

from collections.abc import Sequence
from pathlib import Path
from typing import Final, NamedTuple

from threadpoolctl import threadpool_limits

from venire.model.engine import Engine
from venire.model.importing.checkpoint import CheckpointError, read_checkpoint
from venire.model.importing.float_model import FloatPass
from venire.model.importing.quantization import Quantizer
from venire.model.importing.tables import extract_tables
from venire.model.importing.tokenizer import load_source_tokenizer, read_max_token_count
from venire.model.segments import SegmentCache
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.model.transformer.weights import Description
from venire.model.weights import Model, build_encoder_model
from venire.protocol.manifest import DEFAULT_MIN_CONFIDENCE_PERCENT

CALIBRATION_PATH: Final = Path(__file__).with_name("calibration.txt")
SAMPLES_PATH: Final = Path(__file__).with_name("samples.txt")
# Each batch reads all weights, and holds one float state per text.
SAMPLE_BATCH_SIZE: Final = 32


class ImportResult(NamedTuple):
    model: Model
    # For each sample text within the model's length: the cosine similarity to the float embedding,
    # or 1 if the label equals the float model's and otherwise 0.
    agreements: list[float]


def read_default_samples() -> list[str]:
    return SAMPLES_PATH.read_text(encoding="utf-8").splitlines()


def import_checkpoint(
    directory: Path,
    sample_texts: Sequence[str] = (),
    *,
    min_confidence_percent: int = DEFAULT_MIN_CONFIDENCE_PERCENT,
    temporary_directory: Path | None = None,
) -> ImportResult:
    """Quantize the checkpoint in `directory`. `sample_texts` do not influence the model."""
    checkpoint = read_checkpoint(directory, max_token_count=read_max_token_count(directory))
    config = checkpoint.config
    source_tokenizer = load_source_tokenizer(directory)
    tables = extract_tables(source_tokenizer)
    token_count, embedding_count = len(tables.vocabulary), checkpoint.word_count
    if token_count > embedding_count:
        raise CheckpointError(f"the tokenizer has {token_count=}, but the model {embedding_count=}")
    checkpoint = checkpoint._replace(word_count=token_count)
    tokenizer = create_tokenizer(tables)

    def encode_text(text: str) -> list[int]:
        token_ids = tokenizer.encode_text(text.encode())
        if token_ids != source_tokenizer.encode(text).ids:
            raise CheckpointError(f"cannot reproduce the checkpoint's tokens for {text!r:.80}")
        return token_ids

    texts = [text for text in sample_texts if len(encode_text(text)) <= config.max_token_count]
    if sample_texts and not texts:
        raise CheckpointError(
            f"cannot measure the agreement: all {len(sample_texts)} sample texts exceed the "
            f"model's limit of {config.max_token_count} tokens"
        )
    calibration_text = CALIBRATION_PATH.read_text(encoding="utf-8")
    sequences = [
        [*token_ids[: config.max_token_count - 1], end_id]
        for *token_ids, end_id in map(
            encode_text, ["", calibration_text, *calibration_text.splitlines()]
        )
    ]
    # With one thread the rounding of sums, and thus the model ID, is independent of the core count.
    with threadpool_limits(1):
        model = build_encoder_model(
            Description(config, tables),
            Quantizer(checkpoint).quantize_model(sequences),
            checkpoint.labels,
            output_kind=checkpoint.output_kind,
            min_confidence_percent=min_confidence_percent,
            temporary_directory=temporary_directory,
        )
        expected_outputs = []
        for start in range(0, len(texts), SAMPLE_BATCH_SIZE):
            batch = map(encode_text, texts[start : start + SAMPLE_BATCH_SIZE])
            expected_outputs += FloatPass(checkpoint, batch).compute_outputs()
    if not texts:
        return ImportResult(model, [])
    engine = Engine(model, cache=SegmentCache(0), temporary_directory=temporary_directory)
    outputs = engine.compute_outputs(texts)
    agreements = [
        float(
            output.label == checkpoint.labels[expected.argmax()]
            if checkpoint.labels
            else expected @ output.embedding
        )
        for output, expected in zip(outputs, expected_outputs, strict=True)
    ]
    return ImportResult(model, agreements)

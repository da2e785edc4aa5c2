"""From a checkpoint to a model, and the agreement between the two."""

from collections.abc import Sequence
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from venire.model.engine import Engine
from venire.model.importing.checkpoint import CheckpointError, read_checkpoint
from venire.model.importing.float_model import FloatPass
from venire.model.importing.quantization import Quantizer
from venire.model.importing.tables import extract_tables
from venire.model.importing.tokenizer import (
    load_source_tokenizer,
    read_max_token_count,
    read_pair_format,
)
from venire.model.segments import SegmentCache
from venire.model.tensors import Tensor
from venire.model.transformer.combiners import create_combiner
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.model.transformer.weights import Description
from venire.model.transformer.windows import Windows
from venire.model.weights import Model, build_encoder_model
from venire.protocol.inputs import ModelInput
from venire.protocol.manifest import DEFAULT_MIN_CONFIDENCE_PERCENT, ModelManifest
from venire.protocol.output import LOGIT_FRACTION_BITS, Output, build_output

CALIBRATION_PATH: Final = Path(__file__).with_name("calibration.txt")
SAMPLES_PATH: Final = Path(__file__).with_name("samples.txt")
# Each batch reads all weights, and holds one float state per text.
SAMPLE_BATCH_SIZE: Final = 32
# The first text of each pair, for a model that needs one. It fits the smallest window.
QUERY: Final = "Who?"


class ImportResult(NamedTuple):
    model: Model
    # For each sample text that fits one window: the cosine similarity to the float embedding, the
    # difference from the float score, or 1 if the label or the spans equal the float model's.
    agreements: list[float]


def read_default_samples() -> list[str]:
    return SAMPLES_PATH.read_text(encoding="utf-8").splitlines()


def import_checkpoint(
    directory: Path,
    sample_texts: Sequence[str] = (),
    *,
    min_confidence_percent: int = DEFAULT_MIN_CONFIDENCE_PERCENT,
    has_windows: bool = False,
    temporary_directory: Path | None = None,
) -> ImportResult:
    """Quantize the checkpoint in `directory`. `sample_texts` do not influence the model."""
    source_tokenizer = load_source_tokenizer(directory)
    checkpoint = read_checkpoint(
        directory,
        max_token_count=read_max_token_count(directory),
        pair_format=read_pair_format(source_tokenizer),
        has_windows=has_windows,
    )
    config, head = checkpoint.config, checkpoint.head
    tables = extract_tables(source_tokenizer)
    token_count, embedding_count = len(tables.vocabulary), checkpoint.word_count
    if token_count > embedding_count:
        raise CheckpointError(f"the tokenizer has {token_count=}, but the model {embedding_count=}")
    checkpoint = checkpoint._replace(word_count=token_count)
    description, tokenizer = Description(config, tables), create_tokenizer(tables)
    query = QUERY if head.output_kind in ("answer", "ranking") else None

    def split_text(text: str) -> Windows:
        if tokenizer.encode_text(text.encode()) != source_tokenizer.encode(text).ids:
            raise CheckpointError(f"cannot reproduce the checkpoint's tokens for {text!r:.80}")
        return Windows(config, tokenizer, ModelInput(text, query))

    texts = [text for text in sample_texts if split_text(text).count == 1]
    if sample_texts and not texts:
        raise CheckpointError(
            f"cannot measure the agreement: all {len(sample_texts)} sample texts exceed the "
            f"model's limit of {config.max_token_count} tokens"
        )
    calibration_text = CALIBRATION_PATH.read_text(encoding="utf-8")
    sequences = [
        split_text(text).get_sequence(0)
        for text in ["", calibration_text, *calibration_text.splitlines()]
    ]
    # With one thread the rounding of sums, and thus the model ID, is independent of the core count.
    with threadpool_limits(1):
        model = build_encoder_model(
            description,
            Quantizer(checkpoint, description.arithmetic_version).quantize_model(sequences),
            head.labels,
            output_kind=head.output_kind,
            min_confidence_percent=min_confidence_percent,
            temporary_directory=temporary_directory,
        )
        expected_outputs = []
        for start in range(0, len(texts), SAMPLE_BATCH_SIZE):
            batch = [split_text(text).get_sequence(0) for text in texts[start:][:SAMPLE_BATCH_SIZE]]
            expected_outputs += FloatPass(checkpoint, batch).compute_outputs()
    if not texts:
        return ImportResult(model, [])
    engine = Engine(model, cache=SegmentCache(0), temporary_directory=temporary_directory)
    outputs = engine.compute_outputs([ModelInput(text, query) for text in texts])
    agreements = [
        _measure_agreement(model.manifest, split_text(text), output, expected)
        for text, output, expected in zip(texts, outputs, expected_outputs, strict=True)
    ]
    return ImportResult(model, agreements)


def _measure_agreement(
    manifest: ModelManifest, windows: Windows, output: Output, expected: Tensor
) -> float:
    if manifest.is_embedding:
        return float(expected @ output.embedding)
    if manifest.is_classifier:
        return float(output.label == manifest.labels[expected.argmax()])
    if output.score is not None:
        return abs(output.score - float(expected[0]))
    logits = np.rint(expected * 2**LOGIT_FRACTION_BITS).astype(">i4").tobytes()
    combiner = create_combiner(manifest, windows)
    data = combiner.encode_result(combiner.add_window(b"", 0, logits))
    spans, expected_spans = (
        [(span.start, span.end, span.label) for span in item.spans or ()]
        for item in (output, build_output(manifest, data, ""))
    )
    return float(spans == expected_spans)

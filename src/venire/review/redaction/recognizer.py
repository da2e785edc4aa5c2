"""Entity recognition on this machine, with a BERT tagger that ignores case.

It runs in the integer kernel. journal/redaction.md compares it with other recognizers.
"""

import json
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from itertools import chain
from pathlib import Path
from typing import Final

import huggingface_hub
import numpy as np
from tokenizers import BertWordPieceTokenizer

from venire.client.workers import count_usable_cores
from venire.conda import get_cache_directory
from venire.model.hub import limit_hub_timeout
from venire.model.transformer.architecture import MAX_TOKEN_COUNT
from venire.model.transformer.packed_file import load_packed_encoder
from venire.model.transformer.stacks import MAX_STACK_TOKEN_COUNT, StackRunner
from venire.model.transformer.weights import EncoderWeights
from venire.model.transformer.windows import TokenSequence
from venire.review.errors import RecognizerError

# MIT license. With a commit as the revision, a cached file is used without any request.
MODEL_NAME: Final = "dslim/bert-base-NER-uncased"
MODEL_REVISION: Final = "301540b48433e31000058882c971ddd7bc726547"
# From the config.json of that revision.
_LABELS: Final = ("O", "B-MISC", "I-MISC", "B-PER", "I-PER", "B-ORG", "I-ORG", "B-LOC", "I-LOC")
_CONFIG: Final = {
    "model_type": "bert",
    "architectures": ["BertForTokenClassification"],
    "id2label": dict(enumerate(_LABELS)),
    "hidden_act": "gelu",
    "hidden_size": 768,
    "intermediate_size": 3072,
    "num_attention_heads": 12,
    "num_hidden_layers": 12,
    "max_position_embeddings": MAX_TOKEN_COUNT,
}
_THREAD_COUNT: Final = min(8, count_usable_cores())


def tag_entities(texts: Sequence[str]) -> list[dict[int, str]]:
    """Return for each text the label (PER, ORG, LOC or MISC) of each entity token, by its offset.

    A text's result depends neither on the other texts nor on the core count.
    """
    if not texts:
        return []
    tokenizer, runner = _load_model()
    encodings = [tokenizer.encode(text) for text in texts]
    sequences = [TokenSequence(encoding.ids) for encoding in encodings]
    run_stack = partial(runner.run_sequences, runner.block_table, has_head=True)
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        outputs = executor.map(run_stack, runner.split_sources(sequences, MAX_STACK_TOKEN_COUNT))
        return [
            {
                start: _LABELS[index][2:]
                for (start, end), index in zip(encoding.offsets, _select_labels(data), strict=True)
                if index and start < end
            }
            for encoding, data in zip(encodings, chain.from_iterable(outputs), strict=True)
        ]


def _select_labels(logits: bytes) -> list[int]:
    return list(np.frombuffer(logits, ">i4").reshape(-1, len(_LABELS)).argmax(axis=1))


def _download_file(name: str) -> str:
    # Even for a cached file, `hf_hub_download` can contact the hub to build its user agent.
    path = huggingface_hub.try_to_load_from_cache(MODEL_NAME, name, revision=MODEL_REVISION)
    if isinstance(path, str):
        return path
    return huggingface_hub.hf_hub_download(MODEL_NAME, name, revision=MODEL_REVISION)


def _import_weights() -> EncoderWeights:
    from venire.model.importing.importer import import_checkpoint

    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        for name in ("vocab.txt", "model.safetensors"):
            (directory / name).symlink_to(Path(_download_file(name)).absolute())
        (directory / "config.json").write_text(json.dumps(_CONFIG))
        weights = import_checkpoint(directory).model.weights
    assert isinstance(weights, EncoderWeights)
    return weights


@cache
def _load_model() -> tuple[BertWordPieceTokenizer, StackRunner]:
    limit_hub_timeout()
    try:
        tokenizer = BertWordPieceTokenizer.from_file(_download_file("vocab.txt"))
        tokenizer.enable_truncation(MAX_TOKEN_COUNT)
        name = f"recognizer-{MODEL_REVISION[:8]}"
        return tokenizer, load_packed_encoder(get_cache_directory(), name, _import_weights)
    # The errors of these libraries and of the HTTP client have no common base class.
    except Exception as error:
        raise RecognizerError(
            f"redaction needs the model {MODEL_NAME} (440 MB), and converts it once to a file in "
            f"{get_cache_directory()}. Without Internet access, copy the model from another "
            f"machine to {huggingface_hub.constants.HF_HUB_CACHE}. "
            f"Its download, conversion or reading failed: {error}"
        ) from error

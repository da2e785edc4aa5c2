"""Entity recognition on this machine, with a BERT tagger that ignores case.

journal/redaction.md compares it with other recognizers.
"""

import json
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Final, TypeAlias

import huggingface_hub
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits
from tokenizers import BertWordPieceTokenizer

from venire.client.workers import count_usable_cores
from venire.model.hub import limit_hub_timeout
from venire.review.errors import RecognizerError

Tensor: TypeAlias = NDArray[np.float32]

# MIT license. With a commit as the revision, a cached file is used without any request.
MODEL_NAME: Final = "dslim/bert-base-NER-uncased"
MODEL_REVISION: Final = "301540b48433e31000058882c971ddd7bc726547"
# From the config.json of that revision, without the prefixes B- and I-.
_LABELS: Final = (None, "MISC", "MISC", "PER", "PER", "ORG", "ORG", "LOC", "LOC")
_LAYER_COUNT: Final = 12
_HEAD_COUNT: Final = 12
_MAX_TOKEN_COUNT: Final = 512
_NORM_EPSILON: Final = 1e-12
# A larger batch makes a more efficient matrix product, and more batches keep the threads busy.
_BATCH_TOKEN_COUNT_RANGE: Final = (256, 1024)
_BATCH_COUNT: Final = 16
_THREAD_COUNT: Final = min(8, count_usable_cores())
# The limit on the threads of BLAS applies to the whole process.
_LOCK: Final = threading.Lock()


def tag_entities(texts: Sequence[str]) -> list[dict[int, str]]:
    """Return for each text the label (PER, ORG, LOC or MISC) of each entity token, by its offset.

    A batch depends only on `texts` and runs on one thread, so the core count changes no result.
    """
    if not texts:
        return []
    with _LOCK, threadpool_limits(1), ThreadPoolExecutor(_THREAD_COUNT) as executor:
        tokenizer, model = _load_model()
        encodings = [tokenizer.encode(text) for text in texts]
        batches = _split_batches([encoding.ids for encoding in encodings])
        labels = (label for batch in executor.map(model.predict_labels, batches) for label in batch)
        return [
            {
                start: label
                for (start, end), label in zip(encoding.offsets, labels, strict=False)
                if label and start < end
            }
            for encoding in encodings
        ]


def _split_batches(sequences: list[list[int]]) -> Iterator[list[list[int]]]:
    token_count = np.clip(sum(map(len, sequences)) // _BATCH_COUNT, *_BATCH_TOKEN_COUNT_RANGE)
    batch = []
    for sequence in sequences:
        batch.append(sequence)
        if sum(map(len, batch)) >= token_count:
            yield batch
            batch = []
    if batch:
        yield batch


class _Tagger:
    def __init__(self, tensors: dict[str, Tensor]) -> None:
        self._tensors = {name.removeprefix("bert."): value for name, value in tensors.items()}

    def predict_labels(self, sequences: list[list[int]]) -> list[str | None]:
        """Return the label of every token of `sequences`, in order."""
        lengths = list(map(len, sequences))
        state = self._normalize_rows(
            "embeddings",
            self._tensors["embeddings.word_embeddings.weight"][np.concatenate(sequences)]
            + self._tensors["embeddings.position_embeddings.weight"][
                np.concatenate(list(map(np.arange, lengths)))
            ]
            + self._tensors["embeddings.token_type_embeddings.weight"][0],
        )
        for layer in (f"encoder.layer.{index}" for index in range(_LAYER_COUNT)):
            parts = [
                self._apply_linear(f"{layer}.attention.self.{name}", state)
                for name in ("query", "key", "value")
            ]
            sequence_parts = np.split(np.stack(parts), np.cumsum(lengths[:-1], dtype=int), axis=1)
            context = np.concatenate(list(map(_attend_tokens, sequence_parts)))
            state = self._add_residual(f"{layer}.attention.output", context, state)
            inner = self._apply_linear(f"{layer}.intermediate.dense", state)
            # GELU's tanh form, which is several times faster than the exact one in NumPy.
            inner *= 0.5 + 0.5 * np.tanh(inner * (0.7978846 + 0.0356774 * inner * inner))
            state = self._add_residual(f"{layer}.output", inner, state)
        return [_LABELS[index] for index in self._apply_linear("classifier", state).argmax(axis=1)]

    def _add_residual(self, name: str, values: Tensor, state: Tensor) -> Tensor:
        return self._normalize_rows(name, state + self._apply_linear(f"{name}.dense", values))

    def _apply_linear(self, name: str, values: Tensor) -> Tensor:
        # OpenBLAS is faster with the weights as its first operand.
        product: Tensor = (self._tensors[f"{name}.weight"] @ values.T).T
        product += self._tensors[f"{name}.bias"]
        return product

    def _normalize_rows(self, name: str, values: Tensor) -> Tensor:
        gains, bias = (self._tensors[f"{name}.LayerNorm.{part}"] for part in ("weight", "bias"))
        scales = gains / np.sqrt(values.var(axis=1, keepdims=True) + _NORM_EPSILON)
        return np.asarray((values - values.mean(axis=1, keepdims=True)) * scales + bias)


def _attend_tokens(parts: Tensor) -> Tensor:
    """`parts` holds one sequence's queries, keys and values."""
    queries, keys, values = parts.reshape(*parts.shape[:2], _HEAD_COUNT, -1).swapaxes(1, 2)
    weights = queries @ keys.mT * queries.shape[-1] ** -0.5
    weights = np.exp(weights - weights.max(axis=2, keepdims=True))
    weights /= weights.sum(axis=2, keepdims=True)
    return np.asarray((weights @ values).swapaxes(0, 1).reshape(parts.shape[1:]))


def _map_tensors(path: str) -> dict[str, Tensor]:
    """Map a safetensors file, which its library would copy into each process of a review."""
    content = np.asarray(np.memmap(path, mode="r"))
    header_end = 8 + int.from_bytes(content[:8].tobytes(), "little")
    data = content[header_end:]
    return {
        name: data[slice(*entry["data_offsets"])].view("<f4").reshape(entry["shape"])
        for name, entry in json.loads(content[8:header_end].tobytes()).items()
        if entry.get("dtype") == "F32"
    }


@cache
def _load_model() -> tuple[BertWordPieceTokenizer, _Tagger]:
    limit_hub_timeout()
    try:
        vocabulary_path, weights_path = (
            huggingface_hub.hf_hub_download(MODEL_NAME, name, revision=MODEL_REVISION)
            for name in ("vocab.txt", "model.safetensors")
        )
        tokenizer = BertWordPieceTokenizer.from_file(vocabulary_path)
        tokenizer.enable_truncation(_MAX_TOKEN_COUNT)
        return tokenizer, _Tagger(_map_tensors(weights_path))
    # The errors of these libraries and of the HTTP client have no common base class.
    except Exception as error:
        raise RecognizerError(
            f"redaction needs the model {MODEL_NAME} (440 MB). Without Internet access, copy it "
            f"from another machine to {huggingface_hub.constants.HF_HUB_CACHE}. "
            f"Its download or reading failed: {error}"
        ) from error

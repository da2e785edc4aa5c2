"""Reading of a checkpoint's configuration and float weights. No code of the checkpoint runs."""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import Final, NamedTuple, get_args

import huggingface_hub
import ml_dtypes  # noqa: F401  Registers bfloat16 with NumPy.
import msgspec
import numpy as np
import safetensors

from venire.model.hub import limit_hub_timeout
from venire.model.importing.options import CheckpointError as CheckpointError
from venire.model.importing.options import (
    ModelSettings,
    UnsupportedModelError,
    read_model_settings,
    read_sentence_settings,
)
from venire.model.importing.tokenizer import PairFormat
from venire.model.tensors import Tensor
from venire.model.transformer.architecture import WIDTH_MULTIPLE, EncoderConfig, HeadKind
from venire.protocol.manifest import OutputKind, PlainOutputKind

WORDS_NAME: Final = "word_embeddings.weight"
ATTENTION_PARTS: Final = ("query", "key", "value")
# MPNet's buckets of the distance between two tokens, in each direction. The first 8 hold one
# distance each, and from then on two buckets double the distance.
BUCKET_STARTS: Final = (*range(8), 8, 12, 16, 23, 32, 46, 64, 91)
# Each pattern is replaced in order, which gives the tensors of all families the same names.
NAME_REPLACEMENTS: Final = {
    r"^(bert|distilbert|roberta|mpnet)\.": "",
    r"^(encoder|transformer)\.layer\.|^embeddings\.(?=\w+_embeddings)": "",
    r"attention\.(self\.query|q_lin|attn\.q)": "query",
    r"attention\.(self\.key|k_lin|attn\.k)": "key",
    r"attention\.(self\.value|v_lin|attn\.v)": "value",
    r"attention\.(output\.dense|out_lin|attn\.o)": "attention_project",
    r"attention\.(output\.)?LayerNorm|sa_layer_norm": "attention_norm",
    r"intermediate\.dense|ffn\.lin1": "hidden",
    r"output\.dense|ffn\.lin2": "hidden_project",
    r"output\.LayerNorm|output_layer_norm": "hidden_norm",
    r"pre_classifier|classifier\.dense": "pre_classifier",
    r"classifier\.out_proj": "classifier",
    r"gamma$": "weight",
    r"beta$": "bias",
}


class Affine(NamedTuple):
    # A matrix [input, output], or a LayerNorm's gains.
    weights: Tensor
    bias: Tensor


class Block(NamedTuple):
    expand: Affine
    project: Affine
    norm: Affine


class TensorFiles:
    """Reads float32 tensors on demand. A file is mapped only during a read, to bound the memory."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._locations: dict[str, tuple[Path, str, tuple[int, ...]]] = {}
        paths = list(directory.glob("model.safetensors")) or directory.glob("model-*.safetensors")
        for path in paths:
            try:
                with safetensors.safe_open(path, "numpy") as file:
                    shapes = {key: file.get_slice(key).get_shape() for key in file.offset_keys()}
            except safetensors.SafetensorError as error:
                raise CheckpointError(
                    f"{path} is not a complete safetensors file: {error}"
                ) from error
            for key, shape in shapes.items():
                name = key
                for pattern, replacement in NAME_REPLACEMENTS.items():
                    name = re.sub(pattern, replacement, name)
                if name in self._locations:
                    raise CheckpointError(f"{directory} has two tensors for {name}")
                self._locations[name] = path, key, tuple(shape)
        if not self._locations:
            raise UnsupportedModelError("no model.safetensors")

    def get_shape(self, name: str, *expected_shape: int | None) -> tuple[int, ...]:
        """None in `expected_shape` accepts any size."""
        if name not in self._locations:
            raise CheckpointError(f"{self._directory} lacks the tensor {name}")
        shape = self._locations[name][2]
        if len(shape) != len(expected_shape) or any(
            size != (expected or max(size, 1))
            for size, expected in zip(shape, expected_shape, strict=True)
        ):
            raise CheckpointError(f"tensor {name} has the shape {shape}, expected {expected_shape}")
        return shape

    def read_tensor(self, name: str, *shape: int | None) -> Tensor:
        return self.read_rows(name, [slice(0, self.get_shape(name, *shape)[0])])

    def read_rows(self, name: str, row_slices: Iterable[slice]) -> Tensor:
        path, key, _ = self._locations[name]
        with safetensors.safe_open(path, "numpy") as file:
            source = file.get_slice(key)
            tensor = np.concatenate([source[rows] for rows in row_slices])
        tensor = tensor.astype(np.float32, copy=False)
        if not np.isfinite(tensor).all():
            raise CheckpointError(f"tensor {name} has a value that is not finite")
        return tensor

    def read_affine(self, name: str, *shape: int | None) -> Affine:
        weights = self.read_tensor(f"{name}.weight", *reversed(shape))
        return Affine(weights.T, self.read_tensor(f"{name}.bias", len(weights)))


class Head(NamedTuple):
    kind: HeadKind
    output_kind: OutputKind
    # None for an embedding, a classifier of tokens, or a pooler and its classifier.
    layers: list[Affine]
    labels: list[str]


class Checkpoint(NamedTuple):
    config: EncoderConfig
    head: Head
    norm_epsilon: float
    files: TensorFiles
    word_count: int
    # These include the embedding of the first token type.
    positions: Tensor
    # What the second text of a pair adds to them.
    second_type: Tensor
    # Attention's bias [head, distance], as in a model file.
    position_bias: Tensor | None
    embedding_norm: Affine

    def read_words(self, row_slices: Iterable[slice]) -> Tensor:
        return self.files.read_rows(WORDS_NAME, row_slices)

    def read_block(self, block_index: int) -> Block:
        read_affine, width = self.files.read_affine, self.config.channel_count
        layer_index, inner_width = block_index // 2, width
        if block_index % 2:
            name, inner_width = f"{layer_index}.hidden", self.config.hidden_channel_count
            expand = read_affine(name, width, inner_width)
        else:
            name = f"{layer_index}.attention"
            parts = [read_affine(f"{layer_index}.{part}", width, width) for part in ATTENTION_PARTS]
            expand = Affine(*map(np.hstack, zip(*parts, strict=True)))
        project = read_affine(f"{name}_project", inner_width, width)
        return Block(expand, project, read_affine(f"{name}_norm", width))


def locate_checkpoint(source: str) -> Path:
    """Return the directory `source`, or download the Hugging Face model of that name."""
    if Path(source).is_dir():
        return Path(source)

    def download_files(*patterns: str) -> Path:
        limit_hub_timeout()
        try:
            return Path(huggingface_hub.snapshot_download(source, allow_patterns=list(patterns)))
        # The errors of the library and of its HTTP client have no common base class.
        except Exception as error:
            raise CheckpointError(
                f"{source!r} is not a directory, and its download from Hugging Face failed: {error}"
            ) from error

    # An unsupported model is refused before its weights are downloaded.
    read_model_settings(download_files("config.json"))
    return download_files(
        "*config.json",
        "config_sentence_transformers.json",
        "special_tokens_map.json",
        "modules.json",
        "tokenizer.json",
        "added_tokens.json",
        "vocab.txt",
        "vocab.json",
        "merges.txt",
        "model*.safetensors",
    )


def read_checkpoint(
    directory: Path, *, max_token_count: int, pair_format: PairFormat, has_windows: bool
) -> Checkpoint:
    """The output kinds that need windows get them regardless of `has_windows`."""
    settings = read_model_settings(directory)
    files = TensorFiles(directory)
    word_count, width = files.get_shape(WORDS_NAME, None, None)
    is_distilbert, is_mpnet = settings.model_type == "distilbert", settings.model_type == "mpnet"
    types = np.zeros((1, width), np.float32)
    if not (is_distilbert or is_mpnet):
        types = files.read_tensor("token_type_embeddings.weight", None, width)
    second_type = types[min(pair_format.second_type_id, len(types) - 1)] - types[0]
    positions = files.read_tensor("position_embeddings.weight", None, width)
    positions = positions[settings.get_first_position() :][:max_token_count] + types[0]

    head = _read_head(directory, files, settings, width)
    has_windows = has_windows or head.output_kind not in get_args(PlainOutputKind)
    if has_windows and not pair_format.separator_count:
        raise UnsupportedModelError("a tokenizer that joins a pair of texts in an unusual way")
    head_count = settings.n_heads if is_distilbert else settings.num_attention_heads
    if head_count < 1 or width % head_count:
        raise CheckpointError(f"{head_count=} does not divide the hidden size {width}")
    fields = {
        "layer_count": settings.n_layers if is_distilbert else settings.num_hidden_layers,
        "channel_count": width,
        "head_count": head_count,
        "head_channel_count": width // head_count,
        "hidden_channel_count": files.get_shape("0.hidden.bias", None)[0],
        "max_token_count": len(positions),
        "head_kind": head.kind,
        "label_count": len(head.labels),
        "has_position_bias": is_mpnet,
        "separator_count": pair_format.separator_count if has_windows else 0,
    }
    try:
        config = msgspec.convert(fields, EncoderConfig)
    except msgspec.ValidationError as error:
        raise CheckpointError(f"the model exceeds a size limit: {error}") from error
    norm, epsilon = files.read_affine("embeddings.LayerNorm", width), settings.layer_norm_eps
    bias = _read_position_bias(files, config) if is_mpnet else None
    return Checkpoint(config, head, epsilon, files, word_count, positions, second_type, bias, norm)


def _read_head(directory: Path, files: TensorFiles, settings: ModelSettings, width: int) -> Head:
    pooling, task = read_sentence_settings(directory).head_kind, settings.get_task()
    if task == "ForQuestionAnswering" and not pooling:
        return Head(
            "tokens", "answer", [files.read_affine("qa_outputs", width, 2)], ["start", "end"]
        )
    if pooling or not task.endswith("Classification"):
        return Head(pooling or "mean_embedding", "embedding", [], [])
    classifier = files.read_affine("classifier", width, None)
    labels = [
        settings.id2label.get(index, f"LABEL_{index}") for index in range(len(classifier.bias))
    ]
    if task == "ForTokenClassification":
        if len(labels) < 2 or any(re.match("[ELSU]-", label) for label in labels):
            raise UnsupportedModelError(f"the token labels {labels!r:.80} instead of B-, I- and O")
        return Head("tokens", "entities", [classifier], labels)
    if settings.problem_type == "regression":
        raise UnsupportedModelError("a regression head")
    pooler_name = "pooler.dense" if settings.model_type == "bert" else "pre_classifier"
    layers = [files.read_affine(pooler_name, width, width), classifier]
    kind: HeadKind = "relu" if settings.model_type == "distilbert" else "tanh"
    if len(labels) == 1:
        return Head(kind, "ranking", layers, ["score"])
    is_multi_label = settings.problem_type == "multi_label_classification"
    return Head(kind, "sigmoid" if is_multi_label else "softmax", layers, labels)


def _read_position_bias(files: TensorFiles, config: EncoderConfig) -> Tensor:
    name, bucket_count = "encoder.relative_attention_bias.weight", len(BUCKET_STARTS)
    table = files.read_tensor(name, 2 * bucket_count, config.head_count)
    distances = np.arange(1 - config.max_token_count, 1 + config.max_token_count + WIDTH_MULTIPLE)
    buckets = np.searchsorted(BUCKET_STARTS, np.abs(distances), side="right") - 1
    return np.asarray(table[buckets + bucket_count * (distances > 0)].T)

"""Reading of a checkpoint's configuration and float weights. No code of the checkpoint runs."""

import re
from pathlib import Path
from typing import Final, NamedTuple

import huggingface_hub
import ml_dtypes  # noqa: F401  Registers bfloat16 with NumPy.
import msgspec
import numpy as np
import safetensors.numpy

from venire.model.importing.options import CheckpointError as CheckpointError
from venire.model.importing.options import (
    UnsupportedModelError,
    read_model_settings,
    read_sentence_settings,
)
from venire.model.tensors import Tensor
from venire.model.transformer.architecture import EncoderConfig, HeadKind
from venire.protocol.manifest import OutputKind

# Each pattern is replaced in order, which gives BERT's and DistilBERT's tensors the same names.
NAME_REPLACEMENTS: Final = {
    r"^(bert|distilbert)\.": "",
    r"^(encoder|transformer)\.layer\.|^embeddings\.(?=\w+_embeddings)": "",
    r"attention\.(self\.query|q_lin)": "query",
    r"attention\.(self\.key|k_lin)": "key",
    r"attention\.(self\.value|v_lin)": "value",
    r"attention\.(output\.dense|out_lin)": "attention_project",
    r"attention\.output\.LayerNorm|sa_layer_norm": "attention_norm",
    r"intermediate\.dense|ffn\.lin1": "hidden",
    r"output\.dense|ffn\.lin2": "hidden_project",
    r"output\.LayerNorm|output_layer_norm": "hidden_norm",
    r"pooler\.dense|pre_classifier": "pooler",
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


class Checkpoint(NamedTuple):
    config: EncoderConfig
    labels: list[str]
    output_kind: OutputKind
    norm_epsilon: float
    words: Tensor
    # These include the embedding of the first token type.
    positions: Tensor
    embedding_norm: Affine
    blocks: list[Block]
    # A classifier's pooler and output layer.
    head: list[Affine]


def locate_checkpoint(source: str) -> Path:
    """Return the directory `source`, or download the Hugging Face model of that name."""
    if Path(source).is_dir():
        return Path(source)

    def download_files(*patterns: str) -> Path:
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
        "model*.safetensors",
    )


def read_checkpoint(directory: Path, *, max_token_count: int) -> Checkpoint:
    settings = read_model_settings(directory)
    pooling = read_sentence_settings(directory).head_kind
    tensors = _read_tensors(directory)

    def get_tensor(name: str, *shape: int | None) -> Tensor:
        """None in `shape` accepts any size."""
        if (tensor := tensors.get(name)) is None:
            raise CheckpointError(f"{directory} lacks the tensor {name}")
        if tensor.ndim != len(shape) or any(
            size != (expected or max(size, 1))
            for size, expected in zip(tensor.shape, shape, strict=True)
        ):
            raise CheckpointError(f"tensor {name} has the shape {tensor.shape}, expected {shape}")
        tensor = tensor.astype(np.float32, copy=False)
        if not np.isfinite(tensor).all():
            raise CheckpointError(f"tensor {name} has a value that is not finite")
        return tensor

    def get_affine(name: str, *shape: int | None) -> Affine:
        weights = get_tensor(f"{name}.weight", *reversed(shape))
        return Affine(weights.T, get_tensor(f"{name}.bias", len(weights)))

    words = get_tensor("word_embeddings.weight", None, None)
    width = words.shape[1]
    hidden_width = len(get_tensor("0.hidden.bias", None))
    is_bert = settings.model_type == "bert"
    positions = get_tensor("position_embeddings.weight", None, width)[:max_token_count]
    if is_bert:
        positions = positions + get_tensor("token_type_embeddings.weight", None, width)[0]
    blocks = []
    for index in range(settings.num_hidden_layers if is_bert else settings.n_layers):
        parts = [get_affine(f"{index}.{name}", width, width) for name in ("query", "key", "value")]
        for name, expand, inner_width in (
            ("attention", Affine(*map(np.hstack, zip(*parts, strict=True))), width),
            ("hidden", get_affine(f"{index}.hidden", width, hidden_width), hidden_width),
        ):
            project = get_affine(f"{index}.{name}_project", inner_width, width)
            blocks.append(Block(expand, project, get_affine(f"{index}.{name}_norm", width)))

    head, labels = [], []
    output_kind: OutputKind = "embedding"
    head_kind: HeadKind
    if not pooling and settings.get_task() == "ForSequenceClassification":
        head = [get_affine("pooler", width, width), get_affine("classifier", width, None)]
        labels = [
            settings.id2label.get(index, f"LABEL_{index}") for index in range(len(head[1].bias))
        ]
        if len(labels) == 1 or settings.problem_type == "regression":
            raise UnsupportedModelError("a regression or ranking head")
        head_kind = "tanh" if is_bert else "relu"
        is_multi_label = settings.problem_type == "multi_label_classification"
        output_kind = "sigmoid" if is_multi_label else "softmax"
    else:
        head_kind = pooling or "mean_embedding"
    head_count = settings.num_attention_heads if is_bert else settings.n_heads
    if head_count < 1 or width % head_count:
        raise CheckpointError(f"{head_count=} does not divide the hidden size {width}")
    fields = {
        "layer_count": len(blocks) // 2,
        "channel_count": width,
        "head_count": head_count,
        "head_channel_count": width // head_count,
        "hidden_channel_count": hidden_width,
        "max_token_count": len(positions),
        "head_kind": head_kind,
        "label_count": len(labels),
    }
    try:
        config = msgspec.convert(fields, EncoderConfig)
    except msgspec.ValidationError as error:
        raise CheckpointError(f"the model exceeds a size limit: {error}") from error
    norm = get_affine("embeddings.LayerNorm", width)
    return Checkpoint(
        config, labels, output_kind, settings.layer_norm_eps, words, positions, norm, blocks, head
    )


def _read_tensors(directory: Path) -> dict[str, Tensor]:
    paths = list(directory.glob("model.safetensors")) or directory.glob("model-*.safetensors")
    tensors = {}
    for path in paths:
        try:
            file_tensors = safetensors.numpy.load_file(path)
        except safetensors.SafetensorError as error:
            raise CheckpointError(f"{path} is not a complete safetensors file: {error}") from error
        for name, tensor in file_tensors.items():
            for pattern, replacement in NAME_REPLACEMENTS.items():
                name = re.sub(pattern, replacement, name)
            tensors[name] = tensor
    if not tensors:
        raise UnsupportedModelError("no model.safetensors")
    return tensors

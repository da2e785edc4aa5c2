"""A model's weights and its file format.

A file is `FILE_HEADER` (magic, format version, manifest size), the manifest as JSON, and the
tensors in the order of `describe_tensors`, row-major and little-endian.
"""

import math
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from venire.errors import VenireError
from venire.model.architecture import ACTIVATION_SIZE_BYTES as ACTIVATION_SIZE_BYTES
from venire.model.architecture import (
    ARCHITECTURE,
    ARITHMETIC_VERSION,
    BUCKET_COUNT,
    CHANNEL_COUNT,
    HIDDEN_CHANNEL_COUNT,
    LAYER_COUNT,
    MAX_BIAS_MAGNITUDE,
    TOKEN_COUNT,
)
from venire.protocol.manifest import ModelManifest

DEFAULT_MODEL_PATH: Final = Path(__file__).with_name("clauses.model")
# The tensors take 8.2 MB with the maximum of 256 labels.
MAX_MODEL_SIZE_BYTES: Final = 10_000_000

FILE_MAGIC: Final = b"VENIREMD"
FILE_FORMAT_VERSION: Final = 1
FILE_HEADER: Final = struct.Struct(">8sII")

WEIGHT_DTYPE: Final = np.dtype("i1")
BIAS_DTYPE: Final = np.dtype("<i4")


class InvalidModelError(VenireError):
    """The bytes are not a model that this version can run."""


class Weights(NamedTuple):
    """Each matrix is indexed [input, output]."""

    embeddings: NDArray[np.int8]
    token_weights: NDArray[np.int8]
    token_bias: NDArray[np.int32]
    expand_weights: NDArray[np.int8]
    expand_bias: NDArray[np.int32]
    project_weights: NDArray[np.int8]
    project_bias: NDArray[np.int32]
    head_weights: NDArray[np.int8]
    head_bias: NDArray[np.int32]


class TensorFormat(NamedTuple):
    dtype: np.dtype[Any]
    shape: tuple[int, ...]


@dataclass(frozen=True, eq=False)
class Model:
    """A validated model. Create one with `decode_model`, `load_model` or `build_model`."""

    manifest: ModelManifest
    model_id: bytes
    weights: Weights


def describe_tensors(label_count: int) -> dict[str, TensorFormat]:
    """Return the format of each field of `Weights`, in file order."""
    formats = {"embeddings": TensorFormat(WEIGHT_DTYPE, (BUCKET_COUNT, CHANNEL_COUNT))}
    for name, shape in (
        ("token", (LAYER_COUNT, TOKEN_COUNT, TOKEN_COUNT)),
        ("expand", (LAYER_COUNT, CHANNEL_COUNT, HIDDEN_CHANNEL_COUNT)),
        ("project", (LAYER_COUNT, HIDDEN_CHANNEL_COUNT, CHANNEL_COUNT)),
        ("head", (CHANNEL_COUNT, label_count)),
    ):
        formats[f"{name}_weights"] = TensorFormat(WEIGHT_DTYPE, shape)
        formats[f"{name}_bias"] = TensorFormat(BIAS_DTYPE, shape[:-2] + shape[-1:])
    return formats


def encode_model(model: Model) -> bytes:
    return _encode_file(model.manifest, _encode_tensors(model.weights))


def build_model(weights: Weights, labels: Sequence[str]) -> Model:
    """Return the model of `weights` and `labels`, validated exactly as a file would be."""
    for name, expected_format in describe_tensors(len(labels)).items():
        tensor = getattr(weights, name)
        if (actual_format := TensorFormat(tensor.dtype, tensor.shape)) != expected_format:
            raise ValueError(f"{name} has {actual_format}, expected {expected_format}")
    tensor_data = _encode_tensors(weights)
    manifest = ModelManifest(
        arithmetic_version=ARITHMETIC_VERSION,
        architecture=ARCHITECTURE,
        weights_hash=sha256(tensor_data).digest(),
        labels=tuple(labels),
    )
    return decode_model(_encode_file(manifest, tensor_data))


def decode_model(data: bytes) -> Model:
    """Validate untrusted `data`. The tensors of the result are read-only views of it.

    A caller that requested a specific model must compare `model_id` itself.
    """
    if len(data) > MAX_MODEL_SIZE_BYTES:
        raise InvalidModelError(f"model file exceeds the limit of {MAX_MODEL_SIZE_BYTES} bytes")
    if len(data) < FILE_HEADER.size or not data.startswith(FILE_MAGIC):
        raise InvalidModelError(f"not a model file: expected a header that starts {FILE_MAGIC!r}")
    _, format_version, manifest_size = FILE_HEADER.unpack_from(data)
    if format_version != FILE_FORMAT_VERSION:
        raise InvalidModelError(f"model file has {format_version=}, expected {FILE_FORMAT_VERSION}")
    body = memoryview(data)[FILE_HEADER.size :]
    manifest = _decode_manifest(body[:manifest_size])
    weights = _decode_tensors(body[manifest_size:], manifest)
    return Model(manifest, manifest.compute_model_id(), weights)


def get_model_path(model_directory: Path, model_id: bytes) -> Path:
    return model_directory / f"{model_id.hex()}.model"


def load_model(path: Path = DEFAULT_MODEL_PATH) -> Model:
    with path.open("rb") as file:
        data = file.read(MAX_MODEL_SIZE_BYTES + 1)
    try:
        return decode_model(data)
    except InvalidModelError as error:
        raise InvalidModelError(f"{path}: {error}") from error


def _encode_tensors(weights: Weights) -> bytes:
    return b"".join(tensor.tobytes() for tensor in weights)


def _encode_file(manifest: ModelManifest, tensor_data: bytes) -> bytes:
    manifest_data = msgspec.json.encode(manifest)
    header = FILE_HEADER.pack(FILE_MAGIC, FILE_FORMAT_VERSION, len(manifest_data))
    return header + manifest_data + tensor_data


def _decode_manifest(data: memoryview) -> ModelManifest:
    try:
        manifest = msgspec.json.decode(data, type=ModelManifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidModelError(f"invalid model manifest: {error}") from error
    if (manifest.arithmetic_version, manifest.architecture) != (ARITHMETIC_VERSION, ARCHITECTURE):
        raise InvalidModelError(
            f"model has arithmetic_version={manifest.arithmetic_version} and "
            f"architecture={manifest.architecture!r:.80}, "
            f"expected {ARITHMETIC_VERSION} and {ARCHITECTURE!r}"
        )
    if len(set(manifest.labels) - {""}) != len(manifest.labels):
        raise InvalidModelError("model manifest has an empty or duplicate label")
    return manifest


def _decode_tensors(data: memoryview, manifest: ModelManifest) -> Weights:
    formats = describe_tensors(len(manifest.labels))
    expected_size = sum(dtype.itemsize * math.prod(shape) for dtype, shape in formats.values())
    if len(data) != expected_size:
        raise InvalidModelError(f"model has {len(data)} bytes of weights, expected {expected_size}")
    if sha256(data).digest() != manifest.weights_hash:
        raise InvalidModelError("model weights do not match the manifest's weights_hash")
    tensors = {}
    offset = 0
    for name, (dtype, shape) in formats.items():
        tensor = np.frombuffer(data, dtype, math.prod(shape), offset).reshape(shape)
        offset += tensor.nbytes
        if dtype == BIAS_DTYPE and np.abs(tensor.astype(np.int64)).max() > MAX_BIAS_MAGNITUDE:
            raise InvalidModelError(f"model {name} exceeds the magnitude {MAX_BIAS_MAGNITUDE}")
        tensors[name] = tensor
    return Weights(**tensors)

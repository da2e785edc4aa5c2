"""A model's weights and its file format.

A file is `FILE_HEADER` (magic, format version, manifest size), the manifest as JSON, and the
weights. A mixer's are the tensors of `describe_tensors`; `transformer.weights` has an encoder's.
"""

import re
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from hashlib import sha256
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from venire.files import write_file_atomically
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
from venire.model.tensors import InvalidModelError as InvalidModelError
from venire.model.tensors import TensorFormat, decode_tensors, encode_tensors
from venire.model.transformer import architecture as encoder_architecture
from venire.model.transformer.weights import (
    EncoderWeights,
    compute_profile,
    decode_encoder_weights,
    encode_encoder_weights,
)
from venire.protocol.manifest import ModelManifest, OutputKind

DEFAULT_MODEL_PATH: Final = Path(__file__).with_name("clauses.model")
# BERT-large takes 336 MB.
MAX_MODEL_SIZE_BYTES: Final = 512 << 20

FILE_MAGIC: Final = b"VENIREMD"
FILE_FORMAT_VERSION: Final = 1
FILE_HEADER: Final = struct.Struct(">8sII")

WEIGHT_DTYPE: Final = np.dtype("i1")
BIAS_DTYPE: Final = np.dtype("<i4")


class Weights(NamedTuple):
    """A mixer's weights. Each matrix is indexed [input, output]."""

    embeddings: NDArray[np.int8]
    token_weights: NDArray[np.int8]
    token_bias: NDArray[np.int32]
    expand_weights: NDArray[np.int8]
    expand_bias: NDArray[np.int32]
    project_weights: NDArray[np.int8]
    project_bias: NDArray[np.int32]
    head_weights: NDArray[np.int8]
    head_bias: NDArray[np.int32]


@dataclass(frozen=True, eq=False)
class Model:
    """A validated model. Create one with `decode_model`, `load_model` or `build_model`."""

    manifest: ModelManifest
    model_id: bytes
    weights: Weights | EncoderWeights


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
        formats[f"{name}_bias"] = TensorFormat(
            BIAS_DTYPE, shape[:-2] + shape[-1:], MAX_BIAS_MAGNITUDE
        )
    return formats


def encode_model(model: Model) -> bytes:
    return _encode_file(model.manifest, _encode_weights(model.weights))


def build_model(weights: Weights, labels: Sequence[str]) -> Model:
    """Return the model of `weights` and `labels`, validated exactly as a file would be."""
    tensor_data = _encode_weights(weights)
    manifest = ModelManifest(
        arithmetic_version=ARITHMETIC_VERSION,
        architecture=ARCHITECTURE,
        weights_hash=sha256(tensor_data).digest(),
        labels=tuple(labels),
    )
    return decode_model(_encode_file(manifest, tensor_data))


def build_encoder_model(
    weights: EncoderWeights,
    labels: Sequence[str],
    *,
    output_kind: OutputKind,
    min_confidence_percent: int,
) -> Model:
    data = _encode_weights(weights)
    manifest = ModelManifest(
        arithmetic_version=encoder_architecture.ARITHMETIC_VERSION,
        architecture=encoder_architecture.ARCHITECTURE,
        weights_hash=sha256(data).digest(),
        labels=tuple(labels),
        profile=compute_profile(
            weights.config,
            data,
            output_kind=output_kind,
            min_confidence_percent=min_confidence_percent,
        ),
    )
    return decode_model(_encode_file(manifest, data))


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
    weights = _decode_weights(body[manifest_size:], manifest)
    return Model(manifest, manifest.compute_model_id(), weights)


def get_model_path(model_directory: Path, model_id: bytes) -> Path:
    return model_directory / f"{model_id.hex()}.model"


def install_model(model: Model, model_directory: Path) -> None:
    path = get_model_path(model_directory, model.model_id)
    write_file_atomically(path, encode_model(model), mode=0o644)


def derive_model_name(path: Path) -> str:
    """Return the file's stem in the form that a policy accepts as a name."""
    return "-".join(re.findall("[a-z0-9]+", path.stem.lower()))[:63] or "model"


def load_model(path: Path = DEFAULT_MODEL_PATH) -> Model:
    with path.open("rb") as file:
        data = file.read(MAX_MODEL_SIZE_BYTES + 1)
    try:
        return decode_model(data)
    except InvalidModelError as error:
        raise InvalidModelError(f"{path}: {error}") from error


@cache
def read_shipped_model_id() -> bytes:
    return load_model().model_id


def _encode_weights(weights: Weights | EncoderWeights) -> bytes:
    if isinstance(weights, EncoderWeights):
        return encode_encoder_weights(weights)
    return encode_tensors(weights._asdict(), describe_tensors(len(weights.head_bias)))


def _encode_file(manifest: ModelManifest, tensor_data: bytes) -> bytes:
    manifest_data = msgspec.json.encode(manifest)
    header = FILE_HEADER.pack(FILE_MAGIC, FILE_FORMAT_VERSION, len(manifest_data))
    return header + manifest_data + tensor_data


def _decode_manifest(data: memoryview) -> ModelManifest:
    try:
        manifest = msgspec.json.decode(data, type=ModelManifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidModelError(f"invalid model manifest: {error}") from error
    version, architecture = ARITHMETIC_VERSION, ARCHITECTURE
    if manifest.profile:
        version = encoder_architecture.ARITHMETIC_VERSION
        architecture = encoder_architecture.ARCHITECTURE
    if (manifest.arithmetic_version, manifest.architecture) != (version, architecture):
        raise InvalidModelError(
            f"model has arithmetic_version={manifest.arithmetic_version} and "
            f"architecture={manifest.architecture!r:.80}, "
            f"expected {version} and {architecture!r}"
        )
    if len(set(manifest.labels) - {""}) != len(manifest.labels):
        raise InvalidModelError("model manifest has an empty or duplicate label")
    return manifest


def _decode_weights(data: memoryview, manifest: ModelManifest) -> Weights | EncoderWeights:
    if sha256(data).digest() != manifest.weights_hash:
        raise InvalidModelError(
            f"the model's {len(data)} bytes of weights do not match its manifest's weights_hash"
        )
    weights: Weights | EncoderWeights
    if profile := manifest.profile:
        weights = decode_encoder_weights(data)
        expected_profile = compute_profile(
            weights.config,
            data,
            output_kind=profile.output_kind,
            min_confidence_percent=profile.min_confidence_percent,
        )
        if (profile, len(manifest.labels)) != (expected_profile, weights.config.label_count):
            raise InvalidModelError(
                f"model manifest does not describe its weights, which have "
                f"{weights.config.label_count} labels and {expected_profile}"
            )
    else:
        weights = Weights(**decode_tensors(data, describe_tensors(len(manifest.labels))))
    return weights

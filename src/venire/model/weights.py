"""A model's weights and its file format.

A file is `FILE_HEADER` (magic, format version, manifest size), the manifest as JSON, and the
weights. A mixer's are the tensors of `describe_tensors`; `transformer.weights` has an encoder's.
"""

import os
import re
import struct
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from hashlib import file_digest, sha256
from itertools import chain
from pathlib import Path
from typing import BinaryIO, Final, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from venire.files import write_file_atomically
from venire.model.architecture import ACTIVATION_SIZE_BYTES as ACTIVATION_SIZE_BYTES
from venire.model.architecture import (
    ARCHITECTURE,
    ARITHMETIC_VERSION,
    BUCKET_COUNT,
    CHANNEL_COUNT,
    EARLIER_ARITHMETIC_VERSION,
    HIDDEN_CHANNEL_COUNT,
    LAYER_COUNT,
    MAX_BIAS_MAGNITUDE,
    TOKEN_COUNT,
)
from venire.model.tensors import InvalidModelError as InvalidModelError
from venire.model.tensors import (
    StoredTensors,
    Tensor,
    TensorFormat,
    compute_tensors_size,
    write_tensors,
)
from venire.model.transformer import architecture as encoder_architecture
from venire.model.transformer.weights import (
    LENGTH_SIZE_BYTES,
    MAX_DESCRIPTION_SIZE_BYTES,
    Description,
    EncoderWeights,
    compute_profile,
    encode_description,
    read_description,
)
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.manifest import ModelManifest, OutputKind

DEFAULT_MODEL_PATH: Final = Path(__file__).with_name("clauses.model")
MAX_MODEL_SIZE_BYTES: Final = 8 << 30
MAX_MANIFEST_SIZE_BYTES: Final = 1 << 20

FILE_MAGIC: Final = b"VENIREMD"
FILE_FORMAT_VERSION: Final = 1
FILE_HEADER: Final = struct.Struct(">8sII")
MAX_OUTLINE_SIZE_BYTES: Final = (
    FILE_HEADER.size + MAX_MANIFEST_SIZE_BYTES + LENGTH_SIZE_BYTES + MAX_DESCRIPTION_SIZE_BYTES
)
_MIXER_ARITHMETICS: Final = [
    (ARITHMETIC_VERSION, ARCHITECTURE),
    (EARLIER_ARITHMETIC_VERSION, ARCHITECTURE),
]
_ENCODER_ARITHMETICS: Final = [
    (version, encoder_architecture.ARCHITECTURE)
    for version in reversed(encoder_architecture.ARITHMETIC_VERSIONS)
]
# The encoding of a manifest has the same size for every hash.
_PLACEHOLDER_HASH: Final = bytes(HASH_SIZE_BYTES)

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


class Outline(NamedTuple):
    """What precedes the tensors in a file. It tells what a model needs before it is downloaded."""

    manifest: ModelManifest
    # Only an encoder has a description.
    description: Description | None
    description_data: bytes
    formats: dict[str, TensorFormat]
    file_size_bytes: int


@dataclass(frozen=True, eq=False)
class Model:
    """A validated model. Create one with `read_model`, `load_model` or `build_model`."""

    manifest: ModelManifest
    model_id: bytes
    weights: Weights | EncoderWeights
    outline: Outline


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


def build_model(weights: Weights, labels: Sequence[str]) -> Model:
    """Return the model of `weights` and `labels`, validated exactly as a file would be."""
    manifest = ModelManifest(ARITHMETIC_VERSION, ARCHITECTURE, _PLACEHOLDER_HASH, tuple(labels))
    return _build_model(manifest, b"", describe_tensors(len(labels)), weights._asdict().items())


def derive_earlier_model(model: Model) -> Model:
    """Return the mixer with the weights of `model` and EARLIER_ARITHMETIC_VERSION."""
    manifest = replace(model.manifest, arithmetic_version=EARLIER_ARITHMETIC_VERSION)
    outline = model.outline._replace(manifest=manifest)
    return Model(manifest, manifest.compute_model_id(), model.weights, outline)


def build_encoder_model(
    description: Description,
    tensors: Iterable[tuple[str, Tensor]],
    labels: Sequence[str],
    *,
    output_kind: OutputKind,
    min_confidence_percent: int,
    temporary_directory: Path | None = None,
) -> Model:
    """Like `build_model`. Only one of `tensors` is in memory at a time."""
    data = encode_description(description)
    profile = compute_profile(
        description, data, output_kind=output_kind, min_confidence_percent=min_confidence_percent
    )
    arithmetic = description.arithmetic_version, encoder_architecture.ARCHITECTURE
    manifest = ModelManifest(*arithmetic, _PLACEHOLDER_HASH, tuple(labels), profile)
    formats = description.describe_tensors()
    return _build_model(manifest, data, formats, tensors, temporary_directory)


def read_outline(file: BinaryIO) -> Outline:
    """Read the untrusted `file` up to its tensors, which takes at most MAX_OUTLINE_SIZE_BYTES."""
    manifest = _read_manifest(file)
    description, data = read_description(file) if manifest.profile else (None, b"")
    if description and (profile := manifest.profile):
        expected_profile = compute_profile(
            description,
            data,
            output_kind=profile.output_kind,
            min_confidence_percent=profile.min_confidence_percent,
        )
        label_count, version = description.config.label_count, description.arithmetic_version
        stated = profile, len(manifest.labels), manifest.arithmetic_version
        if stated != (expected_profile, label_count, version):
            raise InvalidModelError(
                f"model manifest does not describe its weights, which have "
                f"{label_count} labels, arithmetic version {version} and {expected_profile}"
            )
    formats = (
        description.describe_tensors() if description else describe_tensors(len(manifest.labels))
    )
    size_bytes = _check_file_size(file.tell() + compute_tensors_size(formats))
    return Outline(manifest, description, data, formats, size_bytes)


def read_model(file: BinaryIO) -> Model:
    """Validate the untrusted `file`, one tensor at a time. An encoder's tensors stay in it.

    A caller that requested a specific model must compare `model_id` itself.
    """
    outline = read_outline(file)
    manifest, description = outline.manifest, outline.description
    if (size_bytes := os.fstat(file.fileno()).st_size) != outline.file_size_bytes:
        raise InvalidModelError(
            f"model file has {size_bytes} bytes, expected {outline.file_size_bytes}"
        )
    weights_hash = sha256(outline.description_data)
    tensors = StoredTensors(file, outline.formats, weights_hash.update)
    if weights_hash.digest() != manifest.weights_hash:
        raise InvalidModelError("the model's weights do not match its manifest's weights_hash")
    weights = (
        EncoderWeights(description.config, description.tokenizer, tensors)
        if description
        else Weights(**tensors)
    )
    return Model(manifest, manifest.compute_model_id(), weights, outline)


def save_model(model: Model, path: Path) -> None:
    weights = model.weights
    tensors = weights.tensors.values() if isinstance(weights, EncoderWeights) else weights
    prefix = _encode_header(model.manifest), model.outline.description_data
    write_file_atomically(path, chain(prefix, (item.tobytes() for item in tensors)), mode=0o644)


def get_model_path(model_directory: Path, model_id: bytes) -> Path:
    return model_directory / f"{model_id.hex()}.model"


def install_model(model: Model, model_directory: Path) -> None:
    save_model(model, get_model_path(model_directory, model.model_id))


def derive_model_name(path: Path) -> str:
    """Return the file's stem in the form that a policy accepts as a name."""
    return "-".join(re.findall("[a-z0-9]+", path.stem.lower()))[:63] or "model"


def load_model(path: Path = DEFAULT_MODEL_PATH) -> Model:
    try:
        with path.open("rb") as file:
            return read_model(file)
    except InvalidModelError as error:
        raise InvalidModelError(f"{path}: {error}") from error


def resolve_model(source: Path | bytes | None) -> Model:
    """Return the model in a file or the shipped one with an ID, by default the current one."""
    if not isinstance(source, bytes):
        return load_model(source or DEFAULT_MODEL_PATH)
    for model in (shipped := load_model(), derive_earlier_model(shipped)):
        if model.model_id == source:
            return model
    raise InvalidModelError(f"no shipped model has the ID {source.hex()}: pass the model's file")


@cache
def read_shipped_model_id() -> bytes:
    return load_model().model_id


def _build_model(
    manifest: ModelManifest,
    description_data: bytes,
    formats: Mapping[str, TensorFormat],
    tensors: Iterable[tuple[str, Tensor]],
    temporary_directory: Path | None = None,
) -> Model:
    with tempfile.TemporaryFile(dir=temporary_directory) as file:
        header_size = file.write(_encode_header(manifest))
        file.write(description_data)
        _check_file_size(file.tell() + compute_tensors_size(formats))
        write_tensors(file, tensors, formats)
        file.seek(header_size)
        manifest = replace(manifest, weights_hash=file_digest(file, sha256).digest())
        file.seek(0)
        file.write(_encode_header(manifest))
        file.flush()
        file.seek(0)
        return read_model(file)


def _check_file_size(size_bytes: int) -> int:
    if size_bytes > MAX_MODEL_SIZE_BYTES:
        raise InvalidModelError(
            f"a model of {size_bytes} bytes exceeds the limit of {MAX_MODEL_SIZE_BYTES} bytes"
        )
    return size_bytes


def _encode_header(manifest: ModelManifest) -> bytes:
    data = msgspec.json.encode(manifest)
    return FILE_HEADER.pack(FILE_MAGIC, FILE_FORMAT_VERSION, len(data)) + data


def _read_manifest(file: BinaryIO) -> ModelManifest:
    header = file.read(FILE_HEADER.size)
    if len(header) < FILE_HEADER.size or not header.startswith(FILE_MAGIC):
        raise InvalidModelError(f"not a model file: expected a header that starts {FILE_MAGIC!r}")
    _, format_version, manifest_size = FILE_HEADER.unpack(header)
    if format_version != FILE_FORMAT_VERSION:
        raise InvalidModelError(f"model file has {format_version=}, expected {FILE_FORMAT_VERSION}")
    data = file.read(min(manifest_size, MAX_MANIFEST_SIZE_BYTES))
    try:
        manifest = msgspec.json.decode(data, type=ModelManifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidModelError(f"invalid model manifest: {error}") from error
    supported = _ENCODER_ARITHMETICS if manifest.profile else _MIXER_ARITHMETICS
    if (manifest.arithmetic_version, manifest.architecture) not in supported:
        version, architecture = supported[0]
        raise InvalidModelError(
            f"model has arithmetic_version={manifest.arithmetic_version} and "
            f"architecture={manifest.architecture!r:.80}, "
            f"expected {version} and {architecture!r}"
        )
    if len(set(manifest.labels) - {""}) != len(manifest.labels):
        raise InvalidModelError("model manifest has an empty or duplicate label")
    return manifest

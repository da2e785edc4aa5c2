"""An encoder's compiled kernel and packed weights, cached in one file that processes map together.

A node does not use it, because it must verify its weights and bound its memory.
"""

import hashlib
from collections.abc import Callable
from io import BytesIO
from itertools import accumulate
from pathlib import Path
from typing import Final

import msgspec
import numpy as np

from venire.files import create_directory, lock_output, write_file_atomically
from venire.model.kernels.backends import list_supported_backends
from venire.model.kernels.compiler import describe_compiler, deserialize_kernel, serialize_kernel
from venire.model.kernels.encoder import compile_encoder_kernel
from venire.model.transformer.stacks import StackRunner, align_size, pack_tensors
from venire.model.transformer.weights import Description, EncoderWeights

# The header names each tensor.
_MAX_HEADER_SIZE_BYTES: Final = 1 << 20


def load_packed_encoder(
    directory: Path, name: str, create_weights: Callable[[], EncoderWeights]
) -> StackRunner:
    """Only one process calls `create_weights`, and only if `directory` has no file for `name`."""
    path = directory / f"{name}-{_hash_environment()}.npy"
    if not path.exists():
        create_directory(directory)
        with lock_output(path):
            if not path.exists():
                write_file_atomically(path, _encode_file(create_weights()))
    record = np.asarray(np.load(path, mmap_mode="r", max_header_size=_MAX_HEADER_SIZE_BYTES))
    tensors = {field: record[field] for field in record.dtype.names or ()}
    description = msgspec.json.decode(tensors["description"].data, type=Description)
    weights = EncoderWeights(description.config, description.tokenizer, tensors)
    return StackRunner(deserialize_kernel(tensors["kernel"].tobytes()), weights, weights)


def _hash_environment() -> str:
    """The kernel and the layout depend on the CPU, the compiler and this package's code."""
    digest = hashlib.sha256(describe_compiler().encode())
    for path in sorted(Path(__file__).parents[1].glob("*/**/*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:16]


def _encode_file(weights: EncoderWeights) -> bytes:
    """Return one NumPy record, whose fields start at cache lines."""
    backend = list_supported_backends()[0]
    kernel = compile_encoder_kernel(backend, weights.arithmetic_version)  # type: ignore[arg-type]
    description = msgspec.json.encode(Description(weights.config, weights.tokenizer))
    tensors = dict(pack_tensors(weights, weights.tensors, backend))
    for name, data in (("kernel", serialize_kernel(kernel)), ("description", description)):
        tensors[name] = np.frombuffer(data, np.uint8)
    offsets = list(accumulate((align_size(item.nbytes) for item in tensors.values()), initial=0))
    formats = [np.dtype((item.dtype, item.shape)) for item in tensors.values()]
    layout = np.dtype({"names": list(tensors), "formats": formats, "offsets": offsets[:-1]})
    record, buffer = np.zeros((), layout), BytesIO()
    for name, tensor in tensors.items():
        record[name] = tensor
    np.save(buffer, record)
    return buffer.getvalue()

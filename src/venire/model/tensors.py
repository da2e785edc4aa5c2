"""The validated encoding of tensors: consecutive, row-major and little-endian."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from venire.errors import VenireError

Tensor: TypeAlias = NDArray[Any]


class InvalidModelError(VenireError):
    """The bytes are not a model that this version can run."""


class TensorFormat(NamedTuple):
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    # The bound that prevents overflow, if the range of `dtype` does not.
    max_magnitude: int | None = None


def compute_tensors_size(formats: Mapping[str, TensorFormat]) -> int:
    return sum(dtype.itemsize * math.prod(shape) for dtype, shape, _ in formats.values())


def encode_tensors(tensors: Mapping[str, Tensor], formats: Mapping[str, TensorFormat]) -> bytes:
    for name, (dtype, shape, _) in formats.items():
        if (actual := (tensors[name].dtype, tensors[name].shape)) != (dtype, shape):
            raise ValueError(f"{name} has the type and shape {actual}, expected {dtype, shape}")
    return b"".join(tensors[name].tobytes() for name in formats)


def decode_tensors(data: memoryview, formats: Mapping[str, TensorFormat]) -> dict[str, Tensor]:
    """Validate untrusted `data`, and return views of it, or copies where it is misaligned."""
    if len(data) != (expected_size := compute_tensors_size(formats)):
        raise InvalidModelError(f"model has {len(data)} bytes of weights, expected {expected_size}")
    tensors = {}
    offset = 0
    for name, (dtype, shape, max_magnitude) in formats.items():
        tensor = np.frombuffer(data, dtype, math.prod(shape), offset).reshape(shape)
        offset += tensor.nbytes
        if max_magnitude and max(-int(tensor.min()), int(tensor.max())) > max_magnitude:
            raise InvalidModelError(f"model {name} exceeds the magnitude {max_magnitude}")
        tensors[name] = np.require(tensor, requirements=["ALIGNED"])
    return tensors


def multiply_matrices(left: Tensor, right: Tensor) -> Tensor:
    """Return `left @ right` in the type of `left`. The operator has no vectorized integer loop."""
    products: Tensor = np.einsum("...i,io->...o", left, right.astype(left.dtype))
    return products

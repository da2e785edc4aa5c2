"""The validated encoding of tensors: consecutive, row-major and little-endian."""

import math
import os
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import accumulate
from typing import Any, BinaryIO, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from venire.errors import VenireError

Tensor: TypeAlias = NDArray[Any]


class InvalidModelError(VenireError):
    """The bytes are not a model that this version can run."""


class TensorFormat(NamedTuple):
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    # The bound that prevents overflow, if the range of `dtype` does not.
    max_magnitude: int | None = None

    @property
    def size_bytes(self) -> int:
        return self.dtype.itemsize * math.prod(self.shape)


class StoredTensors(Mapping[str, Tensor]):
    """Validated tensors that stay in a file. Each access reads one, and checks it is unchanged."""

    def __init__(
        self,
        file: BinaryIO,
        formats: Mapping[str, TensorFormat],
        update_hash: Callable[[bytes], None],
    ) -> None:
        """Validate the untrusted tensors at the position of `file`, which the caller may close."""
        self._descriptor = retain_descriptor(self, file)
        self._formats = formats
        self._offsets = _compute_offsets(formats, file.tell())
        self._checksums = {}
        for name, (dtype, _, max_magnitude) in formats.items():
            update_hash(data := self._read_data(name))
            self._checksums[name] = xxh3_64_intdigest(data)
            values = np.frombuffer(data, dtype)
            if max_magnitude and max(-int(values.min()), int(values.max())) > max_magnitude:
                raise InvalidModelError(f"model {name} exceeds the magnitude {max_magnitude}")

    def __getitem__(self, name: str) -> Tensor:
        if xxh3_64_intdigest(data := self._read_data(name)) != self._checksums[name]:
            raise InvalidModelError(f"model {name} has changed since the file was validated")
        return np.frombuffer(data, self._formats[name].dtype).reshape(self._formats[name].shape)

    def __iter__(self) -> Iterator[str]:
        return iter(self._formats)

    def __len__(self) -> int:
        return len(self._formats)

    def _read_data(self, name: str) -> bytes:
        size_bytes = self._formats[name].size_bytes
        try:
            data = os.pread(self._descriptor, size_bytes, self._offsets[name])
        except OSError as error:
            raise InvalidModelError(f"cannot read model {name}: {error.strerror}") from error
        if len(data) < size_bytes:
            raise InvalidModelError(f"model file ends within {name}")
        return data


def retain_descriptor(owner: object, file: BinaryIO) -> int:
    """Return a descriptor of `file` that stays open for the lifetime of `owner`."""
    descriptor = os.dup(file.fileno())
    weakref.finalize(owner, os.close, descriptor)
    return descriptor


def compute_tensors_size(formats: Mapping[str, TensorFormat]) -> int:
    return sum(item.size_bytes for item in formats.values())


def write_tensors(
    file: BinaryIO, tensors: Iterable[tuple[str, Tensor]], formats: Mapping[str, TensorFormat]
) -> None:
    """Store `tensors`, which may arrive in any order, from the position of `file` on."""
    offsets = _compute_offsets(formats, file.tell())
    for name, tensor in tensors:
        if (actual := (tensor.dtype, tensor.shape)) != (expected := formats[name][:2]):
            raise ValueError(f"{name} has the type and shape {actual}, expected {expected}")
        file.seek(offsets.pop(name))
        file.write(np.ascontiguousarray(tensor).data)
    if offsets:
        raise ValueError(f"the tensor {min(offsets)} is missing")


def _compute_offsets(formats: Mapping[str, TensorFormat], start: int) -> dict[str, int]:
    offsets = accumulate((item.size_bytes for item in formats.values()), initial=start)
    return dict(zip(formats, offsets, strict=False))


def multiply_matrices(left: Tensor, right: Tensor) -> Tensor:
    """Return `left @ right` in the type of `left`. The operator has no vectorized integer loop."""
    products: Tensor = np.einsum("...i,io->...o", left, right.astype(left.dtype))
    return products

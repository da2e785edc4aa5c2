"""Cheap, insecure fakes of the curve libraries and of the model."""

import importlib.util
import sys
from functools import cache
from hashlib import sha256
from types import SimpleNamespace
from unittest.mock import patch

from tests.support.substitution import substitute
from venire.model.architecture import ACTIVATION_SIZE_BYTES
from venire.model.interface import BaseEngine
from venire.protocol import bls
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.manifest import LOGIT_SIZE_BYTES, ModelManifest

FAKE_MANIFEST = ModelManifest(1, "sha256-chain", bytes(32), ("first", "second", "third"))


class FakeEngine(BaseEngine):
    """Each segment hashes its input, so any change to an activation reaches the logits."""

    def __init__(self):
        model_id = FAKE_MANIFEST.compute_model_id()
        super().__init__(SimpleNamespace(manifest=FAKE_MANIFEST, model_id=model_id))

    def _run_segment(self, segment_index, inputs):
        return [self._compute_output(segment_index, data) for data in inputs]

    def _compute_output(self, segment_index, data):
        digest = sha256(bytes([segment_index]) + data).digest()
        if segment_index == SEGMENT_COUNT - 1:
            return digest[: LOGIT_SIZE_BYTES * len(FAKE_MANIFEST.labels)]
        return digest * (ACTIVATION_SIZE_BYTES // len(digest))


class _Point(int):
    """A group element, represented by its discrete logarithm. A pairing is then a product."""

    size_bytes = 48

    @classmethod
    def uncompress(cls, data):
        if (value := int.from_bytes(data)) >= bls.GROUP_ORDER:
            raise ValueError("not a group element")
        return cls(value)

    from_compressed_bytes_unchecked = from_xy_bytes_unchecked_be = uncompress

    @classmethod
    def identity(cls):
        return cls()

    @classmethod
    def hash_to_group(cls, message, domain):
        return cls(int.from_bytes(sha256(domain + message).digest()) % bls.GROUP_ORDER)

    def __add__(self, other):
        return type(self)((int(self) + int(other)) % bls.GROUP_ORDER)

    def __mul__(self, other):
        """The target group of the pairing is written multiplicatively."""
        return self + other if isinstance(other, _Point) else self.scalar_mul(other)

    def scalar_mul(self, scalar):
        return type(self)(int(self) * int(scalar) % bls.GROUP_ORDER)

    def __neg__(self):
        return self.scalar_mul(-1)

    def compress(self):
        return self.to_bytes(self.size_bytes)

    to_compressed_bytes = compress

    def to_xy_bytes_be(self):
        return self.to_bytes(2 * self.size_bytes)


class _KeyPoint(_Point):
    size_bytes = 96


@cache
def _load_fake_bls():
    """Return a second instance of the production `bls` module, on the fake libraries."""
    libraries = {
        "pyblst": SimpleNamespace(
            BlstP1Element=_Point,
            BlstP2Element=_KeyPoint,
            miller_loop=_Point.scalar_mul,
            final_verify=int.__eq__,
        ),
        "py_arkworks_bls12381": SimpleNamespace(
            Scalar=int, G1Point=_Point, G2Point=lambda: _KeyPoint(1)
        ),
    }
    module = importlib.util.module_from_spec(bls.__spec__)
    with patch.dict(sys.modules, libraries):
        bls.__spec__.loader.exec_module(module)
    return module


def use_fake_curve():
    """Return a context in which signatures aggregate and interpolate, but keys are not secret."""
    return substitute(
        *(
            (getattr(bls, name), value)
            for name, value in vars(_load_fake_bls()).items()
            if getattr(value, "__module__", None) == bls.__name__
        ),
    )

"""The public description of a model, and the encoding of its output."""

import struct
from collections.abc import Sequence
from typing import Annotated, Final

from msgspec import Meta, Struct

from venire.protocol.encoding import Hash, Uint, hash_fields
from venire.protocol.limits import MAX_LABEL_COUNT

LOGIT_SIZE_BYTES: Final = 4


class ModelManifest(Struct, frozen=True, forbid_unknown_fields=True):
    arithmetic_version: Uint
    architecture: str
    weights_hash: Hash
    labels: Annotated[tuple[str, ...], Meta(min_length=2, max_length=MAX_LABEL_COUNT)]

    def compute_model_id(self) -> bytes:
        return hash_fields(
            "model", self.arithmetic_version, self.architecture, self.weights_hash, *self.labels
        )

    def select_label(self, logits: Sequence[int]) -> str:
        """Return the label of the largest logit. The lowest index wins a tie."""
        return self.labels[logits.index(max(logits))]


def encode_logits(logits: Sequence[int]) -> bytes:
    """Return the last segment's output: one big-endian int32 per label."""
    return struct.pack(f">{len(logits)}i", *logits)


def decode_logits(output: bytes) -> tuple[int, ...]:
    return struct.unpack(f">{len(output) // LOGIT_SIZE_BYTES}i", output)

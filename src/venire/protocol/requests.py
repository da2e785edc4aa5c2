"""The hashes that identify a request, its activations and its outcome."""

from collections.abc import Sequence
from hashlib import sha256
from typing import Final

from venire.protocol.encoding import encode_tag, hash_fields
from venire.protocol.merkle import MerkleTree

TENANT_ID_SIZE_BYTES: Final = 16
TENANT_TAG_SIZE_BYTES: Final = 8

# Leaves are hashed about 500 times per request. All their fields but the last have a fixed
# size, so they omit length prefixes.
_TEXT_TAG: Final = encode_tag("text")
_INPUT_TAG: Final = encode_tag("input")
_ACTIVATION_TAG: Final = encode_tag("activation")
_CERTIFIED_TAG: Final = encode_tag("certified")
_REFUSED_TAG: Final = encode_tag("refused")


def compute_request_key(tenant_id: bytes, request_id: str) -> bytes:
    return hash_fields("request", tenant_id, request_id)


def compute_input_commitment(*, salt: bytes, text: bytes) -> bytes:
    """Equal to `hash_fields("text", salt, text)`, in half of the time."""
    fields = _TEXT_TAG, len(salt).to_bytes(4), salt, len(text).to_bytes(4), text
    return sha256(b"".join(fields)).digest()


def build_input_tree(
    *, request_keys: Sequence[bytes], input_commitments: Sequence[bytes]
) -> MerkleTree:
    """Return the tree of root 0. The root of a single request is its leaf."""
    return MerkleTree(
        [
            sha256(_INPUT_TAG + request_key + input_commitment).digest()
            for request_key, input_commitment in zip(request_keys, input_commitments, strict=True)
        ]
    )


def split_activations(data: bytes, request_count: int) -> list[bytes]:
    """Split the concatenation of `request_count` nonempty activations of one size."""
    size_bytes = len(data) // request_count
    return [data[start : start + size_bytes] for start in range(0, len(data), size_bytes)]


def build_activation_tree(
    *, keyed_salts: Sequence[bytes], activations: Sequence[bytes] | bytes
) -> MerkleTree:
    """Return the tree of one of roots 1 to 6. The root of a single request is its leaf.

    `keyed_salts` holds `request_key + salt` for each request, and `activations` one activation
    for each. Activations of one size may be concatenated.
    """
    if isinstance(activations, bytes):
        activations = split_activations(activations, len(keyed_salts))
    return MerkleTree(compute_activation_leaves(keyed_salts=keyed_salts, activations=activations))


def compute_activation_leaves(
    *, keyed_salts: Sequence[bytes], activations: Sequence[bytes]
) -> list[bytes]:
    return [
        sha256(_ACTIVATION_TAG + keyed_salt + activation).digest()
        for keyed_salt, activation in zip(keyed_salts, activations, strict=True)
    ]


def compute_certified_leaf(
    *, request_key: bytes, input_commitment: bytes, evidence_hash: bytes, leaf_index: int
) -> bytes:
    fields = request_key + input_commitment + evidence_hash + leaf_index.to_bytes(8)
    return sha256(_CERTIFIED_TAG + fields).digest()


def compute_settled_leaf(*, evidence_hash: bytes, certified: bytes) -> bytes:
    """From version 4, a batch's only outcome leaf. `certified` is the bitmap of its leaves."""
    return hash_fields("settled", evidence_hash, certified)


def compute_tenant_tag(*, tenant_key: bytes, payload_hash: bytes) -> bytes:
    """Mark a tenant's requests in one `Bind`. Without `tenant_key`, nothing links two tags."""
    return hash_fields("tenant-tag", tenant_key, payload_hash)[:TENANT_TAG_SIZE_BYTES]


def compute_refused_leaf(*, request_key: bytes, input_commitment: bytes) -> bytes:
    return sha256(_REFUSED_TAG + request_key + input_commitment).digest()

"""Binary Merkle trees over leaves that are already domain-separated hashes."""

from collections.abc import Sequence
from hashlib import sha256
from typing import Annotated, Final, TypeAlias

from msgspec import Meta

from venire.protocol.encoding import ZERO_HASH, Hash, encode_tag

MerklePath: TypeAlias = Annotated[tuple[Hash, ...], Meta(max_length=32)]

_NODE_TAG: Final = encode_tag("node")


class MerkleTree:
    """A level of odd length is padded with ZERO_HASH, which is also the root of no leaves."""

    def __init__(self, leaves: Sequence[bytes]) -> None:
        self.leaves = leaves
        self._levels: list[list[bytes]] = []
        level = list(leaves) or [ZERO_HASH]
        while len(level) > 1:
            if len(level) % 2:
                level.append(ZERO_HASH)
            self._levels.append(level)
            level = [
                sha256(_NODE_TAG + level[index] + level[index + 1]).digest()
                for index in range(0, len(level), 2)
            ]
        self.root = level[0]

    def get_path(self, leaf_index: int) -> tuple[bytes, ...]:
        return tuple([level[(leaf_index >> depth) ^ 1] for depth, level in enumerate(self._levels)])


def is_valid_path(path: Sequence[bytes], *, leaf: bytes, leaf_index: int, root: bytes) -> bool:
    node = leaf
    for depth, sibling in enumerate(path):
        pair = sibling + node if leaf_index >> depth & 1 else node + sibling
        node = sha256(_NODE_TAG + pair).digest()
    return node == root and leaf_index >> len(path) == 0

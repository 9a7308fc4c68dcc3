"""The Merkle tree of RFC 6962, with SHA-256."""

import hashlib
from collections.abc import Iterable, Sequence


class MerkleTree:
    def __init__(self, leaves: Iterable[bytes]) -> None:
        self._levels = [[_hash_leaf(leaf) for leaf in leaves]]
        while len(level := self._levels[-1]) > 1:
            parents = list(map(_hash_pair, level[::2], level[1::2]))
            # A node without a sibling moves up unchanged.
            self._levels.append(parents + level[2 * len(parents) :])

    @property
    def root(self) -> bytes:
        return self._levels[-1][0] if self._levels[0] else hashlib.sha256().digest()

    def get_path(self, index: int) -> list[bytes]:
        """Return the siblings of the leaf at index and of its ancestors, from the leaf upward."""
        siblings = ((level, (index >> height) ^ 1) for height, level in enumerate(self._levels))
        return [level[sibling_index] for level, sibling_index in siblings if sibling_index < len(level)]


def compute_root(leaf: bytes, index: int, leaf_count: int, path: Sequence[bytes]) -> bytes | None:
    """Return the root that path implies, or None unless it has the length that index requires."""
    last_index = leaf_count - 1
    heights = [h for h in range(last_index.bit_length()) if (index >> h) ^ 1 <= last_index >> h]
    if not 0 <= index < leaf_count or len(heights) != len(path):
        return None
    node = _hash_leaf(leaf)
    for height, sibling in zip(heights, path, strict=True):
        node = _hash_pair(sibling, node) if index >> height & 1 else _hash_pair(node, sibling)
    return node


def _hash_leaf(leaf: bytes) -> bytes:
    return hashlib.sha256(b"\x00" + leaf).digest()


def _hash_pair(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\x01" + left + right).digest()

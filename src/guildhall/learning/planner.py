"""The virtual batch of a step: from which node each member's samples come, and at which indexes."""

import math

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.quotas import DIGEST_SEPARATOR
from guildhall.accounting.control.state import Member, Node
from guildhall.accounting.entries import Entries
from guildhall.data.batch import Indexes
from guildhall.data.hashing import derive_seed, hash_counter
from guildhall.formats.versions import RECORD_FORMAT

_FEISTEL_ROUND_COUNT = 6
_FIRST_REORDERED_RECORD_VERSION = 3


def order_nodes(seed: int, order_index: int, member: Member) -> list[Node]:
    """Return the nodes that have data and a certificate, in the order in which a visit tries them.

    Within any subset of them, each node is first with a probability proportional to its sample count. Of
    nodes with the same rows, the oldest always precedes the others: alternating would repeat rows.
    """
    key = derive_seed("nodes", seed, order_index, member.index)

    def draw_exponential(node: Node) -> float:
        return -math.log((hash_counter(key, node.index) + 1) / 2**64) / node.sample_count

    nodes = list_nodes_with_data(member)
    oldest_nodes = {get_row_set_digest(node): node for node in reversed(nodes)}
    return sorted(nodes, key=lambda node: draw_exponential(oldest_nodes[get_row_set_digest(node)]))


def list_nodes_with_data(member: Member) -> list[Node]:
    return [node for node in member.nodes.values() if node.certificate_serials and node.sample_count]


def get_row_set_digest(node: Node) -> tuple[int, str]:
    """Return a value that is equal for nodes that report the same rows, in any order."""
    return node.sample_count, node.dataset_digest.rpartition(DIGEST_SEPARATOR)[2]


def derive_visit_seed(seed: int, step: int, member_index: int) -> int:
    """Return the 63-bit dropout seed of a member's visit, which is the same for every attempt."""
    return derive_seed("visit", seed, step, member_index)


def derive_permutation_seed(seed: int, epoch: int, record_version: int = RECORD_FORMAT.version) -> int:
    """Return the seed of the nodes' sample orders in epoch, for a step record of record_version.

    Agents receive a model before it is committed, and an aborted step runs again in a later epoch. With the
    same samples, the two models would differ by exactly the updates that only one attempt applied.
    """
    is_reordered = epoch > 1 and record_version >= _FIRST_REORDERED_RECORD_VERSION
    return derive_seed("epoch", seed, epoch) if is_reordered else seed


def get_sample_indexes(seed: int, node_index: int, node_sample_count: int, start: int, count: int) -> Indexes:
    """Return positions [start, start + count) of a node's sample sequence.

    The sequence concatenates passes over the dataset, each in the order of a differently keyed permutation.
    """
    # Callers pass fields of entries, and NumPy's fixed-width integers would overflow.
    size, position, end = int(node_sample_count), int(start), int(start) + int(count)
    pass_indexes, offsets = np.divmod(np.arange(position, end), size)
    first_pass = position // size
    keys = [derive_seed("samples", seed, node_index, index) for index in range(first_pass, end // size + 1)]
    return _permute_indexes(np.array(keys, np.uint64)[pass_indexes - first_pass], size, offsets)


def _permute_indexes(keys: NDArray[np.uint64], size: int, indexes: Indexes) -> Indexes:
    """Evaluate the permutation of range(size) that each key selects: a Feistel network with cycle walking."""
    # The domain is the next square instead of a power of 4, so that a second iteration is rare.
    radix = math.isqrt(size - 1) + 1
    left, right = np.divmod(indexes.astype(np.uint64), radix)
    for round_index in range(_FEISTEL_ROUND_COUNT):
        round_bits = hash_counter(keys, right * _FEISTEL_ROUND_COUNT + round_index)
        left, right = right, (left + round_bits % radix) % radix
    results: Indexes = (left * radix + right).astype(np.int64)
    if (is_outside := results >= size).any():
        results[is_outside] = _permute_indexes(keys[is_outside], size, results[is_outside])
    return results


def advance_cursors(cursors: Indexes, entries: Entries, node_count: int = 0) -> Indexes:
    """Return at least node_count cursors, moved past every completed visit, whether applied or not."""
    visits = entries[entries["sample_count"] > 0]
    size = max(len(cursors), node_count, int(visits["node_index"].astype(np.int64).max(initial=-1)) + 1)
    advanced = np.zeros(size, np.int64)
    advanced[: len(cursors)] = cursors
    advanced[visits["node_index"]] = visits["sample_start"] + visits["sample_count"]
    return advanced

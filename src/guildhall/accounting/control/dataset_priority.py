"""Which of several nodes with the same rows reported them first. No I/O.

Digests are unverified. A node therefore keeps its priority only for a dataset or for files that it has
reported before, and otherwise only over the nodes that have held a copy of its dataset.
"""

import hashlib
from collections.abc import Collection, Iterable

from msgspec import Struct
from msgspec.structs import replace

# In a dataset_digest, this may follow the digest of the samples in order, and precede that of their set.
DIGEST_SEPARATOR = ":"
# Every snapshot stores up to this many per node.
MAX_EARLIER_REPORT_COUNT = 4


class Report(Struct, frozen=True, array_like=True):
    sample_count: int
    # Of the last part of the dataset_digest.
    abbreviation: bytes
    digest_sequence: int
    model_index: int
    proven_sequence: int = 0


class Original(Struct, frozen=True, array_like=True):
    """The node that was first to report a dataset which another one held under the model of model_index."""

    node_index: int
    model_index: int


class Node(Struct, frozen=True, array_like=True):
    node_id: str
    # Unique in the cooperative and never reused; indexes the sample cursors.
    index: int
    certificate_serials: tuple[str, ...]
    sample_count: int = 0
    dataset_digest: str = ""
    # The priority for the last part of dataset_digest: usually the sequence of the event that first reported
    # it. 0 without pay rules, as in snapshots of version 0.1.
    digest_sequence: int = 0
    # Only events of format version 4 or later set the remaining fields.
    # The sequence of the event that set dataset_digest, which is the priority for its other parts.
    report_sequence: int = 0
    # The priority for rows that datasets with different digests share; read it through row_priority.
    row_sequence: int | None = None
    # The number of model changes before the event that set dataset_digest.
    model_index: int = 0
    # The previous dataset, and the largest other ones: a node that indexes its files reports parts first.
    earlier_reports: tuple[Report, ...] = ()
    original: Original | None = None
    # The last source_digest that the node has reported, and the digest_sequence that it then had.
    source_digest: str = ""
    source_sequence: int = 0
    # See NodeDataChanged.
    mean_token_count: int = 0
    # The sequences at which its member first reported set_digest and source_digest. A priority can be older,
    # on the node's own word. 0 if the report has a format version below 6.
    proven_sequence: int = 0
    proven_source_sequence: int = 0

    @property
    def set_digest(self) -> str:
        return self.dataset_digest.rpartition(DIGEST_SEPARATOR)[2]

    @property
    def row_priority(self) -> int:
        return self.digest_sequence if self.row_sequence is None else self.row_sequence

    def has_dataset(
        self, sample_count: int, dataset_digest: str, source_digest: str, mean_token_count: int = 0
    ) -> bool:
        """Return whether a NodeDataChanged with these values would add no information."""
        if mean_token_count and not self.mean_token_count:
            return False
        is_same_source = source_digest in ("", self.source_digest)
        return is_same_source and (sample_count, dataset_digest) == (self.sample_count, self.dataset_digest)


def list_first_reporters(nodes: Iterable[Node]) -> set[int]:
    """Return the indexes of the nodes that precede every other one with a part of their dataset_digest."""
    nodes_by_index, claims = {node.index: node for node in nodes}, []
    first_indexes = set(nodes_by_index)
    for node in nodes_by_index.values():
        *other_parts, set_digest = node.dataset_digest.split(DIGEST_SEPARATOR)
        claims.append((node.digest_sequence, node.index, set_digest, set_digest))
        sequence = node.report_sequence or node.digest_sequence
        claims += ((sequence, node.index, part, set_digest) for part in other_parts)
    holders: dict[str, tuple[int, str]] = {}
    for _, index, part, set_digest in sorted(claims):
        holder_index, holder_set_digest = holders.setdefault(part, (index, set_digest))
        # Between nodes with the same set of rows, it does not matter which had them in this order first.
        if holder_index == index or (part != set_digest and holder_set_digest == set_digest):
            continue
        if part != holder_set_digest or _is_proven_copy(nodes_by_index[index], nodes_by_index[holder_index]):
            first_indexes.discard(index)
    return first_indexes


def _is_proven_copy(node: Node, holder: Node) -> bool:
    """holder has the earlier priority for its set_digest, which node reports too.

    If only holder's claim that its files are unchanged puts it first, either may have taken the other's rows.
    Both then count, as they would if one of them had changed a single row.
    """
    has_same_files = bool(node.source_digest) and node.source_digest == holder.source_digest
    return (
        holder.proven_sequence <= node.digest_sequence
        # Only nodes of one member share it.
        or holder.proven_sequence == node.proven_sequence
        or (node.original is not None and node.original.node_index == holder.index)
        or (has_same_files and holder.proven_source_sequence <= node.digest_sequence)
    )


def record_proof(previous: Node, node: Node, sequence: int, own_nodes: Collection[Node]) -> Node:
    """Return node, which the event of sequence has made of previous. own_nodes include previous."""
    abbreviation = _abbreviate_digest(node.set_digest)
    reports = (report for each in own_nodes for report in _list_reports(each))
    sequences = (report.proven_sequence for report in reports if report.abbreviation == abbreviation)
    if node.set_digest != previous.set_digest:
        node = replace(node, proven_sequence=min(sequences, default=sequence))
    if node.source_digest != previous.source_digest:
        holders = (each for each in own_nodes if each.source_digest == node.source_digest)
        source_sequence = min((each.proven_source_sequence for each in holders), default=sequence)
        node = replace(node, proven_source_sequence=source_sequence)
    return node


def mark_copies(node: Node, nodes: Iterable[Node]) -> list[Node]:
    """Return all but the first holder of the dataset that node will replace, each with its original."""
    set_digest = node.set_digest
    holders = [each for each in nodes if each.dataset_digest.endswith(set_digest)]
    holders = [each for each in holders if each.sample_count and each.set_digest == set_digest]
    holders.sort(key=lambda each: (each.digest_sequence, each.index))
    copies = (each for each in holders[1:] if _is_proven_copy(each, holders[0]))
    return [replace(each, original=Original(holders[0].index, node.model_index)) for each in copies]


def assign_priority(
    previous: Node, node: Node, source_digest: str, own_nodes: Collection[Node], nodes: Iterable[Node]
) -> Node:
    """Return node, which is previous with another digest, report_sequence and model_index, with its priority.

    source_digest is that of the report. own_nodes are those of its member, revoked ones included, and nodes
    include every one with an original.
    """
    own_indexes = {each.index for each in own_nodes}
    copies = [
        each
        for each in nodes
        if each.original and each.original.node_index in own_indexes and each.index not in own_indexes
    ]
    abbreviation = _abbreviate_digest(node.set_digest)
    own_reports = (report for each in own_nodes for report in _list_reports(each))
    sequences = [node.report_sequence]
    sequences += (each.digest_sequence for each in own_reports if each.abbreviation == abbreviation)
    sequences += (each.digest_sequence - 1 for each in copies if each.set_digest == node.set_digest)
    # A model change gives every dataset a new digest, in the order in which the members update their nodes.
    if source_digest:
        sequences += (each.source_sequence for each in own_nodes if each.source_digest == source_digest)
    # Only for a node without a source_digest does the size indicate that it has kept its files.
    is_model_update = (
        previous.model_index != node.model_index and previous.sample_count > 0 and not previous.source_digest
    )
    reports = _list_reports(previous)
    equal_reports = [each for each in reports if each.sample_count == node.sample_count]
    if not previous.source_digest and all(each.model_index < node.model_index for each in equal_reports):
        sequences += (each.digest_sequence for each in equal_reports)
    digest_sequence = min(sequences)
    is_copied = any(each.original and each.original.node_index == node.index for each in copies)
    # Further rows may be another member's, so a dataset that grows loses its priority for rows.
    has_no_new_rows = (is_copied or is_model_update) and node.sample_count <= previous.sample_count
    if has_no_new_rows or digest_sequence < node.report_sequence:
        sequences.append(previous.row_priority if previous.dataset_digest else digest_sequence)
    has_own_data = node.original and node.original.model_index == node.model_index and node.sample_count
    return replace(
        node,
        digest_sequence=digest_sequence,
        row_sequence=min(sequences),
        earlier_reports=reports[:MAX_EARLIER_REPORT_COUNT],
        original=None if has_own_data else node.original,
    )


def _list_reports(node: Node) -> tuple[Report, ...]:
    """Return that of the current dataset, unless it is empty, and then the earlier ones."""
    if not node.sample_count:
        return node.earlier_reports
    abbreviation = _abbreviate_digest(node.set_digest)
    report = Report(
        node.sample_count, abbreviation, node.digest_sequence, node.model_index, node.proven_sequence
    )
    others = (each for each in node.earlier_reports if each.abbreviation != report.abbreviation)
    return report, *sorted(others, key=lambda each: -each.sample_count)


def _abbreviate_digest(set_digest: str) -> bytes:
    return hashlib.sha256(set_digest.encode()).digest()[:8]

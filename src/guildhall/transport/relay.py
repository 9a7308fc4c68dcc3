"""The tree through which workers broadcast the model and reduce their sums, in chunks. No I/O."""

from collections.abc import Hashable, Iterable, Iterator, Sequence

import numpy as np

from guildhall.config import Endpoint, Topology
from guildhall.errors import IntegrityError
from guildhall.formats.weights import Vector

# A worker forwards one chunk of this many float32 values while it receives the next.
CHUNK_SIZE = 36 << 10


def compute_relay_parents(topology: Topology) -> dict[str, Endpoint]:
    """Return each worker's parent by name. A worker without one is a child of the orchestrator.

    Only the first worker of a host has edges to other hosts, so a tensor enters each host once.
    """
    fan_out = topology.relay_fan_out
    if not fan_out:
        return {}
    hosts: dict[str, list[Endpoint]] = {}
    for worker in topology.workers:
        hosts.setdefault(worker.host, []).append(worker)
    parents: dict[str, Endpoint] = {}
    # Across regions, an additional hop between hosts takes longer than the transfers that it saves.
    if not topology.spans_regions:
        parents.update(_list_edges([workers[0] for workers in hosts.values()], fan_out, root_count=fan_out))
    for workers in hosts.values():
        parents.update(_list_edges(workers, fan_out, root_count=1))
    return parents


def _list_edges(workers: Sequence[Endpoint], fan_out: int, root_count: int) -> Iterator[tuple[str, Endpoint]]:
    for index, worker in enumerate(workers[root_count:]):
        yield worker.name, workers[index // fan_out]


def split_vector(vector: Vector) -> list[Vector]:
    """Return the chunks of vector as views."""
    return [vector[start : start + CHUNK_SIZE] for start in range(0, len(vector), CHUNK_SIZE)]


def decode_chunk(data: memoryview, expected: Vector) -> Vector:
    """Raises IntegrityError unless data has the size of expected."""
    if data.nbytes != expected.nbytes:
        raise IntegrityError(f"a chunk has {data.nbytes} bytes; expected {expected.nbytes}")
    return np.frombuffer(data, np.float32)


class ChunkedSum:
    """Adds one vector per source in the order of sources, so total is independent of the arrival order."""

    def __init__(self, sources: Iterable[Hashable], size: int) -> None:
        self.total = np.empty(size, np.float32)
        self._sources = list(sources)
        self._total_chunks = split_vector(self.total)
        # By the index of each incomplete chunk, the values received so far.
        self._terms: dict[int, dict[Hashable, Vector]] = {
            index: {} for index in range(len(self._total_chunks))
        }

    @property
    def is_complete(self) -> bool:
        return not self._terms

    def is_awaited(self, source: Hashable) -> bool:
        return source in self._sources and any(source not in terms for terms in self._terms.values())

    def add_chunk(self, source: Hashable, index: int, data: memoryview) -> Vector | None:
        """Return the chunk of total that data completes, if any. Ignores duplicates and unknown sources."""
        terms = self._terms.get(index)
        if terms is None or source not in self._sources:
            return None
        total = self._total_chunks[index]
        terms.setdefault(source, decode_chunk(data, total))
        if len(terms) < len(self._sources):
            return None
        del self._terms[index]
        total[:] = terms[self._sources[0]]
        for other_source in self._sources[1:]:
            total += terms[other_source]
        return total

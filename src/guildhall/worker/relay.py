"""A worker's node of the relay tree: forwards the model to its children and adds their sums. No I/O."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.manifest import MAX_STALENESS
from guildhall.errors import IntegrityError
from guildhall.formats.weights import Vector
from guildhall.formats.wire.step_messages import ModelChunk, PeerMessage, StartBroadcast, StepKey, SumChunk
from guildhall.learning.update import advance_second_moment
from guildhall.transport.relay import ChunkedSum, decode_chunk, split_vector
from guildhall.worker.actions import Link, Send


@dataclass(frozen=True)
class ParentModel:
    weights: Vector
    weights_sha256: str
    second_moment: Vector


class _Transfer:
    """One step's broadcast and reduction. In sum, the source None is this worker's own shard."""

    def __init__(self, header: StartBroadcast, parent: Link, children: list[Link], size: int) -> None:
        self.header = header
        self.parent = parent
        self.children = children
        self.sum = ChunkedSum([None, *children], size)
        self.vectors = [np.empty(size, np.float32) for _ in range(1 if header.transition else 2)]
        self.missing_chunks = dict(enumerate(chunk for each in self.vectors for chunk in split_vector(each)))


class Relay:
    """peers holds the connections to the parent and children, by worker name."""

    def __init__(self) -> None:
        self.peers: dict[str, Link] = {}
        self.parameter_count = 0
        # By version, the completely received models that a step can still need.
        self.models: dict[int, ParentModel] = {}
        self._transfers: dict[StepKey, _Transfer] = {}

    def discard_steps(self) -> None:
        self.models.clear()
        self._transfers.clear()

    def list_dependent_steps(self, link: Link) -> list[StepKey]:
        """Return the steps that cannot be reduced without more chunks from link."""
        return [key for key, transfer in self._transfers.items() if transfer.sum.is_awaited(link)]

    def handle_message(self, link: Link, message: PeerMessage) -> Iterator[Send]:
        """Raises IntegrityError if the step cannot be completed."""
        transfer = self._transfers.get(message.key)
        match message:
            case StartBroadcast():
                yield from self._start_transfer(link, message)
            case ModelChunk() if transfer:
                yield from self._store_model_chunk(transfer, message)
            case SumChunk() if transfer:
                yield from self._add_sum_chunk(transfer, link, message.index, message.data)

    def add_own_sum(self, key: StepKey, update_sum: Vector) -> Iterator[Send]:
        transfer = self._transfers[key]
        for index, chunk in enumerate(split_vector(update_sum)):
            yield from self._add_sum_chunk(transfer, None, index, chunk.data)

    def _start_transfer(self, parent: Link, header: StartBroadcast) -> list[Send]:
        if names := [child.name for child in header.children if child.name not in self.peers]:
            raise IntegrityError(f"the children {names} are not connected")
        links = [self.peers[child.name] for child in header.children]
        self._transfers[header.key] = _Transfer(header, parent, links, self.parameter_count)
        return [
            Send(link, replace(header, children=child.children))
            for link, child in zip(links, header.children, strict=True)
        ]

    def _store_model_chunk(self, transfer: _Transfer, message: ModelChunk) -> Iterator[Send]:
        if (chunk := transfer.missing_chunks.pop(message.index, None)) is None:
            return
        yield from (Send(link, message) for link in transfer.children)
        chunk[:] = decode_chunk(message.data, chunk)
        if not transfer.missing_chunks:
            step, second_moment = message.key.step, self._compute_second_moment(transfer)
            self.models[step] = ParentModel(
                transfer.vectors[0], transfer.header.weights_sha256, second_moment
            )
            for version in [version for version in self.models if version < step - MAX_STALENESS]:
                del self.models[version]

    def _compute_second_moment(self, transfer: _Transfer) -> Vector:
        transition, step = transfer.header.transition, transfer.header.key.step
        if transition is None:
            return transfer.vectors[1]
        if (previous := self.models.get(step - 1)) is None:
            raise IntegrityError(f"the worker lacks the optimizer state of step={step - 1}")
        return advance_second_moment(
            previous.second_moment, previous.weights, transfer.vectors[0], transition
        )

    def _add_sum_chunk(
        self, transfer: _Transfer, source: Link, index: int, data: memoryview
    ) -> Iterator[Send]:
        key = transfer.header.key
        if (total := transfer.sum.add_chunk(source, index, data)) is not None:
            if transfer.sum.is_complete:
                del self._transfers[key]
            yield Send(transfer.parent, SumChunk(key, index, total.data))

"""Adds one vector per host, so that every host receives the same bits. See journal/collective.md.

The vector is divided into slices, and each slice has one owner in each region. An owner adds its region's
terms in host order, exchanges the result with the other regions' owners, adds those in region order, and
sends the total to its region's hosts. That is two hops in one region, and one long hop more in several.
"""

import asyncio
import itertools
from collections.abc import Collection, Sequence
from typing import Any, NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from guildhall.dataplane.peers import PeerNetwork
from guildhall.errors import IntegrityError
from guildhall.system.slices import split_range
from guildhall.wire.peer_messages import Topic, VectorSlice
from guildhall.wire.step_messages import HostLayout

# A smaller slice costs more in messages than it saves in its owner's bandwidth.
MIN_SLICE_BYTES = 16 << 10


class CountedSum(NamedTuple):
    vector: NDArray[Any]
    # Exact integers that are added along with the vector.
    counts: tuple[int, ...] = ()


class Collective:
    """Used by the coordinator of each of hosts."""

    def __init__(self, epoch: int, hosts: Sequence[HostLayout], peers: PeerNetwork) -> None:
        self._epoch = epoch
        self._peers = peers
        self._names = [host.worker_names[0] for host in hosts]
        self.host_count = len(hosts)
        self.host_index = self._names.index(peers.name)
        regions: dict[str, list[str]] = {}
        for name, host in zip(self._names, hosts, strict=True):
            regions.setdefault(host.region, []).append(name)
        self._regions = list(regions.values())
        self._region = regions[hosts[self.host_index].region]

    async def add_vectors(
        self,
        step: int,
        name: str,
        term: CountedSum,
        contributors: Collection[int] | None = None,
        first_owner_index: int = 0,
    ) -> CountedSum:
        """Return the sum of the terms of contributors, which are host indexes; None selects all hosts.

        Every host must call this with the same arguments, apart from the values in term. Those of a host that
        does not contribute are ignored.
        """
        if self.host_count == 1:
            return term
        senders = {self._names[index] for index in contributors or range(self.host_count)}
        slice_count = max(1, min(term.vector.nbytes // MIN_SLICE_BYTES, max(map(len, self._regions))))
        total = np.empty_like(term.vector)
        slices = [
            (first_owner_index + index, Topic(self._epoch, step, f"{name}/{index}"), elements)
            for index, elements in enumerate(split_range(0, len(total), slice_count))
        ]
        async with asyncio.TaskGroup() as tasks:
            for owner_index, topic, elements in slices:
                owner = _get_owner(self._region, owner_index)
                values = term.vector[elements]
                if self._peers.name in senders:
                    self._send_slice([owner], topic, CountedSum(values, term.counts))
                if owner == self._peers.name:
                    tasks.create_task(self._reduce_slice(topic, owner_index, senders, values))
            for owner_index, topic, elements in slices:
                owner = _get_owner(self._region, owner_index)
                total[elements], counts = await self._receive_slice(
                    owner, _extend_topic(topic, "total"), total[elements]
                )
        return CountedSum(total, counts)

    async def _reduce_slice(
        self, topic: Topic, owner_index: int, senders: set[str], template: NDArray[Any]
    ) -> None:
        total = await self._add_terms([name for name in self._region if name in senders], topic, template)
        if len(self._regions) > 1:
            owners = [_get_owner(region, owner_index) for region in self._regions]
            self._send_slice(owners, _extend_topic(topic, "region"), total)
            total = await self._add_terms(owners, _extend_topic(topic, "region"), template)
        # Each owner starts with its successor, so that no host is the last to receive every slice.
        position = self._region.index(self._peers.name) + 1
        self._send_slice(
            self._region[position:] + self._region[:position], _extend_topic(topic, "total"), total
        )

    async def _add_terms(self, senders: Sequence[str], topic: Topic, template: NDArray[Any]) -> CountedSum:
        total = np.zeros_like(template)
        counts: tuple[int, ...] = ()
        for sender in senders:
            term = await self._receive_slice(sender, topic, template)
            total += term.vector
            counts = tuple(map(sum, itertools.zip_longest(counts, term.counts, fillvalue=0)))
        return CountedSum(total, counts)

    def _send_slice(self, names: Sequence[str], topic: Topic, term: CountedSum) -> None:
        self._peers.send_message(names, VectorSlice(topic, term.counts, term.vector.data))

    async def _receive_slice(self, sender: str, topic: Topic, template: NDArray[Any]) -> CountedSum:
        message = cast(VectorSlice, await self._peers.receive_message(sender, topic))
        if message.data.nbytes != template.nbytes:
            raise IntegrityError(f"{sender} sent {message.data.nbytes} bytes; expected {template.nbytes}")
        return CountedSum(np.frombuffer(message.data, template.dtype), message.counts)


def _get_owner(region: Sequence[str], owner_index: int) -> str:
    return region[owner_index % len(region)]


def _extend_topic(topic: Topic, phase: str) -> Topic:
    return Topic(topic.epoch, topic.step, f"{topic.name}/{phase}")

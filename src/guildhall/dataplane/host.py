"""The workers that share one host's memory during an epoch, and the values that they pass to each other."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any, cast

from guildhall.dataplane.arena import Arena, Shared
from guildhall.dataplane.peers import PeerNetwork
from guildhall.wire.peer_messages import SharedValue, Topic
from guildhall.wire.step_messages import HostLayout


class HostGroup:
    """The first worker is the host's coordinator. It alone exchanges tensors with other hosts."""

    def __init__(self, epoch: int, hosts: Sequence[HostLayout], peers: PeerNetwork, arena: Arena) -> None:
        self.worker_names = next(host.worker_names for host in hosts if peers.name in host.worker_names)
        self.coordinator_name = self.worker_names[0]
        self.is_coordinator = peers.name == self.coordinator_name
        self._epoch = epoch
        self._peers = peers
        self._arena = arena
        # By step. A receiver does not acknowledge a value, so it stays allocated until the step is committed.
        self._sent_values: defaultdict[int, list[Shared[Any]]] = defaultdict(list)

    def broadcast_value(self, step: int, name: str, value: object) -> None:
        """Send value to every worker of the host, including this one."""
        self._send_value(self.worker_names, step, name, value)

    def send_to_coordinator(self, step: int, name: str, value: object) -> None:
        self._send_value([self.coordinator_name], step, name, value)

    async def receive_value(self, step: int, name: str, sender: str | None = None) -> Shared[Any]:
        """The default sender is the coordinator."""
        topic = Topic(self._epoch, step, name)
        message = await self._peers.receive_message(sender or self.coordinator_name, topic)
        received: Shared[Any] = Shared(cast(SharedValue, message).handle)
        # The sender's own instance keeps the slot allocated.
        return next((sent for sent in self._sent_values.get(step, ()) if sent == received), received)

    def release_values(self, committed_version: int) -> None:
        for step in [step for step in self._sent_values if step < committed_version]:
            del self._sent_values[step]
        self._peers.discard_messages(self._epoch, committed_version)

    def _send_value(self, names: Sequence[str], step: int, name: str, value: object) -> None:
        shared = self._arena.share_value(value)
        self._sent_values[step].append(shared)
        self._peers.send_message(names, SharedValue(Topic(self._epoch, step, name), shared.handle))

"""Production PeerNetworks whose messages arrive through memory, in a random order."""

import asyncio
import random
from collections import Counter

import msgspec

from guildhall.config import Topology
from guildhall.dataplane.peers import PeerNetwork
from guildhall.wire.peer_messages import PeerMessage


class MemoryNetwork:
    def __init__(self, hosts, seed=0):
        self.peers = {name: _MemoryPeer(name, self) for host in hosts for name in host.worker_names}
        self.generator = random.Random(seed)
        # By sender and receiver.
        self.byte_counts = Counter()


class _MemoryPeer(PeerNetwork):
    def __init__(self, name, network):
        super().__init__(name, Topology(replicas=(), workers=()), None, None)
        self._network = network

    def send_message(self, names, message):
        encoded = msgspec.msgpack.encode(message)
        for name in names:
            if name == self.name:
                super().send_message([name], message)
                continue
            self._network.byte_counts[self.name, name] += len(encoded)
            asyncio.get_running_loop().call_later(
                self._network.generator.uniform(0, 0.002),
                self._network.peers[name]._deliver_message,
                self.name,
                msgspec.msgpack.decode(encoded, type=PeerMessage),
            )

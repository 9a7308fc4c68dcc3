import asyncio

from guildhall.config import Topology
from guildhall.dataplane.peers import PeerNetwork


def test_message_to_a_worker_outside_the_topology_fails_the_link():
    async def send_message():
        changes = asyncio.Queue()
        topology = Topology(replicas=(), workers=())
        peers = PeerNetwork("worker-0", topology, None, lambda *change: changes.put_nowait(change))
        peers.send_message(["added"], "message")
        assert await asyncio.wait_for(changes.get(), 30) == (
            "added",
            "added is not in the topology of worker-0",
        )
        assert peers.unreachable_names == {"added"}

    asyncio.run(send_message())


def test_removal_of_an_unreachable_worker_is_reported():
    changes = []
    peers = PeerNetwork(
        "worker-0", Topology(replicas=(), workers=()), None, lambda *each: changes.append(each)
    )
    peers.unreachable_names.add("removed")
    peers.update_workers([])
    assert (changes, peers.unreachable_names) == ([("removed", None)], set())

from guildhall.dataplane.arena import Arena
from guildhall.dataplane.host import HostGroup
from guildhall.wire.step_messages import HostLayout
from tests.support.coroutines import run_async
from tests.support.peers import MemoryNetwork

HOSTS = [HostLayout(("coordinator", "follower")), HostLayout(("remote",))]


@run_async
async def test_value_stays_on_its_host_and_is_allocated_until_its_step_is_committed():
    network = MemoryNetwork(HOSTS)
    coordinator, follower, _ = (HostGroup(1, HOSTS, peer, Arena()) for peer in network.peers.values())

    coordinator.broadcast_value(5, "name", "value")
    received = await follower.receive_value(5, "name")

    assert list(network.byte_counts) == [("coordinator", "follower")]
    coordinator.release_values(5)
    assert received.value == "value"
    coordinator.release_values(6)
    assert not received.is_valid()

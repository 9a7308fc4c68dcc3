import asyncio

from msgspec.structs import replace

from guildhall.ledger.etcd.failover import LeaderFailover
from guildhall.ledger.etcd.gateway import create_session
from guildhall.transport.tls import create_tls_context
from tests.support.etcd import create_replica_endpoint, with_etcd_cluster


async def replace_leader(cluster, *unreachable_indexes):
    """Return the index of the resulting leader. Only the client, not etcd, misses unreachable_indexes."""
    replicas = list(cluster.topology.replicas)
    for index in unreachable_indexes:
        replicas[index] = create_replica_endpoint(replicas[index].name)
    topology = replace(cluster.topology, replicas=tuple(replicas))
    async with create_session(create_tls_context(cluster.tls, is_server=False)) as session:
        leader = await LeaderFailover(
            session, topology, latency_seconds=2, start_task=asyncio.create_task
        ).replace_leader()
    return leader and replicas.index(leader)


@with_etcd_cluster()
async def test_election_starts_only_if_a_reachable_majority_has_no_leader(cluster):
    leader_index = await cluster.find_leader()
    follower_indexes = [index for index in cluster.indexes if index != leader_index]
    await cluster.increment_counter()
    assert await replace_leader(cluster) is None
    assert await replace_leader(cluster, leader_index, follower_indexes[0]) is None
    assert await replace_leader(cluster, follower_indexes[0]) == leader_index
    assert await replace_leader(cluster, leader_index) in follower_indexes
    await cluster.increment_counter()

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

from msgspec.structs import replace

from guildhall.ledger.etcd.client.gateway import MemberStatus, ResponseHeader, create_session
from guildhall.ledger.etcd.client.probes import MemberProber
from guildhall.ledger.etcd.supervisor.failover import LeaderFailover
from guildhall.transport.tls import create_tls_context
from tests.support.coroutines import run_async
from tests.support.etcd import EtcdCluster, create_replica_endpoint, with_etcd_cluster


async def replace_leader(cluster, *unreachable_indexes):
    """Return the index of the resulting leader. Only the client, not etcd, misses unreachable_indexes."""
    replicas = list(cluster.topology.replicas)
    for index in unreachable_indexes:
        replicas[index] = create_replica_endpoint(replicas[index].name)
    topology = replace(cluster.topology, replicas=tuple(replicas))
    async with create_session(create_tls_context(cluster.tls, is_server=False)) as session:
        prober = MemberProber(session, topology, asyncio.create_task)
        leader = await LeaderFailover(prober, topology, latency_seconds=2).replace_leader()
    return leader and replicas.index(leader)


@with_etcd_cluster()
async def test_election_starts_only_if_a_reachable_majority_has_no_leader(cluster):
    leader_index = await cluster.find_leader()
    follower_indexes = [index for index in cluster.indexes if index != leader_index]
    await cluster.increment_counter()
    totals = await cluster.create_gateway(leader_index).read_sync_totals()
    assert totals.sync_count >= 1 and totals.seconds > 0
    assert await replace_leader(cluster) is None
    assert await replace_leader(cluster, leader_index, follower_indexes[0]) is None
    assert await replace_leader(cluster, follower_indexes[0]) == leader_index
    assert await replace_leader(cluster, leader_index) in follower_indexes
    await cluster.increment_counter()


@run_async
async def test_second_candidate_campaigns_in_the_term_that_the_first_one_lost(tmp_path):
    """The first has the shorter log. As in etcd, a status shows the term of the last applied entry."""
    topology = EtcdCluster(tmp_path).topology
    followers = list(topology.replicas[:2])
    raft = SimpleNamespace(term=7, leader=0)

    async def read_statuses(_):
        return {
            replica: MemberStatus(ResponseHeader(member_id=index + 1), "3.4", raft.leader, term=7)
            for index, replica in enumerate(followers)
        }

    async def start_campaign(replica, status, term):
        if term >= raft.term:
            raft.term, raft.leader = term + 1, status.header.member_id * (replica == followers[1])

    prober = MemberProber(None, topology, asyncio.create_task)
    prober._request_version = AsyncMock(return_value=True)
    failover = LeaderFailover(prober, topology, latency_seconds=0)
    with patch.multiple(
        failover,
        _list_reachable_replicas=AsyncMock(return_value=followers),
        _read_statuses=read_statuses,
        _start_campaign=start_campaign,
    ):
        assert await failover.replace_leader() == followers[1]
